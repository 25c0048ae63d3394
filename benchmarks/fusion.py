"""Measure the fusion rule offline: no network, every receiver in one process per worker.

    python -m benchmarks.fusion --frame-count 1000 --seed 1 [SCENARIO ...]

Prints one Markdown row per scenario: exact match with centralized SOMP, iterations, and payload
bytes per receiver and frame. Frames use hints as the coordinator does, HINT_LAG frames old.
"""

import argparse
import multiprocessing
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.recovery.crowding import CrowdingMonitor
from spectrum_watch.recovery.fusion import Fusion, Occupancy, choose_hint, start_fusion
from spectrum_watch.recovery.pursuit import LOCAL_STEP_COUNT, LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import Query, encode_queries
from spectrum_watch.recovery.reference import Reference, ReferenceResult
from spectrum_watch.recovery.sums import ScoreSum, sum_answers
from spectrum_watch.simulation.scenarios import SCENARIOS, MatrixKind, RadioArray, Scenario

HINT_LAG = 3
HINT_FRAME_COUNT = 4
TABLE_HEADER = (
    "| Scenario | Match | Saturated (reference) | Mean iterations | p99 | Max | Bytes |\n"
    "|---|---|---|---|---|---|---|"
)


@dataclass(frozen=True)
class Solution:
    occupancy: Occupancy
    iteration_count: int
    byte_count: float
    """Answer bytes per receiver."""


class Fleet:
    """Every receiver's pursuit, queried directly."""

    def __init__(self, matrices: NDArray[np.float32], step_count: int = LOCAL_STEP_COUNT) -> None:
        self.pursuits = [LocalPursuit(matrix, step_count) for matrix in matrices]
        self.shape = self.pursuits[0].shape

    def collect(self, query: Query, measurements: dict[int, bytes]) -> tuple[ScoreSum, float]:
        """Return the total of the given receivers' answers, and their mean size."""
        queries = encode_queries([query])
        answers = [
            (receiver, 1, self.pursuits[receiver].answer(queries, 1, measurement))
            for receiver, measurement in measurements.items()
        ]
        sums, rejected = sum_answers(self.shape, queries, answers)
        assert not rejected
        return sums[0], sum(len(answer[2]) for answer in answers) / len(answers)

    def solve(self, frame: NDArray[np.float32], hint: Sequence[int] = ()) -> Solution:
        """Run one frame, shape [receivers, M], to its result."""
        measurements = encode_measurements(frame)
        fusion, byte_count = start_fusion(self.shape, hint), 0.0
        while True:
            total, size = self.collect(fusion.query, measurements)
            byte_count += size
            outcome = fusion.evaluate(total)
            if not isinstance(outcome, Fusion):
                return Solution(outcome, fusion.iteration, byte_count)
            fusion = outcome

    def solve_stream(self, frames: NDArray[np.float32]) -> list[Solution]:
        """Run consecutive frames, each with a hint from earlier results."""
        solutions: list[Solution] = []
        monitor = CrowdingMonitor()
        for frame in frames:
            recent = solutions[-HINT_LAG - HINT_FRAME_COUNT + 1 : -HINT_LAG + 1]
            solution = self.solve(frame, choose_hint([s.occupancy for s in recent]))
            occupancy = monitor.classify_frame(solution.occupancy)
            solutions.append(replace(solution, occupancy=occupancy))
        return solutions


def encode_measurements(frame: NDArray[np.float32]) -> dict[int, bytes]:
    """Return the valid measurements of one frame, by receiver id."""
    rows = (row.astype("<f4").tobytes() for row in frame)
    return {receiver: row for receiver, row in enumerate(rows) if is_valid_measurement(row)}


Solver = Callable[[NDArray[np.float32]], list[Solution]]
_job: tuple[Solver, list[NDArray[np.float32]]]


def _solve_chunk(index: int) -> list[Solution]:
    solve, chunks = _job
    return solve(chunks[index])


def solve_in_parallel(solve: Solver, frames: NDArray[np.float32], workers: int) -> list[Solution]:
    """Give each forked worker one run of consecutive frames. They share the matrices' memory."""
    global _job
    _job = (solve, np.array_split(frames, workers))
    with multiprocessing.get_context("fork").Pool(workers) as pool:
        return [s for chunk in pool.map(_solve_chunk, range(workers)) for s in chunk]


def format_row(name: str, solutions: list[Solution], expected: list[ReferenceResult]) -> str:
    pairs = zip(solutions, expected, strict=True)
    match_rate = np.mean([s.occupancy.channels == e.channels for s, e in pairs])
    iteration_counts = [s.iteration_count for s in solutions]
    return (
        f"| {name} | {match_rate:.2%} | {np.mean([s.occupancy.saturated for s in solutions]):.1%} "
        f"({np.mean([e.saturated for e in expected]):.1%}) | {np.mean(iteration_counts):.2f} | "
        f"{np.percentile(iteration_counts, 99, method='higher')} | {max(iteration_counts)} | "
        f"{np.mean([s.byte_count for s in solutions]):.0f} |"
    )


def run_benchmark(
    description: str, create_solvers: Callable[[NDArray[np.float32]], dict[str, Solver]]
) -> None:
    """Parse the command line and print a row for each scenario and each labelled solver."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--receiver-count", type=int, default=800)
    parser.add_argument("--frame-count", type=int, default=240)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--matrix-kind", type=MatrixKind, default=MatrixKind.GAUSSIAN)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    threadpool_limits(1)
    compile_kernels()
    print(TABLE_HEADER)
    reference, solvers = None, {}
    for name in options.scenarios:
        scenario = Scenario(name, options.seed, matrix_kind=options.matrix_kind)
        radios = RadioArray(scenario, range(options.receiver_count))
        if reference is None:  # The matrices depend on the seed, not on the scenario.
            reference = Reference(radios.matrices, options.workers)
            solvers = create_solvers(radios.matrices)
        frames = np.array([radios.generate_measurements(f) for f in range(options.frame_count)])
        expected = reference.run(frames)
        for label, solve in solvers.items():
            solutions = solve_in_parallel(solve, frames, options.workers)
            print(format_row(f"{name} {label}".strip(), solutions, expected), flush=True)


if __name__ == "__main__":
    run_benchmark(__doc__, lambda matrices: {"": Fleet(matrices).solve_stream})
