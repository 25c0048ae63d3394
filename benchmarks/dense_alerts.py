"""Occupancy, alerts and positions in a dense band, from a running cluster and its ground truth.

python -m benchmarks.dense_alerts [--receivers 800] [--links field] [--survey FILE --pirate-db 20]

The licensed band is 150 permanent carriers, or a survey. Every 3 s a pirate starts a 2 s
transmission on a new channel, from a new position.
"""

import argparse
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.fusion import Fleet
from benchmarks.locator import score_trials
from spectrum_watch import api
from spectrum_watch.client.licences import load_licences
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Band, Cluster, Timing
from spectrum_watch.location.locator import Ellipse
from spectrum_watch.simulation.evaluation import Tally
from spectrum_watch.simulation.geography import AREA_SIDE_DEGREES, create_locations
from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
from spectrum_watch.simulation.links import assign_links
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.scenarios import SCENARIOS, RadioArray, Scenario
from spectrum_watch.simulation.sources import Signals
from spectrum_watch.simulation.survey import read_survey
from spectrum_watch.simulation.traffic import Emitters, RandomTraffic, Traffic

PERIOD_FRAMES, DURATION_FRAMES = 300, 200
WARM_UP_FRAMES, REPORT_DELAY_FRAMES = 300, 300


@dataclass(frozen=True)
class PirateSource:
    """Implements `Source` and `Traffic`. Indices count from the run's first frame."""

    scenario: Scenario
    licensed: Traffic
    pirates: Emitters

    def get_emitters(self, frame: int) -> Emitters:
        emitters = self.licensed.get_emitters(frame)
        number, offset = divmod(frame - WARM_UP_FRAMES, PERIOD_FRAMES)
        if not (0 <= number < len(self.pirates.channels) and offset < DURATION_FRAMES):
            return emitters
        pairs = zip(emitters, self.pirates, strict=True)
        return Emitters._make(np.concatenate([old, new[number : number + 1]]) for old, new in pairs)

    def get_index(self, frame: int, first_frame: int) -> int:
        return frame - first_frame

    def open_signals(self, receiver_ids: Sequence[int]) -> Signals:
        radios = RadioArray(self.scenario, receiver_ids, self)
        return Signals(radios.matrices, radios.generate_measurements)

    def get_active_channels(self, index: int) -> tuple[int, ...]:
        return tuple(self.get_emitters(index).channels.tolist())


def create_source(options: argparse.Namespace) -> tuple[PirateSource, Band, set[int]]:
    """Also return the band and its licensed channels."""
    band, groups = Band(), SCENARIOS["dense-pirate"].groups
    licensed: Traffic = RandomTraffic(groups[:1], options.seed, band.channel_count)
    sweeps = [licensed.get_emitters(0)]
    if options.survey:
        licensed = survey = read_survey(options.survey)
        band, sweeps = survey.band, survey.sweeps
    channels = {channel for sweep in sweeps for channel in sweep.channels.tolist()}
    generator, count = np.random.default_rng(options.seed), options.pirates
    pirates = Emitters(
        generator.choice(sorted(set(range(band.channel_count)) - channels), count, replace=False),
        np.full(count, options.pirate_db or np.median(sweeps[0].snr_db)),
        generator.random((count, 2)),
    )
    scenario = Scenario(options.conditions, options.seed, channel_count=band.channel_count)
    band = replace(band, frame_period_ms=options.frame_period_ms)
    return PirateSource(scenario, licensed, pirates), band, channels


def license_channels(cluster: Cluster, channels: set[int]) -> None:
    edges_hz = api.compute_edges_hz(cluster.configuration.band)
    rows = [f"{number},Example,{edges_hz[number]},{edges_hz[number + 1]}\n" for number in channels]
    urls, token = cluster.get_api_urls(), cluster.read_token("admin")
    with Subscriber(urls, token=token, authority_path=cluster.authority_path) as subscriber:
        load_licences(subscriber, ("id,holder,low (Hz),high (Hz)\n" + "".join(rows)).encode())


def record_alerts(cluster: Cluster, frames: range, alerts: list[tuple[api.Alert, float]]) -> None:
    """Append each alert with its arrival time, until the cluster stops."""
    with connect_subscriber(cluster, 5) as subscriber, suppress(GatewayUnavailableError):
        for alert in subscriber.stream_alerts(frames.start):
            alerts.append((alert, time.time()))


def report_alerts(
    band: Band, source: PirateSource, frames: range, alerts: list[tuple[api.Alert, float]]
) -> None:
    latencies_ms, pirates = [], source.pirates.channels.tolist()
    for number, channel in enumerate(pirates):
        end_time = band.get_start_time(frames[WARM_UP_FRAMES + number * PERIOD_FRAMES] + 1)
        times = [arrival for alert, arrival in alerts if channel in alert.unlicensed_channels]
        latencies_ms += [1000 * (arrival - end_time) for arrival in times[:1]]
    false_count = sum(set(pirates).isdisjoint(alert.unlicensed_channels) for alert, _ in alerts)
    print(f"{len(latencies_ms)} of {len(pirates)} pirates at {source.pirates.snr_db[0]:.1f} dB")
    print(f"{len(alerts)} alerts, {false_count} of them false")
    print(f"ms from the first frame's end to the alert: {sorted(map(round, latencies_ms))}")


