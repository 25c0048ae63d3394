"""Records a large fleet's answers to a few frames, and makes solvers ask the recorded queries."""

import pickle
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.fusion import Fleet, Schedule
from spectrum_watch.recovery import methods
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.sums import ScoreSum, sum_payloads
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from spectrum_watch.solver import attempt

HINT_FRAME_COUNT, FRAME_COUNT = 12, 16
"""The first frames only give the later ones their hints."""
BATCH_RECEIVER_COUNT = 100


@dataclass
class RecordedFrame:
    answers: dict[Query, list[bytes]]
    """By receiver id, for each query in the order asked."""
    result: Occupancy | None = None


class _RecordingFleet(Fleet):
    def __init__(self, scenario: Scenario, receiver_count: int) -> None:
        self.frames: list[RecordedFrame] = []
        pursuits, measurements = [], []
        for start in range(0, receiver_count, BATCH_RECEIVER_COUNT):
            ids = range(start, min(start + BATCH_RECEIVER_COUNT, receiver_count))
            radios = RadioArray(scenario, ids)
            pursuits += map(LocalPursuit, radios.matrices)
            indexes = range(HINT_FRAME_COUNT + FRAME_COUNT)
            measurements.append(list(map(radios.generate_measurements, indexes)))
        super().__init__(radios.matrices[:1], schedule=Schedule.EARLY, is_round_trip_costly=True)
        self.pursuits, self.measurements = pursuits, np.concatenate(measurements, axis=1)

    def solve(self, frame, recent=()):
        self.frames.append(RecordedFrame({}))
        solution = super().solve(frame, recent)
        self.frames[-1].result = solution.occupancy
        return solution

    def collect(self, query: Query, measurements: dict[int, bytes]) -> ScoreSum:
        answers, rows = self.frames[-1].answers, self.measurements[len(self.frames) - 1]
        if query not in answers:
            pairs = zip(self.pursuits, rows, strict=True)
            answers[query] = [item.answer_query(query.encoded, x.tobytes()) for item, x in pairs]
        payloads = answers[query]
        return sum_payloads(self.shape, query.encoded, {x: payloads[x] for x in measurements})[0]


def load_frames(path: Path, receiver_count: int) -> list[RecordedFrame]:
    """Record `mixed` if `path` does not exist. That takes 2 MB of memory per receiver."""
    if not path.exists():
        fleet = _RecordingFleet(Scenario("mixed", 1), receiver_count)
        fleet.solve_stream(fleet.measurements)
        path.write_bytes(pickle.dumps(fleet.frames[HINT_FRAME_COUNT:]))
    return pickle.loads(path.read_bytes())


def substitute_queries(frames: list[RecordedFrame]) -> None:
    """Solvers still plan and verify. A frame that needs an unrecorded query gets its result."""
    ask_query, verify_frame = attempt.Attempt._ask_query, methods.verify_frame
    by_first_query = {id(next(iter(frame.answers))): frame for frame in frames}

    def ask_recorded_query(self, query, asked, now):
        queries = list(frames[self.order.frame % len(frames)].answers)
        ask_query(self, query and queries[min(len(self.exchanges), len(queries) - 1)], asked, now)

    def verify_recorded_frame(shape, iterations):
        frame, result = by_first_query[id(iterations[0].query)], verify_frame(shape, iterations)
        return result or (frame.result if len(iterations) >= len(frame.answers) else None)

    attempt.Attempt._ask_query, methods.verify_frame = ask_recorded_query, verify_recorded_frame
