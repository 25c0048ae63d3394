"""The compiled paths of `BatchServer` keep each link's stream whole and in order."""

import select
import struct
import time
from contextlib import ExitStack, closing
from random import Random

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.framing import HEARTBEAT, encode_message
from spectrum_watch.protocol.fusion import Answer, Health, Progress, Request, Task
from spectrum_watch.transport.batch_server import MAX_BATCH_SIZE, BatchServer
from tests.live_cluster import wait_until
from tests.peers import AGGREGATOR, TIMEOUT_S, Peer, create_tiny_cluster, run_in_thread
from tests.transport.recorder import Recorder

RECEIVERS = [NodeId(Role.RECEIVER, number) for number in (0, 1, 9)]
ALL_RECEIVERS = sum(1 << node.number for node in RECEIVERS)


class BatchRecorder(Recorder):
    batched_count = 0

    def handle_batch(self, numbers, messages, now):
        self.batched_count += len(messages)
        nodes = [NodeId(Role.RECEIVER, number) for number in numbers.tolist()]
        self.events += zip(nodes, messages, strict=True)

    def list_events(self, node):
        return [event for peer, event in self.events if peer == node][1:]


class Fixture:
    def __init__(self, stack, cluster):
        self.machine = machine = BatchRecorder()
        self.server = BatchServer(
            cluster, AGGREGATOR, machine, Role.RECEIVER, Answer, machine.handle_batch
        )
        stack.enter_context(closing(self.server))
        self.peers = []
        with self.run_server():
            for node in RECEIVERS:
                path = cluster.get_certificate_path(node) if cluster.configuration.tls else None
                peer = stack.enter_context(Peer.connect(cluster, AGGREGATOR, path))
                self.peers.append(peer.open_session(node))

    def run_server(self):
        return run_in_thread(_UnclosedServer(self.server))


class _UnclosedServer:
    def __init__(self, server):
        self.step, self.close = server.step, lambda: None


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def create_fixture(request, tmp_path):
    with ExitStack() as stack:
        yield lambda **options: Fixture(
            stack, create_tiny_cluster(tmp_path, tls=request.param, **options)
        )


def test_messages_of_all_types_and_sizes_arrive_in_order_however_they_are_split(create_fixture):
    fixture, random = create_fixture(), Random(0)
    expected = [Answer(0, {})] * (MAX_BATCH_SIZE + 10)
    for index in range(300):
        size = random.choices([10, 1500, 100_000], [20, 10, 1])[0]
        answer = Answer(index, {index: random.randbytes(size)})
        expected.append(answer if random.random() < 0.8 else Health(None, str(index), {}))
    stream = b"".join(encode_message(item) + HEARTBEAT * random.randrange(2) for item in expected)
    with fixture.run_server():
        offset = 0
        while offset < len(stream):
            size = random.choice([1, 5, 700, 70_000]) if offset else 70_000
            for peer in fixture.peers:
                peer.connection.sendall(stream[offset : offset + size])
            offset += size
        wait_until(lambda: len(fixture.machine.events) == len(RECEIVERS) * (1 + len(expected)))
    assert all(fixture.machine.list_events(node) == expected for node in RECEIVERS)
    assert fixture.machine.batched_count


def test_malformed_message_in_a_batch_closes_only_its_link(create_fixture):
    fixture, answer = create_fixture(), Answer(1, {2: b"payload"})
    body = encode_message(answer)[4:-1]
    malformed = struct.pack(">I", len(body)) + body
    for index, peer in enumerate(fixture.peers):
        data = encode_message(answer)
        peer.connection.sendall(data + malformed * (index == 1) + data)
        assert select.select([fixture.server.peers[RECEIVERS[index]].socket], [], [], TIMEOUT_S)[0]
    fixture.server.step()
    events = [fixture.machine.list_events(node) for node in RECEIVERS]
    assert events == [[answer, answer], [answer, "disconnect"], [answer, answer]]
    assert "malformed" in fixture.peers[1].read_refusal()


def test_multicast_is_complete_and_in_order_on_links_that_were_congested(create_fixture):
    fixture, random, requests = create_fixture(), Random(0), []
    server = fixture.server
    while len(requests) < 20 or not all(link.unsent for link in server.peers.values()):
        query = random.randbytes(100_000 if len(requests) == 10 else 30_000)
        requests.append(Request(len(requests), Progress(0, 0, 0), [Task(0, 0, query)]))
        server.multicast(ALL_RECEIVERS | 1 << 5, requests[-1])
        server.step()
    for _ in range(2):
        server.multicast(ALL_RECEIVERS, requests[0])
        with fixture.run_server():
            for peer in fixture.peers:
                expected = [*requests, requests[0]]
                assert [peer.receive(Request) for _ in expected] == expected
        requests = requests[:1]
        server.multicast(ALL_RECEIVERS, requests[0])


def test_heartbeats_keep_a_link_open_and_silence_or_a_close_ends_it(create_fixture):
    fixture = create_fixture(link_timeout_ms=1000)
    active, _, closed = fixture.peers
    closed.__exit__()

    def has_timed_out():
        active.connection.sendall(HEARTBEAT)
        return fixture.machine.list_events(RECEIVERS[1]) and time.monotonic() > end_time

    end_time = time.monotonic() + 2
    with fixture.run_server():
        wait_until(has_timed_out)
    events = [fixture.machine.list_events(node) for node in RECEIVERS]
    assert events == [[], ["disconnect"], ["disconnect"]]
    assert fixture.machine.counters["link_timeouts"] == 1
