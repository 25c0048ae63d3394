"""Measure the covariance method in process, with the receivers' kernels and the solver's rules.

    python -m benchmarks.dense_bands --seed 7 [--receiver-count 800] [SCENARIO ...]

Each scenario starts cold. Results reach the profile 12 frames late, plans use 78% of the answers,
and 1% miss each deadline. Prints one Markdown row per scenario. "Listed" is the share of the
occupied channels within 10 dB of their median that a map lists, from WARM_FRAME_COUNT on.
"""

import argparse
import multiprocessing
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet, Schedule
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.simulation.matching import ListedFrame, MapMatcher
from spectrum_watch.simulation.scenarios import MatrixKind, RadioArray, Scenario
from spectrum_watch.simulation.sources import Signals

WARM_FRAME_COUNT = 200
NEAR_MEDIAN_DB = 10
CHURN_PERIOD = 10
"""In frames. With --churn, that share of the receivers loses its models this often."""
SAMPLE_COUNT = 24
TABLE_HEADER = (
    "| Scenario | Seed | Resolved covariance maps | Occupied | Listed: mean | worst frame | "
    "First frame at 90% of the mean | False channels | Match | Iterations | Bytes | "
    "Receiver µs | Solver ms |\n" + "|---" * 13 + "|"
)


def generate_frames(
    radios: RadioArray, fleet: Fleet, options: argparse.Namespace
) -> Iterator[NDArray[np.float32]]:
    generator = np.random.default_rng(0)
    for frame in range(options.frame_count):
        for pursuit in () if frame % CHURN_PERIOD else fleet.pursuits:
            if generator.random() < options.churn:
                pursuit.kernel_arguments[-1][:] = 0
        yield radios.generate_measurements(frame)


def measure_scenario(name: str, seed: int, options: argparse.Namespace) -> str:
    scenario = Scenario(name, seed, matrix_kind=options.matrix_kind)
    radios = RadioArray(scenario, range(options.receiver_count))
    fleet = Fleet(radios.matrices, schedule=Schedule.EARLY, is_round_trip_costly=True)
    solutions = fleet.solve_stream(generate_frames(radios, fleet, options))
    maps = [solution.occupancy for solution in solutions]
    shares, occupied_counts, false_count = [], [], 0
    for frame, item in enumerate(maps):
        channels, snr_db, _ = radios.traffic.get_emitters(frame)
        near = channels[abs(snr_db - np.median(snr_db)) <= NEAR_MEDIAN_DB]
        shares.append(np.isin(near, item.channels).mean())
        occupied_counts.append(len(channels))
        false_count += len(np.setdiff1d(item.channels, channels))
    frames = np.linspace(0, len(maps) - 1, SAMPLE_COUNT).astype(int).tolist()
    mask = np.ones((len(frames), options.receiver_count), np.bool_)
    sample = []
    for row, frame in zip(mask, frames, strict=True):
        row[solutions[frame].excluded], item = False, maps[frame]
        method = "covariance" if item.is_covariance else "somp"
        sample.append(
            ListedFrame(
                frame,
                item.channels,
                method,
                item.residual_level_db,
                item.scores,
                solutions[frame].iteration_count,
            )
        )
    matcher = MapMatcher(
        Signals(radios.matrices, radios.generate_measurements),
        lambda frame: radios.traffic.get_emitters(frame).channels.tolist(),
    )
    match_count = sum(matcher.flag_matches(sample, mask, checks_repetition=False))
    warm_shares, warm = shares[WARM_FRAME_COUNT:], solutions[WARM_FRAME_COUNT:]
    costs = [(s.iteration_count, s.byte_count, 1e6 * s.receiver_s, 1e3 * s.solver_s) for s in warm]
    iteration_count, byte_count, receiver_us, solver_ms = np.mean(costs, axis=0)
    resolved_share = np.mean([item.is_covariance and not item.is_unresolved for item in maps])
    return (
        f"| {name} | {seed} | {resolved_share:.1%} | "
        f"{np.mean(occupied_counts):.0f} | {np.mean(warm_shares):.1%} | {min(warm_shares):.1%} | "
        f"{np.argmax(np.array(shares) >= 0.9 * np.mean(warm_shares))} | "
        f"{false_count} in {len(maps):,} maps | {match_count} of {len(sample)} | "
        f"{iteration_count:.2f} | {byte_count:,.0f} | {receiver_us:.0f} | {solver_ms:.1f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=["dense", "dense-faulty", "dense-blocks"])
    parser.add_argument("--receiver-count", type=int, default=800)
    parser.add_argument("--frame-count", type=int, default=600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--churn", type=float, default=0.0)
    parser.add_argument("--matrix-kind", type=MatrixKind, default=MatrixKind.GAUSSIAN)
    parser.add_argument("--workers", type=int, default=4, help="each takes 4 MB per receiver")
    options = parser.parse_args()
    if options.frame_count <= WARM_FRAME_COUNT:
        parser.error(f"--frame-count must exceed {WARM_FRAME_COUNT}")
    threadpool_limits(1)
    compile_fusion_kernels()
    seeds = range(options.seed, options.seed + options.seed_count)
    print(TABLE_HEADER)
    with multiprocessing.get_context("fork").Pool(options.workers) as pool:
        jobs = [(name, seed, options) for name in options.scenarios for seed in seeds]
        for result in [pool.apply_async(measure_scenario, job) for job in jobs]:
            print(result.get(), flush=True)


if __name__ == "__main__":
    main()
