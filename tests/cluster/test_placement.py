from collections import Counter

import pytest

from spectrum_watch.cluster import placement
from spectrum_watch.cluster.placement import Placement, read_idle_ticks
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.simulation.harness import create_locations

CORES = {0, 1, 4, 5}


@pytest.fixture
def machine(monkeypatch):
    idle_ticks, affinities = Counter(), {}
    monkeypatch.setattr(placement.os, "sched_getaffinity", lambda _: CORES)
    monkeypatch.setattr(placement.os, "sched_setaffinity", affinities.__setitem__)
    monkeypatch.setattr(placement, "read_idle_ticks", idle_ticks.copy)
    return idle_ticks, affinities


def create_placement(tmp_path, node_count):
    configuration = create_cluster(tmp_path, Layout(create_locations(range(40)))).configuration
    nodes = sorted(configuration.list_nodes(), key=lambda node: node.role != "receiver")
    return Placement(configuration, nodes[:node_count]), dict(enumerate(nodes[:node_count]))


def test_receivers_leave_a_contended_core_and_return(tmp_path, machine):
    idle_ticks, affinities = machine
    subject, running = create_placement(tmp_path, 45)
    pinned = {frozenset({core}): 10 for core in CORES}
    unpinned = {frozenset(cores): 10 for cores in ({0}, {1}, {5}, {0, 1, 5})}
    samples = [(9, 9, pinned), (9, 0, unpinned), (9, 15, pinned), (1, 0, pinned)]
    for now, (other_ticks, core_4_ticks, expected) in enumerate(samples):
        idle_ticks.update(dict.fromkeys(CORES, other_ticks) | {4: core_4_ticks})
        subject.update_affinities(running, now)
        assert Counter(map(frozenset, affinities.values())) == expected


def test_few_receivers_are_not_pinned(tmp_path, machine):
    subject, running = create_placement(tmp_path, 31)
    subject.update_affinities(running, 0)
    assert machine[1] == {}


def test_idle_ticks_cover_the_usable_cores():
    assert read_idle_ticks().keys() >= placement.os.sched_getaffinity(0)
