"""How far a matrix's idle terms are from independent. Every answer carries this as one code."""

import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.structured import Structure
from spectrum_watch.recovery.query import MAX_COARSE_CODE

_MAX_DEPENDENCE = 4.0
_MAX_INDEPENDENT_DEPENDENCE = 1.1
_MAX_WEAK_DEPENDENCE = 3.0
_UNEVEN_DEPENDENCE = 2.9
_SAMPLE_COUNT = 128
_BLOCK_SIZE = 64
_MAX_ATTENUATED_GAIN = 0.7  # Of the median gain.
_MAX_EVEN_VARIANCE = 0.5  # One direction with Gaussian weights gives 2, and a constant one 0.


def compute_dependence_code(
    columns: NDArray[np.float32], whitening: NDArray[np.float64] | None, structure: Structure
) -> int:
    """Return the code of unit `columns`. Its square is linear in the dependence.

    Two idle terms have a correlation of about the columns' squared correlation, less 1 / M. The
    dependence is the larger of two ratios that are at most 1 for a Gaussian matrix: the mean square
    of those correlations, and the variance of the sum of `_BLOCK_SIZE` adjacent terms. It is
    raised if `whitening` gives idle terms uneven means, since other receivers may share those.
    Sub-bands and partners always count as strong dependence, and other structures as dependence.
    """
    if structure.has_sub_bands or len(structure.partners):
        return MAX_COARSE_CODE
    channel_count, projection_count = columns.shape
    sample = np.arange(0, channel_count, -(-channel_count // _SAMPLE_COUNT))
    correlations = (columns[sample] @ columns.T) ** 2 - 1 / projection_count
    correlations[np.arange(len(sample)), sample] = 0
    dependence = float(np.mean(correlations**2)) * projection_count**2 / 2
    if (block_count := channel_count // _BLOCK_SIZE) > 1:
        blocks = columns[: block_count * _BLOCK_SIZE].reshape(block_count, _BLOCK_SIZE, -1)
        mean = float(np.mean((blocks @ blocks.mT) ** 2)) - 1 / projection_count
        dependence = max(dependence, _BLOCK_SIZE * mean)
    if len(structure.profiles) or (whitening is not None and _has_uneven_means(columns, whitening)):
        dependence = max(dependence, _UNEVEN_DEPENDENCE)
    return _encode_dependence(dependence)


def _encode_dependence(dependence: float) -> int:
    return round(math.sqrt(min(dependence / _MAX_DEPENDENCE, 1)) * MAX_COARSE_CODE)


def _has_uneven_means(columns: NDArray[np.float32], whitening: NDArray[np.float64]) -> bool:
    """Return whether `columns` differ in their share of the directions that `whitening` attenuates.

    Those hold little of a measurement's noise, so that share lowers an idle term's mean.
    """
    _, gains, directions = np.linalg.svd(whitening)
    attenuated = directions.T[:, gains < _MAX_ATTENUATED_GAIN * np.median(gains)]
    shares = ((columns @ attenuated) ** 2).sum(axis=1)
    return bool(shares.var() * len(gains) ** 2 > _MAX_EVEN_VARIANCE)


def is_unstructured(code: int) -> bool:
    """Return whether one matrix's `code` is lower than that of every structured matrix."""
    return code < _encode_dependence(_UNEVEN_DEPENDENCE)


def detect_dependence(square_sum: int, contributor_count: int) -> bool:
    """Return whether the contributors' squared codes show dependent terms."""
    return _decode_dependence(square_sum, contributor_count) > _MAX_INDEPENDENT_DEPENDENCE


def detect_strong_dependence(square_sum: int, contributor_count: int) -> bool:
    """Return whether they show matrices for which the covariance method's null law fails."""
    return _decode_dependence(square_sum, contributor_count) > _MAX_WEAK_DEPENDENCE


def _decode_dependence(square_sum: int, contributor_count: int) -> float:
    return square_sum / contributor_count / MAX_COARSE_CODE**2 * _MAX_DEPENDENCE
