"""The injected faults are what their schedules say."""

import numpy as np
import pytest

from spectrum_watch.chaos.injection import _corrupt_answers
from spectrum_watch.receiver import server
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import REPORT_SCAN, Query, State
from spectrum_watch.recovery.sums import sum_payloads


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
    monkeypatch.setattr(Receiver, "start_express", Receiver.start_express)
    size = len(pursuit.answer_query(query, matrix[:, 3].tobytes()))
    _corrupt_answers()
    assert list_rejected_answers() == [0]
    assert len(pursuit.answer_query(query, matrix[:, 3].tobytes())) == size + (not reports)
