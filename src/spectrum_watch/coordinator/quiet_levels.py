"""Applies the quiet levels to maps, and keeps them in the map log. No I/O.

A record carries their table whenever it changes, and every other record names the frame of the last
one that did, and the fleet's level. A new coordinator reads that record while it solves its first
frames. Maps never await the read: until it succeeds, they are compared with the fleet's level.
"""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.log_scan import LogScan
from spectrum_watch.protocol.control import Change
from spectrum_watch.protocol.reads import Read, Segment
from spectrum_watch.protocol.records import FrameRanges, MapRecord, QuietLevelReference, Status
from spectrum_watch.recovery.quiet_levels import QuietLevels
from spectrum_watch.recovery.receiver_levels import ReceiverLevels

REPEAT_PERIOD_MS = 600_000
"""An unchanged table is saved again after this long, so that only the log's end is needed."""


class QuietLevelKeeper:
    def __init__(self, configuration: Configuration, last_record: MapRecord | None) -> None:
        self.levels = QuietLevels()
        self._repeat_frame_count = REPEAT_PERIOD_MS // configuration.band.frame_period_ms
        self._table_frame: int | None = None
        self._reference: QuietLevelReference | None = None
        """The last record's `quiet_levels`, while the table that it names is unread."""
        unread: FrameRanges = ()
        if last_record and isinstance(last_record.quiet_levels, QuietLevelReference):
            reference = self._reference = last_record.quiet_levels
            unread = ((reference.frame, reference.frame + 1),)
            if reference.level_tenths_db is not None:
                self.levels.fix_level(reference.level_tenths_db / 10)
        self._scan = LogScan(configuration.list_nodes(Role.HOLDER), unread)
        if last_record:
            self._load_table(last_record)

    @property
    def is_loaded(self) -> bool:
        """Until it is, `levels` has only the fleet's level, and learns nothing."""
        return self._reference is None

    def create_read(self, connected: Container[NodeId], now: float) -> tuple[NodeId, Read] | None:
        return None if self.is_loaded else self._scan.create_read(connected, now)

    def handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        for record in () if self.is_loaded else self._scan.take_records(holder, segment, now):
            self._load_table(record)

    def classify_map(self, record: MapRecord, levels: ReceiverLevels | None) -> MapRecord:
        """Return a live or recovered `record`, as `saturated` if its `levels` are too high."""
        if record.status is Status.OK and levels and self.levels.is_exceeded(levels):
            return replace(record, status=Status.SATURATED)
        return record

    def process_record(
        self, record: MapRecord, levels: ReceiverLevels | None, changes: Iterable[Change]
    ) -> MapRecord:
        """Classify and annotate the log's next record, after the `changes` at its frame."""
        for change in changes:
            if change.quiet_level == "learn":
                self.levels = QuietLevels()
                self.levels.has_changed, self._reference = True, None
            elif change.quiet_level is not None:
                self.levels.retain_receivers(record.get_roster())
                self.levels.fix_level(change.quiet_level)
                self._reference = None
        if not self.is_loaded:
            return replace(self.classify_map(record, levels), quiet_levels=self._reference)
        if levels:
            self.levels.learn_frame(levels, is_crowded=record.status is not Status.OK)
        record, frame = self.classify_map(record, levels), self._table_frame
        is_old = frame is not None and record.frame >= frame + self._repeat_frame_count
        if not (self.levels.has_changed or is_old):
            level_db = self.levels.level_db
            tenths_db = None if level_db is None else round(10 * level_db)
            reference = None if frame is None else QuietLevelReference(frame, tenths_db)
            return replace(record, quiet_levels=reference)
        self._table_frame = record.frame
        self.levels.retain_receivers(record.get_roster())
        return replace(record, quiet_levels=self.levels.encode())

    def _load_table(self, record: MapRecord) -> None:
        if isinstance(record.quiet_levels, bytes):
            self.levels, self._table_frame = QuietLevels.decode(record.quiet_levels), record.frame
            self._reference = None
