"""One frame in flight, or one range of frames whose measurements are being looked up. No I/O."""

from dataclasses import dataclass, field

from spectrum_watch.aggregation.merge import Replies
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.coordinator.tracing import Timeline
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_ranges
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.receiver_levels import ReceiverLevels

PART_COUNT = 16
MAX_UNPINNED_ITERATION_COUNT = 4


@dataclass(slots=True, eq=False)
class Exchange:
    """One task and its replies. Late replies join it for as long as its attempt lasts."""

    task_id: int
    query: Query | None
    """None for a range."""
    asked_at: float
    """When it was sent, or the frame's end if that is later."""
    replies: Replies
    quorum_at: float | None = None
    evaluated_count: int = 0
    """How many contributors it had when it was last verified."""
    _iteration: Iteration | None = None

    @property
    def times(self) -> tuple[float, float]:
        """`asked_at` and `quorum_at`, or the former twice if there is no quorum."""
        return self.asked_at, self.quorum_at or self.asked_at

    def get_iteration(self) -> Iteration:
        assert self.query is not None and self.replies.total is not None
        if self._iteration is None or self._iteration.total is not self.replies.total:
            self._iteration = Iteration(self.query, self.replies.total)
        return self._iteration


@dataclass(slots=True, eq=False)
class Job:
    frame: int
    end_frame: int
    roster: Roster
    end_time: float | None = None
    """The frame's end, from which its latency budget runs. None for backlog and recovery."""
    latency_origin: float | None = None
    """The frame's end if it opened in time, even behind frames that leave it no budget."""
    is_recovery: bool = False
    is_bulk: bool = False
    """Its queries are planned only from complete sums, which takes fewer iterations."""
    is_deferred: bool = False
    """Whether its first query awaits the result of a key frame (`hint_history.py`)."""
    exchanges: list[Exchange] = field(default_factory=list)
    """The iterations of the current attempt."""
    next_query: Query | None = None
    result: Occupancy | None = None
    """What the last iteration verified when it was last evaluated."""
    record: MapRecord | None = None
    unpooled_result: Occupancy | None = None
    """That of `record`, until every earlier frame's crowding evidence has been pooled."""
    levels: ReceiverLevels | None = None
    """Those of `record`'s contributors, once it has been pooled."""
    status_deadline: float = 0.0
    """Until when `record` may await the later frames that decide whether it is `saturated`."""
    is_recoverable: bool = False
    """Whether `record` is `insufficient` without proof that the measurements do not exist."""
    presumed_duplicates: int = 0
    """Receivers that this attempt does not ask, because a lower id has their present matrix."""
    proven_duplicates: int = 0
    """Receivers that measured this frame with the matrix with which a lower id measured it."""
    proven: int | None = None
    """Set if this attempt accepts unproven measurements: the receivers known to have none."""
    waiting_tick: int | None = None
    """The `OutageTimer.tick_count` since which it has lacked a quorum, across attempts."""
    is_restarted: bool = False
    """Whether an earlier attempt lost its quorum."""
    is_extended: bool = False
    """Whether it awaits every healthy receiver past its deadline, because the map may change."""
    overdue: int = 0
    """The receivers that it still awaits, well after its last iteration reached a quorum."""
    timeline: Timeline = field(default_factory=Timeline)

    @property
    def is_range(self) -> bool:
        return self.end_frame - self.frame > 1

    @property
    def is_pinned(self) -> bool:
        """Whether it keeps its contributors. The verifier starts again whenever they change."""
        return len(self.exchanges) > MAX_UNPINNED_ITERATION_COUNT

    @property
    def duplicates(self) -> int:
        return self.presumed_duplicates | self.proven_duplicates

    @property
    def needs_task(self) -> bool:
        return not self.exchanges or self.next_query is not None

    @property
    def replies(self) -> Replies:
        return self.exchanges[-1].replies

    @property
    def expects_quorum(self) -> bool:
        replies = self.replies
        expected = replies.pending & ~replies.outcomes[Outcome.WAITING]
        return self.is_quorum(replies.contributors | expected)

    @property
    def awaits_late_radio(self) -> bool:
        """Whether it is a live frame with a quorum that awaits a radio which is far behind."""
        if self.is_recovery or not (self.overdue and self.exchanges):
            return False
        return bool(self.overdue & self.replies.outcomes[Outcome.DELAYED])

    def get_solving_time_s(self, now: float) -> float:
        """Return the duration of the current attempt, or 0 until that has had a quorum."""
        has_quorum = self.exchanges and self.exchanges[0].quorum_at is not None
        return now - self.exchanges[0].asked_at if has_quorum else 0.0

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

    def create_map(self, occupancy: Occupancy, contributors: int, connected: int) -> MapRecord:
        limit_db = occupancy.detection_limit_db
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
            iterations=len(self.exchanges),
            unproven_contributors=convert_to_ranges(unproven) if unproven else (),
            discarded=self.roster.discarded_ranges,
            retired_quarantined=self.roster.retired_quarantined_ranges,
        )

    def _list_exclusions(
        self, contributors: int, connected: int
    ) -> tuple[tuple[Exclusion, Ranges], ...]:
        remaining = self.roster.members & ~contributors
        invalid = skipped = unproven = without_radio = 0
        for replies in [exchange.replies for exchange in self.exchanges]:
            invalid |= replies.outcomes[Outcome.INVALID]
            skipped |= replies.outcomes[Outcome.SKIPPED]
            unproven |= replies.unproven
            without_radio &= ~replies.asked
            without_radio |= replies.outcomes[Outcome.WAITING] & ~replies.contributors
        excluded = []
        for reason, receivers in (
            (Exclusion.QUARANTINED, self.roster.quarantined),
            (Exclusion.INVALID, invalid | self.duplicates),
            (Exclusion.NO_MEASUREMENT, skipped),
            (Exclusion.UNPROVEN_TIME, unproven),
            (Exclusion.RADIO_SILENT, without_radio),
            (Exclusion.LATE, connected),
            (Exclusion.OFFLINE, remaining),
        ):
            if remaining & receivers:
                excluded.append((reason, convert_to_ranges(remaining & receivers)))
                remaining &= ~receivers
        return tuple(excluded)


def convert_to_occupancy(record: MapRecord) -> Occupancy:
    """Invert `Job.create_map`, so that a new coordinator's first queries have hints."""
    return Occupancy(
        record.status is Status.SATURATED,
        record.channels,
        tuple([score / 10 for score in record.score_tenths]),
        record.supporter_counts,
        record.residual_level_tenths_db / 10,
    )
