"""Runs the radios that docs/ingest-protocol.md prints, against a real receiver."""

import re
import socket
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from spectrum_watch.protocol.fusion import Answer, ClockProbe, ClockReply, Health
from spectrum_watch.protocol.session import Hello
from tests.peers import (
    AGGREGATOR,
    BAND,
    RECEIVER,
    TIMEOUT_S,
    Peer,
    create_tiny_cluster,
    generate_matrix,
    generate_values,
    get_address,
    run_node,
)
from tests.receiver.driver import create_request

PAGE = (Path(__file__).parents[2] / "docs" / "ingest-protocol.md").read_text(encoding="utf-8")
INDEPENDENT_RADIO, CLIENT_RADIO = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)


def load_function(source, name):
    namespace = {}
    exec(source, namespace)
    return namespace[name]


@contextmanager
def connect_leader(cluster):
    """Stand in for a leader, which closes the frames before `first_frame` and answers probes."""
    is_finished = threading.Event()

    def exchange_messages(aggregator):
        aggregator.send(create_request([], clock_frame=BAND.get_frame(time.time())))
        while type(probe := aggregator.receive(Answer | ClockProbe, Health)) is ClockProbe:
            aggregator.send(ClockReply(probe, int(1000 * time.time())))

    def serve_receiver(aggregator):
        while not is_finished.wait(0.05):
            exchange_messages(aggregator)

    with socket.create_server(get_address(cluster, AGGREGATOR)) as listener:
        listener.settimeout(TIMEOUT_S)
        with Peer(cluster, listener.accept()[0]) as aggregator:
            aggregator.receive(Hello)
            aggregator.send_hello(AGGREGATOR)
            exchange_messages(aggregator)
            exchange_messages(aggregator)  # The first probe follows the first answer.
            (thread := threading.Thread(target=serve_receiver, args=[aggregator])).start()
            try:
                yield
            finally:
                is_finished.set()
                thread.join()


def test_radio_without_the_package_and_the_client_share_a_receiver(tmp_path):
    assert "spectrum_watch" not in INDEPENDENT_RADIO
    send_measurements = load_function(INDEPENDENT_RADIO, "send_measurements")
    cluster, matrix = create_tiny_cluster(tmp_path), generate_matrix()
    address, cluster_id = get_address(cluster, RECEIVER), cluster.configuration.cluster_id
    frame = BAND.get_frame(time.time())
    expected = {0: "frame_closed", frame: "acknowledged", frame + 10**6: "future_frame"}
    measurements = dict.fromkeys(expected, generate_values(0).tobytes())
    with run_node(cluster, RECEIVER), connect_leader(cluster):
        with pytest.raises(ConnectionError, match="the matrix has 3 bytes, expected 8192"):
            send_measurements(address, cluster_id, 0, b"abc", {})
        assert send_measurements(address, cluster_id, 0, matrix.tobytes(), measurements) == expected
        front_end = [(frame, generate_values(1)), (frame + 1, generate_values(1))]
        counters = load_function(CLIENT_RADIO, "run_radio")(tmp_path, 0, matrix, front_end)
    assert counters == {"sent": 2, "conflict": 1, "acknowledged": 1}
