"""An aggregator's open tasks, and when their answers go to the coordinator. No I/O.

Each answer enters exactly one sum. A frame is reported when most receivers have answered its latest
task, so that the next query can be planned; when all have; and from the task's deadline on. Sets
of receivers are bitmaps.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    PROVISIONAL_OUTCOMES,
    Answer,
    Outcome,
    Sums,
    Task,
)
from spectrum_watch.protocol.replication import Epoch
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import sum_payloads

MIN_REPLY_FRACTION = 0.85
MIN_PROMPT_FRACTION = 0.95
"""A task is first reported when that share of the awaited receivers has answered, or as many as
this share of the prompt ones."""

MAX_OPEN_TASK_COUNT = 4096
"""Beyond this the oldest task is dropped, and its missing answers count as late."""


@dataclass(slots=True, eq=False)
class OpenTask:
    id: int
    """On the receivers' links, which outlive any coordinator's ids."""
    task: Task
    frame: int
    deadline: float
    pending_receivers: int
    unsent_receivers: int
    timely_receivers: int
    """Those that are not lagging, and not known to lack the measurement. If pending, they are
    awaited."""
    report_count: int
    """The task is reported as soon as no more than this many receivers are awaited."""
    payloads: dict[int, bytes] = field(default_factory=dict)
    outcomes: dict[Outcome, int] = field(default_factory=dict)

    def forward(self, saved_end_frame: int) -> Task:
        task, frame_offset = self.task, self.frame - saved_end_frame
        return Task(self.id, frame_offset, task.query, task.frame_count, task.accepts_unproven)


class TaskTable:
    def __init__(self, shape: Shape, counters: Counter[str]) -> None:
        self._shape = shape
        self._counters = counters
        self._next_id = 0
        self.tasks: dict[int, OpenTask] = {}
        self._frames: dict[int, list[OpenTask]] = {}
        self._due_frames: set[int] = set()

    def open_task(
        self,
        task: Task,
        frame: int,
        receivers: int,
        lagging: int,
        slow: int | None,
        deadline: float,
    ) -> None:
        """Without `slow`, nothing is planned from part of the answers, so none is reported."""
        timely, report_count = receivers & ~lagging, 0
        if slow is not None:
            count, prompt_count = timely.bit_count(), (timely & ~slow).bit_count()
            reply_count = min(MIN_REPLY_FRACTION * count, MIN_PROMPT_FRACTION * prompt_count)
            report_count = count - math.ceil(reply_count)
        entry = OpenTask(
            self._next_id, task, frame, deadline, receivers, receivers, timely, report_count
        )
        self._next_id += 1
        if receivers:
            self.tasks[entry.id] = entry
            self._frames.setdefault(frame, []).append(entry)
        if len(self.tasks) > MAX_OPEN_TASK_COUNT:
            self._close_task(next(iter(self.tasks.values())))

    def take_unsent_tasks(self, receivers: int) -> tuple[dict[int, list[OpenTask]], int]:
        """Partition `receivers` by the tasks of their next request, which are oldest first.

        Also return the receivers with more than MAX_TASK_COUNT.
        """
        groups: dict[int, list[OpenTask]] = {receivers: []} if receivers else {}
        full = overflowing = 0
        for entry in self.tasks.values():
            if not (recipients := entry.unsent_receivers & receivers & entry.pending_receivers):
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
                if len(entries) == MAX_TASK_COUNT:
                    full |= group & recipients
        return groups, overflowing

    def close_saved_tasks(self, saved_end_frame: int) -> None:
        for entry in list(self.tasks.values()):
            if entry.frame < saved_end_frame and entry.task.frame_offset >= 0:
                self._close_task(entry)

    def close_all_tasks(self) -> None:
        self.tasks, self._frames = {}, {}

    def add_answers(self, answers: Iterable[tuple[int, Answer]]) -> None:
        """Take each answer with its receiver's id."""
        tasks, updated = self.tasks, set()
        for receiver_id, answer in answers:
            receiver = 1 << receiver_id
            for task_id, payload in answer.payloads.items():
                if (entry := tasks.get(task_id)) and entry.pending_receivers & receiver:
                    entry.pending_receivers ^= receiver
                    entry.payloads[receiver_id] = payload
                    updated.add(entry)
            if answer.outcomes:
                for task_id, outcome in answer.outcomes.items():
                    if (entry := tasks.get(task_id)) and entry.pending_receivers & receiver:
                        self._add_outcome(entry, receiver, outcome)
        for entry in updated:
            self._update_due_frames(entry)

    def remove_receiver(self, receiver_id: int) -> None:
        for entry in self.tasks.values():
            entry.pending_receivers &= ~(1 << receiver_id)
            self._update_due_frames(entry)

    def expire_deadlines(self, time: float) -> None:
        """Make the frames due whose latest task has a deadline up to `time`."""
        self._due_frames.update(
            [frame for frame, entries in self._frames.items() if entries[-1].deadline <= time]
        )

    def take_sums(self, epoch: Epoch) -> Sums | None:
        """Return what is new for the due frames.

        A frame's earlier tasks come too, so a receiver's votes never arrive after its later terms.
        """
        if not self._due_frames:
            return None
        message = Sums(epoch, [], [])
        for frame in sorted(self._due_frames):
            for entry in list(self._frames.get(frame, ())):
                self._report_task(entry, message)
        self._due_frames.clear()
        return message if message.sums or message.outcomes else None

    def _add_outcome(self, entry: OpenTask, receiver: int, outcome: Outcome) -> None:
        entry.outcomes[outcome] = entry.outcomes.get(outcome, 0) | receiver
        if not (entry.task.is_live and outcome in PROVISIONAL_OUTCOMES):
            entry.pending_receivers ^= receiver
        elif outcome is Outcome.IMMINENT:
            return
        entry.timely_receivers &= ~receiver
        self._update_due_frames(entry)

    def _update_due_frames(self, entry: OpenTask) -> None:
        awaited = entry.pending_receivers & entry.timely_receivers
        if awaited.bit_count() <= entry.report_count or not entry.pending_receivers:
            entry.report_count = 0 if awaited else -1
            if entry is self._frames[entry.frame][-1]:
                self._due_frames.add(entry.frame)

    def _report_task(self, entry: OpenTask, message: Sums) -> None:
        task, outcomes = entry.task, entry.outcomes
        if entry.payloads and task.query:
            total, malformed = sum_payloads(self._shape, task.query, entry.payloads)
            if total is not None:
                message.sums.append((task.id, encode_bitmap(total.contributors), total.encode()))
            if malformed:  # Their measurements may be valid, so they count as late.
                self._counters["malformed_answers"] += len(malformed)
        for outcome, receivers in outcomes.items():
            message.outcomes.append((task.id, outcome, encode_bitmap(receivers)))
        entry.payloads, entry.outcomes = {}, {}
        if not entry.pending_receivers:
            self._close_task(entry)

    def _close_task(self, entry: OpenTask) -> None:
        del self.tasks[entry.id]
        self._frames[entry.frame].remove(entry)
        if not self._frames[entry.frame]:
            del self._frames[entry.frame]
