"""The status of frames whose matrices share sub-bands, which needs an audit."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fusion import Fleet, Schedule, encode_measurements
from benchmarks.worlds import World, compare_world, create_frames
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.planner import Policy, plan_first_query, plan_query
from spectrum_watch.recovery.verifier import verify_frame
from tests.recovery.test_coherent_matrices import create_matrices

WORLD = World(0, matrix_family="sub-band", wide_area_db=(15, 25), hop_period=2)
"""Eight sub-bands of 512 channels."""


@pytest.fixture(scope="module")
def matrices():
    return create_matrices(WORLD)


def list_saturated_flags(matrices, frames):
    return [item.occupancy.saturated for item in Fleet(matrices).solve_stream(frames)]


@pytest.mark.parametrize("schedule", Schedule)
@pytest.mark.parametrize(
    ("family", "receiver_count"), [("sub-band", 48), ("sub-band", 150), ("shuffled-sub-band", 150)]
)
def test_band_of_12_channels_is_ok_and_equals_the_reference(family, receiver_count, schedule):
    world = replace(WORLD, matrix_family=family, receiver_count=receiver_count, wide_area_count=12)
    result = compare_world(world, 4, schedule)
    assert (result.saturated_count, result.mismatch_count) == (0, 0)


def test_empty_band_is_ok_with_128_projections():
    world = replace(WORLD, projection_count=128, wide_area_count=1, wide_area_db=(-200, -200))
    assert compare_world(world, 6).saturated_count == 0


@pytest.mark.parametrize("levels_db", [(20, 20), (10, 60)])
def test_band_of_150_channels_is_saturated(matrices, levels_db):
    world = replace(WORLD, wide_area_count=150, wide_area_db=levels_db)
    assert all(list_saturated_flags(matrices, create_frames(world, matrices, 14)[0])[7:])


def test_sub_band_with_more_channels_than_rows_is_saturated(matrices):
    generator = np.random.default_rng(0)
    amplitudes = 10 * generator.standard_normal((3, 48, 12))
    frames = np.einsum("lmk,flk->flm", matrices[:, :, 600:612], amplitudes)
    frames += generator.standard_normal(frames.shape)
    assert all(list_saturated_flags(matrices, frames.astype(np.float32)))


def test_audit_by_other_contributors_does_not_end_a_frame(matrices):
    fleet, policy = Fleet(matrices), Policy(48, False)
    measurements = encode_measurements(create_frames(WORLD, matrices, 1)[0][0])
    iterations, query = [], plan_first_query(fleet.shape, [], policy)
    while not query.is_audit:
        iterations.append(Iteration(query, fleet.collect(query, measurements)))
        assert verify_frame(fleet.shape, iterations) is None
        query = plan_query(fleet.shape, iterations, policy)
    complete = Iteration(query, fleet.collect(query, measurements))
    del measurements[0]
    partial = Iteration(query, fleet.collect(query, measurements))
    assert verify_frame(fleet.shape, [*iterations, complete])
    assert verify_frame(fleet.shape, [*iterations, partial]) is None
    assert not plan_query(fleet.shape, [*iterations, partial], policy).is_audit
