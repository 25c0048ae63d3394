"""Holders' clocks that are ahead close no frame early, and leave nothing in the future."""

import pytest

from spectrum_watch.coordinator.job import Job
from spectrum_watch.coordinator.outage_policy import OutageTimer
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.control import Change, RosterAction
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import FRAME_LIMIT, MAX_ATTACHMENT_COUNT, Status
from tests.coordinator.scripted_fleet import HOLDER
from tests.coordinator.test_lasting_defects import RECEIVER_COUNT, create_cluster, get_backlog_s
from tests.coordinator.test_scheduler import check_maps
from tests.peers import COORDINATOR
from tests.simulator.cluster import create_configuration


def create_cluster_with_lead(lead_s):
    cluster = create_cluster()
    cluster.get_outcome = lambda _, frame: (
        Outcome.STORED if frame < cluster.current_frame else Outcome.DELAYED
    )
    cluster.delays_s = {number: 0.002 * number for number in range(RECEIVER_COUNT)}
    cluster.run_for(1)
    cluster.world.processes[HOLDER].clock_step_s = lead_s
    return cluster


@pytest.mark.parametrize("lead_s", [0.3, 0.6, 1, 2, 30])
def test_every_frame_gets_a_map_with_its_receivers(lead_s):
    cluster = create_cluster_with_lead(lead_s)
    records = cluster.run_for(5)
    assert {record.status for record in records} == {Status.OK}
    check_maps(records[100:], ((0, RECEIVER_COUNT - 1),))
    assert get_backlog_s(cluster) < 0.3


@pytest.mark.parametrize("lead_s", [0.3, 0.6, 2])
def test_outage_closes_each_frame_soon_after_its_real_end(lead_s):
    cluster = create_cluster_with_lead(lead_s)
    cluster.run_for(3)
    cluster.set_connected(range(10))
    records = cluster.run_for(3)
    assert {record.status for record in records} == {Status.INSUFFICIENT}
    assert (
        0 < min(map(cluster.get_latency_s, records)) <= max(map(cluster.get_latency_s, records)) < 1
    )


@pytest.mark.parametrize("change_count", [1, MAX_ATTACHMENT_COUNT + 2])
def test_changes_during_the_lead_are_saved_in_order_after_its_correction(change_count):
    cluster = create_cluster_with_lead(3600)
    cluster.run_for(1)
    changes = [Change(key, bytes([key]), FRAME_LIMIT) for key in range(change_count)]
    changes.append(Change(change_count, b"roster", FRAME_LIMIT, RosterAction.QUARANTINE, (19,)))
    for change in changes:
        cluster.observer.send(COORDINATOR, change)
    cluster.run_for(1)
    cluster.world.processes[HOLDER].clock_step_s = 0
    cluster.run_for(2)
    records = cluster.observer.records
    assert [x for record in records for x in record.attachments] == [x.attachment for x in changes]
    frame = cluster.observer.results[-1].frame
    check_maps([item for item in records if item.frame == frame - 1], ((0, 19),))
    check_maps(
        [item for item in records if item.frame >= frame], ((0, 18),), quarantined=((19, 19),)
    )
    assert cluster.change_roster(RosterAction.RELEASE, 19).frame < cluster.current_frame


def test_quorum_that_a_stall_has_delayed_does_not_delay_a_later_outage():
    configuration = create_configuration(1, 1)
    band, frame = configuration.band, configuration.first_frame
    end_time = band.get_start_time(frame + 1)
    timer = OutageTimer(configuration, lambda now: end_time + now)
    timer.confirm_clock(Job(frame, frame + 1, Roster.from_configuration(configuration), 0.0), 8.0)
    assert timer.limit_end_frame(FRAME_LIMIT, 9.0) > band.get_frame(end_time + 8.5)


def test_outage_closes_on_time_after_the_leaders_monotonic_clock_has_stopped():
    """To the leader, a suspension is a step of every other clock and the loss of its links."""
    cluster = create_cluster()
    cluster.set_connected(range(10))
    cluster.run_for(0.1)
    for process in cluster.world.processes.values():
        process.clock_step_s = 15
    leader = cluster.world.processes[COORDINATOR]
    for peer in list(leader.links):
        leader.cut_link(peer, 0)
    cluster.run_for(3)
    assert get_backlog_s(cluster) + 15 < 1
