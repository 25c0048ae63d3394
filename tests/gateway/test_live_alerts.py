"""The alerts that the indexer yields at the log's end are those that a query replays later."""

import dataclasses
import random
from itertools import pairwise

import pytest

from spectrum_watch.gateway.history import indexer
from spectrum_watch.gateway.history.alerts import read_alert_events
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_recovery_order import Scenario, list_incidents


class FakeClock:
    """Each sleep saves up to three more records."""

    def __init__(self, log, seed):
        self.now, self.end_frame = 0.0, log.records[0].end_frame
        self._log, self._generator = log, random.Random(seed)

    def monotonic(self):
        return self.now

    def sleep(self, duration_s):
        self.now += duration_s
        self.end_frame = min(self.end_frame + self._generator.randrange(4), self._log.end_frame)


@pytest.mark.parametrize("seed", range(4))
def test_steps_give_the_alerts_and_incidents_of_a_rebuild(tmp_path_factory, monkeypatch, seed):
    log = Scenario(seed, tmp_path_factory.mktemp("polled")).log
    monkeypatch.setattr(indexer, "time", clock := FakeClock(log, seed))
    reader = create_reader(log, tmp_path_factory.mktemp("live"))
    steps, committed_frame, lead_count = [], 0, 0
    followed = dataclasses.replace(reader, get_end_frame=lambda: clock.end_frame)
    for item in indexer.follow_log(followed, False, False):
        if isinstance(item, indexer.NewAlerts):
            steps.append(item)
            lead_count += item.log_frames.start > committed_frame
        elif (committed_frame := item[0]) == log.end_frame:
            break
    assert lead_count > len(steps) / 2
    assert all(one.log_frames.stop == two.log_frames.start for one, two in pairwise(steps))
    rebuilt = build_index(log, tmp_path_factory.mktemp("rebuilt"))
    expected, _ = read_alert_events(rebuilt, (steps[0].log_frames.start, 0), log.end_frame)
    assert b'"recovered":true' in expected
    assert b"".join(item.events for item in steps) == expected
    assert list_incidents(reader) == list_incidents(rebuilt)
