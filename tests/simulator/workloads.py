"""What the simulated radios measure, and an independent SOMP to check maps against."""

from functools import cache

import numpy as np
from scipy.stats import gamma

PROJECTION_COUNT, CHANNEL_COUNT = 16, 32
FRAME_COUNT = 61
"""A workload repeats after this many frames."""
TERM_VARIANCE = 2 * (PROJECTION_COUNT - 1) / (PROJECTION_COUNT + 2)


class Workload:
    def __init__(self, matrices, spectra, generator):
        measurements = np.einsum("lmn,fln->flm", matrices, spectra)
        measurements += generator.standard_normal(measurements.shape)
        self.matrices, self.measurements = matrices.astype("<f4"), measurements.astype("<f4")
        self.receiver_count = len(matrices)
        self._is_occupied, self._supports = spectra.any(axis=1), {}

    def get_measurements(self, frame):
        return self.measurements[frame % FRAME_COUNT]

    def list_occupied_channels(self, frame):
        return np.flatnonzero(self._is_occupied[frame % FRAME_COUNT]).tolist()

    def compute_scores(self, frame, receivers, support):
        matrices = self.matrices[receivers].astype(float)
        matrices /= np.linalg.norm(matrices, axis=1, keepdims=True)
        residuals = self.get_measurements(frame)[receivers].astype(float)
        if support:
            basis = np.linalg.qr(matrices[:, :, support]).Q
            residuals -= np.einsum("lmk,lnk,ln->lm", basis, basis, residuals)
        residuals /= np.linalg.norm(residuals, axis=1, keepdims=True)
        return PROJECTION_COUNT * (np.einsum("lmn,lm->ln", matrices, residuals) ** 2).sum(axis=0)

    def run_somp(self, frame, receivers):
        key = frame % FRAME_COUNT, *receivers
        if key not in self._supports:
            support = []
            while len(support) < 3 * PROJECTION_COUNT // 4:
                scores = self.compute_scores(frame, receivers, support)
                if scores.max() < get_threshold(len(receivers)):
                    break
                support.append(int(scores.argmax()))
            self._supports[key] = tuple(sorted(support))
        return self._supports[key]


@cache
def get_threshold(receiver_count):
    return gamma.isf(1e-9 / CHANNEL_COUNT, receiver_count / TERM_VARIANCE, scale=TERM_VARIANCE)


def _add_distant_emitters(spectra, generator):
    """Up to two channels a frame, which every receiver measures equally."""
    for index, spectrum in enumerate(spectra):
        channels = generator.choice(CHANNEL_COUNT, min(index % 5, 2), replace=False)
        for channel, amplitude in zip(channels, (30, 5), strict=False):
            spectrum[:, channel] = amplitude * generator.choice([-1, 1], len(spectrum))


def _add_co_sited_emitters(spectra, generator):
    """Up to two masts a frame, each with adjacent channels that fade with distance."""
    positions = generator.random((spectra.shape[1], 2))
    for index, spectrum in enumerate(spectra):
        for _ in range(index % 3):
            width = generator.integers(2, 6)
            first = generator.integers(CHANNEL_COUNT - width)
            distances = np.linalg.norm(positions - generator.random(2), axis=1) + 0.05
            gains = (generator.uniform(0.2, 0.6) / distances[:, None]) ** 1.75
            spectrum[:, first : first + width] += gains * generator.normal(size=(len(gains), width))


def _add_dense_emitters(spectra, generator):
    """Twelve carriers and, in every fourth frame, a hopper. The last ten frames have only two."""
    channels = generator.permutation(CHANNEL_COUNT)
    gains = 10 ** generator.uniform(1, 3, (spectra.shape[1], 12))
    for index, spectrum in enumerate(spectra):
        count = 12 if index < FRAME_COUNT - 10 else 2
        spectrum[:, channels[:count]] = (gains * generator.normal(size=gains.shape))[:, :count]
        if count > 2 and index % 4 == 0:
            spectrum[:, generator.choice(channels[12:])] = 30 * generator.normal(size=len(gains))


DENSE_WORKLOAD = 48, _add_dense_emitters
"""The workload "dense". Only its own mode draws it."""
WORKLOADS = {"distant": (10, _add_distant_emitters), "co-sited": (16, _add_co_sited_emitters)}
"""The receiver count and the traffic."""


@cache
def get_workload(name, receiver_count=None):
    default_count, add_emitters = DENSE_WORKLOAD if name == "dense" else WORKLOADS[name]
    receiver_count = receiver_count or default_count
    generator = np.random.default_rng(1)
    matrices = generator.standard_normal((receiver_count, PROJECTION_COUNT, CHANNEL_COUNT))
    spectra = np.zeros((FRAME_COUNT, receiver_count, CHANNEL_COUNT))
    add_emitters(spectra, generator)
    return Workload(matrices, spectra, generator)
