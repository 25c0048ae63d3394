"""The third query that is planned from the earliest second answers."""

import pytest

from benchmarks.fusion import encode_measurements
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.planner import (
    Policy,
    get_preview_fraction,
    plan_first_query,
    plan_query,
)
from spectrum_watch.recovery.preview import choose_preview_fraction, is_query_refuted
from spectrum_watch.recovery.verifier import verify_frame
from tests.recovery.support import Band

RECEIVER_COUNT = 200
POLICY = Policy(RECEIVER_COUNT, is_round_trip_costly=True)


@pytest.fixture(scope="module")
def band():
    return Band(RECEIVER_COUNT, 64, 512)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("has_hidden_channel", [False, True])
def test_preview_refutes_only_a_query_that_lacks_a_channel(band, seed, has_hidden_channel):
    """The first query is answered without the hidden channel, so that no vote shows it."""
    fleet, shape = band.fleet, band.shape
    recent = [fleet.solve(band.create_frame(100 + seed, 10)[0]).occupancy]
    first_frame, channels = band.create_frame(seed, 10)
    extra, extra_channels = band.create_frame(50 + seed, 1, (12, 12), noise=0)
    measurements = encode_measurements(first_frame + extra * has_hidden_channel)
    query = plan_first_query(shape, recent, POLICY)
    iterations = [Iteration(query, fleet.collect(query, encode_measurements(first_frame)))]
    query = plan_query(shape, iterations, POLICY)
    earliest = dict(
        list(measurements.items())[: round(get_preview_fraction(query) * RECEIVER_COUNT)]
    )
    preview = Iteration(query, fleet.collect(query, earliest))
    assert is_query_refuted(shape, preview, RECEIVER_COUNT) == has_hidden_channel
    iterations.append(Iteration(query, fleet.collect(query, measurements)))
    if has_hidden_channel:
        query = plan_query(shape, [iterations[0], preview], POLICY)
        assert get_preview_fraction(query) is None
        iterations.append(Iteration(query, fleet.collect(query, measurements)))
        channels = tuple(sorted(channels + extra_channels))
    assert verify_frame(shape, iterations).channels == channels


def test_weaker_recent_channels_need_more_answers_and_marginal_ones_all():
    assert choose_preview_fraction(100) < choose_preview_fraction(15) < 1
    assert choose_preview_fraction(9) is choose_preview_fraction(0) is None
