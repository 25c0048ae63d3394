import msgspec
import numpy as np
import pytest

from benchmarks.locator import Case, score_trials
from spectrum_watch.cli.location import format_origin
from spectrum_watch.formats.origins import Measured, describe_origin
from spectrum_watch.formats.sites import Site
from spectrum_watch.location.geodesy import LocalPlane
from spectrum_watch.location.locator import locate_emitter
from spectrum_watch.protocol.levels import CODES_PER_DB, Segment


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


def test_position_of_two_close_emitters_says_that_it_assumes_one():
    """30 km apart, they give the levels of one emitter between them."""
    points = [(latitude / 6, longitude / 6) for latitude in range(8) for longitude in range(8)]
    sites, generator = [Site(*point, "", True) for point in points], np.random.default_rng(0)
    origins = []
    for _ in range(10):
        powers = sum(
            np.hypot(*LocalPlane(0.6, longitude).project_coordinates(points).T) ** -3.5
            * 10 ** generator.normal(0, 0.8, len(points))
            for longitude in (0.45, 0.72)
        )
        codes = np.round(CODES_PER_DB * 10 * np.log10(powers)).astype(int).tolist()
        strongest = sorted(zip(codes, range(len(codes)), strict=True), reverse=True)[:16]
        origins.append(
            describe_origin(sites, [Measured(Segment(5, 0, 99, 50, strongest), b"\xff" * 8)])
        )
    located = [origin for origin in origins if origin.position]
    assert located
    for origin in located:
        assert msgspec.to_builtins(origin)["position"]["assumes_single_emitter"]
        assert "if one emitter" in format_origin(origin)
