import random

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.gateway.tail import TAIL_RECORD_COUNT
from spectrum_watch.protocol.control import ChangeResult, CoordinatorStatus
from spectrum_watch.protocol.reads import HolderStatus, Segment
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MemoryLog, create_configuration

HOLDERS = [NodeId(Role.HOLDER, number) for number in range(3)]


def create_log(record_count):
    log = MemoryLog(create_configuration(), block_size=7)
    for index in range(record_count):
        if index % 10 == 9:
            log.append(status=Status.INSUFFICIENT, frame_count=3)
        else:
            log.append([index % 64])
    return log


def report_status(follower, log, now, recovering=()):
    for holder in HOLDERS:
        status = HolderStatus(holder.number in recovering, log.end_frame, 0, 0, None, {})
        follower.handle_message(holder, status, now)


def take_messages(follower, now):
    follower.advance(now)
    messages, follower.outbox = follower.outbox, []
    return messages


@pytest.mark.parametrize("seed", range(20))
def test_tail_equals_the_log_despite_duplicates_gaps_and_lost_reads(seed):
    generator, log = random.Random(seed), create_log(200)
    follower = Follower(log.configuration, 0, random.Random(0))
    positions = [0, 0, 0]
    for step in range(1500):
        now, holder = step / 100, generator.choice(HOLDERS)
        first = min(positions[holder.number] + generator.choice([0, 0, 0, 15]), 200)
        positions[holder.number] = first + generator.randint(1, 3)
        follower.handle_message(holder, log.get_segment(first, positions[holder.number]), now)
        if step > 500:
            report_status(follower, log, now)
        for peer, read in take_messages(follower, now):
            if peer.number != seed % 3:
                follower.handle_message(peer, log.read_segment(read.frame, read.request_id), now)
    assert [entry.data for entry in follower.tail.entries] == log.encoded
    assert [entry.hash for entry in follower.tail.entries] == log.hashes[1:]
    assert not follower.results


def test_record_that_breaks_the_hash_chain_is_refused():
    log = create_log(3)
    follower = Follower(log.configuration, 0, random.Random(0))
    follower.handle_message(HOLDERS[0], log.get_segment(0, 1), 0)
    with pytest.raises(ProtocolError, match="hash chain"):
        follower.handle_message(HOLDERS[1], Segment(0, bytes(32), log.encoded[1:]), 0)
    assert follower.tail.end_frame == follower.saved_end_frame == FIRST_FRAME + 1


def test_tail_is_bounded_and_skips_a_long_gap():
    log = create_log(3 * TAIL_RECORD_COUNT)
    follower = Follower(log.configuration, 0, random.Random(0))
    follower.handle_message(HOLDERS[0], log.get_segment(0, 1), 0)
    follower.handle_message(HOLDERS[1], log.get_segment(TAIL_RECORD_COUNT + 9, None), 0)
    assert follower.tail.end_frame == log.end_frame
    assert len(follower.tail.entries) == TAIL_RECORD_COUNT


def test_read_rotates_over_serving_holders_and_then_fails():
    log = create_log(5)
    follower = Follower(log.configuration, 0, random.Random(0))
    follower.handle_message(HOLDERS[0], log.get_segment(0, 5), 0)
    report_status(follower, log, 0, recovering=[1])
    request_id = follower.request_read(FIRST_FRAME, 0)
    peers = [
        peer.number for now in (0, 0.01, 0.06, 0.12) for peer, _ in take_messages(follower, now)
    ]
    assert peers == [2, 0, 2]
    follower.handle_message(HOLDERS[2], Segment(request_id, b"", []), 0.13)
    assert not follower.results
    follower.advance(2.5)
    assert [(item, type(result)) for item, result in follower.results] == [
        (request_id, UnavailableError)
    ]
    assert not follower.is_serving(2.5)


def test_change_follows_the_active_coordinator():
    follower = Follower(create_configuration(), 0, random.Random(0))
    first, second = (NodeId(Role.COORDINATOR, number) for number in (0, 1))
    active = CoordinatorStatus(True, [], (), (), {}, {})
    request_id = follower.request_change(b"x", None, (), 0)
    assert not take_messages(follower, 0)
    for now, coordinator in ((0.1, first), (1.2, second)):
        report_status(follower, create_log(0), now)
        follower.handle_message(coordinator, active, now)
        assert [peer for peer, _ in take_messages(follower, now)] == [coordinator]
    for coordinator in (second, first):
        follower.handle_message(coordinator, ChangeResult(request_id, 7), 1.3)
    assert follower.results == [(request_id, ChangeResult(request_id, 7))]


@pytest.mark.parametrize("was_saved", [False, True])
def test_change_is_repeated_only_if_the_log_lacks_it(was_saved):
    log = create_log(3)
    follower = Follower(log.configuration, 0, random.Random(0))

    def update_follower(now):
        follower.handle_message(HOLDERS[0], log.read_segment(FIRST_FRAME), now)
        active = CoordinatorStatus(True, [], (), (), {}, {})
        follower.handle_message(NodeId(Role.COORDINATOR, 0), active, now)
        return [change.checked_end_frame for _, change in take_messages(follower, now)]

    request_id = follower.request_change(b"x", None, (), 0)
    assert update_follower(0) == [FIRST_FRAME + 3]
    log.append(attachments=(b"x" if was_saved else b"y",))
    assert update_follower(2) == ([] if was_saved else [FIRST_FRAME + 4])
    assert follower.results == [(request_id, ChangeResult(request_id, FIRST_FRAME + 3))] * was_saved


def test_result_for_the_previous_process_does_not_confirm_a_new_change():
    previous, follower = (Follower(create_configuration(), 0, random.Random(n)) for n in (1, 2))
    stale_result = ChangeResult(previous.request_change(b"previous", None, (), 0), FIRST_FRAME)
    follower.request_change(b"new", None, (), 0)
    follower.handle_message(NodeId(Role.COORDINATOR, 0), stale_result, 0)
    assert follower.results == []


def test_fleet_status_is_a_standbys_only_while_no_coordinator_is_active():
    follower = Follower(create_configuration(), 0, random.Random(0))
    standby, active = (
        CoordinatorStatus(flag, [0], ((0, 9),), (), {}, {}) for flag in (False, True)
    )
    assert follower.get_fleet_status(0).connected == ()
    follower.handle_message(NodeId(Role.COORDINATOR, 0), active, 0)
    follower.handle_message(NodeId(Role.COORDINATOR, 1), standby, 0.5)
    assert [follower.get_fleet_status(now) for now in (0.6, 1.2)] == [active, standby]
