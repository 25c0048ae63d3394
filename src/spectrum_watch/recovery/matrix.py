"""Validation, normalisation and whitening of one receiver's projection matrix."""

import hashlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.statistics import Shape

# Relative to the largest eigenvalue of A A^T. Below it, float32 rounding dominates a whitened row.
_MIN_EIGENVALUE_RATIO = 1e-11


@dataclass(frozen=True, slots=True)
class PreparedMatrix:
    """A matrix for which the null law holds: unit-norm columns and uncorrelated rows."""

    shape: Shape
    columns: NDArray[np.float32]
    """Shape [N, M]: each channel's column is contiguous."""
    whitening: NDArray[np.float64] | None
    """The symmetric [M, M] transform to apply to each measurement, if the rows were correlated."""


def compute_fingerprint(matrix: NDArray[np.float32]) -> bytes:
    """Return a 16-byte hash that is equal for matrices that differ only in column scale.

    It covers the sign pattern. A matrix with only positive entries has none, so there it covers
    the row index of each column's maximum.
    """
    pattern = matrix.argmax(axis=0).astype("<u2") if matrix.min() > 0 else np.packbits(matrix > 0)
    digest = hashlib.sha256(repr(matrix.shape).encode() + pattern.tobytes())
    return digest.digest()[:16]


def prepare_matrix(matrix: NDArray[np.float32]) -> PreparedMatrix:
    """Normalise the columns of an [M, N] matrix and whiten its rows if they are correlated."""
    if matrix.ndim != 2:
        raise InputError(f"a projection matrix must have 2 dimensions, not shape {matrix.shape}")
    shape = Shape(*matrix.shape)
    columns = _normalize_columns(np.array(matrix.T, np.float64, order="C"))
    covariance = columns.T @ columns
    eigenvalues = np.linalg.eigvalsh(covariance)
    if eigenvalues[0] <= _MIN_EIGENVALUE_RATIO * eigenvalues[-1]:
        raise InputError("the projection matrix has linearly dependent rows")
    spread = shape.projection_count * (eigenvalues**2).sum() / eigenvalues.sum() ** 2
    if spread <= 1 + 1.5 * shape.projection_count / shape.channel_count:
        return PreparedMatrix(shape, columns.astype(np.float32), None)
    eigenvalues, eigenvectors = np.linalg.eigh(covariance)
    # Scores ignore scale. The mean eigenvalue keeps residual levels in the measurement's unit.
    whitening = (eigenvectors * np.sqrt(eigenvalues.mean() / eigenvalues)) @ eigenvectors.T
    columns = _normalize_columns(columns @ whitening)
    return PreparedMatrix(shape, columns.astype(np.float32), whitening)


def _normalize_columns(columns: NDArray[np.float64]) -> NDArray[np.float64]:
    """Scale each row of the transposed matrix `columns` to unit norm, in place."""
    norms = np.sqrt(np.einsum("nm,nm->n", columns, columns))
    if not np.isfinite(norms).all():
        channel = np.flatnonzero(~np.isfinite(norms))[0]
        raise InputError(f"column {channel} of the projection matrix has a non-finite entry")
    if not norms.all():
        raise InputError(f"column {norms.argmin()} of the projection matrix is all zero")
    columns *= 1 / norms[:, None]
    return columns
