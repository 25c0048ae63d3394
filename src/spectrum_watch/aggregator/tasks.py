"""An aggregator's open tasks, and when their answers go to the solvers. No I/O.

Each answer enters exactly one sum. An attempt is reported when most receivers have answered its
first task, so that the next query can be planned; at a later task's preview, and when only its slow
links are missing; when all have answered its latest; and from that task's deadline on. A receiver
stays in a task until it answers, is returned, or the solver closes the attempt, so the leader's
window bounds the table. Sets of receivers are bitmaps.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.fusion import (
    EARLY_REPORT_FRACTION,
    MAX_TASK_COUNT,
    PROVISIONAL_OUTCOMES,
    Answer,
    Order,
    Outcome,
    Sums,
    Task,
)
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import sum_payloads

OVERDUE_REPORT_COUNT = 16
"""After a deadline, the most reports within the time that the task was given."""
LATE_FAST_FRACTION = 0.03
"""Of the receivers, which a report that omits the slow links does not await either."""
MAX_REQUEST_BYTES, MAX_SUMS_BYTES = 128 << 10, 4 << 20
"""Of queries and of sums, from which a message is full. Its link's limit allows one more item."""


@dataclass(slots=True, eq=False)
class _Attempt:
    """Its tasks are reported together, so a receiver's votes never arrive after its later terms."""

    key: tuple[NodeId, int]
    tasks: list["OpenTask"] = field(default_factory=list)
    latest_task_id: int = -1
    deadline: float = math.inf
    report_period_s: float = 0.0
    report_time: float = math.inf


@dataclass(slots=True, eq=False)
class OpenTask:
    id: int
    """On the receivers' links, which outlive any solver's ids."""
    order: Order
    attempt: _Attempt
    asked_receivers: int = 0
    pending_receivers: int = 0
    unsent_receivers: int = 0
    timely_receivers: int = 0
    """Those that are not suspect, and not known to lack the measurement. If pending, they are
    awaited."""
    report_counts: list[int] = field(default_factory=list)
    """The task is reported when the number of awaited receivers falls to each of these."""
    payloads: dict[int, bytes] = field(default_factory=dict)
    outcomes: dict[Outcome, int] = field(default_factory=dict)
    returned_receivers: int = 0

    def forward(self, saved_end_frame: int) -> Task:
        order = self.order
        frame_offset = order.frame - saved_end_frame
        return Task(self.id, frame_offset, order.query, order.frame_count, order.accepts_unproven)


