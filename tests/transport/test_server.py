"""Handshakes, identity and failure detection, on real sockets."""

import fcntl
import math
import os
import select
import socket
import ssl
import sys
import termios
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.protocol.framing import HEARTBEAT, encode_message
from spectrum_watch.protocol.fusion import Health, Poll, Progress, Request, Task
from spectrum_watch.protocol.session import (
    PACKAGE_VERSION,
    RECEIVER_PROTOCOL_VERSIONS,
    Hello,
    IngestHello,
    create_hello,
)
from spectrum_watch.transport.server import Server
from tests.live_cluster import wait_until
from tests.peers import (
    AGGREGATOR,
    COORDINATOR,
    RADIO,
    RECEIVER,
    Peer,
    create_tiny_cluster,
    get_address,
    run_in_thread,
)
from tests.transport.recorder import Recorder

HEALTH = Health(None, None, {})
OTHER_RECEIVER = NodeId(Role.RECEIVER, 1)


@pytest.fixture
def start_server():
    with ExitStack() as stack:

        def start(cluster, node=AGGREGATOR, dial=(), machine=None):
            server = Server(cluster, node, machine or Recorder(), dial=dial, listen=not dial)
            return stack.enter_context(run_in_thread(server))

        yield start


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path)


@pytest.fixture
def tls_cluster(tmp_path):
    return create_tiny_cluster(tmp_path / "tls", tls=True)


def connect_peer(cluster, node=RECEIVER):
    path = cluster.get_certificate_path(node) if cluster.configuration.tls else None
    return Peer.connect(cluster, AGGREGATOR, path)


def count_unacknowledged_bytes(connection):
    return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def check_still_serving(cluster, server):
    with connect_peer(cluster, OTHER_RECEIVER) as peer:
        peer.open_session(OTHER_RECEIVER).send(HEALTH)
        wait_until(lambda: (OTHER_RECEIVER, HEALTH) in server.machine.events)


@pytest.mark.parametrize("tls", [False, True])
def test_backlog_is_read_in_one_step(tmp_path, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls)
    is_paused, is_resumed, batch_sizes = threading.Event(), threading.Event(), []

    class PausingRecorder(Recorder):
        def advance(self, now):
            batch_sizes.append(len(self.events))
            if (RECEIVER, HEALTH) in self.events and not is_paused.is_set():
                is_paused.set()
                is_resumed.wait()
            self.events.clear()
            return math.inf

    server = Server(cluster, AGGREGATOR, PausingRecorder(), listen=True)
    with run_in_thread(server), connect_peer(cluster) as peer:
        peer.open_session(RECEIVER).send(HEALTH)
        is_paused.wait()
        batch_sizes.clear()
        for _ in range(20):
            peer.send(HEALTH)
        wait_until(lambda: not count_unacknowledged_bytes(peer.connection))
        is_resumed.set()
        wait_until(lambda: sum(batch_sizes) == 20)
    assert max(batch_sizes) == 20


@pytest.mark.parametrize("tls", [False, True])
def test_messages_sent_together_with_hello_arrive_in_order(tmp_path, start_server, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls)
    events = start_server(cluster).machine.events
    hello = create_hello(cluster.configuration, RECEIVER, 1, Role.AGGREGATOR)
    messages = [Health(None, "x" * 200, {"count": count}) for count in range(500)]
    with connect_peer(cluster) as peer:
        peer.send(hello, *messages)
        peer.receive(Hello)
    wait_until(lambda: (RECEIVER, "disconnect") in events)
    assert events == [(RECEIVER, item) for item in ("connect", *messages, "disconnect")]


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"version": 99}, "protocol version is 99"),
        ({"version": 1}, "receiver-0 runs spectrum-watch 0.1.0 and aggregator-0 runs"),
        ({"package_version": "<b>"}, "malformed"),
        ({"cluster_id": "other"}, "another cluster"),
        ({"role": Role.GATEWAY}, "gateway-0 may not connect to aggregator-0"),
        ({"role": Role.RADIO, "version": 1}, "radio-0 may not connect"),
        ({"number": -1}, "malformed"),
        ({"number": 2**40}, "malformed"),
    ],
)
def test_bad_hello_is_refused_with_its_cause(cluster, start_server, fields, cause):
    machine = start_server(cluster).machine
    hello = Hello(RECEIVER_PROTOCOL_VERSIONS[0], cluster.configuration.cluster_id, *RECEIVER, 1)
    with connect_peer(cluster) as peer:
        peer.send(replace(hello, **fields))
        assert cause in peer.read_refusal()
    assert machine.events == []
    assert machine.counters["refused_connections"] == 1


