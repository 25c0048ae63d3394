"""A receiver's stored formats (version 1): its matrix and its measurement log. No I/O.

`matrix` is one JSON header line followed by the radio's matrix.

The log is two segment files of fixed-size slots: CRC-32, frame, values. Writes append to one
segment until every frame in the other has a saved map, and then overwrite the other from its start.
So no unsaved measurement is ever overwritten, and a healthy receiver keeps rewriting the same few
blocks, which spares `fdatasync` a file system journal commit. Leftover slots belong to saved frames
and torn slots fail their checksum, so recovery simply keeps every slot that is intact.
"""

import hashlib
import struct
import zlib
from collections.abc import Mapping
from typing import NamedTuple, Protocol

import msgspec

from spectrum_watch.errors import InputError

FORMAT_VERSION = 1
MATRIX_FILE = "matrix"
SEGMENT_FILES = ("measurements-0", "measurements-1")

_CHECKSUM = struct.Struct("<I")
_FRAME = struct.Struct("<Q")


class File(Protocol):
    """A file's content, read on demand. `bytes` satisfies this."""

    def __len__(self) -> int: ...

    def __getitem__(self, byte_range: slice, /) -> bytes: ...


Files = Mapping[str, File]
"""The data directory by file name. It reflects every completed `Write`."""


class Write(NamedTuple):
    """Bytes to put in a file of the data directory. They must be durable before it completes."""

    file_name: str
    offset: int
    data: bytes


class _MatrixHeader(msgspec.Struct):
    format_version: int
    owner: str = ""
    sha256: str = ""


def encode_matrix(owner: str, values: bytes) -> Write:
    header = _MatrixHeader(FORMAT_VERSION, owner, hashlib.sha256(values).hexdigest())
    return Write(MATRIX_FILE, 0, msgspec.json.encode(header) + b"\n" + values)


def decode_matrix(owner: str, data: bytes) -> bytes | None:
    """Return the stored matrix, or None if it is absent or damaged; the radio then resends it."""
    line, _, values = data.partition(b"\n")
    try:
        header = msgspec.json.decode(line, type=_MatrixHeader)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    if header.format_version != FORMAT_VERSION:
        raise InputError(
            f"the data directory has format version {header.format_version}; "
            f"this release reads version {FORMAT_VERSION}"
        )
    if header.owner != owner:
        raise InputError(f"the data directory belongs to {header.owner}, not to {owner}")
    return values if hashlib.sha256(values).hexdigest() == header.sha256 else None


class MeasurementLog:
    """Decides where each batch of measurements is written."""

    def __init__(self, measurement_bytes: int) -> None:
        self._slot_bytes = _CHECKSUM.size + _FRAME.size + measurement_bytes
        self._active = 0
        self._offsets = [0, 0]
        self._last_frames = [-1, -1]

    def recover(self, files: Files) -> dict[int, bytes]:
        """Return the measurements in the segment files, by frame."""
        measurements = {}
        for segment, name in enumerate(SEGMENT_FILES):
            data = files.get(name, b"")[:]
            for offset in range(0, len(data) - self._slot_bytes + 1, self._slot_bytes):
                body = data[offset + _CHECKSUM.size : offset + self._slot_bytes]
                if _CHECKSUM.unpack_from(data, offset)[0] == zlib.crc32(body):
                    (frame,) = _FRAME.unpack_from(body)
                    measurements[frame] = body[_FRAME.size :]
                    self._offsets[segment] = offset + self._slot_bytes
                    self._last_frames[segment] = max(self._last_frames[segment], frame)
        return measurements

    def prepare_write(self, batch: Mapping[int, bytes], saved_end_frame: int) -> Write:
        """Return the write for `batch`. Until `confirm_write`, the next call reuses its space."""
        if self._last_frames[1 - self._active] < saved_end_frame:
            self._active = 1 - self._active
            self._offsets[self._active] = 0
        self._last_frames[self._active] = max(self._last_frames[self._active], *batch)
        bodies = [_FRAME.pack(frame) + values for frame, values in batch.items()]
        data = b"".join([_CHECKSUM.pack(zlib.crc32(body)) + body for body in bodies])
        return Write(SEGMENT_FILES[self._active], self._offsets[self._active], data)

    def confirm_write(self, slot_count: int) -> None:
        self._offsets[self._active] += slot_count * self._slot_bytes
