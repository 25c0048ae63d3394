"""One frame in flight, or one range of frames that is being probed for measurements."""

from collections import defaultdict
from dataclasses import dataclass, field

from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.sums import ScoreSum


@dataclass(slots=True, eq=False)
class Attempt:
    """One query, sent in one tick, and what has come back."""

    sent_at: float
    asked: int
    total: ScoreSum | None = None
    outcomes: defaultdict[Outcome, int] = field(default_factory=lambda: defaultdict(int))
    settled: int = 0
    """The receivers that will send nothing further."""
    quorum_at: float | None = None
    looks_final: bool = False

    @property
    def contributors(self) -> int:
        return self.total.contributors if self.total else 0

    @property
    def pending(self) -> int:
        return self.asked & ~self.settled

    @property
    def without_radio(self) -> int:
        """The receivers that lack the measurement, and whose radio is not sending."""
        return self.outcomes[Outcome.WAITING] & ~self.outcomes[Outcome.DELAYED]


@dataclass(slots=True, eq=False)
class Job:
    frame: int
    end_frame: int
    iterations: list[Iteration] = field(default_factory=list)
    query: Query | None = None
    """None for a range, and for a frame until its first query."""
    attempt: Attempt | None = None
    """None while the job waits for the next tick."""
    retry_count: int = 0
    record: MapRecord | None = None

    @property
    def is_probe(self) -> bool:
        return self.end_frame - self.frame > 1

    def split(self, part_count: int) -> list["Job"]:
        size = -(-(self.end_frame - self.frame) // part_count)
        starts = range(self.frame, self.end_frame, size)
        return [Job(start, min(start + size, self.end_frame)) for start in starts]

    def create_record(
        self, attempt: Attempt, occupancy: Occupancy | None, roster: Roster, duplicates: int
    ) -> MapRecord:
        """Return the map that `attempt` verified, or `insufficient` if there is no `occupancy`."""
        outcomes = attempt.outcomes
        contributors = outcomes[Outcome.STORED] if self.is_probe else attempt.contributors
        remaining = roster.members & ~contributors
        excluded = []
        for reason, receivers in (
            (Exclusion.QUARANTINED, roster.quarantined),
            (Exclusion.INVALID, outcomes[Outcome.INVALID] | duplicates),
            (Exclusion.NO_MEASUREMENT, outcomes[Outcome.SKIPPED] | attempt.without_radio),
            (Exclusion.LATE, attempt.asked),
            (Exclusion.OFFLINE, remaining),
        ):
            if remaining & receivers:
                excluded.append((reason, convert_to_ranges(remaining & receivers)))
                remaining &= ~receivers
        accounting = convert_to_ranges(contributors), tuple(excluded)
        if occupancy is None:
            return MapRecord(
                self.frame, self.end_frame - self.frame, Status.INSUFFICIENT, *accounting
            )
        return MapRecord(
            self.frame,
            1,
            Status.SATURATED if occupancy.saturated else Status.OK,
            *accounting,
            channels=occupancy.channels,
            score_tenths=tuple([round(10 * score) for score in occupancy.scores]),
            supporter_counts=tuple([round(count) for count in occupancy.supporter_counts]),
            residual_level_tenths_db=round(10 * occupancy.residual_level_db),
            iterations=len(self.iterations) + 1,
        )
