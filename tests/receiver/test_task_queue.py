"""A full queue leaves no task without an outcome."""

import pytest

from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, Outcome
from spectrum_watch.receiver import task_queue
from tests.peers import AGGREGATOR
from tests.receiver.driver import CLOCK_FRAME, QUERY, Driver, create_request


@pytest.mark.parametrize(
    ("name", "limit"),
    [("MAX_QUEUED_COUNT", MAX_TASK_COUNT), ("MAX_QUERY_BYTES", 80 * len(QUERY.encoded))],
)
def test_dropped_tasks_are_reported_as_delayed(monkeypatch, name, limit):
    monkeypatch.setattr(task_queue, name, limit)
    driver, frames = Driver(), range(CLOCK_FRAME, CLOCK_FRAME + 2 * MAX_TASK_COUNT)
    driver.send_frames(CLOCK_FRAME - 1)
    driver.report_saved(0)
    outcomes = {}
    for start in frames[::MAX_TASK_COUNT]:
        request = create_request(range(start, start + MAX_TASK_COUNT))
        for answer in driver.deliver(AGGREGATOR, request):
            outcomes |= answer.outcomes or {}
    assert outcomes == dict.fromkeys(frames, Outcome.DELAYED)
