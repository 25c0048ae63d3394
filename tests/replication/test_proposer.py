"""Elections and the cluster's clock with production timers. All times are simulated."""

from functools import partial
from itertools import pairwise

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, Status, decode_record
from spectrum_watch.replication.cluster_clock import ClusterClock
from spectrum_watch.replication.proposer import MAX_UNSAVED_COUNT
from spectrum_watch.replication.responsiveness import ProcessTimes
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import READER, Settings, SimulatedCluster
from tests.simulator.world import UNIX_OFFSET_S


class LogCluster(SimulatedCluster):
    def __init__(self, seed=0, **settings):
        super().__init__(seed, Settings(**settings))
        self.saved_maps = SavedMapChecker(self)
        self.holders = self.list_processes(Role.HOLDER)
        self.coordinators = self.list_processes(Role.COORDINATOR)
        self.start_processes()
        self.world.run_for(2)

    def list_leaders(self):
        return [item for item in self.coordinators if item.machine and item.machine.proposer.epoch]

    def get_leader(self):
        (leader,) = self.list_leaders()
        return leader

    def get_epoch(self):
        return self.get_leader().machine.proposer.epoch

    def count_saved_frames(self, duration_s):
        end_frame = self.saved_maps.end_frame
        self.world.run_for(duration_s)
        return self.saved_maps.end_frame - end_frame

    def inject_fault(self, process, fault, duration_s):
        if fault in ("crash", "power loss"):
            process.stop(is_power_loss=fault == "power loss")
            self.world.schedule(self.world.now + duration_s, process.start)
        elif fault == "pause":
            process.pause(duration_s)
        else:
            for holder in self.holders:
                pair = process.node, holder.node
                self.world.stall(*(pair if fault == "output" else pair[::-1]), duration_s)

    def throttle(self, process, duration_s):
        """Suspend `process` for 60 ms of every 100 ms, from a random phase."""
        start = self.world.now + self.world.random.uniform(0, 0.1)
        for index in range(round(10 * duration_s)):
            self.world.schedule(start + index / 10, process.pause, 0.06)

    def list_standbys(self):
        return [item for item in self.coordinators if item is not self.get_leader()]


FAULTS = "crash", "power loss", "pause", "input", "output"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_failed_leader_is_replaced_and_its_return_causes_no_election(fault, seed):
    cluster = LogCluster(seed)
    old_leader = cluster.get_leader()
    cluster.inject_fault(old_leader, fault, 1)
    cluster.world.run_for(0.05 if fault == "crash" else 0.22)
    (leader,) = [item for item in cluster.list_leaders() if item is not old_leader]
    epoch = leader.machine.proposer.epoch
    assert cluster.count_saved_frames(2) > 200
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize("fault", FAULTS)
def test_failed_standby_causes_no_election(fault):
    cluster = LogCluster()
    epoch, leader = cluster.get_epoch(), cluster.get_leader()
    cluster.inject_fault(
        next(item for item in cluster.coordinators if item is not leader), fault, 1
    )
    cluster.world.run_for(2)
    assert cluster.get_epoch() == epoch


