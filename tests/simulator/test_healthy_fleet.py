"""Promise 5 without faults, on the links for which `AccuracyChecker` only requires a map."""

import numpy as np
import pytest

from tests.simulator.checkers.accuracy import MAX_LATENCY_S, MIN_MATCH_RATE, AccuracyChecker
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import Settings, SimulatedCluster
from tests.simulator.workloads import WORKLOADS


@pytest.mark.parametrize("workload", WORKLOADS)
@pytest.mark.parametrize("link_profile", ["wired", "field"])
def test_maps_are_timely_and_equal_somp_over_the_whole_roster(link_profile, workload):
    settings = Settings(
        True, 3, 1, workload=workload, link_profile=link_profile, frame_period_ms=10
    )
    cluster = SimulatedCluster(0, settings)
    saved_maps = SavedMapChecker(cluster)
    accuracy = AccuracyChecker(cluster, saved_maps)
    roster, matches, latencies_s = list(range(cluster.workload.receiver_count)), [], []

    def observe_record(record):
        matches.append(record.channels == cluster.workload.run_somp(record.frame, roster))
        latencies_s.append(accuracy.latency_s)

    saved_maps.record_observers.append(observe_record)
    cluster.start_processes()
    cluster.world.run_for(4)
    assert len(matches) > 300
    assert np.mean(matches) >= MIN_MATCH_RATE
    assert np.percentile(latencies_s, 99) <= MAX_LATENCY_S
