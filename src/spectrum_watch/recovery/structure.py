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
    if len(profiles) == 1 and not is_transform:
        overlapping = _find_profiles(columns, len(columns) / partners.redundancy)
        if len(overlapping):
            profiles, bands = overlapping, bands[:0]
    band_size = float(1 / np.vecdot(profiles, profiles).max())
    concentration = float(np.vecdot(squares, squares).mean())
    if concentration < _MIN_CONCENTRATION_RATIO * 3 / (band_size + 2):
        concentration = 0.0
    if len(profiles) == 1 and not (concentration or len(rules)):
        profiles = profiles[:0]
    return Structure(
        orthogonality, profiles, bands, profiles @ squares.sum(axis=0), band_size, concentration,
        rules, measure_partner_share(columns, rules), np.zeros(size, np.int64),
        np.zeros((size * bool(len(profiles)), pad_length(size))),
        np.zeros((SCRATCH_ROW_COUNT, pad_length(size))),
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
    members = bands == np.arange(bands.max() + 1)[:, None]
    return members / members.sum(axis=1, keepdims=True), bands


def _find_profiles(columns: Columns, independent_count: float) -> Floats:
    """Return one profile per row if the columns favour certain sets of rows, and otherwise none.

    That covers sub-bands that overlap, or whose filters only attenuate the other channels.
    """
    channel_count, size = columns.shape
    magnitudes = np.abs(columns)
    magnitudes -= magnitudes.mean(axis=1, keepdims=True)
    magnitudes -= magnitudes.mean(axis=0)
    covariances = (magnitudes.T @ magnitudes).astype(np.float64) / channel_count
    deviations = np.sqrt(np.maximum(covariances.diagonal(), (1 - 2 / math.pi) / size))
    correlations = covariances / np.outer(deviations, deviations)
    values = correlations[np.triu_indices(size, 1)]
    limit = _MIN_PROFILE_RATIO * _compute_mean_square_quantile(len(values), _CHANCE_SIGMA)
    if independent_count * values.var() <= limit:
        return np.zeros((0, size))
    np.fill_diagonal(correlations, 0)
    weights = correlations.clip(0) ** 2
    np.fill_diagonal(weights, weights.max(axis=1) + 1e-12)
    return np.asarray(weights / weights.sum(axis=1, keepdims=True))
