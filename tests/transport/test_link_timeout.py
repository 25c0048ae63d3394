import pytest

from spectrum_watch.protocol.machine import ProcessTimes
from spectrum_watch.transport.link_timeout import MAX_FACTOR, LinkTimeout

START = ProcessTimes(0, 0, 0)


@pytest.mark.parametrize(
    "times",
    [ProcessTimes(60, 0.01, 0.01), ProcessTimes(1, 0.2, 1), ProcessTimes(1, 0.0005, 0.02)],
    ids=["suspended", "shared core", "idle on a busy host"],
)
def test_timeout_is_the_configured_one_without_an_overload(times):
    assert LinkTimeout(2, START).compute_timeout_s(times, 0.3) == 2


@pytest.mark.parametrize(
    ("times", "round_trip_s"), [(ProcessTimes(2, 0.005, 1), 0), (ProcessTimes(2, 0, 0), 3)]
)
def test_timeout_grows_during_an_overload_only(times, round_trip_s):
    timeout = LinkTimeout(2, START)
    assert timeout.compute_timeout_s(times, round_trip_s) > 10
    assert timeout.compute_timeout_s(times._replace(monotonic_s=20), 0) == 2


def test_timeout_is_bounded():
    assert LinkTimeout(2, START).compute_timeout_s(START, 1000) == 2 * MAX_FACTOR
