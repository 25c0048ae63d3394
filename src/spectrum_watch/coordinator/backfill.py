"""The `insufficient` frames that may still get a recovered map. No I/O.

Every record lists them, and a frame leaves the list in the record that carries its map, so it can
never get a second one. A record merges the newest ranges into one if there are too many. A new
coordinator continues from the last record, and takes a merged range apart by reading the log.
"""

import heapq
import math
from collections import Counter, deque
from collections.abc import Container

from msgspec.structs import replace

from spectrum_watch.configuration import NodeId
from spectrum_watch.coordinator.health import STABILITY_PERIOD_S
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.fusion import MAX_OPEN_RANGE_COUNT, OpenFrames
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import MAX_RECOVERED_COUNT, MapRecord, Status, decode_record
from spectrum_watch.replication.reader import RotatingReader

MAX_LISTED_RANGE_COUNT = 32
ANNOUNCEMENT_PERIOD_S = 0.5


class Backfill:
    def __init__(
        self, last_record: MapRecord | None, holders: list[NodeId], counters: Counter[str]
    ) -> None:
        self._counters = counters
        self._unrecovered = FrameSet(last_record.unrecovered if last_record else ())
        self._unrecovered_count = last_record.count_unrecovered_frames() if last_record else 0
        self._reader = RotatingReader(holders)
        self._unread = range(0)
        """The frames whose records may hold maps of frames that are still in `_unrecovered`."""
        if last_record and last_record.unrecovered_count:
            self._unread = range(last_record.unrecovered[-1][0], last_record.end_frame)
        self._merged_frame = self._unread.start
        self._queue: list[tuple[int, int]] = []
        """A heap of the ranges that the current pass has yet to try."""
        self._pass_time = -math.inf
        self._maps: list[MapRecord] = []
        self._closed_end_frame = 0
        self._unsaved: deque[MapRecord] = deque([last_record] if last_record else [])
        self._announcement: tuple[int, OpenFrames] | None = None
        """The frame up to which the log must be saved first, and the receivers' next message."""
        self._announcement_time = -math.inf
        self._is_announcement_due = False
        self._unannounced_frame = 0

    def create_read(self, connected: Container[NodeId], now: float) -> tuple[NodeId, Read] | None:
        if not self._unread:
            return None
        return self._reader.create_request(self._unread.start, connected, now)

    def handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        """Remove the frames of which `segment` has a map. A late or repeated one is harmless."""
        unread_count = len(self._unread)
        for record in map(decode_record, segment.records):
            if self._unread and record.frame <= self._unread.start < record.end_frame:
                self._unread = range(record.end_frame, self._unread.stop)
                for item in (record, *record.recovered):
                    if item.status is not Status.INSUFFICIENT:
                        self._unrecovered.remove_range(item.frame, item.end_frame)
        if unread_count and not self._unread:
            self._unrecovered_count = self._unrecovered.count_frames()
        self._reader.note_reply(holder, now, is_useful=len(self._unread) < unread_count)

    def start_pass(self, saved_end_frame: int, now: float) -> None:
        """Queue every unrecovered range again, if the previous pass is over. No job is open."""
        if not (self._queue or self._maps or self._unread) and now >= self._pass_time:
            self._pass_time = now + STABILITY_PERIOD_S
            self._queue = [
                (frame, min(end_frame, saved_end_frame))
                for frame, end_frame in self._unrecovered.list_ranges()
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

    def close_range(self, frame: int, end_frame: int) -> None:
        """The frames must be from `take_range`."""
        self._unrecovered.remove_range(frame, end_frame)
        self._unrecovered_count -= end_frame - frame

    def annotate_record(self, record: MapRecord, is_recoverable: bool) -> MapRecord:
        """Return the next record of the log, with the maps and the state of recovery."""
        if maps := sorted(self._maps[:MAX_RECOVERED_COUNT], key=lambda item: item.frame):
            del self._maps[:MAX_RECOVERED_COUNT]
            for item in maps:
                self.close_range(item.frame, item.end_frame)
            self._counters["recovered_maps"] += len(maps)
            record = replace(record, recovered=tuple(maps))
        if is_recoverable:
            self._unrecovered.add_range(record.frame, record.end_frame)
            self._unrecovered_count += record.frame_count
        if self._unrecovered.range_count:
            record = self._list_unrecovered_frames(record)
        self._unsaved.append(record)
        if self._is_announcement_due and record.unrecovered and self._announcement is None:
            self._announcement = record.end_frame, self._describe_open_frames(record.end_frame)
        return record

    def take_announcement(self, saved_end_frame: int, now: float) -> OpenFrames | None:
        """Return a message for every receiver, periodically while any frame is unrecovered."""
        message = None
        if self._announcement and self._announcement[0] <= saved_end_frame:
            message, self._announcement = self._announcement[1], None
            self._announcement_time = now + ANNOUNCEMENT_PERIOD_S
        self._is_announcement_due = now >= self._announcement_time
        return message

    def get_closed_end_frame(self, saved_end_frame: int) -> int:
        """Return the frame before which receivers may discard. Only saved records count."""
        while self._unsaved and self._unsaved[0].end_frame <= saved_end_frame:
            record = self._unsaved.popleft()
            ranges = record.unrecovered
            self._closed_end_frame = ranges[0][0] if ranges else record.end_frame
        return self._closed_end_frame

    def _describe_open_frames(self, end_frame: int) -> OpenFrames:
        """Successive calls cycle through the ranges, if one message cannot hold them all."""
        start_frame, self._unannounced_frame = self._unannounced_frame, 0
        frames = self._unrecovered.intersect_range(start_frame, end_frame)
        ranges = frames.list_ranges(MAX_OPEN_RANGE_COUNT)
        if len(ranges) < frames.range_count:
            end_frame = self._unannounced_frame = ranges[-1][1]
        return OpenFrames(start_frame, end_frame, ranges)

    def _list_unrecovered_frames(self, record: MapRecord) -> MapRecord:
        ranges = self._unrecovered.list_ranges(MAX_LISTED_RANGE_COUNT)
        if not self._unread and len(ranges) == self._unrecovered.range_count:
            return replace(record, unrecovered=ranges)
        merged_frame = min(ranges[-1][0], self._merged_frame) if self._unread else ranges[-1][0]
        exact_ranges = [item for item in ranges if item[0] < merged_frame]
        ranges = *exact_ranges, (merged_frame, self._unrecovered.end_frame)
        return replace(record, unrecovered=ranges, unrecovered_count=self._unrecovered_count)
