"""One seed: a random cluster, a period of faults, and then the liveness checks."""

from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from random import Random
from unittest.mock import patch

from spectrum_watch.coordinator import backfill
from spectrum_watch.holder import block_copier
from spectrum_watch.holder import machine as holder
from spectrum_watch.replication import proposer
from tests.simulator.bottlenecks import BOTTLENECK_SCRIPTS
from tests.simulator.checkers import liveness
from tests.simulator.checkers.accuracy import AccuracyChecker
from tests.simulator.checkers.contributors import check_contributors
from tests.simulator.checkers.leaks import check_leaks
from tests.simulator.checkers.measurements import MeasurementChecker
from tests.simulator.checkers.order import OrderChecker
from tests.simulator.checkers.privacy import check_privacy
from tests.simulator.checkers.recovery import RecoveryChecker
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.checkers.sums import check_sums
from tests.simulator.cluster import Settings, SimulatedCluster
from tests.simulator.defects import COMBINATIONS
from tests.simulator.faults import FaultInjector
from tests.simulator.outages import OUTAGES
from tests.simulator.overload import run_overload
from tests.simulator.solver_faults import SOLVER_SCRIPTS
from tests.simulator.truncation import Truncation
from tests.simulator.workloads import WORKLOADS

FAULT_DURATION_S = 3.0


def draw_settings(random, is_full):
    delay_s = random.choice((0.0002, 0.002) if is_full else (0.0002, 0.002, 0.01, 0.04))
    settings = Settings(
        is_full=is_full,
        holder_count=random.choice((3, 3, 5)),
        coordinator_count=random.choice((1, 2, 2, 2, 3)),
        delay_s=delay_s,
        jitter_s=delay_s * random.choice((0.2, 2)),
        sync_s=random.choice((0.001, 0.01)),
        append_interval_s=random.choice((0.02, 0.06, 0.2)),
    )
    if not is_full:
        return settings
    return replace(
        settings,
        workload=random.choice(list(WORKLOADS)),
        link_profile=random.choice(("loopback", "loopback", "wired", "field", "field")),
        frame_period_ms=random.choice((50, 50, 50, 25, 10)),
        message_cpu_s=random.choice((0, 1e-5, 4e-5)),
        insufficient_timeout_ms=random.choice((500, 1000)),
    )


def draw_constants(random, settings):
    """Return smaller buffers and other timers, which make rare paths common."""
    # A holder catches up by one block per round trip, which must outpace the appends.
    round_trip_s, interval_s = (
        2 * (settings.delay_s + settings.jitter_s),
        settings.append_interval_s,
    )
    if settings.is_full:  # Records come with every frame, so both holders are always in fsync.
        round_trip_s, interval_s = (
            round_trip_s + 2 * settings.sync_s,
            settings.frame_period_ms / 1000,
        )
    round_trip_count = int(round_trip_s / interval_s)
    return [
        (block_copier, "MIN_LAG_BLOCK_COUNT", 2),
        (holder, "MAX_COPY_BYTES", 2000),
        (holder, "BLOCK_RECORD_COUNT", random.choice((3, 8, 512)) + 3 * round_trip_count),
        (proposer, "RETAINED_COUNT", random.choice((24, 512))),
        (proposer, "HEARTBEATS_PER_TIMEOUT", random.choice((2, 3, 3, 6))),
        (proposer, "RESIGNATION_TIMEOUTS", random.choice((4, 12))),
        (proposer, "STABLE_TIMEOUTS", random.choice((1, 12))),
        (backfill, "MAX_LISTED_RANGE_COUNT", random.choice((1, 2, 32))),
    ]


