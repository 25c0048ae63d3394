"""When a coordinator publishes, waits, retries or gives up, as the saved log shows it."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.routing import MAX_BACKOFF_S
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.control import Change, RosterAction
from spectrum_watch.protocol.fusion import Orders, Outcome
from spectrum_watch.protocol.records import FRAME_LIMIT, MAX_ATTACHMENT_COUNT, Exclusion, Status
from spectrum_watch.recovery.crowding import CrowdingMonitor
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import decode_query
from spectrum_watch.replication.cluster_clock import ClusterClock
from tests.coordinator.scripted_fleet import (
    ACTIVE_CHANNEL,
    BAND,
    HOLDER,
    SOLVERS,
    TIMING,
    ScriptedCluster,
)
from tests.peers import COORDINATOR
from tests.simulator.world import UNIX_OFFSET_S

INSUFFICIENT_TIMEOUT_S = TIMING.insufficient_timeout_ms / 1000
BUDGET_S = TIMING.latency_budget_ms / 1000


@pytest.fixture
def cluster():
    return ScriptedCluster()


def check_maps(records, contributors, **excluded):
    expected = {Exclusion[reason.upper()]: ranges for reason, ranges in excluded.items()}
    assert records
    for record in records:
        assert (record.status, record.channels) == (Status.OK, (ACTIVE_CHANNEL,))
        assert (record.contributors, dict(record.excluded)) == (contributors, expected)


def check_history(cluster, contributors=((0, 39),)):
    """Every frame up to the present has exactly one map, live or recovered."""
    records = cluster.observer.records
    maps = [record for record in records if record.status is not Status.INSUFFICIENT]
    maps += [item for record in records for item in record.recovered]
    assert sorted(item.frame for item in maps) == [*range(records[0].frame, records[-1].end_frame)]
    assert {item.channels for item in maps} == {(ACTIVE_CHANNEL,)}
    assert contributors is None or {item.contributors for item in maps} == {contributors}
    assert records[-1].unrecovered == ()
    assert cluster.current_frame - records[-1].end_frame <= BAND.get_frame(BUDGET_S)


def test_480_of_800_make_a_map_and_479_do_not():
    cluster = ScriptedCluster(800)
    cluster.set_connected(range(480))
    check_maps(cluster.run_for(0.5), ((0, 479),), offline=((480, 799),))
    cluster.set_connected(range(479))
    records = cluster.run_for(INSUFFICIENT_TIMEOUT_S + 1)
    assert {(record.status, record.channels) for record in records} == {(Status.INSUFFICIENT, ())}
    assert records[-1].contributors == ((0, 478),)


def test_outage_shorter_than_the_timeout_loses_no_frame(cluster):
    cluster.set_connected(range(20))
    assert cluster.run_for(0.8 * INSUFFICIENT_TIMEOUT_S) == []
    cluster.set_connected(range(40))
    latest = cluster.run_for(1)[-1]
    assert {record.status for record in cluster.observer.records} == {Status.OK}
    assert cluster.get_latency_s(latest) < 0.2


def test_recovery_waits_until_the_fleet_has_stopped_growing(cluster):
    cluster.set_connected([])
    cluster.run_for(3)
    for count in range(2, 41, 2):
        cluster.set_connected(range(count))
        cluster.run_for(0.2)
        if count == 24:
            quorum_frame = cluster.current_frame
    cluster.run_for(5)
    check_history(cluster, None)
    recovered = [item for record in cluster.observer.records for item in record.recovered]
    check_maps(recovered, ((0, 39),))
    assert max(item.frame for item in recovered) < quorum_frame


@pytest.mark.parametrize("interval_s", [0.53, 1.27])
def test_recovery_survives_restarts_of_the_coordinator(cluster, interval_s):
    cluster.set_connected(range(20))
    cluster.run_for(6)
    cluster.set_connected(range(40))
    for _ in range(3):
        cluster.run_for(interval_s)
        cluster.world.processes[COORDINATOR].stop()
        cluster.world.processes[COORDINATOR].start()
    cluster.run_for(5)
    check_history(cluster)


def test_frames_that_returning_receivers_lack_are_closed_without_a_map(cluster):
    cluster.set_connected(range(20))
    cluster.run_for(2)
    frame = cluster.current_frame
    assert cluster.closed_end_frames[0] <= frame - BAND.get_frame(2)
    cluster.get_outcome = lambda number, key: (
        Outcome.SKIPPED if number >= 20 and key < frame else Outcome.STORED
    )
    cluster.set_connected(range(40))
    assert cluster.run_for(2)[-1].unrecovered == ()
    assert not any(record.recovered for record in cluster.observer.records)
    assert cluster.closed_end_frames[0] > frame


def test_new_coordinator_lets_the_fleet_connect_before_it_closes_a_backlog(cluster):
    cluster.world.processes[COORDINATOR].stop()
    cluster.set_connected(range(24))
    cluster.run_for(2)
    cluster.world.processes[COORDINATOR].start()
    for count in range(28, 41, 4):
        cluster.run_for(0.5)
        cluster.set_connected(range(count))
    cluster.run_for(3)
    check_history(cluster)


def test_clock_that_steps_ahead_during_an_outage_closes_no_future_frame(cluster):
    cluster.get_outcome = lambda _, key: (
        Outcome.STORED if key <= cluster.current_frame else Outcome.DELAYED
    )
    cluster.set_connected(range(20))
    cluster.world.processes[HOLDER].clock_step_s = 30
    cluster.run_for(3)
    assert cluster.observer.records[-1].end_frame <= cluster.current_frame + 1
    cluster.world.processes[HOLDER].clock_step_s = 0
    cluster.set_connected(range(40))
    cluster.run_for(5)
    check_history(cluster)


def test_receiver_that_keeps_reconnecting_does_not_extend_the_outage_timeout(cluster):
    for step in range(round(10 * (INSUFFICIENT_TIMEOUT_S + 1))):
        cluster.set_connected(range(10 + step % 2))
        cluster.run_for(0.1)
    latest = cluster.observer.records[-1]
    assert latest.status is Status.INSUFFICIENT
    assert cluster.current_frame - latest.end_frame < BAND.get_frame(1)


def test_long_outage_keeps_pace_and_is_recovered_behind_live_frames(cluster):
    cluster.set_connected(range(20))
    records = cluster.run_for(10)
    assert {record.status for record in records} == {Status.INSUFFICIENT}
    assert cluster.get_latency_s(records[-1]) <= BUDGET_S
    cluster.set_connected(range(40))
    records = cluster.run_for(6)
    assert max(map(cluster.get_latency_s, records)) < BUDGET_S / 2
    check_history(cluster)


def test_day_without_measurements_is_saved_as_a_few_ranges(cluster):
    start_frame = cluster.current_frame
    end_frame = start_frame + BAND.get_frame(86_400)
    cluster.get_outcome = lambda _, frame: (
        Outcome.SKIPPED if start_frame <= frame < end_frame else Outcome.STORED
    )
    for process in cluster.world.processes.values():
        process.clock_step_s = 86_400
    records = cluster.run_for(3)
    assert len(records) < 300
    assert records[-1].frame > end_frame
    for record in records:
        assert (record.status is Status.OK) == (record.frame >= end_frame)


@pytest.mark.parametrize(
    ("outcome", "reason"),
    [(Outcome.SKIPPED, Exclusion.NO_MEASUREMENT), (Outcome.INVALID, Exclusion.INVALID)],
)
def test_frame_that_over_40_percent_lack_closes_at_once(cluster, outcome, reason):
    frame = cluster.current_frame + 2
    lacking_counts = {frame: 17, frame + 1: 16}
    cluster.get_outcome = lambda number, key: (
        outcome if number < lacking_counts.get(key, 0) else Outcome.STORED
    )
    records = {record.frame: record for record in cluster.run_for(0.6)}
    assert records[frame].status is Status.INSUFFICIENT
    assert records[frame].excluded == ((reason, ((0, 16),)),)
    check_maps([records[frame + 1]], ((16, 39),), **{reason.name: ((0, 15),)})


def test_frame_that_may_still_arrive_is_held_for_the_timeout_and_order_is_kept(cluster):
    frame = cluster.current_frame + 1
    cluster.get_outcome = lambda _, key: Outcome.WAITING if key == frame else Outcome.STORED
    first, *others = cluster.run_for(INSUFFICIENT_TIMEOUT_S + 1)
    assert (first.status, first.unrecovered) == (Status.INSUFFICIENT, ((frame, frame + 1),))
    assert cluster.get_latency_s(first) >= INSUFFICIENT_TIMEOUT_S - 0.1
    check_maps(others, ((0, 39),))


def test_overlapping_sum_is_refused_and_its_query_reissued(cluster):
    expected = cluster.run_for(0.3)[-1]
    repeated = []

    def repeat_first_sums(sums):
        if len(repeated) < 5 and sums.sums and decode_bitmap(sums.sums[0][1]) & 1:
            repeated.append(sums)
            return replace(sums, sums=sums.sums * 2)
        return sums

    cluster.alter_sums = repeat_first_sums
    records = cluster.run_for(1)
    check_maps(records, ((0, 39),))
    assert {record.score_tenths for record in records} == {expected.score_tenths}
    solvers = [cluster.world.processes[node].machine for node in SOLVERS]
    assert sum(solver.counters["refused_sums"] for solver in solvers) >= 5


@pytest.mark.parametrize(
    ("outcome", "reason"), [(Outcome.WAITING, "radio_silent"), (Outcome.DELAYED, "late")]
)
def test_missing_measurement_is_late_only_if_it_may_be_on_its_way(cluster, outcome, reason):
    cluster.get_outcome = lambda number, _: outcome if number == 39 else Outcome.STORED
    records = cluster.run_for(1)
    check_maps(records, ((0, 38),), **{reason: ((39, 39),)})
    assert max(map(cluster.get_latency_s, records)) <= BUDGET_S


def test_radios_that_are_catching_up_after_an_outage_lose_no_frame(cluster):
    cluster.set_connected(range(20))
    cluster.run_for(INSUFFICIENT_TIMEOUT_S + 1)
    cluster.set_connected(range(40))
    cluster.get_outcome = lambda *_: Outcome.DELAYED
    cluster.run_for(1.5)
    cluster.get_outcome = lambda *_: Outcome.STORED
    check_maps(cluster.run_for(4), ((0, 39),))
    check_history(cluster)


def test_slow_receiver_is_waited_for(cluster):
    cluster.delays_s[3] = BUDGET_S / 5
    check_maps(cluster.run_for(1), ((0, 39),))


def test_old_backlog_waits_for_a_receiver_that_is_too_slow_for_live_frames(cluster):
    cluster.delays_s[39] = 0.6 * BUDGET_S
    check_maps(cluster.run_for(2)[-5:], ((0, 38),), late=((39, 39),))
    cluster.world.stall(HOLDER, COORDINATOR, 5)
    cluster.run_for(1)
    start_frame = cluster.current_frame
    cluster.run_for(7)
    backlog = [record for record in cluster.observer.records if record.frame >= start_frame]
    check_maps(backlog[: BAND.get_frame(3)], ((0, 39),))


def test_new_coordinator_takes_its_first_hints_from_the_last_map(cluster):
    queries = []
    cluster.world.processes[COORDINATOR].stop()
    cluster.world.send_observers[Orders].append(
        lambda _, __, message: queries.extend(order.query for order in message.orders)
    )
    cluster.world.processes[COORDINATOR].start()
    cluster.run_for(1)
    assert decode_query(queries[0]).ordered_candidates == (ACTIVE_CHANNEL,)


def test_silent_receiver_is_waited_for_once_and_rejoins(cluster):
    cluster.delays_s[39] = math.inf
    records = cluster.run_for(1)
    check_maps(records, ((0, 38),), late=((39, 39),))
    assert cluster.get_latency_s(records[-1]) < 0.4 * BUDGET_S
    assert max(map(cluster.get_latency_s, records)) <= BUDGET_S
    assert cluster.observer.status.lagging == ((39, 39),)
    cluster.delays_s[39] = 0.01
    check_maps(cluster.run_for(1)[5:], ((0, 39),))


def test_receiver_that_stalls_briefly_is_waited_for_after_its_first_timely_answer(cluster):
    cluster.delays_s[39] = math.inf
    cluster.run_for(2 * BUDGET_S)
    assert cluster.observer.records[-1].excluded == ((Exclusion.LATE, ((39, 39),)),)
    cluster.delays_s[39] = BUDGET_S / 5
    check_maps(cluster.run_for(1)[1:], ((0, 39),))


@pytest.mark.parametrize("round_trip_s", [0.02, 0.06, 0.4])
def test_distant_fleet_is_asked_before_a_frame_ends(cluster, round_trip_s):
    cluster.delays_s = dict.fromkeys(range(40), round_trip_s)
    cluster.run_for(6)  # The round trips are measured meanwhile.
    leads_s = []

    def record_lead(sender, recipient, message):
        for order in message.orders:
            leads_s.append(BAND.get_start_time(order.frame + 1) - UNIX_OFFSET_S - cluster.world.now)

    cluster.world.send_observers[Orders].append(record_lead)
    check_maps(cluster.run_for(2), ((0, 39),))
    excess_s = max(leads_s) - min(round_trip_s / 2, BUDGET_S / 4)
    assert 0 <= excess_s <= 1.5 * TIMING.tick_period_ms / 1000


def test_slow_fleet_makes_maps_while_receivers_restart(cluster):
    cluster.delays_s = dict.fromkeys(range(40), 0.4)
    for step in range(70):
        cluster.set_connected(set(range(40)) - {step % 40})
        cluster.run_for(0.1)
    assert {record.status for record in cluster.observer.records} == {Status.OK}
    assert cluster.current_frame - cluster.observer.records[-1].frame < BAND.get_frame(2)


def test_slow_fleet_with_an_old_backlog_loses_no_frame(cluster):
    """A fleet that turns slow counts as silent until its round trip has been measured."""
    cluster.delays_s = dict.fromkeys(range(40), 1.5)
    measured_frame = cluster.current_frame + BAND.get_frame(1.5)
    cluster.run_for(15)
    cluster.delays_s = {}
    assert cluster.get_latency_s(cluster.run_for(4)[-1]) < 0.2
    check_maps([r for r in cluster.observer.records if r.end_frame > measured_frame], ((0, 39),))
    check_history(cluster)


@pytest.mark.parametrize("fault", ["reconnecting", "resending", "slow"])
def test_fault_within_a_long_timeout_leaves_only_live_maps(fault):
    cluster = ScriptedCluster(timing=replace(TIMING, insufficient_timeout_ms=5000))
    if fault == "reconnecting":
        for count in [0] * 20 + [*range(2, 41, 2)]:
            cluster.set_connected(range(count))
            cluster.run_for(0.1)
    elif fault == "resending":
        cluster.get_outcome = lambda *_: Outcome.DELAYED
        cluster.run_for(1.5)
    else:
        cluster.delays_s = dict.fromkeys(range(40), 1.5)
        cluster.run_for(15)
    cluster.delays_s, cluster.get_outcome = {}, lambda *_: Outcome.STORED
    assert cluster.get_latency_s(cluster.run_for(4)[-1]) < 0.2
    assert {record.status for record in cluster.observer.records} == {Status.OK}


def test_second_iteration_does_not_wait_for_the_first_ones_stragglers(cluster):
    task_times = {}

    def record_tasks(sender, recipient, message):
        for order in message.orders:
            times = task_times.setdefault(order.frame, {})
            times.setdefault(order.task_id, UNIX_OFFSET_S + cluster.world.now)

    cluster.world.send_observers[Orders].append(record_tasks)
    cluster.delays_s = dict.fromkeys(range(30, 40), math.inf)
    frame = cluster.current_frame + 1  # The stragglers are not yet known to be lagging.
    cluster.run_for(2 * BUDGET_S)
    second_time = max(task_times[frame].values())
    assert second_time - BAND.get_start_time(frame + 1) < 0.3 * BUDGET_S


def test_fleet_that_is_connected_but_silent_is_insufficient_with_bounded_delay(cluster):
    cluster.delays_s = dict.fromkeys(range(20), math.inf)
    records = cluster.run_for(8 * INSUFFICIENT_TIMEOUT_S)
    assert {record.status for record in records} == {Status.INSUFFICIENT}
    assert cluster.current_frame - records[-1].end_frame < BAND.get_frame(
        2 * INSUFFICIENT_TIMEOUT_S
    )


def test_insufficient_map_does_not_wait_for_its_successor(cluster):
    frame = cluster.current_frame + 2
    outcomes = {-1: Outcome.STORED, 0: Outcome.INVALID, 1: Outcome.WAITING}
    cluster.get_outcome = lambda _, key: outcomes[(key > frame) - (key < frame)]
    latest = cluster.run_for(INSUFFICIENT_TIMEOUT_S)[-1]
    assert (latest.frame, latest.status) == (frame, Status.INSUFFICIENT)


def test_receivers_of_a_lost_aggregator_move_to_their_backup(cluster):
    cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].stop()
    check_maps(cluster.run_for(1), ((0, 39),))


def test_frozen_aggregator_is_given_up_within_the_budget(cluster):
    aggregator = NodeId(Role.AGGREGATOR, 1)
    cluster.world.processes[aggregator].pause(2)
    cluster.run_for(0.7 * BUDGET_S)
    assignments = cluster.world.processes[COORDINATOR].machine._routing.assignments
    assert aggregator not in assignments
    cluster.run_for(1)
    check_history(cluster)


@pytest.mark.parametrize("pause_s", [0.06, 0.15, 0.5])
def test_aggregator_regains_its_receivers_soon_after_isolated_pauses(cluster, pause_s):
    for _ in range(3):
        cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].pause(pause_s)
        cluster.run_for(1)
        if pause_s < 0.5:  # Otherwise the third pause and its backoff fill the second.
            assert cluster.observer.status.slow_aggregators == []
    cluster.run_for(0.5)
    assert cluster.observer.status.slow_aggregators == []
    check_history(cluster)


def test_slow_aggregator_loses_its_receivers_until_it_has_recovered(cluster):
    for _ in range(20):
        cluster.stall_aggregator(1, 0.09)
        cluster.run_for(0.1)
    assert cluster.observer.status.slow_aggregators == [1]
    assert max(map(cluster.get_latency_s, cluster.observer.records[-10:])) < 0.06
    cluster.run_for(MAX_BACKOFF_S + 1)
    assert cluster.observer.status.slow_aggregators == []
    check_history(cluster)


@pytest.mark.parametrize("is_silent", [False, True])
def test_coordinator_that_reaches_no_aggregator_loses_no_frame(cluster, is_silent):
    duration_s = 3 * INSUFFICIENT_TIMEOUT_S
    aggregators = [p for node, p in cluster.world.processes.items() if node.role is Role.AGGREGATOR]
    for process in aggregators:
        if is_silent:
            cluster.stall_aggregator(process.node.number, duration_s)
        else:
            process.stop()
    assert cluster.run_for(duration_s) == []
    for process in aggregators:
        if not is_silent:
            process.start()
        cluster.run_for(0.5)
    assert cluster.get_latency_s(cluster.run_for(3)[-1]) < 0.2
    assert {record.status for record in cluster.observer.records} == {Status.OK}


@pytest.mark.parametrize("phase_s", [0, 0.016, 0.032])
def test_old_frames_in_flight_survive_a_fleet_that_returns_in_parts(cluster, phase_s):
    cluster.delays_s = dict.fromkeys(range(40), 0.03)
    cluster.run_for(1 + phase_s)
    aggregators = [p for node, p in cluster.world.processes.items() if node.role is Role.AGGREGATOR]
    for process in aggregators:
        process.stop()
    cluster.run_for(3 * INSUFFICIENT_TIMEOUT_S)
    cluster.set_connected(range(16))
    for process in aggregators:
        process.start()
    cluster.run_for(0.3)
    cluster.set_connected(range(40))
    assert cluster.run_for(4)
    assert {record.status for record in cluster.observer.records} == {Status.OK}


def test_receiver_with_a_lower_ids_matrix_is_excluded(cluster):
    cluster.healths[39] = cluster.healths[2]
    check_maps(cluster.run_for(1), ((0, 38),), invalid=((39, 39),))
    assert "same matrix" in cluster.observer.status.problems[39]
    assert cluster.closed_end_frames[39] == cluster.closed_end_frames[1]
    cluster.set_connected(range(40))
    check_maps(cluster.run_for(1), ((0, 39),))


def test_roster_change_takes_effect_at_its_frame_and_survives_the_coordinator(cluster):
    cluster.change_roster(RosterAction.RETIRE, 0, 1)
    frame = cluster.change_roster(RosterAction.QUARANTINE, 39).frame
    cluster.world.processes[COORDINATOR].stop()
    cluster.world.processes[COORDINATOR].start()
    assert cluster.run_for(2)
    records = {record.frame: record for record in cluster.observer.records}
    assert records[frame].attachments == (b"why",)
    check_maps([records[frame - 1]], ((2, 39),))
    check_maps(
        [records[key] for key in records if key >= frame], ((2, 38),), quarantined=((39, 39),)
    )
    cluster.change_roster(RosterAction.RELEASE, 39)
    cluster.change_roster(RosterAction.ADD, 0, 1)
    check_maps(cluster.run_for(0.5), ((0, 39),))


@pytest.mark.parametrize("change_count", [1, MAX_ATTACHMENT_COUNT + 2])
def test_changes_that_are_repeated_during_an_outage_are_saved_once(cluster, change_count):
    observer = cluster.observer
    changes = [Change(number, bytes([number]), FRAME_LIMIT) for number in range(change_count)]

    def repeat_unanswered_changes(duration_s):
        answered = {result.request_id for result in observer.results}
        observer.outbox += [(COORDINATOR, c) for c in changes if c.request_id not in answered]
        cluster.run_for(duration_s)

    cluster.set_connected([])
    cluster.run_for(0.2)
    for _ in range(MAX_ATTACHMENT_COUNT + 1):
        repeat_unanswered_changes(0.05)
    cluster.set_connected(range(40))
    repeat_unanswered_changes(2)
    repeat_unanswered_changes(2)
    assert [result.error for result in observer.results] == [None] * change_count
    saved = [attachment for record in observer.records for attachment in record.attachments]
    assert saved == [change.attachment for change in changes]


@pytest.mark.parametrize(
    ("action", "numbers", "cause"),
    [
        (RosterAction.RETIRE, range(38), "the minimum is"),
        (RosterAction.QUARANTINE, range(17), "a map needs 24"),
        (RosterAction.QUARANTINE, [40], "receiver 40 is not in the roster"),
    ],
)
def test_unsafe_roster_change_is_refused(cluster, action, numbers, cause):
    assert cause in cluster.change_roster(action, *numbers).error
    check_maps(cluster.run_for(0.5), ((0, 39),))


def test_receivers_that_pause_one_after_another_delay_no_map_beyond_the_budget(cluster):
    for number in range(31, 40):
        cluster.delays_s[number] = math.inf
        cluster.run_for(TIMING.tick_period_ms / 1000)
    check_maps(cluster.run_for(1), ((0, 30),), late=((31, 39),))
    assert max(map(cluster.get_latency_s, cluster.observer.records[-26:])) <= BUDGET_S


def test_repeated_change_that_crosses_its_result_is_saved_once(cluster):
    for _ in range(2):
        cluster.observer.send(COORDINATOR, Change(1, b"licences", FRAME_LIMIT))
        cluster.run_for(0.5)
    saved = [item for record in cluster.observer.records for item in record.attachments]
    assert saved == [b"licences"]


def test_frame_behind_an_unfinished_one_excludes_no_receiver(cluster):
    frame = cluster.current_frame + 1
    delayed = {(number, frame) for number in range(40)} | {(39, frame + 1)}
    cluster.get_outcome = lambda *key: Outcome.IMMINENT if key in delayed else Outcome.STORED
    cluster.run_for(2 * BUDGET_S)
    delayed.clear()
    check_maps(cluster.run_for(1), ((0, 39),))


def test_unconfirmed_clock_closes_frames_only_up_to_the_earlier_holders_time(monkeypatch, cluster):
    monkeypatch.setattr(ClusterClock, "get_min_time", lambda _, now: UNIX_OFFSET_S + now)
    cluster.set_connected(range(20))
    cluster.world.processes[COORDINATOR].stop()
    cluster.world.processes[HOLDER].clock_step_s = 30
    cluster.world.processes[COORDINATOR].start()
    assert abs(cluster.run_for(4)[-1].end_frame - cluster.current_frame) < BAND.get_frame(1)


@pytest.mark.parametrize(("delay_s", "is_healthy"), [(0.8 * BUDGET_S, True), (3 * BUDGET_S, False)])
def test_map_that_may_change_waits_for_healthy_receivers_only(
    monkeypatch, cluster, delay_s, is_healthy
):
    monkeypatch.setattr(Occupancy, "estimate_change_probability", lambda _, count: min(count, 1))
    cluster.delays_s = dict.fromkeys(range(36, 40), delay_s)
    cluster.run_for(3)
    records = cluster.run_for(10)
    if is_healthy:
        assert sum(not record.excluded for record in records) >= 0.95 * len(records)
    assert max(map(cluster.get_latency_s, records)) < (1 + is_healthy) * BUDGET_S


def test_new_coordinator_continues_a_saturated_band(monkeypatch, cluster):
    with monkeypatch.context() as patch:
        patch.setattr(
            CrowdingMonitor,
            "classify_frame",
            lambda _, item: dataclasses.replace(item, saturated=True),
        )
        cluster.run_for(0.5)
    cluster.world.processes[COORDINATOR].stop()
    cluster.run_for(0.1)
    classify_frame = CrowdingMonitor.classify_frame
    monkeypatch.setattr(
        CrowdingMonitor,
        "classify_frame",
        lambda self, item: classify_frame(self, dataclasses.replace(item, crowding_evidence=0)),
    )
    count = len(cluster.observer.records)
    cluster.world.processes[COORDINATOR].start()
    cluster.run_for(1)
    assert cluster.observer.records[count].status is Status.SATURATED


@pytest.mark.parametrize("role", [Role.AGGREGATOR, Role.SOLVER])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_peer_that_disconnects_in_the_step_of_a_poll_is_replaced(cluster, role, is_restarted):
    cluster.world.processes[COORDINATOR].pause(0.1)
    peer = cluster.world.processes[NodeId(role, 1)]
    peer.stop()
    if is_restarted:
        peer.start()
    check_maps(cluster.run_for(1), ((0, 39),))


def test_unchanged_band_takes_one_iteration_although_answers_arrive_in_parts(cluster):
    cluster.delays_s = dict.fromkeys(range(36, 40), 0.03)
    cluster.run_for(1)
    records = cluster.run_for(1)
    check_maps(records, ((0, 39),))
    assert {record.iterations for record in records} == {1}


def test_frame_whose_sums_are_late_outlasts_the_timeout_while_other_frames_get_answers(cluster):
    frame, late_ids, held = cluster.current_frame + 3, set(), []
    release_time = cluster.world.now + 2.5 * INSUFFICIENT_TIMEOUT_S

    def record_tasks(sender, recipient, message):
        late_ids.update(order.task_id for order in message.orders if order.frame == frame)

    def hold_sums(message):
        held.extend(item for item in message.sums if item[0] in late_ids)
        sums = [item for item in message.sums if item[0] not in late_ids]
        if cluster.world.now > release_time and sums:
            parity = decode_bitmap(sums[0][1]) & 1  # Identifies the aggregator.
            released = [item for item in held if decode_bitmap(item[1]) & 1 == parity]
            held[:] = [item for item in held if item not in released]
            sums += released
        return replace(message, sums=sums)

    cluster.world.processes[SOLVERS[1]].stop()
    cluster.world.send_observers[Orders].append(record_tasks)
    cluster.alter_sums = hold_sums
    check_maps(cluster.run_for(4 * INSUFFICIENT_TIMEOUT_S), ((0, 39),))