@pytest.mark.parametrize(
    "key",
    ["first_frame", "start_hz", "width_hz", "channel_count", "projection_count", "frame_period_ms"],
)
def test_nodes_that_disagree_on_a_fixed_key_refuse_each_other(cluster, start_server, key):
    configuration = cluster.configuration
    edit = {key: configuration.get_fixed_keys()[key] + 1}
    if key != "first_frame":
        edit = {"band": replace(configuration.band, **edit)}
    listener = start_server(cluster).machine
    edited = Cluster(cluster.directory, replace(configuration, **edit))
    dialer = start_server(edited, RECEIVER, dial=[AGGREGATOR]).machine
    assert key in wait_until(lambda: dialer.peer_refusals.get(AGGREGATOR))
    assert key in wait_until(lambda: listener.peer_refusals.get(RECEIVER))
    assert listener.events == dialer.events == []


@pytest.mark.parametrize("node", [RECEIVER, NodeId(Role.COORDINATOR, 0)])
def test_other_address_is_reported_only_while_it_leads_to_no_server(cluster, start_server, node):
    first, second, *others = cluster.configuration.aggregators
    aggregators = first, replace(second, host="127.0.0.9"), *others
    edited = Cluster(cluster.directory, replace(cluster.configuration, aggregators=aggregators))
    other_aggregator = NodeId(Role.AGGREGATOR, 1)
    start_server(cluster)
    dialer = start_server(edited, node, dial=[AGGREGATOR, other_aggregator])
    (text,) = wait_until(dialer.machine.list_link_problems)
    assert f"aggregator-1 at 127.0.0.9:{second.port}" in text
    with run_in_thread(Server(edited, other_aggregator, Recorder(), listen=True)):
        wait_until(lambda: len(dialer.peers) == 2 and not dialer.machine.list_link_problems())
    wait_until(dialer.machine.list_link_problems)


@pytest.mark.parametrize("node", [RECEIVER, NodeId(Role.COORDINATOR, 0)])
def test_aggregator_refuses_a_node_with_another_number_of_holders(cluster, start_server, node):
    configuration = replace(cluster.configuration, holders=cluster.configuration.holders[:1])
    listener = start_server(cluster).machine
    start_server(Cluster(cluster.directory, configuration), node, dial=[AGGREGATOR])
    wait_until(lambda: listener.peer_refusals or listener.events)
    assert f"holders is 1 in the cluster.toml of {node}" in listener.peer_refusals[node]
    assert listener.events == []


def test_extra_elements_of_a_radio_hello_are_ignored(cluster, start_server):
    class ExtendedHello(IngestHello, frozen=True, tag=0):
        extension: int

    start_server(cluster, RECEIVER)
    with Peer.connect(cluster, RECEIVER) as peer:
        peer.send(ExtendedHello(1, cluster.configuration.cluster_id, *RADIO, 1, 7))
        assert peer.receive(IngestHello).role is Role.RECEIVER


def test_radio_may_connect_only_to_its_own_receiver(cluster, start_server):
    start_server(cluster, OTHER_RECEIVER)
    with Peer.connect(cluster, OTHER_RECEIVER) as peer:
        peer.send_hello(RADIO)
        assert "radio-0 may not connect to receiver-1" in peer.read_refusal()


def test_receiver_cannot_send_a_coordinators_message(cluster, start_server):
    machine = start_server(cluster).machine
    with connect_peer(cluster) as peer:
        peer.open_session(RECEIVER).send(Poll(0.0))
        assert "malformed" in peer.read_refusal()
    assert (RECEIVER, Poll(0.0)) not in machine.events


@pytest.mark.parametrize("claimed", [OTHER_RECEIVER, COORDINATOR], ids=str)
def test_certificate_fixes_the_identity_and_role(tls_cluster, start_server, claimed):
    machine = start_server(tls_cluster).machine
    with connect_peer(tls_cluster, RECEIVER) as peer:
        peer.send_hello(claimed)
        assert peer.read_refusal() == f"receiver-0 claims to be {claimed}"
    assert machine.events == []


@pytest.mark.parametrize("credentials", ["foreign", "anonymous", "plaintext"])
def test_peer_without_the_clusters_certificate_is_refused(
    tls_cluster, tmp_path, start_server, credentials
):
    server = start_server(tls_cluster)
    context = ssl.create_default_context(cafile=tls_cluster.authority_path)
    if credentials == "foreign":
        foreign = create_tiny_cluster(tmp_path / "foreign", tls=True)
        context.load_cert_chain(foreign.get_certificate_path(RECEIVER))
    connection = socket.create_connection(get_address(tls_cluster, AGGREGATOR))
    if credentials != "plaintext":
        connection = context.wrap_socket(connection, server_hostname=str(AGGREGATOR))
    with Peer(tls_cluster, connection) as peer:
        with suppress(OSError):
            peer.send_hello(RECEIVER)
        wait_until(lambda: server.machine.counters["refused_connections"])
    assert server.machine.events == []
    check_still_serving(tls_cluster, server)


