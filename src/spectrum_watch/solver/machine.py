"""A solver's state machine: runs the leader's attempts and routes their tasks. No durable state."""

import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Order, Orders, Sums
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.solving import Cancel, Solve, Solved, SolverPoll, SolverState, View
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import USED_ITERATION_COUNT
from spectrum_watch.solver.attempt import Attempt, Context
from spectrum_watch.solver.exchange import Exchange, find_first_exchange
from spectrum_watch.solver.unsaved_results import UnsavedResults

REPORT_LEAD_S = 0.002
"""Aggregators report this long before a deadline, so that their sums arrive by then."""
MAX_BATCH_COUNT = 8
"""The most attempts that one step starts or evaluates. So an overloaded solver starts a frame only
when no older one has work, and keeps answering its polls."""


@dataclass(slots=True)
class _AggregatorLink:
    assigned: int = 0
    """The receivers that are routed through it."""
    is_in_view: bool = False
    generation: int = 0
    unanswered_since: float = math.inf
    sent_at: float = -math.inf
    confirmed_time: float = -math.inf
    """The `Orders.sent_at` that it was last sent, and that it last echoed."""
    echo_delay_s: float = 0.0
    withdrawn: int = 0
    orders: list[Order] = field(default_factory=list)
    closed: list[int] = field(default_factory=list)
    """These three are the unsent parts of `Orders`."""

    def record_echo(self, sent_at: float | None, now: float) -> None:
        """Without `sent_at`, any `Sums` count as an echo of the latest `Orders`."""
        self.unanswered_since, time = math.inf, self.sent_at if sent_at is None else sent_at
        if self.confirmed_time < time <= now:
            self.confirmed_time, self.echo_delay_s = time, now - time


