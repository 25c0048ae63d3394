"""Which receivers a coordinator reaches, and through which aggregator. No I/O.

Every receiver keeps a link to two aggregators. The coordinator assigns it to exactly one, so sums
are disjoint by construction and an aggregator loses its work without any receiver reconnecting.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median_low

from spectrum_watch.aggregation.deadline import Deadlines
from spectrum_watch.aggregation.pacing import FleetPacing
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.protocol.bitmaps import decode_bitmap, iterate_bits
from spectrum_watch.protocol.fusion import Membership
from spectrum_watch.replication.round_trips import count_demotable_aggregators

QUEUEING_WEIGHT = 1 / 8
"""Of each poll in an aggregator's mean queueing delay."""
POLL_SAMPLE_COUNT, RECURRENCE_COUNT = 16, 4
"""A delay is recurrent if `RECURRENCE_COUNT` of the latest independent polls had it."""
SLOW_FACTOR = 3
SLOW_BUDGET_FRACTION = 1 / 25
"""An aggregator is slow if that delay exceeds `SLOW_FACTOR` times its peers' by this much."""
DISTANT_BUDGET_FRACTION = 1 / 2
"""The same for its round trip to the receivers without queueing."""
OVERLOAD_BUDGET_FRACTION = 1 / 5
"""Peers whose polls wait this long have no capacity for its receivers."""
OVERLOAD_PACING_PERIOD = 4
"""From this period on, answers queue at every aggregator, and their delays differ by chance."""
SILENCE_BUDGET_FRACTION = 0.4
"""The rest of the budget is for asking a silent aggregator's receivers through their backups."""
DEMOTION_S = 5.0
"""Receivers return to an aggregator once it has not been slow for this long."""
LOSS_WINDOW_S, FLAPPING_LOSS_COUNT = 10.0, 2
"""An aggregator is flapping if a frame restarts twice after it has disconnected or timed out that
many more times than its peers in that window, and until it has no more losses than they do."""
UNSTABLE_DISCONNECT_COUNT = 3
"""A link is unstable while it has closed this often within `LOSS_WINDOW_S`."""
MAX_STALLED_FRACTION = 0.4
FLEET_STALL_PERIOD_S = 2.0
"""For this long after a larger share was stalled at once, a stall singles no receiver out."""
MAX_PEER_STALLED_FRACTION = 0.1
"""An aggregator with that larger share stalled is cut off, if its peers have at most this share."""


@dataclass(slots=True)
class _AggregatorView:
    members: int = 0
    """The receivers that are connected."""
    primaries: int = 0
    """The receivers that prefer this aggregator."""
    stalled: int = 0
    unanswered_since: float = math.inf
    is_responsive: bool = True
    min_round_trip_s: float = math.inf
    queueing_s: float = 0.0
    samples_s: deque[float] = field(
        default_factory=lambda: deque([0.0] * POLL_SAMPLE_COUNT, POLL_SAMPLE_COUNT)
    )
    """Queueing delays of polls that were not in flight together, so that a pause gives one."""
    sampled_at: float = -math.inf
    recurrent_delay_s: float = 0.0
    stalled_fraction: float = 0.0
    """Of its assigned receivers, or of its members if it has none."""
    cut_off_count: int = 0
    """The consecutive independent polls in which it was cut off from those receivers."""
    path_delay_s: float = 0.0
    """The round trip through it to its median receiver, without queueing."""
    receiver_queueing_s: float | None = None
    timeout_factor: float = 1.0
    demoted_until: float | None = None
    is_healed: bool = False
    """It is still demoted, but was responsive and not slow at the latest poll."""


