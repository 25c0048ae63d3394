"""A slow leader is replaced only by a coordinator that would be faster. All times are simulated."""

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.replication import Responsiveness
from spectrum_watch.replication import proposer as proposer_module
from spectrum_watch.replication.responsiveness import (
    ProcessTimes,
    ResponsivenessMonitor,
    is_much_slower,
)
from spectrum_watch.simulation.links import LinkClass
from tests.replication.test_proposer import LogCluster
from tests.simulator.cluster import Settings, SimulatedCluster


def set_round_trip(process, round_trip_s, role=Role.HOLDER):
    process.world.access_links[process.node] = LinkClass("slow", round_trip_s, 0, 0)
    for peer, end in process.links.items():
        if peer.role is role:
            end.site = end.other.site = process.node


def set_slowdown(world, proposer, get_slowdown):
    """Give `proposer` the clock of a process that needs 25% of a CPU as leader, otherwise 4%."""
    times = ProcessTimes(world.now, 0, 0)

    def read_times(now):
        nonlocal times
        demand = (0.25 if proposer.epoch else 0.04) * get_slowdown()
        added_s = (now - times.monotonic_s) * min(demand, 1)
        running_s = times.running_s + added_s / get_slowdown()
        times = ProcessTimes(now, running_s, times.runnable_s + added_s)
        return times

    proposer._monitor._read_times = read_times


def count_terms(cluster, duration_s):
    epochs = set()
    for _ in range(10 * duration_s):
        epochs.update(process.machine.proposer.epoch for process in cluster.list_leaders())
        cluster.world.run_for(0.1)
    return len(epochs)


def run_long_steps(cluster, process, step_s, count):
    for _ in range(count):
        process.pause(step_s)
        cluster.world.run_for(step_s + 0.001)


@pytest.mark.parametrize(("leader_slowdown", "standby_slowdown"), [(1, 1), (4, 4.4), (8, 6)])
def test_busy_leader_keeps_leading_beside_idle_standbys(leader_slowdown, standby_slowdown):
    """The slowdowns are those of 48 receivers on one core, with and without a raised priority."""
    cluster = LogCluster()
    epoch, leader = cluster.get_epoch(), cluster.get_leader()
    for process in cluster.list_standbys():
        set_slowdown(cluster.world, process.machine.proposer, lambda: standby_slowdown)
    monitor, start = leader.machine.proposer._monitor, cluster.world.now
    monitor._read_times = lambda now: ProcessTimes(
        now, (now - start) / leader_slowdown, now - start
    )
    for step_s in 0.06, 0.1, 0.15, 0.25, 0.4:
        run_long_steps(cluster, leader, step_s, 20)
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize(("pause_s", "run_s"), [(0.5, 0.02), (0.5, 0.5), (0.8, 1.2)])
def test_leader_whose_pauses_grow_gradually_is_replaced(pause_s, run_s):
    cluster = LogCluster()
    leader = cluster.get_leader()
    for ramp_pause_s in 0.06, 0.075, 0.095, 0.12, 0.16, 0.22, 0.3, 0.4:
        leader.pause(ramp_pause_s)
        cluster.world.run_for(ramp_pause_s + 2)
    for _ in range(4):
        leader.pause(pause_s)
        cluster.world.run_for(pause_s + run_s)
    assert cluster.get_leader() is not leader


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("pause_s", "run_s"), [(0.06, 0.06), (0.1, 0.1), (0.1, 0.25), (0.25, 0.7)])
@pytest.mark.parametrize("paused_count", [1, 3])
def test_recurring_pauses_cause_an_election_only_if_a_standby_has_none(
    paused_count, pause_s, run_s, seed
):
    cluster = LogCluster(seed)
    epoch, processes = cluster.get_epoch(), [cluster.get_leader(), *cluster.list_standbys()]
    for _ in range(15):
        for process in processes[:paused_count]:
            process.pause(pause_s)
        cluster.world.run_for(pause_s + run_s)
    cluster.world.run_for(2)
    assert cluster.get_epoch()[0] - epoch[0] == (paused_count == 1)


def test_suspension_during_a_step_counts_as_delay():
    """Each step that sends a probe is suspended for 60 ms before it reads the clock."""
    now = 0
    monitor = ResponsivenessMonitor(lambda _: ProcessTimes(now, 0, 0))
    for _ in range(12):
        monitor.note_step(now, now)
        step_started_at, now = now, now + 0.06
        monitor.complete_probe(step_started_at)
    assert is_much_slower(monitor.best, Responsiveness())


