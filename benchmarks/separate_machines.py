"""Measure a temporary cluster on several machines. See docs/benchmarking.md.

    python -m benchmarks.separate_machines create ARCHIVE --subscriber HOST --servers HOST ... \
        --link-class fibre HOST ... --link-class dsl HOST ... --link-class cellular HOST ...
    python -m benchmarks.separate_machines run ARCHIVE HOST DIRECTORY OUTPUT_DIRECTORY
    python -m benchmarks.separate_machines report OUTPUT_DIRECTORY

Start `run` on every machine at about the same time. It ends by itself. `report` reads the files of
all machines, from any depth of its directory.
"""

import argparse
import itertools
import logging
import math
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import zipfile
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.machine_clocks import ClockLink
from benchmarks.machine_probes import SchedulingProbes
from benchmarks.machine_results import MachineUsage, Plan, Result, describe_result, print_report
from spectrum_watch.api import OccupancyMap
from spectrum_watch.client.subscriber import GatewayUnavailableError
from spectrum_watch.cluster.processes import fork_child, has_exited, stop_children
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.logs import configure_logging
from spectrum_watch.simulation.evaluation import Tally
from spectrum_watch.simulation.geography import create_locations
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.simulation.links import PROFILES, LinkClass, assign_links
from spectrum_watch.simulation.participation import Participation
from spectrum_watch.simulation.radios import RadioFleet
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario
from spectrum_watch.simulation.sources import ScenarioSource
from spectrum_watch.simulation.stages import summarize_stages
from spectrum_watch.simulation.usage import find_processes, read_cpu_seconds, read_unused_seconds

PLAN_NAME = "plan.json"
START_DELAY_S = 10.0
"""Every machine learns the start time, and starts its recorder, within this."""
SAMPLE_COUNT, RECORDER_SAMPLE_COUNT = 200, 20
SOCKET = re.compile(r"pid=(\d+).*\n.*bytes_received:(\d+)")
"""One TCP connection in the output of `ss -tinp`."""


def list_links(profile: str, receiver_count: int) -> tuple[LinkClass, ...]:
    """Return each receiver's class. A host gets consecutive ids, as `chaos --radios` needs."""
    return tuple(sorted(assign_links(profile, receiver_count, seed=0)))


