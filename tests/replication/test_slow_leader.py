"""A slow leader is replaced only by a coordinator that would be faster. All times are simulated."""

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.replication import contention
from spectrum_watch.replication.round_trips import RoundTripMonitor
from spectrum_watch.replication.stalls import StallMonitor, is_much_slower
from spectrum_watch.simulation.links import LinkClass
from tests.coordinator.scripted_fleet import ScriptedCluster
from tests.peers import COORDINATOR
from tests.replication.test_proposer import LogCluster


def set_round_trip(process, round_trip_s, role=Role.HOLDER):
    process.world.access_links[process.node] = LinkClass("slow", round_trip_s, 0, 0)
    for peer, end in process.links.items():
        if peer.role is role:
            end.site = end.other.site = process.node


def set_slowdown(world, proposer, get_slowdown, inherited_s=0):
    """Give `proposer` the clocks of a process that needs 25% of a CPU as leader, otherwise 4%.

    Each term begins with `inherited_s` of backlog, which changes with the CPU that is available.
    """
    runnable_s = cpu_s = backlog_s = 0
    read_at = world.now

    def read_runnable_time(now):
        nonlocal runnable_s, cpu_s, backlog_s, read_at
        demand = (0.25 if proposer.epoch else 0.04) * get_slowdown()
        added_s = (now - read_at) * min(demand, 1)
        backlog_s = max(backlog_s + (now - read_at) * (1 - 1 / demand), 0)
        backlog_s = backlog_s if proposer.epoch else inherited_s
        runnable_s, cpu_s, read_at = runnable_s + added_s, cpu_s + added_s / get_slowdown(), now
        return runnable_s

    proposer._stalls._read_runnable_time = read_runnable_time
    proposer._read_cpu_time = lambda: cpu_s
    proposer._get_unsaved_age_s = lambda _: backlog_s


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


def test_suspension_during_a_step_is_a_stall():
    """Every second step is suspended for 0.5 s before it reads the clock, which subtracts that."""
    readings_s = iter(10 + 0.01 * index - 0.5 * (index % 2) for index in range(8))
    monitor, now = StallMonitor(lambda _: next(readings_s)), 0
    for index in range(8):
        deadline, now = now + 0.01, now + (0.01 if index % 2 else 0.51)
        monitor.add_sample(deadline, now, is_leader=True)
    assert is_much_slower(monitor.fraction, 0)


@pytest.mark.parametrize("pause_s", [0.05, 0.5, 60])
def test_single_pause_does_not_make_a_coordinator_slow(pause_s):
    monitor = StallMonitor(lambda _: 0)
    for now in 0, pause_s:
        monitor.add_sample(0, now, is_leader=True)
    assert not is_much_slower(monitor.peak_fraction, 0)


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


def test_stalled_and_distant_coordinators_do_not_alternate():
    cluster = LogCluster()
    standbys = cluster.list_standbys()
    for process in standbys:
        set_round_trip(process, 0.06)
    cluster.throttle(cluster.get_leader(), 8)
    cluster.world.run_for(2)
    epoch = cluster.get_epoch()
    cluster.world.run_for(6)
    assert cluster.get_leader() in standbys
    assert cluster.get_epoch() == epoch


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


def count_terms(cluster, duration_s):
    epochs = set()
    for _ in range(10 * duration_s):
        epochs.update(process.machine.proposer.epoch for process in cluster.list_leaders())
        cluster.world.run_for(0.1)
    return len(epochs)


def test_contended_leader_that_drains_an_inherited_backlog_keeps_leading():
    cluster = LogCluster()
    leader, standbys = cluster.get_leader(), cluster.list_standbys()
    for process in standbys:
        set_slowdown(cluster.world, process.machine.proposer, lambda: 3.3, inherited_s=4)
    set_round_trip(leader, 0.06)
    assert count_terms(cluster, 20) == 2
    assert cluster.get_leader() in standbys


@pytest.mark.parametrize("leader_slowdown", [1, 2])
def test_standby_that_fell_behind_leads_again_only_after_its_contention(
    monkeypatch, leader_slowdown
):
    monkeypatch.setattr(contention, "LEADER_PEAK_DECAY_S", 3)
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


def test_backlog_with_idle_time_does_not_keep_a_distant_leader():
    cluster = LogCluster()
    proposer, standbys = cluster.get_leader().machine.proposer, cluster.list_standbys()
    for process in cluster.coordinators:  # A leader is runnable for 63% of the time.
        set_slowdown(cluster.world, process.machine.proposer, lambda: 2.5)
    for process in standbys:
        set_round_trip(process, 0.2)
    proposer._get_unsaved_age_s = lambda _: 1.0
    cluster.world.run_for(7)
    proposer.eligible = False
    cluster.world.run_for(3)
    assert cluster.get_leader() in standbys
    proposer.eligible = True
    cluster.world.run_for(3)
    assert cluster.get_leader().machine.proposer is proposer


def test_backlog_is_the_age_of_the_first_unsaved_frame():
    cluster = ScriptedCluster()
    backlog = cluster.world.processes[COORDINATOR].machine._proposer._backlog
    cluster.run_for(7)
    assert backlog.sustained_s < 0.1
    cluster.delays_s = dict.fromkeys(cluster.healths, 0.3)
    latency_s = min(map(cluster.get_latency_s, cluster.run_for(10)[-50:]))
    assert latency_s > 0.2
    assert backlog.sustained_s == pytest.approx(latency_s - 0.05, abs=0.03)  # One frame period.


def test_runnable_time_is_read_twice_per_heartbeat():
    read_times = []
    monitor, deadline = StallMonitor(lambda now: read_times.append(now) or now), 0
    for index in range(1000):
        monitor.add_sample(deadline, now := index / 1000, is_leader=True)
        if now >= deadline:
            deadline = now + 0.025
    assert len(read_times) <= 80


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


@pytest.mark.parametrize(("slowdown", "expected"), [(1, [1]), (6, [])])
def test_uneven_delays_demote_no_aggregator_under_general_overload(slowdown, expected):
    cluster = ScriptedCluster()
    proposer = cluster.world.processes[COORDINATOR].machine._proposer
    set_slowdown(cluster.world, proposer, lambda: slowdown)
    for _ in range(20):
        cluster.world.stall(NodeId(Role.AGGREGATOR, 1), COORDINATOR, 0.09)
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == expected


def test_round_trip_includes_the_links_to_the_aggregators():
    cluster = ScriptedCluster()
    process = cluster.world.processes[COORDINATOR]
    set_round_trip(process, 0.06, Role.AGGREGATOR)
    cluster.run_for(1.5)
    assert process.machine._proposer.round_trips.sustained_s == pytest.approx(0.06, abs=0.005)


@pytest.mark.parametrize(
    ("count", "slow_count", "expected_s"),
    [(1, 1, 1), (2, 1, 0), (3, 2, 1), (4, 1, 0), (4, 2, 1), (8, 2, 0), (8, 3, 1)],
)
def test_round_trip_is_to_the_aggregators_that_cannot_be_demoted(count, slow_count, expected_s):
    monitor = RoundTripMonitor(3)
    for number in range(count):
        monitor.add_sample(NodeId(Role.AGGREGATOR, number), 9 if number < slow_count else 10, 10)
    for now in (10, 12):
        monitor.update_estimates(0, now, is_leader=True)
    assert monitor.sustained_s == expected_s
