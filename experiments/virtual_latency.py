"""Trace a full-size band on `field` links in virtual time, where no process waits for a core.
See journal/decisions/scheduling/tracing.md.

python -m experiments.virtual_latency RECEIVER_COUNT SEED [DURATION_S [VARIANT ...]]
"""

import sys
from collections import Counter
from contextlib import ExitStack
from functools import lru_cache, partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from spectrum_watch.aggregator.pacing import Pacing
from spectrum_watch.cluster.provisioning import choose_aggregator_count
from spectrum_watch.configuration import Band, Endpoint, ReceiverSite, Timing
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.fusion import Request, Sums
from spectrum_watch.recovery import planner, preview
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.stages import compute_means
from spectrum_watch.solver import attempt
from tests.simulator import clients, world
from tests.simulator import cluster as simulator

WARM_UP_S = 1.5

VARIANTS = {
    "no-preview": lambda: patch.object(preview, "MAX_FRACTION", 0),
    "narrow": lambda: patch.object(attempt, "MAX_CHEAP_PATH_DELAY_S", 1),
    **{name: partial(patch.dict, SCENARIOS, mixed=item) for name, item in SCENARIOS.items()},
    "no-pipelining": lambda: patch.object(planner.Policy, "is_pipelined", False),
    "no-urgency": lambda: patch.object(attempt, "FIRST_URGENT_ITERATION", 1000),
    "no-replaced": lambda: patch.object(attempt.Attempt, "_check_replaced", lambda *_: False),
    "no-skipping": lambda: patch.object(Pacing, "get_skipping", lambda *_: 0),
    "no-loss": lambda: patch.object(
        world.World,
        "_draw_access_delay_s",
        lambda self, link: (link.round_trip_s + link.jitter_s * self.random.random()) / 2,
    ),
}


def create_cluster(receiver_count: int, seed: int) -> simulator.SimulatedCluster:
    band, settings = Band(), simulator.Settings(True, 3, 1, link_profile="field")
    aggregator_count = choose_aggregator_count(receiver_count)
    configuration = replace(
        simulator.create_configuration(3, 1),
        band=band,
        timing=Timing(),
        first_frame=clients.get_first_frame(band, world.START_TIME + 0.3),
        aggregators=tuple(Endpoint("127.0.0.1", 100 + n) for n in range(aggregator_count)),
        receivers=tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(receiver_count)),
    )
    signals = ScenarioSource(Scenario("mixed", seed)).open_signals(range(receiver_count))
    workload = SimpleNamespace(
        matrices=signals.matrices, get_measurements=lru_cache(64)(signals.get_measurements)
    )
    with (
        patch.object(simulator, "create_configuration", lambda *_: configuration),
        patch.object(simulator.workloads, "get_workload", lambda *_: workload),
    ):
        return simulator.SimulatedCluster(seed, settings)


def measure_latency(receiver_count: int, seed: int, duration_s: float) -> None:
    cluster, counts = create_cluster(receiver_count, seed), Counter[str]()
    cluster.start_processes()
    cluster.world.run_for(WARM_UP_S)
    for message_type in Request, Sums:
        cluster.world.send_observers[message_type].append(
            lambda sender, recipient, message: counts.update([type(message).__name__])
        )
    band = cluster.configuration.band
    first_frame = clients.get_first_frame(band, cluster.world.now)
    frames = range(first_frame, first_frame + band.get_frame(duration_s))
    cluster.world.run_for(duration_s)
    rates = {name: round(count / len(frames), 1) for name, count in counts.items()}
    follower = cluster.world.processes[simulator.GATEWAY].machine
    while follower.traces.end_frame < frames.stop:
        cluster.world.run_for(0.05)
    traces = sorted(map(follower.traces.get_trace, frames), key=lambda trace: trace.latency_ms)
    records = [entry.record for entry in follower.tail.get_entries(first_frame, len(frames))]
    used_count = np.mean([convert_to_bitmap(item.contributors).bit_count() for item in records])
    p50_ms, p90_ms, p99_ms = np.percentile([trace.latency_ms for trace in traces], (50, 90, 99))
    print(
        f"p50 {p50_ms:.0f}, p90 {p90_ms:.0f}, p99 {p99_ms:.0f} ms, "
        f"{np.mean([item.iterations for item in records]):.2f} iterations, "
        f"participation {used_count / receiver_count:.2%}, messages per frame {rates}"
    )
    for low, high in (0.45, 0.55), (0.99, 1):
        group = traces[int(low * len(traces)) : int(high * len(traces))]
        means = compute_means([(trace, trace.latency_ms) for trace in group])
        print("   ", *(f"{name}={ms:.1f}" for name, ms in means.stages_ms.items() if ms >= 0.05))


if __name__ == "__main__":
    with ExitStack() as stack:
        stack.enter_context(patch.object(world, "MAX_EVENT_COUNT", 10**9))
        for name in sys.argv[4:]:
            stack.enter_context(VARIANTS[name]())
        measure_latency(int(sys.argv[1]), int(sys.argv[2]), float((sys.argv[3:] or [5])[0]))
