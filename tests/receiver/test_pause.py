import time

from spectrum_watch.client.radio import Radio
from spectrum_watch.protocol.fusion import ClockProbe, ClockReply
from spectrum_watch.receiver.server import _ReceiverServer
from tests.live_cluster import wait_until
from tests.peers import RADIO, RECEIVER, create_tiny_cluster, generate_matrix, generate_values


def read_raw_time():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def test_pause_within_a_step_refuses_no_measurement(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    server = _ReceiverServer(cluster, RECEIVER)
    server.machine.ingest.clock.observe_request(time.time(), read_raw_time())
    with Radio(cluster, RECEIVER.number, generate_matrix()) as radio:

        def is_settled():
            server.step()
            radio.poll()
            return radio.is_ready and not radio.unacknowledged_count

        wait_until(is_settled)
        radio.send(cluster.configuration.band.get_frame(time.time()), generate_values(0))
        wait_until(lambda: server.serve_link(server.peers[RADIO], time.monotonic() - 1))
        wait_until(is_settled)
    server.close()
    assert +radio.counters == {"sent": 1, "acknowledged": 1}


def test_pause_before_a_commit_invalidates_no_measurement(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    server = _ReceiverServer(cluster, RECEIVER)
    receiver = server.machine
    with Radio(cluster, RECEIVER.number, generate_matrix()) as radio:

        def is_settled():
            server.step()
            radio.poll()
            return radio.is_ready and not radio.unacknowledged_count and not receiver.is_committing

        wait_until(is_settled)
        sent_at, step_started_at = read_raw_time(), time.monotonic() - 1
        receiver.ingest.clock.observe_reply(time.time(), sent_at, read_raw_time())
        frame = cluster.configuration.band.get_frame(time.time())
        radio.send(frame, generate_values(0))
        wait_until(is_settled)
        receiver.commit_time = step_started_at
        server.advance(step_started_at)
        assert receiver.ingest.get_measurement(frame)
        wait_until(is_settled)
    server.close()


def test_slewed_monotonic_clock_refuses_no_measurement(tmp_path, monkeypatch):
    cluster = create_tiny_cluster(tmp_path)
    monkeypatch.setattr(time, "monotonic", lambda: read_raw_time() - 5)
    server = _ReceiverServer(cluster, RECEIVER)
    with Radio(cluster, RECEIVER.number, generate_matrix()) as radio:

        def is_settled():
            server.step()
            radio.poll()
            return radio.is_ready and not radio.unacknowledged_count

        wait_until(is_settled)
        # The probe has the timestamps of a clock that has not been slewed yet.
        reply = ClockReply(ClockProbe(0, read_raw_time()), int(1000 * time.time()))
        server.machine.ingest.observe_reply(reply, read_raw_time())
        radio.send(cluster.configuration.band.get_frame(time.time()), generate_values(0))
        wait_until(is_settled)
    server.close()
    assert +radio.counters == {"sent": 1, "acknowledged": 1}
