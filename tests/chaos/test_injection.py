"""The injected faults are what their schedules say."""

from types import SimpleNamespace

import numpy as np
import pytest

from spectrum_watch.chaos import injection
from spectrum_watch.chaos.injection import Injector, _corrupt_answers
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.receiver import server
from spectrum_watch.receiver.ingest import Ingest
from spectrum_watch.receiver.valid_measurements import ValidMeasurements
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import REPORT_SCAN, Query, State
from spectrum_watch.recovery.sums import sum_payloads
from tests.simulator.cluster import create_configuration


@pytest.mark.parametrize("reports", [0, REPORT_SCAN])
def test_corrupted_answer_is_malformed_with_and_without_proposals(monkeypatch, reports):
    matrix = np.random.default_rng(0).standard_normal((16, 64), np.float32)
    pursuit = LocalPursuit(matrix)
    query = Query((3, 5), (), (State(0, reports),), 1000, 4).encoded

    def list_rejected_answers():
        payload = pursuit.answer_query(query, matrix[:, 3].tobytes())
        return sum_payloads(pursuit.shape, query, {0: payload})[1]

    assert list_rejected_answers() == []
    monkeypatch.setattr(LocalPursuit, "answer_query", LocalPursuit.answer_query)  # Restores it.
    monkeypatch.setattr(server, "compile_kernels", server.compile_kernels)
    monkeypatch.setattr(Ingest, "get_window", Ingest.get_window)
    monkeypatch.setattr(ValidMeasurements, "get_measurement", ValidMeasurements.get_measurement)
    size = len(pursuit.answer_query(query, matrix[:, 3].tobytes()))
    _corrupt_answers()
    assert list_rejected_answers() == [0]
    assert len(pursuit.answer_query(query, matrix[:, 3].tobytes())) == size + (not reports)


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_recorded_freeze_ends_when_another_fault_resumes_the_node(monkeypatch, fault):
    injector = Injector(SimpleNamespace(configuration=create_configuration(1, 1)))
    node, clock = NodeId(Role.HOLDER, 0), SimpleNamespace(time=lambda: 1)
    monkeypatch.setattr(injection, "time", clock)
    monkeypatch.setattr(injector, "_send_signal", lambda *_: True)
    with injector.freeze([node]):
        clock.time = lambda: 2
        if fault == "kill":
            injector.kill(node)
        else:
            with injector.freeze([node]):
                pass
        clock.time = lambda: 9
    assert [item.end_time for item in injector.list_outages() if item.start_time == 1] == [2]
