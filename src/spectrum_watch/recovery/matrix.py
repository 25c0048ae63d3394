"""Validation, normalisation and whitening of one receiver's projection matrix."""

import hashlib
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.errors import InputError
from spectrum_watch.recovery.coherence import compute_sketches
from spectrum_watch.recovery.partners import find_partners
from spectrum_watch.recovery.statistics import Shape

ENTRY_HASH_BYTES = 64
GEOMETRY_HASH_BYTES = 32
_MEAN_BLOCK_SIZE = 16  # Adjacent columns use nearly the same rows if sub-bands overlap.
_MIN_LINK_RATIO = 1e-3  # Above the rounding of float32, which close eigenvalues amplify.

# Relative to the largest eigenvalue of A A^T. Below it, float32 rounding dominates a whitened row.
_MIN_EIGENVALUE_RATIO = 1e-11


@dataclass(frozen=True, slots=True)
class PreparedMatrix:
    """A matrix with unit-norm columns and uncorrelated rows."""

    shape: Shape
    columns: NDArray[np.float32]
    """Shape [N, M]: each channel's column is contiguous."""
    whitening: NDArray[np.float64] | None
    """The [M, M] transform T that turns a measurement y into y T, if the rows were correlated or
    mixed the sub-bands."""
    column_norms: NDArray[np.float64]
    """Each column's norm before normalisation, including the gain of the whitening."""
    row_spread: float
    """M tr(C²) / tr(C)² before whitening, or 0 if the rows were not correlated."""


def compute_fingerprint(matrix: NDArray[np.float32]) -> bytes:
    """Return two similarity hashes that ignore column scale, then N as a little-endian uint16.

    Under 4 M channels the geometry hash is omitted: whitening makes independent matrices alike.
    """
    projection_count, channel_count = matrix.shape
    geometry_hash = _hash_geometry(matrix) if channel_count >= 4 * projection_count else b""
    return _hash_entries(matrix) + geometry_hash + int(channel_count).to_bytes(2, "little")


