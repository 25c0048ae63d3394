"""One frame's state machine: whom to ask, and when to go on without the rest. No I/O.

A query is planned as soon as most answers show that it is needed, and goes to all receivers. Late
answers still join the earlier iterations, so only the one that ends the frame excludes anyone.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.deadlines import (
    BACKLOG_ROUND_COUNT,
    EXTENDED,
    LIVE_ROUND_COUNT,
    NORMAL,
    RECOVERY_ROUND_COUNT,
    SHORT,
    WAITS,
    Wait,
    is_old_frame,
)
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.protocol.solving import NoQuorum, Planned, Solve, Solved, View
from spectrum_watch.protocol.traces import Stage, Timeline
from spectrum_watch.recovery.covariance.query import AnyQuery
from spectrum_watch.recovery.encoding import decode_hint, encode_hint, encode_occupancy
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.methods import AnyIteration, FrameSearch
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import Policy
from spectrum_watch.recovery.preview import is_query_refuted
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.solver.exchange import Exchange, find_first_exchange, is_audit
from spectrum_watch.solver.exclusion_budget import (
    MAX_CUTOFF_MISSING_FRACTION,
    Cutoff,
    ExclusionBudget,
    create_deadline_budget,
    create_mismatch_budget,
    create_participation_budget,
)
from spectrum_watch.solver.round_timer import RoundTimer

PLANNING_FRACTION = 0.8
"""Of the awaited receivers. Fewer give more third iterations, and more take longer."""
LATER_PLANNING_FRACTION = 0.95
"""For the third query, unless `Policy.is_pipelined`."""
PREVIEW_SHARE = 0.9
"""Of a query's preview fraction, so that a preview does not wait for the last aggregator."""
FIRST_URGENT_ITERATION = 4
"""By then a live frame blocks the log, so its queries are never narrow, and await no tick."""
MAX_CHEAP_PATH_DELAY_S = 0.005
"""Over a longer path, wider queries and a cutoff are worth the round trips that they save."""


@dataclass(slots=True)
class Context:
    """What a solver's attempts share. Sets of receivers are bitmaps."""

    shape: Shape
    budget_s: float
    read_time: Callable[[float], float]
    """Returns, for traces only, the time within the step that began at its argument."""
    task_ids: Iterator[int]
    view: View
    connected: int = 0
    sending: int = 0
    paced: tuple[int, int] = 0, 0
    """The receivers that old frames await: in a backlog, and in recovery."""
    suspects: dict[Wait, int] = field(default_factory=dict)
    mismatch_budget: ExclusionBudget = field(default_factory=create_mismatch_budget)
    participation_budget: ExclusionBudget = field(default_factory=create_participation_budget)
    deadline_budget: ExclusionBudget = field(default_factory=create_deadline_budget)
    confirmed_time: float = -math.inf
    """See `round_timer.py`."""
    cutoff: Cutoff = field(default_factory=Cutoff)
    evaluation_count: int = 0

    @property
    def is_distant(self) -> bool:
        return self.view.path_delay_s > MAX_CHEAP_PATH_DELAY_S

    def set_view(self, view: View) -> None:
        self.view, self.sending, self.connected = view, decode_bitmap(view.pace.sending), 0
        self.paced = decode_bitmap(view.pace.backlog), decode_bitmap(view.pace.recovery)
        self.suspects = dict(zip(WAITS, map(decode_bitmap, view.suspects), strict=True))
        for assigned in view.assignments.values():
            self.connected |= decode_bitmap(assigned)


