"""Atomic replacement and locking of the files in a cluster directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from spectrum_watch.durability import sync_path
from spectrum_watch.errors import InputError


def write_file(path: Path, data: bytes, *, private: bool = False, durable: bool = True) -> None:
    """Replace `path`, so that a reader never sees part of `data`."""
    create_directory(path.parent)
    temporary = path.with_name(f".{path.name}.{os.getpid()}")
    try:
        temporary.touch(0o600 if private else 0o644)
        temporary.write_bytes(data)
        if durable:
            sync_path(temporary)
        temporary.replace(path)
    finally:
        temporary.unlink(missing_ok=True)
    if durable:
        sync_path(path.parent)


def create_directory(directory: Path) -> None:
    """Create `directory` and its parents, so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_path(directory.parent)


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
