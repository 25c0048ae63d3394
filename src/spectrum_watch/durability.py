"""Makes files and directory entries survive a power loss."""

import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

WRITER_COUNT = 32


def sync_path(path: Path) -> None:
    """Flush one file or directory. `os.sync` would wait for every other program's writes too."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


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


def write_private_files(contents: Mapping[Path, bytes]) -> None:
    """Like `write_file` for each. Concurrent flushes share the file system's journal commits."""
    for directory in {path.parent for path in contents}:
        create_directory(directory)
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(partial(write_file, private=True), contents, contents.values()))


def create_directory(directory: Path) -> None:
    """Create `directory` and its parents, so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_path(directory.parent)
