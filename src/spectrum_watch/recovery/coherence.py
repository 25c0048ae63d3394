"""Sketches of the correlations between a matrix's columns, which test the verifier's premise.

The verifier's shortcuts need *incoherent* matrices: no two columns are correlated at many
receivers, and none strongly at a few. A column's sketch is the sum of its squared correlations
with the other columns, each with a pseudo-random sign that the whole fleet shares. If the premise
holds, its mean over the receivers is 0 and its variance is about 2 N / M^2.
`kernels/coherence.py` tests both.

Channels with equal amplitudes add in phase, so their correlation matters long before its square
shows. Each code therefore also holds the column's signed correlations with its neighbours, and at
any distance where the whole matrix leaks. Other pairs are covered by the *candidate sketches*
(`kernels/answers.py`), which sum only over a query's candidates, and so have little noise.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.coherence import compute_sketch_limit
from spectrum_watch.recovery.query import MAX_COARSE_CODE, MAX_SKETCH_COUNT

_FLEET_SKETCH_COUNT = 12_000
"""Over all candidates and receivers. Fewer receivers average less noise, so each returns more."""
_NEIGHBOUR_WEIGHTS = (1.0, 0.5, 0.5)
"""Of the signed correlations with the columns at distances 1, 2 and 3."""
_MAX_LEAKING_DISTANCE_COUNT = 2
_LEAKAGE_FACTOR = 9.0
"""A distance leaks if its summed correlation is this multiple of the median one's: 6 sigma."""
_FULL_WEIGHT_RATIO = 16
"""Under this N / M the weights shrink, so that they add less than 10% to a sketch's variance."""


def compute_sketches(
    columns: NDArray[np.float32], channels: NDArray[np.integer] | slice
) -> NDArray[np.float32]:
    """Return the [channel, sketch] values of some `channels` of the unit `columns`."""
    channel_count, projection_count = columns.shape
    random_bytes = np.frombuffer(hashlib.shake_128(b"column sketch").digest(channel_count), "u1")
    chosen = columns[channels]
    sketches = np.empty((len(chosen), MAX_SKETCH_COUNT), np.float32)
    for index in range(MAX_SKETCH_COUNT):
        signs = 2 * (random_bytes >> index & 1).astype(np.float32)
        signs -= signs.mean()
        totals = np.vecdot(chosen @ ((columns.T * signs) @ columns), chosen)
        sketches[:, index] = totals - signs[channels] * (1 - 1 / projection_count)
    return sketches


def compute_sketch_codes(columns: NDArray[np.float32]) -> NDArray[np.uint8]:
    """Return [channel, sketch] codes of unit `columns`. A code's square is linear in the sketch.

    Each channel starts at a pseudo-random sketch. One set of signs can cancel for a whole sub-band,
    so even a query with a `sketch_count` of 1 must use several.
    """
    channel_count, projection_count = columns.shape
    sketches = compute_sketches(columns, slice(None)) + _sum_neighbour_correlations(columns)
    offsets = np.frombuffer(hashlib.shake_128(b"sketch order").digest(channel_count), "u1")
    indices = (offsets[:, None] + np.arange(MAX_SKETCH_COUNT)) % MAX_SKETCH_COUNT
    sketches = np.take_along_axis(sketches, indices, axis=1)
    fractions = (sketches / compute_sketch_limit(projection_count, channel_count) + 1) / 2
    return np.asarray(np.rint(np.sqrt(fractions.clip(0, 1)) * MAX_COARSE_CODE), np.uint8)


def _sum_neighbour_correlations(columns: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return the weighted sum for each of the unit `columns`, with shape [channel, 1]."""
    channel_count, projection_count = columns.shape
    scale = min(channel_count / projection_count / _FULL_WEIGHT_RATIO, 1) ** 0.5
    sums = np.zeros(channel_count, np.float32)
    weights = dict(enumerate(_NEIGHBOUR_WEIGHTS, 1))
    weights |= dict.fromkeys(_find_leaking_distances(columns), 1.0)
    for distance, weight in weights.items():
        correlations = scale * weight * np.vecdot(columns[:-distance], columns[distance:])
        sums[:-distance] += correlations
        sums[distance:] += correlations
    return sums[:, None]


def _find_leaking_distances(columns: NDArray[np.float32]) -> list[int]:
    """Return the distances at which the columns' mean correlation stands out from all others."""
    count = len(columns)
    spectra = np.fft.rfft(columns - columns.mean(axis=0), 2 * count, axis=0)
    totals = np.fft.irfft(np.vecdot(spectra, spectra).real)[1:count]
    magnitudes = np.abs(totals) / np.sqrt(np.arange(count - 1, 0, -1))
    limit = _LEAKAGE_FACTOR * np.median(magnitudes)
    indices = np.argsort(-magnitudes)[:_MAX_LEAKING_DISTANCE_COUNT].tolist()
    return [index + 1 for index in indices if magnitudes[index] > limit]


def choose_sketch_count(candidate_count: int, contributor_count: int) -> int:
    """Return a query's `sketch_count`."""
    count = -(-_FLEET_SKETCH_COUNT // max(candidate_count * contributor_count, 1))
    return min(count, MAX_SKETCH_COUNT)
