"""Runs the radios that docs/ingest-protocol.md prints, against a real receiver."""

import re
import socket
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from spectrum_watch.protocol.fusion import OpenFrames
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

PAGE = (Path(__file__).parents[2] / "docs" / "ingest-protocol.md").read_text(encoding="utf-8")
INDEPENDENT_RADIO, CLIENT_RADIO = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)


def load_function(source, name):
    namespace = {}
    exec(source, namespace)
    return namespace[name]


@contextmanager
def confirm_configuration(cluster):
    """Send the receiver a leader's message, which closes the frames before `first_frame`."""
    with socket.create_server(get_address(cluster, AGGREGATOR)) as listener:
        listener.settimeout(TIMEOUT_S)
        with Peer(cluster, listener.accept()[0]) as aggregator:
            aggregator.receive(Hello)
            aggregator.send_hello(AGGREGATOR)
            aggregator.send(OpenFrames(0, 0, ()))
            yield


def test_radio_without_the_package_and_the_client_share_a_receiver(tmp_path):
    assert "spectrum_watch" not in INDEPENDENT_RADIO
    send_measurements = load_function(INDEPENDENT_RADIO, "send_measurements")
    cluster, matrix = create_tiny_cluster(tmp_path), generate_matrix()
    address, cluster_id = get_address(cluster, RECEIVER), cluster.configuration.cluster_id
    frame = BAND.get_frame(time.time())
    expected = {0: "frame_closed", frame: "acknowledged", frame + 10**6: "future_frame"}
    measurements = dict.fromkeys(expected, generate_values(0).tobytes())
    with run_node(cluster, RECEIVER), confirm_configuration(cluster):
        with pytest.raises(ConnectionError, match="the matrix has 3 bytes, expected 8192"):
            send_measurements(address, cluster_id, 0, b"abc", {})
        assert send_measurements(address, cluster_id, 0, matrix.tobytes(), measurements) == expected
        front_end = [(frame, generate_values(1)), (frame + 1, generate_values(1))]
        counters = load_function(CLIENT_RADIO, "run_radio")(tmp_path, 0, matrix, front_end)
    assert counters == {"sent": 2, "conflict": 1, "acknowledged": 1}
