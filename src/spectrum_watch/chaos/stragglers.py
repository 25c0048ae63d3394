"""Schedules in which nothing fails, but nodes or frames are slow."""

import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from spectrum_watch.chaos.outages import BASELINE_S
from spectrum_watch.chaos.requirements import (
    Figure,
    Phase,
    Requirement,
    Window,
    require_no_backlog,
    require_no_insufficient,
    require_p99,
    require_participation,
)
from spectrum_watch.chaos.testbed import Testbed, wait_until
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.simulation.usage import measure_cpu_seconds

SUSPENDED_S, RUNNING_S = 0.06, 0.04
CO_SITED_LIMIT_MS = 400
OVERLOAD_RECEIVERS_PER_CORE = 100
QUOTA_PERIOD_S = 0.1
MIN_RATE_RATIO = 0.85
"""Maps leave in bursts, so equal rates give unequal counts."""
MAX_ADDED_P50_MS = 20


def run_slow_nodes(testbed: Testbed) -> None:
    choices: dict[str, Callable[[], list[NodeId]]] = {
        "10% of the receivers": partial(_choose_tenth, testbed),
        "an aggregator": lambda: [testbed.choose_node(Role.AGGREGATOR)],
        "a solver": lambda: [testbed.choose_node(Role.SOLVER)],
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
    core_count = math.ceil(len(testbed.list_nodes(Role.RECEIVER)) / OVERLOAD_RECEIVERS_PER_CORE)
    _run_with_cpu_limit(testbed, core_count, testbed.get_duration(10))


def run_half_cpu(testbed: Testbed) -> None:
    """The nodes get half of the CPU time that they have just used."""
    start_time, start_s = time.time(), sum(measure_cpu_seconds(testbed.cluster, {}).values())
    time.sleep(BASELINE_S)
    used_s = sum(measure_cpu_seconds(testbed.cluster, {}).values()) - start_s
    baseline_times = start_time, time.time()
    phase = _run_with_cpu_limit(testbed, used_s / BASELINE_S / 2, testbed.get_duration(20))
    phase.requirements.append(partial(_require_steady_rate, phase, testbed.get_duration(20)))

    def require_no_standing_queue(window: Window) -> Figure:
        added_ms = window.get_latency_ms(50) - window.select(*baseline_times).get_latency_ms(50)
        return Figure("added p50 ms", added_ms, maximum=MAX_ADDED_P50_MS, is_timing=True)

    with testbed.record_phase("afterwards", require_p99, require_no_standing_queue):
        time.sleep(BASELINE_S)


def _run_with_cpu_limit(testbed: Testbed, core_count: float, duration_s: float) -> Phase:
    """No peer is faster than another, so neither the leadership nor any receiver may move.

    For a fraction of a core, every node is suspended for part of each period, as under a quota.
    """
    election_count = testbed.read_counters()["coordinator_elections"]
    whole_count, nodes = math.ceil(core_count), testbed.cluster.configuration.list_nodes()
    running_s, demoted = QUOTA_PERIOD_S * (core_count / whole_count), set[int]()

    def read_status() -> None:
        demoted.update(testbed.client.get_status().slow_aggregators)

    with (
        testbed.record_phase(f"core limit {core_count:.2g}", require_no_insufficient) as phase,
        testbed.injector.limit_cores(whole_count),
        ThreadPoolExecutor(1) as pool,
    ):
        reading = pool.submit(wait_until, read_status, duration_s)
        throttled = nodes if core_count < whole_count else []
        _throttle_nodes(testbed, throttled, duration_s, QUOTA_PERIOD_S - running_s, running_s)
        reading.result()
    election_count = testbed.read_counters()["coordinator_elections"] - election_count
    phase.figures += [
        Figure("elections", election_count, maximum=0, is_timing=True),
        Figure("aggregators bypassed", len(demoted), maximum=0, is_timing=True),
    ]
    return phase


def _require_steady_rate(phase: Phase, duration_s: float, window: Window) -> Figure:
    """Compare the number of maps in the second half of the overload with that in the first."""
    times_s = window.arrival_times.max(axis=0) - phase.started_at
    first_count, second_count = np.histogram(times_s, 2, (0, duration_s))[0]
    ratio = float(second_count / max(first_count, 1))
    return Figure("later / earlier rate", ratio, minimum=MIN_RATE_RATIO, is_timing=True)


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


def _throttle_nodes(
    testbed: Testbed,
    nodes: Sequence[NodeId],
    duration_s: float,
    suspended_s: float = SUSPENDED_S,
    running_s: float = RUNNING_S,
) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        with testbed.injector.freeze(nodes):
            time.sleep(suspended_s)
        time.sleep(running_s)
