"""The files of a receiver's data directory, and the format of its matrix. No I/O.

`matrix` is one JSON header line followed by the radio's matrix. A further matrix, its
measurements, its analysis and its manifest take the first unused entry of `GENERATION_FILES`.
"""

import hashlib
from collections.abc import Mapping
from typing import NamedTuple, Protocol

import msgspec

from spectrum_watch.errors import InputError

FORMAT_VERSION = 3
MATRIX_FILE = "matrix"
LOG_FILE = "measurements"
ANALYSIS_FILE = "analysis"
MANIFEST_FILE = "manifest"
MAX_GENERATION_COUNT = 16


class File(Protocol):
    """A file's content, read on demand. `bytes` satisfies this. A read may raise `OSError`."""

    def __len__(self) -> int: ...

    def __getitem__(self, byte_range: slice, /) -> bytes: ...


Files = Mapping[str, File]
"""The data directory by file name. It reflects every completed `Write`."""


def is_durable(files: Files, file_name: str) -> bool:
    """Return False if an earlier process's writes to the file could not be synced."""
    return not getattr(files.get(file_name), "is_unsynced", False)


class Write(NamedTuple):
    """Bytes for a file of the data directory. They are durable before another file is written.

    That does not hold for an analysis or a manifest, which a start can do without.
    """

    file_name: str
    offset: int
    data: bytes
    """If empty, the file may be truncated at `offset`."""


class GenerationFiles(NamedTuple):
    matrix: str
    log: str
    analysis: str
    """A cache. See `matrix_analysis.py`."""
    manifest: str
    """See `manifest.py`."""


_FIRST_FILES = GenerationFiles(MATRIX_FILE, LOG_FILE, ANALYSIS_FILE, MANIFEST_FILE)
GENERATION_FILES = [_FIRST_FILES] + [
    GenerationFiles(*(f"{name}.{index}" for name in _FIRST_FILES))
    for index in range(1, MAX_GENERATION_COUNT)
]


class StoredMatrix(NamedTuple):
    format_version: int
    values: bytes


class _MatrixHeader(msgspec.Struct):
    format_version: int
    owner: str = ""
    sha256: str = ""


def encode_matrix_header(owner: str, values: bytes) -> bytes:
    header = _MatrixHeader(FORMAT_VERSION, owner, hashlib.sha256(values).hexdigest())
    return msgspec.json.encode(header) + b"\n"


def format_owner(receiver_id: int, cluster_id: str) -> str:
    return f"receiver-{receiver_id} of cluster {cluster_id}"


def check_identity(format_version: int, owner: str, expected_owner: str) -> None:
    if not 1 <= format_version <= FORMAT_VERSION:
        raise InputError(
            f"the data directory has format version {format_version}; "
            f"this release reads versions 1 to {FORMAT_VERSION}"
        )
    if owner != expected_owner:
        raise InputError(f"the data directory belongs to {owner}, not to {expected_owner}")


def read_matrix(
    files: Files, file_name: str, owner: str, is_owner_verified: bool
) -> StoredMatrix | None:
    """Return the stored matrix, or None if it is absent or damaged; the radio then resends it.

    The header has no checksum. If `is_owner_verified`, another owner or version in it is damage.
    """
    line, _, values = files.get(file_name, b"")[:].partition(b"\n")
    try:
        header = msgspec.json.decode(line, type=_MatrixHeader)
        check_identity(header.format_version, header.owner, owner)
    except InputError:
        if not is_owner_verified:
            raise
        return None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    is_intact = hashlib.sha256(values).hexdigest() == header.sha256
    return StoredMatrix(header.format_version, values) if is_intact else None
