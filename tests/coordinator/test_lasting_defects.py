"""A lasting defect of some receivers, together with a passing fault, at 100 frames per second."""

import gc
import math
from random import Random
from types import FunctionType, ModuleType

import pytest
from msgspec.structs import replace

from spectrum_watch.aggregator.tasks import OpenTask
from spectrum_watch.configuration import NodeId, Role, Timing
from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.coordinator.routing import MAX_BACKOFF_S, STABLE_PERIOD_S
from spectrum_watch.coordinator.scheduler import Scheduler
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.control import RosterAction
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status
from spectrum_watch.protocol.replication import Prepare
from spectrum_watch.protocol.solving import SolverPoll
from spectrum_watch.recovery import methods
from spectrum_watch.solver.exchange import Exchange
from tests.coordinator.scripted_fleet import BAND, HOLDER, ScriptedCluster
from tests.coordinator.test_scheduler import check_maps
from tests.peers import COORDINATOR
from tests.simulator.world import UNIX_OFFSET_S, Process

FAST_BAND = replace(BAND, frame_period_ms=10)
RECEIVER_COUNT = 20
DEFECTS = ["late_clock", "slow_resend", "slow_link", "silent"]


def create_cluster(**timing):
    return ScriptedCluster(RECEIVER_COUNT, Timing(**timing), FAST_BAND)


@pytest.fixture
def cluster():
    return create_cluster()


def get_backlog_s(cluster):
    return (cluster.current_frame - cluster.observer.records[-1].end_frame) / 100


def list_recovered_maps(cluster):
    return [item for record in cluster.observer.records for item in record.recovered]


def restart_coordinator(cluster, downtime_s=0):
    cluster.world.processes[COORDINATOR].stop()
    cluster.run_for(downtime_s)
    cluster.world.processes[COORDINATOR].start()


def run_outage(cluster, duration_s):
    """Leave half of the receivers disconnected. Return the frames until now."""
    start_frame = cluster.current_frame + 1
    cluster.set_connected(range(10))
    cluster.run_for(duration_s)
    return range(start_frame, cluster.current_frame - 30)


def count_reachable_objects(roots, counted_types, excluded):
    visited, pending = {id(excluded): excluded}, list(roots)
    while pending:
        item = pending.pop()
        if id(item) not in visited and not isinstance(item, type | ModuleType | FunctionType):
            visited[id(item)] = item
            pending += gc.get_referents(item)
    return sum(isinstance(item, counted_types) for item in visited.values())


def require_iterations(monkeypatch, count):
    """Make each frame need `count` consecutive iterations over the same contributors."""
    verify_frame, evaluated = methods.verify_frame, {}

    def verify_hard_frame(shape, iterations):
        evaluated[id(iterations[-1].query)] = iterations[-1]  # Later answers carry no progress.
        recent = [evaluated.get(id(item.query), item) for item in iterations[-count:]]
        is_fixed = len({item.total.contributors for item in recent}) == 1
        return verify_frame(shape, iterations) if is_fixed and len(iterations) >= count else None

    monkeypatch.setattr(methods, "verify_frame", verify_hard_frame)


def run_throttled(cluster, duration_s):
    for _ in range(round(duration_s / 0.3)):
        cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), math.inf)
        cluster.run_for(0.29)
        cluster.delays_s = {}
        cluster.run_for(0.01)


def inject_defect(cluster, defect, numbers):
    if defect in ("slow_link", "silent"):
        cluster.delays_s |= dict.fromkeys(numbers, 1.2 if defect == "slow_link" else math.inf)
        return
    cluster.get_outcome = lambda number, _: Outcome.DELAYED if number in numbers else Outcome.STORED
    for number in numbers:
        health = cluster.healths[number]
        cluster.healths[number] = replace(health, is_radio_sending=defect == "slow_resend")


