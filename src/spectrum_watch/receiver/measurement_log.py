"""A receiver's stored formats (version 2): its matrix and its measurement log. No I/O.

`matrix` is one JSON header line followed by the radio's matrix. A further matrix and its
measurements take the first unused pair of `GENERATION_FILES`.

`measurements` is an array of blocks. A block holds one aligned range of `BLOCK_FRAME_COUNT` frames,
each in its own fixed-size slot: CRC-32, frame, validity flag, values. So a measurement is one read
away, and the index in memory is two bitmaps per block. A block is reused once its whole range is
discarded, lowest offset first: a healthy receiver keeps overwriting the same two or three, which
spares each write a file system journal commit. A block is zeroed before a lower range reuses it, so
its highest intact frame identifies its range, and the other slots are leftovers. The checksum
is seeded with the matrix's digest, so no measurement is ever read under another matrix.

Version 1 had two files of unordered slots (CRC-32, frame, values). They are read until the header
says version 2, which is written after their measurements have been copied.
"""

import heapq
import itertools
import struct
import zlib
from bisect import bisect_left, insort
from collections.abc import Container, Iterable, Iterator, Mapping
from dataclasses import dataclass

from spectrum_watch.receiver.data_files import VERSION_1_LOG_FILES, Files, Write

BLOCK_FRAME_COUNT = 256
PAGE_BYTES = 4096
MAX_ERASED_BLOCK_COUNT = 16
"""In one commit."""

_CHECKSUM = struct.Struct("<I")
_FRAME = struct.Struct("<Q")
_HEADER = struct.Struct("<IQ")
_INVALID_FLAG = 1 << 63


