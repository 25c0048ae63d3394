"""A receiver's data directory: synchronous writes on a second thread."""

import logging
import os
import threading
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

from spectrum_watch.durability import sync_path
from spectrum_watch.receiver.storage import MATRIX_FILE, SEGMENT_FILES, Write

PREALLOCATED_BYTES = 1 << 15

logger = logging.getLogger(__name__)


class Disk:
    """Performs group commits off the fusion path."""

    def __init__(self, directory: Path) -> None:
        self.requests: SimpleQueue[list[Write]] = SimpleQueue()
        self.results: list[tuple[list[Write], str | None]] = []
        self._directory = directory
        self._descriptors: dict[str, int] = {}
        self.files = self._read_files()
        threading.Thread(target=self._serve, daemon=True).start()

    def _read_files(self) -> dict[str, bytes]:
        """Return what is stored, after syncing it: a killed predecessor may not have."""
        files = {}
        for name in (MATRIX_FILE, *SEGMENT_FILES):
            if (path := self._directory / name).exists():
                os.fdatasync(self._open(name))
                files[name] = path.read_bytes()
        return files

    def _open(self, name: str) -> int:
        if name not in self._descriptors:
            (self._directory / name).open("ab").close()
            sync_path(self._directory)
            self._descriptors[name] = os.open(self._directory / name, os.O_WRONLY | os.O_DSYNC)
        return self._descriptors[name]

    def _preallocate(self, name: str) -> None:
        """Overwriting existing blocks spares a commit the file system's journal."""
        size = os.fstat(descriptor := self._open(name)).st_size
        if size < PREALLOCATED_BYTES:
            os.pwrite(descriptor, bytes(PREALLOCATED_BYTES - size), size)

    def _serve(self) -> None:
        for name in SEGMENT_FILES:
            with suppress(OSError):  # The first commit reports a full disk.
                self._preallocate(name)
        previous_error = None
        while True:
            writes, error = self.requests.get(), None
            try:
                for name, offset, data in writes:
                    while data:
                        size = os.pwrite(self._open(name), data, offset)
                        offset, data = offset + size, data[size:]
            except OSError as failure:
                error = failure.strerror or str(failure)
            self.results.append((writes, error))
            if error and error != previous_error:
                logger.error("stopped acknowledging: cannot write %s: %s", self._directory, error)
            elif previous_error and not error:
                logger.info("resumed acknowledging")
            previous_error = error
