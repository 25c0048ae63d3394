import numpy as np
import pytest

from benchmarks.locator import Case, score_trials
from spectrum_watch.location.geodesy import LocalPlane
from spectrum_watch.location.locator import locate_emitter


@pytest.mark.parametrize(("exponent", "max_error_km"), [(2.7, 5), (3.5, 3.2), (4.5, 2.5)])
def test_region_holds_the_truth_whatever_the_exponent(exponent, max_error_km):
    share, error_km, coverage = score_trials(Case(exponent=exponent).run_trials(100, seed=0))
    assert share > 0.95
    assert error_km < max_error_km
    assert 0.82 < coverage < 0.97


@pytest.mark.parametrize("corner", [(-18, 179), (78, 15)])
def test_accuracy_is_the_same_across_the_antimeridian_and_near_a_pole(corner):
    expected = score_trials(Case().run_trials(10, seed=0))
    assert score_trials(Case(corner=corner).run_trials(10, seed=0)) == pytest.approx(
        expected, abs=0.11
    )


def test_two_emitters_on_one_channel_have_no_position():
    estimates = {estimate for estimate, _ in Case(separation_km=90).run_trials(20, seed=0)}
    assert estimates == {"no_single_source"}


@pytest.mark.parametrize("receiver_count", [32, 800])
def test_equal_levels_everywhere_give_no_position(receiver_count):
    case = Case(receiver_count, exponent=0, shadowing_db=0)
    assert score_trials(case.run_trials(20, seed=0))[0] == 0


@pytest.mark.parametrize(
    ("sites", "expected"),
    [
        ([(0, 0), (0, 1), (1, 0)], "too_few_receivers"),
        ([(0, 0)] * 8, "geometry"),
        ([(0, longitude / 10) for longitude in range(8)], "geometry"),
    ],
)
def test_degenerate_sites_give_no_position(sites, expected):
    levels_db = -3.0 * np.arange(len(sites))
    assert locate_emitter(np.array(sites), levels_db, np.empty((0, 2))) == expected


def test_projection_preserves_the_great_circle_distance():
    plane = LocalPlane(60, 0)
    point_km = plane.project_coordinates((60, 180))
    assert point_km == pytest.approx((0, 6671.7), abs=0.1)
    assert plane.compute_coordinates(plane.project_coordinates((58, -3))) == pytest.approx((58, -3))


@pytest.mark.xfail(strict=True, reason="two close emitters give the levels of one between them")
def test_two_close_emitters_have_no_position_or_a_right_one():
    share, _, coverage = score_trials(Case(separation_km=30).run_trials(60, seed=0))
    assert share == 0 or coverage > 0.8