@pytest.mark.parametrize("defect", DEFECTS)
def test_backlog_drains_with_a_straggler_and_uses_every_receiver_that_keeps_pace(cluster, defect):
    inject_defect(cluster, defect, [19])
    cluster.delays_s[18] = 0.15
    cluster.run_for(3)
    frames = range(cluster.current_frame, cluster.current_frame + 400)
    restart_coordinator(cluster, 5)
    cluster.run_for(8)
    assert get_backlog_s(cluster) < 0.2
    for record in cluster.observer.records:
        assert record.frame not in frames or record.contributors[0] >= (0, 18)


def test_backlog_of_hard_frames_drains_with_a_slow_link(monkeypatch, cluster):
    require_iterations(monkeypatch, 4)
    inject_defect(cluster, "slow_link", [19])
    restart_coordinator(cluster, 4)
    cluster.run_for(8)
    assert get_backlog_s(cluster) < 0.2


def test_backlog_drains_although_receivers_are_late_in_turns(cluster):
    cluster.get_outcome = lambda number, frame: (
        Outcome.DELAYED if number == frame // 25 % RECEIVER_COUNT else Outcome.STORED
    )
    restart_coordinator(cluster, 5)
    cluster.run_for(9)
    assert get_backlog_s(cluster) < 0.2


@pytest.mark.parametrize("defect", DEFECTS)
def test_recovery_finishes_with_a_straggler(cluster, defect):
    frames = run_outage(cluster, 5)
    cluster.set_connected(range(RECEIVER_COUNT))
    inject_defect(cluster, defect, [19])
    assert cluster.run_for(8)[-1].unrecovered == ()
    assert {item.frame for item in list_recovered_maps(cluster)} >= set(frames)


def test_backlog_drains_although_a_third_of_the_radios_keep_pace_3_s_late(monkeypatch, cluster):
    require_iterations(monkeypatch, 3)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.03)
    cluster.get_outcome = lambda number, frame: (
        Outcome.DELAYED if number < 6 and frame > cluster.current_frame - 300 else Outcome.STORED
    )
    cluster.run_for(1)
    restart_coordinator(cluster, 4)
    cluster.run_for(8)
    assert get_backlog_s(cluster) < 0.3


@pytest.mark.parametrize("defect", ["late_clock", "slow_link"])
def test_status_names_a_receiver_that_is_always_late(cluster, defect):
    inject_defect(cluster, defect, [19])
    cluster.run_for(6)
    assert list(cluster.observer.status.problems) == [19]


@pytest.mark.parametrize("timeout_s", [0.5, 3])
@pytest.mark.parametrize("frame_step", [1, 2, 10])
@pytest.mark.parametrize("outcome", [Outcome.SKIPPED, Outcome.INVALID])
def test_frames_without_a_quorum_share_one_timeout(outcome, frame_step, timeout_s):
    cluster = create_cluster(insufficient_timeout_ms=1000 * timeout_s)
    cluster.set_connected(range(12))
    frames = range(cluster.current_frame + 1, 2**48, frame_step)
    cluster.get_outcome = lambda number, frame: (
        outcome if number == 0 and frame in frames else Outcome.STORED
    )
    records = cluster.run_for(timeout_s + 2)
    assert get_backlog_s(cluster) < 0.2
    for record in records:
        assert (record.status is Status.INSUFFICIENT) == (record.frame in frames)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(1.5)
    assert frames[0] in {item.frame for item in list_recovered_maps(cluster)}


