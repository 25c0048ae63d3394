"""The `Radio` client against a real receiver process."""

import select
import socket
import time

import numpy as np
import pytest

from spectrum_watch.client.radio import MAX_BURST_COUNT, Radio, RadioMachine
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.ingest import Matrix, Refusal, RefusalReason, Setup
from tests.live_cluster import wait_until
from tests.peers import (
    BAND,
    RADIO,
    RECEIVER,
    Peer,
    create_tiny_cluster,
    generate_matrix,
    generate_values,
    get_address,
    run_node,
)
from tests.receiver.ingest_driver import IngestDriver, create_measurement


@pytest.mark.parametrize("tls", [False, True])
def test_resends_until_acknowledged_across_receiver_restarts(tmp_path, tls):
    cluster, results = create_tiny_cluster(tmp_path, tls=tls), []
    frame = BAND.get_frame(time.time())
    with Radio(cluster, 0, generate_matrix(), results.append) as radio:
        radio.send(frame, generate_values(0))
        with run_node(cluster, RECEIVER) as receiver:
            radio.wait_until_acknowledged()
            receiver.kill()
        radio.send(frame, generate_values(1))
        radio.send(frame + 1, generate_values(1))
        radio.send(frame + 10**6, generate_values(2))
        with run_node(cluster, RECEIVER):
            radio.wait_until_acknowledged()
        assert (radio.counters["sent"], radio.counters["acknowledged"]) == (4, 3)
    refusals = [item for item in results if type(item) is Refusal]
    assert refusals == [Refusal(frame, RefusalReason.CONFLICT)]  # No probe shows a future frame.


def test_backlog_of_many_bursts_is_resent_in_order(tmp_path):
    cluster, results = create_tiny_cluster(tmp_path), []
    first_frame = cluster.configuration.first_frame
    frames = range(first_frame, first_frame + 3 * MAX_BURST_COUNT + 1)
    time.sleep(len(frames) * BAND.frame_period_ms / 1000)
    with Radio(cluster, 0, generate_matrix(), results.append) as radio:
        for frame in frames:
            radio.send(frame, generate_values(0))
        with run_node(cluster, RECEIVER):
            radio.wait_until_acknowledged()
            radio.skip_to(np.int64(frames.stop))
    assert [frame for item in results for frame in item.frames] == list(frames)


def test_backlog_of_closed_frames_is_refused_without_being_resent():
    results = []
    machine = RadioMachine(BAND, RECEIVER, generate_matrix(), results.append)
    backlog = [create_measurement(frame) for frame in range(3)]
    for measurement in backlog:
        machine.submit(measurement)
    driver = IngestDriver()
    driver.observe_cluster(closed_end_frame=3, saved_end_frame=4)
    machine.handle_message(RECEIVER, driver.ingest.describe_setup(), 0)
    machine.advance(0)
    assert machine.outbox == [(RECEIVER, backlog[2])]
    assert results == [Refusal(item.frame, RefusalReason.FRAME_CLOSED) for item in backlog[:2]]
    assert machine.counters == {"sent": 3, "frame_closed": 2}


def test_timeout_names_the_receivers_refusal(tmp_path):
    cluster, matrix = create_tiny_cluster(tmp_path), generate_matrix()
    matrix[:, 7] = 0
    with (
        run_node(cluster, RECEIVER),
        Radio(cluster, 0, matrix) as radio,
        pytest.raises(TimeoutError, match=r"column 7 .* is all zero"),
    ):
        radio.wait_until_ready(3)


def test_bad_arguments_are_refused(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    with pytest.raises(InputError, match="no receiver-10"):
        Radio(cluster, 10, generate_matrix())
    with pytest.raises(InputError, match=r"expected \(16, 128\)"):
        Radio(cluster, 0, generate_matrix().T)
    with pytest.raises(InputError, match="complex"):
        Radio(cluster, 0, generate_matrix() * 1j)
    with Radio(cluster, 0, generate_matrix()) as radio:
        radio.send(1, generate_values(0))
        for frame, values, cause in [
            (2, np.zeros(15), "shape"),
            (2, generate_values(0) * 1j, "complex"),
            (-1, generate_values(0), "frame must be"),
        ]:
            with pytest.raises(InputError, match=cause):
                radio.send(frame, values)
        assert radio.unacknowledged_count == 1


def test_frame_that_recurs_after_a_clock_step_is_a_conflict_and_keeps_the_first_values():
    results = []
    machine = RadioMachine(BAND, RECEIVER, generate_matrix(), results.append)
    machine.submit(create_measurement(5))
    machine.submit(create_measurement(5, seed=6))
    assert results == [Refusal(5, RefusalReason.CONFLICT)]
    assert machine.unacknowledged == {5: create_measurement(5)}
    assert machine.counters == {"sent": 2, "conflict": 1}


def test_caller_may_reuse_the_matrix_array():
    matrix = generate_matrix().copy()
    machine = RadioMachine(BAND, RECEIVER, matrix, None)
    matrix[:] = 0
    machine.handle_message(RECEIVER, Setup(*matrix.shape, BAND.frame_period_ms, None), 0)
    assert machine.outbox == [(RECEIVER, Matrix(generate_matrix().tobytes()))]


def test_radio_that_is_rarely_polled_detects_a_silent_link(tmp_path, monkeypatch):
    cluster, matrix = create_tiny_cluster(tmp_path, link_timeout_ms=60_000), generate_matrix()
    with (
        socket.create_server(get_address(cluster, RECEIVER)) as listener,
        Radio(cluster, 0, matrix) as radio,
    ):
        wait_until(lambda: radio.poll() or select.select([listener], [], [], 0)[0])
        with Peer(cluster, listener.accept()[0]) as receiver:
            receiver.send_hello(RECEIVER, peer_role=RADIO.role)
            receiver.send(IngestDriver().ingest.describe_setup())
            wait_until(lambda: radio.poll() or radio.is_ready)
            later = time.monotonic() + 61
            monkeypatch.setattr(time, "monotonic", lambda: later)
            radio.poll()
            assert not radio.is_ready
