"""Each receiver is sent each of its tasks once, in order."""

from collections import Counter, defaultdict
from random import Random

import pytest

from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, Order
from spectrum_watch.recovery.statistics import Shape

RECEIVER_COUNT = 6


@pytest.mark.parametrize("seed", range(10))
def test_requests_partition_the_due_receivers_and_carry_their_oldest_unsent_tasks(seed):
    random, table, task_count = Random(seed), TaskTable(Shape(16, 128), Counter()), 0
    unsent = defaultdict(list)
    for _ in range(30):
        for _ in range(random.choice([0, 2, 2, 100])):
            receivers = random.getrandbits(RECEIVER_COUNT) | random.getrandbits(RECEIVER_COUNT)
            order = Order(task_count, task_count, 0, 1, b"query", b"", 1.0)
            table.open_task(NodeId(Role.SOLVER, 0), order, receivers, -1, 0, 1.0)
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
