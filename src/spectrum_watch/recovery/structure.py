"""Finds the properties of one receiver's matrix for which the plain term's null law fails.

`kernels/structured.py` corrects the terms for them. A matrix of independent Gaussian or ±1 entries
has none. See "Structured matrices" in docs/algorithm.md.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.band_rotation import find_band_rotation
from spectrum_watch.recovery.contiguous_bands import detect_rotated_bands, find_row_bands
from spectrum_watch.recovery.kernels.algebra import Columns, Floats, Integers
from spectrum_watch.recovery.kernels.fit import pad_length
from spectrum_watch.recovery.kernels.structured import (
    SCRATCH_ROW_COUNT,
    Structure,
)
from spectrum_watch.recovery.matrix import PreparedMatrix, label_linked_rows, prepare_matrix
from spectrum_watch.recovery.pairs import Pairs, add_partners, find_irregular_pairs
from spectrum_watch.recovery.partners import (
    find_partners,
    measure_partner_share,
    tabulate_partners,
)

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
_MIN_SHIFT_CORRELATION, _MIN_TOEPLITZ_CORRELATION = 0.7, 0.85
_MAX_REDUNDANCY = 4.0
"""Rows that are more correlated than such partners explain are whitened in any case."""
_MIN_CONCENTRATION_RATIO = 2.0
"""Of the mean sum of a column's fourth powers, to that of Gaussian entries."""
_PAIR_DEFECT = (
    "the projection matrix has many strongly correlated columns in no regular order, such as "
    "{first} and {second}, and {size} rows are too few to find them all, so maps could list idle "
    "channels; order the columns by frequency, or use more projections"
)
_BAND_DEFECT = (
    "adjacent columns of the projection matrix favour the same directions, but these sub-bands "
    "have no rows of their own and cannot be separated, so maps could list idle channels; send "
    "the matrix and the measurements without mixing the sub-bands' rows"
)


class MatrixAnalysis(NamedTuple):
    matrix: PreparedMatrix
    structure: Structure
    defect: str | None = None
    """Describes a structure that is significant, but too uncertain to correct the terms for."""


class _Bands(NamedTuple):
    profiles: Floats
    labels: Integers
    is_disjoint: bool = False


def analyze_matrix(matrix: NDArray[np.float32], skips_search: bool = False) -> MatrixAnalysis:
    """Prepare an [M, N] matrix, and find its structure.

    The search for weak or rotated sub-bands and for irregular partners is slow. With
    `skips_search`, the result is the same only if the matrix has no structure and no defect.
    """
    prepared = prepare_matrix(matrix)
    # Irregular partners make the rows seem correlated, and whitening would distort those pairs.
    if prepared.row_spread and not skips_search:
        unwhitened = prepare_matrix(matrix, _MAX_REDUNDANCY)
        if not unwhitened.row_spread:
            analysis, pairs = _analyze_prepared(unwhitened, skips_search)
            if pairs and not prepare_matrix(matrix, pairs.redundancy).row_spread:
                return analysis
    return _analyze_prepared(prepared, skips_search)[0]


def _analyze_prepared(
    matrix: PreparedMatrix, skips_search: bool
) -> tuple[MatrixAnalysis, Pairs | None]:
    columns, channels = matrix.columns, np.arange(matrix.shape.channel_count)
    regular = find_partners(columns)
    partners, redundancy = tabulate_partners(regular.rules, len(channels)), regular.redundancy
    share = measure_partner_share(columns, partners, channels)
    orthogonality = _measure_orthogonality(matrix, np.square(columns))
    # The rows of a transform have envelopes too, but each receiver's are different.
    is_transform = orthogonality > 0.5 and not matrix.row_spread
    bands = _find_bands(columns, redundancy, is_transform)
    # Entries of ±1 favour no row, and were not rotated.
    searches_bands = not skips_search and np.ptp(np.abs(columns)) > _MIN_ENTRY
    if searches_bands:
        matrix, bands = _find_rotated_bands(matrix, bands, redundancy, is_transform)
        columns = matrix.columns
    compares_blocks = searches_bands and not (
        is_transform or _is_circulant(columns) or _is_toeplitz(columns)
    )
    if compares_blocks and not bands.is_disjoint:
        labels = find_row_bands(columns, redundancy)
        if labels is not None and labels.max() > bands.labels.max():
            bands = _measure_profiles(columns, labels)
    structure, pairs = _create_structure(columns, orthogonality, bands, partners, share), None
    # Sparse columns are often equal by chance, and every term of theirs is confirmed.
    if not (skips_search or structure.concentration):
        pairs = find_irregular_pairs(
            columns, partners, structure.band_size, is_transform, matrix.row_spread > 0
        )
    if pairs:
        partners, redundancy = add_partners(partners, pairs), redundancy + pairs.redundancy - 1
        share = min(share, measure_partner_share(columns, partners, pairs.certain_channels))
        structure = _create_structure(columns, orthogonality, bands, partners, share)
    defect = None
    if pairs and not pairs.is_complete:
        first, second = pairs.channels[0]
        defect = _PAIR_DEFECT.format(first=first, second=second, size=columns.shape[1])
    elif compares_blocks and detect_rotated_bands(columns, redundancy):
        defect = _BAND_DEFECT
    return MatrixAnalysis(matrix, structure, defect), pairs


