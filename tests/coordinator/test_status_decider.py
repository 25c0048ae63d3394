"""Maps whose crowding evidence is too weak for one frame."""

import dataclasses

import pytest

from spectrum_watch.coordinator.status_decider import MAX_DELAY_S
from spectrum_watch.protocol.records import Status
from spectrum_watch.recovery import methods
from tests.coordinator.scripted_fleet import ScriptedCluster
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    require_iterations,
    restart_coordinator,
    run_outage,
)
from tests.peers import COORDINATOR


@pytest.fixture
def set_evidence(monkeypatch):
    """Return a function that sets the evidence of the frames solved after it."""
    verify_frame = methods.verify_frame

    def set_evidence(evidence):
        def verify_with_evidence(*arguments):
            result = verify_frame(*arguments)
            return result and dataclasses.replace(result, crowding_evidence=evidence)

        monkeypatch.setattr(methods, "verify_frame", verify_with_evidence)

    return set_evidence


@pytest.fixture
def cluster():
    cluster = ScriptedCluster()
    cluster.run_for(1)
    return cluster


def list_statuses(cluster, first_frame):
    records = cluster.observer.records
    maps = [*records, *(item for record in records for item in record.recovered)]
    return [
        item.status
        for item in maps
        if item.frame >= first_frame and item.status is not Status.INSUFFICIENT
    ]


@pytest.mark.parametrize("event", ["none", "failover", "outage"])
def test_every_frame_from_the_onset_is_saturated(cluster, set_evidence, event):
    first_frame = cluster.current_frame
    set_evidence(1.5)
    if event == "failover":
        cluster.world.processes[COORDINATOR].stop()
        cluster.run_for(0.2)
        cluster.world.processes[COORDINATOR].start()
    elif event == "outage":
        cluster.set_connected(range(20))
        cluster.run_for(4)
        cluster.set_connected(range(40))
    cluster.run_for(8)
    statuses = list_statuses(cluster, first_frame)
    assert len(statuses) >= cluster.current_frame - first_frame - 4
    assert set(statuses) == {Status.SATURATED}


def test_frames_are_ok_once_their_evidence_is_refuted(cluster, set_evidence):
    first_frame = cluster.current_frame
    set_evidence(1.5)
    cluster.run_for(0.15)
    set_evidence(-3)
    records = cluster.run_for(1)
    assert set(list_statuses(cluster, first_frame)) == {Status.OK}
    assert cluster.get_latency_s(records[-1]) < 0.1


def test_undecided_frame_leaves_without_later_frames(cluster, set_evidence):
    first_frame = cluster.current_frame
    set_evidence(1.5)
    cluster.run_for(0.2)
    cluster.set_connected(range(20))
    assert list_statuses(cluster, first_frame) == []
    cluster.run_for(MAX_DELAY_S + 0.1)
    assert list_statuses(cluster, first_frame)[:3] == [Status.OK] * 3


def test_backlog_pools_its_frames_in_order(monkeypatch):
    """Key frames finish before the frames in front of them. Channel 1 marks a crowded frame."""
    require_iterations(monkeypatch, 2)
    verify_frame = methods.verify_frame

    def verify_with_evidence(*arguments):
        result = verify_frame(*arguments)
        evidence = 11 if result and result.channels == (1,) else -1
        return result and dataclasses.replace(result, crowding_evidence=evidence)

    monkeypatch.setattr(methods, "verify_frame", verify_with_evidence)
    cluster = create_cluster()
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), 0.15)
    first_frame, onset_frame = cluster.current_frame, cluster.current_frame + 300
    cluster.get_channel = lambda frame: int(frame >= onset_frame)
    restart_coordinator(cluster, downtime_s=6)
    cluster.run_for(5)
    assert list_statuses(cluster, first_frame)[:400] == [Status.OK] * 300 + [Status.SATURATED] * 100


@pytest.fixture
def crowd_channel_1(monkeypatch):
    """Make a frame of channel 1 crowded and slow to solve, and any other frame clear."""
    verify_frame = methods.verify_frame

    def crowd_channel_1(crowded_evidence, clear_evidence):
        def verify_with_evidence(shape, iterations):
            result = verify_frame(shape, iterations)
            is_crowded = result and result.channels == (1,)
            if not result or (is_crowded and len(iterations) < 4):
                return None
            evidence = crowded_evidence if is_crowded else clear_evidence
            return dataclasses.replace(result, crowding_evidence=evidence)

        monkeypatch.setattr(methods, "verify_frame", verify_with_evidence)

    return crowd_channel_1


def list_wrong_frames(cluster, frames, hold_count):
    """Return the `frames` with a wrong status, except `hold_count` after each crowded one."""
    records = cluster.observer.records
    maps = [*records, *(item for record in records for item in record.recovered)]
    statuses = {item.frame: item.status for item in maps}
    return [
        frame
        for frame in frames
        for is_crowded, *earlier in [
            [cluster.get_channel(frame - n) for n in range(hold_count + 1)]
        ]
        if (is_crowded or not any(earlier))
        and statuses[frame] is not (Status.SATURATED if is_crowded else Status.OK)
    ]


def test_clear_frames_between_pulses_are_ok(cluster, crowd_channel_1):
    crowd_channel_1(11, -2)
    cluster.get_channel = lambda frame: int(frame % 5 == 0)
    first_frame = cluster.current_frame + 5
    cluster.run_for(4)
    assert list_wrong_frames(cluster, range(first_frame, first_frame + 50), hold_count=1) == []


@pytest.mark.parametrize("event", ["outage", "backlog"])
@pytest.mark.parametrize(("evidence", "delay_s"), [(11, 0.02), (1.2, 0.02), (1.2, 0.15)])
def test_old_frames_get_the_statuses_of_live_ones(crowd_channel_1, event, evidence, delay_s):
    crowd_channel_1(evidence, -2)
    cluster = create_cluster()
    cluster.get_channel = lambda frame: int(frame % 64 < 16)
    first_frame = (cluster.current_frame // 64 + 1) * 64 - 10
    cluster.run_for((first_frame - cluster.current_frame) / 100)
    if event == "outage":
        run_outage(cluster, 6)
        cluster.set_connected(range(RECEIVER_COUNT))
    else:
        restart_coordinator(cluster, downtime_s=6)
    cluster.delays_s = dict.fromkeys(range(RECEIVER_COUNT), delay_s)
    cluster.run_for(12)
    assert list_wrong_frames(cluster, range(first_frame, first_frame + 256), hold_count=1) == []


def test_saturation_does_not_continue_after_an_outage(crowd_channel_1):
    crowd_channel_1(11, -2)
    cluster = create_cluster()
    end_frame = cluster.current_frame + 100
    cluster.get_channel = lambda frame: int(frame < end_frame)
    cluster.run_for(0.5)
    run_outage(cluster, 3)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(6)
    assert list_wrong_frames(cluster, range(end_frame - 60, end_frame + 500), hold_count=1) == []
