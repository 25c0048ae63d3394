"""Levels and positions from a running cluster, against the `bursts` scenario's ground truth.

python -m benchmarks.location [--receivers 800] [--frames 2000] [--exponent 3.5]
"""

import argparse
import dataclasses
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.locator import Trial, score_trials
from spectrum_watch import api
from spectrum_watch.cli.queries import iterate_pages
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.location.locator import Ellipse
from spectrum_watch.simulation.geography import AREA_SIDE_DEGREES, Terrain, create_locations
from spectrum_watch.simulation.harness import SimulatedCluster, connect_subscriber
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario
from spectrum_watch.simulation.sources import ScenarioSource

REPORT_DELAY_FRAMES = 400


def collect_emissions(
    scenario: Scenario, receiver_count: int, frame_count: int
) -> list[api.Emission]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), Layout(create_locations(range(receiver_count))))
        with SimulatedCluster(cluster, ScenarioSource(scenario)) as running:
            running.wait_until_ready()
            frames = running.start_radios(frame_count + REPORT_DELAY_FRAMES)
            for _ in running.follow_maps(frames):
                pass
            query = {"from_frame": frames[100], "to_frame": frames[frame_count]}
            parameters = query | {"min_duration_s": 0.9, "locate": True}
            with connect_subscriber(cluster, 30) as subscriber:
                pages = iterate_pages(
                    subscriber, "/v1/emissions", api.EmissionPage, parameters, None
                )
                return [emission for page in pages for emission in page.emissions]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=800)
    parser.add_argument("--frames", type=int, default=2000)
    parser.add_argument("--exponent", type=float, default=3.5)
    parser.add_argument("--seed", type=int, default=11)
    options = parser.parse_args()
    # The radios are forked, so they see the changed scenario.
    SCENARIOS["bursts"] = dataclasses.replace(
        SCENARIOS["bursts"], path_loss_exponent=options.exponent
    )
    scenario = Scenario("bursts", options.seed)
    traffic = scenario.create_traffic()
    terrain = Terrain(options.seed, range(options.receivers), options.exponent)
    trials: list[Trial] = []
    errors_db, reasons = [], []
    for emission in collect_emissions(scenario, options.receivers, options.frames):
        emitters, origin = traffic.get_emitters(emission.end_frame - 1), emission.origin
        assert origin is not None
        index = emitters.channels.tolist().index(emission.first_channel)
        levels_db = (emitters.snr_db + terrain.compute_gains_db(emitters.positions))[:, index]
        errors_db += [abs(item.level_db - levels_db[item.id]) for item in origin.receivers]
        reasons.append(origin.unknown_reason or "located")
        if origin.position:
            longitude, latitude = emitters.positions[index] * AREA_SIDE_DEGREES
            ellipse = Ellipse(*(getattr(origin.position, name) for name in Ellipse._fields))
            trials.append((ellipse, (latitude, longitude)))
    _, error_km, coverage = score_trials(trials)
    print(f"emissions: {dict(Counter(reasons))}")
    print(f"median error {error_km:.2f} km; inside the 90% region {coverage:.1%}")
    print(f"levels: median error {np.median(errors_db):.2f} dB", end="; ")
    print(f"within 2 dB {np.mean(np.array(errors_db) <= 2):.1%}")


if __name__ == "__main__":
    main()
