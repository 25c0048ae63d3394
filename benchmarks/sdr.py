"""The sensitivity, false channels and throughput of the `radio` command, on synthetic I/Q.

    python -m benchmarks.sdr sensitivity --receiver-count 32 --sample-rate-hz 2.4e6
    python -m benchmarks.sdr false-channels --receiver-count 800 --frame-count 20
    python -m benchmarks.sdr throughput

Maps are those of centralized SOMP. Every radio has the same centre frequency and the same defects,
which is the worst case for false channels. An SNR is a carrier's power over one channel's noise.
"""

import argparse
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np

from spectrum_watch.cluster.capacity import count_cores
from spectrum_watch.configuration import Band
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.recovery.sensitivity import estimate_detection_limit
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.sdr.channelizer import Channelizer
from spectrum_watch.sdr.detector import Detector, Projector
from spectrum_watch.sdr.samples import Tuning
from spectrum_watch.simulation.iq_synthesis import Carriers, Defects, SyntheticSdr

FLAT = Defects(tilt_db=0, ripple_db=0, edge_db=0)
NO_CARRIERS = Carriers(np.zeros(0), np.zeros(0), np.zeros(0))


class Fleet:
    """Subclasses in `experiments/` replace the channelizer, or what is projected."""

    channelizer_type = Channelizer

    def __init__(self, options: argparse.Namespace) -> None:
        self.band = band = Band(1e9, 0.8 * options.sample_rate_hz, options.channel_count)
        self.tuning = Tuning(options.sample_rate_hz, band.start_hz + band.width_hz / 2)
        self.options = options
        self.generator = np.random.default_rng(options.seed)
        shape = options.receiver_count, band.channel_count, band.projection_count
        self.columns = self.generator.standard_normal(shape, np.float32) / np.float32(8)
        self.reference = Reference(self.columns.mT, count_cores())
        self.channelizer = self.channelizer_type(band, self.tuning, options.duty_cycle)
        self.detector = Detector(
            band, self.channelizer, options.receiver_count, is_shared=options.shared
        )

    def measure_samples(self, receiver: int, components: np.ndarray) -> np.ndarray:
        detection = self.detector.detect_channels(self.channelizer.measure_spectrum(components))
        return Projector(self.columns[receiver], receiver).project_detection(detection)

    def measure_frame(
        self, carriers: Carriers, defects: Defects, is_fading: bool = False
    ) -> np.ndarray:
        """`defects.error_hz` is the limit of each radio's frequency error."""
        seed = self.generator.integers(2**63)

        def measure_receiver(receiver: int) -> np.ndarray:
            generator = np.random.default_rng([seed, 0 if self.options.shared else receiver])
            own = replace(defects, error_hz=generator.uniform(-1, 1) * defects.error_hz)
            snr_db = carriers.snr_db
            if is_fading:
                snr_db = snr_db + 10 * np.log10(generator.exponential(size=len(snr_db)))
            sdr = create_sdr(own) if own.error_hz else common_sdr
            components = sdr.generate_frame(generator, carriers._replace(snr_db=snr_db))
            return self.measure_samples(receiver, components)

        def create_sdr(defects: Defects) -> SyntheticSdr:
            return SyntheticSdr(self.band, self.tuning, defects, self.channelizer.margin_count)

        common_sdr = create_sdr(defects)
        with ThreadPoolExecutor(count_cores()) as pool:
            return np.array(list(pool.map(measure_receiver, range(len(self.columns)))), np.float32)

    def draw_carriers(self, snr_db: float, offset: float, width: float) -> Carriers:
        """`offset` from a channel's centre and `width` are in channels."""
        count = self.options.carrier_count
        step, width_hz = self.band.channel_count // count, self.band.channel_width_hz
        channels = step * np.arange(count) + self.generator.integers(4, step - 4, count)
        ones = np.ones(count)
        frequencies_hz = self.band.start_hz + (channels + 0.5 + offset) * width_hz
        return Carriers(frequencies_hz, snr_db * ones, width * width_hz * ones)

    def run_frames(
        self,
        frame_count: int,
        draw_carriers: Callable[[], Carriers],
        defects: Defects,
        is_fading: bool = False,
    ) -> tuple[float, int, float]:
        """Return the recall, the false channel count and the share of `saturated` maps.

        A channel is true if its centre is within one channel of a carrier, as any radio sees it.
        """
        frames = [draw_carriers() for _ in range(frame_count)]
        measurements = np.array([self.measure_frame(item, defects, is_fading) for item in frames])
        found, false_count, band = [], 0, self.band
        results = self.reference.run(measurements)
        for carriers, result in zip(frames, results, strict=True):
            centres_hz = band.start_hz + (np.array(result.channels) + 0.5) * band.channel_width_hz
            distances_hz = np.abs(centres_hz[:, None] - carriers.frequencies_hz)
            reach_hz = 0.99 * band.channel_width_hz + carriers.widths_hz / 2 + defects.error_hz
            found += list((distances_hz < reach_hz).any(axis=0))
            false_count += int((distances_hz >= reach_hz).all(axis=1).sum())
        saturated_share = float(np.mean([result.saturated for result in results]))
        return float(np.mean(found or [math.nan])), false_count, saturated_share

    def find_limit(
        self, offset: float, width: float, defects: Defects = FLAT, is_fading: bool = False
    ) -> float:
        """Return the SNR at which 90% of the carriers are listed, by bisection to 0.4 dB."""
        low_db, high_db = -16.0, 32.0
        for _ in range(7):
            snr_db = (low_db + high_db) / 2
            recall, *_ = self.run_frames(
                self.options.frame_count,
                lambda snr_db=snr_db: self.draw_carriers(snr_db, offset, width),
                defects,
                is_fading,
            )
            low_db, high_db = (snr_db, high_db) if recall < 0.9 else (low_db, snr_db)
        return (low_db + high_db) / 2

    def compute_stated_limit(self) -> float:
        """Return a quiet map's `detection_limit_db` as an SNR."""
        levels_db = 10 * np.log10(np.mean(self.measure_frame(NO_CARRIERS, FLAT) ** 2, axis=1))
        codes = np.round(levels_db * LEVEL_CODES_PER_DB / 2).astype(np.int32) * 2
        levels = ReceiverLevels(**dict.fromkeys(ReceiverLevels.__annotations__, codes))
        shape = Shape(self.band.projection_count, self.band.channel_count)
        noise = (2 * FLAT.noise_deviation**2 + 1 / 6) / 128**2
        noise *= self.band.channel_width_hz / self.tuning.sample_rate_hz
        return estimate_detection_limit(shape, levels, np.zeros(0)) - 10 * math.log10(noise)


