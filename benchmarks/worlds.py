"""Compare the fusion rule with centralized SOMP on randomly drawn worlds.

    python -m benchmarks.worlds --first-seed 0 --world-count 200 --frame-count 200

A world fixes the fleet, its matrices and its emitters' coverage. A site stays in its world, so the
worst row counts, not the mean. Prints one Markdown row per world, and then the totals.
"""

import argparse
import multiprocessing
import os
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet, Schedule
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.matrices import MatrixKind, generate_columns

MATRIX_FAMILIES = (
    *map(str, MatrixKind), "count-sketch", "sparse", "heavy-tailed", "correlated-rows", "sub-band",
    "shuffled-sub-band", "filtered", "mirrored",
)  # fmt: skip
COVERAGES = "sharp", "smooth", "towns"
AMPLITUDES = "fading", "random-sign", "constant"

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class World:
    seed: int
    receiver_count: int = 48
    matrix_family: str = "gaussian"
    coverage: str = "sharp"
    amplitudes: str = "fading"
    wide_area_count: int = 10
    wide_area_db: tuple[int, int] = 10, 10
    mast_count: int = 0
    mast_width: int = 5
    mast_spacing: int = 1
    mast_db: tuple[int, int] = 30, 30
    near_count: int = 8
    """The receivers that hear a mast at `mast_db` or more."""
    hop_period: int = 50
    """The frames after which every emitter moves to other channels."""
    projection_count: int = 64
    channel_count: int = 4096


class Comparison(NamedTuple):
    frame_count: int
    saturated_count: int
    expected_saturated_count: int
    mismatch_count: int
    idle_count: int
    """Listed channels that are neither occupied nor listed by the reference."""
    mean_iteration_count: float
    max_iteration_count: int
    solver_ms: float


