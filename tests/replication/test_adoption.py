"""Holders whose disks hold a log that a full restore has superseded."""

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import HolderStatus
from tests.simulator.cluster import Settings, SimulatedCluster


class RestoredCluster(SimulatedCluster):
    """`superseded_image` has higher epochs than the log that the cluster now extends."""

    def __init__(self, duration_s=1):
        super().__init__(0, Settings())
        self.holders = self.list_processes(Role.HOLDER)
        self.coordinators = self.list_processes(Role.COORDINATOR)
        self.servers = self.holders + self.coordinators
        self.start_processes()
        self.world.run_for(1)
        backup_image = self.holders[0].store.image
        for _ in range(4):
            self.restart_processes(self.coordinators, [], 0.5)
        self.superseded_image = self.holders[0].store.image
        self.restart_processes(self.servers, [backup_image] * 5, duration_s)
        self.saved_records = self.read_records(self.holders[-1])

    def restart_processes(self, processes, images, duration_s=3):
        """The first holders get `images` while they are down."""
        for process in processes:
            process.stop()
        for holder, image in zip(self.holders, images, strict=False):
            holder.store.image = image
        for process in processes:
            process.start()
        self.world.run_for(duration_s)

    def read_records(self, holder):
        log = LogWindow(get_genesis(self.configuration))
        while records := holder.machine.log.read_saved(log.end.frame)[1]:
            log.extend(records)
        return log.records

    def check_every_holder_extends_the_saved_log(self):
        count = len(self.saved_records)
        for holder in self.holders:
            records = self.read_records(holder)
            assert records[:count] == self.saved_records
            assert len(records) > count + 100 and not holder.machine.recovering


@pytest.mark.parametrize("duration_s", [0.5, 12])
@pytest.mark.parametrize("image_count", [1, 2])
@pytest.mark.parametrize("is_cold_start", [False, True])
def test_superseded_log_on_a_minority_is_replaced(is_cold_start, image_count, duration_s):
    cluster = RestoredCluster(duration_s)
    processes = cluster.servers if is_cold_start else cluster.holders[:image_count]
    cluster.restart_processes(processes, [cluster.superseded_image] * image_count)
    cluster.check_every_holder_extends_the_saved_log()


def test_empty_holder_does_not_refill_from_a_superseded_log():
    cluster = RestoredCluster(12)
    images = [cluster.holders[0].store.empty_image, cluster.holders[1].store.image]
    cluster.restart_processes(cluster.servers, [*images, cluster.superseded_image])
    cluster.check_every_holder_extends_the_saved_log()
    assert not cluster.holders[0].machine.counters["corrupt_databases"]


def test_conflict_without_a_majority_elects_nobody_and_is_reported():
    cluster, problems = RestoredCluster(), set()
    cluster.world.send_observers[HolderStatus].append(lambda *item: problems.add(item[2].problem))
    images = [cluster.superseded_image] * 2 + [cluster.holders[2].store.empty_image]
    cluster.restart_processes(cluster.servers, images)
    assert all(holder.machine.recovering for holder in cluster.holders)
    assert not any(holder.machine.counters["corrupt_databases"] for holder in cluster.holders)
    assert any("saved records differ from those of holder-" in str(item) for item in problems)


def test_no_new_log_starts_after_every_database_was_corrupt():
    cluster = RestoredCluster()
    for holder in cluster.holders:
        holder.store.is_corrupt = True
    image = cluster.holders[-1].store.image
    cluster.restart_processes(cluster.servers, [])
    assert not any(map(cluster.read_records, cluster.holders))
    cluster.restart_processes(cluster.holders[:1], [image], 6)
    cluster.check_every_holder_extends_the_saved_log()


def test_prefix_that_corrupt_holders_refilled_is_not_adopted():
    cluster = RestoredCluster()
    prefix = LogWindow(get_genesis(cluster.configuration), cluster.saved_records[:20])
    image = cluster.holders[-1].store.image
    for holder in cluster.holders:
        holder.store.is_corrupt = True
    cluster.restart_processes(cluster.servers, [], 0)
    for holder in cluster.holders:
        assert holder.machine.log.add_saved(prefix)
    cluster.world.run_for(3)
    assert all(cluster.read_records(holder) == prefix.records for holder in cluster.holders)
    cluster.restart_processes(cluster.holders[:1], [image], 6)
    cluster.check_every_holder_extends_the_saved_log()
