"""The named fault schedules. Each states its faults and, beside them, its own limits.

Counts are given for 800 receivers and scale with the roster.
"""

import math
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager
from functools import partial
from typing import get_args

from spectrum_watch.chaos import outages, requirements, stragglers
from spectrum_watch.chaos.injection import Direction, DiskDamage
from spectrum_watch.chaos.peers import run_bad_peers
from spectrum_watch.chaos.requirements import (
    Figure,
    Phase,
    Requirement,
    Window,
    require_full_maps,
    require_maximum,
    require_no_backlog,
    require_no_insufficient,
    require_p99,
)
from spectrum_watch.chaos.solvers import list_solver_faults, run_solver_outages
from spectrum_watch.chaos.testbed import FULL_ROSTER_SIZE, Testbed, wait_until
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.harness import connect_subscriber

PAUSE_S = 0.05
KILLS_PER_SECOND = 5
HOUR_S = 3600
REPORT_TIMEOUT_S = 10
TRANSITION_S = 0.1
"""Frames this close to the start of a fault may have been decided without it."""

Fault = AbstractContextManager[object]
NODE_ROLES = [role for role in Role if role is not Role.RADIO]


def run_without_faults(testbed: Testbed) -> None:
    limits: list[Requirement] = [require_p99, require_no_backlog, require_no_insufficient]
    participation = partial(requirements.require_participation, testbed.network.links)
    limits.append(participation if testbed.network.is_emulated else require_full_maps)
    # Whoever runs an external cluster injects its faults.
    with testbed.record_phase("no injected fault", recovers=testbed.is_external) as phase:
        phase.is_healthy = not testbed.is_external
        phase.requirements += () if testbed.is_external else limits
        time.sleep(testbed.get_duration(10))


def run_pauses(testbed: Testbed) -> None:
    limits = require_p99, require_no_backlog
    with testbed.record_phase("a receiver paused 50 ms, 10/s", *limits):
        _disturb_receivers(testbed, testbed.get_duration(15), pauses=True, kills=False)
    with testbed.record_phase("each other role paused 50 ms", *limits):
        for role in 2 * NODE_ROLES[1:]:
            with testbed.injector.freeze([testbed.choose_node(role)]):
                time.sleep(PAUSE_S)
            time.sleep(0.5)


