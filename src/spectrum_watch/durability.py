"""Makes files and directory entries survive a power loss."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Flush one file or directory. `os.sync` would wait for every other program's writes too."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
