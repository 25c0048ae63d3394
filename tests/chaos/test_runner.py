"""A holder's re-read must include the records that were saved after the run's last frame."""

from unittest.mock import MagicMock, Mock

import numpy as np

from spectrum_watch.chaos import runner
from spectrum_watch.chaos.history import DELIVERY, History
from spectrum_watch.client.subscriber import GatewayUnavailableError


def test_reread_that_stops_before_the_recovered_maps_is_a_failure(monkeypatch):
    saved_end_frames = iter([15, 14])

    def iterate_holder_maps(_cluster, _gateway, _holder, frames, _timeout_s):
        saved_end_frame = next(saved_end_frames)
        yield from (Mock(frame=frame) for frame in range(frames.start, saved_end_frame))
        if saved_end_frame < frames.stop:
            raise GatewayUnavailableError("no gateway is available")

    testbed = MagicMock()
    testbed.list_nodes = lambda role: [f"{role}-0", f"{role}-1"]
    monkeypatch.setattr(runner, "iterate_holder_maps", iterate_holder_maps)
    monkeypatch.setattr(runner, "describe_delivery", lambda _: np.zeros((), DELIVERY).item())
    history = History(None, 0.01, range(10), None, 0.5)
    failures = runner._read_each_holder(testbed, history, end_frame=15)
    assert failures == ["re-read from holder-1 stopped before frame 14"]