def draw_world(seed: int) -> World:
    """Return a world of about 20 channels, with masts near the limit of detection."""
    generator = np.random.default_rng([seed, 0])
    receiver_count = int(generator.choice([32, 48, 48, 64, 100, 100, 200, 400, 800]))
    width = int(generator.choice([1, 2, 3, 5, 8, 10]))
    mast_count = int(generator.integers(0, 16 // width + 2))
    wide_area_db, mast_db = int(generator.integers(-2, 25)), int(generator.integers(10, 35))
    # About the fewest receivers that take one of `width` equal channels over the threshold.
    min_near_count = width * (35 + 10 * receiver_count**0.5) / 50
    near_count = round(min_near_count * generator.uniform(0.7, 2))
    return World(
        seed,
        receiver_count,
        str(generator.choice(MATRIX_FAMILIES)) if generator.random() < 0.6 else "gaussian",
        str(generator.choice(COVERAGES, p=[0.5, 0.25, 0.25])),
        str(generator.choice(AMPLITUDES)),
        wide_area_count=max(20 - mast_count * width, 3),
        wide_area_db=(wide_area_db, wide_area_db + int(generator.choice([0, 10, 20]))),
        mast_count=mast_count,
        mast_width=width,
        mast_spacing=int(generator.integers(1, 4)),
        mast_db=(mast_db, mast_db + int(generator.choice([0, 10]))),
        near_count=min(near_count, receiver_count * 2 // 3),
        hop_period=int(generator.choice([1, 20, 1000])),
    )


def create_matrix(world: World, receiver: int) -> NDArray[np.float32]:
    """Return one receiver's [M, N] matrix, with unit columns."""
    generator = np.random.default_rng([world.seed, 1, receiver])
    row_count, channel_count = shape = world.projection_count, world.channel_count
    rows, channels = np.ogrid[:row_count, :channel_count]
    matrix = generator.standard_normal(shape, np.float32)
    leakage = (0.5, 0.8, 0.15, 0.3)[world.seed % 4]
    band_count = (8, 4, 2)[world.seed % 3]
    match world.matrix_family:
        case "count-sketch":
            matrix = np.copysign(1, matrix) * (rows == generator.choice(row_count, channel_count))
        case "sparse":
            matrix *= generator.permuted(np.broadcast_to(rows < 4, shape), axis=0)
        case "heavy-tailed":
            matrix = generator.standard_t(2, shape).astype(np.float32)
        case "correlated-rows":
            matrix[1:] += 0.9 * matrix[:-1]
        case "sub-band":
            matrix *= rows % band_count == channels * band_count // channel_count
        case "shuffled-sub-band":
            matrix *= rows % band_count == generator.choice(band_count, channel_count)
        case "filtered":
            matrix += leakage * (np.roll(matrix, 1, axis=1) + np.roll(matrix, -1, axis=1))
        case "mirrored":
            matrix += leakage * matrix[:, ::-1]
        case "overlapping-sub-band":
            centres = (rows % band_count + 0.5) / band_count
            matrix *= abs(centres - channels / channel_count) < 0.7 / band_count
        case "leaking-sub-band":
            matrix *= np.where(rows % band_count == channels * band_count // channel_count, 1, 0.1)
        case "rotated-sub-band":
            rotation = np.linalg.qr(generator.standard_normal((row_count, row_count))).Q
            matrix = np.float32(rotation) @ (
                matrix * (rows % band_count == channels * band_count // channel_count)
            )
        case "binary":
            matrix = np.float32(matrix > 0)
        case "hadamard":
            chosen = generator.choice(channel_count, (row_count, 1), replace=False)
            matrix = np.sign(matrix[0]) * (-1.0) ** np.bitwise_count(chosen & channels)
        case kind:
            matrix = generate_columns(MatrixKind(kind), generator, *shape).T
    return np.asarray(matrix / np.linalg.norm(matrix, axis=0), np.float32)


def create_gains(world: World) -> Floats:
    """Return the RMS amplitudes, [receiver, emitter]: the masts' channels, then the others."""
    generator, count = np.random.default_rng([world.seed, 2]), world.receiver_count
    positions = generator.random((count, 2))
    if world.coverage == "towns":
        towns = generator.random((max(count // world.near_count, 2), 2))
        positions = towns[np.arange(count) % len(towns)] + generator.normal(0, 0.01, (count, 2))
    columns = []
    for site in generator.choice(positions, world.mast_count):
        distances = np.linalg.norm(positions - site, axis=1) + 0.005
        ratios = np.sort(distances)[world.near_count - 1] / distances
        gains = ratios >= 1 if world.coverage == "sharp" else ratios**1.75 / 4
        columns += [gains * 10 ** (generator.uniform(*world.mast_db) / 20)] * world.mast_width
    levels_db = generator.uniform(*world.wide_area_db, world.wide_area_count)
    return np.column_stack([*columns, *(np.full(count, 10 ** (db / 20)) for db in levels_db)])


def create_frames(
    world: World, matrices: NDArray[np.float32], frame_count: int
) -> tuple[NDArray[np.float32], list[set[int]]]:
    """Return the measurements, [frame, receiver, M], and each frame's occupied channels."""
    generator, gains = np.random.default_rng([world.seed, 3]), create_gains(world)
    frames = generator.standard_normal((frame_count, *matrices.shape[:2]), np.float32)
    slot_size, occupied = world.mast_width * world.mast_spacing, []
    for index, frame in enumerate(frames):
        if index % world.hop_period == 0:
            starts = slot_size * generator.permutation(world.channel_count // slot_size)
            masts = starts[: world.mast_count, None] + np.arange(0, slot_size, world.mast_spacing)
            channels = np.append(masts, starts[world.mast_count :][: world.wide_area_count])
            columns = matrices[:, :, channels]
        fading = generator.standard_normal(gains.shape)
        factors = {"fading": fading, "random-sign": np.sign(fading), "constant": 1}
        frame += np.einsum("lmk,lk->lm", columns, gains * factors[world.amplitudes])
        occupied.append(set(channels.tolist()))
    return frames, occupied


def compare_world(
    world: World, frame_count: int, schedule: Schedule = Schedule.COMPLETE
) -> Comparison:
    """Solve consecutive frames of `world`, and compare each with SOMP over its contributors."""
    matrices = np.array([create_matrix(world, index) for index in range(world.receiver_count)])
    frames, occupied = create_frames(world, matrices, frame_count)
    solutions = Fleet(matrices, schedule=schedule).solve_stream(frames)
    mask = np.array([~np.isin(range(len(matrices)), item.excluded) for item in solutions])
    expected = Reference(matrices, thread_count=1).run(frames, mask)
    mismatch_count = idle_count = 0
    for solution, result, channels in zip(solutions, expected, occupied, strict=True):
        mismatch_count += solution.occupancy.channels != result.channels
        idle_count += len(set(solution.occupancy.channels).difference(result.channels, channels))
    iteration_counts = [item.iteration_count for item in solutions]
    return Comparison(
        frame_count,
        sum(item.occupancy.saturated for item in solutions),
        sum(result.saturated for result in expected),
        mismatch_count,
        idle_count,
        round(float(np.mean(iteration_counts)), 2),
        max(iteration_counts),
        round(1e3 * float(np.mean([item.solver_s for item in solutions])), 1),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--world-count", type=int, default=100)
    parser.add_argument("--frame-count", type=int, default=200)
    parser.add_argument("--max-receiver-count", type=int, default=800)
    parser.add_argument("--matrix-family", choices=MATRIX_FAMILIES)
    parser.add_argument("--schedule", type=Schedule, choices=Schedule, default=Schedule.COMPLETE)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    worlds = [
        replace(world, matrix_family=options.matrix_family or world.matrix_family)
        for index in range(options.world_count)
        for world in [draw_world(options.first_seed + index)]
        if world.receiver_count <= options.max_receiver_count
    ]
    if not worlds:
        parser.error(f"no drawn world has at most {options.max_receiver_count} receivers")
    threadpool_limits(1)
    compile_fusion_kernels()
    print(
        "| Seed | Receivers | Matrices | Coverage | Amplitudes | Masts | Frames | Saturated "
        "| Saturated (reference) "
        "| Mismatches | Idle channels | Mean iterations | Max | Solver ms |"
    )
    print("|---" * 14 + "|")
    compare = partial(compare_world, frame_count=options.frame_count, schedule=options.schedule)
    counts = []
    with multiprocessing.get_context("fork").Pool(options.workers) as pool:
        for world, result in zip(worlds, pool.imap(compare, worlds), strict=True):
            cells = (
                world.seed, world.receiver_count, world.matrix_family, world.coverage,
                world.amplitudes, f"{world.mast_count} x {world.mast_width}", *result,
            )  # fmt: skip
            print("|", " | ".join(map(str, cells)), "|", flush=True)
            counts.append(result.mismatch_count)
    print(f"\n{sum(counts)} mismatches in {len(worlds)} worlds; {max(counts)} in the worst")


if __name__ == "__main__":
    main()
