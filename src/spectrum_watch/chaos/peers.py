"""The schedule of misbehaving peers. It connects only to the loopback ports of its own cluster."""

import logging
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from spectrum_watch.chaos.requirements import Figure, Phase, count_contributions
from spectrum_watch.chaos.testbed import Testbed, wait_until
from spectrum_watch.cluster.nodes import run_node
from spectrum_watch.cluster.processes import fork_child, stop_children
from spectrum_watch.configuration import Cluster, NodeId, Role

TIMEOUT_S = 10


def run_bad_peers(testbed: Testbed) -> None:
    _run_duplicate_receiver(testbed)
    _send_garbage(testbed)
    _send_out_of_range_answers(testbed)


def _run_duplicate_receiver(testbed: Testbed) -> None:
    node = testbed.choose_node(Role.RECEIVER)
    with testbed.record_phase("two processes with one id") as phase:
        with _expect_event(testbed, phase, "aggregator_duplicate_identities"):
            pid = fork_child(partial(_run_receiver_copy, testbed.cluster, node))
            time.sleep(2)
        stop_children([pid], 1)
        phase.requirements.append(
            lambda window: Figure(
                "original contributes share",
                count_contributions(window, [node.number]) / len(window.frames),
                minimum=0.99,
                is_timing=True,
            )
        )


def _run_receiver_copy(cluster: Cluster, node: NodeId) -> None:
    """Run `node` as if on a second machine: the same identity, another disk and ingest port."""
    logging.disable(logging.WARNING)
    directory = cluster.directory / "duplicate"
    directory.mkdir(exist_ok=True)
    (directory / "tls").unlink(missing_ok=True)
    (directory / "tls").symlink_to("../tls")
    sites = list(cluster.configuration.receivers)
    sites[node.number] = replace(sites[node.number], port=0)
    run_node(Cluster(directory, replace(cluster.configuration, receivers=tuple(sites))), node)


def _send_garbage(testbed: Testbed) -> None:
    body = testbed.random.randbytes(512)
    payloads = (
        b"\xff" * 4 + body,  # A length past every limit.
        len(body).to_bytes(4) + body,  # A valid length with a malformed body.
        b"\x7f" + testbed.random.randbytes(100_000),
    )
    with testbed.record_phase("garbage bytes") as phase:
        accepted_count = 0
        for role in (Role.RECEIVER, Role.AGGREGATOR, Role.COORDINATOR, Role.HOLDER):
            node = testbed.choose_node(role)
            with _expect_event(testbed, phase, f"{role}_refused_connections", len(payloads)):
                accepted_count += sum(not _is_refused(testbed, node, data) for data in payloads)
        gateway = testbed.choose_node(Role.GATEWAY)
        accepted_count += sum(not _is_refused(testbed, gateway, data) for data in payloads)
        phase.figures.append(Figure("left open", accepted_count, maximum=0))


def _is_refused(testbed: Testbed, node: NodeId, data: bytes) -> bool:
    endpoint = testbed.cluster.configuration.get_endpoint(node)
    testbed.network.enter_namespace(node.number if node.role is Role.RECEIVER else None)
    with socket.socket() as connection:
        testbed.network.enter_namespace(None)
        connection.settimeout(TIMEOUT_S / 2)
        connection.connect((endpoint.host, endpoint.port))
        try:
            with suppress(ConnectionError):
                connection.sendall(data)
                while connection.recv(4096):
                    pass
        except TimeoutError:
            return False
    return True


def _send_out_of_range_answers(testbed: Testbed) -> None:
    node = testbed.choose_node(Role.RECEIVER)
    with (
        testbed.record_phase("out-of-range answers") as phase,
        testbed.injector.corrupt_answers(node),
    ):
        with _expect_event(testbed, phase, "aggregator_malformed_answers"):
            time.sleep(3)
        times = testbed.injector.get_start_time(node), time.time()
        phase.requirements.append(
            lambda window: Figure(
                "contributed", count_contributions(window.select(*times), [node.number]), 0, 0
            )
        )


@contextmanager
def _expect_event(testbed: Testbed, phase: Phase, name: str, count: int = 1) -> Iterator[None]:
    """Require that the counter `name` grows by `count` during or soon after the block."""
    before = testbed.read_counters()[name]
    yield
    wait_until(lambda: testbed.read_counters()[name] >= before + count, TIMEOUT_S)
    phase.figures.append(Figure(name, testbed.read_counters()[name] - before, minimum=count))