def test_short_pauses_and_a_stall_of_every_disk_cause_no_election():
    cluster = LogCluster()
    epoch = cluster.get_epoch()
    for process in cluster.coordinators + cluster.holders:
        process.pause(0.05)
        cluster.world.run_for(0.1)
    for holder in cluster.holders:
        holder.pause(0.4)
    cluster.world.run_for(1)
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize(
    "settings",
    [
        {"delay_s": 0.025, "jitter_s": 0.005},
        {"delay_s": 0.05, "jitter_s": 0.02},
        {"delay_s": 0.15, "jitter_s": 0.02},
        {"jitter_s": 0.2},
        {"sync_s": 0.15},
    ],
)
def test_election_settles_on_a_slow_network_or_disk(settings):
    cluster = LogCluster(**settings)
    cluster.world.run_for(2)
    epoch = cluster.get_epoch()
    assert cluster.count_saved_frames(4) > 400
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize(("slow_count", "sync_s"), [(3, 1.2), (1, 5)])
def test_very_slow_disks_delay_the_log_without_stopping_it(slow_count, sync_s):
    def read_wall_clock(holder):  # A simulated write returns before its time has passed.
        return UNIX_OFFSET_S + cluster.world.now + bool(holder.store.unsynced_image) * sync_s

    cluster = LogCluster()
    for holder in cluster.holders[:slow_count]:
        holder.sync_s, holder.read_wall_clock = sync_s, partial(read_wall_clock, holder)
    for process in cluster.holders + cluster.coordinators:
        cluster.inject_fault(process, "power loss", 0.1)
    cluster.world.run_for(40)
    assert cluster.count_saved_frames(10) > 500


def test_isolated_leader_yields_to_a_standby_with_an_aggregator_during_an_outage():
    cluster = LogCluster()
    epoch, leader = cluster.get_epoch(), cluster.get_leader()
    for process in cluster.coordinators:
        process.machine.proposer.eligible = process.machine.proposer.has_aggregator = False
    cluster.world.run_for(2)
    assert cluster.get_epoch() == epoch
    standby = next(item for item in cluster.coordinators if item is not leader)
    standby.machine.proposer.has_aggregator = True
    cluster.world.run_for(0.6)
    assert cluster.get_leader() is standby
    epoch, leader.machine.proposer.has_aggregator = cluster.get_epoch(), True
    cluster.world.run_for(2)
    assert cluster.get_epoch() == epoch


def test_ineligible_leader_yields_only_to_an_eligible_standby():
    cluster = LogCluster()
    epoch, leader = cluster.get_epoch(), cluster.get_leader()
    for process in cluster.coordinators:
        process.machine.proposer.eligible = False
    cluster.world.run_for(2)
    assert cluster.get_epoch() == epoch
    standby = next(item for item in cluster.coordinators if item is not leader)
    standby.machine.proposer.eligible = True
    cluster.world.run_for(0.6)
    assert cluster.get_leader() is standby


@pytest.mark.parametrize("seed", range(5))
def test_slow_leader_yields_to_the_healthy_standby(seed):
    cluster = LogCluster(seed)
    slow_standby, healthy_standby = cluster.list_standbys()
    for process in cluster.get_leader(), slow_standby, cluster.holders[0]:
        cluster.throttle(process, 2)
    cluster.world.run_for(0.5)
    epoch = healthy_standby.machine.proposer.epoch
    assert cluster.count_saved_frames(3) > 400
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize("seed", range(5))
def test_equally_slow_coordinators_cause_no_election(seed):
    cluster = LogCluster(seed)
    epoch = cluster.get_epoch()
    for process in cluster.coordinators:
        cluster.throttle(process, 2)
    cluster.world.run_for(3)
    assert cluster.get_epoch() == epoch


def test_leadership_does_not_circulate_when_every_leader_becomes_slow():
    cluster, epochs = LogCluster(), set()
    for _ in range(100):
        for process in cluster.list_leaders():
            epochs.add(process.machine.proposer.epoch)
            process.pause(0.06)
        cluster.world.run_for(0.1)
    assert len(epochs) <= len(cluster.coordinators)


@pytest.mark.parametrize("seed", range(8))
def test_election_prefers_the_healthy_standby(seed):
    cluster = LogCluster(seed)
    slow_standby, healthy_standby = cluster.list_standbys()
    cluster.throttle(slow_standby, 2)
    cluster.world.run_for(1)
    election_count = slow_standby.machine.proposer.counters["elections"]
    cluster.get_leader().stop()
    cluster.world.run_for(0.2)
    assert cluster.get_leader() is healthy_standby
    assert slow_standby.machine.proposer.counters["elections"] == election_count


