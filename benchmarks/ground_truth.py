"""Judge maps against the ground truth, not the reference, in randomly drawn worlds.

    python -m benchmarks.ground_truth --first-seed 0 --world-count 2000

A world varies the matrix family, the shape, the fleet's size, deaf and noisy radios, unequal
sub-bands and the traffic's density. Its frames are solved twice: first for their detection limits,
and then with one more emitter above that limit. Prints one Markdown row per matrix family.
"""

import argparse
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet, Solution
from benchmarks.worlds import MATRIX_FAMILIES, World, create_matrix
from spectrum_watch.errors import InputError
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.recovery.matrix import prepare_matrix
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.statistics import Shape, compute_minimum_initial_roster_size

FAMILIES = (
    *MATRIX_FAMILIES,
    "overlapping-sub-band",
    "leaking-sub-band",
    "rotated-sub-band",
    "binary",
    "hadamard",
)
PROBE_MARGIN_DB = 3
"""An emitter counts if its power is this far above its own map's limit."""
_SHAPES = (16, 32), (16, 256), (32, 64), (32, 128), (32, 512), (64, 128), (64, 512), (64, 2048)


@dataclass(frozen=True)
class Conditions:
    world: World
    """Only its seed, fleet and matrices are used."""
    carrier_count: int = 0
    carrier_db: tuple[float, float] = 20, 30
    shadowing_db: float = 0.0
    occupied_fraction: float = 1.0
    """The carriers lie in this lowest part of the band."""
    deaf_fraction: float = 0.0
    noisy_fraction: float = 0.0
    """Of the radios. They have 20 dB more noise."""
    sub_band_noise_db: float = 0.0
    """The excess noise in the rows that channel 0 uses most."""
    has_impulses: bool = False
    """Whether one row of each measurement has 25 dB more noise."""
    is_scrambled: bool = False
    """Whether the channels are in a random order, and each receiver's rows are rotated."""


class Verdict(NamedTuple):
    frame_count: int
    resolved_count: int
    occupied_count: int
    listed_count: int
    idle_count: int
    """Listings of idle channels."""
    probe_count: int
    missed_count: int
    iteration_count: int


def draw_conditions(seed: int, family: str | None = None) -> Conditions:
    generator = np.random.default_rng([seed, 4])
    size, channel_count = _SHAPES[generator.integers(len(_SHAPES))]
    family = family or FAMILIES[seed % len(FAMILIES)]
    if family in ("count-sketch", "sparse"):  # Fewer columns leave rows empty or dependent.
        channel_count = max(channel_count, 16 * size)
    minimum = compute_minimum_initial_roster_size(Shape(size, channel_count))
    world = World(
        seed, max(int(generator.choice([32, 48, 100, 200])), minimum), family,
        projection_count=size, channel_count=channel_count,
    )  # fmt: skip
    fraction, low_db = float(generator.choice([1, 1, 0.75, 0.25])), generator.uniform(0, 35)
    count = round(size * generator.choice([0, 0.1, 0.2, 0.3, 0.3, 0.5, 0.7, 1, 1.5]))
    return Conditions(
        world,
        carrier_count=min(count, int(0.8 * fraction * channel_count)),
        carrier_db=(low_db, low_db + generator.choice([0, 10, 20])),
        shadowing_db=float(generator.choice([0, 8])),
        occupied_fraction=fraction,
        deaf_fraction=float(generator.choice([0, 0, 0.1, 0.25])),
        noisy_fraction=float(generator.choice([0, 0, 0.2])),
        sub_band_noise_db=float(generator.choice([0, 3, 6, 20])) * ("sub-band" in family),
        has_impulses=bool(generator.random() < 0.15),
    )


def create_matrices(world: World) -> NDArray[np.float32]:
    """Return matrices that a receiver accepts. One that it refuses is drawn again."""
    matrices: list[NDArray[np.float32]] = []
    for index in range(2 * world.receiver_count):
        with np.errstate(invalid="ignore"):
            matrix = create_matrix(world, index)
        try:
            prepare_matrix(matrix)
        except InputError:
            continue
        matrices.append(matrix)
        if len(matrices) == world.receiver_count:
            break
    return np.array(matrices)


def judge_maps(conditions: Conditions, frame_count: int) -> Verdict:
    generator = np.random.default_rng([conditions.world.seed, 5])
    matrices = create_matrices(conditions.world)
    count, _, channel_count = matrices.shape
    carriers = generator.permutation(int(conditions.occupied_fraction * channel_count))
    carriers = carriers[: conditions.carrier_count]
    is_hearing = np.arange(count) >= conditions.deaf_fraction * count

    def generate_signal(channels: NDArray[np.int64], powers_db: object) -> NDArray[np.float64]:
        amplitudes = generator.standard_normal((count, len(channels))) * is_hearing[:, None]
        amplitudes *= 10 ** (np.asarray(powers_db) / 20)
        return np.asarray(np.einsum("lmk,lk->lm", matrices[:, :, channels], amplitudes))

    powers_db = generator.uniform(*conditions.carrier_db, len(carriers))
    powers_db = generator.normal(powers_db, conditions.shadowing_db, (count, len(carriers)))
    frames = _generate_noise(conditions, matrices, generator, frame_count)
    frames += [generate_signal(carriers, powers_db) for _ in frames]
    if (solve_frames := _create_solver(conditions, matrices)) is None:
        return Verdict._make([0] * len(Verdict._fields))
    first_solutions = solve_frames(frames)
    # The channels beside a carrier and at its image are the hardest for coherent matrices.
    idle = np.setdiff1d(np.arange(channel_count), carriers)
    related = np.intersect1d(idle, [carriers + 1, channel_count - 1 - carriers])
    probes = {}
    for index, solution in enumerate(first_solutions):
        if (limit_db := solution.occupancy.detection_limit_db) is not None:
            channel = generator.choice(related if len(related) and index % 2 else idle, 1)
            probes[index] = channel.item(), limit_db + PROBE_MARGIN_DB + generator.uniform(0, 2)
            frames[index] += generate_signal(channel, probes[index][1])
    solutions = solve_frames(frames)
    occupied = set(carriers.tolist())
    verdicts = [_judge_map(item, occupied, None) for item in first_solutions]
    verdicts += [_judge_map(item, occupied, probes.get(i)) for i, item in enumerate(solutions)]
    return add_verdicts(verdicts)


