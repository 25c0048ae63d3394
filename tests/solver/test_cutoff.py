"""A frame that is slower than usual ends on time without the slowest links, unless many are."""

import numpy as np

from spectrum_watch.configuration import Band, Timing
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from tests.coordinator.scripted_fleet import ACTIVE_CHANNEL, ScriptedCluster

BAND = Band(channel_count=128, projection_count=16, frame_period_ms=10)
SLOW_IDS = range(36, 40)


def run_with_stalls(interval_s, stall_count):
    """Return each map's latency and share of the fleet, while the slowest links stall briefly."""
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
    return np.array([cluster.get_latency_s(record) for record in records]), np.array(shares)


def test_rare_stall_of_the_slowest_links_delays_no_map():
    latencies_s, shares = run_with_stalls(1, 3)
    assert latencies_s.max() < 0.085
    assert shares.min() == 0.9


def test_frequent_stalls_keep_the_participation():
    _, shares = run_with_stalls(0.1, 40)
    assert shares.mean() > 0.985
