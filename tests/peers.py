"""A tiny cluster directory, and a blocking peer that a test scripts message by message."""

import socket
import ssl
import struct
import threading
import time
from contextlib import contextmanager, suppress

import msgspec
import numpy as np

from spectrum_watch.cluster.provisioning import Layout, add_receivers, create_cluster
from spectrum_watch.configuration import Band, Cluster, NodeId, Role, Timing
from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.session import Goodbye, Hello, create_hello
from spectrum_watch.transport import tls
from tests.live_cluster import start_command, stop_command, wait_until
from tests.ports import reserve_ports

BAND = Band(channel_count=128, projection_count=16)
TIMEOUT_S = 30
RADIO, RECEIVER = NodeId(Role.RADIO, 0), NodeId(Role.RECEIVER, 0)
AGGREGATOR, COORDINATOR = NodeId(Role.AGGREGATOR, 0), NodeId(Role.COORDINATOR, 0)


def create_tiny_cluster(directory, *, tls=False, link_timeout_ms=60_000, base_port=None):
    layout = Layout(
        [(0, 0, "default")] * 10,
        BAND,
        Timing(link_timeout_ms=link_timeout_ms),
        base_port=base_port or reserve_ports(),
        tls=tls,
    )
    return create_cluster(directory, layout)


def add_receiver(cluster, host, location):
    add_receivers(cluster, [host], lambda _: [location])
    return Cluster.load(cluster.directory)


def generate_matrix(seed=0):
    shape = BAND.projection_count, BAND.channel_count
    return np.random.default_rng([1, seed]).standard_normal(shape, np.float32)


def generate_values(seed=0):
    return np.random.default_rng([2, seed]).standard_normal(BAND.projection_count, np.float32)


def get_address(cluster, node):
    endpoint = cluster.configuration.get_endpoint(node)
    return endpoint.host, endpoint.port


def is_listening(address):
    with suppress(ConnectionRefusedError), socket.create_connection(address):
        return True
    return False


@contextmanager
def run_node(cluster, node, **options):
    """Run `spectrum-watch node`, and yield its process once it listens."""
    process = start_command("node", cluster.directory, node, **options)
    try:
        wait_until(lambda: process.poll() is not None or is_listening(get_address(cluster, node)))
        assert process.poll() is None
        yield process
    finally:
        stop_command(process)


@contextmanager
def run_in_thread(server):
    is_stopping = threading.Event()

    def serve():
        while not is_stopping.is_set():
            server.step(0.005)

    thread = threading.Thread(target=serve)
    thread.start()
    try:
        yield server
        assert thread.is_alive()
    finally:
        is_stopping.set()
        thread.join()
        server.close()


class Peer:
    """`received_bytes` holds everything that has arrived."""

    def __init__(self, cluster, connection, remote_role=Role.RECEIVER):
        connection.settimeout(TIMEOUT_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.cluster, self.connection, self._remote_role = cluster, connection, remote_role
        self.received_bytes = b""
        self._file = connection.makefile("rb")

    @classmethod
    def connect(cls, cluster, node, certificate_path=None):
        connection = socket.create_connection(get_address(cluster, node), TIMEOUT_S)
        if certificate_path:
            context = tls.create_context(cluster.authority_path, certificate_path, server=False)
            connection = context.wrap_socket(connection, server_hostname=str(node))
        return cls(cluster, connection, node.role)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()
        self.connection.close()

    def send_hello(self, node, instance=1, peer_role=None):
        peer_role = peer_role or self._remote_role
        self.send(create_hello(self.cluster.configuration, node, instance, peer_role))

    def open_session(self, node, instance=1):
        self.send_hello(node, instance)
        self.receive(Hello)
        return self

    def send(self, *messages):
        self.connection.sendall(b"".join(map(encode_message, messages)))

    def read_body(self):
        """Return the next message's bytes, or None once the link is closed."""
        deadline = time.monotonic() + TIMEOUT_S
        with suppress(ConnectionError, ssl.SSLError):
            while len(header := self._file.read(4)) == 4:
                body = self._file.read(*struct.unpack(">I", header))
                self.received_bytes += header + body
                if body:
                    return body
                assert time.monotonic() < deadline, "only heartbeats arrive"
        return None

    def receive(self, message_type, skip=None):
        """Return the next message that is not of type `skip`. It must have `message_type`."""
        while True:
            body = self.read_body()
            assert body is not None, f"the link closed before {message_type}"
            message = msgspec.msgpack.decode(body, type=message_type | Goodbye | (skip or Goodbye))
            if type(message) is not skip:
                assert isinstance(message, message_type), message
                return message

    def read_refusal(self):
        """Return the reason in `Goodbye`, after which the link must close."""
        reason = self.receive(Goodbye).reason
        assert self.read_body() is None
        return reason