def test_standby_that_is_slow_itself_outwaits_an_equal_gap_of_the_leader():
    cluster = LogCluster()
    epoch, leader, standbys = cluster.get_epoch(), cluster.get_leader(), cluster.list_standbys()
    leader.pause(0.35)
    for process in standbys:
        process.pause(0.2)
    cluster.world.run_for(1)
    assert cluster.get_epoch() == epoch
    leader.pause(2)
    cluster.world.run_for(3 * 0.35)
    assert any(process.machine.proposer.epoch for process in standbys)


def test_leadership_settles_when_every_leader_often_loses_the_receivers():
    cluster, epochs = LogCluster(), set()
    for step in range(200):
        leaders = cluster.list_leaders()
        for process in cluster.coordinators:
            process.machine.proposer.eligible = process not in leaders or step % 5 == 0
        epochs.update(process.machine.proposer.epoch for process in leaders)
        cluster.world.run_for(0.1)
    assert len(epochs) < 20


def test_recurring_long_steps_of_every_leader_cause_few_elections():
    cluster, epochs = LogCluster(), set()
    for process in cluster.coordinators:  # Its lateness is work, not a suspension.
        process.machine.proposer._monitor._read_times = lambda now: ProcessTimes(now, now, now)
    cluster.world.run_for(1)
    for _ in range(8):
        cluster.get_leader().pause(0.25)
        cluster.world.run_for(2)
        epochs.add(cluster.get_epoch())
    assert len(epochs) <= len(cluster.coordinators)


@pytest.mark.parametrize("seed", range(3))
def test_elections_do_not_prolong_recurring_suspensions_of_every_leader(seed):
    cluster, save_times = LogCluster(seed), []
    cluster.saved_maps.record_observers.append(lambda _: save_times.append(cluster.world.now))
    cluster.world.run_for(2)
    normal_gap_s = max(end - start for start, end in pairwise(save_times))
    for _ in range(8):
        counter = cluster.get_epoch()[0]
        cluster.get_leader().pause(0.25)
        cluster.world.run_for(2)
        assert cluster.get_epoch()[0] <= counter + 1
    save_times.append(cluster.world.now)
    assert max(end - start for start, end in pairwise(save_times)) <= 0.25 + normal_gap_s


def test_one_sample_with_a_stale_arrival_time_does_not_move_the_clock():
    clock = ClusterClock(1)
    for now, (offset_s, expected) in enumerate([(0, 0), (0.1, 0), (0, 0), (9, 0), (9, 0), (9, 9)]):
        clock.add_sample(0, now, now + offset_s, now)
        assert clock.get_time(now) == now + expected


@pytest.mark.parametrize("offsets_s", [(40, 40, 40, 0, 0), (0, 0, -40, 0, 0), (0, 40, 0), (0,)])
def test_min_time_ignores_most_clocks_ahead_and_one_behind(offsets_s):
    clock = ClusterClock(len(offsets_s))
    for holder, offset_s in enumerate(offsets_s):
        clock.add_sample(holder, 0, 1000 + offset_s, 0)
    assert clock.get_min_time(0) == 1000


def test_new_leader_knows_the_last_record_of_a_fully_saved_log():
    cluster = LogCluster(append_interval_s=1e9)
    leader = cluster.get_leader()
    expected = leader.machine.proposer.last_record
    for process in cluster.coordinators:
        process.machine.advance = process.machine.proposer.advance  # No further appends.
    leader.stop()
    cluster.world.run_for(0.2)
    proposer = cluster.get_leader().machine.proposer
    assert (proposer.last_record, proposer.saved_end_frame) == (expected, expected.end_frame)


def test_leader_sends_each_saved_record_to_the_gateways():
    """`SavedMapChecker` fails if one leaves before a majority has it on disk."""
    cluster, records = LogCluster(), []
    leader = cluster.get_leader()
    cluster.world.send_observers[Segment].append(
        lambda *sent: records.extend(sent[2].records if sent[:2] == (leader.node, READER) else ())
    )
    frame_count = cluster.count_saved_frames(1)
    assert sum(decode_record(item).frame_count for item in records) == pytest.approx(
        frame_count, abs=6
    )
    assert frame_count > 100


