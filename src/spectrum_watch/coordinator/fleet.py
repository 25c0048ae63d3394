"""A coordinator's view of the fleet: which receivers it reaches, and through which aggregator.

Every receiver keeps a link to two aggregators. The coordinator assigns it to exactly one, so sums
are disjoint by construction and an aggregator fails over without any receiver reconnecting.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.fusion import Health, Membership

GATHERING_TIMEOUT_S = 0.6
"""Longer than the longest delay between a running receiver's attempts to connect."""


@dataclass(slots=True)
class _AggregatorView:
    receivers: dict[int, Health] = field(default_factory=dict)
    counters: dict[str, int] = field(default_factory=dict)
    members: int = 0
    """The receivers that are connected and have a matrix."""
    primaries: int = 0
    """The receivers that prefer this aggregator."""
    unanswered_since: float = math.inf
    is_responsive: bool = True
    has_settled: bool = False
    """False from its return until receivers stop connecting, since their handshakes slow it."""
    settling_deadline: float | None = None
    arrivals: int = 0
    """The receivers that have connected since its return. Each postpones settling only once."""


class Fleet:
    def __init__(self, configuration: Configuration) -> None:
        self._configuration = configuration
        self._timeout_s = configuration.timing.election_timeout_ms / 1000
        self._views: dict[NodeId, _AggregatorView] = {}
        self._fingerprints: dict[int, bytes] = {}
        self._roster: Roster | None = None
        self._is_stale = False
        self._peak_count = 0
        self._gathering_deadline = math.inf
        self.has_gathered = False
        """Whether the receivers have finished connecting since this coordinator started."""
        self.assignments: dict[NodeId, int] = {}
        self.connected = 0
        """Every receiver that a responsive aggregator reaches, in the roster or not."""
        self.usable = 0
        """The union of `assignments`."""
        self.duplicates = 0
        """Receivers with the matrix of a lower id. Their terms would break the null law."""

    def add_aggregator(self, aggregator: NodeId) -> None:
        self._views[aggregator] = _AggregatorView()

    def remove_aggregator(self, aggregator: NodeId) -> None:
        del self._views[aggregator]
        self._is_stale = True

    def start_poll(self, now: float) -> list[NodeId]:
        """Return the aggregators to poll, and give up on those that ignored earlier polls."""
        for view in self._views.values():
            if view.is_responsive and now - view.unanswered_since > self._timeout_s:
                view.is_responsive, self._is_stale = False, True
                view.has_settled, view.arrivals = False, 0
            if view.settling_deadline is None or not view.is_responsive:
                view.settling_deadline = now + GATHERING_TIMEOUT_S
            elif not view.has_settled and now >= view.settling_deadline:
                view.has_settled = self._is_stale = True
            view.unanswered_since = min(view.unanswered_since, now)
        return list(self._views)

    def note_answer(self, aggregator: NodeId) -> None:
        """Any answer counts: under load, that to a poll queues behind megabytes of sums."""
        view = self._views[aggregator]
        view.unanswered_since = math.inf
        if not view.is_responsive:
            view.is_responsive = self._is_stale = True

    def apply_membership(self, aggregator: NodeId, membership: Membership) -> None:
        self.note_answer(aggregator)
        view = self._views[aggregator]
        view.counters = membership.counters
        for receiver_id, health in membership.changes.items():
            bit = 1 << receiver_id
            if health is None or health.fingerprint is None:
                view.receivers.pop(receiver_id, None)
                view.members &= ~bit
                self._is_stale = True
                continue
            view.receivers[receiver_id] = health
            if not view.members & bit or self._fingerprints[receiver_id] != health.fingerprint:
                self._fingerprints[receiver_id] = health.fingerprint
                view.members |= bit
                if not view.arrivals & bit:
                    view.arrivals, view.settling_deadline = view.arrivals | bit, None
                self._is_stale = True
                if self._configuration.get_aggregators(receiver_id)[0] == aggregator:
                    view.primaries |= bit

    def update_assignments(self, roster: Roster) -> int:
        """Return the receivers whose route changed: a request in flight may never be answered."""
        if not self._is_stale and roster == self._roster:
            return 0
        self._is_stale, self._roster = False, roster
        views = {node: view for node, view in self._views.items() if view.is_responsive}
        self.connected = 0
        for view in views.values():
            self.connected |= view.members
        self.duplicates = self._find_duplicates(self.connected & roster.enabled)
        unassigned = self.usable = self.connected & roster.enabled & ~self.duplicates
        previous, self.assignments = self.assignments, dict.fromkeys(views, 0)
        unsettled = 0
        for view in views.values():
            unsettled |= 0 if view.has_settled else view.primaries
        for node, view in views.items():
            if view.has_settled:  # A backup keeps its receivers until their primary has settled.
                kept = unassigned & view.members & previous.get(node, 0) & unsettled
                self.assignments[node] = kept
                unassigned &= ~kept
        for is_primary in (True, False):
            for node, view in views.items():
                taken = unassigned & view.members & (view.primaries if is_primary else -1)
                self.assignments[node] |= taken
                unassigned &= ~taken
        rerouted = 0
        for node in previous.keys() | views.keys():
            rerouted |= previous.get(node, 0) ^ self.assignments.get(node, 0)
        return rerouted

    def update_gathering(self, roster: Roster, now: float) -> None:
        """Set `has_gathered` once the roster is connected, or a quorum has stopped growing."""
        count = self.usable.bit_count()
        if count > self._peak_count:
            self._peak_count, self._gathering_deadline = count, now + GATHERING_TIMEOUT_S
        uses_backups = any(
            assigned & ~self._views[node].primaries for node, assigned in self.assignments.items()
        )
        if uses_backups and not all(self._views[node].has_settled for node in self.assignments):
            return  # Receivers are about to move, and would miss the backlog's first frames.
        is_complete = self.usable == roster.enabled and not uses_backups
        if is_complete or (count >= roster.quorum and now >= self._gathering_deadline):
            self.has_gathered = True

    def collect_health(self) -> tuple[dict[int, str], Counter[str]]:
        """Return the receivers' problems, and the receivers' and aggregators' event totals."""
        receivers: dict[int, Health] = {}
        counters: Counter[str] = Counter()
        for view in self._views.values():
            receivers |= view.receivers
            for name, count in view.counters.items():
                counters[f"aggregator_{name}"] += count
        problems = {}
        for receiver_id, health in receivers.items():
            if health.problem:
                problems[receiver_id] = health.problem
            for name, count in health.counters.items():
                counters[f"receiver_{name}"] += count
        for receiver_id in iterate_bits(self.duplicates):
            problems[receiver_id] = "another receiver has the same matrix"
        return problems, counters

    def _find_duplicates(self, receivers: int) -> int:
        if len(set(self._fingerprints.values())) == len(self._fingerprints):
            return 0
        owners: dict[bytes, int] = {}
        duplicates = 0
        for receiver_id in iterate_bits(receivers):
            if owners.setdefault(self._fingerprints[receiver_id], receiver_id) != receiver_id:
                duplicates |= 1 << receiver_id
        return duplicates
