"""Time at a server, or in a queue that the cluster has created, costs no receiver and no map."""

import math
from collections import deque

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import Status
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    get_backlog_s,
    require_iterations,
    restart_coordinator,
)
from tests.coordinator.test_scheduler import check_maps
from tests.peers import COORDINATOR

ROSTER = ((0, RECEIVER_COUNT - 1),)


def get_participation(records):
    counts = [convert_to_bitmap(record.contributors).bit_count() for record in records]
    return sum(counts) / len(counts) / RECEIVER_COUNT


def delay_sums(cluster, aggregator, get_delay_s):
    """The aggregator's links to the solvers stay busy, but deliver late."""
    world, transmit = cluster.world, cluster.world.transmit
    queue = deque()

    def transmit_late(end, message):
        if end.peer == NodeId(Role.AGGREGATOR, aggregator) and end.process.node.role is Role.SOLVER:
            queue.append((end, message))
            world.schedule(world.now + get_delay_s(), lambda: transmit(*queue.popleft()))
        else:
            transmit(end, message)

    world.transmit = transmit_late


@pytest.mark.parametrize("max_delay_s", [0.3, 3])
def test_sums_that_queue_before_the_solver_exclude_nobody(max_delay_s):
    cluster = create_cluster()
    cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].machine.absent = set(range(10))
    cluster.run_for(0.5)
    start_time = cluster.world.now
    delay_sums(cluster, 1, lambda: min(0.4 * (cluster.world.now - start_time), max_delay_s))
    records = cluster.run_for(14)
    assert get_participation(records) > 0.985
    assert {record.status for record in records} == {Status.OK}


@pytest.mark.parametrize("has_backlog", [False, True])
def test_tail_of_a_loaded_fleet_is_awaited(has_backlog):
    cluster = create_cluster()
    if has_backlog:
        restart_coordinator(cluster, 3)
    for _ in range(6):  # Each link's path stays short, since its queue is empty at times.
        cluster.delays_s = {key: 1.4 if key >= 16 else 0.4 for key in range(RECEIVER_COUNT)}
        cluster.run_for(1.2)
        cluster.delays_s = {}
        cluster.run_for(0.05)
    cluster.delays_s = {}
    cluster.run_for(4)
    check_maps(cluster.observer.records, ROSTER)


@pytest.mark.parametrize("delay_s", [0.3, 0.7])
def test_backlog_of_hard_frames_drains_beside_a_distant_receiver(monkeypatch, delay_s):
    cluster = create_cluster()
    require_iterations(monkeypatch, 10)
    cluster.delays_s[19] = delay_s
    cluster.run_for(2)
    restart_coordinator(cluster, 6)
    cluster.run_for(5)
    assert get_backlog_s(cluster) < 0.2


@pytest.mark.parametrize("outcome", [Outcome.WAITING, Outcome.SKIPPED, Outcome.DELAYED])
@pytest.mark.parametrize(("slow_count", "delay_s"), [(1, 0.3), (4, 0.7)])
def test_maps_go_on_if_the_quorum_needs_slow_receivers_beside_absent_radios(
    monkeypatch, outcome, slow_count, delay_s
):
    cluster = create_cluster()
    require_iterations(monkeypatch, 2)
    cluster.get_outcome = lambda number, _: outcome if number >= 12 else Outcome.STORED
    cluster.delays_s = dict.fromkeys(range(slow_count), delay_s)
    cluster.run_for(2)
    restart_coordinator(cluster, 1.5)
    cluster.run_for(10)
    assert get_backlog_s(cluster) < 4


def test_frames_whose_tasks_are_dropped_close_and_are_recovered():
    cluster = create_cluster()
    frame = cluster.current_frame + 10
    for process in cluster.world.processes.values():
        if process.node.role is Role.AGGREGATOR:
            drop_tasks(process.machine, frame)
    cluster.run_for(5)
    records = [item for item in cluster.observer.records if item.status is Status.INSUFFICIENT]
    assert [item.frame for item in records] == [frame]
    assert [x.frame for record in cluster.observer.records for x in record.recovered] == [frame]