def run_seed(mode, seed, transcript=None):
    """Return the `SavedMapChecker`, or raise `ViolationError`."""
    random = Random(f"settings {seed}")
    settings = draw_settings(random, is_full=mode not in ("log", "truncation"))
    run_outage, changes = OUTAGES[seed % len(OUTAGES)] if mode == "outage" else (None, {})
    inject_defect = None
    if mode == "defect":  # At lower frame rates, the frames in flight hide a straggler.
        run_outage, inject_defect = COMBINATIONS[seed % len(COMBINATIONS)]
        changes = {"frame_period_ms": 10}
    elif mode == "dense":  # Odd seeds have an outage, and the others random faults.
        run_outage, changes = OUTAGES[seed // 2 % len(OUTAGES)] if seed % 2 else (None, {})
        changes = {**changes, "workload": "dense", "message_cpu_s": 0, "frame_period_ms": 50}
    settings = replace(settings, **changes)
    constants = draw_constants(random, settings)
    settings = replace(settings, aggregator_count=random.choice((2, 2, 3, 4)))
    run_script = None
    if mode == "solver":
        run_script = SOLVER_SCRIPTS[seed % len(SOLVER_SCRIPTS)]
        solver_count = random.randint(1 + (settings.coordinator_count == 1), 2)
        settings = replace(settings, solvers_per_coordinator=solver_count)
        settings = replace(settings, frame_period_ms=10, insufficient_timeout_ms=500)
        constants = []
    elif mode == "overload":
        run_script, constants = partial(run_overload, share=0.5 if seed % 5 else 0.25), []
        receiver_count = 24 if seed % 4 else 48
        settings = replace(settings, receiver_count=receiver_count)
        settings = replace(settings, frame_period_ms=10, insufficient_timeout_ms=500)
    elif mode == "bottleneck":
        run_script, constants = BOTTLENECK_SCRIPTS[seed % len(BOTTLENECK_SCRIPTS)], []
        settings = replace(settings, frame_period_ms=10, insufficient_timeout_ms=500)
        settings = replace(settings, workload="co-sited", aggregator_count=random.choice((3, 4)))
    with ExitStack() as stack:
        for constant in constants:
            stack.enter_context(patch.object(*constant))
        cluster = SimulatedCluster(seed, settings, transcript)
        cluster.world.log_event(f"{settings} {[constant[1:] for constant in constants]}")
        saved_maps = SavedMapChecker(cluster)
        if mode in ("solver", "dense"):
            stack.enter_context(check_sums(cluster.world))
        if settings.is_full:
            _run_every_role(cluster, saved_maps, run_outage, inject_defect, run_script)
        elif mode == "truncation":
            _run_truncation(cluster, saved_maps)
        else:
            _run_map_log(cluster, saved_maps)
    return saved_maps


def _inject_faults(cluster, observe=lambda: None, duration_s=FAULT_DURATION_S):
    faults = FaultInjector(cluster)
    faults.start()
    for _ in range(10):
        cluster.world.run_for(duration_s / 10)
        observe()
    faults.stop()


def _run_map_log(cluster, saved_maps):
    cluster.start_processes()
    cluster.world.run_for(0.05)
    _inject_faults(cluster)
    liveness.check_log_liveness(cluster, saved_maps)


def _run_truncation(cluster, saved_maps):
    truncation = Truncation(cluster, saved_maps)
    cluster.start_processes()
    cluster.world.run_for(1.0)
    _inject_faults(cluster, duration_s=2 * FAULT_DURATION_S)
    truncation.check_liveness()


def _run_every_role(cluster, saved_maps, run_outage, inject_defect, run_script):
    saved_maps.record_observers.append(partial(check_contributors, cluster.workload))
    order = OrderChecker(cluster, saved_maps)
    MeasurementChecker(cluster, saved_maps)
    recovery = RecoveryChecker(cluster, saved_maps)
    accuracy = AccuracyChecker(cluster, saved_maps)
    if not run_script:  # The codec would take a fifth of these long runs.
        cluster.world.wire_observers.append(partial(check_privacy, cluster.workload))
    cluster.start_processes()
    accuracy.is_healthy = True
    cluster.world.run_for(0.8)
    accuracy.is_healthy = False
    if inject_defect:
        with inject_defect(cluster) as unavailable:
            cluster.world.run_for(1.5)
            run_outage(cluster)
            liveness.check_latency(cluster, saved_maps, accuracy)
            recovery.wait_for_recovered_maps(unavailable)
    elif run_script:
        run_script(cluster, saved_maps, accuracy)
    elif run_outage:
        run_outage(cluster)
    else:
        _inject_faults(cluster, order.check_gateway)
    liveness.check_log_liveness(cluster, saved_maps)
    liveness.check_map_liveness(cluster, saved_maps, order, accuracy)
    recovery.wait_for_recovered_maps()
    accuracy.check_match_rate()
    check_leaks(cluster, saved_maps)