@pytest.mark.parametrize("pause_s", [0.05, 0.5, 60])
def test_standby_takes_over_from_a_throttled_leader_after_a_single_pause(pause_s):
    cluster = LogCluster()
    standbys = cluster.list_standbys()
    for process in standbys:
        process.pause(pause_s)
    cluster.world.run_for(pause_s + 0.1)
    cluster.throttle(cluster.get_leader(), 2)
    cluster.world.run_for(0.6)
    assert cluster.get_leader() in standbys


@pytest.mark.parametrize("seed", range(3))
def test_distant_leader_yields_to_the_near_standby(seed):
    cluster = LogCluster(seed)
    distant_standby, near_standby = cluster.list_standbys()
    for process in cluster.get_leader(), distant_standby:
        set_round_trip(process, 0.06)
    cluster.world.run_for(1.5)
    epoch = near_standby.machine.proposer.epoch
    assert cluster.count_saved_frames(3) > 400
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize(("slow_count", "duration_s"), [(1, 0.7), (3, 4)])
def test_brief_or_shared_network_delay_causes_no_election(slow_count, duration_s):
    cluster = LogCluster()
    epoch, processes = cluster.get_epoch(), [cluster.get_leader(), *cluster.list_standbys()]
    for round_trip_s in 0.08, 0:
        for process in processes[:slow_count]:
            set_round_trip(process, round_trip_s)
        cluster.world.run_for(duration_s)
    assert cluster.get_epoch() == epoch


@pytest.mark.parametrize("cause", ["links", "contention"])
def test_leadership_does_not_circulate_when_leading_causes_the_delay(cause):
    cluster, epochs = LogCluster(), set()
    for process in cluster.coordinators if cause == "contention" else ():
        proposer = process.machine.proposer
        set_slowdown(cluster.world, proposer, lambda item=proposer: 8 if item.epoch else 1)
    for _ in range(300):
        leaders = cluster.list_leaders()
        epochs.update(process.machine.proposer.epoch for process in leaders)
        for process in cluster.coordinators if cause == "links" else ():
            set_round_trip(process, 0.06 * (process in leaders))
        cluster.world.run_for(0.1)
    assert len(epochs) == len(cluster.coordinators)


@pytest.mark.parametrize("round_trip_s", [0.015, 0.03, 0.06])
def test_stalled_and_distant_coordinators_do_not_alternate(round_trip_s):
    cluster = LogCluster()
    standbys = cluster.list_standbys()
    for process in standbys:
        set_round_trip(process, round_trip_s)
    cluster.throttle(cluster.get_leader(), 8)
    cluster.world.run_for(2)
    epoch = cluster.get_epoch()
    cluster.world.run_for(6)
    assert cluster.get_leader() in standbys
    assert cluster.get_epoch() == epoch


def test_throttled_leader_keeps_leading_beside_standbys_with_a_much_longer_delay():
    cluster = LogCluster()
    for process in cluster.list_standbys():
        set_round_trip(process, 0.2)
    cluster.world.run_for(2)
    cluster.throttle(cluster.get_leader(), 8)
    assert count_terms(cluster, 8) == 1


def test_leader_without_enough_cpu_yields_to_an_uncontended_standby():
    cluster = LogCluster()
    contended_standby, free_standby = cluster.list_standbys()
    for process in cluster.get_leader(), contended_standby:
        set_slowdown(cluster.world, process.machine.proposer, lambda: 8)
    cluster.world.run_for(5)
    assert cluster.get_leader() is free_standby


@pytest.mark.parametrize("round_trip_s", [0.02, 0.04])
def test_leader_without_enough_cpu_yields_to_an_equally_distant_standby(round_trip_s):
    cluster = LogCluster()
    for process in cluster.coordinators:
        set_round_trip(process, round_trip_s)
    cluster.world.run_for(2)
    leader, standbys = cluster.get_leader(), cluster.list_standbys()
    set_slowdown(cluster.world, leader.machine.proposer, lambda: 8)
    cluster.world.run_for(10)
    assert cluster.get_leader() in standbys


def test_near_standby_without_enough_cpu_does_not_keep_the_leadership():
    cluster = LogCluster()
    distant_standby, near_standby = cluster.list_standbys()
    set_slowdown(cluster.world, near_standby.machine.proposer, lambda: 12)
    for process in cluster.get_leader(), distant_standby:
        set_round_trip(process, 0.1)
    cluster.world.run_for(15)
    assert cluster.get_leader() is not near_standby


