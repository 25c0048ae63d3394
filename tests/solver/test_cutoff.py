"""A frame that is slower than usual ends on time without the slowest links, unless many are."""

import numpy as np

from spectrum_watch.configuration import Band, Timing
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.recovery.methods import FrameSearch
from tests.coordinator.scripted_fleet import ACTIVE_CHANNEL, ScriptedCluster

BAND = Band(channel_count=128, projection_count=16, frame_period_ms=10)
SLOW_IDS = range(36, 40)


def run_with_stalls(interval_s, stall_count):
    """Return the latencies, shares of the fleet and records, while the slowest links stall."""
    cluster = ScriptedCluster(timing=Timing(), band=BAND)
    cluster.get_channel = lambda frame: ACTIVE_CHANNEL + frame % 2
    delays_s = {number: 0.05 if number in SLOW_IDS else 0.02 for number in range(40)}
    cluster.delays_s = delays_s
    cluster.run_for(3)
    start = len(cluster.observer.records)
    for _ in range(stall_count):
        cluster.delays_s = delays_s | dict.fromkeys(SLOW_IDS, 1.0)
        cluster.run_for(0.05)
        cluster.delays_s = delays_s
        cluster.run_for(interval_s)
    records = cluster.observer.records[start:]
    assert all(record.channels == (cluster.get_channel(record.frame),) for record in records)
    shares = [convert_to_bitmap(record.contributors).bit_count() / 40 for record in records]
    latencies_s = [cluster.get_latency_s(record) for record in records]
    return np.array(latencies_s), np.array(shares), records


def test_rare_stall_of_the_slowest_links_delays_no_map():
    latencies_s, shares, _ = run_with_stalls(1, 3)
    assert latencies_s.max() < 0.085
    assert shares.min() == 0.9


def test_frequent_stalls_keep_the_participation():
    _, shares, _ = run_with_stalls(0.1, 40)
    assert shares.mean() > 0.985


def test_query_that_only_lacks_answers_is_not_replaced(monkeypatch):
    verify_frame = FrameSearch.verify_frame

    def is_complete(iterations):
        return iterations[-1].total.contributors.bit_count() >= 38

    def verify_complete_frame(search, iterations):
        return verify_frame(search, iterations) if is_complete(iterations) else None

    monkeypatch.setattr(FrameSearch, "verify_frame", verify_complete_frame)
    monkeypatch.setattr(FrameSearch, "requires_all_replies", lambda _, x, __: is_complete(x))
    monkeypatch.setattr(FrameSearch, "is_final_query", lambda *_: False)
    *_, records = run_with_stalls(1, 3)
    assert {record.iterations for record in records} == {2}
