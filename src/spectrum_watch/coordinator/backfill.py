"""The `insufficient` frames that may still get a recovered map. No I/O.

Every record lists them, so a new coordinator continues from the last record alone. A frame leaves
the list in the record that carries its map, which is why it can never get a second one.
"""

import heapq
import math
from collections import Counter, deque

from msgspec.structs import replace

from spectrum_watch.coordinator.health import STABILITY_PERIOD_S
from spectrum_watch.protocol.records import (
    MAX_RECOVERED_COUNT,
    MAX_UNRECOVERED_RANGE_COUNT,
    FrameRanges,
    MapRecord,
)


class Backfill:
    def __init__(self, last_record: MapRecord | None, counters: Counter[str]) -> None:
        self._counters = counters
        self._unrecovered: FrameRanges = last_record.unrecovered if last_record else ()
        self._queue: list[tuple[int, int]] = []
        """A heap of the ranges that the current pass has yet to try."""
        self._pass_time = -math.inf
        self._maps: list[MapRecord] = []
        self._closed_end_frame = 0
        self._unsaved: deque[MapRecord] = deque([last_record] if last_record else [])

    def start_pass(self, saved_end_frame: int, now: float) -> None:
        """Queue every unrecovered range again, if the previous pass is over. No job is open."""
        if not self._queue and not self._maps and now >= self._pass_time:
            self._pass_time = now + STABILITY_PERIOD_S
            self._queue = [
                (frame, min(end_frame, saved_end_frame))
                for frame, end_frame in self._unrecovered
                if frame < saved_end_frame
            ]

    def take_range(self) -> tuple[int, int] | None:
        """Return the oldest queued range, unless enough maps already wait for a live record."""
        has_capacity = len(self._maps) < MAX_RECOVERED_COUNT
        return heapq.heappop(self._queue) if self._queue and has_capacity else None

    def queue_range(self, frame: int, end_frame: int) -> None:
        heapq.heappush(self._queue, (frame, end_frame))

    def add_map(self, record: MapRecord) -> None:
        self._maps.append(record)

    def close_range(self, frame: int, end_frame: int) -> bool:
        """Return False if the list has no room for a split. A later pass then tries again."""
        ranges = tuple(
            (first, end)
            for start, stop in self._unrecovered
            for first, end in ((start, min(stop, frame)), (max(start, end_frame), stop))
            if first < end
        )
        if len(ranges) > MAX_UNRECOVERED_RANGE_COUNT:
            return False
        self._unrecovered = ranges
        return True

    def annotate_record(self, record: MapRecord, is_recoverable: bool) -> MapRecord:
        """Return the next record of the log, with the maps and the state of recovery."""
        maps = sorted(self._maps[:MAX_RECOVERED_COUNT], key=lambda item: item.frame)
        del self._maps[:MAX_RECOVERED_COUNT]
        if maps := [item for item in maps if self.close_range(item.frame, item.end_frame)]:
            self._counters["recovered_maps"] += len(maps)
        if is_recoverable:
            self._add_range(record.frame, record.end_frame)
        for frame, end_frame in self._unrecovered[:-MAX_UNRECOVERED_RANGE_COUNT]:
            self._counters["abandoned_frames"] += end_frame - frame
            self.close_range(frame, end_frame)
        if maps or self._unrecovered:
            record = replace(record, unrecovered=self._unrecovered, recovered=tuple(maps))
        self._unsaved.append(record)
        return record

    def get_closed_end_frame(self, saved_end_frame: int) -> int:
        """Return the frame before which receivers may discard. Only saved records count."""
        while self._unsaved and self._unsaved[0].end_frame <= saved_end_frame:
            record = self._unsaved.popleft()
            ranges = record.unrecovered
            self._closed_end_frame = ranges[0][0] if ranges else record.end_frame
        return self._closed_end_frame

    def _add_range(self, frame: int, end_frame: int) -> None:
        ranges = self._unrecovered
        if ranges and ranges[-1][1] == frame:
            ranges, frame = ranges[:-1], ranges[-1][0]
        self._unrecovered = (*ranges, (frame, end_frame))