def test_standby_judges_the_fleet_by_the_saved_roster(cluster):
    cluster.change_roster(RosterAction.RETIRE, *range(11, RECEIVER_COUNT))
    cluster.set_connected(range(11))
    node, aggregators = (
        NodeId(Role.COORDINATOR, 1),
        cluster.configuration.list_nodes(Role.AGGREGATOR),
    )
    standby = Coordinator(cluster.configuration, node, Random(1))
    Process(cluster.world, node, lambda _: standby, [HOLDER, *aggregators]).start()
    cluster.run_for(1)
    for aggregator in aggregators:
        cluster.world.stall(aggregator, COORDINATOR, 60)
    check_maps(cluster.run_for(1), ((0, 10),))


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("action", sorted({*RosterAction} - {RosterAction.DISCARD}))
def test_frame_is_recovered_under_its_own_roster(cluster, action, has_failover):
    changed, contributors, excluded = range(16, RECEIVER_COUNT), ((8, 19),), {}
    if action is RosterAction.ADD:
        cluster.change_roster(RosterAction.RETIRE, *changed)
        contributors = ((6, 15),)
    elif action is RosterAction.RELEASE:
        cluster.change_roster(RosterAction.QUARANTINE, *changed)
        contributors, excluded = ((4, 15),), {"quarantined": ((16, 19),)}
    first_id = contributors[0][0]
    cluster.get_outcome = lambda number, _: Outcome.SKIPPED if number < first_id else Outcome.STORED
    frames = run_outage(cluster, 1.5)
    assert cluster.change_roster(action, *changed).error is None
    if has_failover:
        restart_coordinator(cluster)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(3)
    maps = [item for item in list_recovered_maps(cluster) if item.frame in frames]
    assert len(maps) == len(frames)
    check_maps(maps, contributors, no_measurement=((0, first_id - 1),), **excluded)


def test_retired_receiver_contributes_to_the_frames_before_its_retirement(cluster):
    frames = run_outage(cluster, 1.5)
    cluster.change_roster(RosterAction.RETIRE, 19)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(2)
    maps = [item for item in list_recovered_maps(cluster) if item.frame in frames]
    assert len(maps) == len(frames)
    check_maps(maps, ((0, 19),))


def test_frames_that_need_a_destroyed_receiver_can_be_closed(cluster):
    cluster.get_outcome = lambda number, _: Outcome.SKIPPED if number < 8 else Outcome.STORED
    frames = run_outage(cluster, 1.5)
    cluster.change_roster(RosterAction.RETIRE, 19)
    cluster.set_connected(range(19))
    assert cluster.run_for(5)[-1].unrecovered
    assert "0 is in the roster" in cluster.change_roster(RosterAction.DISCARD, 0, 19).error
    assert cluster.change_roster(RosterAction.DISCARD, 19).error is None
    assert not cluster.run_for(5)[-1].unrecovered
    assert cluster.closed_end_frames[0] > frames[-1]


def test_frames_get_maps_if_a_retired_and_quarantined_receiver_returns_with_its_disk(cluster):
    cluster.get_outcome = lambda number, _: Outcome.SKIPPED if number < 8 else Outcome.STORED
    frames = run_outage(cluster, 1.5)
    cluster.change_roster(RosterAction.RETIRE, 19)
    cluster.change_roster(RosterAction.QUARANTINE, 19)
    cluster.set_connected(range(19))
    cluster.run_for(5)
    cluster.change_roster(RosterAction.ADD, 19)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(5)
    assert {item.frame for item in list_recovered_maps(cluster)} >= set(frames)


@pytest.mark.parametrize("has_failover", [False, True])
def test_retired_receiver_contributes_to_no_map_saved_after_its_quarantine(cluster, has_failover):
    frames = run_outage(cluster, 8)
    cluster.change_roster(RosterAction.RETIRE, 19)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(0.5)
    change_frame = cluster.change_roster(RosterAction.QUARANTINE, 19).frame
    cluster.change_roster(RosterAction.RETIRE, 19)
    if has_failover:
        restart_coordinator(cluster)
    cluster.run_for(6)
    records = [record for record in cluster.observer.records if record.frame >= change_frame]
    maps = [item for record in records for item in record.recovered if item.frame in frames]
    assert 100 < len(maps) < len(frames)
    check_maps(maps, ((0, 18),), quarantined=((19, 19),))
    assert {item.frame for item in list_recovered_maps(cluster)} >= set(frames)
    cluster.change_roster(RosterAction.ADD, 19)
    check_maps(cluster.run_for(0.5), ((0, 19),))


