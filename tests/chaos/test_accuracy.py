"""The recomputation notices a wrong channel, and one receiver in 800 counted twice."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.chaos.accuracy import MAX_SCORE_ERROR, AccuracyChecker, compute_scores
from spectrum_watch.chaos.history import History, SavedMap
from spectrum_watch.recovery.reference import run_reference
from spectrum_watch.simulation.scenarios import Scenario
from spectrum_watch.simulation.sources import ScenarioSource

RECEIVER_COUNT = 800
VARIANCE = 2 * 63 / 66


def compute_terms(columns, values):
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
def correct_map(signals):
    measurements = signals.get_measurements(7)
    channels = list(run_reference(signals.matrices, measurements[None])[0].channels)
    scores = compute_scores(signals.matrices[:, :, channels], measurements).round(1).tolist()
    return SavedMap(7, "ok", channels, scores, ((0, RECEIVER_COUNT - 1),), {})


def test_scores_equal_their_definition(signals):
    columns, measurements = signals.matrices[:5, :, :6], signals.get_measurements(0)[:5]
    totals = sum(map(compute_terms, columns, measurements))
    expected = (totals - 5) / np.sqrt(5 * VARIANCE)
    assert compute_scores(columns, measurements) == pytest.approx(expected, abs=1e-4)


def test_wrong_channels_are_a_mismatch(signals, correct_map):
    wrong_map = replace(correct_map, channels=correct_map.channels[1:])
    assert AccuracyChecker(signals).compute_match_rate([correct_map, wrong_map]) == 0.5


@pytest.mark.parametrize("receiver_id", [0, 400, 799])
def test_receiver_counted_twice(signals, correct_map, receiver_id):
    terms = compute_terms(
        signals.matrices[receiver_id][:, correct_map.channels],
        signals.get_measurements(7)[receiver_id],
    )
    scores = correct_map.scores + terms / np.sqrt(RECEIVER_COUNT * VARIANCE)
    checker, history = AccuracyChecker(signals), History(RECEIVER_COUNT, 0.01, range(20), None)
    history.add_map(correct_map)
    assert checker.find_largest_score_error(history, history.frames) < MAX_SCORE_ERROR
    history.add_map(replace(correct_map, scores=scores.tolist()))
    assert MAX_SCORE_ERROR < checker.find_largest_score_error(history, history.frames) < np.inf
