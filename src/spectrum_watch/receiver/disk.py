"""A receiver's data directory: reads on demand, and synchronous writes on a second thread."""

import logging
import os
import threading
from itertools import chain, groupby
from pathlib import Path
from queue import SimpleQueue

from spectrum_watch.durability import sync_path
from spectrum_watch.receiver.state_file import STATE_FILES
from spectrum_watch.receiver.storage import GENERATION_FILES, VERSION_1_LOG_FILES, Write

logger = logging.getLogger(__name__)


class _DiskFile:
    """A file that is created by its first write, so that a receiver starts on a full disk.

    A read error ends the process: treating it as damage would discard data that may be intact.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor: int | None = None
        if path.exists():
            os.fdatasync(self._open())  # A killed predecessor may have been in a write.

    def __len__(self) -> int:
        return 0 if self._descriptor is None else os.fstat(self._descriptor).st_size

    def __getitem__(self, byte_range: slice) -> bytes:
        if self._descriptor is None:
            return b""
        start, end = byte_range.start or 0, byte_range.stop or len(self)
        return os.pread(self._descriptor, end - start, start)

    def write(self, offset: int, data: bytes) -> None:
        if not data and len(self) > offset:
            os.ftruncate(self._open(), offset)
        while data:
            size = os.pwrite(self._open(), data, offset)
            offset, data = offset + size, data[size:]

    def sync(self) -> None:
        if self._descriptor is not None:
            os.fdatasync(self._descriptor)

    def _open(self) -> int:
        if self._descriptor is None:
            self._path.open("ab").close()
            sync_path(self._path.parent)
            self._descriptor = os.open(self._path, os.O_RDWR)
        return self._descriptor


class Disk:
    """Performs each list of writes in `requests`, and appends it to `results` with its error."""

    def __init__(self, directory: Path) -> None:
        self.requests: SimpleQueue[list[Write]] = SimpleQueue()
        self.results: list[tuple[list[Write], str | None]] = []
        names = chain(*GENERATION_FILES, STATE_FILES, VERSION_1_LOG_FILES)
        self.files = {name: _DiskFile(directory / name) for name in names}
        self._directory = directory
        threading.Thread(target=self._serve, daemon=True).start()

    def perform_writes(self, writes: list[Write]) -> None:
        for name, group in groupby(writes, key=lambda write: write.file_name):
            for _, offset, data in group:
                self.files[name].write(offset, data)
            self.files[name].sync()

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
