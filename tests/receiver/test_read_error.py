"""A receiver process whose measurement log becomes unreadable after its start."""

import os
import time

from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Setup
from tests.peers import (
    BAND,
    RADIO,
    RECEIVER,
    TIMEOUT_S,
    Peer,
    create_tiny_cluster,
    generate_matrix,
    run_node,
)
from tests.receiver.driver import create_measurement

FAULT_MODULE = """
import errno, os
read_bytes = os.pread
def read_unless_failing(*arguments):
    if os.path.exists(os.path.join(os.path.dirname(__file__), "failing")):
        raise OSError(errno.EIO, "Input/output error")
    return read_bytes(*arguments)
os.pread = read_unless_failing
"""


def test_read_error_during_a_resend_restarts_the_receiver_instead_of_closing_the_link(tmp_path):
    cluster = create_tiny_cluster(tmp_path / "cluster")
    (tmp_path / "sitecustomize.py").write_text(FAULT_MODULE)
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    measurement = create_measurement(BAND.get_frame(time.time()) - 1)
    with (
        run_node(cluster, RECEIVER, env=environment) as process,
        Peer.connect(cluster, RECEIVER) as radio,
    ):
        radio.open_session(RADIO).receive(Setup)
        radio.send(Matrix(generate_matrix().tobytes()))
        radio.receive(Setup)
        radio.send(measurement)
        assert radio.receive(Acknowledgement).frames == [measurement.frame]
        (tmp_path / "failing").touch()
        radio.send(measurement)
        assert process.wait(TIMEOUT_S) == 1
