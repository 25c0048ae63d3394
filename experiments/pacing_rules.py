"""Compare request periods by latency and message count, in virtual time on `field` links.
See journal/decisions/scheduling/pacing.md.

python -m experiments.pacing_rules RULE [RULE ...]

A RULE gives the periods of the fibre, DSL and cellular links, such as 3s,2,1. With an s, the links
of that class take turns. A single number is a fleet period for the product's own rule, and
`stalls` lets it adapt while all answers stall for 100 ms every 3 s. It prints
requests and answers per receiver and frame; p10, p50, p90 and p99 in ms; participation; iterations.
"""

import sys
from collections import Counter
from contextlib import ExitStack, nullcontext
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from spectrum_watch.aggregation.pacing import FleetPacing, LinkPacing
from spectrum_watch.configuration import NodeId, ReceiverSite, Role
from spectrum_watch.coordinator import solver as solver_module
from spectrum_watch.coordinator.solver import Solver
from spectrum_watch.protocol.fusion import Answer, Request
from spectrum_watch.protocol.ingest import Measurement
from tests.simulator import cluster as simulator
from tests.simulator import workloads
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.disks import ReceiverProcess
from tests.simulator.world import UNIX_OFFSET_S

RECEIVER_COUNT, WARM_UP_S, DURATION_S = 100, 2.5, 12.0
SETTINGS = simulator.Settings(True, 3, 1, link_profile="field", frame_period_ms=10)
workloads.WORKLOADS["distant"] = RECEIVER_COUNT, workloads.WORKLOADS["distant"][1]


def create_configuration():
    with patch.object(workloads.get_workload("distant"), "receiver_count", 10):
        configuration = simulator.create_configuration(3, 1, SETTINGS)
    sites = tuple(ReceiverSite("127.0.0.1", 1000 + number) for number in range(RECEIVER_COUNT))
    timing = replace(configuration.timing, tick_period_ms=10, group_commit_ms=1000)
    return replace(configuration, receivers=sites, timing=timing)


def deliver_lazily(process, end, message, deliver=ReceiverProcess.deliver):
    """Like the receiver's server, read the radio only with a request, unless a task is overdue."""
    if type(message) is Measurement and not process.machine.is_waiting_for_radio:
        process._inbox.append((end.peer, message))
    else:
        deliver(process, end, message)


def patch_rule(stack, rule, access_links):
    if rule == "stalls":
        return
    if rule.isdecimal():
        stack.enter_context(patch.object(FleetPacing, "period", int(rule)))
        return
    classes = dict(zip(["fibre", "dsl", "cellular"], rule.split(","), strict=True))
    entries = [classes[access_links[NodeId(Role.RECEIVER, i)].name] for i in range(RECEIVER_COUNT)]

    def get_period(_, receiver_id, fleet_period):
        return int(entries[receiver_id][0])

    def get_skipping(_, fleet_period, previous_tick, tick):
        return sum(
            1 << number
            for number, entry in enumerate(entries)
            if (tick - number // 2 * entry.endswith("s")) % int(entry[0])
        )

    stack.enter_context(
        patch.multiple(LinkPacing, get_period=get_period, get_skipping=get_skipping)
    )


def evaluate_answers(solver, job, *arguments, evaluate=Solver._evaluate_answers, **options):
    """The simulator's small band needs no third iteration, so every 20th frame is given one."""
    is_hard = job.frame % 20 == 0 and len(job.exchanges) == 2
    with patch.object(solver_module, "verify_frame", lambda *_: None) if is_hard else nullcontext():
        evaluate(solver, job, *arguments, **options)


def measure_rule(rule):
    configuration, counts, maps = create_configuration(), Counter(), []
    with ExitStack() as stack:
        stack.enter_context(
            patch.object(simulator, "create_configuration", lambda *_: configuration)
        )
        stack.enter_context(patch.object(ReceiverProcess, "deliver", deliver_lazily))
        stack.enter_context(patch.object(Solver, "_evaluate_answers", evaluate_answers))
        cluster = simulator.SimulatedCluster(0, SETTINGS)
        world, saved_maps = cluster.world, SavedMapChecker(cluster)
        patch_rule(stack, rule, world.access_links)
        cluster.start_processes()
        world.run_for(WARM_UP_S)

        def observe_record(record):
            end_time = configuration.band.get_start_time(record.end_frame)
            latency_ms = 1000 * (UNIX_OFFSET_S + world.now - end_time)
            maps.append((latency_ms, len(list_contributors(record)), record.iterations))

        saved_maps.record_observers.append(observe_record)
        for kind in (Request, Answer):
            world.send_observers[kind] = [lambda _, __, message: counts.update([type(message)])]
        for _ in range(4):
            if rule == "stalls":
                for receiver in configuration.list_nodes(Role.RECEIVER):
                    for aggregator in configuration.get_aggregators(receiver.number):
                        world.stall(receiver, aggregator, 0.1)
            world.run_for(DURATION_S / 4)
    latencies_ms, contributor_counts, iteration_counts = np.transpose(maps)
    percentiles = " / ".join(f"{x:.0f}" for x in np.percentile(latencies_ms, [10, 50, 90, 99]))
    requests, answers = (counts[kind] / len(maps) / RECEIVER_COUNT for kind in (Request, Answer))
    print(
        f"| {rule} | {requests:.2f} | {answers:.2f} | {percentiles} "
        f"| {contributor_counts.mean() / RECEIVER_COUNT:.2%} | {iteration_counts.mean():.2f} |"
    )


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        measure_rule(argument)