def _hash_entries(matrix: NDArray[np.float32]) -> bytes:
    """Return a SimHash: matrices with correlation r differ in a share arccos(r) / pi of the bits.

    The entries get fixed pseudo-random signs and are summed in one group per bit. Their means are
    removed, since independent matrices of non-negative entries have those in common.
    """
    columns = _normalize_columns(np.array(matrix.T, np.float64, order="C"))
    columns -= _predict_entries(columns)
    for block in np.array_split(columns, max(len(columns) // _MEAN_BLOCK_SIZE, 1)):
        block -= block.mean(axis=0)
    bit_count = 8 * ENTRY_HASH_BYTES
    entries = np.pad(columns.ravel(), (0, -matrix.size % bit_count))
    random_bytes = hashlib.shake_128(b"matrix fingerprint").digest(len(entries) // 8)
    entries *= np.unpackbits(np.frombuffer(random_bytes, np.uint8)) - 0.5
    return np.packbits(_mix_values(entries.reshape(-1, bit_count).sum(axis=0)) > 0).tobytes()


def _predict_entries(columns: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return each entry's mean over the columns that use the same other rows, such as a sub-band.

    Its own row is left out, or a column with one non-zero entry would predict itself.
    """
    weights = np.abs(columns)
    means = (weights.T @ columns) / weights.sum(axis=0)[:, None]
    np.fill_diagonal(means, 0)
    other_weights = weights.sum(axis=1, keepdims=True) - weights
    return np.asarray(weights @ means / np.maximum(other_weights, 1e-9))


def _hash_geometry(matrix: NDArray[np.float32]) -> bytes:
    """Return a hash of some columns' sketches, which depend only on squared correlations.

    Permuting or rotating the rows, or negating columns, does not change those. Each bit is worth a
    third of a sketch's standard deviation, so a filter that all receivers share has no effect.
    """
    projection_count, channel_count = matrix.shape
    channels = np.arange(GEOMETRY_HASH_BYTES) * channel_count // GEOMETRY_HASH_BYTES
    sketches = compute_sketches(prepare_matrix(matrix).columns, channels)
    step = math.sqrt(2 * channel_count) / projection_count / 3
    return np.packbits(_mix_values(sketches.ravel()) // step % 2 > 0).tobytes()


def _mix_values(values: NDArray[np.floating]) -> NDArray[np.floating]:
    """Return the Hartley transform. In small or sparse matrices, `values` take few levels."""
    spectrum = np.fft.fft(values, norm="ortho")
    return np.asarray(spectrum.real - spectrum.imag)


def prepare_matrix(matrix: NDArray[np.float32], redundancy: float = 1.0) -> PreparedMatrix:
    """Normalise the columns of an [M, N] matrix and whiten its rows if they are correlated.

    `redundancy` is that of partners which follow no rule.
    """
    if matrix.ndim != 2:
        raise InputError(f"a projection matrix must have 2 dimensions, not shape {matrix.shape}")
    shape = Shape(*matrix.shape)
    columns = _normalize_columns(np.array(matrix.T, np.float64, order="C"))
    norms = np.sqrt(np.einsum("mn,mn->n", matrix, matrix, dtype=np.float64))
    covariance = columns.T @ columns
    eigenvalues = np.linalg.eigvalsh(covariance)
    if eigenvalues[0] <= _MIN_EIGENVALUE_RATIO * eigenvalues[-1]:
        raise InputError("the projection matrix has linearly dependent rows")
    spread = shape.projection_count * (eigenvalues**2).sum() / eigenvalues.sum() ** 2
    max_excess = 1.5 * shape.projection_count / shape.channel_count
    whitening = None
    # With partners, there are fewer independent columns. Whitening by so few would amplify noise.
    is_correlated = spread > 1 + max_excess * redundancy and (
        spread > 1 + max_excess * find_partners(columns.astype(np.float32)).redundancy
    )
    if is_correlated:
        eigenvalues, eigenvectors = np.linalg.eigh(covariance)
        # Scores ignore scale. The mean eigenvalue keeps residual levels in the measurement's unit.
        whitening = (eigenvectors * np.sqrt(eigenvalues.mean() / eigenvalues)) @ eigenvectors.T
        columns = columns @ whitening
        norms *= np.linalg.norm(columns, axis=1)
        _normalize_columns(columns)
    if (rotation := _find_sub_band_rotation(columns)) is not None:
        columns, whitening = (
            columns @ rotation,
            rotation if whitening is None else whitening @ rotation,
        )
    return PreparedMatrix(
        shape, columns.astype(np.float32), whitening, norms, spread * is_correlated
    )


def _find_sub_band_rotation(columns: NDArray[np.float64]) -> NDArray[np.float64] | None:
    """Return the rotation that gives each sub-band its own rows, if the rows mix sub-bands.

    Every weighted sum of the columns' outer products keeps the sub-bands' subspaces apart. So each
    eigenvector of one such sum lies in one subspace, and another sum shows which.
    """
    random_bytes = hashlib.shake_128(b"sub-band rotation").digest(4 * len(columns))
    weights = np.frombuffer(random_bytes, "<i2").reshape(2, -1) / 2**15
    first, second = ((columns.T * row) @ columns for row in weights)
    rotation = np.linalg.eigh(first)[1]

    def count_sets(products: NDArray[np.float64]) -> int:
        is_linked = np.abs(products) > _MIN_LINK_RATIO * np.sqrt(np.mean(products**2))
        return int(label_linked_rows(is_linked).max()) + 1

    return (
        rotation if count_sets(second) == 1 < count_sets(rotation.T @ second @ rotation) else None
    )


def label_linked_rows(is_linked: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return each row's connected component in the symmetric graph `is_linked`, from 0."""
    is_linked = is_linked | np.eye(len(is_linked), dtype=np.bool_)
    for _ in range(len(is_linked).bit_length()):
        is_linked = is_linked.astype(np.float32) @ is_linked > 0
    return np.unique(is_linked.argmax(axis=1), return_inverse=True)[1].astype(np.int64)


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
