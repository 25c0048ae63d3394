"""Schedules in which many nodes fail together, and `insufficient` frames are recovered."""

import math
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from spectrum_watch.chaos.recording import iterate_recovered_maps
from spectrum_watch.chaos.requirements import (
    Figure,
    require_drain_rate,
    require_maximum,
    require_no_insufficient,
    require_p99,
    require_silence,
)
from spectrum_watch.chaos.testbed import (
    MAX_RECOVERED_LAG_S,
    RECOVERY_TIMEOUT_S,
    Testbed,
    wait_until,
)
from spectrum_watch.configuration import Role

FAILOVER_LIMITS = partial(require_maximum, 500), require_no_insufficient
BASELINE_S = 3.0
MAX_ADDED_P99_MS = 20


def run_server_loss(testbed: Testbed) -> None:
    """A machine without power closes no connection, so its nodes freeze before they are killed."""
    injector = testbed.injector
    nodes = [*testbed.choose_server_nodes(), testbed.list_nodes(Role.GATEWAY)[-1]]
    with testbed.record_phase("a server loses power", *FAILOVER_LIMITS) as phase:
        phase.subscribers = testbed.subscribers.pinned[:-1]
        phase.requirements.append(
            lambda window: Figure(
                "max ms with gateway failover",
                window.select_subscribers(testbed.subscribers.failing_over).get_latency_ms(100),
            )
        )
        with injector.freeze(nodes):
            time.sleep(testbed.get_duration(5))
            for node in nodes:
                injector.kill(node)


def run_mass_restart(testbed: Testbed) -> None:
    nodes = testbed.choose_nodes(Role.RECEIVER, len(testbed.list_nodes(Role.RECEIVER)) // 3)
    with testbed.record_phase("a third of the receivers", *FAILOVER_LIMITS):
        for node in nodes:
            testbed.injector.kill(node)


def run_partition(testbed: Testbed) -> None:
    with _record_outage(testbed, "45% cut off"), _isolate_receivers(testbed):
        time.sleep(testbed.get_duration(10))


def run_partition_with_backlog(testbed: Testbed) -> None:
    with _record_outage(testbed, "holders frozen, then 45% cut off"), ExitStack() as partition:
        with testbed.injector.freeze(testbed.choose_holder_majority()):
            time.sleep(testbed.get_duration(20))
            partition.enter_context(_isolate_receivers(testbed))
        time.sleep(testbed.get_duration(7))


def run_late_receivers(testbed: Testbed) -> None:
    injector = testbed.injector
    with _record_outage(testbed, "all killed, receivers back last"), ExitStack() as outage:
        with injector.freeze(testbed.list_nodes(Role.COORDINATOR)):
            time.sleep(testbed.get_duration(10))
            outage.enter_context(injector.keep_down(testbed.list_nodes(Role.RECEIVER)))
            injector.kill_every_node()
        time.sleep(1 + testbed.get_duration(8))


def run_long_stall(testbed: Testbed) -> None:
    holders = testbed.choose_holder_majority()
    with testbed.record_phase(f"{len(holders)} holders down", require_no_insufficient) as phase:
        with testbed.injector.keep_down(holders):
            start_time = time.time()
            time.sleep(testbed.get_duration(40))
            end_time = time.time()
        phase.requirements += [
            partial(require_silence, start_time, end_time),
            partial(require_drain_rate, end_time, minimum=4),
        ]
        wait_until(partial(_has_live_maps, testbed), (end_time - start_time) / 3)


def run_clocks_ahead(testbed: Testbed) -> None:
    with _record_outage(testbed, "holders +30 s, 45% cut off"), ExitStack() as stack:
        for node in testbed.choose_holder_majority():
            stack.enter_context(testbed.injector.step_clock(node, 30))
        with _isolate_receivers(testbed):
            time.sleep(testbed.get_duration(7))


def _has_live_maps(testbed: Testbed) -> bool:
    frame = testbed.cluster.configuration.band.get_frame(time.time() - MAX_RECOVERED_LAG_S) - 1
    fleet = testbed.client.get_fleet()
    return (fleet.frame or 0) >= frame and all(item.state != "offline" for item in fleet.receivers)


@contextmanager
def _isolate_receivers(testbed: Testbed) -> Iterator[None]:
    count = math.ceil(0.45 * len(testbed.list_nodes(Role.RECEIVER)))
    with testbed.injector.isolate(testbed.choose_nodes(Role.RECEIVER, count)):
        yield


@contextmanager
def _record_outage(testbed: Testbed, name: str) -> Iterator[None]:
    """Record the block until live or recovered maps arrive, and then the recovery."""
    band = testbed.cluster.configuration.band
    time.sleep(BASELINE_S)
    with testbed.record_phase(name, recovers=False) as outage:
        yield
        released_at = time.time()
        # A recovery that keeps live maps late must not escape its limits in the first phase.
        frames = testbed.get_frames_since(outage.started_at)
        wait_until(
            lambda: _has_live_maps(testbed) or any(iterate_recovered_maps(testbed.client, frames)),
            RECOVERY_TIMEOUT_S,
        )
        outage.figures.append(
            Figure("maps again in s", time.time() - released_at, 0, RECOVERY_TIMEOUT_S)
        )
    frames = testbed.get_frames_since(outage.started_at)
    baseline_times = outage.started_at - BASELINE_S, outage.started_at
    with testbed.record_phase("recovery", require_p99) as phase:
        pending_s = len(testbed.list_unrecovered_frames(frames)) * band.frame_period_ms / 1000
        testbed.wait_for_recovered_maps(frames)
        if pending_s >= BASELINE_S:  # Polling would dominate the time of a shorter recovery.
            rate = pending_s / (time.time() - phase.started_at)
            phase.figures.append(Figure("x real time", rate, minimum=2, is_timing=True))
        phase.requirements.append(
            lambda window: Figure(
                "added p99 ms",
                window.get_latency_ms(99) - window.select(*baseline_times).get_latency_ms(99),
                maximum=MAX_ADDED_P99_MS,
                is_timing=True,
            )
        )
