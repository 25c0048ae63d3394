"""Validate each map's `detection_limit_db` by injecting an emitter into an unlisted channel.

    python -m benchmarks.detection_limit --frame-count 100 --receiver-counts 32 100 800

Each frame is solved without the emitter, and then with it at offsets from that map's own limit.
A cell is the stated limit's median, and its error: how far above the stated limit the emitter is
listed in 90% of the frames. A positive error means that the limit is optimistic.
"""

import argparse
import multiprocessing
import os
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.fusion import Fleet
from spectrum_watch.recovery.compilation import compile_fusion_kernels
from spectrum_watch.simulation.scenarios import RadioArray, Scenario
from spectrum_watch.simulation.traffic import EmitterGroup, RandomTraffic

DETECTION_RATE = 0.9
MAX_ERROR_DB = 8.0
BISECTION_COUNT = 6
FRAME_STRIDE = 997
DEAF_RADIOS = 23, 41, 83
"""Of each 100 in `faulty`."""
REFERENCE_DBM = -100.0
"""The power of an emitter at 0 dB, for calibrated receivers."""


@dataclass(frozen=True)
class Case:
    scenario: str = "mixed"
    groups: tuple[EmitterGroup, ...] | None = None
    """Replaces the scenario's emitters."""
    gain_spread_db: float = 0.0
    """The standard deviation of the receivers' gains and of their matrices' scales."""
    noise_spread_db: float = 0.0
    """The standard deviation of the receivers' noise figures."""
    has_fading: bool = True
    """Whether the injected emitter fades."""


CASES = {
    "Quiet": Case("empty"),
    "`mixed`": Case(),
    "`mixed`, emitter without fading": Case(has_fading=False),
    "`mixed`, calibrated gains of ±20 dB": Case(gain_spread_db=20),
    "`mixed`, noise figures of ±6 dB": Case(noise_spread_db=6),
    "`faulty`": Case("faulty"),
    "`co-sited`": Case("co-sited"),
    "`structured`": Case("structured"),
    "`near-far`": Case("near-far"),
    "40 channels at 40 dB": Case(groups=(EmitterGroup(40, (40, 40)),)),
    "`crowded`": Case("crowded"),
    "`jammed`": Case("jammed"),
    "`over-full`": Case("over-full"),
    "1,500 channels at 20 dB": Case(groups=(EmitterGroup(1500, (20, 20)),)),
    "10 channels, no noise": Case(groups=(EmitterGroup(10, (200, 200)),)),
}


class Validation(NamedTuple):
    limit_db: float
    error_db: float


def validate_limit(case: Case, receiver_count: int, frame_count: int, seed: int) -> Validation:
    scenario, generator = Scenario(case.scenario, seed), np.random.default_rng(seed)
    traffic = case.groups and RandomTraffic(case.groups, seed, scenario.channel_count)
    radios = RadioArray(scenario, range(receiver_count), traffic or None)
    gains_db, scales_db = generator.normal(0, case.gain_spread_db, (2, receiver_count))
    gains, scales = 10 ** (gains_db[:, None] / 20), 10 ** (scales_db[:, None, None] / 20)
    fleet = Fleet(np.asarray(radios.matrices * scales, np.float32))
    reference_db = REFERENCE_DBM if case.gain_spread_db else 0.0
    for pursuit, calibration_db in zip(fleet.pursuits, scales_db - gains_db, strict=True):
        pursuit.set_calibration(calibration_db + reference_db)
    # The scenario's noise is 0 dB, so the others have more.
    noise_db = generator.normal(0, case.noise_spread_db, (receiver_count, 1))
    added_noise = np.sqrt(10 ** ((noise_db - noise_db.min()) / 10) - 1)
    limits_db, offsets_db = [], []
    for frame in range(0, frame_count * FRAME_STRIDE, FRAME_STRIDE):
        values = radios.generate_measurements(frame).astype(float)
        values += added_noise * generator.standard_normal(values.shape)
        result = fleet.solve(np.asarray(values * gains, np.float32)).occupancy
        assert result.detection_limit_db is not None
        occupied = [*result.channels, *radios.traffic.get_emitters(frame).channels]
        channel = int(generator.choice(np.setdiff1d(range(scenario.channel_count), occupied)))
        fading = generator.standard_normal((receiver_count, 1))
        signal = radios.matrices[:, :, channel] * (fading if case.has_fading else np.sign(fading))
        if case.scenario == "faulty":
            signal[np.isin(np.arange(receiver_count) % 100, DEAF_RADIOS)] = 0
        signal *= 10 ** ((result.detection_limit_db - reference_db) / 20)
        low_db, high_db = -MAX_ERROR_DB, MAX_ERROR_DB
        for _ in range(BISECTION_COUNT):
            offset_db = (low_db + high_db) / 2
            injected = np.asarray((values + signal * 10 ** (offset_db / 20)) * gains, np.float32)
            is_listed = channel in fleet.solve(injected, [result]).occupancy.channels
            low_db, high_db = (low_db, offset_db) if is_listed else (offset_db, high_db)
        limits_db.append(result.detection_limit_db)
        offsets_db.append((low_db + high_db) / 2)
    return Validation(float(np.median(limits_db)), float(np.quantile(offsets_db, DETECTION_RATE)))


def _validate_cell(cell: tuple[str, int], frame_count: int, seed: int) -> str:
    result = validate_limit(CASES[cell[0]], cell[1], frame_count, seed)
    return f"{result.limit_db:.1f} ({result.error_db:+.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--frame-count", type=int, default=100)
    parser.add_argument("--receiver-counts", type=int, nargs="+", default=[32, 100, 800])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--match", default="", help="Run the cases whose names contain this.")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()
    threadpool_limits(1)
    compile_fusion_kernels()
    names, counts = [name for name in CASES if options.match in name], options.receiver_counts
    print("| Band and fleet |", " | ".join(f"{count} receivers" for count in counts), "|")
    print("|---" * (1 + len(counts)) + "|")
    validate = partial(_validate_cell, frame_count=options.frame_count, seed=options.seed)
    with multiprocessing.get_context("fork").Pool(options.workers) as pool:
        cells = pool.imap(validate, [(name, count) for name in names for count in counts])
        for name in names:
            print(f"| {name} |", " | ".join(next(cells) for _ in counts), "|", flush=True)


if __name__ == "__main__":
    main()
