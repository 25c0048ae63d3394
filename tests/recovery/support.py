"""Seeded frames with known occupancy, and a direct least-squares oracle for one receiver."""

import numpy as np

from benchmarks.fusion import Fleet
from benchmarks.worlds import create_frames
from spectrum_watch.recovery.quiet_levels import SAMPLE_COUNT
from spectrum_watch.recovery.reference import Reference

WIDE_AREA_CHANNELS = (10, 20, 30)
CARRIER = tuple(range(100, 108))
NARROW_CHANNELS = (200, 210)


def create_matrices(receiver_count, projection_count, channel_count, kind="gaussian"):
    generator = np.random.default_rng([receiver_count, projection_count, channel_count])
    matrices = generator.standard_normal((receiver_count, projection_count, channel_count))
    if kind == "signs":
        matrices = np.sign(matrices)
    elif kind == "binary":
        matrices = matrices > 0
    elif kind == "filtered":
        matrices[:, 1:] += 0.9 * matrices[:, :-1]
    return matrices.astype(np.float32)


class Band:
    """A fleet, its reference, and a generator of frames for them."""

    def __init__(self, receiver_count, projection_count, channel_count, kind="gaussian"):
        self.matrices = create_matrices(receiver_count, projection_count, channel_count, kind)
        self.fleet = Fleet(self.matrices)
        self.reference = Reference(self.matrices, thread_count=2)
        self.shape = self.fleet.shape

    def create_frame(self, seed, active_count, snr_db=(20, 20), noise=1.0):
        """Return measurements [receivers, M] with Gaussian fading, and the active channels."""
        generator = np.random.default_rng(seed)
        receiver_count, projection_count, channel_count = self.matrices.shape
        channels = np.sort(generator.choice(channel_count, active_count, replace=False))
        amplitudes = generator.standard_normal((receiver_count, active_count))
        amplitudes *= 10 ** (generator.uniform(*snr_db, active_count) / 20)
        columns = self.matrices[:, :, channels] / np.sqrt(projection_count)
        frame = np.einsum("lmk,lk->lm", columns.astype(np.float64), amplitudes)
        frame += noise * generator.standard_normal(frame.shape)
        return frame.astype(np.float32), tuple(channels.tolist())

    def create_co_sited_frame(self, seed):
        """Return a frame of 300 receivers whose result depends on SOMP's path.

        CARRIER reaches one group and each of NARROW_CHANNELS a smaller one, all near the threshold.
        """
        generator = np.random.default_rng(seed)
        amplitudes = np.zeros((len(self.matrices), self.shape.channel_count), np.float32)
        amplitudes[:, WIDE_AREA_CHANNELS] = 1
        amplitudes[:48, CARRIER] = 20
        for index, channel in enumerate(NARROW_CHANNELS):
            amplitudes[50 + 14 * index : 64 + 14 * index, channel] = 2
        amplitudes[amplitudes > 0] *= generator.standard_normal(np.count_nonzero(amplitudes))
        frame = (self.matrices @ amplitudes[..., None])[..., 0]
        return frame + generator.standard_normal(frame.shape, np.float32)


def compute_terms(matrix, measurement, support):
    """Return every channel's term after a least-squares fit of `support`."""
    matrix = matrix / np.linalg.norm(matrix.astype(np.float64), axis=0)
    residual = measurement.astype(np.float64)
    if len(support):
        columns = matrix[:, list(support)]
        residual = residual - columns @ np.linalg.lstsq(columns, residual)[0]
    return len(matrix) * (residual @ matrix) ** 2 / (residual @ residual)


def compute_scores(matrices, frame, support):
    return sum(compute_terms(*pair, support) for pair in zip(matrices, frame, strict=True))


def list_flags_after_quiet_band(world, matrices, frame_count):
    """Return whether each frame of `world` is `saturated`, once the fleet has heard only noise."""
    noise = np.random.default_rng(0).standard_normal((SAMPLE_COUNT, *matrices.shape[:2]), "f")
    frames = np.concatenate([noise, create_frames(world, matrices, frame_count)[0]])
    return [item.occupancy.saturated for item in Fleet(matrices).solve_stream(frames)][
        SAMPLE_COUNT:
    ]
