"""A quarantine only distrusts a retired receiver. Only a discard gives up its measurements."""

from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.control import RosterAction
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.records import MapRecord, Status
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    list_recovered_maps,
    restart_coordinator,
    run_outage,
)

CHANGED_IDS = 18, 19


def start_outage(skipping_count=8):
    """Return a cluster and its open frames, whose quorum of 12 needs every radio that measured."""
    cluster = create_cluster()
    end_frame = cluster.current_frame + 150
    cluster.get_outcome = lambda number, frame: (
        Outcome.SKIPPED if number < skipping_count and frame < end_frame else Outcome.STORED
    )
    return cluster, run_outage(cluster, 1.5)


def list_recovered_frames(cluster, frames):
    return sorted(item.frame for item in list_recovered_maps(cluster) if item.frame in frames)


@pytest.mark.parametrize("seed", range(12))
def test_only_discard_closes_a_frame_with_a_stored_quorum(seed):
    random = Random(seed)
    cluster, frames = start_outage(skipping_count=random.choice([7, 8]))
    actions = [*RosterAction, RosterAction.RETIRE, RosterAction.QUARANTINE]
    actions = [action for action in actions if seed % 3 == 0 or action is not RosterAction.DISCARD]
    discard_frames = []
    for _ in range(10):
        action = random.choice(actions)
        result = cluster.change_roster(action, *random.sample(CHANGED_IDS, random.randint(1, 2)))
        if action is RosterAction.DISCARD and result.frame:
            discard_frames.append(result.frame)
        roster = Roster.from_record(cluster.observer.records[-1])
        distrusted = roster.quarantined & ~roster.members
        cluster.set_connected([*range(18), *(n for n in CHANGED_IDS if distrusted >> n & 1)])
        if random.random() < 0.2:
            restart_coordinator(cluster)
        cluster.run_for(random.choice([0.5, 1.5]))
    cluster.change_roster(RosterAction.ADD, *CHANGED_IDS)
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(3)

    open_frames = set(frames)
    for record in cluster.observer.records:
        distrusted = convert_to_bitmap(record.retired_quarantined + record.discarded)
        for item in record.recovered:
            assert not convert_to_bitmap(item.contributors) & distrusted
            open_frames.discard(item.frame)
        if record.frame >= frames.stop:
            listed = {frame for bounds in record.unrecovered for frame in range(*bounds)}
            if not open_frames <= listed:
                assert record.discarded
                assert discard_frames[0] <= record.frame
                open_frames &= listed
    assert not open_frames


@pytest.mark.parametrize("has_failover", [False, True])
def test_release_lets_a_retired_receiver_complete_its_frames(has_failover):
    cluster, frames = start_outage()
    for action in RosterAction.RETIRE, RosterAction.QUARANTINE:
        assert cluster.change_roster(action, 19).error is None
    cluster.set_connected(range(RECEIVER_COUNT))
    if has_failover:
        restart_coordinator(cluster)
    cluster.run_for(3)
    assert list_recovered_frames(cluster, frames) == []
    assert cluster.change_roster(RosterAction.RELEASE, 19).error is None
    assert cluster.run_for(3)[-1].get_roster() == (1 << 19) - 1
    assert list_recovered_frames(cluster, frames) == list(frames)


def test_discard_keeps_the_frames_that_have_a_quorum_of_others():
    cluster, frames = start_outage(skipping_count=7)
    for action in RosterAction.RETIRE, RosterAction.DISCARD:
        assert cluster.change_roster(action, 19).error is None
    cluster.set_connected(range(19))
    cluster.run_for(3)
    assert list_recovered_frames(cluster, frames) == list(frames)
    assert "was discarded" in cluster.change_roster(RosterAction.RELEASE, 19).error


def test_quarantined_member_must_be_retired_before_its_discard():
    cluster, frames = start_outage()
    cluster.change_roster(RosterAction.QUARANTINE, 19)
    cluster.set_connected(range(19))
    assert "retire it first" in cluster.change_roster(RosterAction.DISCARD, 19).error
    assert cluster.run_for(3)[-1].count_unrecovered_frames() >= len(frames)
    for action in RosterAction.RETIRE, RosterAction.DISCARD:
        assert cluster.change_roster(action, 19).error is None
    assert not cluster.run_for(3)[-1].unrecovered


def test_record_restores_the_state_of_retired_receivers():
    record = MapRecord(0, 1, Status.OK, ((0, 7),), ())
    record = replace(record, discarded=((8, 8),), retired_quarantined=((9, 9),))
    roster = Roster.from_record(record)
    assert roster.discarded_ranges == record.discarded
    assert roster.retired_quarantined_ranges == record.retired_quarantined
