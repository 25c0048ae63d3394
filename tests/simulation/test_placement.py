"""The servers' cores stay within the process's affinity mask."""

import os

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.placement import Placement


@pytest.fixture
def mask(monkeypatch):
    cores = set(range(40, 64))

    def set_affinity(_, new_cores):
        cores.clear()
        cores.update(new_cores)

    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(cores))
    monkeypatch.setattr(os, "sched_setaffinity", set_affinity)
    return cores


@pytest.mark.parametrize(
    ("count", "expected_servers", "expected_sites"),
    [
        (2, range(40, 42), range(42, 64)),
        (0, range(40, 64), range(40, 64)),
    ],
)
def test_servers_and_sites_divide_the_mask(mask, count, expected_servers, expected_sites):
    with Placement(count) as division:
        division.place_node(NodeId(Role.RECEIVER, 0))
        assert mask == set(expected_sites)
        division.place_node(NodeId(Role.AGGREGATOR, 0))
        assert mask == set(expected_servers)
    assert mask == set(range(40, 64))


def test_servers_cannot_take_every_core(mask):
    with pytest.raises(InputError, match="got 24, and 24 are available"):
        Placement(24)