def test_unsaved_records_are_bounded():
    cluster = LogCluster()
    proposer = cluster.get_leader().machine.proposer
    frame = proposer.last_record.end_frame
    proposer.append([MapRecord(frame + i, 1, Status.OK, (), ()) for i in range(MAX_UNSAVED_COUNT)])
    assert not proposer.has_capacity
    assert cluster.count_saved_frames(0.1) >= MAX_UNSAVED_COUNT
    assert proposer.has_capacity


def test_restart_with_two_holders_down_stalls_until_they_return():
    cluster = LogCluster()
    for holder in cluster.holders[:2]:
        holder.stop()
    assert cluster.count_saved_frames(0.5) > 50
    cluster.inject_fault(cluster.holders[2], "crash", 0.01)
    cluster.world.run_for(0.05)
    assert cluster.count_saved_frames(1) == 0
    for holder in cluster.holders[:2]:
        holder.start()
    assert cluster.count_saved_frames(1) > 50


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("down_count", [0, 1, 2])
def test_cluster_time_ignores_one_wrong_clock_and_slow_replies(step_s, down_count):
    cluster = LogCluster(sync_s=0.01)
    for holder in cluster.holders[:down_count]:
        holder.stop()
    cluster.holders[-1].clock_step_s = step_s
    proposer, world = cluster.get_leader().machine.proposer, cluster.world
    for _ in range(60):
        world.random.choice(cluster.holders).pause(0.05)
        world.run_for(0.05)
        error_s = proposer.get_cluster_time(world.now) - UNIX_OFFSET_S - world.now
        assert abs(error_s) < 0.001


def test_leader_whose_links_slow_down_is_replaced():
    cluster = LogCluster()
    world, leader = cluster.world, cluster.get_leader()
    handle_message, started_at = leader.machine.handle_message, world.now

    def delay_message(peer, message, now):
        arrival_time = now + min((now - started_at) / 5, 1.2)
        world.schedule(arrival_time, handle_message, peer, message, arrival_time)

    leader.machine.handle_message = delay_message
    world.run_for(20)
    assert cluster.get_leader() is not leader


@pytest.mark.parametrize("full_count", [0, 1, 2])
def test_cold_start_tolerates_a_minority_of_full_disks(full_count):
    cluster = LogCluster()
    for process in cluster.holders + cluster.coordinators:
        process.stop(is_power_loss=True)
    cluster.start_processes()
    for holder in cluster.holders[:full_count]:
        holder.store.is_full = True
    assert cluster.count_saved_frames(5) > 50


def test_cold_start_elects_nobody_until_a_majority_can_store_its_promise():
    cluster = LogCluster()
    for process in cluster.holders + cluster.coordinators:
        process.stop(is_power_loss=True)
    cluster.start_processes()
    for holder in cluster.holders[:3]:
        holder.store.is_full = True
    cluster.world.run_for(3)
    assert not any(item.machine.proposer.counters["elections"] for item in cluster.coordinators)
    cluster.holders[0].store.is_full = False
    assert cluster.count_saved_frames(5) > 50


def test_cold_start_keeps_records_that_only_a_full_disk_has():
    """`SavedMapChecker` fails if the new leader's log lacks them."""
    cluster = LogCluster()
    for holder in cluster.holders[3:]:
        holder.stop()
    assert cluster.count_saved_frames(5) > 600
    for process in cluster.holders[:3] + cluster.coordinators:
        process.stop(is_power_loss=True)
    for holder in cluster.holders[1:3]:
        holder.store.image = holder.store.empty_image
    cluster.start_processes()
    cluster.holders[0].store.is_full = True
    assert cluster.count_saved_frames(5) > 50
