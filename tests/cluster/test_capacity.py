"""A container's limits count, and work that cannot fit in memory is refused at once."""

import os

import pytest

from spectrum_watch.cluster import capacity
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from tests.peers import create_tiny_cluster


@pytest.fixture
def cgroup(tmp_path, monkeypatch):
    monkeypatch.setattr(capacity, "CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    return tmp_path


@pytest.mark.parametrize(
    ("text", "expected"),
    [("max 100000", 8), ("250000 100000", 2), ("5000 100000", 1), ("6400000 100000", 8)],
)
def test_core_count_follows_the_quota(cgroup, text, expected):
    assert capacity.count_cores() == 8
    (cgroup / "cpu.max").write_text(f"{text}\n")
    assert capacity.count_cores() == expected


def test_work_beyond_the_memory_limit_is_refused(cgroup):
    physical_bytes = capacity.measure_memory_bytes()
    (cgroup / "memory.max").write_text("max\n")
    assert capacity.measure_memory_bytes() == physical_bytes
    (cgroup / "memory.max").write_text(f"{10 << 20}\n")
    with pytest.raises(InputError, match=r"800 matrices need at least 0\.8 GB"):
        RadioArray(Scenario(), range(800))
    cluster = create_tiny_cluster(cgroup / "cluster")
    with pytest.raises(InputError, match="10 receivers need"), Supervisor(cluster):
        pass
