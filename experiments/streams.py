"""What the real-time alternatives share: their options, and how their maps are scored."""

import argparse
from collections.abc import Sequence

import msgspec
import numpy as np

from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.evaluation import summarize_latency
from spectrum_watch.simulation.scenarios import SCENARIOS, RadioArray

FRAME_PERIOD_S = 0.01


def create_parser(description: str, receiver_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario", nargs="?", default="mixed", choices=list(SCENARIOS))
    parser.add_argument("--receivers", type=int, default=receiver_count)
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sample", type=int, default=192, help="maps to check")
    return parser


def summarize_maps(
    radios: RadioArray,
    reference: Reference,
    maps: Sequence[tuple[tuple[int, ...], int, float]],
    sample_count: int,
) -> dict[str, object]:
    """Summarize (channels, iteration count, latency in ms) by frame, in the fields of `bench`."""
    channels, iteration_counts, latencies_ms = zip(*maps, strict=True)
    sample = np.unique(np.linspace(0, len(maps) - 1, sample_count, dtype=int)).tolist()
    expected = reference.run(np.array([radios.generate_measurements(frame) for frame in sample]))
    matches = [channels[f] == result.channels for f, result in zip(sample, expected, strict=True)]
    return {
        "map_count": len(maps),
        "mean_iterations": round(float(np.mean(iteration_counts)), 2),
        "latency": msgspec.to_builtins(summarize_latency(latencies_ms)),
        "agreement": {"sample_count": len(sample), "match_rate": float(np.mean(matches))},
    }
