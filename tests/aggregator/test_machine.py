"""Each answer enters at most one sum, whatever receivers repeat or send late."""

from functools import reduce

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.aggregation.credits import CREDIT_COUNT
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.fusion import Answer, Health, Outcome, Poll, Sums, Tick
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_payloads
from tests.peers import COORDINATOR, generate_matrix, generate_values
from tests.receiver.driver import CONFIGURATION, QUERY, create_request

RECEIVERS = [NodeId(Role.RECEIVER, number) for number in range(4)]
PURSUIT = LocalPursuit(generate_matrix())
REQUEST = create_request([7, 8])
DEADLINE_S = 0.1
HEALTH = Health(b"fingerprint", None, {})


def compute_payload(number, index):
    return PURSUIT.answer_query(QUERY.encoded, generate_values(2 * number + index).tobytes())


class Driver:
    def __init__(self):
        self.machine, self.now = Aggregator(CONFIGURATION), 1.0
        for node in (COORDINATOR, *RECEIVERS):
            self.machine.handle_connect(node, self.now)
        for node in RECEIVERS:
            self.deliver(node, HEALTH)

    def deliver(self, peer, message):
        self.machine.handle_message(peer, message, self.now)
        return self.advance(0)

    def advance(self, duration_s):
        self.now += duration_s
        self.machine.advance(self.now)
        outbox = list(self.machine.outbox)
        self.machine.outbox.clear()
        return outbox

    def start_tick(self, assigned=0b1111, epoch=(5, 0), tasks=REQUEST.tasks, lagging=0):
        bitmaps = encode_bitmap(assigned), encode_bitmap(lagging)
        tick = Tick(epoch, REQUEST.progress, [(task, b"") for task in tasks], *bitmaps, DEADLINE_S)
        requests = self.deliver(COORDINATOR, tick)
        if requests:
            self.request = requests[0][1]
        return [node for node, _ in requests]

    def send_answer(self, number, indices=(0, 1), outcomes=None):
        payloads = {self.request.tasks[i].id: compute_payload(number, i) for i in indices}
        return self.deliver(RECEIVERS[number], Answer(self.request.sequence, payloads, outcomes))


def list_contributors(outbox):
    assert all(peer == COORDINATOR and type(message) is Sums for peer, message in outbox)
    return [(item[0], decode_bitmap(item[1])) for _, message in outbox for item in message.sums]


def test_tick_goes_to_assigned_receivers_and_is_reported_when_complete():
    driver = Driver()
    assert driver.start_tick(0b0101) == [RECEIVERS[0], RECEIVERS[2]]
    assert driver.send_answer(0) == driver.send_answer(1) == []
    assert list_contributors(driver.send_answer(2)) == [(7, 0b0101), (8, 0b0101)]


def test_answers_are_reported_at_the_deadline_and_late_ones_follow_as_a_disjoint_sum():
    driver = Driver()
    driver.start_tick()
    assert driver.send_answer(0) + driver.advance(DEADLINE_S / 2) == []
    assert list_contributors(driver.advance(DEADLINE_S / 2)) == [(7, 0b0001), (8, 0b0001)]
    outbox = driver.send_answer(0) + driver.send_answer(3) + driver.advance(1)
    assert list_contributors(outbox) == [(7, 0b1000), (8, 0b1000)]


def test_lagging_receiver_is_included_but_not_waited_for():
    driver = Driver()
    driver.start_tick(lagging=0b1100)
    assert driver.send_answer(0) + driver.send_answer(2) == []
    assert list_contributors(driver.send_answer(1)) == [(7, 0b0111), (8, 0b0111)]
    assert list_contributors(driver.send_answer(3)) == [(7, 0b1000), (8, 0b1000)]


def test_receiver_without_credits_gets_its_open_tasks_after_it_answers():
    driver = Driver()
    for _ in range(CREDIT_COUNT):
        assert driver.start_tick(0b1, tasks=[]) == RECEIVERS[:1]
    assert driver.start_tick(0b1) == []
    driver.send_answer(0, ())
    assert driver.start_tick(0b1, tasks=[]) == RECEIVERS[:1]
    assert list_contributors(driver.send_answer(0)) == [(7, 0b1), (8, 0b1)]


