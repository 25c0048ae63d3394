"""Simulated radios keep real time, after a clock step and on a busy machine."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from spectrum_watch.cluster.nodes import NICENESS
from spectrum_watch.configuration import Band
from spectrum_watch.simulation import radios
from tests.live_cluster import LiveCluster


@pytest.mark.parametrize(
    ("frame_count", "elapsed_s", "expected_frame"),
    [
        (radios.UNBOUNDED_FRAME_COUNT, 0, 360_100),
        (radios.UNBOUNDED_FRAME_COUNT, 3600, 101),  # The process was merely paused.
        (10, 0, 101),
    ],
)
def test_only_an_unbounded_run_follows_a_clock_step(
    monkeypatch, frame_count, elapsed_s, expected_frame
):
    clock = SimpleNamespace(time=lambda: 1, monotonic=lambda: 0)
    monkeypatch.setattr(radios, "time", clock)
    frames = radios.iterate_frames(Band(), range(100, 100 + frame_count))
    assert next(frames) == 100
    clock.time, clock.monotonic = lambda: 3601, lambda: elapsed_s
    assert [next(frames), next(frames)] == [expected_frame, expected_frame + 1]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may raise a priority")
def test_radios_precede_their_receivers(tmp_path):
    with LiveCluster(tmp_path / "cluster") as live:
        pid = live.radios.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        assert children
        limit = os.nice(0) + min(NICENESS.values())
        assert all(os.getpriority(os.PRIO_PROCESS, int(child)) <= limit for child in children)
