"""A receiver's stored formats (version 2): its matrix and its measurement log. No I/O.

`matrix` is one JSON header line followed by the radio's matrix.

`measurements` is an array of blocks. A block holds one aligned range of `BLOCK_FRAME_COUNT` frames,
each in its own fixed-size slot: CRC-32, frame, validity flag, values. So a measurement is one read
away, and the index in memory is two bitmaps per block. A block is reused once its whole range is
discarded, lowest offset first: a healthy receiver keeps overwriting the same two or three, which
spares each write a file system journal commit. Ranges are discarded in ascending order, so a
block's highest intact frame identifies its range, and the other slots are leftovers. The checksum
is seeded with the matrix's digest, so no measurement is ever read under another matrix.

Version 1 had two files of unordered slots (CRC-32, frame, values). They are read until the header
says version 2, which is written after their measurements have been copied.
"""

import hashlib
import heapq
import struct
import zlib
from bisect import bisect_left, insort
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec

from spectrum_watch.errors import InputError

FORMAT_VERSION = 2
MATRIX_FILE = "matrix"
LOG_FILE = "measurements"
VERSION_1_LOG_FILES = ("measurements-0", "measurements-1")
BLOCK_FRAME_COUNT = 256

_CHECKSUM = struct.Struct("<I")
_FRAME = struct.Struct("<Q")
_HEADER = struct.Struct("<IQ")
_INVALID_FLAG = 1 << 63


class File(Protocol):
    """A file's content, read on demand. `bytes` satisfies this."""

    def __len__(self) -> int: ...

    def __getitem__(self, byte_range: slice, /) -> bytes: ...


Files = Mapping[str, File]
"""The data directory by file name. It reflects every completed `Write`."""


class Write(NamedTuple):
    """Bytes to put in a file of the data directory. They must be durable before the next write."""

    file_name: str
    offset: int
    data: bytes
    """If empty, the file may be truncated at `offset`."""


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


def read_matrix(owner: str, files: Files) -> StoredMatrix | None:
    """Return the stored matrix, or None if it is absent or damaged; the radio then resends it."""
    line, _, values = files.get(MATRIX_FILE, b"")[:].partition(b"\n")
    try:
        header = msgspec.json.decode(line, type=_MatrixHeader)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    if not 1 <= header.format_version <= FORMAT_VERSION:
        raise InputError(
            f"the data directory has format version {header.format_version}; "
            f"this release reads versions 1 to {FORMAT_VERSION}"
        )
    if header.owner != owner:
        raise InputError(f"the data directory belongs to {header.owner}, not to {owner}")
    is_intact = hashlib.sha256(values).hexdigest() == header.sha256
    return StoredMatrix(header.format_version, values) if is_intact else None


def read_version_1_log(files: Files, measurement_bytes: int) -> dict[int, bytes]:
    """Return the intact measurements, in ascending frame order."""
    measurements: dict[int, bytes] = {}
    for name in VERSION_1_LOG_FILES:
        measurements.update(_decode_slots(files.get(name, b"")[:], measurement_bytes, 0))
    return dict(sorted(measurements.items()))


def _decode_slots(data: bytes, measurement_bytes: int, seed: int) -> list[tuple[int, bytes]]:
    """Return the frame field and the values of each slot that passes its checksum."""
    slot_bytes, slots = _HEADER.size + measurement_bytes, []
    for offset in range(0, len(data) - slot_bytes + 1, slot_bytes):
        checksum, field = _HEADER.unpack_from(data, offset)
        body = data[offset + _CHECKSUM.size : offset + slot_bytes]
        if checksum == zlib.crc32(body, seed):
            slots.append((field, body[_FRAME.size :]))
    return slots


@dataclass(slots=True)
class _Block:
    offset: int
    stored: int = 0
    """Bit i is set if slot i holds its frame's measurement."""
    valid: int = 0
    """A subset of `stored`."""


