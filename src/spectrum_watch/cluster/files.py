"""Locking of the files in a cluster directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from spectrum_watch.durability import create_directory
from spectrum_watch.errors import InputError


def lock_directory(directory: Path) -> int:
    """Create `directory` and lock it until the returned descriptor is closed."""
    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise InputError(f"{directory} is in use by another process") from None
    return descriptor


@contextmanager
def lock_configuration(directory: Path) -> Iterator[None]:
    """Wait until no other command edits `cluster.toml` or the certificates in `directory`."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
