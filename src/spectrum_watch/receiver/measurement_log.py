"""The measurements of one matrix on disk. No I/O.

The file is an array of fixed-size slots: CRC-32, frame (48 bits), revision (15 bits), invalid flag
(1 bit), values. A measurement may take any free slot, so capacity counts frames wherever they lie.
A healthy receiver keeps overwriting the same slots, which spares each write a file system journal
commit. The checksum is seeded with the matrix's digest, so no measurement is ever read under
another matrix.

A slot is never overwritten while its frame is open. A replacement takes another slot and a higher
revision, which a start prefers, and the superseded slot is zeroed afterwards.
"""

import itertools
import struct
import zlib
from array import array
from collections.abc import Container, Iterable, Iterator, Mapping

import numpy as np

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver import manifest
from spectrum_watch.receiver.data_files import Files, GenerationFiles, Write
from spectrum_watch.receiver.slot_allocator import Allocation, SlotAllocator
from spectrum_watch.receiver.slot_index import INVALID_FLAG, Extent, SlotIndex

PAGE_BYTES = 4096
SCANNED_SLOT_COUNT = 256
"""In one read of a start."""

_CHECKSUM = struct.Struct("<I")
_FIELD = struct.Struct("<Q")
"""The frame, below `Extent.flags`."""
_HEADER = struct.Struct("<IQ")
_FRAME_BITS = 48


class LogReadError(Exception):
    """An indexed slot cannot be read. The process must exit, so that a start indexes the rest.

    It is not an `OSError`, because the transport takes that for an error of the current link.
    """


def iterate_slots(
    data: bytes, measurement_bytes: int, seed: int
) -> Iterator[tuple[int, int, bytes]]:
    """Yield the index, the frame field and the values of each slot that passes its checksum."""
    slot_bytes = _HEADER.size + measurement_bytes
    for index, offset in enumerate(range(0, len(data) - slot_bytes + 1, slot_bytes)):
        checksum, field = _HEADER.unpack_from(data, offset)
        body = data[offset + _CHECKSUM.size : offset + slot_bytes]
        if checksum == zlib.crc32(body, seed):
            yield index, field, body[_FIELD.size :]


def _group_extents(slots: Iterable[tuple[int, int]]) -> Iterator[Extent]:
    """Combine pairs of a slot index and a frame field."""
    first_slot = first_field = count = 0
    for slot, field in itertools.chain(slots, [(-1, -1)]):
        if slot - first_slot == count == field - first_field:
            count += 1
            continue
        if count:
            flags, frame = divmod(first_field, 1 << _FRAME_BITS)
            yield Extent(frame, first_slot, count, flags)
        first_slot, first_field, count = slot, field, 1