def test_later_duplicate_matrix_closes_no_earlier_frame(cluster):
    cluster.get_outcome = lambda number, _: Outcome.SKIPPED if number < 8 else Outcome.STORED
    frames = run_outage(cluster, 1.5)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.healths[0] = cluster.healths[15]
    cluster.run_for(2)
    maps = [item for item in list_recovered_maps(cluster) if item.frame in frames]
    assert len(maps) == len(frames)
    check_maps(maps, ((8, 19),), no_measurement=((0, 7),))


def test_earlier_duplicate_matrix_is_excluded_from_its_frames_only(cluster):
    frames = run_outage(cluster, 1.5)[20:60]
    cluster.set_connected(range(RECEIVER_COUNT))
    previous = ((frames.start, frames.stop, cluster.healths[19].fingerprint),)
    cluster.healths[0] = replace(cluster.healths[0], previous_fingerprints=previous)
    cluster.run_for(2)
    maps = list_recovered_maps(cluster)
    check_maps([item for item in maps if item.frame in frames], ((0, 18),), invalid=((19, 19),))
    check_maps([item for item in maps if item.frame not in frames], ((0, 19),))


def test_frames_that_too_many_duplicates_measured_are_closed(cluster):
    cluster.healths |= dict.fromkeys(range(11, RECEIVER_COUNT), cluster.healths[0])
    frame = cluster.current_frame + 100
    cluster.run_for(4)
    assert cluster.closed_end_frames[0] > frame
    assert not list_recovered_maps(cluster)


def test_receivers_of_a_lost_aggregator_are_never_offline(cluster):
    cluster.delays_s = {18: 0.09, 19: 0.09}
    cluster.run_for(0.3)
    cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].stop()
    cluster.run_for(1)
    assert not any(record.get_excluded(Exclusion.OFFLINE) for record in cluster.observer.records)


def test_receiver_without_a_matrix_has_a_silent_radio(cluster):
    cluster.healths[19] = replace(cluster.healths[19], fingerprint=None, is_radio_sending=False)
    cluster.get_outcome = lambda number, _: Outcome.WAITING if number == 19 else Outcome.STORED
    cluster.run_for(0.5)
    check_maps(cluster.run_for(1), ((0, 18),), radio_silent=((19, 19),))


def test_hard_frames_verify_although_receivers_miss_deadlines_in_turns(monkeypatch):
    cluster = ScriptedCluster(RECEIVER_COUNT)
    require_iterations(monkeypatch, 10)
    start_frame = cluster.current_frame
    for step in range(100):
        cluster.delays_s = {step % RECEIVER_COUNT: math.inf}
        cluster.run_for(0.08)
    records = [record for record in cluster.observer.records if record.frame > start_frame]
    assert len(records) > BAND.get_frame(6)
    assert {record.status for record in records} == {Status.OK}
    assert min(convert_to_bitmap(record.contributors).bit_count() for record in records) >= 18


SHORT_PAUSES = pytest.mark.xfail(
    strict=True, reason="journal/bugs/scheduling/receivers-paused-in-turns.md"
)


@pytest.mark.parametrize("pause_s", [1.8, pytest.param(0.5, marks=SHORT_PAUSES)])
def test_hard_frames_keep_pace_although_receivers_pause_in_turns(monkeypatch, pause_s):
    cluster = ScriptedCluster(48)
    require_iterations(monkeypatch, 12)
    for number in range(8):
        cluster.delays_s = dict.fromkeys(range(48), 0.035) | {number: math.inf}
        cluster.run_for(pause_s)
        assert cluster.observer.records[-1].end_frame > cluster.current_frame - BAND.get_frame(2)


