"""Runs a real receiver process between a scripted radio and a scripted aggregator."""

import socket
from contextlib import contextmanager

import msgspec

from spectrum_watch.protocol.fusion import Answer, ClockProbe, Health
from spectrum_watch.protocol.ingest import Matrix, Setup
from spectrum_watch.protocol.session import Hello
from spectrum_watch.transport import tls
from tests.peers import AGGREGATOR, RADIO, RECEIVER, TIMEOUT_S, Peer, get_address, run_node
from tests.receiver.driver import create_request


class _Aggregator(Peer):
    def read_body(self):
        """Clock probes stay unanswered."""
        while body := super().read_body():
            if msgspec.msgpack.decode(body)[0] != ClockProbe.__struct_config__.tag:
                break
        return body


@contextmanager
def accept_link(cluster, node):
    """Yield the link that the receiver opens to the aggregator `node`."""
    with socket.create_server(get_address(cluster, node)) as listener:
        listener.settimeout(TIMEOUT_S)
        connection, _ = listener.accept()
        if cluster.configuration.tls:
            paths = cluster.authority_path, cluster.get_certificate_path(node)
            context = tls.create_context(*paths, server=True)
            connection = context.wrap_socket(connection, server_side=True)
        with _Aggregator(cluster, connection) as aggregator:
            aggregator.receive(Hello)
            aggregator.send_hello(node)
            aggregator.health = aggregator.receive(Health)
            yield aggregator


@contextmanager
def connect_receiver(cluster, matrix, clock_frame):
    """Yield the radio, the aggregator and the receiver's process, which is killed afterwards.

    The receiver has been told that the cluster's clock is at `clock_frame`.
    """
    has_tls = cluster.configuration.tls
    with (
        run_node(cluster, RECEIVER) as process,
        Peer.connect(cluster, RECEIVER, has_tls and cluster.get_certificate_path(RADIO)) as radio,
    ):
        radio.open_session(RADIO).receive(Setup)
        radio.send(Matrix(matrix.tobytes()))
        radio.receive(Setup)
        with accept_link(cluster, AGGREGATOR) as aggregator:
            aggregator.send(create_request([], clock_frame=clock_frame))
            aggregator.receive(Answer, Health)
            yield radio, aggregator, process
            process.kill()
