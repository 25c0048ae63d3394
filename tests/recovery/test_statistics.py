import numpy as np
import pytest
from scipy.stats import gamma

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.crowding import measure_spread
from spectrum_watch.recovery.statistics import (
    MAX_SINGLE_RECEIVER_PROBABILITY,
    Shape,
    compute_minimum_initial_roster_size,
    compute_threshold,
    get_minimum_roster_size,
)
from tests.recovery.support import compute_scores


@pytest.mark.parametrize("contributor_count", [20, 800, 4000])
def test_threshold_is_the_gamma_quantile(contributor_count):
    variance = 2 * 63 / 66
    expected = gamma.isf(1e-9 / 4096, contributor_count / variance, scale=variance)
    assert compute_threshold(Shape(64, 4096), contributor_count) == pytest.approx(expected)


def test_idle_scores_follow_the_null_law(large_band):
    frame, _ = large_band.create_frame(0, 0)
    scores = compute_scores(large_band.matrices, frame, ())
    assert scores.mean() == pytest.approx(300, rel=0.01)
    assert scores.var() == pytest.approx(300 * large_band.shape.term_variance, rel=0.15)


@pytest.mark.parametrize("shape", [Shape(32, 256), Shape(64, 4096), Shape(256, 32768)])
def test_one_receiver_cannot_pass_the_threshold_of_the_minimum_roster(shape):
    count = int(np.ceil(0.6 * get_minimum_roster_size(shape)))
    assert shape.projection_count + count - 1 < compute_threshold(shape, count)


def test_minimum_roster_of_the_default_shape():
    assert get_minimum_roster_size(Shape(64, 4096)) == 32
    assert compute_minimum_initial_roster_size(Shape(64, 256)) == 32


@pytest.mark.parametrize("size", [64, 96, 128])
def test_one_receiver_rarely_passes_the_threshold_of_a_new_roster(size):
    shape = Shape(size, 4096)
    count = int(np.ceil(0.6 * compute_minimum_initial_roster_size(shape)))
    others = size * np.random.default_rng(0).beta(0.5, (size - 1) / 2, (10_000, count - 1))
    rate = np.mean(size + others.sum(axis=1) >= compute_threshold(shape, count))
    assert rate < 1.2 * MAX_SINGLE_RECEIVER_PROBABILITY


@pytest.mark.parametrize("sizes", [(7, 100), (257, 1000), (64, 64), (64, 32769)])
def test_unsupported_shape_is_refused(sizes):
    with pytest.raises(InputError, match="_count is"):
        Shape(*sizes)


def test_crowding_separates_many_weak_channels_from_a_few():
    deviations = np.random.default_rng(0).standard_normal(4096)
    deviations[:10] += 7
    assert measure_spread(deviations).crowding < 0.5
    deviations[:400] += 2.5
    assert measure_spread(deviations).crowding > 1


def test_crowding_finds_adjacent_channels_too_weak_to_widen_the_distribution():
    generator = np.random.default_rng(0)
    for start in (0, 1000, 3696):
        deviations = generator.standard_normal(4096)
        deviations[2000:2012] += 7
        assert measure_spread(deviations).crowding < 0.5
        deviations[start : start + 400] += 0.6
        assert measure_spread(deviations).crowding > 1
