"""The `insufficient` frames that may still get a recovered map. No I/O.

Every record lists them, and a frame leaves the list in the record that carries its map, so it can
never get a second one. A record merges the newest ranges into one if there are too many. A new
coordinator continues from the last record. It takes a merged range apart by reading the log from
its end until the frame count matches, and then reads each frame's roster.
"""

import heapq
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Container

from msgspec.structs import replace

from spectrum_watch.configuration import NodeId
from spectrum_watch.coordinator.blocked_ranges import AwaitedReceivers, BlockedRanges
from spectrum_watch.coordinator.health import STABILITY_PERIOD_S
from spectrum_watch.coordinator.log_scan import LogScan
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.coordinator.window import MAX_WINDOW_SIZE
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.fusion import MAX_OPEN_RANGE_COUNT, OpenFrames
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import (
    MAX_RECOVERED_COUNT,
    MAX_UNRECOVERED_RANGE_COUNT,
    FrameRanges,
    MapRecord,
    Status,
)

MAX_LISTED_RANGE_COUNT = 32
ANNOUNCEMENT_PERIOD_S = 0.5
PAGE_RECORD_COUNT = 512
"""One record in this many has an `unrecovered_page`."""


class Backfill:
    def __init__(
        self, record: MapRecord | None, holders: list[NodeId], counters: Counter[str]
    ) -> None:
        """`record` is the log's last one."""
        self._counters = counters
        self._unrecovered = FrameSet(record.unrecovered if record else ())
        self.unrecovered_count = record.count_unrecovered_frames() if record else 0
        self._by_roster: defaultdict[Roster, FrameSet] = defaultdict(FrameSet)
        """Partitions `_unrecovered`, once `_scan` is complete."""
        self._distrusted = (record.retired_quarantined, record.discarded) if record else ((), ())
        self._scan = LogScan(holders, self._unrecovered.list_ranges())
        self._merged_frame: int | None = None
        """From this frame on, `_unrecovered` may have frames whose maps `_scan` has yet to find."""
        self._searched = range(0)
        """The end of the log, as far as it is being searched for those."""
        if record and record.unrecovered_count:
            self._merged_frame = record.unrecovered[-1][0]
            self._searched = range(record.frame, record.end_frame)
            self._scan.unread = FrameSet(((record.frame, record.end_frame),))
        self._merged_record_count = self._unpaged_frame = 0
        self._queue: list[tuple[int, int]] = []
        """A heap of the ranges that the current pass has yet to try."""
        self._pass_time = -math.inf
        self._blocked = BlockedRanges()
        self._unblocked = FrameSet()
        """The frames of `_by_roster` that are not in `_blocked`."""
        self._maps: list[MapRecord] = []
        self._closing = FrameSet()
        """The frames that can get no map, until a record says so."""
        self._closed_end_frame = 0
        self._unsaved: deque[MapRecord] = deque([record] if record else [])
        self._announced_end_frame, self._is_newest_page_due = 0, False
        self._announcement: tuple[int, OpenFrames] | None = None
        """The next one, after the frame up to which the log must be saved first."""
        self._announcement_time = -math.inf
        self._is_announcement_due = False
        self._unannounced_frame = 0

    def list_frame_counts(self) -> list[tuple[int, int]]:
        """Pair the receivers that are, or may be, enabled in unrecovered frames with a count."""
        if not self._scan.is_complete:
            return [(-1, self._unrecovered.count_frames())]
        return [(roster.enabled, item.count_frames()) for roster, item in self._by_roster.items()]

    def create_read(self, connected: Container[NodeId], now: float) -> tuple[NodeId, Read] | None:
        return self._scan.create_read(connected, now)

    def handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        if not (records := self._scan.take_records(holder, segment, now)):
            return
        for record in records:
            self._apply_saved_record(record)
        if self._merged_frame is not None:
            self._continue_search(self._merged_frame)
        if self._scan.is_complete:
            self.unrecovered_count = self._unrecovered.count_frames()

    def list_rosters(self) -> list[Roster]:
        return list(self._by_roster)

    def get_roster(self, frame: int) -> Roster:
        """Return the roster at an unrecovered `frame`, with retired receivers' quarantines."""
        roster = next(roster for roster, frames in self._by_roster.items() if frame in frames)
        return roster.exclude_retired(*map(convert_to_bitmap, self._distrusted))

    def start_pass(self, saved_end_frame: int, now: float) -> None:
        """Queue the unblocked ranges and a few others, if the last pass is over. No job is open."""
        is_idle = not (self._queue or self._maps or self._closing.range_count)
        if self._scan.is_complete and is_idle and now >= self._pass_time:
            self._pass_time = now + STABILITY_PERIOD_S
            unblocked = self._unblocked.intersect_range(0, saved_end_frame)
            self._queue = sorted(
                item
                for frames in self._by_roster.values()
                for item in frames.list_common_ranges(unblocked)
            )
            for bounds in self._blocked.take_retries(now):
                self._unblocked.add_range(*bounds)
                self.queue_range(*bounds)

    def block_range(self, bounds: tuple[int, int], awaited: AwaitedReceivers, now: float) -> None:
        """Leave a postponed job's frames out of the next passes."""
        self._blocked.add_range(bounds, awaited, now)
        self._unblocked.remove_range(*bounds)

    def unblock_ranges(self, connected: int, sending: int) -> None:
        for bounds in self._blocked.take_unblocked(connected, sending):
            self._unblocked.add_range(*bounds)

    def take_range(self) -> tuple[int, int] | None:
        """Return the oldest queued range, unless enough maps already wait for a live record."""
        has_capacity = len(self._maps) < MAX_WINDOW_SIZE
        return heapq.heappop(self._queue) if self._queue and has_capacity else None

    def queue_range(self, frame: int, end_frame: int) -> None:
        heapq.heappush(self._queue, (frame, end_frame))

    def add_map(self, record: MapRecord) -> None:
        self._maps.append(record)

    def add_result(self, record: MapRecord) -> None:
        """`record` has frames from `take_range`. If it is `insufficient`, they can get no map."""
        if record.status is Status.INSUFFICIENT:
            self._closing.add_range(record.frame, record.end_frame)
        else:
            self.add_map(record)

    def annotate_record(self, record: MapRecord, is_recoverable: bool) -> MapRecord:
        """Return the next record of the log, with the maps and the state of recovery."""
        if (distrusted := (record.retired_quarantined, record.discarded)) != self._distrusted:
            self._distrusted = distrusted
            self._maps, self._closing = [], FrameSet()  # The next pass uses the new rosters.
            self._blocked, self._unblocked = BlockedRanges(), self._unrecovered.copy()
        closed = self._closing.list_ranges(MAX_UNRECOVERED_RANGE_COUNT - 1)
        for bounds in closed:
            self._closing.remove_range(*bounds)
            self.close_range(*bounds)
        if maps := sorted(self._maps[:MAX_RECOVERED_COUNT], key=lambda item: item.frame):
            del self._maps[:MAX_RECOVERED_COUNT]
            for item in maps:
                self.close_range(item.frame, item.end_frame)
            self._counters["recovered_maps"] += len(maps)
            record = replace(record, recovered=tuple(maps))
        if is_recoverable:
            self._unrecovered.add_range(record.frame, record.end_frame)
            self._by_roster[Roster.from_record(record)].add_range(record.frame, record.end_frame)
            self._unblocked.add_range(record.frame, record.end_frame)
            self.unrecovered_count += record.frame_count
        elif record.status is Status.INSUFFICIENT:
            closed = *closed, (record.frame, record.end_frame)
        if self._unrecovered.range_count:
            record = self._list_unrecovered_frames(replace(record, closed=closed))
        self._unsaved.append(record)
        if self._is_announcement_due and record.unrecovered and self._announcement is None:
            self._announcement = record.end_frame, self._create_page(record.end_frame)
        return record

    def take_announcement(self, saved_end_frame: int, now: float) -> OpenFrames | None:
        """Return the receivers' message, periodically while any frame is unrecovered."""
        page = None
        if self._announcement and self._announcement[0] <= saved_end_frame:
            page = self._announcement[1]
            is_paged = self._unrecovered.range_count > MAX_OPEN_RANGE_COUNT
            period_s = ANNOUNCEMENT_PERIOD_S / 2 if is_paged else ANNOUNCEMENT_PERIOD_S
            self._announcement, self._announcement_time = None, now + period_s
        self._is_announcement_due = now >= self._announcement_time
        return page

    def get_closed_end_frame(self, saved_end_frame: int) -> int:
        """Return the frame before which receivers may discard. Only saved records count."""
        while self._unsaved and self._unsaved[0].end_frame <= saved_end_frame:
            record = self._unsaved.popleft()
            ranges = record.unrecovered
            self._closed_end_frame = ranges[0][0] if ranges else record.end_frame
        return self._closed_end_frame

    def _continue_search(self, merged_frame: int) -> None:
        """`_unrecovered` is a superset of the true frames, so an equal count makes it exact."""
        start_frame, scan = self._searched.start, self._scan
        is_exact = self._unrecovered.count_frames() == self.unrecovered_count
        if is_exact or (scan.is_complete and start_frame <= merged_frame):
            self._merged_frame, self.unrecovered_count = None, self._unrecovered.count_frames()
            scan.unread = FrameSet(self._unrecovered.list_ranges())
            for frames in self._by_roster.values():
                for bounds in frames.list_ranges():
                    scan.unread.remove_range(*bounds)
        elif scan.is_complete:
            first_frame = start_frame - max(len(self._searched), PAGE_RECORD_COUNT)
            self._searched = range(max(first_frame, merged_frame), self._searched.stop)
            scan.unread.add_range(self._searched.start, start_frame)

    def _apply_saved_record(self, record: MapRecord) -> None:
        if record.status is Status.INSUFFICIENT:
            frames = self._unrecovered.intersect_range(record.frame, record.end_frame)
            for bounds in frames.list_ranges():
                self._by_roster[Roster.from_record(record)].add_range(*bounds)
                self._unblocked.add_range(*bounds)
        else:
            self._remove_range(record.frame, record.end_frame)
        for item in record.recovered:
            self._remove_range(item.frame, item.end_frame)
        if self._merged_frame is not None:
            gaps = [(a[1], b[0]) for a, b in itertools.pairwise(record.unrecovered_page)]
            for bounds in (*record.closed, *gaps):
                self._remove_range(*bounds)

    def close_range(self, frame: int, end_frame: int) -> None:
        self._remove_range(frame, end_frame)
        self.unrecovered_count -= end_frame - frame

    def _remove_range(self, frame: int, end_frame: int) -> None:
        self._unrecovered.remove_range(frame, end_frame)
        self._unblocked.remove_range(frame, end_frame)
        for roster, frames in list(self._by_roster.items()):
            frames.remove_range(frame, end_frame)
            if not frames.range_count:
                del self._by_roster[roster]

    def _create_page(self, end_frame: int) -> OpenFrames:
        """Successive pages cycle through the ranges if one message cannot hold them all.

        Every second page then has the frames that none has had yet, so that receivers do not store
        those with maps for a whole cycle.
        """
        is_newest = self._is_newest_page_due and self._announced_end_frame < end_frame
        start_frame = self._announced_end_frame if is_newest else self._unannounced_frame
        count = MAX_OPEN_RANGE_COUNT
        ranges = self._unrecovered.list_ranges_within(start_frame, end_frame, count + 1)
        if is_cut := len(ranges) > count:
            end_frame = ranges[count - 1][1]
        if not is_newest:
            self._unannounced_frame = end_frame if is_cut else 0
        self._is_newest_page_due = is_cut and not is_newest
        self._announced_end_frame = max(self._announced_end_frame, end_frame)
        return OpenFrames(start_frame, end_frame, ranges[:count])

    def _list_unrecovered_frames(self, record: MapRecord) -> MapRecord:
        ranges = self._unrecovered.list_ranges(MAX_LISTED_RANGE_COUNT)
        if self._merged_frame is None and len(ranges) == self._unrecovered.range_count:
            return replace(record, unrecovered=ranges)
        merged_frame = ranges[-1][0]
        if self._merged_frame is not None:
            merged_frame = min(merged_frame, self._merged_frame)
        exact_ranges = [item for item in ranges if item[0] < merged_frame]
        ranges = *exact_ranges, (merged_frame, self._unrecovered.end_frame)
        page = self._take_page(merged_frame)
        count = self.unrecovered_count
        return replace(record, unrecovered=ranges, unrecovered_count=count, unrecovered_page=page)

    def _take_page(self, merged_frame: int) -> FrameRanges:
        """Successive pages overlap by one range, and cycle through the merged one."""
        self._merged_record_count += 1
        if self._merged_record_count % PAGE_RECORD_COUNT:
            return ()
        start_frame = max(self._unpaged_frame, merged_frame)
        frames = self._unrecovered.intersect_range(start_frame, self._unrecovered.end_frame)
        page = frames.list_ranges(MAX_UNRECOVERED_RANGE_COUNT)
        self._unpaged_frame = page[-1][0] if len(page) < frames.range_count else 0
        return page
