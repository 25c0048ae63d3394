"""Name resolution and redialing, with a mock resolver and loopback listeners."""

import logging
import socket
import threading
from contextlib import closing

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Cluster, Endpoint
from spectrum_watch.errors import InputError
from spectrum_watch.transport import resolver
from spectrum_watch.transport.dialer import Dialer
from spectrum_watch.transport.server import Server
from tests.live_cluster import wait_until
from tests.peers import AGGREGATOR, RECEIVER, create_tiny_cluster, is_listening, run_in_thread
from tests.transport.recorder import Recorder

HOST = "aggregator.test"
CONNECTED = (AGGREGATOR, "connect")


class MockNameServer:
    def __init__(self):
        self.hosts = ["127.0.0.1"]
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self.lookup_count = 0
        self._getaddrinfo = socket.getaddrinfo

    def getaddrinfo(self, host, port, *arguments, **options):
        if host != HOST or options.get("flags"):
            return self._getaddrinfo(host, port, *arguments, **options)
        self.lookup_count += 1
        self.is_responsive.wait()
        if not self.hosts:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [row for item in self.hosts for row in self._getaddrinfo(item, port, **options)]


@pytest.fixture
def name_server(monkeypatch):
    server = MockNameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.getaddrinfo)
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0)
    yield server
    server.is_responsive.set()


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path, tls=True)


def create_server(cluster, node, aggregator_host):
    endpoint = replace(cluster.configuration.aggregators[0], host=aggregator_host)
    renamed = Cluster(cluster.directory, replace(cluster.configuration, aggregators=(endpoint,)))
    dial = [AGGREGATOR] if node == RECEIVER else []
    return Server(renamed, node, Recorder(), dial=dial, listen=not dial)


def check_connects(cluster, receiver, listener_host):
    receiver.machine.events.clear()
    with run_in_thread(create_server(cluster, AGGREGATOR, listener_host)):
        assert wait_until(lambda: CONNECTED in receiver.machine.events)


def test_every_address_is_tried(cluster, name_server):
    name_server.hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.1"]
    with run_in_thread(create_server(cluster, RECEIVER, HOST)) as receiver:
        check_connects(cluster, receiver, "127.0.0.1")


def test_changed_address_is_followed(cluster, name_server):
    with run_in_thread(create_server(cluster, RECEIVER, HOST)) as receiver:
        check_connects(cluster, receiver, "127.0.0.1")
        name_server.hosts = ["127.0.0.2"]
        check_connects(cluster, receiver, "127.0.0.2")


@pytest.mark.parametrize("fault", ["error", "timeout"])
def test_cached_address_survives_a_failed_resolver(cluster, name_server, fault):
    with run_in_thread(create_server(cluster, RECEIVER, HOST)) as receiver:
        check_connects(cluster, receiver, "127.0.0.1")
        name_server.hosts, name_server.lookup_count = [], 0
        if fault == "timeout":
            name_server.is_responsive.clear()
        wait_until(lambda: name_server.lookup_count)
        check_connects(cluster, receiver, "127.0.0.1")


def test_listener_binds_every_address(cluster, name_server):
    name_server.hosts = ["127.0.0.2", "127.0.0.1"]
    port = cluster.configuration.aggregators[0].port
    with closing(create_server(cluster, AGGREGATOR, HOST)):
        assert all(is_listening((host, port)) for host in name_server.hosts)


def test_listener_reports_an_unresolved_name(cluster, name_server):
    name_server.hosts = []
    with pytest.raises(InputError, match=f"cannot listen on {HOST}.*name resolution"):
        create_server(cluster, AGGREGATOR, HOST)


def test_lasting_failure_is_logged_once_and_then_its_end(caplog):
    caplog.set_level(logging.INFO)
    dialer = Dialer(AGGREGATOR, Endpoint("127.0.0.1", 7000))
    for now in range(60):
        dialer.start_attempt(now)
        dialer.record_failure(ConnectionRefusedError("refused"), now)
        assert len(caplog.messages) == (now >= 5)
    dialer.record_success()
    assert caplog.messages == [
        "cannot connect to aggregator-0 at 127.0.0.1:7000 (127.0.0.1: refused)",
        "connected to aggregator-0",
    ]


@pytest.mark.parametrize(("host", "cause"), [(HOST, "name resolution"), ("a..b", "invalid host")])
def test_unresolved_name_is_the_reported_cause(name_server, host, cause):
    name_server.hosts = []
    dialer = Dialer(AGGREGATOR, Endpoint(host, 7000))
    assert dialer.start_attempt(0) is None
    assert wait_until(lambda: cause in dialer.describe_failure())
