"""One pass over an outage's maps in frame order, which raises the alerts that are still missing.

A recovered map can add, lengthen or split an unlicensed run, but never joins two. So a run needs an
alert exactly if none lies inside it. A violation stays pending while its run may still reach an
alert that an earlier pass raised, which the table `uncertain_alerts` tells.
"""

import sqlite3
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.gateway.history.alerts import store_alert
from spectrum_watch.gateway.history.blocks import KeyAllocator
from spectrum_watch.gateway.history.detector import Detector, Violation
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord


class ReplayContext(NamedTuple):
    database: sqlite3.Connection
    band: Band
    regions: Regions
    keys: KeyAllocator


class PendingViolation(msgspec.Struct, array_like=True):
    violation: Violation
    """Its `unlicensed_channels` are those that are undecided."""
    earliest_frame: int
    """The first frame in which its run can have started."""
    decision_frame: int = 0
    """The next frame with an alert on one of its channels."""


class ReplayState(msgspec.Struct, array_like=True):
    detector: bytes
    pending: list[PendingViolation] = []


def store_uncertain_alert(
    database: sqlite3.Connection, violation: Violation, earliest_frame: int
) -> None:
    """Note an alert that a replay can meet, whose run starts at `earliest_frame` or later."""
    rows = [(channel, violation.frame, earliest_frame) for channel in violation.unlicensed_channels]
    database.executemany("INSERT OR IGNORE INTO uncertain_alerts VALUES (?, ?, ?)", rows)


class OutageReplay:
    def __init__(self, context: ReplayContext, state: ReplayState) -> None:
        self._context, self._pending = context, state.pending
        self.detector = Detector(context.database, context.band, context.regions, state.detector)

    @property
    def is_settled(self) -> bool:
        """Whether every pass over the latest map has the same open runs, with nothing undecided."""
        return not self._pending and self.detector.covered_end_frame == self.detector.end_frame

    def get_state(self) -> ReplayState:
        return ReplayState(self.detector.encode_checkpoint(), self._pending)

    def get_alerted_channels(self) -> set[int]:
        pending = (item.violation.unlicensed_channels for item in self._pending)
        return self.detector.alerted_channels.difference(*pending)

    def add_record(self, record: MapRecord, *, is_decided: bool) -> None:
        """Add the next map or `insufficient` record.

        If `is_decided`, the live detector had the same preceding map, and has raised the alerts.
        """
        detector = self.detector
        earliest_frame = detector.covered_end_frame
        detector.update_licences(record.frame)
        violations = detector.add_record(replace(record, attachments=()))
        started = [] if is_decided else violations
        pending = self._pending + [PendingViolation(item, earliest_frame) for item in started]
        self._pending = [item for item in pending if not self._decide_violation(item, record)]

    def _decide_violation(self, item: PendingViolation, record: MapRecord) -> bool:
        """Alert for the channels that are known to lack an alert. True if none is undecided."""
        violation, open_channels = item.violation, self.detector.alerted_channels
        if record.frame < item.decision_frame and open_channels.issuperset(
            violation.unlicensed_channels
        ):
            return False
        missing, alerted, later_frames = [], [], []
        for channel in violation.unlicensed_channels:
            alert_frame, earliest_frame = self._context.database.execute(
                "SELECT frame, earliest_frame FROM uncertain_alerts "
                "WHERE channel = ? AND frame >= ? ORDER BY frame LIMIT 1",
                (channel, violation.frame),
            ).fetchone() or (FRAME_LIMIT, FRAME_LIMIT)
            if alert_frame < record.frame + (channel in open_channels):
                alerted.append(channel)
            elif channel in open_channels and earliest_frame <= violation.frame:
                later_frames.append(alert_frame)
            else:
                missing.append(channel)
        if later_frames:  # Adjacent channels that end together share an alert.
            missing = [channel for channel in missing if channel not in open_channels]
            item.decision_frame = min(later_frames)
        if missing:
            database, added = (
                self._context.database,
                violation._replace(unlicensed_channels=missing),
            )
            store_alert(database, self._context.keys.allocate_key(), added)
            store_uncertain_alert(database, added, item.earliest_frame)
        item.violation = violation.remove_channels(missing + alerted)
        return not later_frames