@pytest.mark.parametrize("idle_slowdown", [1, 8])
def test_contended_and_distant_coordinators_do_not_alternate(idle_slowdown):
    cluster = LogCluster()
    proposer, standbys = cluster.get_leader().machine.proposer, cluster.list_standbys()
    for process in standbys:
        set_round_trip(process, 0.06)
    set_slowdown(cluster.world, proposer, lambda: 8 if proposer.epoch else idle_slowdown)
    cluster.world.run_for(6)
    epoch = cluster.get_epoch()
    cluster.world.run_for(20)
    assert cluster.get_leader() in standbys
    assert cluster.get_epoch() == epoch


def test_distant_leader_with_idle_time_yields_on_equally_contended_hosts():
    cluster = LogCluster()
    standbys = cluster.list_standbys()
    for process in cluster.coordinators:
        set_slowdown(cluster.world, process.machine.proposer, lambda: 2.5)
    cluster.world.run_for(3)
    set_round_trip(cluster.get_leader(), 0.2)
    cluster.world.run_for(4)
    assert cluster.get_leader() in standbys


def test_distant_leader_yields_to_a_busier_standby_that_keeps_up():
    cluster = LogCluster()
    leader, standbys = cluster.get_leader(), cluster.list_standbys()
    for process in standbys:  # As leader, it would be runnable for 88% of the time.
        set_slowdown(cluster.world, process.machine.proposer, lambda: 3.5)
    for round_trip_s in 0, 0.05, 0.1, 0.2, 0.3:  # A larger step would expire the lease.
        set_round_trip(leader, round_trip_s)
        cluster.world.run_for(2)
    cluster.world.run_for(15)
    assert cluster.get_leader() in standbys


def test_contended_successor_of_a_distant_leader_keeps_leading():
    cluster = LogCluster()
    leader, standbys = cluster.get_leader(), cluster.list_standbys()
    for process in standbys:
        set_slowdown(cluster.world, process.machine.proposer, lambda: 3.3)
    set_round_trip(leader, 0.06)
    assert count_terms(cluster, 20) == 2
    assert cluster.get_leader() in standbys


@pytest.mark.parametrize("leader_slowdown", [1, 2])
def test_standby_that_fell_behind_leads_again_only_after_its_contention(
    monkeypatch, leader_slowdown
):
    monkeypatch.setattr(proposer_module, "LAST_TERM_MEMORY_S", 3)
    cluster, slowdown = LogCluster(), 5.5
    leader, standbys = cluster.get_leader(), cluster.list_standbys()
    set_slowdown(cluster.world, leader.machine.proposer, lambda: leader_slowdown)
    for process in standbys:
        set_slowdown(cluster.world, process.machine.proposer, lambda: slowdown)
    set_round_trip(leader, 0.08)
    assert count_terms(cluster, 20) <= 5
    assert count_terms(cluster, 8) == 1
    assert cluster.get_leader() is leader
    slowdown = 1
    cluster.world.run_for(6)
    assert cluster.get_leader() in standbys


def test_near_coordinator_leads_again_once_it_is_eligible():
    cluster = LogCluster()
    proposer, standbys = cluster.get_leader().machine.proposer, cluster.list_standbys()
    for process in cluster.coordinators:  # A leader is runnable for 63% of the time.
        set_slowdown(cluster.world, process.machine.proposer, lambda: 2.5)
    for process in standbys:
        set_round_trip(process, 0.2)
    cluster.world.run_for(7)
    proposer.eligible = False
    cluster.world.run_for(3)
    assert cluster.get_leader() in standbys
    proposer.eligible = True
    cluster.world.run_for(3)
    assert cluster.get_leader().machine.proposer is proposer


@pytest.mark.parametrize(
    ("slowdown", "gap_s", "is_replaced"), [(2, 0.22, True), (8, 0.4, False), (8, 0.7, True)]
)
def test_election_timeout_grows_with_general_overload(slowdown, gap_s, is_replaced):
    cluster = LogCluster()
    epoch = cluster.get_epoch()
    for process in cluster.coordinators:
        set_slowdown(cluster.world, process.machine.proposer, lambda: slowdown)
    cluster.get_leader().pause(gap_s)
    cluster.world.run_for(8)
    assert (cluster.get_epoch() != epoch) == is_replaced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only holders' round trips count")
def test_leader_that_is_distant_only_from_the_aggregators_hands_over():
    cluster = SimulatedCluster(0, Settings(is_full=True))
    cluster.start_processes()
    cluster.world.run_for(3)
    (leader,) = [p for p in cluster.list_processes(Role.COORDINATOR) if p.machine._proposer.epoch]
    set_round_trip(leader, 0.06, Role.AGGREGATOR)
    cluster.world.run_for(3)
    assert leader.machine._proposer.epoch is None
