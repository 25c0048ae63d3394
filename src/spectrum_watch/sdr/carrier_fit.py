"""Separates a carrier from a burst beside it, in a segment that crosses the frame's boundary.

The channelizer removes the carriers' bins before it cuts such a segment. A burst of the adjacent
frame in those bins would then count as the carrier, which is on in this frame. So beside such a
burst, the carrier is fitted to the frame's own samples. See
journal/bugs/receiver/burst-beside-a-carrier.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Bins = NDArray[np.complex64]
Indices = NDArray[np.intp]

_MIN_BURST_RATIO = 8
"""Of a bin's power in the segment, to the most that the carrier's modulation usually gives."""
_REACH_BINS = 32
"""The carriers' bins within this distance of a burst are fitted."""
_MAX_FIT_SIZE = 96
_COARSE_ERROR_RATIO = 0.001
"""Of a burst's power. A closer fit of the carrier also explains a burst just within the frame."""
_MAX_OUTSIDE_RATIO = 0.01
"""A burst is in the adjacent frame if less than this share of it remains after the coarse fit."""


class Cut(NamedTuple):
    """The samples from `low` up to `high` of a segment of `size` lie within the frame."""

    low: int
    high: int
    size: int

    def compute_leakage(self, bin_count: int) -> NDArray[np.complex128]:
        """Return the matrix that turns adjacent bins of a segment into those of its cut."""
        share, lags = (self.high - self.low) / self.size, np.arange(1 - bin_count, bin_count)
        phases = np.exp(-1j * np.pi * lags * (self.low + self.high - 1) / self.size)
        kernel = share * np.sinc(lags * share) / np.sinc(lags / self.size) * phases
        indices = np.arange(bin_count)
        return np.asarray(kernel[indices[:, None] - indices + bin_count - 1])


def fit_carriers(
    carriers: Indices,
    values: Bins,
    remainder: Bins,
    reference_powers: NDArray[np.float64],
    noise_power: float,
    cut: Cut,
) -> Bins:
    """Return `values`, a segment's bins `carriers`, without the bursts of the adjacent frame.

    `remainder` is the transform of the cut segment without those bins, and `reference_powers` are
    the bins' powers in a segment within the frame. Without such bursts, return `values` itself.
    """
    nearby = reference_powers.take(carriers + np.arange(-1, 2)[:, None], mode="wrap")
    variances = np.maximum(nearby.max(axis=0), noise_power)
    powers = abs(values.astype(complex)) ** 2
    is_burst = powers > _MIN_BURST_RATIO * variances
    if not is_burst.any():
        return values
    fitted = values
    for part in _split_near_bursts(carriers, carriers[is_burst]):
        if not len(bursts := np.flatnonzero(is_burst[part])):
            continue
        leakage = cut.compute_leakage(len(part))
        observed = remainder[carriers[part]] + leakage @ values[part]
        error_power = max(noise_power, _COARSE_ERROR_RATIO * powers[part[bursts]].max())
        coarse = np.linalg.solve(leakage + np.diag(error_power / variances[part]), observed)
        inside = abs(observed - leakage @ coarse)[bursts] ** 2
        if inside.sum() < _MAX_OUTSIDE_RATIO * powers[part[bursts]].sum():
            fitted = fitted.copy() if fitted is values else fitted
            # The Wiener estimate. Its variances come from within the frame too.
            fitted[part] = np.linalg.solve(
                leakage + np.diag(noise_power / variances[part]), observed
            )
    return fitted


def _split_near_bursts(carriers: Indices, bursts: Indices) -> list[Indices]:
    """Return the indices into `carriers` of each short run of adjacent bins near `bursts`."""
    starts = np.searchsorted(bursts, carriers - _REACH_BINS)
    near = np.flatnonzero(starts < np.searchsorted(bursts, carriers + _REACH_BINS, "right"))
    runs = np.split(near, np.flatnonzero(np.diff(carriers[near]) > 1) + 1)
    return [part for run in runs for part in np.array_split(run, -(-len(run) // _MAX_FIT_SIZE))]