def run_receiver_outages(testbed: Testbed) -> None:
    limits = require_p99, require_no_insufficient
    quarter = testbed.choose_nodes(Role.RECEIVER, len(testbed.list_nodes(Role.RECEIVER)) // 4)
    with testbed.record_phase("25% paused 5 s", *limits), testbed.injector.freeze(quarter):
        time.sleep(5)
    with testbed.record_phase("5 killed per second", *limits):
        _disturb_receivers(testbed, testbed.get_duration(15), pauses=False, kills=True)


def run_pauses_and_churn(testbed: Testbed) -> None:
    limits = partial(require_p99, limit_ms=150), require_no_backlog, require_no_insufficient
    with testbed.record_phase("10 pauses and 5 kills per second", *limits):
        _disturb_receivers(testbed, testbed.get_duration(20), pauses=True, kills=True)


def run_server_outages(testbed: Testbed) -> None:
    injector = testbed.injector
    for role, count in ((Role.AGGREGATOR, 1), (Role.HOLDER, 2)):
        for verb, inject in (("killed", injector.keep_down), ("frozen", injector.freeze)):
            name = f"{count} {role} {verb}"
            with (
                testbed.record_phase(name, require_p99, require_no_insufficient),
                inject(testbed.choose_nodes(role, count)),
            ):
                time.sleep(testbed.get_duration(4))


def run_coordinator_outages(testbed: Testbed) -> None:
    limits = partial(require_maximum, 500), require_no_insufficient
    for name, inject in _list_coordinator_faults(testbed).items():
        active = testbed.choose_node(Role.COORDINATOR)
        with testbed.record_phase(f"active {name}", *limits) as phase:
            start_time = time.time()
            with inject(active):
                time.sleep(3)
                has_successor = testbed.client.get_status().active_coordinator != active.number
            event_times = start_time, time.time()
            time.sleep(2.5)
            phase.figures.append(Figure("replaced", has_successor, minimum=1))
            phase.requirements.append(partial(requirements.require_settling, event_times))


def run_quorum_loss(testbed: Testbed) -> None:
    roster_size = len(testbed.list_nodes(Role.RECEIVER))
    quorum = math.ceil(60 * roster_size / 100)
    spare_count = roster_size - quorum
    down = testbed.choose_nodes(Role.RECEIVER, max(math.ceil(0.45 * roster_size), spare_count + 1))
    timeout_ms = testbed.cluster.configuration.timing.insufficient_timeout_ms
    bound = partial(require_maximum, timeout_ms + 1000)
    with ExitStack() as outage:
        with testbed.record_phase(f"{quorum} up", bound, require_no_insufficient, recovers=False):
            outage.enter_context(testbed.injector.keep_down(down[:spare_count]))
            time.sleep(4)
        for name, nodes, duration_s in (
            (f"{quorum - 1} up", down[spare_count : spare_count + 1], 8),
            ("45% down", down[spare_count + 1 :], testbed.get_duration(60)),
        ):
            with testbed.record_phase(name, bound, recovers=False) as phase:
                outage.enter_context(testbed.injector.keep_down(nodes))
                start_time = time.time() + TRANSITION_S
                time.sleep(duration_s)
                phase.requirements.append(
                    partial(requirements.require_only_insufficient, start_time, time.time())
                )
        phase.requirements.append(require_no_backlog)
        with testbed.record_phase("all back", bound):
            outage.close()


def run_region_loss(testbed: Testbed) -> None:
    sites = testbed.cluster.configuration.receivers
    region = testbed.random.choice(sites).region
    ids = [number for number, site in enumerate(sites) if site.region == region]

    def count_false_channels(window: Window) -> Figure:
        count = sum(
            len(set(item.channels or ()) - set(testbed.source.get_active_channels(item.frame)))
            for item in window.iterate_maps()
        )
        return Figure("false channels", count, maximum=0)

    def is_loss_visible() -> bool:
        regions = testbed.client.get_fleet().regions
        return all((item.coverage == 0) == (item.region == region) for item in regions)

    with (
        testbed.record_phase(f"{region} lost", count_false_channels) as phase,
        testbed.injector.keep_down([NodeId(Role.RECEIVER, number) for number in ids]),
    ):
        time.sleep(testbed.get_duration(6))
        is_visible = wait_until(is_loss_visible, REPORT_TIMEOUT_S)
        phase.figures.append(Figure("coverage visible", is_visible, minimum=1))


def run_holder_majority_loss(testbed: Testbed) -> None:
    injector = testbed.injector
    for verb, inject in (("killed", injector.keep_down), ("frozen", injector.freeze)):
        holders = testbed.choose_holder_majority()
        with (
            testbed.record_phase(f"{len(holders)} holders {verb}") as phase,
            inject(holders),
        ):
            start_time = time.time()
            time.sleep(testbed.get_duration(10))
            phase.requirements += [
                partial(requirements.require_silence, start_time, time.time()),
                partial(requirements.require_drain_rate, time.time()),
            ]


def run_power_loss(testbed: Testbed) -> None:
    """SIGKILL keeps unsynced writes, so only separate machines test `fsync` itself."""
    with (
        testbed.record_phase("SIGKILL of every node") as phase,
        # Maps are normally saved before their measurements are acknowledged.
        testbed.injector.freeze(testbed.list_nodes(Role.COORDINATOR)),
    ):
        start_time = time.time()
        time.sleep(1.5)
        phase.requirements.append(
            partial(requirements.require_acknowledged_used, start_time, time.time())
        )
        testbed.injector.kill_every_node()


def run_full_holder_disk(testbed: Testbed) -> None:
    holders = testbed.list_nodes(Role.HOLDER)
    full, *minority = testbed.choose_nodes(Role.HOLDER, len(holders) - len(holders) // 2)
    with testbed.record_phase("holder") as phase, testbed.injector.fill_disk(full):
        _expect_write_error(phase, lambda: testbed.client.get_status().holders[full.number].problem)
        with testbed.injector.freeze(minority):  # Now a map needs the full holder's vote.
            start_time = time.time()
            time.sleep(1.5)
            phase.requirements.append(
                partial(requirements.require_silence, start_time, time.time())
            )


def run_full_disks(testbed: Testbed) -> None:
    run_full_holder_disk(testbed)
    node = testbed.choose_node(Role.RECEIVER)

    def count_acknowledgements(window: Window, start: float, end: float) -> int:
        return requirements.count_acknowledgements(window, node.number, start, end)

    with testbed.record_phase("receiver") as phase:
        with testbed.injector.fill_disk(node):
            start_time = time.time()
            time.sleep(3)
            _expect_write_error(
                phase, lambda: testbed.client.get_fleet().receivers[node.number].problem
            )
            end_time = time.time()
        time.sleep(1.5)
        phase.requirements += [
            lambda window: Figure(
                "acknowledged meanwhile", count_acknowledgements(window, start_time, end_time), 0, 0
            ),
            lambda window: Figure(
                "afterwards", count_acknowledgements(window, end_time, phase.ended_at), minimum=1
            ),
        ]


def _expect_write_error(phase: Phase, get_problem: Callable[[], str | None]) -> None:
    is_reported = wait_until(lambda: "cannot write" in (get_problem() or ""), REPORT_TIMEOUT_S)
    phase.figures.append(Figure("says why", is_reported, minimum=1))


def run_clock_steps(testbed: Testbed) -> None:
    for role in Role:
        limits = require_no_insufficient, partial(require_maximum, 1000)
        with testbed.record_phase(f"{role} +1 h, -1 h", *limits) as phase:
            number = testbed.choose_node(Role.RECEIVER if role is Role.RADIO else role).number
            for offset_s in (HOUR_S, -HOUR_S):
                with _step_clock(testbed, NodeId(role, number), offset_s):
                    if role is Role.RECEIVER:  # It starts without the cluster's time.
                        testbed.injector.kill(NodeId(role, number))
                        time.sleep(1)
                    time.sleep(1.2)
            if role is Role.RADIO:
                refused_count = testbed.radios.stray_results[number, 0]
                phase.figures.append(Figure("refused", refused_count, minimum=1))


def run_gateway_faults(testbed: Testbed) -> None:
    subscribers, cluster = testbed.subscribers, testbed.cluster
    for node in testbed.list_nodes(Role.GATEWAY):
        with testbed.record_phase(f"{node} killed", require_p99) as phase:
            phase.subscribers = [n for n in subscribers.pinned if not n.endswith(f"-{node.number}")]
            with testbed.injector.keep_down([node]):
                time.sleep(2)
    with (
        testbed.record_phase("subscribers stop reading", require_p99) as phase,
        ExitStack() as stack,
    ):
        phase.subscribers = subscribers.pinned
        for url, name in zip(cluster.get_api_urls(), subscribers.failing_over, strict=True):
            os.kill(subscribers.pids[name], signal.SIGSTOP)
            stack.callback(os.kill, subscribers.pids[name], signal.SIGCONT)
            # A stream of the whole log also fills the socket's buffers.
            client = stack.enter_context(connect_subscriber(cluster, REPORT_TIMEOUT_S, [url]))
            response = client.open_response("GET", "/v1/maps/stream", {"from_frame": 0})
            stack.enter_context(closing(response))
        time.sleep(testbed.get_duration(6))


def run_holder_disk_damage(testbed: Testbed) -> None:
    damages = get_args(DiskDamage)
    holders = testbed.choose_nodes(Role.HOLDER, len(damages))
    with testbed.record_phase("plain restart", require_p99, require_no_insufficient):
        testbed.injector.save_disk(holders[0])
        time.sleep(1.5)
    for node, damage in zip(holders, damages, strict=True):
        with (
            testbed.record_phase(f"{damage} disk", require_p99, require_no_insufficient),
            testbed.injector.damage_disk(node, damage, testbed.random),
        ):
            time.sleep(1.5)


def run_receiver_restarts(testbed: Testbed) -> None:
    start_times: dict[int, float] = {}

    def require_restart_delay(window: Window) -> Figure:
        delays = [requirements.measure_restart_delay(window, *item) for item in start_times.items()]
        return Figure("start to contributing s, worst", max(delays), maximum=1, is_timing=True)

    nodes = testbed.choose_nodes(Role.RECEIVER, 10)
    with testbed.record_phase("10 restarts", require_restart_delay):
        for node in nodes:
            testbed.injector.kill(node)
            time.sleep(0.4)
    start_times |= {node.number: testbed.injector.get_start_time(node) for node in nodes}


def run_random_faults(testbed: Testbed) -> None:
    """Run rounds of overlapping faults, with pauses and churn throughout.

    A round damages at most one holder's disk, and ends only when every disk is verified.
    """
    random, injector = testbed.random, testbed.injector
    holders = testbed.list_nodes(Role.HOLDER)
    with testbed.record_phase("combined faults") as phase:
        for node in holders:
            injector.save_disk(node)
        testbed.wait_for_recovery()
        deadline, round_count = time.monotonic() + testbed.get_duration(40), 0
        while time.monotonic() < deadline:
            faults = random.sample(_draw_faults(testbed), random.randint(2, 4))
            with ExitStack() as cleanup:
                active = [cleanup.enter_context(ExitStack()) for _ in faults]
                for stack, fault in zip(active, faults, strict=True):
                    stack.enter_context(fault)
                    _disturb_receivers(testbed, random.uniform(0, 1.5), pauses=True, kills=True)
                if random.random() < 0.1:
                    testbed.injector.kill_every_node()
                for stack in random.sample(active, len(active)):
                    _disturb_receivers(testbed, random.uniform(0, 1.5), pauses=True, kills=True)
                    stack.close()
            testbed.wait_for_recovery()
            testbed.wait_for_scrubs()
            round_count += 1
        phase.figures.append(Figure("rounds", round_count))


def _draw_faults(testbed: Testbed) -> list[Fault]:
    """Return one fault of each kind, none of them entered yet."""
    random, injector = testbed.random, testbed.injector
    damaged, *holders = testbed.choose_nodes(Role.HOLDER, random.randint(2, 3))
    receiver_count = random.randint(1, len(testbed.list_nodes(Role.RECEIVER)) // 4)
    stopped = [
        holders,
        testbed.choose_nodes(Role.RECEIVER, receiver_count),
        testbed.choose_nodes(Role.AGGREGATOR, 1),
        testbed.choose_nodes(Role.GATEWAY, 1),
    ]
    role = random.choice(list(Role))
    number = testbed.choose_node(Role.RECEIVER if role is Role.RADIO else role).number
    coordinator_fault = random.choice(list(_list_coordinator_faults(testbed).values()))
    solvers = testbed.choose_nodes(
        Role.SOLVER, random.randint(1, len(testbed.list_nodes(Role.SOLVER)))
    )
    return [
        random.choice(list(list_solver_faults(testbed).values()))(solvers),
        *(random.choice((injector.keep_down, injector.freeze))(nodes) for nodes in stopped),
        coordinator_fault(testbed.choose_node(Role.COORDINATOR)),
        injector.damage_disk(damaged, random.choice(get_args(DiskDamage)), random),
        injector.fill_disk(testbed.choose_node(random.choice((Role.HOLDER, Role.RECEIVER)))),
        _step_clock(testbed, NodeId(role, number), random.choice((HOUR_S, -HOUR_S))),
    ]


def _list_coordinator_faults(testbed: Testbed) -> dict[str, Callable[[NodeId], Fault]]:
    injector = testbed.injector
    faults: dict[str, Callable[[NodeId], Fault]] = {
        "killed": lambda node: injector.keep_down([node]),
        "frozen": lambda node: injector.freeze([node]),
    }
    for direction in get_args(Direction):
        faults[f"cut off {direction}"] = partial(injector.cut_links, direction=direction)
    return faults


def _disturb_receivers(testbed: Testbed, duration_s: float, *, pauses: bool, kills: bool) -> None:
    """Pause a random receiver ten times a second, kill some, or both."""
    share = max(len(testbed.list_nodes(Role.RECEIVER)) / FULL_ROSTER_SIZE, 1 / KILLS_PER_SECOND)
    kills_per_step = KILLS_PER_SECOND * share / 10 if kills else 0
    start_time = time.monotonic()
    for step in range(round(10 * duration_s)):
        kill_count = math.ceil((step + 1) * kills_per_step) - math.ceil(step * kills_per_step)
        paused, *killed = testbed.choose_nodes(Role.RECEIVER, 1 + kill_count)
        for node in killed:
            testbed.injector.kill(node)
        with testbed.injector.freeze([paused] if pauses else []):
            time.sleep(PAUSE_S)
        time.sleep(max(start_time + (step + 1) / 10 - time.monotonic(), 0))


@contextmanager
def _step_clock(testbed: Testbed, node: NodeId, offset_s: float) -> Iterator[None]:
    with ExitStack() as stack:
        if node.role is Role.RADIO:
            offsets = testbed.radio_frame_offsets
            offsets[node.number] = testbed.cluster.configuration.band.get_frame(offset_s)
            stack.callback(offsets.fill, 0)
        else:
            stack.enter_context(testbed.injector.step_clock(node, offset_s))
        yield


SCHEDULES: dict[str, Callable[[Testbed], None]] = {
    "none": run_without_faults,
    "pauses": run_pauses,
    "receivers": run_receiver_outages,
    "servers": run_server_outages,
    "coordinator": run_coordinator_outages,
    "solvers": run_solver_outages,
    "quorum": run_quorum_loss,
    "region": run_region_loss,
    "holder-majority": run_holder_majority_loss,
    "power-loss": run_power_loss,
    "full-disk": run_full_disks,
    "clocks": run_clock_steps,
    "gateway": run_gateway_faults,
    "bad-peers": run_bad_peers,
    "holder-disks": run_holder_disk_damage,
    "receiver-restart": run_receiver_restarts,
    "pauses-and-churn": run_pauses_and_churn,
    "co-sited": stragglers.run_co_sited_traffic,
    "slow-nodes": stragglers.run_slow_nodes,
    "overload": stragglers.run_overload,
    "half-cpu": stragglers.run_half_cpu,
    "server-loss": outages.run_server_loss,
    "mass-restart": outages.run_mass_restart,
    "partition": outages.run_partition,
    "backlog-partition": outages.run_partition_with_backlog,
    "late-receivers": outages.run_late_receivers,
    "long-stall": outages.run_long_stall,
    "clocks-ahead": outages.run_clocks_ahead,
    "random": run_random_faults,
}


def parse_schedule_names(text: str) -> list[str]:
    """Return the names in `text`, which is `all` or a comma-separated list."""
    names = list(SCHEDULES) if text == "all" else text.split(",")
    if unknown := [name for name in names if name not in SCHEDULES]:
        raise InputError(f"unknown fault {unknown[0]!r}; choose from all, {', '.join(SCHEDULES)}")
    return names