def test_aggregator_with_slow_links_to_its_receivers_loses_them_until_they_are_fast(cluster):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].machine
    aggregator.link_delay_s = 1.2
    cluster.run_for(3)
    records = cluster.run_for(2 * MAX_BACKOFF_S)
    check_maps(records, ((0, 19),))
    assert max(map(cluster.get_latency_s, records)) < 0.2
    assert cluster.observer.status.slow_aggregators == [1]
    aggregator.link_delay_s = 0
    cluster.run_for(MAX_BACKOFF_S + 1)
    assert cluster.observer.status.slow_aggregators == []


def test_receivers_with_slow_primary_links_move_to_their_backup(cluster):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 0)].machine
    aggregator.link_delays_s.update(dict.fromkeys(range(6), 1.0))
    cluster.run_for(1)
    check_maps(cluster.run_for(2), ((0, 19),))


def test_aggregator_that_is_cut_off_from_its_receivers_loses_them_within_the_timeout(cluster):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].machine
    aggregator.link_delay_s = math.inf
    records = cluster.run_for(2 * MAX_BACKOFF_S)
    check_maps(records, ((0, 19),))
    assert max(map(cluster.get_latency_s, records)) < 0.5
    assert max(map(cluster.get_latency_s, records[100:])) < 0.2
    assert cluster.observer.status.slow_aggregators == [1]


def test_cut_off_aggregator_with_spare_cpu_is_demoted_although_all_answers_queue(cluster):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].machine
    for index in range(35):
        cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.06 if index % 4 else 0)
        aggregator.link_delay_s = math.inf if index >= 15 else 0
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == [1]
    assert {record.status for record in cluster.observer.records} == {Status.OK}


def test_overload_that_stalls_the_receivers_of_one_aggregator_demotes_none(cluster):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].machine
    for index in range(30):
        cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.06 if index % 4 else 0)
        aggregator.link_delay_s = math.inf if 15 <= index < 22 else 0
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == []


@pytest.mark.parametrize(("peer_pause_s", "expected"), [(0.045, []), (0, [1])])
def test_uneven_polls_demote_an_aggregator_only_if_its_peer_has_spare_cpu(peer_pause_s, expected):
    cluster = ScriptedCluster()
    cluster.run_for(0.5)
    for _ in range(20):
        cluster.world.processes[NodeId(Role.AGGREGATOR, 0)].pause(peer_pause_s)
        cluster.world.stall(NodeId(Role.AGGREGATOR, 1), COORDINATOR, 0.09)
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == expected


def test_cut_off_aggregator_hands_over_to_one_that_has_just_healed(cluster):
    first, second = (cluster.world.processes[NodeId(Role.AGGREGATOR, n)].machine for n in (0, 1))
    first.link_delay_s = math.inf
    cluster.run_for(1)
    first.link_delay_s = 0
    cluster.run_for(1)
    second.link_delay_s = math.inf
    check_maps(cluster.run_for(3), ((0, 19),))


@pytest.mark.parametrize("number", [0, 1])
def test_either_of_two_cut_off_aggregators_takes_every_receiver_when_it_heals(cluster, number):
    first, second = (cluster.world.processes[NodeId(Role.AGGREGATOR, n)].machine for n in (0, 1))
    first.link_delay_s = math.inf
    cluster.run_for(1)
    second.link_delay_s = math.inf
    cluster.run_for(2)
    (first, second)[number].link_delay_s = 0
    cluster.run_for(0.5)
    records = cluster.run_for(3)
    check_maps(records, ((0, 19),))
    assert max(map(cluster.get_latency_s, records)) < 0.2


@pytest.mark.parametrize("fault", ["disconnect", "pause"])
def test_flapping_aggregator_does_not_restart_long_frames_forever(monkeypatch, cluster, fault):
    aggregator = cluster.world.processes[NodeId(Role.AGGREGATOR, 0)]
    require_iterations(monkeypatch, 12)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.08)
    for _ in range(8):
        aggregator.pause(0.3) if fault == "pause" else aggregator.cut_link(COORDINATOR, 0)
        cluster.run_for(0.9)
    assert get_backlog_s(cluster) < 3
    assert cluster.observer.status.slow_aggregators == [0]
    monkeypatch.undo()
    cluster.run_for(STABLE_PERIOD_S + MAX_BACKOFF_S + 1)
    assert cluster.observer.status.slow_aggregators == []


