"""The power that a quiet fleet lists in 90% of its frames, by its share of deaf radios.

python -m experiments.deaf_radio_bound

A quiet band gives the same measurements at every share, so a cluster states one limit for all rows.
"""

import numpy as np
from numpy.typing import NDArray

from benchmarks.fusion import Fleet
from benchmarks.ground_truth import create_matrices
from benchmarks.worlds import World
from spectrum_watch.recovery.statistics import Shape, compute_threshold

SHAPE = Shape(64, 256)
RECEIVER_COUNT, FRAME_COUNT = 200, 1000
DEAF_FRACTIONS = 0, 0.1, 0.2, 0.3, 0.45, 0.8


def measure_limit_db(noise: NDArray[np.float64], amplitudes: NDArray[np.float64]) -> float:
    """`noise[frame, receiver, M]` is white, so the emitter's column can be the first axis."""
    others = (noise[..., 1:] ** 2).sum(axis=2)
    for power_db in np.arange(-10, 40, 0.1):
        energies = (noise[..., 0] + 10 ** (power_db / 20) * amplitudes) ** 2
        scores = SHAPE.projection_count * (energies / (energies + others)).sum(axis=1)
        if np.mean(scores >= compute_threshold(SHAPE, RECEIVER_COUNT)) >= 0.9:
            return float(power_db)
    return np.inf


def main() -> None:
    generator = np.random.default_rng(0)
    noise = generator.standard_normal((FRAME_COUNT, RECEIVER_COUNT, SHAPE.projection_count))
    amplitudes = generator.standard_normal(noise.shape[:2])
    fleet = Fleet(create_matrices(World(0, RECEIVER_COUNT, channel_count=SHAPE.channel_count)))
    stated_db = fleet.solve(noise[0].astype(np.float32)).occupancy.detection_limit_db
    print("| Deaf radios | Stated limit (dB) | Measured limit (dB) |\n|---|---|---|")
    for fraction in DEAF_FRACTIONS:
        is_hearing = np.arange(RECEIVER_COUNT) >= fraction * RECEIVER_COUNT
        limit_db = measure_limit_db(noise, amplitudes * is_hearing)
        print(f"| {fraction:.0%} | {stated_db:.1f} | {limit_db:.1f} |")


if __name__ == "__main__":
    main()
