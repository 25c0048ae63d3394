"""Each receiver is sent each of its tasks once, in order, and no task is dropped."""

from collections import Counter, defaultdict
from random import Random

import pytest

from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.window import MAX_WINDOW_SIZE
from spectrum_watch.protocol.bitmaps import decode_bitmap, iterate_bits
from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, Answer, Order
from spectrum_watch.recovery.statistics import Shape
from tests.aggregator.test_machine import PURSUIT, compute_payload
from tests.receiver.driver import QUERY

RECEIVER_COUNT = 6
SOLVER = NodeId(Role.SOLVER, 0)
PAYLOAD = compute_payload(0, 0)


@pytest.mark.parametrize("seed", range(10))
def test_requests_partition_the_due_receivers_and_carry_their_oldest_unsent_tasks(seed):
    random, table, task_count = Random(seed), TaskTable(Shape(16, 128), Counter()), 0
    unsent = defaultdict(list)
    for _ in range(30):
        for _ in range(random.choice([0, 2, 2, 100])):
            receivers = random.getrandbits(RECEIVER_COUNT) | random.getrandbits(RECEIVER_COUNT)
            order = Order(task_count, task_count, 0, 1, b"query", b"", 1.0)
            table.open_task(SOLVER, order, receivers, -1, 0, 1.0)
            for receiver_id in iterate_bits(receivers):
                unsent[receiver_id].append(task_count)
            task_count += 1
        due = random.getrandbits(RECEIVER_COUNT)
        groups, overflowing = table.take_unsent_tasks(due, 0)
        assert sorted(key for group in groups for key in iterate_bits(group)) == [
            *iterate_bits(due)
        ]
        for group, entries in groups.items():
            for receiver_id in iterate_bits(group):
                assert [entry.id for entry in entries] == unsent[receiver_id][:MAX_TASK_COUNT]
                del unsent[receiver_id][:MAX_TASK_COUNT]
        assert overflowing == sum(1 << key for key in iterate_bits(due) if unsent[key])


def test_request_of_large_queries_fits_the_size_limit_of_the_link():
    table = TaskTable(Shape(16, 128), Counter())
    for task_id in range(MAX_TASK_COUNT):
        table.open_task(SOLVER, Order(task_id, task_id, 0, 1, bytes(9000), b"", 1.0), 1, -1, 0, 1.0)
    counts, due = [], 1
    while due:
        groups, due = table.take_unsent_tasks(due, 0)
        counts.append(len(groups[1]))
    assert 9000 * max(counts) < 256 << 10
    assert sum(counts) == MAX_TASK_COUNT


def test_sums_beyond_the_size_limit_follow_in_the_next_step(monkeypatch):
    monkeypatch.setattr("spectrum_watch.aggregator.tasks.MAX_SUMS_BYTES", 1)
    table = TaskTable(Shape(16, 128), Counter())
    for task_id in range(3):
        order_receivers(table, task_id, 1)
    table.add_answers([(0, Answer(1, dict.fromkeys(range(3), PAYLOAD)))])
    for task_id in range(3):
        assert table.report_time <= 1.0
        assert [item[0] for item in table.take_sums(1.0)[SOLVER].sums] == [task_id]


def order_receivers(table, task_id, receivers, first_task_id=None):
    first_task_id = task_id if first_task_id is None else first_task_id
    order = Order(task_id, first_task_id, first_task_id, 1, QUERY.encoded, b"", 1.0)
    table.open_task(SOLVER, order, receivers, -1, 0, 1.0)


def send_tasks(table, receiver_id):
    """Return the entries that `receiver_id` has not been sent yet, in the order of its requests."""
    entries, due = [], 1 << receiver_id
    while due:
        groups, due = table.take_unsent_tasks(due, 0)
        entries += groups[1 << receiver_id]
    return entries


@pytest.mark.parametrize("is_asked_again", [False, True])
def test_full_window_is_answered_by_receivers_that_join_one_by_one(is_asked_again):
    table, receiver_count = TaskTable(PURSUIT.shape, Counter()), 12
    frames, sent = range(MAX_WINDOW_SIZE), {}
    for receiver_id in range(receiver_count):
        for frame in frames:
            order_receivers(table, frame, 1 << receiver_id | is_asked_again)
        sent[receiver_id] = send_tasks(table, receiver_id)
        if is_asked_again and receiver_id < receiver_count - 1:  # Receiver 0 reconnects.
            table.return_receivers(1)
    sent[0] += send_tasks(table, 0)
    task_count = len(table.tasks)
    for receiver_id, entries in sent.items():
        table.add_answers([(receiver_id, Answer(0, {entry.id: PAYLOAD for entry in entries}))])
    contributors = Counter()
    for task_id, bitmap, _ in table.take_sums(2.0)[SOLVER].sums:
        contributors[task_id] += decode_bitmap(bitmap)
    assert contributors == dict.fromkeys(frames, 2**receiver_count - 1)
    assert not table.tasks
    assert task_count == len(frames) * (receiver_count if is_asked_again else 1)


def test_receiver_that_is_asked_again_cannot_answer_with_its_earlier_task():
    table = TaskTable(PURSUIT.shape, Counter())
    order_receivers(table, 7, 0b11)
    [earlier] = send_tasks(table, 0)
    table.return_receivers(0b01)
    table.take_sums(1.0)
    order_receivers(table, 7, 0b01)
    assert [entry.id for entry in send_tasks(table, 0)] == [earlier.id + 1]
    table.add_answers([(0, Answer(0, {earlier.id: PAYLOAD}))])
    assert not table.take_sums(2.0)


def test_receiver_that_moves_here_gets_an_attempts_tasks_in_order():
    table = TaskTable(PURSUIT.shape, Counter())
    for receivers in 0b01, 0b10:
        for task_id in 7, 8:
            order_receivers(table, task_id, receivers, first_task_id=7)
    for receiver_id in 0, 1:
        assert [entry.order.task_id for entry in send_tasks(table, receiver_id)] == [7, 8]