def _create_solver(
    conditions: Conditions, matrices: NDArray[np.float32]
) -> Callable[[NDArray[np.float64]], list[Solution]] | None:
    """Return None if a receiver refuses its scrambled matrix."""
    if not conditions.is_scrambled:
        fleet = Fleet(matrices)
        return lambda frames: fleet.solve_stream(frames.astype(np.float32))
    generator = np.random.default_rng([conditions.world.seed, 6])
    count, size, channel_count = matrices.shape
    rotations = np.linalg.qr(generator.standard_normal((count, size, size))).Q
    order = generator.permutation(channel_count)
    fleet = Fleet((rotations @ matrices[:, :, order]).astype(np.float32))

    def solve_frames(frames: NDArray[np.float64]) -> list[Solution]:
        solutions = fleet.solve_stream((rotations @ frames[..., None])[..., 0].astype(np.float32))
        for index, item in enumerate(solutions):
            channels = tuple(order[list(item.occupancy.channels)].tolist())
            solutions[index] = replace(item, occupancy=replace(item.occupancy, channels=channels))
        return solutions

    return None if any(item.defect for item in fleet.pursuits) else solve_frames


def _generate_noise(
    conditions: Conditions,
    matrices: NDArray[np.float32],
    generator: np.random.Generator,
    frame_count: int,
) -> NDArray[np.float64]:
    count, size, channel_count = matrices.shape
    noise = generator.standard_normal((frame_count, count, size))
    noise[:, count - int(conditions.noisy_fraction * count) :] *= 10
    energies = np.mean(matrices[:, :, : max(channel_count // 16, 2)] ** 2, axis=(0, 2))
    noise[..., energies > energies.max() / 4] *= 10 ** (conditions.sub_band_noise_db / 20)
    if conditions.has_impulses:
        noise *= np.where(
            np.arange(size) == generator.integers(size, size=(frame_count, count, 1)), 18, 1
        )
    return noise


def is_resolved(result: Occupancy) -> bool:
    return not result.saturated or (result.is_covariance and not result.is_unresolved)


def _judge_map(solution: Solution, carriers: set[int], probe: tuple[int, float] | None) -> Verdict:
    result, channels = solution.occupancy, set(solution.occupancy.channels)
    is_eligible = is_missed = False
    if probe:
        channels.discard(probe[0])
        if is_resolved(result):
            assert result.detection_limit_db is not None
            is_eligible = probe[1] >= result.detection_limit_db + PROBE_MARGIN_DB
            is_missed = is_eligible and probe[0] not in result.channels
    return Verdict(
        1, is_resolved(result), len(carriers), len(channels & carriers), len(channels - carriers),
        is_eligible, is_missed, solution.iteration_count,
    )  # fmt: skip


def add_verdicts(verdicts: list[Verdict]) -> Verdict:
    return Verdict._make(np.sum(verdicts, axis=0).tolist())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--world-count", type=int, default=200)
    parser.add_argument("--frame-count", type=int, default=8)
    parser.add_argument("--matrix-family", choices=FAMILIES)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--scramble", action="store_true", help="Shuffle channels, rotate rows.")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.world_count)
    worlds = [draw_conditions(seed, options.matrix_family) for seed in seeds]
    worlds = [replace(item, is_scrambled=options.scramble) for item in worlds]
    threadpool_limits(1)
    compile_fusion_kernels()
    by_family = defaultdict(list)
    judge = partial(judge_maps, frame_count=options.frame_count)
    with multiprocessing.get_context("fork").Pool(options.workers) as pool:
        for conditions, verdict in zip(worlds, pool.imap(judge, worlds), strict=True):
            by_family[conditions.world.matrix_family].append(verdict)
            if verdict.idle_count or verdict.missed_count > 1:
                print(conditions, verdict, flush=True)
    print(
        "| Matrices | Accepted worlds | Resolved maps | Carriers listed | Idle listings "
        "| Emitters missed | Mean iterations |\n" + "|---" * 7 + "|"
    )
    for family, verdicts in by_family.items():
        total, accepted_count = add_verdicts(verdicts), sum(map(any, verdicts))
        print(
            f"| {family} | {accepted_count} of {len(verdicts)} "
            f"| {total.resolved_count / max(total.frame_count, 1):.0%} "
            f"| {total.listed_count / max(total.occupied_count, 1):.0%} | {total.idle_count} "
            f"| {total.missed_count} of {total.probe_count} "
            f"| {total.iteration_count / max(total.frame_count, 1):.1f} |"
        )


if __name__ == "__main__":
    main()