@pytest.mark.parametrize(("numbers", "loss_count"), [((0,), 1), ((0, 1), 4)])
def test_single_or_shared_disconnects_demote_none(monkeypatch, cluster, numbers, loss_count):
    require_iterations(monkeypatch, 12)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.08)
    for _ in range(loss_count):
        for number in numbers:
            cluster.world.processes[NodeId(Role.AGGREGATOR, number)].cut_link(COORDINATOR, 0)
        cluster.run_for(1)
        assert cluster.observer.status.slow_aggregators == []


@pytest.mark.parametrize("silent_count", [9, 15])
def test_outage_of_silent_receivers_keeps_pace(cluster, silent_count):
    cluster.delays_s = dict.fromkeys(range(silent_count), math.inf)
    records = cluster.run_for(6)
    assert max(get_backlog_s(cluster), *map(cluster.get_latency_s, records)) < 0.7


def test_aggregators_that_starve_in_turns_keep_their_receivers(cluster):
    aggregators = [cluster.world.processes[NodeId(Role.AGGREGATOR, n)].machine for n in (0, 1)]
    for step in range(1, 16):
        for index, aggregator in enumerate(aggregators):
            aggregator.link_delay_s = 0.02 if step % 8 == 4 * index else 0.3
        for _ in range(4):
            cluster.run_for(0.1)
            assert cluster.observer.status.slow_aggregators == []


def test_stalled_receivers_of_every_aggregator_demote_none(cluster):
    cluster.delays_s = dict.fromkeys(range(14), math.inf)
    cluster.run_for(2)
    assert cluster.observer.status.slow_aggregators == []


@pytest.mark.parametrize("changes", [{"is_radio_sending": False}, {"is_radio_invalid": True}])
def test_leader_yields_unless_it_reaches_a_quorum_of_sending_radios(cluster, changes):
    for number in range(9):
        cluster.healths[number] = replace(cluster.healths[number], **changes)
    prepares = []
    cluster.world.send_observers[Prepare].append(lambda *event: prepares.append(event[-1]))
    cluster.run_for(1)
    assert prepares[-1].yields


@pytest.mark.parametrize(
    ("numbers", "loss_count", "expected"),
    [((0, 1), 20, True), ((0,), 20, False), ((0, 1), 2, False)],
)
def test_leader_yields_if_its_quorum_needs_unstable_links(cluster, numbers, loss_count, expected):
    prepares = []
    cluster.world.send_observers[Prepare].append(lambda *event: prepares.append(event[-1]))
    for _ in range(loss_count):
        for number in numbers:
            cluster.world.processes[NodeId(Role.AGGREGATOR, number)].cut_link(COORDINATOR, 0)
        cluster.run_for(0.15)
    cluster.run_for(1)
    assert prepares[-1].yields == expected
    cluster.run_for(STABLE_PERIOD_S)
    assert not prepares[-1].yields


def test_leader_is_isolated_only_without_any_aggregator(cluster):
    prepares = []
    cluster.world.send_observers[Prepare].append(lambda *event: prepares.append(event[-1]))
    for number, expected in enumerate([False, True]):
        cluster.world.processes[NodeId(Role.AGGREGATOR, number)].stop()
        cluster.run_for(1)
        assert prepares[-1].is_isolated == expected


def test_slow_links_of_all_but_a_quorum_delay_no_map(cluster):
    inject_defect(cluster, "slow_link", range(12, RECEIVER_COUNT))
    cluster.run_for(5)
    records = cluster.run_for(2)
    check_maps(records, ((0, 11),), late=((12, 19),))
    assert max(map(cluster.get_latency_s, records)) < 0.2