def report_positions(subscriber: Subscriber, source: PirateSource, frames: range) -> None:
    trials, reasons = [], Counter[str]()
    for channel, _, position in zip(*source.pirates, strict=True):
        query = {"from_frame": frames.start, "first_channel": channel, "last_channel": channel}
        origin = subscriber.get_object("/v1/origin", api.Origin, query)
        reasons[origin.unknown_reason or "located"] += 1
        if origin.position:
            ellipse = Ellipse(*(getattr(origin.position, name) for name in Ellipse._fields))
            trials.append((ellipse, tuple(position[::-1] * AREA_SIDE_DEGREES)))
    print(f"positions: {dict(reasons)}")
    if trials:
        _, error_km, coverage = score_trials(trials)
        print(f"median error {error_km:.1f} km; inside the 90% region {coverage:.0%}")


def run_cluster(cluster: Cluster, simulation: SimulatedCluster, source: PirateSource) -> None:
    band, alerts = cluster.configuration.band, list[tuple[api.Alert, float]]()
    frames = simulation.start_radios(
        WARM_UP_FRAMES + len(source.pirates.channels) * PERIOD_FRAMES + REPORT_DELAY_FRAMES
    )
    threading.Thread(target=record_alerts, args=(cluster, frames, alerts), daemon=True).start()
    tally, methods = Tally(source, 1), Counter[str | None]()
    for item, latency_ms in simulation.follow_maps(frames):
        if (index := item.frame - frames.start) >= WARM_UP_FRAMES:
            tally.add_map(index, item, latency_ms)
            methods[item.method] += 1
    print(dict(methods), tally.summarize())
    report_alerts(band, source, frames, alerts)
    with connect_subscriber(cluster, 30) as subscriber:
        query = {"from_frame": frames[WARM_UP_FRAMES], "to_frame": frames.stop}
        report = subscriber.get_object("/v1/occupancy", api.OccupancyReport, query)
        truth = tally.totals["true"] / tally.totals["maps"] / band.channel_count
        print(
            f"occupancy {report.band.occupancy:.2%} of true {truth:.2%}, coverage "
            f"{report.band.coverage:.1%}, limit {report.observation.detection_limit_db} dB"
        )
        report_positions(subscriber, source, frames)


def run_offline(source: PirateSource, receiver_count: int) -> None:
    """Solve the frames in this process, which needs no core per 27 receivers, and no gateway."""
    signals = source.open_signals(range(receiver_count))
    frames = range(WARM_UP_FRAMES + len(source.pirates.channels) * PERIOD_FRAMES)
    solutions = Fleet(signals.matrices).solve_stream(map(signals.get_measurements, frames))
    listed = [set(item.occupancy.channels) for item in solutions[WARM_UP_FRAMES:]]
    truth = [set(source.get_active_channels(frame)) for frame in frames[WARM_UP_FRAMES:]]
    sample_count = len(listed) * source.scenario.channel_count
    shares = [sum(map(len, rows)) / sample_count for rows in (listed, truth)]
    false_count = sum(map(len, map(set.difference, listed, truth)))
    print("occupancy {:.2%} of true {:.2%}".format(*shares), f"{false_count} false", sep="; ")
    for number, channel in enumerate(source.pirates.channels.tolist()):
        flags = [channel in row for row in listed[number * PERIOD_FRAMES :][:DURATION_FRAMES]]
        print(f"pirate {number}: in {np.mean(flags):.0%} of its maps, from {np.argmax(flags)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--links", default="loopback")
    parser.add_argument("--survey", type=Path)
    parser.add_argument("--conditions", default="dense", help="`mixed` has no path loss.")
    parser.add_argument("--pirates", type=int, default=10)
    parser.add_argument("--pirate-db", type=float, help="Default: the median carrier's power.")
    parser.add_argument("--frame-period-ms", type=int, default=10)
    parser.add_argument("--offline", action="store_true", help="Only the maps, without a cluster.")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    source, band, channels = create_source(options)
    if options.offline:
        run_offline(source, options.receivers)
        return
    network = Network(assign_links(options.links, options.receivers, options.seed))
    timing = Timing.from_tick_period(band.frame_period_ms)
    locations = create_locations(range(options.receivers))
    layout = Layout(locations, band, timing, base_port=options.base_port, tls=True)
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), network.assign_hosts(layout))
        log_path = cluster.directory / "nodes.log"
        with SimulatedCluster(cluster, source, log_path, network=network) as simulation:
            simulation.wait_until_ready()
            license_channels(cluster, channels)
            run_cluster(cluster, simulation, source)


if __name__ == "__main__":
    main()
