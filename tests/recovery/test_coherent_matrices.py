"""The match, the status and the cost of frames whose matrices have correlated columns."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fusion import Fleet
from benchmarks.worlds import World, compare_world, create_frames, create_matrix
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.reference import Reference
from tests.recovery.support import list_flags_after_quiet_band

CARRIERS = World(
    0, 100, amplitudes="constant", wide_area_count=0, mast_count=4, mast_db=(1, 1), near_count=100
)
"""Four carriers of five channels, at a level where SOMP stops inside a carrier."""


def create_matrices(world):
    return np.array([create_matrix(world, index) for index in range(world.receiver_count)])


def count_unsaturated_frames(world, matrices, frame_count):
    solutions = Fleet(matrices).solve_stream(create_frames(world, matrices, frame_count)[0])
    return sum(not solution.occupancy.saturated for solution in solutions)


def add_leakage(matrices, distance):
    matrices += 0.15 * (np.roll(matrices, distance, axis=2) + np.roll(matrices, -distance, axis=2))


def count_mismatches(matrices, frames):
    expected = Reference(matrices, thread_count=1).run(frames)
    pairs = zip(Fleet(matrices).solve_stream(frames), expected, strict=True)
    return sum(solution.occupancy.channels != result.channels for solution, result in pairs)


@pytest.mark.parametrize(("distance", "is_shuffled"), [(1, False), (8, False), (8, True)])
def test_weak_leakage_matches_the_reference(distance, is_shuffled):
    """`distance` is also the carriers' spacing. Shuffled channels leak at no common distance."""
    world = replace(CARRIERS, mast_spacing=distance)
    matrices = create_matrices(world)
    add_leakage(matrices, distance)
    frames, _ = create_frames(world, matrices, 20)
    if is_shuffled:
        matrices = matrices[:, :, np.random.default_rng(0).permutation(world.channel_count)]
    assert count_mismatches(matrices, frames) == 0


def test_weak_channel_that_wins_by_leakage_matches_the_reference():
    """Channel 140 wins SOMP's first step, and looks idle once 100 and 180 are fitted."""
    matrices = create_matrices(replace(CARRIERS, channel_count=1024))
    add_leakage(matrices, 40)
    noise = np.random.default_rng(0).standard_normal((20, *matrices.shape[:2]), np.float32)
    frames = noise + matrices[:, :, [100, 140, 180]] @ np.array([1.2, 0.6, 1.2], np.float32)
    assert count_mismatches(matrices, frames) == 0


@pytest.mark.parametrize("family", ["filtered", "mirrored", "sparse"])
def test_band_of_100_channels_is_saturated(family):
    world = World(3, matrix_family=family, wide_area_count=100, wide_area_db=(10, 60))
    assert count_unsaturated_frames(world, create_matrices(world), 8) == 0


def create_two_entry_matrices(world):
    matrices = create_matrices(world)
    mask = np.broadcast_to(np.arange(64)[:, None] < 2, matrices.shape)
    matrices *= np.random.default_rng(0).permuted(mask, axis=1)
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    return matrices


def test_band_of_150_channels_is_saturated_with_two_entries_per_column():
    world = World(3, wide_area_count=150, wide_area_db=(10, 60))
    assert count_unsaturated_frames(world, create_two_entry_matrices(world), 40) == 0


def test_band_of_30_channels_is_ok_with_two_entries_per_column():
    """In these frames, the votes of idle channels imply terms that would explain the residual."""
    world = World(3, wide_area_count=30, wide_area_db=(20, 30), hop_period=3)
    matrices = create_two_entry_matrices(world)
    fleet, frames = Fleet(matrices), create_frames(world, matrices, 91)[0][[52, 87, 90]]
    assert not any(fleet.solve(frame).occupancy.saturated for frame in frames)


def test_150_equal_channels_are_saturated_with_two_entries_per_column_and_32_receivers():
    world = World(3, 32, wide_area_count=150, wide_area_db=(20, 20), hop_period=3)
    assert all(list_flags_after_quiet_band(world, create_two_entry_matrices(world), 20))


def test_empty_band_with_sub_band_matrices_is_not_saturated():
    world = World(0, matrix_family="sub-band", wide_area_count=1, wide_area_db=(-200, -200))
    assert compare_world(world, 10).saturated_count == 0


def test_iteration_count_fits_a_frame_period():
    """An iteration takes about 1 ms of the coordinator, and a frame period is 10 ms."""
    world = World(
        9, matrix_family="sub-band", wide_area_count=5, mast_count=3, mast_db=(20, 30),
        near_count=20, hop_period=1,
    )  # fmt: skip
    assert compare_world(world, 8).mean_iteration_count <= 10
    matrices = create_matrices(world)
    solutions = Fleet(matrices).solve_stream(create_frames(world, matrices, 8)[0])
    assert sum(len(item.occupancy.channels) for item in solutions) >= 30  # Empty maps are fast.


@pytest.mark.parametrize("family", ["filtered", "sparse"])
def test_unchanged_band_needs_under_three_iterations(family):
    world = World(
        0, 100, family, wide_area_count=20, wide_area_db=(10, 30), hop_period=1000,
        channel_count=1024,
    )  # fmt: skip
    result = compare_world(world, 40)
    assert result.mismatch_count == 0
    assert result.mean_iteration_count < 3


def test_one_sketch_per_candidate_detects_two_sub_bands():
    """At 1,672 channels, the first sketch's signs cancel within each half of the band."""
    fleet = Fleet(create_matrices(World(2, 100, "sub-band", channel_count=1672)))
    query = Query(tuple(range(0, 1672, 80)), sketch_count=1)
    total = fleet.collect(query, dict.fromkeys(range(100), np.ones(64, "<f4").tobytes()))
    assert Iteration(query, total).decode_evidence(fleet.shape).is_coherent


def create_low_rank_matrices(world, rank, weight):
    generator, count = np.random.default_rng(0), world.receiver_count
    shared = generator.standard_normal((rank, world.channel_count), np.float32)
    shape = count, world.projection_count
    matrices = generator.standard_normal((*shape, world.channel_count), np.float32)
    return matrices + weight * generator.standard_normal((*shape, rank), np.float32) @ shared


@pytest.mark.parametrize(
    ("receiver_count", "projection_count", "rank", "weight"),
    [(32, 24, 2, 1.7), (100, 16, 1, 2.5), (100, 24, 3, 0.8), (100, 32, 3, 1.2)],
)
def test_only_crowded_band_is_saturated_if_small_matrices_share_a_low_rank_part(
    receiver_count, projection_count, rank, weight
):
    world = World(
        0, receiver_count, wide_area_db=(-200, -200), projection_count=projection_count,
        channel_count=2048,
    )  # fmt: skip
    matrices = create_low_rank_matrices(world, rank, weight)
    assert count_unsaturated_frames(world, matrices, 10) == 10
    crowded = replace(world, wide_area_count=3 * projection_count // 2, wide_area_db=(20, 20))
    assert count_unsaturated_frames(crowded, matrices, 10) == 0
