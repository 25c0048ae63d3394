"""Schedules in which nothing fails, but nodes or frames are slow."""

import math
import time
from collections.abc import Callable, Sequence
from functools import partial

from spectrum_watch.chaos.requirements import (
    Figure,
    Requirement,
    require_no_backlog,
    require_no_insufficient,
    require_p99,
    require_participation,
)
from spectrum_watch.chaos.testbed import Testbed, wait_until
from spectrum_watch.configuration import NodeId, Role

SUSPENDED_S, RUNNING_S = 0.06, 0.04
CO_SITED_LIMIT_MS = 400
OVERLOAD_RECEIVERS_PER_CORE = 100


def run_slow_nodes(testbed: Testbed) -> None:
    choices: dict[str, Callable[[], list[NodeId]]] = {
        "10% of the receivers": partial(_choose_tenth, testbed),
        "an aggregator": lambda: [testbed.choose_node(Role.AGGREGATOR)],
        "the active coordinator": lambda: [testbed.choose_node(Role.COORDINATOR)],
        "2 holders": partial(testbed.choose_nodes, Role.HOLDER, 2),
        "a gateway": lambda: [testbed.choose_node(Role.GATEWAY)],
        "a server": testbed.choose_server_nodes,
    }
    for name, choose_nodes in choices.items():
        nodes = choose_nodes()
        with testbed.record_phase(name, require_p99, *_list_limits(testbed, nodes)):
            _throttle_nodes(testbed, nodes, testbed.get_duration(10))


def run_overload(testbed: Testbed) -> None:
    """No peer is faster than another, so neither the leadership nor any receiver may move."""
    core_count = math.ceil(len(testbed.list_nodes(Role.RECEIVER)) / OVERLOAD_RECEIVERS_PER_CORE)
    election_count = testbed.read_counters()["coordinator_elections"]
    demoted: set[int] = set()
    with (
        testbed.record_phase(f"core limit {core_count}", require_no_insufficient) as phase,
        testbed.injector.limit_cores(core_count),
    ):
        wait_until(
            lambda: demoted.update(testbed.client.get_status().slow_aggregators),
            testbed.get_duration(10),
        )
    election_count = testbed.read_counters()["coordinator_elections"] - election_count
    phase.figures += [
        Figure("elections", election_count, maximum=0, is_timing=True),
        Figure("aggregators bypassed", len(demoted), maximum=0, is_timing=True),
    ]


def run_co_sited_traffic(testbed: Testbed) -> None:
    band, duration_s = testbed.cluster.configuration.band, testbed.get_duration(10)
    start_time = time.time() + 0.1
    testbed.source.set_co_sited_frames(
        range(band.get_frame(start_time), band.get_frame(start_time + 2 * duration_s))
    )
    limit = partial(require_p99, limit_ms=CO_SITED_LIMIT_MS)
    for name, nodes in (
        ("no slow node", []),
        ("10% of the receivers slow", _choose_tenth(testbed)),
    ):
        limits = _list_limits(testbed, nodes)
        with testbed.record_phase(name, limit, *limits, recovers=bool(nodes)) as phase:
            phase.is_healthy = not nodes
            _throttle_nodes(testbed, nodes, duration_s)


def _choose_tenth(testbed: Testbed) -> list[NodeId]:
    return testbed.choose_nodes(Role.RECEIVER, len(testbed.list_nodes(Role.RECEIVER)) // 10)


def _list_limits(testbed: Testbed, slow_nodes: Sequence[NodeId]) -> list[Requirement]:
    links = [
        link._replace(is_healthy=False) if NodeId(Role.RECEIVER, number) in slow_nodes else link
        for number, link in enumerate(testbed.network.links)
    ]
    return [require_no_insufficient, require_no_backlog, partial(require_participation, links)]


def _throttle_nodes(testbed: Testbed, nodes: Sequence[NodeId], duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        with testbed.injector.freeze(nodes):
            time.sleep(SUSPENDED_S)
        time.sleep(RUNNING_S)
