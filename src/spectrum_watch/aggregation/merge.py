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
