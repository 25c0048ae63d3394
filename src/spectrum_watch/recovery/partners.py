"""Finds the columns of one matrix that are correlated by design, such as adjacent channel filters.

A rule (offset, sign) gives channel n the *partner* (offset + sign * n) modulo N. A sign of 1 is a
filter's leakage or an alias, and -1 is an image frequency.
"""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Columns, Floats, Integers
from spectrum_watch.recovery.kernels.structured import MAX_PARTNER_COUNT

_MIN_CORRELATION = 0.14
_MIN_SIGMA = 6.5
_SIGMA_PER_MEDIAN = 1.48
_USUAL_RULES = (1, 1), (-1, 1), (2, 1), (-2, 1), (-1, -1), (0, -1)
"""These also count if the correlation is strong but its sign varies, or only a part of the band
has it."""
_MAX_CHANCE_SQUARE = 0.6
_PART_COUNT, _SAMPLE_COUNT = 16, 32


class Partners(NamedTuple):
    rules: Integers
    correlations: Floats
    """Each rule's typical magnitude."""

    @property
    def redundancy(self) -> float:
        """The number of columns that vary as one independent column does."""
        return float(1 + self.correlations @ self.correlations)


def find_partners(columns: Columns) -> Partners:
    """Return the rules of unit `columns`, the strongest first."""
    channel_count, size = columns.shape
    centered = columns - columns.mean(axis=0)
    spectra = np.fft.rfft(centered, axis=0)
    products = np.vecdot(spectra, spectra), np.einsum("fm,fm->f", spectra, spectra)
    means = np.abs(np.fft.irfft(products, channel_count)) / channel_count  # [sign < 0, offset]
    # A transform's mean correlations vary as much as single ones, some only at every other offset.
    medians = np.maximum(np.median(means[:, ::2], axis=1), np.median(means[:, 1::2], axis=1))
    deviations = np.maximum(_SIGMA_PER_MEDIAN * medians, np.sqrt([1, 2]) / math.sqrt(columns.size))
    means[0, 0] = 0
    means[1] -= 2 / channel_count  # Up to two columns are their own images.
    means[means < np.maximum(_MIN_SIGMA * deviations[:, None], _MIN_CORRELATION)] = 0
    channels = _sample_channels(channel_count)
    for offset, sign in _USUAL_RULES:
        others = centered[(offset + sign * channels) % channel_count]
        square = float(np.median(np.vecdot(centered[channels], others) ** 2, axis=1).max())
        if square > min(_MIN_SIGMA**2 / (2 * size), _MAX_CHANCE_SQUARE):
            means[int(sign < 0), offset] = math.sqrt(square)
    ranking = np.argsort(-means, axis=None, kind="stable")[:MAX_PARTNER_COUNT]
    ranking = ranking[means.ravel()[ranking] > 0]
    is_mirrored, offsets = np.divmod(ranking, channel_count)
    rules = np.column_stack([offsets, 1 - 2 * is_mirrored]).astype(np.int64)
    return Partners(rules, means.ravel()[ranking].astype(np.float64))


def tabulate_partners(rules: Integers, channel_count: int) -> Integers:
    """Return each rule's partner of each channel, with shape [rule, channel]."""
    return np.asarray((rules[:, :1] + rules[:, 1:] * np.arange(channel_count)) % channel_count)


def measure_partner_share(columns: Columns, partners: Integers, channels: Integers) -> float:
    """Return the energy that the unit column of a typical one of `channels` has outside the span
    of its `partners`, in the part of `channels` where that is least."""
    if not len(partners):
        return 1.0
    sample = channels[_sample_channels(len(channels))]
    indices = np.stack([*partners[:, sample], sample], axis=-1)
    is_unused = indices == sample[..., None]
    is_unused[..., -1] = False
    # An unused slot gets a dimension of its own, which is orthogonal to every column.
    padding = is_unused[..., None] * np.eye(indices.shape[-1])
    vectors = np.concatenate([columns[indices] * ~is_unused[..., None], padding], axis=-1)
    factors = np.linalg.qr(vectors.mT).R
    return float(np.median(factors[..., -1, -1] ** 2, axis=1).min())


def _sample_channels(channel_count: int) -> Integers:
    """Return evenly spaced channels, with one row per part of the band."""
    part_count = min(max(channel_count // _SAMPLE_COUNT, 1), _PART_COUNT)
    channels = np.linspace(0, channel_count - 1, part_count * _SAMPLE_COUNT)
    return channels.astype(np.int64).reshape(part_count, _SAMPLE_COUNT)