def create_archive(options: argparse.Namespace) -> None:
    links = list_links(options.links, options.receivers)
    class_hosts = {name: hosts for name, *hosts in options.link_class}
    if missing := {link.name for link in links if not class_hosts.get(link.name)}:
        raise InputError(f"--links {options.links} needs --link-class {min(missing)} HOST ...")
    receiver_hosts = [
        class_hosts[link.name][index * len(class_hosts[link.name]) // count]
        for link, count in Counter(links).items()
        for index in range(count)
    ]
    layout = Layout(
        create_locations(range(options.receivers)),
        aggregator_count=options.aggregator_count,
        solver_count=options.solver_count,
        hosts=options.servers,
        aggregator_hosts=options.aggregators,
        solver_hosts=options.solvers,
        receiver_hosts=receiver_hosts,
        base_port=options.port + 1,
        tls=True,
    )
    with tempfile.TemporaryDirectory() as name, zipfile.ZipFile(options.archive, "w") as archive:
        configuration = create_cluster(Path(name), layout).configuration
        hosts = dict.fromkeys(configuration.get_machine(x).host for x in configuration.list_nodes())
        if options.subscriber in hosts:
            raise InputError(f"--subscriber {options.subscriber} must run no node")
        plan = Plan(options.links, options.seed, options.subscriber, options.port, list(hosts))
        archive.writestr(PLAN_NAME, msgspec.json.encode(plan))
        for path in filter(Path.is_file, Path(name).rglob("*")):
            archive.write(path, path.relative_to(name))
    print(f"{len(configuration.list_nodes())} nodes on {len(hosts)} machines, seed {options.seed}")


def extract_cluster(options: argparse.Namespace) -> tuple[Cluster, Plan, list[NodeId]]:
    """Extract the files of `options.host`. A restarted machine keeps its nodes' data."""
    with zipfile.ZipFile(options.archive) as archive:
        plan = msgspec.json.decode(archive.read(PLAN_NAME), type=Plan)
        if options.host not in (plan.subscriber, *plan.hosts):
            raise InputError(f"{options.archive} has no host {options.host!r}")
        names = [name for name in archive.namelist() if not name.endswith(".pem")]
        archive.extractall(options.directory, names)
        cluster = Cluster.load(options.directory)
        get_machine, all_nodes = (
            cluster.configuration.get_machine,
            cluster.configuration.list_nodes(),
        )
        nodes = [node for node in all_nodes if get_machine(node).host == options.host]
        radios = [NodeId(Role.RADIO, node.number) for node in nodes if node.role is Role.RECEIVER]
        for path in map(cluster.get_certificate_path, nodes + radios):
            archive.extract(str(path.relative_to(options.directory)), options.directory)
    for node in nodes:
        cluster.get_data_directory(node).mkdir(parents=True, exist_ok=True)
    return cluster, plan, nodes


def list_run_times(start_time: float, options: argparse.Namespace) -> list[float]:
    """Return when each run starts, and when the last one ends."""
    return [start_time + options.warm_up + n * options.duration for n in range(options.runs + 1)]


def read_totals(names: dict[str, str]) -> dict[str, Counter[str]]:
    """Return the totals so far of the processes that `names` has by pid, and of the others."""
    totals: dict[str, Counter[str]] = defaultdict(Counter, machine=Counter(read_unused_seconds()))
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name = names.get(process.name) or f"other-{(process / 'comm').read_text().strip()}"
            totals["cores"][name] += read_cpu_seconds(process)
    sockets = subprocess.run(["ss", "-tinp"], capture_output=True, text=True, check=True).stdout
    for pid, byte_count in SOCKET.findall(sockets):
        totals["received_mb"][names.get(pid, "other")] += int(byte_count) / 1e6
    totals["machine"]["time"] = time.monotonic()
    return totals


def start_recorder(
    receiver_ids: list[int], seed: int, start_time: float, options: argparse.Namespace
) -> subprocess.Popen[bytes]:
    """Start `chaos` as this machine's radios. It writes its verdict to the output directory."""
    arguments = {
        "--fault": "none",
        "--cluster-directory": options.directory,
        "--radios": f"{receiver_ids[0]}-{receiver_ids[-1]}",
        "--scenario": options.scenario,
        "--seed": seed,
        "--start-time": start_time,
        "--duration": list_run_times(start_time, options)[-1] - start_time,
        "--sample": RECORDER_SAMPLE_COUNT,
    }
    command = [sys.executable, "-m", "spectrum_watch", "chaos"]
    command += map(str, itertools.chain(*arguments.items()))
    with (options.output_directory / f"chaos-{options.host}.txt").open("wb") as output:
        return subprocess.Popen(command, stdout=output, stderr=output)


def run_nodes(
    cluster: Cluster, plan: Plan, nodes: list[NodeId], clock: ClockLink, options: argparse.Namespace
) -> None:
    receiver_ids = [node.number for node in nodes if node.role is Role.RECEIVER]
    source = ScenarioSource(Scenario(options.scenario, plan.seed))
    supervisor = Supervisor(cluster, nodes, requires_all_nodes=False)
    offsets_ms, previous, probes = [], None, SchedulingProbes()

    def wait_until(unix_time: float) -> None:
        while (delay_s := unix_time - time.time()) > 0:
            time.sleep(min(delay_s, 0.5))
            supervisor.check_health()
            offsets_ms.append(abs(1000 * clock.offset_s.value))

    with supervisor, ExitStack() as radio_stack:
        radios = radio_stack.enter_context(RadioFleet(cluster, source, receiver_ids))
        deadline = time.monotonic() + 2 * options.start_timeout
        while not clock.start_time.value:
            if time.monotonic() > deadline:
                raise InputError(f"{plan.subscriber} has chosen no start time")
            clock.are_ready[plan.hosts.index(options.host)] = radios.is_ready
            wait_until(time.time() + 0.2)
        times = list_run_times(clock.start_time.value, options)
        get_frame = cluster.configuration.band.get_frame
        start_time = max(clock.start_time.value, time.time())
        if options.check and receiver_ids:
            radio_stack.close()
            radio_stack.enter_context(start_recorder(receiver_ids, plan.seed, start_time, options))
        else:
            radios.start(range(get_frame(start_time), get_frame(times[-1] + options.drain / 2)))
        os.nice(19)  # Reading /proc must not delay a frame.
        for index, end_time in enumerate(times, -1):
            if end_time < time.time():  # This machine has restarted.
                continue
            wait_until(end_time)
            names = {str(pid): "radios" for pid in radios.pids} | {
                path.name: "receivers" if node.role is Role.RECEIVER else str(node)
                for node, path in find_processes(cluster).items()
            }
            totals, means = read_totals(names), probes.take_means()
            if previous:
                elapsed_s = totals["machine"]["time"] - previous["machine"]["time"]
                rates = (
                    {name: x / elapsed_s for name, x in (totals[key] - previous[key]).items()}
                    for key in ("machine", "cores", "received_mb")
                )
                usage = MachineUsage(options.host, os.cpu_count(), max(offsets_ms), *rates, means)
                path = options.output_directory / f"usage-{index}-{options.host}.json"
                path.write_bytes(msgspec.json.encode(usage))
            previous = totals
            offsets_ms.clear()
        wait_until(times[-1] + options.drain)


def wait_until_ready(cluster: Cluster, plan: Plan, clock: ClockLink, timeout_s: float) -> None:
    """After `timeout_s`, print what is missing and go on."""
    started_at, band, state = time.monotonic(), cluster.configuration.band, "no gateway answered"
    with connect_subscriber(cluster, 0) as subscriber:
        while time.monotonic() < started_at + timeout_s:
            time.sleep(1)
            with suppress(GatewayUnavailableError):
                status = subscriber.get_status()
                lag_s = time.time() - band.get_start_time(status.last_saved_frame or 0)
                hosts = [host for host, x in zip(plan.hosts, clock.are_ready, strict=True) if not x]
                missing_count = status.roster_size - status.connected_receiver_count
                if not (hosts or missing_count) and status.usable_solvers and lag_s < 5:
                    elapsed_s, leader = time.monotonic() - started_at, status.active_coordinator
                    print(f"Ready after {elapsed_s:.0f} s; coordinator {leader} leads", flush=True)
                    return
                state = (
                    f"{hosts}; {missing_count} receivers; {lag_s:.0f} s behind; {status.problems}"
                )
    print(f"Not ready: {state[:600]}", flush=True)


def record_maps(
    cluster: Cluster, plan: Plan, clock: ClockLink, options: argparse.Namespace
) -> None:
    wait_until_ready(cluster, plan, clock, options.start_timeout)
    clock.start_time.value = time.time() + START_DELAY_S
    band, times = cluster.configuration.band, list_run_times(clock.start_time.value, options)
    bounds, arrivals = list(map(band.get_frame, times)), []
    print(f"Runs start at Unix times {[round(item) for item in times[:-1]]}", flush=True)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(math.ceil(times[-1] + options.drain / 2 - time.time()))
    with suppress(KeyboardInterrupt), connect_subscriber(cluster, math.inf) as subscriber:
        for item in itertools.islice(subscriber.stream_maps(bounds[0]), bounds[-1] - bounds[0]):
            # Encoded, so that no garbage collection delays a later map.
            arrivals.append((time.time(), msgspec.msgpack.encode(item)))
    signal.alarm(0)
    runs = []
    for frames in itertools.starmap(range, itertools.pairwise(bounds)):
        rows, stages = arrivals[frames.start - bounds[0] : frames.stop - bounds[0]], {}
        latencies_ms = [
            1000 * (arrived_at - band.get_start_time(frame + 1))
            for frame, (arrived_at, _) in zip(frames, rows, strict=False)
        ]
        with suppress(GatewayUnavailableError), connect_subscriber(cluster, 0) as subscriber:
            stages = summarize_stages(subscriber, frames, latencies_ms)
        runs.append((frames, rows, latencies_ms, stages))
    links = list_links(plan.links, len(cluster.configuration.receivers))
    scenario = Scenario(options.scenario, plan.seed)
    for index, (frames, rows, latencies_ms, stages) in enumerate(runs):
        tally, participation = Tally(ScenarioSource(scenario), SAMPLE_COUNT), Participation(links)
        for (_, data), latency_ms in zip(rows, latencies_ms, strict=True):
            item = msgspec.msgpack.decode(data, type=OccupancyMap)
            tally.add_map(item.frame, item, latency_ms)
            participation.add_map(item.status, item.contributors, item.excluded.get("invalid", ()))
        result = Result(
            *(scenario, len(links), len(frames), tally.summarize()),
            *(participation.compute_shares(), stages, latencies_ms, tally.get_sample()),
        )
        (options.output_directory / f"result-{index}.json").write_bytes(msgspec.json.encode(result))
        print(describe_result(result), flush=True)


def run_machine(options: argparse.Namespace) -> None:
    threadpool_limits(1)
    configure_logging(options.host, logging.WARNING)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    cluster, plan, nodes = extract_cluster(options)
    clock = ClockLink((plan.subscriber, plan.clock_port), len(plan.hosts))
    keep_time = clock.serve_probes
    if nodes:
        index = plan.hosts.index(options.host)
        keep_time = partial(clock.follow_reference, index, sets_clock=options.set_clock)
    with ExitStack() as stack:
        stack.callback(stop_children, [pid := fork_child(keep_time)], 1)
        deadline = time.monotonic() + options.start_timeout
        while math.isnan(clock.offset_s.value):
            if has_exited(pid) or time.monotonic() > deadline:
                raise InputError(f"cannot align the clock with {plan.subscriber}:{plan.clock_port}")
            time.sleep(0.1)
        if nodes:
            run_nodes(cluster, plan, nodes, clock, options)
        else:
            record_maps(cluster, plan, clock, options)
            # A machine that restarts late still needs the reference clock.
            end_time = list_run_times(clock.start_time.value, options)[-1] + options.drain
            time.sleep(max(0, end_time - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    create, run, report = map(commands.add_parser, ("create", "run", "report"))
    create.set_defaults(function=create_archive)
    create.add_argument("archive", type=Path, help="it has every key of the cluster")
    create.add_argument("--receivers", type=int, default=800)
    create.add_argument("--links", choices=PROFILES, default="field")
    create.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    create.add_argument("--port", type=int, default=3000, help="the first; each node takes one")
    create.add_argument("--subscriber", required=True, metavar="HOST")
    create.add_argument("--servers", nargs="+", required=True, metavar="HOST")
    for role in "aggregator", "solver":
        create.add_argument(f"--{role}s", nargs="+", default=(), metavar="HOST")
        create.add_argument(f"--{role}-count", type=int)
    create.add_argument(
        "--link-class", nargs="+", action="append", required=True, help="NAME HOST ..."
    )
    run.set_defaults(function=run_machine)
    run.add_argument("archive", type=Path)
    run.add_argument("host", help="this machine, as given to `create`")
    run.add_argument("directory", type=Path, help="for the nodes' data; new for each benchmark")
    run.add_argument("output_directory", type=Path)
    run.add_argument("--scenario", choices=SCENARIOS, default="mixed")
    run.add_argument("--runs", type=int, default=3, help="consecutive, with separate results")
    run.add_argument("--duration", type=float, default=30, help="seconds of each run")
    run.add_argument("--warm-up", type=float, default=10, help="seconds before the first run")
    run.add_argument("--drain", type=float, default=15, help="seconds after the last run")
    run.add_argument("--check", action="store_true", help="`chaos` records and checks the radios")
    run.add_argument("--start-timeout", type=float, default=90, help="seconds")
    run.add_argument(
        "--set-clock", action="store_true", help="set this machine's clock; needs root"
    )
    report.set_defaults(function=lambda x: print_report(x.output_directory, x.sample))
    report.add_argument("output_directory", type=Path)
    report.add_argument(
        "--sample", type=int, default=SAMPLE_COUNT, help="maps to compare with SOMP"
    )
    options = parser.parse_args()
    try:
        options.function(options)
    except InputError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
