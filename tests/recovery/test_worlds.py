"""Differential tests against the reference, in worlds unlike the simulator's scenarios."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fusion import Fleet, Schedule, encode_measurements
from benchmarks.worlds import (
    MATRIX_FAMILIES,
    World,
    compare_world,
    create_frames,
    create_matrix,
    draw_world,
)
from spectrum_watch.recovery import planner
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.methods import is_overfull
from spectrum_watch.recovery.query import (
    MAX_SKETCH_COUNT,
    REPORT_MEMBERS,
    REPORT_UNORDERED,
    Query,
    State,
)
from spectrum_watch.recovery.verifier import is_coherent

HOPPING = World(0, wide_area_count=20, wide_area_db=(20, 30), hop_period=1)
COHERENT_FAMILIES = {
    "count-sketch", "sparse", "sub-band", "shuffled-sub-band", "filtered", "mirrored",
}  # fmt: skip


def test_two_masts_with_sharp_coverage():
    assert compare_world(World(0, mast_count=2, mast_spacing=3), 40).mismatch_count == 0


def test_carrier_that_does_not_fade():
    world = World(
        0, amplitudes="random-sign", wide_area_db=(30, 30), mast_count=1, mast_width=10,
        mast_db=(15, 15), near_count=19,
    )  # fmt: skip
    assert compare_world(world, 40).mismatch_count == 0


@pytest.mark.parametrize("family", ["count-sketch", "filtered"])
def test_correlated_columns_do_not_make_a_band_overfull(family):
    result = compare_world(replace(HOPPING, matrix_family=family), 15)
    assert (result.mismatch_count, result.saturated_count) == (0, 0)


@pytest.mark.parametrize("has_random_signs", [False, True])
def test_leakage_too_weak_for_the_sketches_does_not_make_a_band_overfull(has_random_signs):
    """The 20 channels' neighbours stand out until those are fitted."""
    world = World(
        2, 300, "filtered", wide_area_count=0, mast_count=20, mast_width=1, mast_spacing=4,
        near_count=300, channel_count=1024,
    )  # fmt: skip
    matrices = np.array([create_matrix(world, receiver) for receiver in range(300)])
    (frame,), (occupied,) = create_frames(world, matrices, 1)
    if has_random_signs:  # They change no term, and hide the leakage from the signed correlations.
        matrices *= np.random.default_rng(0).choice((-1, 1), (300, 1, 1024))
    neighbours = tuple((channel + offset) % 1024 for channel in occupied for offset in (-1, 1))
    states = tuple(
        State(2**20 - 1 & ~(1 << index), REPORT_UNORDERED | REPORT_MEMBERS) for index in range(21)
    )
    fleet, query = Fleet(matrices), Query(tuple(occupied), neighbours, states)
    iterations = [Iteration(query, fleet.collect(query, encode_measurements(frame)))] * 2
    assert is_coherent(fleet.shape, iterations) != has_random_signs
    assert not is_overfull(fleet.shape, iterations)


def test_idle_channel_that_wins_only_in_an_early_state():
    """Between two carriers in phase, overlapping filters give it the best score."""
    world = World(
        1, matrix_family="filtered", amplitudes="constant", wide_area_count=3, mast_count=1,
        mast_width=2, mast_spacing=2, near_count=48,
    )  # fmt: skip
    assert compare_world(world, 15).mismatch_count == 0


@pytest.mark.parametrize(("seed", "family"), list(enumerate(MATRIX_FAMILIES, 1000)))
def test_random_world(seed, family):
    world = draw_world(seed)
    near_count = round(world.near_count * (40 / world.receiver_count) ** 0.4)
    world = replace(
        world, receiver_count=40, near_count=min(near_count, 30), channel_count=1024,
        matrix_family=family,
    )  # fmt: skip
    assert compare_world(world, 12, list(Schedule)[seed % 3]).mismatch_count == 0


@pytest.mark.parametrize("family", MATRIX_FAMILIES)
def test_sketches_detect_coherent_matrices(family):
    world = World(0, matrix_family=family, channel_count=1024)
    fleet = Fleet([create_matrix(world, receiver) for receiver in range(20)])
    query = Query(tuple(range(25, 1000, 50)), sketch_count=MAX_SKETCH_COUNT)
    total = fleet.collect(query, dict.fromkeys(range(20), np.ones(64, "<f4").tobytes()))
    evidence = Iteration(query, total).decode_evidence(fleet.shape)
    assert evidence.is_coherent == (family in COHERENT_FAMILIES)


@pytest.mark.parametrize(("family", "count"), [("gaussian", 5), ("gaussian", 12), ("sub-band", 5)])
def test_search_ends_verified_without_any_useful_plan(monkeypatch, family, count):
    """Every planned query loses its states, so only elimination makes progress."""
    build_query = planner._build_query
    monkeypatch.setattr(planner, "_build_query", lambda *a: replace(build_query(*a), states=()))
    world = World(
        2, 200, family, wide_area_count=count, wide_area_db=(20, 60), hop_period=1,
        projection_count=16, channel_count=700,
    )  # fmt: skip
    result = compare_world(world, 4)
    assert result.mismatch_count == 0
    assert count < result.max_iteration_count < 100


def test_equal_columns_tie_to_the_lowest_channel():
    world = World(0, 32, wide_area_count=1, projection_count=16, channel_count=128)
    matrices = np.array([create_matrix(world, r) for r in range(32)])
    frames, ((channel,),) = create_frames(replace(world, wide_area_db=(30, 30)), matrices, 1)
    matrices[:, :, channel % 64] = matrices[:, :, channel % 64 + 64] = matrices[
        :, :, channel
    ].copy()
    assert Fleet(matrices).solve(frames[0]).occupancy.channels == (channel % 64,)


def test_aliased_band_lists_nothing_and_calls_nothing_idle():
    """Every column occurs twice, so no emitter can be assigned to one channel."""
    world = World(0, 32, wide_area_count=1, projection_count=16, channel_count=128)
    matrices = np.array([np.tile(create_matrix(world, r)[:, :64], 2) for r in range(32)])
    frames, _ = create_frames(replace(world, wide_area_db=(30, 30)), matrices, 1)
    result = Fleet(matrices).solve(frames[0]).occupancy
    assert (result.channels, result.saturated, result.detection_limit_db) == ((), True, None)
