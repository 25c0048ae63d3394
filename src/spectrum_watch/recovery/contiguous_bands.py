"""Finds weak sub-bands whose channels are adjacent, by comparing blocks of adjacent columns.

A fleet adds the bias of all its receivers, so a stop band of a few dB can list an idle channel. A
mean over a block shows weaker sub-bands than the tests that allow any order of the channels.
"""

import math
from collections.abc import Iterator

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Columns, Floats, Integers

_MIN_BLOCK_SIZE = 8
_MAX_ROW_BLOCK_COUNT, _MAX_ROTATED_BLOCK_COUNT = 512, 32
_MIN_ROW_SIGMA, _MIN_ROTATED_SIGMA = 6.5, 7.0
_VARIANCE_MARGIN = 1.03
"""For adjacent columns that correlate too weakly to be partners."""
_GUARD_COUNT = 2
"""The columns that each block omits, so that no filter correlates it with the preceding one."""
_MAX_BAND_COUNT = 16
_LLOYD_STEP_COUNT = 10


def find_row_bands(columns: Columns, redundancy: float) -> Integers | None:
    """Label the rows by the blocks of unit `columns` that favour them. Return None if none do."""
    magnitudes = np.abs(columns)
    magnitudes -= magnitudes.mean(axis=1, keepdims=True)
    magnitudes -= magnitudes.mean(axis=0)
    variance = redundancy * max(float(magnitudes.var()), (1 - 2 / math.pi) / columns.shape[1])
    bounds = _split_blocks(len(columns), _MAX_ROW_BLOCK_COUNT)
    sums = np.add.reduceat(magnitudes, bounds[:-1], dtype=np.float64) / math.sqrt(variance)
    values = max(_merge_blocks(sums, np.diff(bounds)), key=_measure_excess)
    if _measure_excess(values) < _MIN_ROW_SIGMA:
        return None
    _, gains, components = np.linalg.svd(values, full_matrices=False)
    rank = int((gains > sum(map(math.sqrt, values.shape))).sum())
    return _cluster_points((components.T * gains)[:, : min(max(rank, 1), _MAX_BAND_COUNT - 1)])


def detect_rotated_bands(columns: Columns, redundancy: float) -> bool:
    """Return whether consecutive blocks of unit `columns` correlate their rows alike."""
    bounds = _split_blocks(len(columns), _MAX_ROTATED_BLOCK_COUNT)
    blocks = [item[_GUARD_COUNT:] for item in np.split(columns, bounds[1:-1])]
    pairs, sizes = np.triu_indices(columns.shape[1], 1), np.diff(bounds) - _GUARD_COUNT
    sums = np.array([(item.T @ item)[pairs] for item in blocks], np.float64)
    sums -= np.outer(sizes, sums.sum(axis=0) / sizes.sum())
    sums *= columns.shape[1] / math.sqrt(redundancy)
    for values in _merge_blocks(sums, sizes):
        # Removing the mean of all blocks gives independent ones a negative sum of products.
        products = (values[:-1] * values[1:]).sum(axis=0) + (values**2).mean(axis=0)
        # A few pairs of rows cannot pass: two sinusoids of close frequencies look like this too.
        deviation = math.sqrt(max(values[1:].size, products @ products))
        if products.sum() > _MIN_ROTATED_SIGMA * deviation:
            return True
    return False


def _split_blocks(channel_count: int, max_count: int) -> Integers:
    """Return the bounds of nearly equal blocks, whose number is a power of two."""
    count = min(1 << max((channel_count // _MIN_BLOCK_SIZE).bit_length() - 1, 1), max_count)
    return np.arange(count + 1) * channel_count // count


def _merge_blocks(sums: Floats, sizes: Integers) -> Iterator[Floats]:
    """Yield `sums[block]` over the root of their `sizes`, and again for each doubling of those."""
    while len(sums) > 1:
        yield sums / np.sqrt(sizes)[:, None]
        sums, sizes = sums[::2] + sums[1::2], sizes[::2] + sizes[1::2]


def _measure_excess(values: Floats) -> float:
    """Return the significance of a variance above 1 between the blocks (Wilson-Hilferty)."""
    freedom, energies = (len(values) - 1) * (values.shape[1] - 1), (values**2).sum(axis=0)
    # A few rows cannot pass: a sinusoid of a low frequency favours some blocks too.
    energy = np.minimum(energies, np.quantile(energies, 7 / 8)).sum()
    ratio, variance = energy / freedom / _VARIANCE_MARGIN, 2 / (9 * freedom)
    return float((ratio ** (1 / 3) - 1 + variance) / math.sqrt(variance))


def _cluster_points(points: Floats) -> Integers:
    """Return k-means labels from 0, with one more cluster than `points[row]` has dimensions."""

    def measure_distances(centres: Floats) -> Floats:
        return np.asarray(((points[:, None] - centres) ** 2).sum(axis=2))

    centres = points[[np.vecdot(points, points).argmax()]]
    for _ in range(points.shape[1]):
        centres = np.vstack([centres, points[measure_distances(centres).min(axis=1).argmax()]])
    for _ in range(_LLOYD_STEP_COUNT):
        labels = np.unique(measure_distances(centres).argmin(axis=1), return_inverse=True)[1]
        centres = np.array([points[labels == item].mean(axis=0) for item in np.unique(labels)])
    return labels.astype(np.int64)
