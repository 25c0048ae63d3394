"""Prepared measurements leave one at a time, and survive the loss of their link."""

import hashlib
import math
from contextlib import closing

import numpy as np
import pytest

from spectrum_watch.protocol.ingest import Measurement, Setup
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.simulation.batched_radio import BatchedRadio
from spectrum_watch.transport.server import Server
from tests.live_cluster import wait_until
from tests.peers import RADIO, RECEIVER, create_tiny_cluster, generate_matrix, generate_values

FRAMES = [7, 8, 9]
ROWS = np.array([generate_values(frame) for frame in FRAMES])
EXPECTED = [Measurement(frame, row.tobytes()) for frame, row in zip(FRAMES, ROWS, strict=True)]


class ScriptedReceiver(StateMachine):
    def __init__(self, setup):
        super().__init__()
        self.setup, self.measurements = setup, []

    def handle_connect(self, peer, now):
        self.send(peer, self.setup)

    def handle_message(self, peer, message, now):
        self.measurements.append(message)

    def advance(self, now):
        return math.inf


@pytest.fixture(params=[False, True])
def pair(request, tmp_path):
    cluster, matrix = create_tiny_cluster(tmp_path, tls=request.param), generate_matrix()
    setup = Setup(*matrix.shape, 10, hashlib.sha256(matrix.tobytes()).digest())
    with (
        closing(Server(cluster, RECEIVER, ScriptedReceiver(setup), listen=True)) as server,
        BatchedRadio(cluster, 0, matrix) as radio,
    ):
        exchange_until(radio, server, lambda: radio.is_ready)
        yield radio, server


def exchange_until(radio, server, condition):
    def exchange_messages():
        radio.poll()
        server.step(0.005)
        return condition()

    wait_until(exchange_messages)


def test_prepared_measurement_leaves_only_at_its_send(pair):
    radio, server = pair
    radio.prepare_measurements(FRAMES, ROWS)
    for index, frame in enumerate(FRAMES):
        radio.poll()
        server.step(0.02)
        assert server.machine.measurements == EXPECTED[:index]
        radio.send(frame, ROWS[index])
        exchange_until(radio, server, lambda: server.machine.measurements == EXPECTED[: index + 1])  # noqa: B023
    assert radio.counters["sent"] == radio.unacknowledged_count == len(FRAMES)


def test_prepared_measurements_are_resent_on_the_next_link(pair):
    radio, server = pair
    radio.prepare_measurements(FRAMES, ROWS)
    server.close_link(server.peers[RADIO], ConnectionResetError(), 0.0)
    for frame, row in zip(FRAMES, ROWS, strict=True):
        radio.send(frame, row)
    exchange_until(radio, server, lambda: len(server.machine.measurements) >= len(FRAMES))
    assert server.machine.measurements == EXPECTED
    assert radio.counters["sent"] == len(FRAMES)


def test_late_measurements_leave_together(pair):
    radio, server = pair
    radio.prepare_measurements(FRAMES, ROWS, is_late=True)
    radio.send(FRAMES[0], ROWS[0])
    exchange_until(radio, server, lambda: server.machine.measurements)
    assert server.machine.measurements == EXPECTED
    for frame, row in zip(FRAMES[1:], ROWS[1:], strict=True):
        radio.send(frame, row)
    assert radio.counters["sent"] == len(FRAMES)


def test_measurements_that_are_prepared_without_a_link_are_sent_on_the_next(pair):
    radio, server = pair
    server.close_link(server.peers[RADIO], ConnectionResetError(), 0.0)
    wait_until(lambda: radio.poll() or not radio.is_ready)
    radio.prepare_measurements(FRAMES, ROWS)
    for frame, row in zip(FRAMES, ROWS, strict=True):
        radio.send(frame, row)
    exchange_until(radio, server, lambda: len(server.machine.measurements) >= len(FRAMES))
    assert server.machine.measurements == EXPECTED
