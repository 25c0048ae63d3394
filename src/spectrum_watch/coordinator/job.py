"""One frame in flight, or one range of frames whose measurements are being looked up. No I/O."""

from dataclasses import dataclass, field

from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_ranges
from spectrum_watch.protocol.deadlines import is_old_frame
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import Exclusion, MapRecord, Method, Status
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.protocol.traces import Timeline
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.receiver_levels import ReceiverLevels

PART_COUNT = 16


@dataclass(slots=True, eq=False)
class Job:
    """Sets of receivers are bitmaps."""

    frame: int
    end_frame: int
    roster: Roster
    ended_at: float | None = None
    """The frame's end, from which its latency budget runs. None if it was old when it opened."""
    is_recovery: bool = False
    attempts: dict[int, int] = field(default_factory=dict)
    """The solver of each."""
    latest_attempt: int = -1
    """Any attempt may solve the frame, but only this one may report that it lacks a quorum."""
    deferred: list["Job"] | None = None
    """Set on a key frame until it has a hint: the jobs that await that (`hint_history.py`)."""
    replies: Replies = field(default_factory=Replies)
    """As an attempt last reported them."""
    waiting_tick: int | None = None
    """The `OutageTimer.tick_count` since which it has lacked a quorum, across attempts."""
    overdue_since: float | None = None
    """When an attempt reported that its quorum is overdue."""
    is_timed_out: bool = False
    """That of the latest `NoQuorum`."""
    presumed_duplicates: int = 0
    """Receivers that are not asked, because a lower id has their present matrix."""
    proven_duplicates: int = 0
    """Receivers that measured this frame with the matrix with which a lower id measured it."""
    proven: int | None = None
    """Set if its attempts accept unproven measurements: the receivers known to have none."""
    record: MapRecord | None = None
    result: Occupancy | None = None
    """That of `record`, if it is a map."""
    is_recoverable: bool = False
    """Whether `record` is `insufficient` without proof that the measurements do not exist."""
    status_deadline: float | None = None
    """Set once its crowding evidence has been pooled: until when `record` may await the later
    frames that decide whether it is `saturated`."""
    is_removed: bool = False
    """Whether it needs no further attempt, although it may have no record."""
    timeline: Timeline = field(default_factory=Timeline)

    @property
    def is_range(self) -> bool:
        return self.end_frame - self.frame > 1

    @property
    def is_old(self) -> bool:
        return self.ended_at is None

    @property
    def levels(self) -> ReceiverLevels | None:
        return self.result.levels if self.result else None

    @property
    def duplicates(self) -> int:
        return self.presumed_duplicates | self.proven_duplicates

    def is_late(self, budget_s: float, now: float) -> bool:
        """Return whether it is old, or has become so."""
        return self.ended_at is None or is_old_frame(now - self.ended_at, budget_s)

    def is_quorum(self, receivers: int) -> bool:
        return receivers.bit_count() >= self.roster.quorum

    def list_parts(self) -> list[tuple[int, int]]:
        """Sizes are powers of `PART_COUNT`, so that only one query in that many is of a range."""
        size = 1
        while size * PART_COUNT < self.end_frame - self.frame:
            size *= PART_COUNT
        stored = self.replies.outcomes[Outcome.STORED] | self.replies.unproven
        is_stored = self.is_recovery and self.is_quorum(stored)
        if is_stored and size <= PART_COUNT**2:  # Its parts need no range query.
            size = 1
        starts = range(self.frame, self.end_frame, size)
        return [(start, min(start + size, self.end_frame)) for start in starts]

    def create_insufficient_record(self, connected: int) -> MapRecord:
        answered = self.replies.contributors | self.replies.outcomes[Outcome.STORED]
        return MapRecord(
            self.frame,
            self.end_frame - self.frame,
            Status.INSUFFICIENT,
            convert_to_ranges(answered),
            self._list_exclusions(answered, connected),
            discarded=self.roster.discarded_ranges,
            retired_quarantined=self.roster.retired_quarantined_ranges,
        )

    def create_map(self, occupancy: Occupancy, iteration_count: int, connected: int) -> MapRecord:
        contributors, limit_db = self.replies.contributors, occupancy.detection_limit_db
        unproven = 0 if self.proven is None else contributors & ~self.proven
        return MapRecord(
            self.frame,
            1,
            Status.SATURATED if occupancy.saturated else Status.OK,
            convert_to_ranges(contributors),
            self._list_exclusions(contributors, connected),
            channels=occupancy.channels,
            score_tenths=tuple([round(10 * score) for score in occupancy.scores]),
            supporter_counts=tuple([round(count) for count in occupancy.supporter_counts]),
            residual_level_tenths_db=round(10 * occupancy.residual_level_db),
            detection_limit_tenths_db=None if limit_db is None else round(10 * limit_db),
            iterations=iteration_count,
            method=_get_method(occupancy),
            unproven_contributors=convert_to_ranges(unproven) if unproven else (),
            discarded=self.roster.discarded_ranges,
            retired_quarantined=self.roster.retired_quarantined_ranges,
        )

    def _list_exclusions(
        self, contributors: int, connected: int
    ) -> tuple[tuple[Exclusion, Ranges], ...]:
        remaining = self.roster.members & ~contributors
        outcomes = self.replies.outcomes
        excluded = []
        for reason, receivers in (
            (Exclusion.QUARANTINED, self.roster.quarantined),
            (Exclusion.INVALID, outcomes[Outcome.INVALID] | self.duplicates),
            (Exclusion.NO_MEASUREMENT, outcomes[Outcome.SKIPPED]),
            (Exclusion.UNPROVEN_TIME, outcomes[Outcome.UNPROVEN]),
            (Exclusion.RADIO_SILENT, outcomes[Outcome.WAITING]),
            (Exclusion.LATE, connected),
            (Exclusion.OFFLINE, remaining),
        ):
            if remaining & receivers:
                excluded.append((reason, convert_to_ranges(remaining & receivers)))
                remaining &= ~receivers
        return tuple(excluded)


def _get_method(occupancy: Occupancy) -> Method:
    if not occupancy.is_covariance:
        return Method.SOMP
    return Method.COVARIANCE_UNRESOLVED if occupancy.is_unresolved else Method.COVARIANCE


def convert_to_occupancy(record: MapRecord) -> Occupancy:
    """Invert `Job.create_map`, so that a new coordinator's first queries have hints."""
    return Occupancy(
        record.status is Status.SATURATED,
        record.channels,
        tuple([score / 10 for score in record.score_tenths]),
        record.supporter_counts,
        record.residual_level_tenths_db / 10,
        is_covariance=record.method is not Method.SOMP,
        allows_covariance=record.method is not Method.SOMP,
    )
