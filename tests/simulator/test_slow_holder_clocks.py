"""The holders start with clocks that are behind, while acknowledged frames await their maps."""

import pytest

from spectrum_watch.configuration import Role
from tests.simulator.test_time_labels import Outage


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_acknowledged_frames_get_their_maps(is_power_loss):
    outage = Outage()
    outage.restart_receivers(outage.receivers, is_power_loss=is_power_loss)
    first_frame = outage.get_frame()
    outage.world.run_for(4)
    frames = range(first_frame, outage.get_frame() - 10)
    outage.restart_receivers(outage.receivers, is_power_loss=False)
    holders = outage.cluster.list_processes(Role.HOLDER)
    for process in holders:
        process.clock_step_s = -5
    outage.cluster.start_processes()
    outage.world.run_for(8)
    for process in holders:
        process.clock_step_s = 0
    assert outage.finish().keys() >= set(frames)
