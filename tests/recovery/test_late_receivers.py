"""Receivers that miss every deadline cost a hard frame few iterations."""

import numpy as np
import pytest

from benchmarks.fusion import encode_measurements
from spectrum_watch.recovery.planner import Policy
from tests.recovery.test_fusion import run_iterations


@pytest.mark.parametrize("is_round_trip_costly", [False, True])
def test_frame_verifies_if_awaited_receivers_miss_every_deadline(large_band, is_round_trip_costly):
    frames = np.array([large_band.create_co_sited_frame(seed) for seed in range(25)])
    is_timely = np.arange(300) % 6 > 0
    expected = large_band.reference.run(frames, np.tile(is_timely, (len(frames), 1)))
    policy = Policy(300, is_round_trip_costly)
    for frame, result in zip(frames, expected, strict=True):
        timely = {r: data for r, data in encode_measurements(frame).items() if is_timely[r]}

        def collect(query, _, measurements=timely):
            return large_band.fleet.collect(query, measurements)

        occupancy, iterations = run_iterations(large_band.shape, policy, collect)
        assert occupancy.channels == result.channels
        assert len(iterations) <= 8