def test_slow_links_of_retired_receivers_lengthen_no_deadline():
    cluster = ScriptedCluster(60)
    cluster.change_roster(RosterAction.RETIRE, *range(32, 60))
    cluster.delays_s = dict.fromkeys(range(30, 60), 1.2)
    cluster.run_for(8)
    records = cluster.run_for(2)
    check_maps(records, ((0, 29),), late=((30, 31),))
    assert max(map(cluster.get_latency_s, records)) < 0.2


def test_first_frames_of_idle_radios_outlast_a_pause_of_their_receivers(cluster):
    sending = dict(cluster.healths)
    for number, health in sending.items():
        cluster.healths[number] = replace(health, is_radio_sending=False, is_radio_connected=True)
    cluster.get_outcome = lambda *_: Outcome.WAITING
    cluster.run_for(3)
    first_frame = cluster.current_frame + 1
    cluster.delays_s = dict.fromkeys(sending, math.inf)
    cluster.run_for(0.4)
    cluster.get_outcome = lambda _, frame: (
        Outcome.STORED if frame >= first_frame else Outcome.SKIPPED
    )
    cluster.healths, cluster.delays_s = sending, {}
    cluster.run_for(1)
    check_maps(
        [item for item in cluster.observer.records if item.end_frame > first_frame], ((0, 19),)
    )


def test_idle_radios_cause_only_one_long_timeout():
    cluster = create_cluster(insufficient_timeout_ms=5000)
    for number in range(10):
        health = cluster.healths[number]
        cluster.healths[number] = replace(health, is_radio_sending=False, is_radio_connected=True)
    cluster.get_outcome = lambda number, _: Outcome.WAITING if number < 10 else Outcome.STORED
    cluster.run_for(8)
    records = cluster.run_for(3)
    assert {record.status for record in records} == {Status.INSUFFICIENT}
    assert max(map(cluster.get_latency_s, records)) < 1


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_long_frame_waits_for_the_whole_timeout(is_disconnected):
    cluster = ScriptedCluster(RECEIVER_COUNT, band=replace(BAND, frame_period_ms=500))
    cluster.run_for(2)
    frame = cluster.current_frame + 1
    cluster.run_for(
        cluster.band.get_start_time(frame + 1) - UNIX_OFFSET_S - cluster.world.now - 0.05
    )
    if is_disconnected:
        cluster.set_connected(range(10))
    cluster.delays_s = dict.fromkeys(range(10, RECEIVER_COUNT), math.inf)
    cluster.run_for(0.4)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.delays_s = {}
    cluster.run_for(1)
    check_maps([item for item in cluster.observer.records if item.frame == frame], ((0, 19),))


def test_maps_keep_pace_although_the_quorum_needs_a_slow_receiver():
    cluster = create_cluster(insufficient_timeout_ms=5000)
    cluster.set_connected(range(12))
    cluster.delays_s[11] = 2.5
    cluster.run_for(25)
    assert get_backlog_s(cluster) < 5.5


def test_backlog_and_recovery_outpace_real_time_while_every_receiver_is_throttled(cluster):
    restart_coordinator(cluster, 5)
    run_throttled(cluster, 5)
    assert get_backlog_s(cluster) < 1
    run_outage(cluster, 10)
    cluster.set_connected(range(RECEIVER_COUNT))
    run_throttled(cluster, 10)
    assert cluster.observer.records[-1].unrecovered == ()
    assert get_backlog_s(cluster) < 1


def test_recovery_advances_while_a_throttled_fleet_solves_hard_frames(monkeypatch, cluster):
    run_outage(cluster, 3)
    require_iterations(monkeypatch, 7)
    cluster.set_connected(range(RECEIVER_COUNT))
    run_throttled(cluster, 15)
    assert cluster.observer.records[-1].unrecovered == ()
    assert get_backlog_s(cluster) < 3


