"""The links between holders, on real sockets."""

import threading
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Cluster, Endpoint, NodeId, Role
from spectrum_watch.holder.server import _HolderServer
from tests.gateway.mock_cluster import wait_until
from tests.peers import create_tiny_cluster, run_in_thread
from tests.transport.recorder import Recorder

FIRST, SECOND = NodeId(Role.HOLDER, 0), NodeId(Role.HOLDER, 1)


@pytest.fixture
def start_holder(tmp_path):
    configuration = create_tiny_cluster(tmp_path, link_timeout_ms=2000).configuration
    ports = [site.port for site in configuration.receivers[:2]]
    configuration = replace(configuration, receivers=configuration.receivers[2:])
    with ExitStack() as stack:

        def start(node, machine, first_host="127.0.0.1"):
            holders = Endpoint(first_host, ports[0]), Endpoint("127.0.0.1", ports[1])
            cluster = Cluster(tmp_path, replace(configuration, holders=holders))
            return stack.enter_context(run_in_thread(_HolderServer(cluster, node, machine)))

        yield start


@pytest.mark.parametrize("first_host", ["127.0.0.1", "127.0.0.2"])
def test_holders_that_dial_each_other_keep_one_link(start_holder, first_host):
    """At 127.0.0.2, holder-0 has moved and holder-1 knows only its old address."""
    first, second = start_holder(FIRST, Recorder(), first_host), start_holder(SECOND, Recorder())
    wait_until(lambda: FIRST in second.peers and SECOND in first.peers and len(first.links) == 1)
    assert first.last_refusal is second.last_refusal is None


def test_blocked_holder_sends_heartbeats(start_holder):
    is_blocked, is_released = threading.Event(), threading.Event()

    class BlockingRecorder(Recorder):
        def advance(self, now):
            if is_blocked.is_set():
                self.events.append("blocked")
                is_released.wait(60)
            return super().advance(now)

    first = start_holder(FIRST, Recorder(), "127.0.0.2")
    second = start_holder(SECOND, BlockingRecorder())
    link = wait_until(lambda: first.peers.get(SECOND))
    is_blocked.set()
    try:
        wait_until(lambda: "blocked" in second.machine.events)
        arrival_times = set()
        wait_until(lambda: arrival_times.add(link.received_at) or len(arrival_times) > 3)
    finally:
        is_released.set()
