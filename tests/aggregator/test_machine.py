"""Each answer enters at most one sum, whatever receivers repeat or send late."""

from functools import reduce

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.aggregator.credits import CREDIT_COUNT
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.fusion import (
    Answer,
    Assignment,
    Health,
    Membership,
    Order,
    Orders,
    Outcome,
    Poll,
    Request,
    Sums,
)
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.sums import ScoreSum, decode_sum, sum_payloads
from tests.peers import COORDINATOR, generate_matrix, generate_values
from tests.receiver.driver import CONFIGURATION, QUERY

RECEIVERS = [NodeId(Role.RECEIVER, number) for number in range(4)]
SOLVERS = [NodeId(Role.SOLVER, number) for number in range(2)]
PURSUIT = LocalPursuit(generate_matrix())
FRAMES = 7, 8
EPOCH = 5, 0
TICK_S = CONFIGURATION.timing.tick_period_ms / 1000
DEADLINE_S = 0.1
HEALTH = Health(b"fingerprint", None, {})


def compute_payload(number, frame):
    return PURSUIT.answer_query(QUERY.encoded, generate_values(10 * number + frame).tobytes())


def create_order(frame, receivers):
    """The task's id is its frame."""
    return Order(frame, frame, frame, 1, QUERY.encoded, encode_bitmap(receivers), DEADLINE_S)


class Driver:
    """Takes the parts of the leader, the solvers and the receivers."""

    def __init__(self, suspects=0):
        self.machine, self.now = Aggregator(CONFIGURATION), 1.0
        self.memberships, self.sums, self.requests = [], [], []
        self._suspects = suspects
        for node in (COORDINATOR, *SOLVERS, *RECEIVERS):
            self.machine.handle_connect(node, self.now)
        for node in RECEIVERS:
            self.deliver(node, HEALTH)
        self.poll_aggregator()
        self.poll_aggregator()

    def deliver(self, peer, message):
        self.machine.handle_message(peer, message, self.now)
        self.advance(0)

    def advance(self, duration_s):
        self.now += duration_s
        self.machine.advance(self.now)
        lists = {Membership: self.memberships, Sums: self.sums, Request: self.requests}
        for peer, message in self.machine.outbox:
            lists[type(message)].append((peer, message))
        self.machine.outbox.clear()

    def poll_aggregator(self, epoch=EPOCH):
        """The poll confirms every `Membership` so far."""
        suspects = encode_bitmap(self._suspects)
        assignment = Assignment(epoch, self.now, 0, 0, b"\x0f", b"", suspects)
        self.deliver(COORDINATOR, Poll(self.now, len(self.memberships), assignment))

    def send_orders(self, receivers=0b1111, frames=FRAMES, solver=SOLVERS[0], epoch=EPOCH):
        orders = [create_order(frame, receivers) for frame in frames]
        self.deliver(solver, Orders(epoch, b"", orders, []))
        self.advance(TICK_S)

    def list_task_ids(self, number):
        """Return, by frame, the ids of the tasks that receiver `number` has been sent."""
        requests = [item for peer, item in self.requests if peer == RECEIVERS[number]]
        return {task.frame_offset: task.id for item in requests for task in item.tasks}

    def send_answer(self, number, frames=FRAMES, outcomes=None, task_ids=None):
        task_ids = task_ids or self.list_task_ids(number)
        payloads = {task_ids[frame]: compute_payload(number, frame) for frame in frames}
        sequence = max(item.sequence for peer, item in self.requests if peer == RECEIVERS[number])
        self.deliver(RECEIVERS[number], Answer(sequence, payloads, outcomes))

    def take_reports(self, field="sums", solver=SOLVERS[0]):
        """Return the (task id, receivers) of `field` that `solver` got since the last call."""
        messages = [message for peer, message in self.sums if peer == solver]
        self.sums = [item for item in self.sums if item[0] != solver]
        return [(x[0], decode_bitmap(x[1])) for item in messages for x in getattr(item, field)]


