"""Frames that break a premise of the verifier's floors: repeated columns, and no noise."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fusion import Fleet
from benchmarks.worlds import World, compare_world
from spectrum_watch.recovery.iteration import create_criterion
from spectrum_watch.recovery.kernels.votes import compute_own_floors
from spectrum_watch.recovery.query import MAX_COARSE_CODE, REPORT_SCAN, Query, State
from spectrum_watch.recovery.statistics import Shape
from tests.recovery.support import Band, create_matrices
from tests.recovery.test_coherent_matrices import count_mismatches

SCAN = Query((), (), (State(0, REPORT_SCAN),), 512, 2)
LOCAL_EMITTER = World(
    1, 100, "count-sketch", wide_area_count=0, mast_count=1, mast_width=1, mast_db=(40, 40),
    near_count=4, hop_period=1, channel_count=1024,
)  # fmt: skip


def test_local_emitter_is_listed_with_one_entry_per_column():
    assert compare_world(LOCAL_EMITTER, 8).mismatch_count == 0


def test_strong_carrier_is_listed_with_8_rows_of_signs():
    """Such a matrix has only 128 distinct columns, apart from their signs."""
    band = Band(32, 8, 2048, "signs")
    frame, channels = band.create_frame(0, 1, (50, 50))
    assert band.fleet.solve(frame).occupancy.channels == channels


def test_local_step_keeps_the_proposals_of_the_removed_columns_copies():
    matrices = create_matrices(1, 64, 1024)
    matrices[0, :, [500, 900]] = -matrices[0, :, 10]
    noise = np.random.default_rng(0).standard_normal(64, np.float32)
    measurement = 100 * matrices[0, :, 10] + noise
    votes = Fleet(matrices).collect(SCAN, {0: measurement.tobytes()}).votes
    assert votes[10] == votes[500] == votes[900] > 50


def test_local_step_that_leaves_no_residual_keeps_the_other_proposals():
    matrices = create_matrices(1, 64, 1024)
    measurements = {0: matrices[0, :, 10].tobytes()}
    one, three = (Fleet(matrices, count).collect(SCAN, measurements).votes for count in (1, 3))
    assert np.array_equal(one, three)


def test_noiseless_groups_of_receivers_match_the_reference():
    """Each of four groups hears four channels. Its terms are 0 once those are fitted."""
    matrices, generator = create_matrices(100, 32, 400), np.random.default_rng(0)
    gains = (np.arange(100)[:, None] % 4 == np.arange(16) % 4) * np.geomspace(1, 10, 16)
    amplitudes = gains * generator.standard_normal((60, 100, 16))
    frames = np.einsum("lmk,flk->flm", matrices[:, :, ::25], amplitudes).astype(np.float32)
    assert count_mismatches(matrices, frames) == 0


@pytest.mark.parametrize("term", [2, 10, 40])
def test_8_bit_term_that_equals_the_winners_is_not_ruled_out(term):
    criterion = create_criterion(Shape(64, 512), 250)
    terms = term * np.random.default_rng(0).uniform(0.5, 1.5, (500, 250))
    terms *= term / terms.mean(axis=1, keepdims=True)
    rounded = 64 * (np.rint(np.sqrt(terms / 64) * MAX_COARSE_CODE) / MAX_COARSE_CODE) ** 2
    floor, _ = compute_own_floors(criterion, b"", np.zeros(1, np.bool_), float(term), 4.0)
    assert rounded.mean(axis=1).min() >= floor


@pytest.mark.parametrize("weak_count, weak_db", [(2, -101), (5, -104)])
def test_carriers_at_the_residual_floor_match_the_reference(weak_count, weak_db):
    """A fit is exact without some of the weak carriers, and their order decides which."""
    matrices, generator = create_matrices(32, 64, 512), np.random.default_rng(0)
    matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
    gains = np.r_[np.ones(16), np.full(weak_count, 4 * 10 ** (weak_db / 20))]
    amplitudes = gains * generator.choice([-1, 1], (40, 32, len(gains)))
    frames = np.einsum("lmk,flk->flm", matrices[:, :, : 20 * len(gains) : 20], amplitudes)
    assert count_mismatches(matrices, frames.astype(np.float32)) == 0


@pytest.mark.parametrize("hop_period", [1, 50])
def test_noise_at_the_residual_floor_takes_at_most_one_more_iteration(hop_period):
    """The noise is 102 dB under the total of the 20 carriers, and 60 dB in the control."""
    world = World(0, 100, wide_area_count=20, hop_period=hop_period, channel_count=1024)
    control, at_floor = (
        compare_world(replace(world, wide_area_db=(db, db)), 8).mean_iteration_count
        for db in (65, 107)
    )
    assert at_floor <= control + 1
