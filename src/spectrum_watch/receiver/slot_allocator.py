"""Which slots of a measurement log a commit writes, zeroes and truncates. No I/O."""

import heapq
from typing import NamedTuple

from spectrum_watch.protocol.frame_set import FrameSet

SPARE_SLOT_COUNT = 1024
"""A file exceeds its capacity by up to this many slots, so that commits stay contiguous."""
MAX_LEFTOVER_SHARE = 1 / 16
MAX_ERASED_LEFTOVER_COUNT = 4096
"""In one commit."""

SlotRanges = list[tuple[int, int]]


class Allocation(NamedTuple):
    written: SlotRanges
    erased: SlotRanges
    slot_count: int
    """The size of the file after the commit."""


class SlotAllocator:
    def __init__(self, slot_count: int) -> None:
        """All slots start as used."""
        self.slot_count = slot_count
        self._free = FrameSet()
        self._leftovers = FrameSet()
        """The free slots that hold closed frames. A start cannot tell them from open ones, so they
        use up capacity until the first request. Those beyond `MAX_LEFTOVER_SHARE` are zeroed."""
        self._stale = FrameSet()
        """The free slots that may hold another measurement of an open frame. The next commit
        overwrites or zeroes all of them."""

    def release_empty(self, start: int, end: int) -> None:
        self._free.add_range(start, end)

    def release_leftovers(self, start: int, end: int) -> None:
        self._free.add_range(start, end)
        self._leftovers.add_range(start, end)

    def release_stale(self, start: int, end: int) -> None:
        self._free.add_range(start, end)
        self._stale.add_range(start, end)

    def prepare_allocation(self, count: int, capacity: int) -> Allocation:
        """Select `count` free slots. They stay free until `confirm_allocation`."""
        written = self._select_slots(count, capacity + SPARE_SLOT_COUNT) if count else []
        free_count = self._free.count_frames()
        is_sparse = free_count > 4 * (self.slot_count - free_count) + SPARE_SLOT_COUNT
        slot_count = self._find_used_end() if is_sparse else self.slot_count  # A start reads all.
        slot_count = max([slot_count, *(end for _, end in written)])
        erased = self._stale.copy()
        if self._leftovers.count_frames() > MAX_LEFTOVER_SHARE * capacity:
            leftovers = self._leftovers.list_ranges(MAX_ERASED_LEFTOVER_COUNT)
            for start, end in _take_slots(list(leftovers), MAX_ERASED_LEFTOVER_COUNT):
                erased.add_range(start, end)
        for start, end in written:
            erased.remove_range(start, end)
        erased_ranges = erased.intersect_range(0, slot_count).list_ranges()
        return Allocation(written, list(erased_ranges), slot_count)

    def confirm_allocation(self, allocation: Allocation) -> None:
        self._resize_file(allocation.slot_count)
        for start, end in allocation.written + allocation.erased:
            self._leftovers.remove_range(start, end)
            self._stale.remove_range(start, end)
        for start, end in allocation.written:
            self._free.remove_range(start, end)

    def cancel_allocation(self, allocation: Allocation, slot_count: int) -> None:
        """Any part of a failed commit may be on disk. The file now has `slot_count` slots."""
        self._resize_file(slot_count)
        for start, end in allocation.written:
            self.release_stale(start, min(end, slot_count))

    def _select_slots(self, count: int, max_slot_count: int) -> SlotRanges:
        """Prefer one range, which takes the fewest pages, and then the lowest one."""
        free_ranges = self._free.list_ranges()
        start = next((start for start, end in free_ranges if end - start >= count), None)
        if start is None and (used_end := self._find_used_end()) + count <= max_slot_count:
            start = used_end
        if start is not None:
            return [(start, start + count)]
        largest = heapq.nlargest(count, free_ranges, key=lambda bounds: bounds[1] - bounds[0])
        return sorted(_take_slots([*largest, (self.slot_count, self.slot_count + count)], count))

    def _find_used_end(self) -> int:
        """Return the index that follows the last used slot."""
        if self.slot_count - 1 in self._free:
            return self._free.list_ranges()[-1][0]
        return self.slot_count

    def _resize_file(self, slot_count: int) -> None:
        self._free.add_range(self.slot_count, slot_count)
        for slots in self._free, self._leftovers, self._stale:
            slots.remove_range(slot_count, self.slot_count)
        self.slot_count = slot_count


def _take_slots(ranges: SlotRanges, count: int) -> SlotRanges:
    """Return the first `count` slots of `ranges`."""
    taken = []
    for start, end in ranges:
        if count <= 0:
            break
        taken.append((start, min(end, start + count)))
        count -= end - start
    return taken