class Solver(StateMachine):
    def __init__(
        self, configuration: Configuration, read_clock: Callable[[], float] | None = None
    ) -> None:
        """`read_clock` reads the clock of `now`, for traces. Without it, a step takes no time."""
        super().__init__()
        self._shape = Shape(configuration.band.projection_count, configuration.band.channel_count)
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self._read_clock = read_clock
        self._leader: NodeId | None = None
        self._pollers: dict[NodeId, None] = {}
        self._context: Context | None = None
        self._task_ids = itertools.count()
        self._links: dict[int, _AggregatorLink] = {}
        self._assignments: dict[int, int] = {}
        """Those of the view that this solver can reach."""
        self._has_new_view = False
        self._fleet_state: object = None
        """The parts of the last view on which old frames depend, unless a receiver was returned."""
        self._awaited_time = -math.inf
        """The latest time whose confirmation a `RoundTimer` awaits."""
        self._attempts: dict[int, Attempt] = {}
        self._results = UnsavedResults()
        self._tasks: dict[int, tuple[Attempt, Exchange]] = {}
        self._ready: dict[int, tuple[bool, int]] = {}
        """The attempts with news, and their ranks: live frames first, and then the oldest."""
        self._wake_times: dict[int, float] = {}
        self._timers: list[tuple[float, int]] = []
        """A heap with the items of `_wake_times`, and superseded ones."""

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.AGGREGATOR:
            self._links[peer.number], self._fleet_state = _AggregatorLink(), None

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._pollers.pop(peer, None)
        if peer == self._leader:  # Holders restored from a backup may issue lower epochs.
            self._end_term()
        elif peer.role is Role.AGGREGATOR:
            del self._links[peer.number]
            self._assignments.pop(peer.number, None)
            self._remove_routes(peer.number)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Sums:
            self._links[peer.number].record_echo(message.orders_sent_at, now)
            self._add_sums(peer.number, message)
        elif type(message) is SolverPoll:
            if message.view:
                self._accept_view(peer, message.view)
            self._pollers[peer] = None
        elif peer != self._leader or self._context is None:
            self.counters["stale_orders"] += 1
        elif type(message) is Cancel and message.attempt in self._attempts:
            self._remove_attempt(message.attempt)
        elif type(message) is Solve and message.attempt not in self._attempts:
            if result := self._results.take_result(message, self._context.connected, now):
                self.send(peer, result)
            else:
                self._attempts[message.attempt] = attempt = Attempt(message, self._context, now)
                self._mark_ready(attempt)

    def advance(self, now: float) -> float:
        while self._pollers:  # Sums that arrived with a poll have ended their silences by now.
            silences_s = {key: max(now - x.unanswered_since, 0) for key, x in self._links.items()}
            echo_delays_s = [x.echo_delay_s for x in self._links.values() if x.is_in_view]
            counters, frames = dict(self.counters), sorted(self._results.frames)
            state = SolverState(now, silences_s, counters, frames, max(echo_delays_s, default=0))
            self.send(self._pollers.popitem()[0], state)
        if (context := self._context) is None:
            return math.inf
        if self._has_new_view:
            self._has_new_view = False
            self._follow_view(context.view)
            self._follow_timers(context, now)
        while self._timers and self._timers[0][0] <= now:
            wake_time, key = heapq.heappop(self._timers)
            if self._wake_times.get(key) == wake_time:
                del self._wake_times[key]
                self._mark_ready(self._attempts[key])
        self._advance_attempts(context, now)
        for number, link in self._links.items():
            is_probed = link.is_in_view and link.sent_at <= link.confirmed_time < self._awaited_time
            if link.orders or link.withdrawn or is_probed or (link.closed and not self._attempts):
                self._send_orders(context.view, number, link, now)
        return now if self._ready else self._timers[0][0] if self._timers else math.inf

    def get_peer_round_trip_s(self) -> float:
        return self._context.view.round_trip_s if self._context else 0.0

    def _advance_attempts(self, context: Context, now: float) -> None:
        batch_count = 0
        for key in sorted(self._ready, key=self._ready.__getitem__):
            attempt, evaluation_count = self._attempts[key], context.evaluation_count
            is_new = not attempt.exchanges
            self._advance_attempt(key, now)
            is_evaluated = context.evaluation_count > evaluation_count
            batch_count += is_new or is_evaluated
            is_urgent = attempt.is_hurried or attempt.order.is_recovery
            if batch_count == MAX_BATCH_COUNT or (is_evaluated and is_urgent):
                break  # No second evaluation delays a live frame.

    def _accept_view(self, coordinator: NodeId, view: View) -> None:
        if self._context and view.epoch < self._context.view.epoch:
            return
        if self._context is None or view.epoch != self._context.view.epoch:
            self._end_term()
            arguments = self._shape, self._budget_s, self._read_time, self._task_ids
            self._context = Context(*arguments, view)
        self._context.set_view(view)
        self._results.remove_saved_results(view.saved_end_frame)
        self._leader, self._has_new_view = coordinator, True

    def _end_term(self) -> None:
        for key in list(self._attempts):
            self._remove_attempt(key)
        self._results.end_term()
        self._leader = self._context = None

    def _follow_view(self, view: View) -> None:
        """Withdraw the receivers that have moved.

        They are asked on their new routes once the aggregator has returned them, so that none of
        its sums is refused. An aggregator that the view lacks is not waited for, and starts afresh.
        """
        for number, link in self._links.items():
            assigned = decode_bitmap(view.assignments.get(number, b""))
            link.withdrawn |= link.assigned & ~assigned
            if link.is_in_view > (number in view.assignments):
                self._remove_routes(number)
                link.generation += 1
            link.is_in_view = number in view.assignments
            link.assigned = self._assignments[number] = assigned
        pace = view.pace
        state = view.assignments, pace.backlog, pace.recovery, pace.sending
        has_changed, self._fleet_state = state != self._fleet_state, state
        for key, attempt in list(self._attempts.items()):
            if attempt.order.frame < view.saved_end_frame and not attempt.order.is_recovery:
                self._remove_attempt(key)
            elif has_changed or attempt.order.end_delay_s is not None:
                self._mark_ready(attempt)

    def _follow_timers(self, context: Context, now: float) -> None:
        links = [self._links.get(number) for number in context.view.assignments]
        times = [link.confirmed_time if link else -math.inf for link in links]
        context.confirmed_time = min(times, default=context.confirmed_time)
        for attempt in self._attempts.values():
            if timer := attempt.timer:
                if timer.is_due(context.view.pace.round_count, context.confirmed_time):
                    self._mark_ready(attempt)
                elif timer.awaited_time <= now:
                    self._awaited_time = max(self._awaited_time, timer.awaited_time)

    def _remove_routes(self, aggregator: int) -> None:
        self._fleet_state = None
        for _, exchange in self._tasks.values():
            exchange.routes.pop(aggregator, None)

    def _add_sums(self, aggregator: int, message: Sums) -> None:
        link = self._links[aggregator]
        if message.generation != link.generation:
            return
        for task_id, bitmap, data in message.sums:
            if task := self._tasks.get(task_id):
                self._mark_ready(task[0])
                if not task[1].add_sum(self._shape, aggregator, decode_bitmap(bitmap), data):
                    self.counters["refused_sums"] += 1
        for task_id, outcome, bitmap in message.outcomes:
            if task := self._tasks.get(task_id):
                self._mark_ready(task[0])
                task[1].add_outcome(aggregator, outcome, decode_bitmap(bitmap))
        for task_id, bitmap in message.returned:
            self._fleet_state = None
            if task := self._tasks.get(task_id):
                task[1].remove_routes(aggregator, receivers := decode_bitmap(bitmap))
                if receivers & ~link.assigned:  # Otherwise await a new view.
                    self._mark_ready(task[0])

    def _mark_ready(self, attempt: Attempt) -> None:
        self._ready[attempt.order.attempt] = attempt.order.is_recovery, attempt.order.frame

    def _advance_attempt(self, key: int, now: float) -> None:
        assert self._leader is not None
        attempt = self._attempts[key]
        exchanges, wake_time = attempt.exchanges, attempt.advance(now)
        for message in attempt.outbox:
            self.send(self._leader, message)
            if type(message) is Solved:
                self._results.add_result(attempt.order, message)
        attempt.outbox.clear()
        if exchanges is not attempt.exchanges:
            self.counters["restarted_attempts"] += 1
            self._close_tasks(exchanges)
        if attempt.is_done:
            self._remove_attempt(key)
            return
        for exchange in () if attempt.is_solved else attempt.exchanges[-USED_ITERATION_COUNT:]:
            self._tasks[exchange.task_id] = attempt, exchange
            for aggregator, receivers in exchange.add_routes(self._assignments).items():
                order = self._create_order(attempt, exchange, receivers, now)
                self._links[aggregator].orders.append(order)
        if wake_time > now:
            del self._ready[key]
            if wake_time < self._wake_times.get(key, math.inf):
                self._wake_times[key] = wake_time
                heapq.heappush(self._timers, (wake_time, key))

    def _create_order(
        self, attempt: Attempt, exchange: Exchange, receivers: int, now: float
    ) -> Order:
        solve, report_time = attempt.order, attempt.get_report_time(exchange)
        return Order(
            exchange.task_id,
            find_first_exchange(attempt.exchanges).task_id,
            solve.frame,
            solve.frame_count,
            exchange.query.encoded if exchange.query else b"",
            encode_bitmap(receivers),
            max(report_time - REPORT_LEAD_S - now, 0),
            solve.is_recovery,
            solve.accepts_unproven,
            attempt.is_hurried,
            exchange.preview_fraction,
            attempt.is_urgent,
        )

    def _send_orders(self, view: View, number: int, link: _AggregatorLink, now: float) -> None:
        withdrawn = encode_bitmap(link.withdrawn)
        orders = Orders(view.epoch, withdrawn, link.orders, link.closed, link.generation, now)
        self.send(NodeId(Role.AGGREGATOR, number), orders)
        link.withdrawn, link.orders, link.closed, link.sent_at = 0, [], [], now
        link.unanswered_since = min(link.unanswered_since, now)

    def _remove_attempt(self, key: int) -> None:
        self._close_tasks(self._attempts.pop(key).exchanges)
        self._ready.pop(key, None)
        self._wake_times.pop(key, None)

    def _close_tasks(self, exchanges: list[Exchange]) -> None:
        aggregators = set()
        for exchange in exchanges:
            self._tasks.pop(exchange.task_id, None)
            aggregators |= {key for key, receivers in exchange.routes.items() if receivers}
        for aggregator in aggregators:
            self._links[aggregator].closed.append(find_first_exchange(exchanges).task_id)

    def _read_time(self, now: float) -> float:
        return self._read_clock() if self._read_clock else now
