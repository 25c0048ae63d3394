"""Measure the fusion rule offline: no network, every receiver in one process per worker.

    python -m benchmarks.fusion --frame-count 2000 --seed 1 [--schedule early] [SCENARIO ...]

Prints one Markdown row per scenario or dataset directory: exact match with centralized SOMP over
each map's contributors, iterations, and answer bytes and CPU time per frame.
"""

import argparse
import multiprocessing
import os
import time
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import StrEnum
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.covariance.profile import ProfileLearner
from spectrum_watch.recovery.covariance.query import AnyQuery
from spectrum_watch.recovery.hints import RECENT_FRAME_COUNT
from spectrum_watch.recovery.lookahead import CrowdingLookahead
from spectrum_watch.recovery.methods import AnyIteration, FrameSearch, create_iteration
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import Policy, get_preview_fraction
from spectrum_watch.recovery.preview import is_query_refuted
from spectrum_watch.recovery.pursuit import LOCAL_STEP_COUNT, LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.quiet_levels import QuietLevels
from spectrum_watch.recovery.reference import Reference, ReferenceResult
from spectrum_watch.recovery.sums import ScoreSum, sum_payloads
from spectrum_watch.simulation.scenarios import SCENARIOS, MatrixKind, RadioArray, Scenario

RESULT_LAG = {False: 3, True: 12}
"""The age in frames of the newest solved frame, without and with costly round trips."""
PREDICTION_LAG = {False: 2, True: 7}
"""The same for the newest frame whose second query has been planned."""
EARLY_SHARE = 0.78
"""The share of the answers from which `Schedule.EARLY` plans the next query."""
RUN_LENGTH = 100
RUN_STRIDE = 10007
"""Runs of consecutive frames start this far apart, so that long-lived emitters differ."""
TABLE_HEADER = (
    "| Scenario | Match | Saturated (reference) | Mean iterations | Over 2 | Early third "
    "| Over 3 | p99 | Max | Bytes | Scans | Receiver µs | Solver ms |\n" + "|---" * 13 + "|"
)


class Schedule(StrEnum):
    COMPLETE = "complete"
    """Every receiver answers every query in time."""
    SHRINKING = "shrinking"
    """5% of the contributors leave before each iteration after the first, down to a quorum."""
    EARLY = "early"
    """Until contributors are pinned, plans use part of the answers, and 1% miss the deadline."""


@dataclass
class Solution:
    occupancy: Occupancy
    iteration_count: int
    byte_count: float
    """Answer bytes per receiver."""
    receiver_s: float = 0.0
    solver_s: float = 0.0
    """Verifying and planning, without decoding and merging sums."""
    excluded: list[int] = field(default_factory=list)
    prediction: Occupancy | None = None
    scan_count: float = 0.0
    """Per receiver."""
    is_refuted_early: bool = False
    """Whether its third query was planned from a preview of the second answers."""


