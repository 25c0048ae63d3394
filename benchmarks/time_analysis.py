"""Joins the events of `benchmarks.time_probes` into each frame's phases. Times are in seconds."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from benchmarks.time_probes import CORE_WAIT, CPU_TIME, LOSS_COUNT, SENT_AT, SEQUENCE, TIME, Probes
from spectrum_watch.configuration import Configuration, Role
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.simulation.links import BYTES_PER_SECOND, LinkClass
from spectrum_watch.solver.attempt import PLANNING_FRACTION

ACTIVITIES = (
    *("computing", "sending", "disk", "link", "retransmission", "link excess"),
    *("tick", "core", "radio", "wake-up", "server", "earlier frame"),
)
MEASUREMENT, FIRST, PLANNING, SECOND, FURTHER, VERIFICATION, FSYNC, DELIVERY = PHASES = (
    *("Measurement at the receiver", "First answers", "Second query planned", "Second answers"),
    *("Last query planned, if later", "Solved", "Holders' fsyncs", "Map at the subscriber"),
)
MIN_RETRANSMISSION_S = 0.003
"""A shorter excess near a packet loss is not attributed to that loss."""


@dataclass
class Finish:
    """One machine's phase. `parts` has its time by activity, unless an event is missing."""

    time: float
    parts: dict[str, float] | None = None
    link_name: str = ""


@dataclass
class _Task:
    """One iteration of a frame. The lists hold (time, receiver bitmap, ...) of all aggregators."""

    planned_at: float
    solver: int
    orders: list[tuple] = field(default_factory=list)
    requests: list[tuple] = field(default_factory=list)
    answers: list[tuple] = field(default_factory=list)


def _index_by_receiver(rows: list[tuple]) -> dict[int, tuple]:
    return {key: (time, *rest) for time, bitmap, *rest in rows for key in iterate_bits(bitmap)}


