"""What has come back for one task."""

from collections import defaultdict
from dataclasses import dataclass, field

from spectrum_watch.protocol.fusion import PROVISIONAL_OUTCOMES, Outcome
from spectrum_watch.recovery.sums import ScoreSum


@dataclass(slots=True, eq=False)
class Replies:
    """Every set of receivers is a bitmap."""

    asked: int
    is_live: bool
    """Whether receivers answer again after a provisional outcome."""
    total: ScoreSum | None = None
    contributors: int = 0
    outcomes: defaultdict[Outcome, int] = field(default_factory=lambda: defaultdict(int))
    finished: int = 0
    """The receivers that will send nothing further."""

    @property
    def pending(self) -> int:
        return self.asked & ~self.finished

    @property
    def silent(self) -> int:
        """The pending receivers without even a provisional outcome."""
        silent = self.pending
        for outcome in PROVISIONAL_OUTCOMES:
            silent &= ~self.outcomes[outcome]
        return silent

    @property
    def holding(self) -> int:
        """The receivers that have a proven measurement, or may have one within a range."""
        return self.contributors | self.outcomes[Outcome.STORED] | self.outcomes[Outcome.MIXED]

    @property
    def unproven(self) -> int:
        """The receivers whose measurements only a marked, recovered map can use."""
        return self.outcomes[Outcome.UNPROVEN]

    @property
    def lacking(self) -> int:
        """The receivers that will never have a valid measurement."""
        return self.outcomes[Outcome.SKIPPED] | self.outcomes[Outcome.INVALID]

    def set_total(self, total: ScoreSum) -> None:
        self.total, self.contributors = total, total.contributors
        self.finished |= total.contributors

    def add_outcome(self, outcome: Outcome, receivers: int) -> None:
        self.outcomes[outcome] |= receivers
        if not (self.is_live and outcome in PROVISIONAL_OUTCOMES):
            self.finished |= receivers

    def remove_receivers(self, receivers: int) -> None:
        """Stop expecting `receivers`, whose requests or answers may have been lost."""
        self.asked &= ~receivers | self.finished
