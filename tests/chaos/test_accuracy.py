"""The recomputation notices a wrong channel, and one receiver in 800 counted twice."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.fusion import Fleet
from benchmarks.worlds import World, create_frames, create_matrix
from spectrum_watch.chaos.accuracy import MAX_TERM_ERROR, AccuracyChecker, compute_terms
from spectrum_watch.chaos.history import History, Roster, SavedMap
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource, Signals

RECEIVER_COUNT = 800
SIGMA = np.sqrt(RECEIVER_COUNT * 2 * 63 / 66)
SOURCE = ScenarioSource(Scenario(channel_count=256))


def fit_terms(columns, values):
    """Return one receiver's leave-one-out terms, with one least-squares fit each."""
    terms = []
    for index, column in enumerate(columns.T):
        others = np.delete(columns, index, axis=1)
        residual = values - others @ np.linalg.lstsq(others, values)[0]
        terms.append(64 * (column @ residual) ** 2 / (column @ column) / (residual @ residual))
    return np.array(terms)


def create_checker(signals, source=SOURCE):
    return AccuracyChecker(signals, source.get_active_channels)


def create_map(status, channels, terms):
    """Return frame 7's map, and each receiver's transmitted terms in standard deviations."""
    terms = 64 * (np.round(255 * np.sqrt(terms / 64)) / 255) ** 2 / SIGMA
    scores = (terms.sum(axis=0) - RECEIVER_COUNT / SIGMA).round(1).tolist()
    return SavedMap(7, status, channels, scores, ((0, RECEIVER_COUNT - 1),), {}), terms


@pytest.fixture(scope="module")
def signals():
    return SOURCE.open_signals(range(RECEIVER_COUNT))


@pytest.fixture(scope="module")
def solved_frame(signals):
    measurements = signals.get_measurements(7)
    channels = list(Reference(signals.matrices).run(measurements[None])[0].channels)
    return create_map("ok", channels, compute_terms(signals.matrices[:, :, channels], measurements))


@pytest.fixture(scope="module")
def crowded_frame():
    """Return a checker, SOMP's saturated map, its terms, and the other occupied channels."""
    source = ScenarioSource(Scenario("over-full", channel_count=512))
    signals = source.open_signals(range(RECEIVER_COUNT))
    measurements = signals.get_measurements(7)
    channels = list(Reference(signals.matrices).run(measurements[None])[0].channels)
    terms = compute_terms(signals.matrices[:, :, channels], measurements)
    others = sorted(set(source.get_active_channels(7)).difference(channels))
    return create_checker(signals, source), *create_map("saturated", channels, terms), others


def add_terms(item, terms):
    return replace(item, scores=(item.scores + terms).tolist())


def test_terms_equal_their_definition(signals):
    columns, measurements = signals.matrices[:5, :, :6], signals.get_measurements(0)[:5]
    expected = np.array(list(map(fit_terms, columns, measurements)))
    assert compute_terms(columns, measurements) == pytest.approx(expected, abs=1e-3)


def test_wrong_channels_are_a_mismatch(signals, solved_frame):
    correct_map, _ = solved_frame
    wrong_map = replace(correct_map, channels=correct_map.channels[1:])
    assert create_checker(signals).compute_match_rate([correct_map, wrong_map]) == 0.5


def test_any_receiver_counted_twice_is_noticed(signals, solved_frame):
    correct_map, terms = solved_frame
    checker = create_checker(signals)
    for receiver_id in np.argsort(terms.max(axis=1))[[0, 1, 400, -1]]:
        wrong_map = add_terms(correct_map, terms[receiver_id])
        assert checker.compute_term_error(wrong_map) > MAX_TERM_ERROR


def test_one_wrong_map_is_found_in_a_history(signals, solved_frame):
    correct_map, terms = solved_frame
    roster = Roster(frozenset(range(RECEIVER_COUNT)))
    checker, history = create_checker(signals), History(roster, 0.01, range(20), None, 0.5)
    history.add_map(correct_map)
    assert checker.find_largest_term_error(history, history.frames) < 1e-6
    history.add_map(add_terms(correct_map, terms[0]))
    assert MAX_TERM_ERROR < checker.find_largest_term_error(history, history.frames) < np.inf


def test_a_saturated_map_is_recomputed_at_the_same_tolerance(crowded_frame):
    checker, correct_map, terms, _ = crowded_frame
    assert checker.compute_term_error(correct_map) < MAX_TERM_ERROR
    for receiver_id in np.argsort(terms.max(axis=1))[[0, -1]]:
        wrong_map = add_terms(correct_map, terms[receiver_id])
        assert checker.compute_term_error(wrong_map) > MAX_TERM_ERROR


def test_a_saturated_somp_map_must_equal_the_reference(crowded_frame):
    checker, correct_map, _, others = crowded_frame
    wrong_map = replace(correct_map, channels=sorted([others[0], *correct_map.channels[1:]]))
    assert checker.compute_match_rate([correct_map, wrong_map]) == 0.5
    assert checker.compute_roster_match_rate([correct_map, wrong_map], range(RECEIVER_COUNT)) == 0.5


def test_only_a_dense_band_without_idle_channels_exempts_a_map_from_the_term_check(
    signals, solved_frame, crowded_frame
):
    sparse_map = replace(solved_frame[0], method="covariance")
    assert create_checker(signals).compute_term_error(sparse_map) > MAX_TERM_ERROR
    checker, correct_map, _, others = crowded_frame
    dense_map = replace(correct_map, method="covariance")
    assert checker.compute_term_error(dense_map) == 0
    idle_channel = min(set(range(512)).difference(dense_map.channels, others))
    assert checker.compute_term_error(replace(dense_map, channels=[idle_channel])) > MAX_TERM_ERROR


def test_other_occupied_channels_are_a_mismatch(signals, solved_frame):
    correct_map, _ = solved_frame
    channels = sorted(SOURCE.get_active_channels(7), reverse=True)
    wrong_map = replace(correct_map, status="saturated", channels=channels)
    assert len(channels) >= len(correct_map.channels)
    assert create_checker(signals).compute_match_rate([wrong_map]) == 0


def test_roster_match_notices_a_channel_that_only_excluded_receivers_show(signals, solved_frame):
    correct_map, _ = solved_frame
    mask = np.arange(RECEIVER_COUNT)[None] < 20
    result = Reference(signals.matrices).run(signals.get_measurements(7)[None], mask)[0]
    partial_map = replace(correct_map, channels=list(result.channels), contributors=((0, 19),))
    checker, maps = create_checker(signals), [correct_map, partial_map]
    assert checker.compute_match_rate(maps) == 1
    assert checker.compute_roster_match_rate(maps, range(RECEIVER_COUNT)) == 0.5


def test_terms_of_orthogonal_rows_are_recomputed_with_their_correction():
    world = World(0, 64, "cosine", wide_area_db=(20, 20), channel_count=512)
    matrices = np.array([create_matrix(world, receiver) for receiver in range(64)])
    frames, _ = create_frames(world, matrices, 1)
    result = Fleet(matrices).solve(frames[0]).occupancy
    item = SavedMap(0, "ok", list(result.channels), list(result.scores), ((0, 63),), {})
    checker = AccuracyChecker(Signals(matrices, frames.__getitem__), lambda _: None)
    assert result.channels and checker.compute_term_error(item) <= MAX_TERM_ERROR