def test_dialer_refuses_a_listener_with_another_nodes_certificate(tls_cluster, start_server):
    certificate = tls_cluster.get_certificate_path(OTHER_RECEIVER).read_bytes()
    tls_cluster.get_certificate_path(AGGREGATOR).write_bytes(certificate)
    start_server(tls_cluster)
    dialer = start_server(tls_cluster, RECEIVER, [AGGREGATOR])
    assert "not valid for 'aggregator-0'" in wait_until(lambda: dialer.last_refusal)
    assert dialer.machine.events == []


def test_second_process_with_one_id_is_refused_and_counted(cluster, start_server):
    machine = start_server(cluster).machine
    with connect_peer(cluster) as first, connect_peer(cluster) as second:
        first.open_session(RECEIVER, instance=1)
        second.send_hello(RECEIVER, instance=2)
        assert "another process is connected as receiver-0" in second.read_refusal()
        first.send(HEALTH)
        wait_until(lambda: (RECEIVER, HEALTH) in machine.events)
        assert machine.events == [(RECEIVER, "connect"), (RECEIVER, HEALTH)]
    assert machine.counters["duplicate_identities"] == 1


def test_reconnection_replaces_the_same_processes_link(cluster, start_server):
    machine = start_server(cluster).machine
    with connect_peer(cluster) as first, connect_peer(cluster) as second:
        first.open_session(RECEIVER)
        second.open_session(RECEIVER)
        assert first.read_body() is None
        wait_until(lambda: len(machine.events) == 3)
        assert [event for _, event in machine.events] == ["connect", "disconnect", "connect"]
    assert not machine.counters["duplicate_identities"]


def test_half_open_link_is_closed_and_frees_its_identity(tmp_path, start_server):
    cluster = create_tiny_cluster(tmp_path, link_timeout_ms=1000)
    machine = start_server(cluster).machine
    with connect_peer(cluster) as silent:
        silent.open_session(RECEIVER)
        assert silent.read_body() is None
        assert silent.received_bytes.endswith(HEARTBEAT)
    assert machine.counters["link_timeouts"] == 1
    with connect_peer(cluster) as successor:
        successor.open_session(RECEIVER, instance=2)


@pytest.mark.parametrize("tls", [False, True])
def test_dialer_connects_to_each_new_listener(tmp_path, start_server, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls)
    events = start_server(cluster, RECEIVER, [AGGREGATOR]).machine.events
    for count in (1, 2):
        with run_in_thread(Server(cluster, AGGREGATOR, Recorder(), listen=True)):
            wait_until(lambda: events.count((AGGREGATOR, "connect")) == count)  # noqa: B023


def test_peer_that_stops_reading_is_disconnected(cluster, start_server):
    class Flooder(Recorder):
        def advance(self, now):
            self.send(RECEIVER, Request(0, Progress(0, 0, 0), [Task(0, 0, bytes(4 << 20))]))
            return now

    machine = start_server(cluster, machine=Flooder()).machine
    with connect_peer(cluster) as peer:
        peer.send_hello(RECEIVER)
        wait_until(lambda: (RECEIVER, "disconnect") in machine.events)
    assert not machine.counters["link_timeouts"]


@pytest.mark.parametrize("tls", [False, True])
def test_garbage_closes_only_its_own_link(tmp_path, start_server, tls):
    cluster, random = create_tiny_cluster(tmp_path, tls=tls), Random(0)
    server = start_server(cluster)
    with connect_peer(cluster, COORDINATOR) as bystander:
        bystander.open_session(COORDINATOR)
        for index in range(60):
            with connect_peer(cluster) if index % 3 else Peer.connect(cluster, AGGREGATOR) as peer:
                if index % 3 == 2:
                    peer.open_session(RECEIVER)
                prefix = encode_message(HEALTH)[: random.randrange(6)]
                peer.connection.sendall(prefix + random.randbytes(random.randrange(2000)))
        bystander.send(Poll(0.0))
        wait_until(lambda: (COORDINATOR, Poll(0.0)) in server.machine.events)
    check_still_serving(cluster, server)
    assert server.machine.counters["refused_connections"] > 30


def test_step_that_serves_many_links_accepts_several_connections(cluster):
    server = Server(cluster, AGGREGATOR, Recorder(), listen=True)
    with ExitStack() as stack, closing(server):
        for _ in range(10):
            stack.enter_context(socket.create_connection(get_address(cluster, AGGREGATOR)))
        events = select.epoll.fromfd(os.dup(server.fileno())).poll(5)
        server.serve_events(events, 0.0, batched_count=100)
        assert 5 < len(server.links) < 10