def test_throttled_fleet_recovers_at_twice_real_time(monkeypatch, cluster):
    run_outage(cluster, 10)
    require_iterations(monkeypatch, 3)
    cluster.set_connected(range(RECEIVER_COUNT))
    run_throttled(cluster, 1.5 + 10 / 2)
    assert cluster.observer.records[-1].count_unrecovered_frames() == 0


def test_recovery_keeps_pace_while_every_radio_is_too_late_for_live_maps(monkeypatch, cluster):
    require_iterations(monkeypatch, 2)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.3)
    cluster.get_outcome = lambda _, frame: (
        Outcome.STORED if frame < cluster.current_frame - 200 else Outcome.DELAYED
    )
    records = cluster.run_for(15)
    assert records[-1].status is Status.INSUFFICIENT
    assert records[-1].count_unrecovered_frames() < 450


def test_backlogs_outages_and_elections_leave_no_state_behind():
    cluster, sizes = ScriptedCluster(RECEIVER_COUNT), []
    roles = Role.COORDINATOR, Role.SOLVER, Role.AGGREGATOR
    machines = [
        item.machine for node, item in cluster.world.processes.items() if node.role in roles
    ]
    for _ in range(8):
        cluster.world.stall(HOLDER, COORDINATOR, 2)
        cluster.run_for(3)
        run_outage(cluster, 1.5)
        cluster.set_connected(range(RECEIVER_COUNT))
        cluster.run_for(2.5)
        sizes.append(
            count_reachable_objects(
                machines, (Job, Exchange, OpenTask, MapRecord, Scheduler), cluster
            )
        )
    assert cluster.observer.status.counters["coordinator_elections"] > 8
    assert max(sizes) < 20


def test_maps_keep_pace_with_more_tasks_per_tick_than_a_message_holds(monkeypatch):
    require_iterations(monkeypatch, 4)
    cluster = create_cluster(
        tick_period_ms=300, latency_budget_ms=2000, insufficient_timeout_ms=2000
    )
    check_maps(cluster.run_for(15), ((0, 19),))
    assert get_backlog_s(cluster) < 2


@pytest.mark.parametrize("outcome", [Outcome.STORED, Outcome.SKIPPED])
def test_no_record_is_saved_before_its_frame_ends(cluster, outcome):
    cluster.change_roster(RosterAction.QUARANTINE, 19)
    cluster.delays_s[19] = 0.085  # Frames open earlier, but do not await this receiver.
    cluster.get_outcome = lambda *_: outcome
    records = cluster.run_for(4)
    assert len(records) > 100
    saved_times = cluster.observer.saved_times
    assert all(
        saved_times[record.frame] >= FAST_BAND.get_start_time(record.end_frame)
        for record in records
    )


def test_frames_behind_a_slowly_solved_one_join_the_backlog_until_it_has_drained(
    monkeypatch, cluster
):
    polls = []
    cluster.world.send_observers[SolverPoll].append(lambda *event: polls.append(event[-1]))
    require_iterations(monkeypatch, 4)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.3)
    cluster.run_for(3)
    assert polls[-1].view.is_behind
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.12)
    check_maps(cluster.run_for(5), ((0, 19),))
    assert not polls[-1].view.is_behind


def test_uneven_polls_demote_no_aggregator_while_all_answers_queue(cluster):
    aggregator = NodeId(Role.AGGREGATOR, 1)
    for index in range(30):
        cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.06 if index % 4 else 0)
        if index >= 10:
            cluster.world.stall(aggregator, COORDINATOR, 0.06)
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == []


def test_open_frames_are_not_queried_again_while_their_missing_receivers_are_absent(cluster):
    cluster.set_connected(range(12))
    frames, queried = range(cluster.current_frame + 1, cluster.current_frame + 100, 2), set()

    def get_outcome(number, frame):
        queried.add(frame)
        return Outcome.SKIPPED if number == 0 and frame in frames else Outcome.STORED

    cluster.get_outcome = get_outcome
    cluster.run_for(5)
    queried.clear()
    cluster.run_for(2)
    assert queried.isdisjoint(frames)