class Fleet:
    """Every receiver's pursuit, queried directly."""

    def __init__(
        self,
        matrices: NDArray[np.float32],
        step_count: int = LOCAL_STEP_COUNT,
        schedule: Schedule = Schedule.COMPLETE,
        is_round_trip_costly: bool = False,
        first_share: float = EARLY_SHARE,
    ) -> None:
        """`first_share` replaces EARLY_SHARE for the answers to the first query."""
        self.pursuits = [LocalPursuit(matrix, step_count) for matrix in matrices]
        self.shape = self.pursuits[0].shape
        self.schedule = schedule
        self.is_round_trip_costly = is_round_trip_costly
        self.first_share = first_share
        self.profile: bytes | None = None
        self.frame_index = 0
        """These two describe the next frame to `solve`."""
        self._byte_count = self._scan_count = self._receiver_s = self._solver_s = 0.0
        self._is_refuted_early = False

    def collect(self, query: AnyQuery, measurements: dict[int, bytes]) -> ScoreSum:
        """Return the total of the given receivers' answers."""
        encoded, started_at = query.encoded, time.thread_time()
        answers = {
            receiver: self.pursuits[receiver].answer_query(encoded, measurement)
            for receiver, measurement in measurements.items()
        }
        self._receiver_s += time.thread_time() - started_at
        self._byte_count += sum(map(len, answers.values()))
        self._scan_count += query.layout.scan_count * len(answers)
        total, malformed = sum_payloads(self.shape, encoded, answers)
        assert total and not malformed
        return total

    def solve(self, frame: NDArray[np.float32], recent: Sequence[Occupancy] = ()) -> Solution:
        """Run one frame, shape [receivers, M], to its result."""
        measurements = encode_measurements(frame)
        receivers = list(measurements)
        generator = np.random.default_rng(zlib.crc32(frame[-1].tobytes()))
        self._byte_count = self._scan_count = self._receiver_s = self._solver_s = 0.0
        self._is_refuted_early = False
        iterations: list[AnyIteration] = []
        policy = Policy(len(receivers), self.is_round_trip_costly)
        search = FrameSearch(self.shape, recent, self.profile, self.frame_index)
        outcome: AnyQuery | Occupancy = self._time_call(search.plan_first_query, policy)
        while not isinstance(outcome, Occupancy):
            if self.schedule is not Schedule.COMPLETE:
                receivers = generator.permutation(receivers).tolist()
            if iterations and self.schedule is Schedule.SHRINKING:
                surplus = len(receivers) - -(-3 * len(measurements) // 5)
                receivers = receivers[min(len(receivers) // 20, surplus) :]
            arrivals = [(receiver, measurements[receiver]) for receiver in receivers]
            outcome = self._run_iteration(search, outcome, arrivals, iterations)
        contributors = iterations[-1].total.contributors
        return Solution(
            outcome,
            len(iterations),
            self._byte_count / len(measurements),
            self._receiver_s / len(measurements),
            self._solver_s,
            [receiver for receiver in measurements if not contributors >> receiver & 1],
            search.get_prediction(iterations[1].query) if len(iterations) > 1 else None,
            self._scan_count / len(measurements),
            self._is_refuted_early,
        )

    def solve_stream(self, frames: Iterable[NDArray[np.float32]]) -> list[Solution]:
        """Run consecutive frames, each with the earlier results that a solver would have."""
        solutions: list[Solution] = []
        lookahead, quiet_levels = CrowdingLookahead[Solution](), QuietLevels()
        learner = ProfileLearner()
        for index, frame in enumerate(frames):
            result_end, prediction_end = (
                max(index - lags[self.is_round_trip_costly] + 1, 0)
                for lags in (RESULT_LAG, PREDICTION_LAG)
            )
            recent = [item.occupancy for item in solutions[:result_end]]
            recent += [s.prediction or s.occupancy for s in solutions[result_end:prediction_end]]
            if result_end:
                learner.add_result(result_end - 1, solutions[result_end - 1].occupancy)
            hints = [item for item in recent if not item.is_covariance][-RECENT_FRAME_COUNT:]
            self.profile, self.frame_index = learner.get_profile(), self.frame_index + 1
            solution = self.solve(frame, hints)
            solutions.append(solution)
            for item in lookahead.add_frame(solution, solution.occupancy):
                item.occupancy = replace(item.occupancy, saturated=True)
        self.profile = None
        for item in solutions:
            if levels := item.occupancy.levels:
                quiet_levels.learn_frame(levels, item.occupancy.saturated)
                if quiet_levels.is_exceeded(levels):
                    item.occupancy = replace(item.occupancy, saturated=True)
        return solutions

    def _time_call(self, function: Callable[..., Any], *arguments: object) -> Any:
        started_at = time.thread_time()
        result = function(*arguments)
        self._solver_s += time.thread_time() - started_at
        return result

    def _run_iteration(
        self,
        search: FrameSearch,
        query: AnyQuery,
        arrivals: list[tuple[int, bytes]],
        iterations: list[AnyIteration],
    ) -> AnyQuery | Occupancy:
        """Append `query`'s iteration to `iterations`. Return the result or the next query."""
        shape, policy = self.shape, Policy(len(arrivals), self.is_round_trip_costly)
        is_pinned = search.requires_fixed_contributors(iterations, policy)
        is_early = self.schedule is Schedule.EARLY and not is_pinned
        share = EARLY_SHARE if iterations else self.first_share
        early_count = round(share * len(arrivals)) if is_early else len(arrivals)
        timely_count = round(0.99 * len(arrivals)) if is_early else len(arrivals)

        def merge_answers(part: list[tuple[int, bytes]]) -> None:
            if part:
                total = iterations[-1].total.merge(self.collect(query, dict(part)))
                iterations[-1] = create_iteration(shape, query, total)

        fraction = get_preview_fraction(query) if is_early else None
        first_count = round(fraction * len(arrivals)) if fraction else early_count
        iterations.append(
            create_iteration(shape, query, self.collect(query, dict(arrivals[:first_count])))
        )
        if fraction and self._time_call(is_query_refuted, shape, iterations[-1], len(arrivals)):
            self._is_refuted_early = True
            early_query: AnyQuery = self._time_call(search.plan_query, iterations, policy)
            merge_answers(arrivals[first_count:])
            return early_query
        merge_answers(arrivals[first_count:early_count])
        next_query = None
        if is_early and not self._time_call(search.requires_all_replies, iterations, policy):
            next_query = self._time_call(search.plan_query, iterations, policy)
        merge_answers(arrivals[early_count:timely_count])
        if occupancy := self._time_call(search.verify_frame, iterations):
            if next_query:  # It has been sent, so its answers count.
                self.collect(next_query, dict(arrivals))
            return occupancy
        next_query = next_query or self._time_call(search.plan_query, iterations, policy)
        merge_answers(arrivals[timely_count:])
        return next_query


def encode_measurements(frame: NDArray[np.float32]) -> dict[int, bytes]:
    """Return the valid measurements of one frame, by receiver id."""
    rows = (row.astype("<f4").tobytes() for row in frame)
    return {receiver: row for receiver, row in enumerate(rows) if is_valid_measurement(row)}


Solver = Callable[[NDArray[np.float32]], list[Solution]]
WARM_UP_COUNT = max(RESULT_LAG.values()) + 6
"""The frames at the start of each run that only provide recent results."""
_job: tuple[Solver, Sequence[NDArray[np.float32]]]


def _solve_run(index: int) -> list[Solution]:
    solve, runs = _job
    return solve(runs[index])[WARM_UP_COUNT:]


def solve_in_parallel(
    solve: Solver, runs: Sequence[NDArray[np.float32]], workers: int
) -> list[Solution]:
    """Solve runs of consecutive frames in forked workers, which share the matrices' memory."""
    global _job
    _job = (solve, runs)
    with multiprocessing.get_context("fork").Pool(workers) as pool:
        return [s for run in pool.map(_solve_run, range(len(runs)), 1) for s in run]


def load_runs(
    name: str, options: argparse.Namespace
) -> tuple[NDArray[np.float32], list[NDArray[np.float32]]]:
    """Return the matrices and the runs of frames of a scenario or a dataset directory."""
    run_indices = range(-(-options.frame_count // RUN_LENGTH))
    offsets = np.arange(WARM_UP_COUNT + min(RUN_LENGTH, options.frame_count))
    if name not in SCENARIOS:
        frames = np.load(Path(name, "measurements.npy"))
        runs = [frames[(index * RUN_LENGTH + offsets) % len(frames)] for index in run_indices]
        return np.load(Path(name, "matrices.npy")), runs
    scenario = Scenario(name, options.seed, matrix_kind=options.matrix_kind)
    radios = RadioArray(scenario, range(options.receiver_count))
    return radios.matrices, [
        np.array([radios.generate_measurements(index * RUN_STRIDE + f) for f in offsets.tolist()])
        for index in run_indices
    ]


def run_reference(
    reference: Reference, runs: Sequence[NDArray[np.float32]], solutions: list[Solution]
) -> list[ReferenceResult]:
    frames = np.concatenate([run[WARM_UP_COUNT:] for run in runs])
    mask = np.ones(frames.shape[:2], np.bool_)
    for row, solution in zip(mask, solutions, strict=True):
        row[solution.excluded] = False
    return reference.run(frames, mask)


def format_row(name: str, solutions: list[Solution], expected: list[ReferenceResult]) -> str:
    pairs = zip(solutions, expected, strict=True)
    match_rate = np.mean([s.occupancy.channels == e.channels for s, e in pairs])
    iteration_counts = [s.iteration_count for s in solutions]
    return (
        f"| {name} | {match_rate:.2%} | {np.mean([s.occupancy.saturated for s in solutions]):.1%} "
        f"({np.mean([e.saturated for e in expected]):.1%}) | "
        f"{np.mean(iteration_counts):.3f} | {np.mean(np.greater(iteration_counts, 2)):.1%} | "
        f"{np.mean([s.is_refuted_early for s in solutions]):.1%} | "
        f"{np.mean(np.greater(iteration_counts, 3)):.1%} | "
        f"{np.percentile(iteration_counts, 99, method='higher')} | {max(iteration_counts)} | "
        f"{np.mean([s.byte_count for s in solutions]):,.0f} | "
        f"{np.mean([s.scan_count for s in solutions]):.1f} | "
        f"{1e6 * np.mean([s.receiver_s for s in solutions]):.0f} | "
        f"{1e3 * np.mean([s.solver_s for s in solutions]):.1f} |"
    )


def run_benchmark(
    description: str,
    create_solvers: Callable[[NDArray[np.float32], argparse.Namespace], dict[str, Solver]],
) -> None:
    """Parse the command line and print a row for each scenario and each labelled solver."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--receiver-count", type=int, default=800)
    parser.add_argument("--frame-count", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--matrix-kind", type=MatrixKind, default=MatrixKind.GAUSSIAN)
    parser.add_argument("--schedule", type=Schedule, choices=Schedule, default=Schedule.COMPLETE)
    parser.add_argument("--costly-round-trips", action="store_true")
    parser.add_argument("--first-share", type=float, default=EARLY_SHARE)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    threadpool_limits(1)
    compile_fusion_kernels()
    print(TABLE_HEADER)
    for name in options.scenarios:
        matrices, runs = load_runs(name, options)
        reference = Reference(matrices, options.workers)
        for label, solve in create_solvers(matrices, options).items():
            solutions = solve_in_parallel(solve, runs, options.workers)
            expected = run_reference(reference, runs, solutions)
            print(format_row(f"{name} {label}".strip(), solutions, expected), flush=True)


def create_fleet(matrices: NDArray[np.float32], options: argparse.Namespace) -> Fleet:
    return Fleet(
        matrices, LOCAL_STEP_COUNT, options.schedule, options.costly_round_trips,
        options.first_share,
    )  # fmt: skip


if __name__ == "__main__":
    run_benchmark(__doc__, lambda *arguments: {"": create_fleet(*arguments).solve_stream})