EVENTS = st.tuples(st.integers(0, 3), st.sets(st.integers(0, 1)), st.booleans(), st.booleans())


@given(st.lists(EVENTS))
def test_any_sequence_of_answers_counts_each_receiver_once_per_task(events):
    driver, outbox = Driver(), []
    driver.start_tick()
    waiting = {task.id: Outcome.WAITING for task in driver.request.tasks}
    for number, indices, is_waiting, is_delayed in events:
        outbox += driver.advance(1) if is_delayed else []
        outbox += driver.send_answer(number, indices, waiting if is_waiting else None)
    outbox += driver.advance(1)
    for index, task in enumerate(REQUEST.tasks):
        parts = [
            decode_sum(PURSUIT.shape, QUERY, decode_bitmap(bitmap), data)
            for _, message in outbox
            for task_id, bitmap, data in message.sums
            if task_id == task.id
        ]
        payloads = {n: compute_payload(n, index) for n, indices, *_ in events if index in indices}
        if parts or payloads:
            total = reduce(ScoreSum.merge, parts)  # Raises on an overlap.
            assert total.encode() == sum_payloads(PURSUIT.shape, task.query, payloads)[0].encode()


@pytest.mark.parametrize("payload", [b"", b"\xff" * 9])
def test_malformed_answer_is_counted_and_the_others_are_kept(payload):
    driver = Driver()
    driver.start_tick(0b0011)
    payloads = {task.id: payload for task in driver.request.tasks}
    driver.deliver(RECEIVERS[0], Answer(driver.request.sequence, payloads))
    assert list_contributors(driver.send_answer(1)) == [(7, 0b0010), (8, 0b0010)]
    assert driver.machine.counters["malformed_answers"] == 2


def test_outcome_for_an_unknown_task_never_reaches_the_coordinator():
    driver = Driver()
    driver.start_tick(0b0011)
    driver.send_answer(0, (), {99: Outcome.INVALID})
    ((_, message),) = driver.send_answer(1) + driver.advance(1)
    assert message.outcomes == []


def test_tick_of_a_deposed_coordinator_is_dropped():
    driver = Driver()
    driver.start_tick(epoch=(5, 0))
    assert driver.start_tick(epoch=(4, 9)) == []
    assert driver.machine.counters["stale_ticks"] == 1


def test_ticks_within_a_request_period_share_the_next_request():
    driver, requests = Driver(), []
    for index, task in enumerate(create_request([7, 8, 9]).tasks):
        progress = replace(
            REQUEST.progress, clock_time_ms=(100 + index) * CONFIGURATION.timing.tick_period_ms
        )
        tick = Tick((5, 0), progress, [(task, b"")], b"\1", b"", DEADLINE_S, request_period=2)
        requests.append([request for _, request in driver.deliver(COORDINATOR, tick)])
    offsets = [[task.frame_offset for item in items for task in item.tasks] for items in requests]
    assert offsets == [[7], [], [8, 9]]


def test_range_with_a_query_is_refused():
    with pytest.raises(ProtocolError, match="one frame and query"):
        Driver().start_tick(tasks=[replace(REQUEST.tasks[0], frame_count=2)])


def test_membership_reports_only_changes_and_a_disconnection_at_once():
    driver = Driver()
    ((_, membership),) = driver.deliver(COORDINATOR, Poll(0))
    assert membership.changes == dict.fromkeys(range(4), HEALTH)
    driver.machine.handle_disconnect(RECEIVERS[2], driver.now)
    ((_, membership),) = driver.advance(0)
    assert membership.changes == {2: None}


def test_ticks_of_one_step_share_a_request_and_keep_their_assignments():
    driver = Driver()
    for task, assigned in zip(REQUEST.tasks, (0b011, 0b110), strict=True):
        tick = Tick((5, 0), REQUEST.progress, [(task, b"")], encode_bitmap(assigned), b"", 1)
        driver.machine.handle_message(COORDINATOR, tick, driver.now)
    requests = [(node.number, [task.id for task in item.tasks]) for node, item in driver.advance(0)]
    assert sorted(requests) == [(0, [0]), (1, [0, 1]), (2, [1])]
