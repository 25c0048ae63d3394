"""How far a matrix's idle terms are from independent. Every answer carries this as one code."""

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.query import MAX_COARSE_CODE

_MAX_DEPENDENCE = 4.0
_MAX_INDEPENDENT_DEPENDENCE = 1.1
_SAMPLE_COUNT = 128
_BLOCK_SIZE = 64


def compute_dependence_code(columns: NDArray[np.float32]) -> int:
    """Return the code of unit `columns`. Its square is linear in the dependence.

    Two idle terms have a correlation of about the columns' squared correlation, less 1 / M. The
    dependence is the larger of two ratios that are at most 1 for a Gaussian matrix: the mean square
    of those correlations, and the variance of the sum of `_BLOCK_SIZE` adjacent terms.
    """
    channel_count, projection_count = columns.shape
    sample = np.arange(0, channel_count, -(-channel_count // _SAMPLE_COUNT))
    correlations = (columns[sample] @ columns.T) ** 2 - 1 / projection_count
    correlations[np.arange(len(sample)), sample] = 0
    dependence = float(np.mean(correlations**2)) * projection_count**2 / 2
    if (block_count := channel_count // _BLOCK_SIZE) > 1:
        blocks = columns[: block_count * _BLOCK_SIZE].reshape(block_count, _BLOCK_SIZE, -1)
        mean = float(np.mean((blocks @ blocks.mT) ** 2)) - 1 / projection_count
        dependence = max(dependence, _BLOCK_SIZE * mean)
    return round(min(dependence / _MAX_DEPENDENCE, 1) ** 0.5 * MAX_COARSE_CODE)


def detect_dependence(square_sum: int, contributor_count: int) -> bool:
    """Return whether the contributors' squared codes show dependent terms."""
    dependence = square_sum / contributor_count / MAX_COARSE_CODE**2 * _MAX_DEPENDENCE
    return dependence > _MAX_INDEPENDENT_DEPENDENCE