class Recording:
    def __init__(
        self, probes: Probes, configuration: Configuration, links: Sequence[LinkClass]
    ) -> None:
        self._probes, self._links = probes, links
        self._tasks: dict[tuple[int, int], _Task] = {}
        """By frame and iteration."""
        self._results: dict[int, float] = {}
        self._usages, by_id = {}, {}
        for node in configuration.list_nodes(Role.SOLVER):
            events = probes.read_events(node)
            for time, frame, iteration, task_id in events["query"]:
                by_id[node.number, task_id] = self._tasks[frame, iteration] = _Task(
                    time, node.number
                )
            for time, frame in events["result"]:
                self._results.setdefault(frame, time)
            self._usages[node.number] = np.array(events["usage"]).T
        for node in configuration.list_nodes(Role.AGGREGATOR):
            events, tasks = probes.read_events(node), {}
            for time, key, solver, task_id, *fields in events["order"]:
                tasks[key] = by_id[solver, task_id]
                tasks[key].orders.append((time, *fields))
            for time, keys, *fields in events["request"]:
                for key in keys:
                    tasks[key].requests.append((time, *fields))
            for time, key, *fields in events["answers"]:
                tasks[key].answers.append((time, *fields))
        holders = configuration.list_nodes(Role.HOLDER)
        self._flushes = [np.array(probes.read_events(node)["flush"]) for node in holders]
        self._events = [
            events[: np.count_nonzero(events[:, TIME])] for events in probes.receiver_events
        ]
        self._event_times = [events[:, TIME].copy() for events in self._events]

    def is_complete(self, frame: int) -> bool:
        return frame in self._results

    def count_iterations(self, frame: int) -> int:
        return next(count for count in range(1, 10**6) if (frame, count + 1) not in self._tasks)

    def find_blocking_frame(self, frame: int) -> int:
        """Return the frame up to `frame` that was solved last."""
        return max(range(frame - 512, frame + 1), key=lambda key: self._results.get(key, 0))

    def compute_sizes(self, frames: range, iteration: int) -> tuple[float, float]:
        """Return the median bytes of a query and of an answer."""
        tasks = [task for frame in frames if (task := self._tasks.get((frame, iteration)))]
        return (
            float(np.median([row[-1] for task in tasks for row in task.orders] or [0])),
            float(np.median([row[-1] for task in tasks for row in task.answers] or [0])),
        )

    def list_phases(self, frame: int, ended_at: float, latency_s: float) -> dict[str, list[Finish]]:
        """Return each phase's machines, earliest first, with their times after `ended_at`."""
        phases: dict[str, list[Finish]] = {}
        measured_at = self._probes.get_measurement_times(frame)
        phases[MEASUREMENT] = [Finish(time, {"radio": time - ended_at}) for time in measured_at]
        count, solved_at = self.count_iterations(frame), self._results[frame]
        for iteration, name in zip(range(1, count + 1), (FIRST, SECOND), strict=False):
            phases[name] = self._list_answers(self._tasks[frame, iteration], ended_at, measured_at)
        last = self._tasks[frame, count]
        if count > 1:
            planned_at = self._tasks[frame, 2].planned_at
            enough_at = phases[FIRST][int(PLANNING_FRACTION * len(phases[FIRST]))].time
            phases[PLANNING] = [self._split_solver_time(last.solver, enough_at, planned_at)]
        if count > 2:
            phases[FURTHER] = [Finish(last.planned_at)]
        answered_at = max((row[0] for row in last.answers if row[0] < solved_at), default=solved_at)
        phases[VERIFICATION] = [self._split_solver_time(last.solver, answered_at, solved_at)]
        ready_at = self._results[self.find_blocking_frame(frame)]
        phases[FSYNC] = []
        for flushes in self._flushes:
            for time, _, started_at, cpu_s, core_s in flushes[flushes[:, 1] > frame][:1]:
                parts = {"earlier frame": ready_at - solved_at, "server": started_at - ready_at}
                parts |= {"computing": cpu_s, "core": core_s}
                parts["disk"] = max(time - started_at - cpu_s - core_s, 0)
                phases[FSYNC].append(Finish(time, parts))
        saved_at = sorted(item.time for item in phases[FSYNC])[len(self._flushes) // 2]
        phases[DELIVERY] = [
            Finish(ended_at + latency_s, {"server": ended_at + latency_s - saved_at})
        ]
        for finishes in phases.values():
            finishes.sort(key=lambda item: item.time)
            for item in finishes:
                item.time -= ended_at
        return phases

    def _split_solver_time(self, solver: int, start: float, end: float) -> Finish:
        """What the solver did not spend running or runnable, it waited for the aggregators."""
        (times, *totals), start = self._usages[solver], min(start, end)
        cpu_s, core_s = (np.diff(np.interp([start, end], times, total))[0] for total in totals)
        rest_s = max(end - start - cpu_s - core_s, 0)
        return Finish(end, {"computing": cpu_s, "core": core_s, "server": rest_s})

    def _list_answers(self, task: _Task, ended_at: float, measured_at: np.ndarray) -> list[Finish]:
        orders, requests, answers = map(
            _index_by_receiver, (task.orders, task.requests, task.answers)
        )
        finishes = []
        for key, (ordered_at, query_size) in orders.items():
            finishes.append(finish := Finish(math.inf, None, self._links[key].name))
            if key not in answers or key not in requests:
                continue
            finish.time, answer_size = answers[key]
            steps = self._trace_round_trip(
                key, *requests[key], measured_at[key], finish.time, query_size, answer_size
            )
            if steps:
                time, finish.parts = max(task.planned_at, ended_at), defaultdict(float)
                for activity, end in ("server", ordered_at), ("tick", requests[key][0]), *steps:
                    finish.parts[activity] += max(end - time, 0)
                    time = max(time, end)
        return sorted(finishes, key=lambda item: item.time)

    def _trace_round_trip(
        self,
        key: int,
        requested_at: float,
        sequence: int,
        measured_at: float,
        read_at: float,
        query_size: int,
        answer_size: int,
    ) -> list[tuple[str, float]]:
        """Return the activities from the request to the answer's arrival, each with its end.

        Return none if the interpreter, and not the compiled loop, read the request or answered it.
        """
        first, end = self._event_times[key].searchsorted((requested_at, read_at))
        rows = self._events[key][max(first - 6, 0) : end + 6].tolist()
        index = next((i for i, row in enumerate(rows) if row[SEQUENCE] == sequence), 0)
        request, answers = rows[index], [row for row in rows if row[SENT_AT]]
        ready_at = max(request[TIME], measured_at - 1e-4)  # The radio's time follows its write.
        answer = next((row for row in answers if ready_at < row[TIME] < read_at), None)
        if not (index and answer):
            return []
        has_loss = answers[-1][LOSS_COUNT] > answers[0][LOSS_COUNT]
        link = self._links[key]

        def trace_transit(start: float, end: float, size: int) -> list[tuple[str, float]]:
            sent_at = min(start + size / BYTES_PER_SECOND, end)
            due_at = min(sent_at + (link.round_trip_s + link.jitter_s) / 2, end)
            is_resent = has_loss and end - due_at > MIN_RETRANSMISSION_S
            cause = "retransmission" if is_resent else "link excess"
            return [("sending", sent_at), ("link", due_at), (cause, end)]

        # Requests that one wake-up reads share its wait for a core.
        previous = next((x for x in rows[index::-1] if x[SENT_AT]), rows[0])
        arrived_at = request[TIME] - (request[CORE_WAIT] - previous[CORE_WAIT])
        arrived_at = min(max(arrived_at, requested_at + link.round_trip_s / 2), request[TIME])
        running_at = max(answer[TIME] - (answer[CPU_TIME] - request[CPU_TIME]), ready_at)
        woken_at = running_at - (answer[CORE_WAIT] - request[CORE_WAIT])
        return [
            *trace_transit(requested_at, arrived_at, query_size),
            *(("core", request[TIME]), ("radio", ready_at), ("wake-up", woken_at)),
            *(("core", running_at), ("computing", answer[TIME])),
            ("sending", min(answer[SENT_AT], read_at)),
            *trace_transit(answer[SENT_AT], read_at, answer_size),
        ]