class TaskTable:
    def __init__(self, shape: Shape, counters: Counter[str]) -> None:
        self._shape = shape
        self._counters = counters
        self._next_id = 0
        self.slow_receivers = 0
        """Those whose links take longer than most. The caller sets it."""
        self.tasks: dict[int, OpenTask] = {}
        self._attempts: dict[tuple[NodeId, int], _Attempt] = {}
        """By solver and `Order.first_task_id`."""
        self._unsent: dict[OpenTask, None] = {}
        self._unreported: dict[_Attempt, None] = {}

    @property
    def report_time(self) -> float:
        return min([attempt.report_time for attempt in self._unreported], default=math.inf)

    def open_task(
        self, solver: NodeId, order: Order, receivers: int, usable: int, suspects: int, now: float
    ) -> None:
        """The `receivers` that are not `usable` are returned to `solver`."""
        key, asked = (solver, order.first_task_id), receivers & usable
        attempt = self._attempts.setdefault(key, _Attempt(key))
        if order.task_id > attempt.latest_task_id:
            attempt.latest_task_id = order.task_id
            attempt.report_time = attempt.deadline = now + order.report_delay_s
            attempt.report_period_s = order.report_delay_s / OVERDUE_REPORT_COUNT
        entry = attempt.tasks[-1] if attempt.tasks else None
        # A receiver that is asked again needs a new id, since its earlier answer may still arrive.
        if not entry or entry.order.task_id != order.task_id or entry.asked_receivers & receivers:
            entry = self.tasks[self._next_id] = OpenTask(self._next_id, order, attempt)
            self._next_id += 1
            attempt.tasks.append(entry)
        entry.asked_receivers |= asked
        entry.pending_receivers |= receivers
        entry.unsent_receivers |= asked
        entry.timely_receivers |= asked & ~suspects
        awaited = entry.pending_receivers & entry.timely_receivers
        entry.report_counts = [0, *self._list_early_counts(order, awaited)]
        self._unsent[entry] = None
        self._return_receivers(entry, receivers & ~usable)

    def _list_early_counts(self, order: Order, awaited: int) -> list[int]:
        """Return with how many of `awaited` missing a solver may plan the next query."""
        count, slow_count = awaited.bit_count(), (awaited & self.slow_receivers).bit_count()
        if not order.is_hurried:
            return []
        if order.task_id == order.first_task_id:
            return [int((1 - EARLY_REPORT_FRACTION) * count)]
        counts = [int((1 - order.preview_fraction) * count)]
        return [*counts, slow_count + int(LATE_FAST_FRACTION * count)] if slow_count else counts

    def take_unsent_tasks(
        self, receivers: int, saved_end_frame: int
    ) -> tuple[dict[int, list[OpenTask]], int]:
        """Partition `receivers` by the tasks of their next request, which are oldest first.

        Also return the receivers with more than one request holds.
        """
        groups: dict[int, list[OpenTask]] = {receivers: []} if receivers else {}
        full = overflowing = 0
        self._unsent = {
            entry: None
            for entry in self._unsent
            if entry.unsent_receivers & entry.pending_receivers
            and (entry.order.is_recovery or entry.order.frame >= saved_end_frame)
        }
        for entry in self._unsent:
            recipients = entry.unsent_receivers & receivers & entry.pending_receivers
            if not recipients or (entry.order.is_recovery and entry.order.frame >= saved_end_frame):
                continue
            overflowing |= recipients & full
            recipients &= ~full
            entry.unsent_receivers ^= recipients
            for group in [group for group in groups if group & recipients]:
                entries = groups.pop(group)
                if others := group & ~recipients:
                    groups[others] = entries.copy()
                entries.append(entry)
                groups[group & recipients] = entries
                size = sum([len(item.order.query) for item in entries])
                if len(entries) == MAX_TASK_COUNT or size >= MAX_REQUEST_BYTES:
                    full |= group & recipients
        return groups, overflowing

    def close_attempt(self, solver: NodeId, first_task_id: int) -> None:
        if attempt := self._attempts.pop((solver, first_task_id), None):
            self._unreported.pop(attempt, None)
            for entry in attempt.tasks:
                entry.pending_receivers = 0
                del self.tasks[entry.id]

    def close_attempts(self, solver: NodeId | None = None) -> None:
        """Close those of `solver`, or all."""
        for key in [key for key in self._attempts if solver in (None, key[0])]:
            self.close_attempt(*key)

    def add_answers(self, answers: Iterable[tuple[int, Answer]]) -> None:
        """Take each answer with its receiver's id."""
        tasks, updated = self.tasks, {}
        for receiver_id, answer in answers:
            receiver = 1 << receiver_id
            for task_id, payload in answer.payloads.items():
                if (entry := tasks.get(task_id)) and entry.pending_receivers & receiver:
                    entry.pending_receivers ^= receiver
                    entry.payloads[receiver_id] = payload
                    updated[task_id] = entry
            if answer.outcomes:
                for task_id, outcome in answer.outcomes.items():
                    if (entry := tasks.get(task_id)) and entry.pending_receivers & receiver:
                        self._add_outcome(entry, receiver, outcome)
                        updated[task_id] = entry
        for entry in updated.values():
            self._schedule_report(entry)

    def return_receivers(self, receivers: int, solver: NodeId | None = None) -> None:
        """Stop awaiting `receivers` for `solver`, or for all, and tell them so."""
        for entry in self.tasks.values():
            if solver in (None, entry.attempt.key[0]):
                self._return_receivers(entry, receivers)

    def take_sums(self, now: float) -> dict[NodeId, Sums]:
        """Return by solver what is new for the attempts that are due."""
        messages: defaultdict[NodeId, Sums] = defaultdict(lambda: Sums([], [], []))
        size = 0
        for attempt in [item for item in self._unreported if item.report_time <= now]:
            if size >= MAX_SUMS_BYTES:
                break
            del self._unreported[attempt]
            attempt.report_time = max(attempt.deadline, now + attempt.report_period_s)
            for entry in attempt.tasks:
                size += self._report_task(entry, messages[attempt.key[0]])
                if not entry.pending_receivers:
                    del self.tasks[entry.id]
            attempt.tasks = [entry for entry in attempt.tasks if entry.pending_receivers]
            if not attempt.tasks:
                del self._attempts[attempt.key]
        return messages

    def _return_receivers(self, entry: OpenTask, receivers: int) -> None:
        if returned := entry.pending_receivers & receivers:
            entry.pending_receivers ^= returned
            entry.returned_receivers |= returned
            self._schedule_report(entry)
            entry.attempt.report_time = -math.inf

    def _add_outcome(self, entry: OpenTask, receiver: int, outcome: Outcome) -> None:
        entry.outcomes[outcome] = entry.outcomes.get(outcome, 0) | receiver
        is_live = entry.order.frame_count == 1 and not entry.order.is_recovery
        if not (is_live and outcome in PROVISIONAL_OUTCOMES):
            entry.pending_receivers ^= receiver
        elif outcome is not Outcome.IMMINENT:
            entry.timely_receivers &= ~receiver

    def _schedule_report(self, entry: OpenTask) -> None:
        attempt, awaited = entry.attempt, entry.pending_receivers & entry.timely_receivers
        self._unreported[attempt] = None
        count = awaited.bit_count()
        if count <= max(entry.report_counts, default=-1) or not entry.pending_receivers:
            entry.report_counts = [item for item in entry.report_counts if item < count]
            if entry.order.task_id == attempt.latest_task_id:
                attempt.report_time = -math.inf

    def _report_task(self, entry: OpenTask, message: Sums) -> int:
        """Return the size of the sum that it adds to `message`."""
        task_id, query, data = entry.order.task_id, entry.order.query, b""
        if entry.payloads and query:
            total, malformed = sum_payloads(self._shape, query, entry.payloads)
            if total is not None:
                data = total.encode()
                message.sums.append((task_id, encode_bitmap(total.contributors), data))
            if malformed:  # Their measurements may be valid, so they count as late.
                self._counters["malformed_answers"] += len(malformed)
                delayed = entry.outcomes.get(Outcome.DELAYED, 0)
                entry.outcomes[Outcome.DELAYED] = delayed | sum(1 << key for key in malformed)
        for outcome, receivers in entry.outcomes.items():
            message.outcomes.append((task_id, outcome, encode_bitmap(receivers)))
        if entry.returned_receivers:
            message.returned.append((task_id, encode_bitmap(entry.returned_receivers)))
        entry.payloads, entry.outcomes, entry.returned_receivers = {}, {}, 0
        return len(data)
