"""A receiver's data directory: reads on demand, and synchronous writes on a second thread."""

import logging
import os
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain, groupby
from pathlib import Path
from queue import SimpleQueue

from spectrum_watch.durability import sync_path
from spectrum_watch.receiver.data_files import ANALYSIS_FILE, GENERATION_FILES, MANIFEST_FILE, Write
from spectrum_watch.receiver.state_file import STATE_FILES

READ_RETRY_PERIOD_S = 5.0
UNKNOWN_SIZE = 4096
"""That of a file that cannot be opened. It exceeds one slot, so a start tries to read the file."""

logger = logging.getLogger(__name__)


class _DiskFile:
    """Only a write creates it or opens it for writing, so a receiver starts on any readable disk.

    The first read syncs it, because a killed predecessor may have been in a write.
    """

    def __init__(self, path: Path) -> None:
        self.failed_reads: list[slice] = []
        self.is_unsynced = False
        """The first read could not sync it, so its content may be in memory only."""
        self._path = path
        self._is_sync_required = not path.name.startswith(MANIFEST_FILE)
        self._read_descriptor: int | None = None
        self._write_descriptor: int | None = None
        self._is_missing = False
        self._needs_sync = True

    def __len__(self) -> int:
        try:
            descriptor = self._open_for_reading()
            return 0 if descriptor is None else os.fstat(descriptor).st_size
        except OSError:
            return UNKNOWN_SIZE

    def __getitem__(self, byte_range: slice) -> bytes:
        try:
            return self._read(byte_range)
        except OSError as error:
            if not self.failed_reads:
                logger.error("cannot read %s: %s", self._path, error.strerror)
            self.failed_reads.append(byte_range)
            raise

    def retry_reads(self) -> None:
        """Remove the ranges from `failed_reads` that can be read now."""
        with suppress(OSError):
            while self.failed_reads:
                self._read(self.failed_reads[0])
                del self.failed_reads[0]

    def write(self, offset: int, data: bytes) -> None:
        if not data and len(self) > offset:
            if not offset and self._read_descriptor is None:  # It cannot be opened.
                self._path.unlink(missing_ok=True)
                sync_path(self._path.parent)
            else:
                os.ftruncate(self._open_for_writing(), offset)
        while data:
            size = os.pwrite(self._open_for_writing(), data, offset)
            offset, data = offset + size, data[size:]

    def sync(self) -> None:
        if self._read_descriptor is not None and self._is_sync_required:
            os.fdatasync(self._read_descriptor)
        self.is_unsynced = False

    def close(self) -> None:
        for descriptor in {self._read_descriptor, self._write_descriptor}:
            if descriptor is not None:
                os.close(descriptor)

    def _read(self, byte_range: slice) -> bytes:
        if (descriptor := self._open_for_reading()) is None:
            return b""
        if self._needs_sync:
            self._needs_sync, self.is_unsynced = False, True
            with suppress(OSError):  # ext4 refuses after it has remounted itself read-only.
                self.sync()
        start, end = byte_range.start or 0, byte_range.stop or len(self)
        data = b""
        # A read that reaches an unreadable sector is short, and only the next one fails.
        while start + len(data) < end and (
            part := os.pread(descriptor, end - start - len(data), start + len(data))
        ):
            data += part
        return data

    def _open_for_reading(self) -> int | None:
        if self._read_descriptor is None and not self._is_missing:
            try:
                self._read_descriptor = os.open(self._path, os.O_RDONLY)
            except FileNotFoundError:
                self._is_missing, self._needs_sync = True, False
        return self._read_descriptor

    def _open_for_writing(self) -> int:
        if self._write_descriptor is None:
            self._path.open("ab").close()
            if self._is_sync_required:
                sync_path(self._path.parent)
            self._write_descriptor = os.open(self._path, os.O_RDWR)
            if self._read_descriptor is None:
                self._read_descriptor = self._write_descriptor
        return self._write_descriptor


class DataDirectory:
    def __init__(self, directory: Path, additional_names: Iterable[str] = ()) -> None:
        names = chain(*GENERATION_FILES, STATE_FILES, additional_names)
        self.files = {name: _DiskFile(directory / name) for name in names}

    def perform_writes(self, writes: list[Write]) -> None:
        for name, file in self.files.items():
            if file.is_unsynced and not name.startswith(ANALYSIS_FILE):
                file.sync()
        for name, group in groupby(writes, key=lambda write: write.file_name):
            try:
                for _, offset, data in group:
                    self.files[name].write(offset, data)
                self.files[name].sync()
            except OSError:
                if not name.startswith((ANALYSIS_FILE, MANIFEST_FILE)):  # They are optional.
                    raise

    def close(self) -> None:
        for file in self.files.values():
            file.close()


class Disk(DataDirectory):
    """Performs each list of writes in `requests`, and appends it to `results` with its error."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.requests: SimpleQueue[list[Write]] = SimpleQueue()
        self.results: list[tuple[list[Write], str | None]] = []
        self.is_readable_again = False
        """Set when the reads that `retry_failed_reads` repeats have succeeded for some file."""
        self._directory = directory
        self._retry_thread: threading.Thread | None = None
        threading.Thread(target=self._serve, daemon=True).start()

    def retry_failed_reads(self) -> None:
        """Start a thread, unless one runs: a read of a bad sector can block for seconds."""
        if not (self._retry_thread and self._retry_thread.is_alive()):
            self._retry_thread = threading.Thread(target=self._retry_reads, daemon=True)
            self._retry_thread.start()

    def _retry_reads(self) -> None:
        time.sleep(READ_RETRY_PERIOD_S)
        for file in self.files.values():
            if file.failed_reads:
                file.retry_reads()
                self.is_readable_again |= not file.failed_reads

    def _serve(self) -> None:
        previous_error = None
        while True:
            writes, error = self.requests.get(), None
            try:
                self.perform_writes(writes)
            except OSError as failure:
                error = failure.strerror or str(failure)
            self.results.append((writes, error))
            if error and error != previous_error:
                logger.error("stopped acknowledging: cannot write %s: %s", self._directory, error)
            elif previous_error and not error:
                logger.info("resumed acknowledging")
            previous_error = error
