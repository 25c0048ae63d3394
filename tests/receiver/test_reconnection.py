"""When a receiver process that was paused takes up its links again."""

import signal
import time

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.ingest import Setup
from spectrum_watch.receiver.server import RECONNECTION_INTERVAL_S
from tests.peers import Peer, create_tiny_cluster, run_node

RECEIVER, RADIO = NodeId(Role.RECEIVER, 1), NodeId(Role.RADIO, 1)
RECEIVER_PHASE = 0.618


def connect_radio(cluster):
    radio = Peer.connect(cluster, RECEIVER, cluster.get_certificate_path(RADIO))
    radio.open_session(RADIO).receive(Setup)
    return radio


def test_receiver_that_lost_a_tls_link_while_paused_waits_for_its_phase(tmp_path):
    cluster = create_tiny_cluster(tmp_path, tls=True, link_timeout_ms=1000)
    with run_node(cluster, RECEIVER) as process:
        with connect_radio(cluster):
            process.send_signal(signal.SIGSTOP)
            time.sleep(1.2)
        resumed_at = time.monotonic()
        process.send_signal(signal.SIGCONT)
        with connect_radio(cluster):
            assert time.monotonic() - resumed_at >= RECEIVER_PHASE * RECONNECTION_INTERVAL_S
