"""The fusion rule when the receivers that answer change between iterations.

    python -m experiments.changing_contributors

The match is with the reference over the last iteration's contributors. In `late region`, 20 of 800
receivers alone hear one more emitter, and miss the first two iterations of every frame.
"""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import TABLE_HEADER, Fleet, Solution, format_row, solve_in_parallel
from spectrum_watch.recovery.compilation import compile_kernels
from spectrum_watch.recovery.fusion import Fusion, start_fusion
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

RECEIVER_COUNT, REGION_SIZE, LOCAL_CHANNEL = 800, 20, 4001
FRAME_COUNT, WORKER_COUNT = 288, 24

Pattern = Callable[[NDArray[np.float32], int], NDArray[np.bool_]]
"""The mask of the receivers that answer a frame's iteration."""


def draw_subset(min_share: float, frame: NDArray[np.float32], iteration: int) -> NDArray[np.bool_]:
    generator = np.random.default_rng([int(frame.view(np.uint32)[0, 0]), iteration])
    return generator.permutation(len(frame)) < generator.uniform(min_share, 1) * len(frame)


PATTERNS: dict[str, Pattern] = {
    "98-100%": partial(draw_subset, 0.98),
    "60-100%": partial(draw_subset, 0.6),
    "late region": lambda frame, iteration: (
        (np.arange(len(frame)) >= REGION_SIZE) | (iteration > 2)
    ),
}


def solve_frames(fleet: Fleet, pattern: Pattern, frames: NDArray[np.float32]) -> list[Solution]:
    solutions = []
    for frame in frames:
        outcome, byte_count = start_fusion(fleet.shape, ()), 0.0
        while isinstance(fusion := outcome, Fusion):
            receivers = np.flatnonzero(pattern(frame, iteration := fusion.iteration)).tolist()
            total, size = fleet.collect(fusion.query, {r: frame[r].tobytes() for r in receivers})
            outcome, byte_count = fusion.evaluate(total), byte_count + size
        solutions.append(Solution(fusion, iteration, byte_count))
    return solutions


def main() -> None:
    threadpool_limits(1)
    compile_kernels()
    print(TABLE_HEADER)
    for name in ("mixed", "limit-20"):
        radios = RadioArray(Scenario(name, 1), range(RECEIVER_COUNT))
        fleet, reference = Fleet(radios.matrices), Reference(radios.matrices, WORKER_COUNT)
        for label, pattern in PATTERNS.items():
            frames = np.array([radios.generate_measurements(f) for f in range(FRAME_COUNT)])
            if label == "late region":
                region = frames[:, :REGION_SIZE]
                region += 10 * region.std() * radios.matrices[:REGION_SIZE, :, LOCAL_CHANNEL]
            solve = partial(solve_frames, fleet, pattern)
            solutions = solve_in_parallel(solve, frames, WORKER_COUNT)
            mask = np.array([*map(pattern, frames, (item.iteration_count for item in solutions))])
            print(
                format_row(f"{name}, {label}", solutions, reference.run(frames, mask)), flush=True
            )


if __name__ == "__main__":
    main()