def test_frame_that_receivers_hold_for_stopped_radios_closes_on_time():
    cluster = create_cluster()
    frame = cluster.current_frame + 2
    for process in cluster.world.processes.values():
        if process.node.role is Role.AGGREGATOR:
            drop_tasks(process.machine, frame)
    cluster.get_outcome = lambda _, key: Outcome.DELAYED if key > frame else Outcome.STORED
    cluster.run_for(0.75)
    assert cluster.observer.records[-1].end_frame > frame


def test_pausing_receiver_does_not_make_a_distant_fleets_frames_old(monkeypatch):
    cluster = create_cluster()
    require_iterations(monkeypatch, 2)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.22)
    cluster.run_for(8)
    start_index = len(cluster.observer.records)
    for delay_s, duration_s in 3 * [(math.inf, 1), (0.22, 0.5)]:
        cluster.delays_s[7] = delay_s
        cluster.run_for(duration_s)
    latencies_s = map(cluster.get_latency_s, cluster.observer.records[start_index:])
    assert max(latencies_s) < 0.8 + 2 * 0.22


def drop_tasks(aggregator, frame):
    create_answer = aggregator._create_answer

    def create_partial_answer(number, request):
        offset = frame - request.progress.saved_end_frame
        tasks = [task for task in request.tasks if task.frame_offset != offset or offset < 0]
        return create_answer(number, replace(request, tasks=tasks))

    aggregator._create_answer = create_partial_answer


def test_receiver_with_malformed_answers_delays_no_map():
    cluster = create_cluster()
    for process in cluster.world.processes.values():
        if process.node.role is Role.AGGREGATOR:
            truncate_payloads(process.machine, 19)
    records = cluster.run_for(3)
    check_maps(records, ((0, 18),), late=((19, 19),))
    assert max(map(cluster.get_latency_s, records)) < 0.2


def truncate_payloads(aggregator, receiver_id):
    create_answer = aggregator._create_answer

    def create_malformed_answer(number, request):
        answer = create_answer(number, request)
        payloads = dict.fromkeys(answer.payloads, b"x")
        return replace(answer, payloads=payloads) if number == receiver_id else answer

    aggregator._create_answer = create_malformed_answer


def test_receiver_is_valid_from_the_frame_in_which_its_matrix_is_unique():
    cluster = create_cluster()
    health = cluster.healths[3]
    cluster.healths[3] = cluster.healths[9]
    cluster.run_for(0.5)
    first_frame = cluster.current_frame + 1
    cluster.get_outcome = lambda _, frame: (
        Outcome.IMMINENT if frame >= first_frame else Outcome.STORED
    )
    cluster.run_for(0.1)
    cluster.healths[3] = health
    cluster.run_for(0.03)
    cluster.get_outcome = lambda *_: Outcome.STORED
    cluster.run_for(0.5)
    check_maps([item for item in cluster.observer.records if item.frame >= first_frame], ROSTER)


def test_every_aggregator_disconnects_in_the_step_of_a_poll():
    cluster = create_cluster()
    cluster.world.processes[COORDINATOR].pause(0.1)
    aggregators = [cluster.world.processes[NodeId(Role.AGGREGATOR, key)] for key in range(2)]
    for process in aggregators:
        process.stop()
    cluster.run_for(0.2)
    for process in aggregators:
        process.start()
    check_maps(cluster.run_for(1), ROSTER)


def test_outage_of_the_whole_fleet_without_closed_links_closes_on_time():
    cluster = create_cluster()
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), math.inf)
    records = cluster.run_for(3)
    assert {record.status for record in records} == {Status.INSUFFICIENT}
    assert max(get_backlog_s(cluster), *map(cluster.get_latency_s, records)) < 1
