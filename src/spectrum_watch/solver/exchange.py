"""One task of an attempt, the route to each of its receivers, and the sum of their answers."""

from dataclasses import dataclass, field
from functools import reduce
from operator import or_

from spectrum_watch.protocol.fusion import PROVISIONAL_OUTCOMES, Outcome
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.recovery.covariance.query import AnyQuery
from spectrum_watch.recovery.methods import AnyIteration, create_iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import get_preview_fraction
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import decode_sum
from spectrum_watch.solver.round_timer import RoundTimer


@dataclass(slots=True, eq=False)
class Exchange:
    """Late replies join it for as long as its attempt lasts. Sets of receivers are bitmaps."""

    task_id: int
    query: AnyQuery | None
    """None for a range."""
    is_live: bool
    """Whether receivers answer again after a provisional outcome."""
    asked_at: float
    """When it was sent, or the frame's end if that is later."""
    asked: int = 0
    replies: Replies = field(default_factory=Replies)
    routes: dict[int, int] = field(default_factory=dict)
    """Disjoint sets of pending receivers, by the aggregator that is asking them. Only that one's
    sum can add a receiver, and only once."""
    covered: int = 0
    """The receivers whose aggregators have sent a sum. The others' answers may be at a server."""
    iteration: AnyIteration | None = None
    quorum_at: float | None = None
    reported_at: float = 0.0
    """From when the aggregators hold no answer to its first orders."""
    timer: RoundTimer | None = None
    """Of the wait for a quorum, and then of that for the other receivers."""
    evaluated_count: int = 0
    result: Occupancy | None = None
    """What it verified when it last had `evaluated_count` contributors."""
    is_previewed: bool = False
    is_checked: bool = False
    """Whether most answers have shown if the next query is needed."""
    is_replaced: bool = False
    """The next query has been asked, but this one may still end the frame with more answers."""

    @property
    def preview_fraction(self) -> float:
        """The fraction of the answers that may show that `query` is insufficient, or else 1."""
        return get_preview_fraction(self.query) or 1.0

    def compute_missing_fraction(self, awaited: int) -> float:
        return awaited.bit_count() / max((self.replies.contributors | awaited).bit_count(), 1)

    def add_receivers(self, receivers: int) -> None:
        self.replies.pending |= receivers & ~self.asked
        self.asked |= receivers

    def repeat_receivers(self, receivers: int) -> None:
        """Ask `receivers` again, whose provisional outcomes ended their tasks."""
        self.replies.pending |= receivers
        for outcome in PROVISIONAL_OUTCOMES:
            self.replies.outcomes[outcome] &= ~receivers

    def add_routes(self, assignments: dict[int, int]) -> dict[int, int]:
        """Route the pending receivers that have no route, and return those by aggregator."""
        unrouted, added = self.replies.pending & ~reduce(or_, self.routes.values(), 0), {}
        for aggregator, assigned in assignments.items() if unrouted else ():
            if receivers := unrouted & assigned:
                added[aggregator] = receivers
                self.routes[aggregator] = self.routes.get(aggregator, 0) | receivers
        return added

    def remove_routes(self, aggregator: int, receivers: int) -> None:
        if aggregator in self.routes:
            self.routes[aggregator] &= ~receivers

    def add_sum(self, shape: Shape, aggregator: int, contributors: int, data: bytes) -> bool:
        """Return False if the sum is refused. It cannot be taken apart, so all of it is."""
        is_routed = not contributors & ~self.routes.get(aggregator, 0)
        self.covered |= self.routes.get(aggregator, 0)
        self.remove_routes(aggregator, contributors)
        if not (is_routed and self.query):
            return False
        base = self.iteration.total if self.iteration else None
        total = decode_sum(shape, self.query, contributors, data, base)
        self.iteration = create_iteration(shape, self.query, total)
        self.replies.contributors = total.contributors
        self.replies.pending &= ~contributors
        return True

    def add_outcome(self, aggregator: int, outcome: Outcome, receivers: int) -> None:
        receivers &= self.routes.get(aggregator, 0)
        self.replies.outcomes[outcome] |= receivers
        if not (self.is_live and outcome in PROVISIONAL_OUTCOMES):
            self.replies.pending &= ~receivers
            self.remove_routes(aggregator, receivers)


def is_audit(query: AnyQuery | None) -> bool:
    return isinstance(query, Query) and query.is_audit


def find_first_exchange(exchanges: list[Exchange]) -> Exchange:
    """A finished audit precedes the search that it follows, so the first need not lead the list."""
    return min(exchanges, key=lambda exchange: exchange.task_id)