class Attempt:
    """The driver adds replies to `exchanges`, calls `advance`, and then routes their receivers."""

    def __init__(self, order: Solve, context: Context, now: float) -> None:
        self.order = order
        self._context = context
        hints = list(map(decode_hint, order.hints))
        self._search = FrameSearch(
            context.shape, hints, order.profile, order.frame, order.is_recovery
        )
        self._enabled = decode_bitmap(order.enabled)
        self._ended_at = now + (order.end_delay_s or 0)
        self._is_old = order.end_delay_s is None
        self._wait = None if self._is_old else NORMAL
        """None for an old frame, which counts rounds."""
        self.exchanges: list[Exchange] = []
        self._final: Exchange | None = None
        """The one that has ended the frame."""
        self._shortfall: NoQuorum | None = None
        self._repeat_time = now + context.budget_s
        self.is_done = False
        """Whether it is solved, and awaits no answer that could improve the result."""
        self._timeline = Timeline()
        self.outbox: list[Message] = []

    @property
    def is_solved(self) -> bool:
        return self._final is not None

    @property
    def is_hurried(self) -> bool:
        """Whether it plans from part of the answers, which costs CPU time but saves waiting."""
        return self._wait is NORMAL and not self._context.view.is_behind

    @property
    def _is_late(self) -> bool:
        return self._is_old or self._context.view.is_behind

    @property
    def is_urgent(self) -> bool:
        return not self._is_late and len(self.exchanges) >= FIRST_URGENT_ITERATION

    @property
    def timer(self) -> RoundTimer | None:
        return self.exchanges[-1].timer if self.exchanges else None

    def advance(self, now: float) -> float:
        """Act on the replies so far. Return the latest time for the next call."""
        delay_s = now - self._ended_at - 2 * self._context.view.path_delay_s
        if self._wait is NORMAL and is_old_frame(delay_s, self._context.budget_s):
            self._is_old, self._wait = True, None
        if not self.exchanges:
            self._ask_first_query(now)
        exchange = self.exchanges[-1]
        if self._final:
            self._improve_result(self._final)
            return math.inf
        if any(self._check_replaced(item, now) for item in self.exchanges):
            return math.inf
        if len(self.exchanges) == 1:  # A receiver that joined later would need another scan.
            exchange.add_receivers(self._get_available_receivers())
        if self._check_preview(exchange, now):
            return now
        if exchange.replies.contributors.bit_count() < self.order.quorum:
            return self._await_quorum(exchange, now)
        if exchange.quorum_at is None:
            exchange.quorum_at, exchange.timer = now, None
        if self._shortfall:
            self._report_plan(exchange, None)
        if is_audit(exchange.query):
            return self._await_audit(exchange, now)
        deadline = self._await_stragglers(exchange, now)
        return deadline if exchange is self.exchanges[-1] else now

    def _check_preview(self, exchange: Exchange, now: float) -> bool:
        """Ask the next query, and return True, if the earliest answers refute `exchange`'s."""
        if exchange.is_previewed or exchange.preview_fraction == 1 or not self.is_hurried:
            return False
        shape, contributors = self._context.shape, exchange.replies.contributors
        expected = contributors | self._get_awaited_receivers(exchange)
        share = contributors.bit_count() / max(expected.bit_count(), 1)
        is_due = PREVIEW_SHARE * exchange.preview_fraction <= share < 1
        if not (is_due and isinstance(exchange.iteration, Iteration)):
            return False
        exchange.is_previewed = True
        if not is_query_refuted(shape, exchange.iteration, expected.bit_count()):
            return False
        self._ask_next_query(exchange, now)
        return True

    def _check_replaced(self, exchange: Exchange, now: float) -> bool:
        """Return whether `exchange` ends the frame, although its earlier answers did not.

        Its query was planned for all receivers, so each late answer makes that more likely.
        """
        if not exchange.is_replaced:
            return False
        awaited = self._get_awaited_receivers(exchange)
        is_due = self._is_complete(exchange, awaited, now) and self._can_exclude(exchange, awaited)
        if is_due and self._verify_answers(exchange):
            self._finish_frame(exchange, awaited, now, is_timed_out=False)
        return self.is_solved

    def _await_quorum(self, exchange: Exchange, now: float) -> float:
        """Only the coordinator gives up on a frame, so tell it what is missing."""
        context, quorum = self._context, self.order.quorum
        replies = self._summarize_replies(exchange)
        possible = replies.holding | replies.expected & ~context.suspects[EXTENDED]
        unasked = self._enabled & context.connected & ~exchange.asked & ~context.suspects[EXTENDED]
        first = find_first_exchange(self.exchanges)
        unasked &= first.replies.contributors | ~first.asked  # The others would fail again.
        if possible.bit_count() < quorum <= (possible | unasked).bit_count():
            self.exchanges, self._wait = [], None if self._is_old else NORMAL
            self._ask_first_query(now)
            return now
        deadline = self._get_deadline(NORMAL, exchange)
        is_expected = (replies.contributors | replies.expected).bit_count() >= quorum
        if now >= deadline or not is_expected or self._shortfall:
            is_timed_out = now >= deadline and self._check_timer(exchange, now)
            shortfall = NoQuorum(
                self.order.attempt, replies.encode(), now >= deadline, is_timed_out
            )
            if shortfall != self._shortfall:
                self._shortfall = shortfall
                self.outbox.append(shortfall)
        return deadline if now < deadline else math.inf

    def _await_audit(self, audit: Exchange, now: float) -> float:
        """An audit only decides the status, so the search before it keeps its contributors."""
        deadline = self._get_deadline(SHORT, audit) if self._wait else math.inf
        is_overdue = now >= deadline if self._wait else self._check_timer(audit, now)
        if self._get_awaited_receivers(audit) and not is_overdue:
            self._enter_stage(Stage.STRAGGLERS, now)
            return deadline
        self.exchanges.insert(-1, self.exchanges.pop())
        self.exchanges[-1].evaluated_count = 0
        return now

    def _await_stragglers(self, exchange: Exchange, now: float) -> float:
        awaited = self._get_awaited_receivers(exchange)
        deadline = short_deadline = math.inf
        if self._wait is NORMAL:
            deadline, short_deadline = (self._get_deadline(x, exchange) for x in (NORMAL, SHORT))
        is_timed_out = (self._wait is not NORMAL or now >= deadline) and self._check_timer(
            exchange, now
        )
        cutoff_time = self._get_cutoff_time(exchange, exchange.compute_missing_fraction(awaited))
        is_due = now >= deadline or is_timed_out or self._is_complete(exchange, awaited, now)
        may_finish = is_timed_out or self._can_exclude(exchange, awaited)
        if (is_due or now >= cutoff_time) and (may_finish or not exchange.result):
            self._enter_stage(Stage.VERIFICATION, now)
            if self._verify_answers(exchange) and may_finish:
                self._finish_frame(exchange, awaited, now, is_timed_out=is_timed_out)
        if self.is_solved:
            return math.inf
        if not exchange.result and (is_due or self._check_early(exchange, awaited, now)):
            exchange.is_replaced = self.is_hurried and len(self.exchanges) > 1
            self._ask_next_query(exchange, now)
        if exchange is self.exchanges[-1]:
            self._enter_stage(Stage.STRAGGLERS, now)
            self._timeline.awaited = awaited
        times = [deadline, short_deadline, cutoff_time]
        if postponed := awaited & exchange.replies.postponed:
            if now >= self._repeat_time:
                self._repeat_time = now + self._context.budget_s
                exchange.repeat_receivers(postponed)
            times.append(self._repeat_time)
        return min((time for time in times if time > now), default=math.inf)

    def _is_complete(self, exchange: Exchange, awaited: int, now: float) -> bool:
        """Return whether nobody is awaited, or so few that a short wait may end."""
        missing_fraction = exchange.compute_missing_fraction(awaited)
        return not awaited or (
            self._wait is NORMAL
            and now >= self._get_deadline(SHORT, exchange)
            and self._context.participation_budget.can_afford(missing_fraction)
        )

    def _check_early(self, exchange: Exchange, awaited: int, now: float) -> bool:
        """Return whether most answers to `exchange` show that another query is needed."""
        if exchange.is_checked or not self.is_hurried:
            return False
        is_first, search = len(self.exchanges) == 1, self._search
        policy = self._choose_policy(exchange.replies.contributors | awaited)
        fraction = PLANNING_FRACTION if is_first or policy.is_pipelined else LATER_PLANNING_FRACTION
        # A later query is planned for all receivers, so it may fail only because some are missing.
        is_overdue = is_first and now >= self._get_deadline(SHORT, exchange)
        if 1 - exchange.compute_missing_fraction(awaited) < fraction and not is_overdue:
            return False
        exchange.is_checked, iterations = True, self._start_evaluation(exchange)
        is_hint = is_first and not search.is_final_query(iterations[0].query)
        return is_hint or not search.requires_all_replies(iterations, policy)

    def _can_exclude(self, exchange: Exchange, awaited: int) -> bool:
        """Return whether a deadline may exclude `awaited`.

        It may not if their peers were slow too, or if their answers may be at a server.
        """
        assert exchange.quorum_at is not None
        context, silent = self._context, awaited & ~exchange.replies.outcomes[Outcome.IMMINENT]
        return not silent or (
            exchange.quorum_at - exchange.asked_at <= context.budget_s + context.view.path_delay_s
            and not silent & ~exchange.covered
            and context.deadline_budget.can_afford(silent.bit_count() / exchange.asked.bit_count())
        )

    def _get_cutoff_time(self, exchange: Exchange, missing_fraction: float) -> float:
        """Return from when the frame may end without the slowest `missing_fraction`, if at all."""
        context = self._context
        if not (
            self.is_hurried
            and context.is_distant
            and missing_fraction <= MAX_CUTOFF_MISSING_FRACTION
            and context.participation_budget.can_afford(missing_fraction, uses_reserve=True)
        ):
            return math.inf
        earliest_time = exchange.asked_at + context.view.round_trip_s / 2
        return max(self._ended_at + context.cutoff.latency_s, earliest_time)

    def get_report_time(self, exchange: Exchange) -> float:
        """Return from when the answers to `exchange` are needed although some are missing."""
        cutoff_time = self._get_cutoff_time(exchange, MAX_CUTOFF_MISSING_FRACTION / 2)
        return min(exchange.reported_at, cutoff_time)

    def _get_awaited_receivers(self, exchange: Exchange) -> int:
        replies, context = exchange.replies, self._context
        if self._wait is None:
            awaited = replies.expected | replies.postponed & context.sending
            return awaited & context.paced[self.order.is_recovery]
        awaited, delayed = replies.expected, replies.outcomes[Outcome.DELAYED]
        if delayed and (replies.contributors & ~delayed).bit_count() >= self.order.quorum:
            awaited &= ~delayed  # Otherwise the frame was asked early, and no radio is behind.
        return awaited & context.connected & ~context.suspects[self._wait]

    def _get_available_receivers(self) -> int:
        """An old frame also asks those that may soon have a route again."""
        context = self._context
        paced = context.paced[self.order.is_recovery] if self._is_old else 0
        return self._enabled & (context.connected | paced)

    def _check_timer(self, exchange: Exchange, now: float) -> bool:
        """Return whether the rounds of `exchange` have passed. The first call starts them."""
        context = self._context
        if exchange.timer is None:
            count = BACKLOG_ROUND_COUNT if self._is_old else LIVE_ROUND_COUNT
            if self.order.is_recovery or exchange.quorum_at is None:
                count = RECOVERY_ROUND_COUNT
            exchange.timer = RoundTimer(count, exchange.reported_at)
        current_round = context.view.pace.round_count
        return exchange.timer.check_expiry(current_round, context.confirmed_time, now)

    def _get_deadline(self, wait: Wait, exchange: Exchange) -> float:
        round_trip_s, asked_at = self._context.view.round_trip_s, exchange.asked_at
        if exchange.quorum_at is not None and wait is not SHORT:
            round_trip_s = max(round_trip_s, exchange.quorum_at - asked_at)
        return wait.get_deadline(self._context.budget_s, round_trip_s, self._ended_at, asked_at)

    def _verify_answers(self, exchange: Exchange) -> Occupancy | None:
        if exchange.evaluated_count != (count := exchange.replies.contributors.bit_count()):
            exchange.evaluated_count = count
            exchange.result = self._search.verify_frame(self._start_evaluation(exchange))
        return exchange.result

    def _ask_next_query(self, exchange: Exchange, now: float) -> None:
        self._enter_stage(Stage.VERIFICATION, now)
        search, iterations = self._search, self._start_evaluation(exchange)
        contributors = exchange.replies.contributors
        policy = self._choose_policy(contributors | self._get_awaited_receivers(exchange))
        query, asked = search.plan_query(iterations, policy), exchange.asked
        if len(iterations) == 1:
            self._report_plan(exchange, search.get_prediction(query))
        if self._wait is not NORMAL:  # Whoever has outlasted a long wait causes no other.
            asked = contributors
        elif search.requires_fixed_contributors(iterations, policy) and not is_audit(query):
            self._wait = EXTENDED
            asked = contributors | self._get_awaited_receivers(exchange)
        self._ask_query(query, asked, now)

    def _start_evaluation(self, last: Exchange) -> list[AnyIteration]:
        self._context.evaluation_count += 1
        return [item.iteration for item in self._list_exchanges(last) if item.iteration]

    def _list_exchanges(self, last: Exchange) -> list[Exchange]:
        return self.exchanges[: self.exchanges.index(last) + 1]

    def _finish_frame(
        self, exchange: Exchange, awaited: int, now: float, *, is_timed_out: bool
    ) -> None:
        """Report any result, unless the healthy receivers that it lacks must be awaited."""
        if (result := exchange.result) is None:
            return
        context, first = self._context, find_first_exchange(self.exchanges).replies
        healthy = context.connected & ~context.suspects[EXTENDED]
        missing = (first.contributors | first.silent) & healthy & ~exchange.replies.contributors
        probability = result.estimate_change_probability(missing.bit_count())
        short_deadline = self._get_deadline(SHORT, exchange)
        # A frame with time to spare awaits retransmissions, and leaves the reserve to later ones.
        reserve_time = self._ended_at + NORMAL.frame_budgets * context.budget_s
        if (
            self._wait is NORMAL
            and exchange.replies.silent & healthy
            and not is_timed_out
            and not context.mismatch_budget.can_afford(
                probability, uses_reserve=now >= max(short_deadline, reserve_time)
            )
        ):
            return
        if self._wait:
            context.cutoff.record_frame(short_deadline - self._ended_at)
        context.mismatch_budget.record_map(probability)
        context.deadline_budget.record_map(missing.bit_count() / exchange.asked.bit_count())
        context.participation_budget.record_map(exchange.compute_missing_fraction(awaited))
        self._final = exchange
        self.is_done = self._is_old or not self._may_improve(exchange)
        self._report_result(exchange, result)

    def _improve_result(self, exchange: Exchange) -> None:
        """Maps leave in order, so a frame behind an unfinished one need not exclude anyone."""
        if not self._get_awaited_receivers(exchange):
            self.is_done = not self._may_improve(exchange)
            has_grown = exchange.replies.contributors.bit_count() > exchange.evaluated_count
            if has_grown and (result := self._verify_answers(exchange)):
                self._report_result(exchange, result)

    def _may_improve(self, exchange: Exchange) -> bool:
        """Waiting costs nothing by then, so it includes the suspects that have kept pace."""
        paced = exchange.replies.silent & self._context.paced[0] & self._context.connected
        return bool(paced or self._get_awaited_receivers(exchange))

    def _ask_first_query(self, now: float) -> None:
        asked, query = self._get_available_receivers(), None
        if self.order.frame_count == 1:
            query = self._search.plan_first_query(self._choose_policy(asked))
        self._ask_query(query, asked, now)

    def _ask_query(self, query: AnyQuery | None, asked: int, now: float) -> None:
        is_live = query is not None and not self.order.is_recovery
        exchange = Exchange(next(self._context.task_ids), query, is_live, max(now, self._ended_at))
        exchange.reported_at = exchange.asked_at + self._context.view.round_trip_s
        exchange.add_receivers(asked)
        self.exchanges.append(exchange)
        self._enter_stage(Stage.QUORUM if len(self.exchanges) > 1 else Stage.MEASUREMENT, now)

    def _choose_policy(self, expected: int) -> Policy:
        view, is_costly = self._context.view, self._context.is_distant and not self._is_late
        is_urgent = len(self.exchanges) + 1 >= FIRST_URGENT_ITERATION
        return Policy(expected.bit_count(), is_costly, view.is_congested and not is_urgent)

    def _summarize_replies(self, last: Exchange) -> Replies:
        """Return the replies to `last`, with what only the earlier iterations have shown."""
        summary = Replies(last.replies.pending & self._context.connected, last.replies.contributors)
        for exchange in self._list_exchanges(last):
            summary.outcomes[Outcome.WAITING] &= ~exchange.asked
            summary.outcomes[Outcome.DELAYED] = summary.outcomes[Outcome.IMMINENT] = 0
            for outcome, receivers in exchange.replies.outcomes.items():
                summary.outcomes[outcome] |= receivers & ~exchange.replies.contributors
        return summary

    def _report_plan(self, exchange: Exchange, prediction: Occupancy | None) -> None:
        self._shortfall, contributors = None, encode_bitmap(exchange.replies.contributors)
        hint = encode_hint(prediction) if prediction else b""
        self.outbox.append(Planned(self.order.attempt, contributors, hint))

    def _report_result(self, exchange: Exchange, result: Occupancy) -> None:
        replies, spans = self._summarize_replies(exchange).encode(), self._timeline.spans
        data = encode_occupancy(result), b"" if result.is_covariance else encode_hint(result)
        self.outbox.append(Solved(self.order.attempt, replies, *data, len(self.exchanges), spans))

    def _enter_stage(self, stage: Stage, now: float) -> None:
        self._timeline.enter_stage(stage, self._context.read_time(now), len(self.exchanges))