def test_task_goes_to_its_receivers_and_is_reported_when_complete():
    driver = Driver()
    driver.send_orders(0b0101)
    assert [list(driver.list_task_ids(number)) for number in range(4)] == [[7, 8], [], [7, 8], []]
    driver.send_answer(0)
    driver.send_answer(1, task_ids=driver.list_task_ids(0))
    assert driver.take_reports() == []
    driver.send_answer(2)
    assert driver.take_reports() == [(7, 0b0101), (8, 0b0101)]


def test_later_task_is_reported_at_its_preview_and_then_when_complete():
    driver = Driver()
    order = Order(
        7, 6, 7, 1, QUERY.encoded, b"\x0f", DEADLINE_S, is_hurried=True, preview_fraction=0.5
    )
    driver.deliver(SOLVERS[0], Orders(EPOCH, b"", [order], []))
    driver.advance(TICK_S)
    reports = []
    for number in range(4):
        driver.send_answer(number, frames=[7])
        reports.append(driver.take_reports())
    assert reports == [[], [(7, 0b0011)], [], [(7, 0b1100)]]


def test_answers_are_reported_at_the_deadline_and_late_ones_follow_as_a_disjoint_sum():
    driver = Driver()
    driver.send_orders()
    driver.send_answer(0)
    driver.advance(DEADLINE_S / 2)
    assert driver.take_reports() == []
    driver.advance(DEADLINE_S / 2)
    assert driver.take_reports() == [(7, 0b0001), (8, 0b0001)]
    driver.send_answer(0)
    driver.send_answer(3)
    driver.advance(1)
    assert driver.take_reports() == [(7, 0b1000), (8, 0b1000)]


def test_suspect_is_included_but_not_waited_for():
    driver = Driver(suspects=0b1100)
    driver.send_orders()
    driver.send_answer(0)
    driver.send_answer(2)
    assert driver.take_reports() == []
    driver.send_answer(1)
    assert driver.take_reports() == [(7, 0b0111), (8, 0b0111)]
    driver.send_answer(3)
    assert driver.take_reports() == [(7, 0b1000), (8, 0b1000)]


def test_receiver_without_credits_gets_its_open_tasks_after_it_answers():
    driver = Driver()
    for frame in range(100, 100 + CREDIT_COUNT):
        driver.send_orders(0b1, [frame])
    driver.send_orders(0b1)
    assert sum(peer == RECEIVERS[0] for peer, _ in driver.requests) == CREDIT_COUNT
    assert 7 not in driver.list_task_ids(0)
    driver.send_answer(0, ())
    driver.advance(TICK_S)
    driver.send_answer(0)
    assert driver.take_reports() == [(7, 0b1), (8, 0b1)]


EVENTS = st.tuples(
    st.integers(0, 3), st.sets(st.sampled_from(FRAMES)), st.booleans(), st.booleans()
)


@given(st.lists(EVENTS))
def test_any_sequence_of_answers_counts_each_receiver_once_per_task(events):
    driver = Driver()
    driver.send_orders()
    waiting = dict.fromkeys(driver.list_task_ids(0).values(), Outcome.WAITING)
    for number, frames, is_waiting, is_delayed in events:
        driver.advance(is_delayed)
        driver.send_answer(number, frames, waiting if is_waiting else None)
    driver.advance(1)
    for frame in FRAMES:
        parts = [
            decode_sum(PURSUIT.shape, QUERY, decode_bitmap(bitmap), data)
            for _, message in driver.sums
            for task_id, bitmap, data in message.sums
            if task_id == frame
        ]
        payloads = {n: compute_payload(n, frame) for n, frames, *_ in events if frame in frames}
        if parts or payloads:
            total = reduce(ScoreSum.merge, parts)  # Raises on an overlap.
            expected, _ = sum_payloads(PURSUIT.shape, QUERY.encoded, payloads)
            assert total.encode() == expected.encode()


@pytest.mark.parametrize("payload", [b"", b"\xff" * 9])
def test_malformed_answer_is_counted_and_the_others_are_kept(payload):
    driver = Driver()
    driver.send_orders(0b0011)
    driver.deliver(
        RECEIVERS[0], Answer(0, dict.fromkeys(driver.list_task_ids(0).values(), payload))
    )
    driver.send_answer(1)
    assert driver.take_reports() == [(7, 0b0010), (8, 0b0010)]
    assert driver.machine.counters["malformed_answers"] == 2


