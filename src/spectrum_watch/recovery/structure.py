"""Finds the properties of one receiver's matrix for which the plain term's null law fails.

`kernels/structured.py` corrects the terms for them. A matrix of independent Gaussian or ±1 entries
has none. See "Structured matrices" in docs/algorithm.md.
"""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Columns, Floats, Integers
from spectrum_watch.recovery.kernels.fit import pad_length
from spectrum_watch.recovery.kernels.structured import (
    SCRATCH_ROW_COUNT,
    Structure,
)
from spectrum_watch.recovery.matrix import PreparedMatrix, label_linked_rows
from spectrum_watch.recovery.partners import find_partners, measure_partner_share

_CHANCE_SIGMA = 5.0
"""The significance from which rows count as orthogonal, or as correlated before whitening."""
_MIN_ENTRY = 1e-3
"""A smaller entry of a unit column counts as 0. A transform of the rows leaves such errors."""
_MIN_PROFILE_RATIO = 1.4
"""Of the variance of the rows' correlations in magnitude, to the most that chance gives."""
_CLUSTER_RATIO = 2.0
"""Of the squared distance within which rows are alike, to the most that chance usually gives."""
_MAX_SUB_BAND_FRACTION = 0.75
"""Of the rows. Columns that use more are equalized, but otherwise solved as dense ones."""
_BLOCK_SIZE, _MIN_BLOCK_COUNT = 16, 8
_MIN_BLOCK_CONTRAST = 0.5
"""The variance of a block's row energies, if those have a mean of 1. Half of the rows give 1."""
_MIN_CONCENTRATION_RATIO = 2.0
"""Of the mean sum of a column's fourth powers, to that of Gaussian entries."""


def analyze_structure(matrix: PreparedMatrix) -> Structure:
    columns, size = matrix.columns, matrix.shape.projection_count
    squares, partners = np.square(columns), find_partners(columns)
    rules = partners.rules
    orthogonality = _measure_orthogonality(matrix, squares)
    profiles, bands = _find_disjoint_bands(columns)
    # The rows of a transform have envelopes too, but each receiver's are different.
    is_transform = orthogonality > 0.5 and not matrix.row_spread
    is_disjoint = len(profiles) > 1
    if not (is_disjoint or is_transform):
        found = _find_overlapping_bands(columns, partners.redundancy)
        if not found and len(uneven := _select_uneven_columns(columns, squares)) < len(columns):
            found = _find_overlapping_bands(uneven, partners.redundancy)
        profiles, bands = found or (profiles, bands)
    band_size = float(1 / np.vecdot(profiles, profiles).max())
    concentration = float(np.vecdot(squares, squares).mean())
    if concentration < _MIN_CONCENTRATION_RATIO * 3 / (band_size + 2):
        concentration = 0.0
    if len(profiles) == 1 and not (concentration or len(rules)):
        profiles = profiles[:0]
    weights = _compute_band_weights(bands)
    return Structure(
        orthogonality, profiles, bands, weights, weights @ squares.sum(axis=0), band_size,
        band_size < _MAX_SUB_BAND_FRACTION * size, is_disjoint, concentration,
        rules, measure_partner_share(columns, rules), np.zeros(size, np.int64),
        np.zeros((size * bool(len(profiles)), pad_length(size))),
        np.zeros((SCRATCH_ROW_COUNT + size * bool(len(rules)), pad_length(size))),
    )  # fmt: skip


def _measure_orthogonality(matrix: PreparedMatrix, squares: Columns) -> float:
    """Return 1 if the rows are orthogonal, and 0 if they are as correlated as independent ones."""
    size, channel_count = matrix.shape.projection_count, matrix.shape.channel_count
    if matrix.row_spread:  # A few independent matrices are whitened by chance.
        limit = _compute_mean_square_quantile(size * (size + 1) / 2 - 1, _CHANCE_SIGMA)
        return float((matrix.row_spread - 1) * channel_count / (size - 1) > limit)
    pairs = np.triu_indices(size, 1)
    products = (matrix.columns.T @ matrix.columns)[pairs].astype(np.float64)
    variances = (squares.T @ squares)[pairs].astype(np.float64)  # If the signs are independent.
    if not variances.any():
        return 0.0
    ratio, count = (
        products @ products / variances.sum(),
        variances.sum() ** 2 / (variances @ variances),
    )
    return float(1 - ratio) if ratio < _compute_mean_square_quantile(count, -_CHANCE_SIGMA) else 0.0