class Routing:
    """Every set of receivers is a bitmap."""

    def __init__(self, configuration: Configuration) -> None:
        self._configuration = configuration
        self._timeout_s = configuration.timing.election_timeout_ms / 1000
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self._views: dict[NodeId, _AggregatorView] = {}
        self._loss_times: dict[NodeId, deque[float]] = {
            node: deque() for node in configuration.list_nodes(Role.AGGREGATOR)
        }
        """When each aggregator last disconnected or timed out. It outlasts the connection."""
        self._flapping: set[NodeId] = set()
        self._disconnect_times: dict[NodeId, deque[float]] = {}
        self._unstable: set[NodeId] = set()
        self._is_stale = self._has_new_round_trips = False
        self._lost_routes: dict[NodeId, int] = {}
        self.assignments: dict[NodeId, int] = {}
        """By responsive aggregator. It is replaced, never modified."""
        self.connected = 0
        """The union of `assignments`, in the roster or not."""
        self.linked = 0
        """The receivers with a link to any aggregator, responsive or not. The rest are offline."""
        self.stably_connected = 0
        """Those of `connected` that it also reaches without an unstable link."""
        self.lagging = 0
        """The receivers that no live frame waits for. Their answers count if they are in time."""
        self.stalled = 0
        self.unhealthy = 0
        """The lagging receivers that a frame does not await even if they may change its map."""
        self._fleet_stalled_at = -math.inf
        self.pacing = FleetPacing(configuration.timing.tick_period_ms / 1000)
        self.round_trips_ms: dict[int, int] = {}
        self.deadlines = Deadlines(self._budget_s)

    def add_aggregator(self, aggregator: NodeId) -> None:
        self._views[aggregator] = _AggregatorView()
        self._loss_times.setdefault(aggregator, deque())  # This cluster.toml may not list it.

    def remove_aggregator(self, aggregator: NodeId, now: float) -> None:
        self._mark_unresponsive(aggregator, now)
        del self._views[aggregator]
        self._disconnect_times.setdefault(aggregator, deque(maxlen=UNSTABLE_DISCONNECT_COUNT))
        self._disconnect_times[aggregator].append(now)

    def list_slow_aggregators(self) -> list[NodeId]:
        return [node for node, view in self._views.items() if view.demoted_until is not None]

    def start_poll(self, enabled: int, contention_delay_s: float, now: float) -> list[NodeId]:
        """Judge the aggregators by their earlier polls, and return those to poll again.

        Under CPU contention, equal peers' delays differ by chance: by up to `contention_delay_s` on
        this coordinator's host, and by up to their `timeout_factor` on the aggregators' hosts.
        Only the `enabled` receivers set the deadlines.
        """
        factor = median_low([v.timeout_factor for v in self._views.values()] or [1])
        usual_s = SLOW_FACTOR * median_low([v.queueing_s for v in self._views.values()] or [0])
        # When an overload begins, the first late answer arrives while the peers' are outstanding.
        delays_s = [max(v.queueing_s, now - v.unanswered_since) for v in self._views.values()]
        delay_s = median_low(delays_s or [0])
        recurrent_delay_s = median_low([v.recurrent_delay_s for v in self._views.values()] or [0])
        peer_delay_s = max(delay_s, recurrent_delay_s)
        limit_s = factor * (SLOW_FACTOR * peer_delay_s + SLOW_BUDGET_FRACTION * self._budget_s)
        path_delay_s = median_low([v.path_delay_s for v in self._views.values()] or [0])
        path_limit_s = SLOW_FACTOR * path_delay_s + DISTANT_BUDGET_FRACTION * self._budget_s
        # Silence proves more, and sooner, while the peers answer.
        silence_s = SILENCE_BUDGET_FRACTION * self._budget_s + 2 * SLOW_FACTOR * delay_s
        timeout_s = min(self._timeout_s + 2 * usual_s, silence_s) + contention_delay_s
        is_overloaded = (
            peer_delay_s > OVERLOAD_BUDGET_FRACTION * self._budget_s
            or self.pacing.period >= OVERLOAD_PACING_PERIOD
        )
        free_count = count_demotable_aggregators(len(self._views))
        free_count -= len(self.list_slow_aggregators())
        for node, view in self._views.items():
            if view.is_responsive and now - view.unanswered_since > timeout_s:
                self._mark_unresponsive(node, now)
        self._update_unstable_links(now)
        loss_counts = self._count_excess_losses(now)
        self._flapping = {node for node in self._flapping if loss_counts[node] > 0}
        for node, view in self._views.items():
            excess_s = max(view.recurrent_delay_s - limit_s, view.path_delay_s - path_limit_s)
            is_slow = view.cut_off_count >= RECURRENCE_COUNT or excess_s > contention_delay_s
            # Queues at the receivers or on their links do not single out one aggregator.
            is_cut_off = view.cut_off_count >= factor * RECURRENCE_COUNT
            if node in self._flapping:
                is_slow = True
                is_cut_off |= loss_counts[node] >= factor * FLAPPING_LOSS_COUNT
            if is_cut_off and free_count <= 0 and view.demoted_until is None:
                free_count += self._promote_healed_aggregator()
            may_demote = free_count > 0 and (is_cut_off or not is_overloaded)
            if is_slow and (may_demote or view.demoted_until is not None):
                if view.demoted_until is None:
                    self._is_stale, free_count = True, free_count - 1
                view.demoted_until = now + DEMOTION_S
            elif view.demoted_until is not None and now >= view.demoted_until:
                view.demoted_until, self._is_stale = None, True
            view.is_healed = view.demoted_until is not None and view.is_responsive and not is_slow
            view.unanswered_since = min(view.unanswered_since, now)
        samples_s = [v.receiver_queueing_s for v in self._views.values() if v.receiver_queueing_s]
        self.pacing.add_sample(median_low(samples_s or [0]), now)
        if self._has_new_round_trips:
            self._has_new_round_trips = False
            round_trips_ms = self.round_trips_ms.items()
            self.deadlines.set_round_trips(
                {key: value_ms for key, value_ms in round_trips_ms if enabled >> key & 1}
            )
        return list(self._views)

    def note_repeated_restart(self, now: float) -> None:
        """A frame that outlasts the interval between an aggregator's losses would never finish."""
        loss_counts = self._count_excess_losses(now).items()
        self._flapping |= {node for node, count in loss_counts if count >= FLAPPING_LOSS_COUNT}

    def note_answer(self, aggregator: NodeId) -> None:
        """Any answer counts: under load, that to a poll queues behind the sums."""
        view = self._views[aggregator]
        view.unanswered_since = math.inf
        if not view.is_responsive:
            view.is_responsive = self._is_stale = True

    def apply_membership(self, aggregator: NodeId, membership: Membership, now: float) -> None:
        self.note_answer(aggregator)
        view = self._views[aggregator]
        view.stalled = decode_bitmap(membership.stalled)
        view.receiver_queueing_s = membership.queueing_s
        view.timeout_factor = membership.timeout_factor
        self._is_stale |= aggregator not in self.assignments
        if membership.poll_sent_at is not None and 0 <= membership.poll_sent_at <= now:
            round_trip_s = now - membership.poll_sent_at
            view.min_round_trip_s = min(view.min_round_trip_s, round_trip_s)
            view.path_delay_s = view.min_round_trip_s + membership.path_delay_s
            queueing_s = round_trip_s - view.min_round_trip_s
            view.queueing_s += QUEUEING_WEIGHT * (queueing_s - view.queueing_s)
            if membership.poll_sent_at >= view.sampled_at:
                self._add_poll_sample(aggregator, queueing_s, now)
        if membership.round_trips_ms:
            self.round_trips_ms |= membership.round_trips_ms
            self._has_new_round_trips = True
        for receiver_id, health in membership.changes.items():
            bit = 1 << receiver_id
            if health is None:
                view.members &= ~bit
                self._lose_routes(aggregator, bit)
            elif not view.members & bit:
                view.members |= bit
                self._is_stale = True
                if self._configuration.get_aggregators(receiver_id)[0] == aggregator:
                    view.primaries |= bit

    def update_assignments(self, now: float) -> dict[NodeId, int]:
        """Return by aggregator the receivers whose requests in flight may never be answered."""
        if self._is_stale:
            self._is_stale = False
            self._assign_receivers()
        self.stalled = 0
        for node, assigned in self.assignments.items():
            self.stalled |= self._views[node].stalled & assigned
        if self.stalled.bit_count() > MAX_STALLED_FRACTION * self.connected.bit_count():
            self._fleet_stalled_at = now
        stalled = self.stalled if now >= self._fleet_stalled_at + FLEET_STALL_PERIOD_S else 0
        self.lagging = stalled | self.deadlines.slow
        self.unhealthy = stalled | self.deadlines.unhealthy
        lost_routes, self._lost_routes = self._lost_routes, {}
        return lost_routes

    def _add_poll_sample(self, aggregator: NodeId, queueing_s: float, now: float) -> None:
        view = self._views[aggregator]
        view.samples_s.append(queueing_s)
        view.sampled_at, view.recurrent_delay_s = now, sorted(view.samples_s)[-RECURRENCE_COUNT]
        receivers = self.assignments.get(aggregator) or view.members
        view.stalled_fraction = (view.stalled & receivers).bit_count() / max(
            receivers.bit_count(), 1
        )
        peers = [v for node, v in self._views.items() if self.assignments.get(node) or v.is_healed]
        usual_fraction = median_low([item.stalled_fraction for item in peers] or [1])
        is_cut_off = (
            view.stalled_fraction > MAX_STALLED_FRACTION
            and usual_fraction <= MAX_PEER_STALLED_FRACTION
        )
        view.cut_off_count = view.cut_off_count + 1 if is_cut_off else 0

    def _mark_unresponsive(self, aggregator: NodeId, now: float) -> None:
        view = self._views[aggregator]
        if view.is_responsive:
            self._loss_times[aggregator].append(now)
        view.is_responsive = False
        self._lose_routes(aggregator, view.members)

    def _update_unstable_links(self, now: float) -> None:
        unstable = {
            node
            for node, times in self._disconnect_times.items()
            if len(times) == UNSTABLE_DISCONNECT_COUNT and times[0] > now - LOSS_WINDOW_S
        }
        if unstable != self._unstable:
            self._unstable, self._is_stale = unstable, True

    def _count_excess_losses(self, now: float) -> dict[NodeId, int]:
        """Losses that most aggregators share come from this coordinator's own link or pauses."""
        for times in self._loss_times.values():
            while times and times[0] <= now - LOSS_WINDOW_S:
                times.popleft()
        usual_count = median_low(map(len, self._loss_times.values()))
        return {node: len(times) - usual_count for node, times in self._loss_times.items()}

    def _promote_healed_aggregator(self) -> bool:
        """End one healed aggregator's demotion early, and return whether there was one."""
        for view in self._views.values():
            if view.is_healed:
                view.demoted_until, view.is_healed, self._is_stale = None, False, True
                return True
        return False

    def _lose_routes(self, aggregator: NodeId, receivers: int) -> None:
        self._lost_routes[aggregator] = self._lost_routes.get(aggregator, 0) | receivers
        self._is_stale = True

    def _assign_receivers(self) -> None:
        """Prefer an aggregator that is not slow, and then the receiver's primary."""
        views = {node: view for node, view in self._views.items() if view.is_responsive}
        previous, self.assignments, self.connected = self.assignments, dict.fromkeys(views, 0), 0
        for may_be_slow, is_primary in ((False, True), (False, False), (True, True), (True, False)):
            for node, view in views.items():
                if may_be_slow or view.demoted_until is None:
                    taken = view.members & ~self.connected & (view.primaries if is_primary else -1)
                    self.assignments[node] |= taken
                    self.connected |= taken
        self.linked = self.stably_connected = 0
        for node, view in self._views.items():
            self.linked |= view.members
            if view.is_responsive and node not in self._unstable:
                self.stably_connected |= view.members
        for node, assigned in previous.items():
            moved = assigned & ~self.assignments.get(node, 0)
            if moved and node in views and views[node].cut_off_count >= RECURRENCE_COUNT:
                self._lose_routes(node, moved)
            for receiver_id in iterate_bits(moved):
                self.round_trips_ms.pop(receiver_id, None)
                self._has_new_round_trips = True