def report_sensitivity(fleet: Fleet) -> None:
    width_hz = fleet.band.channel_width_hz
    print(f"stated limit: {fleet.compute_stated_limit():.1f} dB", flush=True)
    for name, arguments in {
        "tone": (0, 0),
        "tone between two channels": (0.5, 0),
        "modulated over one channel": (0, 1),
        "tone with fading": (0, 0, FLAT, True),
        "tone, errors of up to 1 channel": (0, 0, replace(FLAT, error_hz=width_hz)),
        "tone, errors of up to 4 channels": (0, 0, replace(FLAT, error_hz=4 * width_hz)),
        "tone, tilted passband": (0, 0, Defects()),
    }.items():
        print(f"{name}: {fleet.find_limit(*arguments):.1f} dB", flush=True)


def report_false_channels(fleet: Fleet) -> None:
    for name, (draw_carriers, defects) in {
        "noise": (lambda: NO_CARRIERS, FLAT),
        "passband": (lambda: NO_CARRIERS, Defects(tilt_db=8, ripple_db=1, edge_db=60)),
        "25 dB between channels": (lambda: fleet.draw_carriers(25, 0.45, 0), Defects()),
        "45 dB between channels": (
            lambda: fleet.draw_carriers(45, 0.45, 0),
            Defects(noise_deviation=2, error_hz=50),
        ),
    }.items():
        recall, false_count, share = fleet.run_frames(
            fleet.options.frame_count, draw_carriers, defects
        )
        print(
            f"{name}: recall {recall:.0%}, {false_count} false, {share:.0%} saturated", flush=True
        )


def report_throughput(options: argparse.Namespace) -> None:
    for rate_hz in 2.4e6, 20e6, 200e6, 2e9:
        band = Band(1e9, 0.8 * rate_hz if rate_hz < 2e9 else rate_hz)
        tuning = Tuning(rate_hz, band.start_hz + band.width_hz / 2)
        channelizer = Channelizer(band, tuning, options.duty_cycle)
        detector = Detector(band, channelizer, options.receiver_count)
        generator = np.random.default_rng(options.seed)
        noise = generator.standard_normal(2 * channelizer.sample_count, np.float32)
        components = np.rint(10 * noise).astype(np.int8)
        channelizer.compile_kernels(components.dtype)
        frame_count, start = max(int(2e8 / channelizer.sample_count) // 4, 8), time.process_time()
        for _ in range(frame_count):
            detector.detect_channels(channelizer.measure_spectrum(components))
        core_count = (time.process_time() - start) / frame_count * 1000 / band.frame_period_ms
        print(f"{rate_hz / 1e6:g} MS/s: {core_count:.2f} cores")


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--receiver-count", type=int, default=32)
    parser.add_argument("--channel-count", type=int, default=4096)
    parser.add_argument("--sample-rate-hz", type=float, default=2.4e6)
    parser.add_argument("--duty-cycle", type=float, default=1)
    parser.add_argument("--frame-count", type=int, default=10)
    parser.add_argument("--carrier-count", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shared", action="store_true", help="One input for all receivers.")
    return parser


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("report", choices=["sensitivity", "false-channels", "throughput"])
    options = parser.parse_args()
    if options.report == "throughput":
        report_throughput(options)
    elif options.report == "sensitivity":
        report_sensitivity(Fleet(options))
    else:
        report_false_channels(Fleet(options))


if __name__ == "__main__":
    main()
