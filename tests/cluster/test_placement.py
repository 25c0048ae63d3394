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


def test_receivers_are_pinned_under_load_except_to_a_contended_core(tmp_path, machine):
    idle_ticks, affinities = machine
    subject, running = create_placement(tmp_path, 45)
    unpinned = {frozenset(CORES): 40}
    pinned = {frozenset({core}): 10 for core in CORES}
    contended = {frozenset(cores): 10 for cores in ({0}, {1}, {5}, {0, 1, 5})}
    samples = [  # Idle ticks in one second: of the other cores, and of core 4.
        (0, 0, unpinned),
        (50, 50, unpinned),
        (30, 30, pinned),
        (30, 0, contended),
        (2, 0, pinned),
        (50, 50, pinned),
        (50, 50, pinned),
        (50, 50, unpinned),
    ]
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
