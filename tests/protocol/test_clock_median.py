"""The median of the clocks equals that of a list with one entry per clock."""

from statistics import median_high

from hypothesis import given
from hypothesis import strategies as st

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.clock_median import ClockMedian
from spectrum_watch.protocol.fusion import ClockReading

TIMES = st.integers(0, 9)
READINGS = st.none() | st.builds(ClockReading, TIMES, st.integers(1, 4))


@given(st.none() | TIMES, st.lists(st.tuples(st.integers(0, 4), READINGS)))
def test_reading_is_the_weighted_median_after_every_change(own_time, changes):
    clocks, readings = ClockMedian(None if own_time is None else lambda: own_time), {}
    for number, reading in changes:
        peer = NodeId(Role.RECEIVER, number)
        clocks.add_reading(peer, reading, 0) if reading else clocks.remove_peer(peer)
        readings[peer] = [reading.unix_time] * reading.clock_count if reading else []
        times = [time for item in readings.values() for time in item]
        times += [] if own_time is None else [own_time]
        expected = ClockReading(median_high(times), len(times)) if times else None
        assert clocks.compute_reading(0) == expected