class LogReadError(Exception):
    """An indexed slot cannot be read. The process must exit, so that a start indexes the rest.

    It is not an `OSError`, because the transport takes that for an error of the current link.
    """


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

    def __init__(
        self, files: Files, file_name: str, measurement_bytes: int, matrix_digest: bytes
    ) -> None:
        self.damaged_count = 0
        self.has_read_error = False
        """If set, the index is incomplete, and the file must not be written."""
        self._file_name = file_name
        self._newest = -1, 0
        """The frame and block offset of the last write. That slot stays on disk when it is
        discarded, so that a repetition of its values is recognized after a restart."""
        self._leftovers: dict[int, tuple[int, int]] = {}
        """By block offset: the highest key and the number of discarded slots still on disk."""
        self._erasing: list[int] = []
        self._files = files
        self._measurement_bytes = measurement_bytes
        self._slot_bytes = _HEADER.size + measurement_bytes
        self._block_bytes = BLOCK_FRAME_COUNT * self._slot_bytes
        self._seed = zlib.crc32(matrix_digest)
        self._blocks: dict[int, _Block] = {}
        offsets = range(0, len(files.get(file_name, b"")), self._block_bytes)
        for offset in offsets:
            self._index_block(offset)
        self.frame_count = sum(block.stored.bit_count() for block in self._blocks.values())
        self._keys = sorted(self._blocks)
        self._end_offset = len(offsets) * self._block_bytes
        self._free_offsets = sorted({*offsets} - {item.offset for item in self._blocks.values()})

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

    def iterate_masks(self, start: int, end: int) -> Iterator[tuple[int, int, int]]:
        """Yield (key, stored slots, valid slots) for the stored frames from `start` up to `end`."""
        for key in self._list_keys(start, end):
            block, mask = self._blocks[key], _get_slot_mask(key, start, end)
            if block.stored & mask:
                yield key, block.stored & mask, block.valid & mask

    def discard_frames(self, start: int, end: int) -> None:
        """Remove the frames from `start` up to `end` from the index, and free the blocks within."""
        for key in self._list_keys(start, end):
            block, previous_count = self._blocks[key], self.frame_count
            self._clear_slots(block, _get_slot_mask(key, start, end))
            highest_key, count = self._leftovers.get(block.offset, (key, 0))
            count += previous_count - self.frame_count
            self._leftovers[block.offset] = max(highest_key, key), count
            if start <= key * BLOCK_FRAME_COUNT <= end - BLOCK_FRAME_COUNT:
                heapq.heappush(self._free_offsets, self._blocks.pop(key).offset)
                del self._keys[bisect_left(self._keys, key)]

    def reserve_block(self, frame: int, max_block_count: int) -> bool:
        """Return whether `frame` has a block, after allocating one if the limit allows."""
        key = frame // BLOCK_FRAME_COUNT
        if key not in self._blocks and len(self._blocks) < max_block_count:
            self._allocate_block(key)
        return key in self._blocks

    def prepare_writes(
        self, batch: Mapping[int, bytes], valid: Container[int], max_leftover_count: int
    ) -> list[Write]:
        """Return the writes for `batch`, which enters the index at `confirm_writes`.

        A start cannot tell discarded slots from open ones, so they would use up the capacity until
        the first request. Those beyond `max_leftover_count` are therefore zeroed.
        """
        if self.has_read_error:
            assert not batch
            return []
        kept_masks: dict[int, int] = {}
        runs: list[tuple[int, bytearray]] = []
        next_offset = -1
        for frame, values in batch.items():
            key, slot = divmod(frame, BLOCK_FRAME_COUNT)
            block = self._blocks.get(key) or self._allocate_block(key)
            if block.offset in self._leftovers and self._leftovers[block.offset][0] > key:
                kept_masks[block.offset] = 0
            offset = block.offset + slot * self._slot_bytes
            if offset != next_offset:
                runs.append((offset, data := bytearray()))
            body = _FRAME.pack(frame if frame in valid else frame | _INVALID_FLAG) + values
            data += _CHECKSUM.pack(zlib.crc32(body, self._seed)) + body
            next_offset = offset + self._slot_bytes
        writes = self._prepare_truncation()
        kept_masks = self._select_erased_blocks(max_leftover_count) | kept_masks
        self._erasing = list(kept_masks)
        for offset, kept_mask in kept_masks.items():
            writes += self._prepare_erasure(offset, kept_mask)
        return writes + [Write(self._file_name, offset, bytes(data)) for offset, data in runs]

    def confirm_writes(self, frames: Iterable[int], valid: Container[int]) -> None:
        for offset in self._erasing:
            self._leftovers[offset] = self._leftovers[offset][0], 0
        for frame in frames:
            key, slot = divmod(frame, BLOCK_FRAME_COUNT)
            block = self._blocks[key]
            if block.offset in self._leftovers and self._leftovers[block.offset][0] != key:
                del self._leftovers[block.offset]
            self.frame_count += not block.stored >> slot & 1
            block.stored |= 1 << slot
            block.valid |= (frame in valid) << slot
            self._newest = frame, block.offset

    def _select_erased_blocks(self, max_leftover_count: int) -> dict[int, int]:
        """Return the slots to keep, by block offset."""
        counts = {offset: count for offset, (_, count) in self._leftovers.items() if count}
        if sum(counts.values()) <= max_leftover_count:
            return {}
        masks = {block.offset: block.stored for block in self._blocks.values()}
        frame, offset = self._newest
        masks[offset] = masks.get(offset, 0) | 1 << frame % BLOCK_FRAME_COUNT
        offsets = heapq.nlargest(MAX_ERASED_BLOCK_COUNT, counts, key=counts.__getitem__)
        return {offset: masks.get(offset, 0) for offset in offsets}

    def _prepare_erasure(self, offset: int, kept_mask: int) -> Iterator[Write]:
        flags = (kept_mask >> slot & 1 for slot in range(BLOCK_FRAME_COUNT))
        for is_kept, slots in itertools.groupby(flags):
            size = len(list(slots)) * self._slot_bytes
            if not is_kept:
                yield Write(self._file_name, offset, bytes(size))
            offset += size

    def _index_block(self, offset: int) -> None:
        data = self._read_available(offset, offset + self._block_bytes)
        fields = [field for field, _ in _decode_slots(data, self._measurement_bytes, self._seed)]
        if not fields:
            return
        last_frame = max(field & ~_INVALID_FLAG for field in fields)
        self._newest = max(self._newest, (last_frame, offset))
        key, block = last_frame // BLOCK_FRAME_COUNT, _Block(offset)
        for field in fields:
            if (slot := (field & ~_INVALID_FLAG) - key * BLOCK_FRAME_COUNT) >= 0:
                block.stored |= 1 << slot
                block.valid |= (field < _INVALID_FLAG) << slot
        if self._blocks.setdefault(key, block) is not block:
            self._leftovers[offset] = key, 0  # Only a discarded range can be in two blocks.

    def _read_available(self, start: int, end: int) -> bytes:
        """Return the file's bytes from `start` up to `end`, with zeros for unreadable pages."""
        try:
            return self._files[self._file_name][start:end]
        except OSError:
            self.has_read_error = True
        bounds = [start, *range(start - start % PAGE_BYTES + PAGE_BYTES, end, PAGE_BYTES), end]
        if len(bounds) == 2:
            return bytes(end - start)
        return b"".join(itertools.starmap(self._read_available, itertools.pairwise(bounds)))

    def _read_slots(self, offset: int, size: int) -> list[tuple[int, bytes]]:
        try:
            data = self._files.get(self._file_name, b"")[offset : offset + size]
        except OSError as error:
            raise LogReadError(f"cannot read {self._file_name} at byte {offset}: {error}") from None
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
        last_offset = max([self._newest[1], *(block.offset for block in self._blocks.values())])
        if last_offset + self._block_bytes == self._end_offset:
            return []
        self._end_offset = last_offset + self._block_bytes
        self._free_offsets = sorted(item for item in self._free_offsets if item < self._end_offset)
        for offset, (key, _) in self._leftovers.items():
            if offset >= self._end_offset:  # The key is kept because the truncation may fail.
                self._leftovers[offset] = key, 0
        return [Write(self._file_name, self._end_offset, b"")]


def _get_slot_mask(key: int, start: int, end: int) -> int:
    """Return the slots of block `key` for the frames from `start` up to `end`, which overlap it."""
    first_slot, end_slot = start - key * BLOCK_FRAME_COUNT, end - key * BLOCK_FRAME_COUNT
    mask = -1 << first_slot if first_slot > 0 else -1
    return mask & (1 << end_slot) - 1 if end_slot < BLOCK_FRAME_COUNT else mask
