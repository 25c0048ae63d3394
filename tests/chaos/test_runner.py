"""A holder's re-read must include the records that were saved after the run's last frame."""

from contextlib import nullcontext
from unittest.mock import MagicMock, Mock

import numpy as np

from spectrum_watch.chaos import runner
from spectrum_watch.chaos.history import DELIVERY, History
from spectrum_watch.client.subscriber import GatewayUnavailableError


def test_reread_that_stops_before_the_recovered_maps_is_a_failure(monkeypatch):
    saved_end_frames = iter([15, 14])

    def iterate_maps(start_frame, end_frame):
        saved_end_frame = next(saved_end_frames)
        yield from (Mock(frame=frame) for frame in range(start_frame, saved_end_frame))
        if saved_end_frame < end_frame:
            raise GatewayUnavailableError("no gateway is available")

    client, testbed = Mock(iterate_maps=iterate_maps), MagicMock()
    testbed.list_nodes = lambda role: [f"{role}-0", f"{role}-1"]
    monkeypatch.setattr(runner, "connect_subscriber", lambda *_: nullcontext(client))
    monkeypatch.setattr(runner, "describe_delivery", lambda _: np.zeros((), DELIVERY).item())
    history = History(None, 0.01, range(10), None, 0.5)
    failures = runner._read_each_holder(testbed, history, end_frame=15)
    assert failures == ["re-read from holder-1 stopped before frame 14"]
