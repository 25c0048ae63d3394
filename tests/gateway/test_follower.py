import random

import msgspec
import pytest

from spectrum_watch.configuration import NodeId, Role, Timing
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.change_requests import ChangeRequest
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.tail import TAIL_RECORD_COUNT
from spectrum_watch.protocol.control import ChangeResult, ChangeTicket, CoordinatorStatus
from spectrum_watch.protocol.reads import EndQuery, EndReport, HolderStatus, Segment, Subscribe
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import BAND, FIRST_FRAME, MemoryLog, create_configuration

HOLDERS = [NodeId(Role.HOLDER, number) for number in range(3)]
COORDINATOR = NodeId(Role.COORDINATOR, 0)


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
        if not status.recovering:
            follower.handle_message(holder, EndReport(now, log.end_frame, True), now)


def take_messages(follower, now):
    follower.advance(now)
    messages, follower.outbox = follower.outbox, []
    return [item for item in messages if type(item[1]) not in (EndQuery, Subscribe)]


def connect_follower(log, **options):
    follower = Follower(log.configuration, 0, random.Random(0), **options)
    for holder in HOLDERS:
        follower.handle_connect(holder, 0)
    follower.handle_message(HOLDERS[0], log.get_segment(0, None), 0)
    return follower


def report_cluster(follower, log, now):
    report_status(follower, log, now)
    follower.handle_message(COORDINATOR, CoordinatorStatus(True, [], (), (), {}, {}), now)


def test_leader_extends_the_tail_without_standing_in_for_a_holder():
    log = create_log(5)
    follower = Follower(log.configuration, 0, random.Random(0))
    for first, last in (0, 2), (3, 4), (0, 2):
        follower.handle_message(COORDINATOR, log.get_segment(first, last), 0)
        assert [entry.data for entry in follower.tail.entries] == log.encoded[:2]
        assert follower.saved_end_frame == follower.tail.end_frame
    assert not any(holder.is_reachable(0) for holder in follower.holders)
    follower.handle_message(HOLDERS[0], log.get_segment(0, None), 0)
    assert [entry.data for entry in follower.tail.entries] == log.encoded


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
    peers = []
    for now in (0, 0.1, 0.5, 1):
        report_status(follower, log, now, recovering=[1])
        peers += [peer.number for peer, _ in take_messages(follower, now)]
    assert peers == [2, 0, 2]
    follower.handle_message(HOLDERS[2], Segment(request_id, b"", []), 1.1)
    assert [peer.number for peer, _ in take_messages(follower, 1.2)] == [0]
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
        report_status(follower, log, now)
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


@pytest.mark.parametrize(
    ("holder_count", "is_confirmed", "age_s", "expected"),
    [(1, True, 0, True), (1, False, 0, False), (2, False, 0, True), (3, True, 5, False)],
)
def test_log_is_current_only_by_a_recent_report_of_a_leader_or_majority(
    holder_count, is_confirmed, age_s, expected
):
    log = create_log(5)
    follower = connect_follower(log)
    for holder in HOLDERS[:holder_count]:
        follower.handle_message(holder, EndReport(10 - age_s, log.end_frame, is_confirmed), 10)
    assert follower.is_serving(10) == expected
    assert follower.is_isolated(10) == (holder_count == 1 and not expected)


def test_read_is_neither_repeated_nor_failed_while_its_answer_arrives():
    log, now = create_log(5), 0
    follower = connect_follower(log, get_transfer_time=lambda peer: now * (peer == HOLDERS[2]))
    report_status(follower, log, 0)
    request_id, messages = follower.request_read(FIRST_FRAME, 0), []
    for step in range(600):
        now = step / 20
        messages += take_messages(follower, now)
    assert [peer for peer, _ in messages] == [HOLDERS[2]]
    segment = log.read_segment(FIRST_FRAME, request_id)
    follower.handle_message(HOLDERS[2], segment, now)
    assert follower.results == [(request_id, segment)]


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_ticket_is_used_only_if_the_client_is_still_connected(is_abandoned):
    log, disconnections = create_log(5), []
    follower = connect_follower(log)
    report_cluster(follower, log, 0)
    client = ChangeRequest(lambda: any(disconnections))
    request_id = follower.request_change(b"x", None, (), 0, client)
    assert [change.ticket for _, change in take_messages(follower, 0)] == [()]
    disconnections.append(is_abandoned)
    follower.handle_message(COORDINATOR, ChangeTicket(request_id, (1, 2, 3)), 0)
    tickets = [change.ticket for _, change in take_messages(follower, 0)]
    assert tickets == ([] if is_abandoned else [(1, 2, 3)])
    assert len(follower.results) == is_abandoned


def test_change_is_recognized_by_its_id_in_another_encoding():
    log, change_id = create_log(5), bytes(range(16))
    follower = connect_follower(log)
    client = ChangeRequest(bool, change_id, log.end_frame)
    request_id = follower.request_change(encode_attachment(change_id), None, (), 0, client)
    record = log.append(attachments=[encode_attachment(change_id, author="other")])
    follower.handle_message(HOLDERS[0], log.get_segment(0, None), 0)
    report_cluster(follower, log, 0)
    assert not take_messages(follower, 0)
    assert follower.results == [(request_id, ChangeResult(request_id, record.frame))]


def test_change_waits_for_a_frame_that_awaits_its_quorum():
    timing = Timing(insufficient_timeout_ms=7000)
    configuration = msgspec.structs.replace(create_configuration(), timing=timing)
    follower = Follower(configuration, 0, random.Random(0))
    follower.request_change(b"x", None, (), 0)
    follower.advance(16)
    assert not follower.results
    follower.advance(18)
    assert [type(result) for _, result in follower.results] == [UnavailableError]


def test_change_waits_for_two_long_frames():
    band = msgspec.structs.replace(BAND, frame_period_ms=10_000)
    follower = Follower(create_configuration(band=band), 0, random.Random(0))
    follower.request_change(b"x", None, (), 0)
    follower.advance(21)
    assert not follower.results
    follower.advance(31)
    assert [type(result) for _, result in follower.results] == [UnavailableError]
