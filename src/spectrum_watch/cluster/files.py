"""Atomic replacement and locking of the files in a cluster directory."""

import fcntl
import os
from pathlib import Path

from spectrum_watch.errors import InputError


def write_file(path: Path, data: bytes, *, private: bool = False) -> None:
    """Replace `path`, so that a reader never sees part of `data`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary = path.with_name(f".{path.name}.{os.getpid()}")
    temporary.touch(0o600 if private else 0o644)
    temporary.write_bytes(data)
    temporary.replace(path)


def lock_directory(directory: Path) -> int:
    """Create `directory` and lock it until the returned descriptor is closed."""
    directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise InputError(f"{directory} is in use by another process") from None
    return descriptor