def _compute_mean_square_quantile(count: float, sigma: float) -> float:
    """Return a quantile of the mean square of `count` normal values (Wilson-Hilferty)."""
    variance = 2 / (9 * count)
    return (1 - variance + sigma * math.sqrt(variance)) ** 3


def _find_disjoint_bands(columns: Columns) -> tuple[Floats, Integers]:
    """Return the profiles of the sets of rows that share no column, and each row's set.

    Sets of one row belong to a sparse matrix, not to sub-bands.
    """
    size = columns.shape[1]
    is_used = (np.abs(columns) > _MIN_ENTRY).astype(np.float32)
    bands = label_linked_rows(is_used.T @ is_used > 0)
    if 2 * (bands.max() + 1) > size:
        bands[:] = 0
    return _compute_band_weights(bands), bands


def _compute_band_weights(bands: Integers) -> Floats:
    """Return the matrix [band, row] that averages over each band's rows."""
    members = bands == np.arange(bands.max() + 1)[:, None]
    return np.asarray(members / members.sum(axis=1, keepdims=True))


def _select_uneven_columns(columns: Columns, squares: Columns) -> Columns:
    """Return the blocks of adjacent columns that favour some rows far more than most blocks do,
    and as many other columns. A narrow sub-band is lost in a mean over all of them."""
    count, size = len(columns) // _BLOCK_SIZE, columns.shape[1]
    if count < _MIN_BLOCK_COUNT:
        return columns
    energies = squares[: count * _BLOCK_SIZE].reshape(count, _BLOCK_SIZE, size).mean(axis=1)
    contrasts = (size * energies).var(axis=1)
    is_uneven = np.repeat(contrasts > _MIN_BLOCK_CONTRAST + 3 * np.median(contrasts), _BLOCK_SIZE)
    if not is_uneven.any():
        return columns
    others = np.flatnonzero(~is_uneven)
    sample = others[:: max(len(others) // int(is_uneven.sum()), 1)]
    return columns.take(np.concatenate([np.flatnonzero(is_uneven), sample]), axis=0)


def _find_overlapping_bands(columns: Columns, redundancy: float) -> tuple[Floats, Integers] | None:
    """Like `_find_disjoint_bands`, for sub-bands that overlap, or only attenuate other channels.

    A band is then a set of rows that all columns favour alike, and its profile is the mean energy
    of the columns that use it. Return None if the columns favour no rows.
    """
    size, independent_count = columns.shape[1], len(columns) / redundancy
    magnitudes = np.abs(columns)
    magnitudes -= magnitudes.mean(axis=1, keepdims=True)
    magnitudes -= magnitudes.mean(axis=0)
    covariances = (magnitudes.T @ magnitudes).astype(np.float64) / len(columns)
    deviations = np.sqrt(np.maximum(covariances.diagonal(), (1 - 2 / math.pi) / size))
    correlations = covariances / np.outer(deviations, deviations)
    values = correlations[np.triu_indices(size, 1)]
    limit = _MIN_PROFILE_RATIO * _compute_mean_square_quantile(len(values), _CHANCE_SIGMA)
    if independent_count * values.var() <= limit:
        return None
    bands = _cluster_rows(correlations, independent_count)
    squares, weights = np.square(columns), _compute_band_weights(bands)
    products = (squares.T @ squares).astype(np.float64)
    products[np.diag_indices(size)] /= 3  # An entry's fourth moment, over its squared variance.
    profiles = np.ascontiguousarray((weights @ products @ weights.T)[:, bands])
    return profiles / profiles.sum(axis=1, keepdims=True), bands


def _cluster_rows(correlations: Floats, sample_count: float) -> Integers:
    """Label the rows that only chance separates, in the components that exceed chance."""
    size = len(correlations)
    eigenvalues, eigenvectors = np.linalg.eigh(correlations)
    rank = max(int((eigenvalues > 1.1 * (1 + math.sqrt(size / sample_count)) ** 2).sum()), 1)
    # The diagonal of 1 adds to every eigenvalue, but separates no rows.
    points = eigenvectors[:, -rank:] * (eigenvalues[-rank:] - 1)
    max_square = _CLUSTER_RATIO * 2 * _compute_mean_square_quantile(rank, 2) * rank / sample_count
    labels = np.full(size, -1)
    for row in range(size):
        if labels[row] < 0:
            is_near = ((points - points[row]) ** 2).sum(axis=1) <= max_square
            labels[is_near & (labels < 0)] = labels.max() + 1
    return labels if labels.max() else np.arange(size)
