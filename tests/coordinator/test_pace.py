"""An old frame's map uses every receiver that keeps pace, whatever delays it for a while."""

import math

import pytest

from spectrum_watch.configuration import NodeId, Role
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    inject_defect,
    list_recovered_maps,
    restart_coordinator,
    run_outage,
)
from tests.coordinator.test_scheduler import check_maps


def stall_receiver(cluster, duration_s):
    cluster.delays_s[19] = math.inf
    cluster.run_for(duration_s)
    del cluster.delays_s[19]


def stall_fleet(cluster, duration_s):
    """Receiver 19 stalls first and resumes last, so frames have a quorum without it."""
    cluster.delays_s[19] = math.inf
    cluster.run_for(0.1)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), math.inf)
    cluster.run_for(duration_s)
    cluster.delays_s = {}
    stall_receiver(cluster, 0.1)


def reconnect_receiver(cluster, duration_s):
    health = cluster.healths.pop(19)
    cluster.run_for(duration_s)
    cluster.healths[19] = health


def stall_only_route(cluster, duration_s):
    """Receiver 19 has a link to aggregator 1 alone, which falls silent."""
    machine = cluster.world.processes[NodeId(Role.AGGREGATOR, 0)].machine
    machine.absent = {19}
    cluster.world.processes[NodeId(Role.AGGREGATOR, 1)].pause(duration_s)
    cluster.run_for(duration_s)


def interrupt_resends(cluster, duration_s):
    health, get_outcome = cluster.healths[19], cluster.get_outcome
    inject_defect(cluster, "late_clock", [19])
    cluster.run_for(duration_s)
    cluster.healths[19], cluster.get_outcome = health, get_outcome


@pytest.mark.parametrize(
    ("disturb", "duration_s"),
    [
        (stall_receiver, 1.8),
        (stall_fleet, 3.5),
        (reconnect_receiver, 1.8),
        (stall_only_route, 1.8),
        (interrupt_resends, 1.8),
    ],
)
def test_recovered_maps_use_a_receiver_that_is_briefly_delayed(disturb, duration_s):
    cluster = create_cluster()
    frames = run_outage(cluster, 4)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(0.4)
    disturb(cluster, duration_s)
    cluster.run_for(5)
    maps = [item for item in list_recovered_maps(cluster) if item.frame in frames]
    assert len(maps) == len(frames)
    check_maps(maps, ((0, 19),))


def test_recovered_maps_use_the_receivers_that_resume_after_the_first_quorum():
    cluster = create_cluster()
    cluster.delays_s = dict.fromkeys(range(10), math.inf)
    frames = range(cluster.current_frame + 10, cluster.current_frame + 400)
    cluster.run_for(5)
    cluster.delays_s = dict.fromkeys(range(8), math.inf)
    cluster.run_for(1.5)
    cluster.delays_s = {}
    cluster.run_for(5)
    maps = [item for item in list_recovered_maps(cluster) if item.frame in frames]
    assert len(maps) == len(frames)
    check_maps(maps, ((0, 19),))


@pytest.mark.parametrize(
    ("disturb", "duration_s"),
    [(stall_receiver, 0.5), (stall_fleet, 1.2), (reconnect_receiver, 0.5), (stall_only_route, 0.5)],
)
def test_backlog_uses_a_receiver_that_is_briefly_delayed(disturb, duration_s):
    cluster = create_cluster(insufficient_timeout_ms=5000)
    frames = range(cluster.current_frame, cluster.current_frame + 600)
    restart_coordinator(cluster, 6)
    cluster.run_for(0.8)
    disturb(cluster, duration_s)
    cluster.run_for(4)
    records = [record for record in cluster.observer.records if record.frame in frames]
    assert len(records) == len(frames)
    check_maps(records, ((0, 19),))


def test_backlog_closes_after_every_receiver_has_disconnected():
    """Some frames have a quorum, and await receiver 19 when the links close."""
    cluster = create_cluster()
    restart_coordinator(cluster, 6)
    cluster.run_for(0.8)
    cluster.delays_s[19] = math.inf
    cluster.run_for(0.1)
    cluster.set_connected([])
    end_frame = cluster.current_frame
    cluster.run_for(3)
    assert cluster.observer.records[-1].end_frame > end_frame