def _find_bands(columns: Columns, redundancy: float, is_transform: bool) -> _Bands:
    profiles, labels = _find_disjoint_bands(columns)
    if len(profiles) > 1 or is_transform:
        return _Bands(profiles, labels, len(profiles) > 1)
    found = _find_overlapping_bands(columns, redundancy)
    if not found and len(uneven := _select_uneven_columns(columns)) < len(columns):
        found = _find_overlapping_bands(uneven, redundancy)
    return found or _Bands(profiles, labels)


def _find_rotated_bands(
    matrix: PreparedMatrix, bands: _Bands, redundancy: float, is_transform: bool
) -> tuple[PreparedMatrix, _Bands]:
    """Return `matrix` and `bands`, or better ones if a rotation of the rows shows sub-bands."""
    tests_rows = is_transform and not bands.is_disjoint
    if (rotation := find_band_rotation(matrix.columns, redundancy, tests_rows)) is not None:
        columns = (matrix.columns @ rotation).astype(np.float32)
        if len((found := _find_bands(columns, redundancy, is_transform=False)).profiles) > 1:
            whitening = rotation if matrix.whitening is None else matrix.whitening @ rotation
            return replace(matrix, columns=columns, whitening=whitening), found
    return matrix, bands


def _is_circulant(columns: Columns) -> bool:
    """Return whether the rows are shifts of one sequence. The blocks of such a matrix differ, but
    in another way at each receiver, like those of a transform."""
    rows = columns.T[:8] - columns.T[:8].mean(axis=1, keepdims=True)
    spectra = np.fft.rfft(rows / np.linalg.norm(rows, axis=1, keepdims=True).clip(_MIN_ENTRY))
    correlations = np.fft.irfft(spectra[1:] * spectra[:-1].conj(), len(columns))
    return bool(np.median(correlations[:, 1:].max(axis=1)) > _MIN_SHIFT_CORRELATION)


def _is_toeplitz(columns: Columns) -> bool:
    """Return whether the correlation of the columns n and m is nearly f(n - m) + g(n + m). That
    holds for shifts of one sequence and for sinusoids, however the rows are mixed."""
    sums, middles, lag = columns[:-2] + columns[2:], columns[1:-1], len(columns) // 3
    first, second = np.vecdot(sums[lag:], middles[:-lag]), np.vecdot(middles[lag:], sums[:-lag])
    return bool(2 * first @ second > _MIN_TOEPLITZ_CORRELATION * (first @ first + second @ second))


def _create_structure(
    columns: Columns, orthogonality: float, found: _Bands, partners: Integers, partner_share: float
) -> Structure:
    size, squares, (profiles, bands, is_disjoint) = columns.shape[1], np.square(columns), found
    band_size = float(1 / np.vecdot(profiles, profiles).max())
    concentration = float(np.vecdot(squares, squares).mean())
    if concentration < _MIN_CONCENTRATION_RATIO * 3 / (band_size + 2):
        concentration = 0.0
    if len(profiles) == 1 and not (concentration or len(partners)):
        profiles = profiles[:0]
    weights = _compute_band_weights(bands)
    return Structure(
        orthogonality, profiles, bands, weights, weights @ squares.sum(axis=0), band_size,
        band_size < _MAX_SUB_BAND_FRACTION * size, is_disjoint, concentration,
        partners, partner_share, np.zeros(size, np.int64),
        np.zeros((size * bool(len(profiles)), pad_length(size))),
        np.zeros((SCRATCH_ROW_COUNT + size * bool(len(partners)), pad_length(size))),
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


def _select_uneven_columns(columns: Columns) -> Columns:
    """Return the blocks of adjacent columns that favour some rows far more than most blocks do,
    and as many other columns. A narrow sub-band is lost in a mean over all of them."""
    count, size = len(columns) // _BLOCK_SIZE, columns.shape[1]
    if count < _MIN_BLOCK_COUNT:
        return columns
    squares = np.square(columns[: count * _BLOCK_SIZE])
    energies = squares.reshape(count, _BLOCK_SIZE, size).mean(axis=1)
    contrasts = (size * energies).var(axis=1)
    is_uneven = np.repeat(contrasts > _MIN_BLOCK_CONTRAST + 3 * np.median(contrasts), _BLOCK_SIZE)
    if not is_uneven.any():
        return columns
    others = np.flatnonzero(~is_uneven)
    sample = others[:: max(len(others) // int(is_uneven.sum()), 1)]
    return columns.take(np.concatenate([np.flatnonzero(is_uneven), sample]), axis=0)


def _find_overlapping_bands(columns: Columns, redundancy: float) -> _Bands | None:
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
    return _measure_profiles(columns, _cluster_rows(correlations, independent_count))


def _measure_profiles(columns: Columns, bands: Integers) -> _Bands:
    size = columns.shape[1]
    squares, weights = np.square(columns), _compute_band_weights(bands)
    products = (squares.T @ squares).astype(np.float64)
    products[np.diag_indices(size)] /= 3  # An entry's fourth moment, over its squared variance.
    profiles = np.ascontiguousarray((weights @ products @ weights.T)[:, bands])
    return _Bands(profiles / profiles.sum(axis=1, keepdims=True), bands)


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
