"""A holder's memory does not depend on the length of its log or on the faults that it has seen."""

import gc
from types import FunctionType, ModuleType

from spectrum_watch.holder import machine
from tests.replication.test_proposer import LogCluster


def count_references(holder):
    """Count the references that the holder's machine keeps, apart from its simulated disk."""
    visited, pending, count = {id(holder), id(holder.store), id(holder.world)}, [holder.machine], 0
    while pending:
        item, count = pending.pop(), count + 1
        if id(item) not in visited and not isinstance(item, type | ModuleType | FunctionType):
            visited.add(id(item))
            pending += gc.get_referents(item)
    return count


def test_elections_stalls_and_reads_leave_no_state_behind(monkeypatch):
    monkeypatch.setattr(machine, "BLOCK_RECORD_COUNT", 8)
    cluster, counts = LogCluster(), []
    for index in range(16):
        cluster.inject_fault(cluster.get_leader(), "crash", 0.1)
        cluster.world.run_for(0.3)
        for holder in cluster.holders[index % 3 :][:3]:
            holder.pause(0.4)
        assert cluster.count_saved_frames(1.2) > 20
        counts.append(count_references(cluster.holders[0]))
    assert min(counts[-4:]) <= max(counts[:4])