def test_outcome_for_an_unknown_task_never_reaches_a_solver():
    driver = Driver()
    driver.send_orders(0b0011)
    driver.send_answer(0, (), {99: Outcome.INVALID})
    driver.send_answer(1)
    driver.advance(1)
    assert [message.outcomes for _, message in driver.sums] == [[]]


def test_deposed_coordinator_and_its_solvers_cause_no_task():
    driver = Driver()
    driver.poll_aggregator(epoch=(4, 9))
    assert driver.machine.counters["stale_assignments"] == 1
    driver.send_orders(epoch=(4, 9))
    assert not any(request.tasks for _, request in driver.requests)
    assert driver.take_reports("returned") == [(7, 0b1111), (8, 0b1111)]


def test_range_with_a_query_is_refused():
    orders = Orders(EPOCH, b"", [replace(create_order(7, 0b1), frame_count=2)], [])
    with pytest.raises(ProtocolError, match="one frame and a query"):
        Driver().deliver(SOLVERS[0], orders)


def test_membership_reports_only_changes_and_a_disconnection_at_once():
    driver = Driver()
    driver.machine.handle_disconnect(RECEIVERS[2], driver.now)
    driver.advance(0)
    changes = [membership.changes for _, membership in driver.memberships]
    assert changes == [dict.fromkeys(range(4), HEALTH), {}, {2: None}]


def test_solvers_share_a_request_and_keep_their_receivers_and_task_ids():
    driver = Driver()
    driver.requests.clear()
    for solver, frame, receivers in zip(SOLVERS, FRAMES, (0b011, 0b110), strict=True):
        order = replace(create_order(frame, receivers), task_id=0, first_task_id=0)
        driver.deliver(solver, Orders(EPOCH, b"", [order], []))
    driver.advance(TICK_S)
    frames = [(node.number, [x.frame_offset for x in item.tasks]) for node, item in driver.requests]
    assert sorted(item for item in frames if item[1]) == [(0, [7]), (1, [7, 8]), (2, [8])]
    for number in range(3):
        driver.send_answer(number, driver.list_task_ids(number))
    assert [driver.take_reports(solver=item) for item in SOLVERS] == [[(0, 0b011)], [(0, 0b110)]]


def test_answer_for_a_restarted_solvers_task_enters_no_new_task_with_its_id():
    driver = Driver()
    driver.send_orders(0b1)
    old_task_ids = driver.list_task_ids(0)
    driver.machine.handle_disconnect(SOLVERS[0], driver.now)
    driver.machine.handle_connect(SOLVERS[0], driver.now)
    driver.send_orders(0b1)
    driver.send_answer(0, task_ids=old_task_ids)
    driver.advance(1)
    assert driver.take_reports() == []
    driver.send_answer(0)
    assert driver.take_reports() == [(7, 0b1), (8, 0b1)]


def test_withdrawn_receiver_is_returned_to_its_solver_only():
    driver = Driver()
    for solver, frame in zip(SOLVERS, FRAMES, strict=True):
        driver.send_orders(0b111, [frame], solver)
    driver.send_answer(0)
    driver.deliver(SOLVERS[0], Orders(EPOCH, encode_bitmap(0b011), [], []))
    driver.send_answer(1)
    driver.send_answer(2)
    assert [driver.take_reports(solver=item) for item in SOLVERS] == [
        [(7, 0b001), (7, 0b100)],
        [(8, 0b111)],
    ]


def test_receiver_with_a_new_matrix_is_not_asked_until_the_leader_knows_it():
    driver = Driver()
    driver.send_orders(0b11, [7])
    driver.deliver(RECEIVERS[1], replace(HEALTH, fingerprint=b"other"))
    driver.send_answer(1, [7])
    driver.poll_aggregator()  # Its answer carries the change.
    driver.send_orders(0b11, [8])
    driver.send_answer(0)
    assert driver.take_reports() == [(7, 0b01), (8, 0b01)]
    driver.poll_aggregator()
    driver.send_orders(0b10, [9])
    driver.send_answer(1, [9])
    assert driver.take_reports() == [(9, 0b10)]