class MeasurementLog:
    """Indexes the measurements on disk, reads them, and decides where new ones are written.

    A block's key is `frame // BLOCK_FRAME_COUNT`.
    """

    def __init__(self, files: Files, measurement_bytes: int, matrix_digest: bytes) -> None:
        self.damaged_count = 0
        self.last_recovered_frame = -1
        """The highest frame that was on disk at the start."""
        self._files = files
        self._measurement_bytes = measurement_bytes
        self._slot_bytes = _HEADER.size + measurement_bytes
        self._block_bytes = BLOCK_FRAME_COUNT * self._slot_bytes
        self._seed = zlib.crc32(matrix_digest)
        self._blocks: dict[int, _Block] = {}
        offsets = range(0, len(files.get(LOG_FILE, b"")), self._block_bytes)
        for offset in offsets:
            self._index_block(offset)
        self.frame_count = sum(block.stored.bit_count() for block in self._blocks.values())
        self._keys = sorted(self._blocks)
        self._end_offset = len(offsets) * self._block_bytes
        self._free_offsets = sorted({*offsets} - {item.offset for item in self._blocks.values()})

    @property
    def first_frame(self) -> int | None:
        for key in self._keys:
            if stored := self._blocks[key].stored:
                return key * BLOCK_FRAME_COUNT + (stored & -stored).bit_length() - 1
        return None

    def read_measurement(self, frame: int, *, valid_only: bool) -> bytes | None:
        """Return the stored values. A slot that fails its checksum leaves the index."""
        key, slot = divmod(frame, BLOCK_FRAME_COUNT)
        block = self._blocks.get(key)
        if block is None or not (block.valid if valid_only else block.stored) >> slot & 1:
            return None
        slots = self._read_slots(block.offset + slot * self._slot_bytes, self._slot_bytes)
        if slots and slots[0][0] & ~_INVALID_FLAG == frame:
            return slots[0][1]
        self.damaged_count += 1
        self._clear_slots(block, 1 << slot)
        return None

    def count_frames(self, start: int, end: int) -> tuple[int, int]:
        """Return how many frames from `start` up to `end` are stored, and how many are valid."""
        stored_count = valid_count = 0
        for key in self._list_keys(start, end):
            block, mask = self._blocks[key], _get_slot_mask(key, start, end)
            stored_count += (block.stored & mask).bit_count()
            valid_count += (block.valid & mask).bit_count()
        return stored_count, valid_count

    def invalidate_frames(self, start: int, end: int) -> None:
        for key in self._list_keys(start, end):
            self._blocks[key].valid &= ~_get_slot_mask(key, start, end)

    def discard_frames(self, end: int) -> None:
        """Remove every frame before `end` from the index, and free the blocks that end by then."""
        for key in self._list_keys(0, end):
            self._clear_slots(self._blocks[key], _get_slot_mask(key, 0, end))
        block_count = bisect_left(self._keys, end // BLOCK_FRAME_COUNT)
        for key in self._keys[:block_count]:
            heapq.heappush(self._free_offsets, self._blocks.pop(key).offset)
        del self._keys[:block_count]

    def prepare_writes(self, batch: Mapping[int, bytes], valid: Container[int]) -> list[Write]:
        """Return the writes for `batch`, which enters the index at `confirm_writes`."""
        runs: list[tuple[int, bytearray]] = []
        next_offset = -1
        for frame, values in batch.items():
            key, slot = divmod(frame, BLOCK_FRAME_COUNT)
            block = self._blocks.get(key) or self._allocate_block(key)
            offset = block.offset + slot * self._slot_bytes
            if offset != next_offset:
                runs.append((offset, data := bytearray()))
            body = _FRAME.pack(frame if frame in valid else frame | _INVALID_FLAG) + values
            data += _CHECKSUM.pack(zlib.crc32(body, self._seed)) + body
            next_offset = offset + self._slot_bytes
        writes = [Write(LOG_FILE, offset, bytes(data)) for offset, data in runs]
        return self._prepare_truncation() + writes

    def confirm_writes(self, frames: Iterable[int], valid: Container[int]) -> None:
        for frame in frames:
            key, slot = divmod(frame, BLOCK_FRAME_COUNT)
            if block := self._blocks.get(key):  # It may have been discarded during the write.
                block.stored |= 1 << slot
                block.valid |= (frame in valid) << slot
                self.frame_count += 1

    def _index_block(self, offset: int) -> None:
        fields = [field for field, _ in self._read_slots(offset, self._block_bytes)]
        if not fields:
            return
        last_frame = max(field & ~_INVALID_FLAG for field in fields)
        self.last_recovered_frame = max(self.last_recovered_frame, last_frame)
        key, block = last_frame // BLOCK_FRAME_COUNT, _Block(offset)
        for field in fields:
            if (slot := (field & ~_INVALID_FLAG) - key * BLOCK_FRAME_COUNT) >= 0:
                block.stored |= 1 << slot
                block.valid |= (field < _INVALID_FLAG) << slot
        self._blocks.setdefault(key, block)  # Only a discarded range can be in two blocks.

    def _read_slots(self, offset: int, size: int) -> list[tuple[int, bytes]]:
        data = self._files.get(LOG_FILE, b"")[offset : offset + size]
        return _decode_slots(data, self._measurement_bytes, self._seed)

    def _list_keys(self, start: int, end: int) -> list[int]:
        first_index = bisect_left(self._keys, start // BLOCK_FRAME_COUNT)
        return self._keys[first_index : bisect_left(self._keys, -(-end // BLOCK_FRAME_COUNT))]

    def _clear_slots(self, block: _Block, mask: int) -> None:
        self.frame_count -= (block.stored & mask).bit_count()
        block.stored &= ~mask
        block.valid &= ~mask

    def _allocate_block(self, key: int) -> _Block:
        offset = heapq.heappop(self._free_offsets) if self._free_offsets else self._end_offset
        self._end_offset = max(self._end_offset, offset + self._block_bytes)
        insort(self._keys, key)
        block = self._blocks[key] = _Block(offset)
        return block

    def _prepare_truncation(self) -> list[Write]:
        """Shrink a mostly free file: a start reads all of it."""
        if len(self._free_offsets) <= 4 * (len(self._blocks) + 1):
            return []
        last_offset = max((block.offset for block in self._blocks.values()), default=0)
        if last_offset + self._block_bytes == self._end_offset:
            return []
        self._end_offset = last_offset + self._block_bytes
        self._free_offsets = sorted(item for item in self._free_offsets if item < self._end_offset)
        return [Write(LOG_FILE, self._end_offset, b"")]


def _get_slot_mask(key: int, start: int, end: int) -> int:
    """Return the slots of block `key` for the frames from `start` up to `end`, which overlap it."""
    first_slot, end_slot = start - key * BLOCK_FRAME_COUNT, end - key * BLOCK_FRAME_COUNT
    mask = -1 << first_slot if first_slot > 0 else -1
    return mask & (1 << end_slot) - 1 if end_slot < BLOCK_FRAME_COUNT else mask
