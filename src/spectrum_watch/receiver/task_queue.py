"""The unanswered tasks of one aggregator's link, in the arrays of `kernels.py`. No I/O."""

import math
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, Answer, Outcome, Request
from spectrum_watch.receiver import kernels
from spectrum_watch.receiver.measurement_ring import (
    MeasurementRing,
    allocate_pages,
    encode_for_kernel,
)
from spectrum_watch.recovery.pursuit import LocalPursuit

MAX_QUEUED_COUNT = 2048
MAX_QUERY_BYTES = 512 << 10
"""The oldest tasks beyond these limits are dropped, and reported as delayed."""

MAX_BATCH_BYTES = 256 << 10
"""Of the payloads in one `Answer`. The rest of the link's size limit is for ids and outcomes."""

_decode_answer = msgspec.msgpack.Decoder(Answer).decode


class QueuedTask(NamedTuple):
    """A copy of a `kernels.TASK_TYPE`. Its `position` holds until the next kernel call."""

    position: int
    id: int
    frame: int
    frame_count: int
    query_start: int
    query_end: int
    accepts_unproven: bool
    is_unsaved: bool
    outcome: int
    needs_lookup: bool
    is_done: bool

    @property
    def has_query(self) -> bool:
        return self.query_end > self.query_start


class TaskQueue:
    def __init__(self, ring: MeasurementRing) -> None:
        self._ring = ring
        states = np.zeros(1, kernels.QUEUE_TYPE)
        self._state: Any = states[0]
        self._state["sequence"], self._state["asked_at"] = -1, -math.inf
        self._tasks = allocate_pages(MAX_QUEUED_COUNT * kernels.TASK_TYPE.itemsize).view(
            kernels.TASK_TYPE
        )
        self._queries = allocate_pages(MAX_QUERY_BYTES)
        self.arrays: kernels.Queue = states, self._tasks, self._queries
        self._payloads: dict[int, bytes] = {}
        self._outcomes: dict[int, Outcome] = {}
        self._is_answer_due = False

    def __len__(self) -> int:
        return int(self._state["task_count"])

    @property
    def activity(self) -> tuple[float, bool]:
        """When the last task arrived, and whether any request has."""
        return float(self._state["asked_at"]), bool(self._state["sequence"] >= 0)

    @property
    def is_waiting_for_radio(self) -> bool:
        """On a link that skips ticks, a late measurement waits for the next request instead."""
        return bool(len(self) and self._state["is_overdue"] and not self._state["is_paced"])

    def add_request(self, request: Request, now: float) -> None:
        ring, data, dropped_count = self._ring.arrays, encode_for_kernel(request), 0
        while not kernels.accept_requests(ring, self.arrays, data, float(now)):
            if not len(self):
                raise ProtocolError(f"request {request.sequence} has a field out of range")
            self._drop_tasks(dropped_count)
            kernels.remove_tasks(ring, self.arrays)
            dropped_count = MAX_TASK_COUNT
        self._is_answer_due = True

    def _drop_tasks(self, count: int) -> None:
        """The cluster would await a task without an outcome, or one that is imminent."""
        tasks = self._tasks[: min(count, len(self))]
        is_awaited = np.isin(tasks["outcome"], (kernels.NO_OUTCOME, Outcome.IMMINENT))
        self._outcomes |= dict.fromkeys(tasks["id"][is_awaited].tolist(), Outcome.DELAYED)
        tasks["is_done"] = True

    def answer_tasks(self, pursuit: LocalPursuit) -> bool:
        """Answer from the ring, and return whether any task needs a lookup."""
        status = kernels.OUTPUT_FULL if len(self) else kernels.IDLE
        while status == kernels.OUTPUT_FULL:
            arguments = self._ring.arrays, self.arrays, pursuit.kernel_arguments, pursuit.output
            size, status = kernels.answer_tasks(*arguments)
            if size:
                answer = _decode_answer(pursuit.output.data[HEADER_BYTES:size])
                self._payloads |= answer.payloads
                self._outcomes |= answer.outcomes or {}
        return bool(status == kernels.NEEDS_LOOKUP)

    def list_lookups(self, *, includes_held: bool = False) -> list[QueuedTask]:
        """Return the tasks that need a lookup, and optionally those with a provisional outcome."""
        tasks = self._tasks[: len(self)]
        is_listed = tasks["needs_lookup"]
        if includes_held:
            is_listed = is_listed | (tasks["outcome"] != kernels.NO_OUTCOME)
        positions = np.flatnonzero(is_listed)
        rows = zip(positions.tolist(), tasks[positions].tolist(), strict=True)
        return [QueuedTask(position, *row) for position, row in rows]

    def find_lookup_span(self, end_frame: int) -> range:
        """Return the frames that span those before `end_frame` whose live tasks need a lookup."""
        frames = self._tasks["frame"][self._find_live_lookups(end_frame)]
        return range(frames.min(), frames.max() + 1) if len(frames) else range(0)

    def finish_lookups(self, span: range, outcome: Outcome) -> None:
        """Send `outcome` for the tasks of a result of `find_lookup_span`."""
        positions = self._find_live_lookups(span.stop)
        self._tasks["is_done"][positions] = True
        self._outcomes |= dict.fromkeys(self._tasks["id"][positions].tolist(), outcome)

    def _find_live_lookups(self, end_frame: int) -> NDArray[np.intp]:
        tasks = self._tasks[: len(self)]
        is_live = tasks["is_unsaved"] & (tasks["frame_count"] == 1)
        return np.flatnonzero(tasks["needs_lookup"] & is_live & (tasks["frame"] < end_frame))

    def get_query(self, task: QueuedTask) -> bytes:
        return self._queries[task.query_start : task.query_end].tobytes()

    def finish_task(self, task: QueuedTask, result: bytes | Outcome | None) -> None:
        """Send `result`, if any. The next kernel call removes the task."""
        self._tasks[task.position]["is_done"] = True
        if isinstance(result, Outcome):
            self._outcomes[task.id] = result
        elif result is not None:
            self._payloads[task.id] = result

    def hold_task(self, task: QueuedTask, outcome: Outcome) -> None:
        """Report a provisional outcome if it is the first, or if the radio has become silent."""
        if task.outcome == kernels.NO_OUTCOME or task.outcome != outcome is Outcome.WAITING:
            self._tasks[task.position]["outcome"] = self._outcomes[task.id] = outcome

    def take_malformed_count(self) -> int:
        count, self._state["malformed_count"] = int(self._state["malformed_count"]), 0
        return count

    def take_answers(self) -> list[Answer]:
        """Keep the payloads' order. An aggregator reads a message's outcomes after its payloads."""
        if not (self._is_answer_due or self._payloads or self._outcomes):
            return []
        sequence, size = int(self._state["sequence"]), 0
        batches: list[dict[int, bytes]] = [{}]
        for task_id, payload in self._payloads.items():
            if size and size + len(payload) > MAX_BATCH_BYTES:
                batches.append({})
                size = 0
            batches[-1][task_id], size = payload, size + len(payload)
        last = Answer(sequence, batches.pop(), self._outcomes or None)
        self._payloads, self._outcomes = {}, {}
        self._is_answer_due = self._state["is_answer_due"] = False
        return [*(Answer(sequence, batch) for batch in batches), last]