class MeasurementLog:
    """Indexes the measurements on disk, reads them, and prepares the writes of new ones."""

    def __init__(
        self, files: Files, names: GenerationFiles, measurement_bytes: int, matrix_digest: bytes
    ) -> None:
        self.index = SlotIndex()
        self.damaged_count = 0
        self.lost = FrameSet()
        """The frames of damaged slots, until the store takes them. A start infers them from the
        adjacent slots, since a power loss can leave the manifest outdated."""
        self._unchecked = FrameSet(((0, FRAME_LIMIT),))
        """The frames that have been indexed since the last `discard_frames`."""
        self.has_read_error = False
        """If set, the index is incomplete, and the file must not be written."""
        self.superseded: dict[int, int] = {}
        """By frame: a slot that has left the index, and is kept until its replacement is stored."""
        self._files, self._file_name, self._manifest_name = files, names.log, names.manifest
        self._measurement_bytes = measurement_bytes
        self._slot_bytes = _HEADER.size + measurement_bytes
        self._seed = zlib.crc32(matrix_digest)
        self._allocator = SlotAllocator(self._count_file_slots())
        self._allocation: Allocation | None = None
        """That of the commit which is in progress, or has failed."""
        self._slot_fields: dict[int, tuple[int, int]] = {}
        """By frame: the slot index and the frame field that `_allocation` writes."""
        self._superseded_writes: list[int] = []
        """The slots of `_allocation` whose frames were replaced during the commit."""
        self._newest_slot = -1
        """That of the last write. It stays on disk when it is discarded, so that a repetition of
        its values is recognized after a restart."""
        self._is_newest_discarded = False
        self._index_file()

    @property
    def frame_count(self) -> int:
        """How many frames use up capacity."""
        return self.index.frame_count + len(self.superseded)

    def read_measurement(self, frame: int, *, valid_only: bool) -> bytes | None:
        """Return the stored values. A slot that fails its checksum leaves the index."""
        extent = self.index.find_extent(frame)
        if extent is None or (valid_only and not extent.is_valid):
            return None
        for _, values in self._read_extent(extent):
            return values
        self.damaged_count += 1
        self.lost.add_range(frame, frame + 1)
        self.index.remove_frames(frame, frame + 1)
        self._allocator.release_stale(extent.slot, extent.end_slot)
        return None

    def iterate_valid(self, frames: range) -> Iterator[tuple[int, bytes]]:
        """Yield the valid, intact ones of `frames` with their values, in one read per extent."""
        for extent in self.index.iterate_extents(frames.start, frames.stop):
            if extent.is_valid:
                yield from self._read_extent(extent)

    def supersede_frame(self, frame: int) -> None:
        """Remove `frame` from the index and from the commit in progress, but keep its slot."""
        if written := self._slot_fields.pop(frame, None):
            self._superseded_writes.append(written[0])
        for extent in self.index.remove_frames(frame, frame + 1):
            self.superseded[frame] = extent.slot

    def release_superseded(self, frames: FrameSet | set[int]) -> None:
        for frame in [frame for frame in self.superseded if frame in frames]:
            slot = self.superseded.pop(frame)
            self._allocator.release_stale(slot, slot + 1)

    def discard_frames(self, closed: FrameSet, newly_closed: FrameSet) -> None:
        """`newly_closed` has the frames that `closed` has gained since the last call."""
        self.release_superseded(closed)
        ranges = [*newly_closed.list_ranges(), *closed.list_common_ranges(self._unchecked)]
        self._unchecked = FrameSet()
        for start, end in ranges:
            for extent in self.index.remove_frames(start, end):
                slot = extent.slot
                if slot <= self._newest_slot < extent.end_slot:
                    self._allocator.release_leftovers(slot, self._newest_slot)
                    slot, self._is_newest_discarded = self._newest_slot + 1, True
                self._allocator.release_leftovers(slot, extent.end_slot)

    def prepare_writes(
        self,
        batch: Mapping[int, bytes],
        valid: Container[int],
        revisions: Mapping[int, int],
        capacity: int,
    ) -> list[Write]:
        """Return the writes for `batch`, whose frames enter the index at `confirm_writes`.

        None of them may be indexed. A frame that `revisions` lacks has revision 0.
        """
        if self.has_read_error:
            assert not batch
            return []
        if self._allocation:
            self._allocator.cancel_allocation(self._allocation, self._count_file_slots())
        self._allocation = allocation = self._allocator.prepare_allocation(len(batch), capacity)
        self._slot_fields, self._superseded_writes = {}, []
        name, size = self._file_name, self._slot_bytes
        writes = self._prepare_erasures(allocation, name, size)
        listings = self._prepare_erasures(allocation, self._manifest_name, manifest.ENTRY_BYTES)
        measurements, frames = iter(batch.items()), iter(batch)
        for start, end in allocation.written:
            entries = manifest.encode_entries(frames, end - start)
            listings.append(Write(self._manifest_name, start * manifest.ENTRY_BYTES, entries))
            data = bytearray()
            for slot, (frame, values) in zip(range(start, end), measurements, strict=False):
                flags = revisions.get(frame, 0) | (0 if frame in valid else INVALID_FLAG)
                field = frame | flags << _FRAME_BITS
                body = _FIELD.pack(field) + values
                data += _CHECKSUM.pack(zlib.crc32(body, self._seed)) + body
                self._slot_fields[frame] = slot, field
            writes.append(Write(name, start * size, bytes(data)))
        return writes + listings

    def _prepare_erasures(self, allocation: Allocation, name: str, slot_bytes: int) -> list[Write]:
        writes = []
        if allocation.slot_count < self._allocator.slot_count:
            writes.append(Write(name, allocation.slot_count * slot_bytes, b""))
        for start, end in allocation.erased:
            writes.append(Write(name, start * slot_bytes, bytes((end - start) * slot_bytes)))
        return writes

    def confirm_writes(self) -> None:
        if (allocation := self._allocation) is None:
            return
        self._allocator.confirm_allocation(allocation)
        for slot in self._superseded_writes:
            self._allocator.release_stale(slot, slot + 1)
        for extent in (extents := list(_group_extents(self._slot_fields.values()))):
            self.index.add_extent(extent)
            self._unchecked.add_range(extent.frame, extent.end_frame)
        if extents:
            if self._is_newest_discarded:
                self._allocator.release_leftovers(self._newest_slot, self._newest_slot + 1)
            self._newest_slot, self._is_newest_discarded = extents[-1].end_slot - 1, False
        self._allocation, self._slot_fields = None, {}

    def _read_extent(self, extent: Extent) -> Iterator[tuple[int, bytes]]:
        """Yield the frame and the values of each slot that holds what the index says."""
        start, end = extent.slot * self._slot_bytes, extent.end_slot * self._slot_bytes
        try:
            data = self._files.get(self._file_name, b"")[start:end]
        except OSError as error:
            raise LogReadError(f"cannot read {self._file_name} at byte {start}: {error}") from None
        first_field = extent.frame | extent.flags << _FRAME_BITS
        for index, field, values in iterate_slots(data, self._measurement_bytes, self._seed):
            if field == first_field + index:
                yield extent.frame + index, values

    def _count_file_slots(self) -> int:
        return len(self._files.get(self._file_name, b"")) // self._slot_bytes

    def _index_file(self) -> None:
        values, end_slot, end_frame = array("q"), 0, FRAME_LIMIT
        for extent in _group_extents(self._scan_file()):
            if end_slot < extent.slot:
                self._allocator.release_empty(end_slot, extent.slot)
                first_frame = extent.frame - (extent.slot - end_slot)
                if first_frame == end_frame or not self._is_erased(extent.slot - 1):
                    self.lost.add_range(max(first_frame, 0), extent.frame)  # They were one extent.
            values.extend(extent)
            end_slot, end_frame = extent.end_slot, extent.end_frame
        self._allocator.release_empty(end_slot, self._allocator.slot_count)
        rows = np.asarray(values).reshape(-1, len(Extent._fields))
        rows = rows[np.argsort(rows[:, 0])]
        frames, _, counts, _ = rows.T
        is_overlapping = np.zeros(len(rows), bool)
        is_overlapping[1:] = frames[1:] < np.maximum.accumulate(frames + counts)[:-1]
        self.index = SlotIndex([column[~is_overlapping].data for column in rows.T])
        for extent in itertools.starmap(Extent, rows[is_overlapping].tolist()):
            for frame in range(extent.frame, extent.end_frame):
                self._index_candidate(extent.clip_frames(frame, frame + 1))
        if newest := self.index.find_extent(self.index.find_span(0, FRAME_LIMIT).stop - 1):
            self._newest_slot = newest.slot

    def _is_erased(self, slot: int) -> bool:
        """Damage ends at a sector's boundary, and so normally leaves a part of a slot."""
        return not any(self._read_available(slot * self._slot_bytes, (slot + 1) * self._slot_bytes))

    def _index_candidate(self, extent: Extent) -> None:
        """Keep the higher revision of one frame. At a tie, every start selects the same slot."""
        candidates = [extent, *self.index.remove_frames(extent.frame, extent.end_frame)]
        candidates.sort(key=lambda item: (item.revision, item.slot))
        self.index.add_extent(candidates.pop())
        for stale in candidates:
            self._allocator.release_stale(stale.slot, stale.end_slot)

    def _scan_file(self) -> Iterator[tuple[int, int]]:
        """Yield the index and the frame field of each intact slot."""
        for first_slot in range(0, self._allocator.slot_count, SCANNED_SLOT_COUNT):
            start = first_slot * self._slot_bytes
            data = self._read_available(start, start + SCANNED_SLOT_COUNT * self._slot_bytes)
            for index, field, _ in iterate_slots(data, self._measurement_bytes, self._seed):
                yield first_slot + index, field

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
