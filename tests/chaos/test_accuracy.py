"""The recomputation notices a wrong channel, and one receiver in 800 counted twice."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.chaos.accuracy import MAX_TERM_ERROR, AccuracyChecker, compute_terms
from spectrum_watch.chaos.history import History, SavedMap
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

RECEIVER_COUNT = 800
SIGMA = np.sqrt(RECEIVER_COUNT * 2 * 63 / 66)


def fit_terms(columns, values):
    """Return one receiver's leave-one-out terms, with one least-squares fit each."""
    terms = []
    for index, column in enumerate(columns.T):
        others = np.delete(columns, index, axis=1)
        residual = values - others @ np.linalg.lstsq(others, values)[0]
        terms.append(64 * (column @ residual) ** 2 / (column @ column) / (residual @ residual))
    return np.array(terms)


@pytest.fixture(scope="module")
def signals():
    return ScenarioSource(Scenario(channel_count=256)).open_signals(range(RECEIVER_COUNT))


@pytest.fixture(scope="module")
def solved_frame(signals):
    """Return a correct map, and each receiver's transmitted terms in standard deviations."""
    measurements = signals.get_measurements(7)
    channels = list(Reference(signals.matrices).run(measurements[None])[0].channels)
    terms = compute_terms(signals.matrices[:, :, channels], measurements)
    terms = 64 * (np.round(255 * np.sqrt(terms / 64)) / 255) ** 2 / SIGMA
    scores = (terms.sum(axis=0) - RECEIVER_COUNT / SIGMA).round(1).tolist()
    return SavedMap(7, "ok", channels, scores, ((0, RECEIVER_COUNT - 1),), {}), terms


def add_terms(item, terms):
    return replace(item, scores=(item.scores + terms).tolist())


def test_terms_equal_their_definition(signals):
    columns, measurements = signals.matrices[:5, :, :6], signals.get_measurements(0)[:5]
    expected = np.array(list(map(fit_terms, columns, measurements)))
    assert compute_terms(columns, measurements) == pytest.approx(expected, abs=1e-3)


def test_wrong_channels_are_a_mismatch(signals, solved_frame):
    correct_map, _ = solved_frame
    wrong_map = replace(correct_map, channels=correct_map.channels[1:])
    assert AccuracyChecker(signals).compute_match_rate([correct_map, wrong_map]) == 0.5


def test_any_receiver_counted_twice_is_noticed(signals, solved_frame):
    correct_map, terms = solved_frame
    checker = AccuracyChecker(signals)
    for receiver_id in np.argsort(terms.max(axis=1))[[0, 1, 400, -1]]:
        wrong_map = add_terms(correct_map, terms[receiver_id])
        assert checker.compute_term_error(wrong_map) > MAX_TERM_ERROR


def test_one_wrong_map_is_found_in_a_history(signals, solved_frame):
    correct_map, terms = solved_frame
    checker, history = AccuracyChecker(signals), History(RECEIVER_COUNT, 0.01, range(20), None, 0.5)
    history.add_map(correct_map)
    assert checker.find_largest_term_error(history, history.frames) < 1e-6
    history.add_map(add_terms(correct_map, terms[0]))
    assert MAX_TERM_ERROR < checker.find_largest_term_error(history, history.frames) < np.inf