def test_open_link_is_served_between_queued_handshakes(tls_cluster):
    """Without certificates the handshakes never finish, but each gets the server's answer."""
    context = ssl.create_default_context()
    server = Server(tls_cluster, AGGREGATOR, Recorder(), listen=True)
    with ExitStack() as stack, closing(server), ThreadPoolExecutor(1) as executor:
        opening = executor.submit(lambda: connect_peer(tls_cluster).open_session(RECEIVER))
        while not opening.done():
            server.step(0.005)
        peer = stack.enter_context(opening.result())
        address = get_address(tls_cluster, AGGREGATOR)
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(10)]
        for client in clients:
            output = ssl.MemoryBIO()
            with suppress(ssl.SSLWantReadError):
                context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="x").do_handshake()
            client.sendall(output.read())
        answered_counts = [0]
        while answered_counts[-1] < len(clients):
            peer.send(HEALTH)
            select.select([server.peers[RECEIVER].socket], [], [])
            server.step()
            assert server.machine.events.pop() == (RECEIVER, HEALTH)
            answered_counts.append(len(select.select(clients, [], [], 0.02)[0]))
    assert sorted(set(answered_counts)) == list(range(len(clients) + 1))


@pytest.mark.parametrize("tls", [False, True])
def test_dialer_waits_for_a_paused_listener_beyond_the_link_timeout(tmp_path, start_server, tls):
    cluster = create_tiny_cluster(tmp_path, tls=tls, link_timeout_ms=200)
    with socket.create_server(get_address(cluster, AGGREGATOR)) as listener:
        start_server(cluster, RECEIVER, [AGGREGATOR])
        with listener.accept()[0]:
            assert select.select([listener], [], [], 1)[0] == []


def test_both_nodes_learn_the_package_version(cluster, start_server):
    listener = start_server(cluster).machine
    dialer = start_server(cluster, RECEIVER, [AGGREGATOR]).machine
    assert wait_until(lambda: dialer.peer_versions) == {AGGREGATOR: PACKAGE_VERSION}
    assert wait_until(lambda: listener.peer_versions) == {RECEIVER: PACKAGE_VERSION}


def test_radio_link_keeps_the_hello_of_ingest_protocol_1(cluster, start_server):
    start_server(cluster, RECEIVER)
    cluster_id = cluster.configuration.cluster_id
    body = msgspec.msgpack.encode([0, 1, cluster_id, "radio", 0, 7])
    with Peer.connect(cluster, RECEIVER) as peer:
        peer.connection.sendall(len(body).to_bytes(4) + body)
        assert msgspec.msgpack.decode(peer.read_body())[:-1] == [0, 1, cluster_id, "receiver", 0]


@pytest.mark.parametrize("read_bytes", [7, 100])
def test_tls_records_may_span_reads(tls_cluster, start_server, monkeypatch, read_bytes):
    monkeypatch.setattr("spectrum_watch.transport.link.READ_BYTES", read_bytes)
    events = start_server(tls_cluster).machine.events
    messages = [Health(None, "x" * size, {}) for size in range(0, 256, 15)]
    with connect_peer(tls_cluster) as peer:
        peer.open_session(RECEIVER)
        for message in messages:
            peer.send(message)
        wait_until(lambda: len(events) > len(messages))
        assert [event for _, event in events] == ["connect", *messages]


def test_message_before_a_tls_shutdown_is_delivered(tls_cluster, start_server):
    events = start_server(tls_cluster).machine.events
    with connect_peer(tls_cluster) as peer:
        peer.open_session(RECEIVER).send(HEALTH)
        peer.connection.setblocking(False)
        with suppress(OSError):
            peer.connection.unwrap()
    wait_until(lambda: (RECEIVER, "disconnect") in events)
    assert events[1] == (RECEIVER, HEALTH)


def test_server_sleeps_after_a_write_has_emptied_the_backlog(cluster):
    with (
        closing(Server(cluster, AGGREGATOR, Recorder(), listen=True)) as server,
        Peer.connect(cluster, AGGREGATOR) as peer,
    ):
        peer.send_hello(RECEIVER)
        wait_until(lambda: server.step(0.01) and RECEIVER in server.peers)
        link = server.peers[RECEIVER]
        while not link.unsent:
            server.send_data(link, HEARTBEAT * 4096, 0.0)
        while link.unsent:
            peer.connection.recv(2**20)
            server.send_data(link, HEARTBEAT, 0.0)
        while select.select([peer.connection], [], [], 0.1)[0]:
            peer.connection.recv(2**20)
        assert not select.select([server], [], [], 0)[0]
