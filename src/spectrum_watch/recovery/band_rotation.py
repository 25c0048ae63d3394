"""Finds sub-bands that a rotation of the rows hides, whatever their shape and the channels' order.

A column `a` has the energy `aᵀ S a` in the directions that a symmetric matrix `S` weights. If the
columns favour different subspaces, that energy varies more for some `S`, a *contrast*, than chance
allows. The contrasts are the leading eigenvectors of the *moment operator* S -> Σ (aᵀ S a) a aᵀ.
In the basis that makes them diagonal, each sub-band has its own rows.
"""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import Columns, Floats

_LANCZOS_STEP_COUNT = 8
_CHANCE_FACTOR, _CHANCE_OFFSET = 1.35, 2.8
"""They turn the largest eigenvalue of typical independent columns into the most that chance gives.
The offset is divided by the root of M."""
_CONTRAST_COUNT, _POWER_STEP_COUNT, _JACOBI_STEP_COUNT = 12, 10, 30
_DAMPING = 0.02
"""Of the mean squared distance of two rows. Rows of one sub-band have no best angle."""


def find_band_rotation(columns: Columns, redundancy: float, tests_rows: bool) -> Floats | None:
    """Return the rotation of unit `columns` that gives each sub-band its own rows, or None.

    Sub-bands that already have their own rows count only with `tests_rows`.
    """
    channel_count, size = columns.shape
    # The upper edge of the Marchenko-Pastur law, for N outer products.
    chance = 2 * (channel_count**0.5 + (size * (size + 1) / 2 - 1) ** 0.5) ** 2 / size / (size + 2)
    eigenvalue = _estimate_largest_eigenvalue(columns, tests_rows) / math.sqrt(redundancy)
    limit = (eigenvalue - _CHANCE_OFFSET / math.sqrt(size)) / _CHANCE_FACTOR
    if limit <= chance or limit <= _estimate_largest_eigenvalue(randomize_signs(columns), False):
        return None
    return _diagonalize_jointly(_find_contrasts(columns, chance))


def randomize_signs(columns: Columns) -> Columns:
    """Return independent columns with the magnitudes of `columns`. They show what chance gives."""
    return np.copysign(columns, _generate_weights(*columns.shape))


def _generate_weights(row_count: int, length: int) -> NDArray[np.float32]:
    """Return uniform values around 0 that are the same at every receiver and in every release."""
    random_bytes = hashlib.shake_128(b"band rotation").digest(row_count * length)
    return np.frombuffer(random_bytes, np.uint8).reshape(row_count, length) - np.float32(127.5)


def _sum_outer_products(columns: Columns, weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return Σ weight a aᵀ with a trace of 0, since all columns have the same total energy."""
    return np.asarray((columns.T * (weights - weights.mean())) @ columns)


def _estimate_largest_eigenvalue(columns: Columns, includes_diagonal: bool) -> float:
    """Return a lower bound from Lanczos steps on the columns' weights."""
    weights = _generate_weights(1, len(columns))[0]
    basis, images = np.zeros((2, _LANCZOS_STEP_COUNT, len(columns)), np.float32)
    for step in range(_LANCZOS_STEP_COUNT):
        scale = np.linalg.norm(weights)
        for _ in range(2):  # One pass leaves too much of `basis` in float32.
            weights = weights - (basis @ weights) @ basis
        if (norm := np.linalg.norm(weights)) <= 1e-3 * scale:
            break
        basis[step] = weights / norm
        contrast = _sum_outer_products(columns, basis[step])
        if not includes_diagonal:
            np.fill_diagonal(contrast, 0)
        weights = np.vecdot(columns @ contrast, columns)
        images[step] = weights = weights - weights.mean()
    return float(np.linalg.eigvalsh(basis @ images.T)[-1])


def _find_contrasts(columns: Columns, chance: float) -> Floats:
    """Return the leading contrasts, each scaled by its eigenvalue's excess over `chance`."""
    weights = _generate_weights(_CONTRAST_COUNT, len(columns))
    for _ in range(_POWER_STEP_COUNT):
        basis = np.linalg.qr((weights - weights.mean(axis=1, keepdims=True)).T).Q.T
        contrasts = np.array([_sum_outer_products(columns, row) for row in basis])
        weights = np.array([np.vecdot(columns @ item, columns) for item in contrasts])
    eigenvalues, eigenvectors = np.linalg.eigh((basis @ weights.T).astype(np.float64))
    scales = np.maximum(eigenvalues / chance - 1, 0) / np.maximum(eigenvalues, chance) ** 0.5
    return np.tensordot((eigenvectors * scales).T, contrasts, 1)


def _diagonalize_jointly(contrasts: Floats) -> Floats:
    """Return the rotation that makes all `contrasts` most nearly diagonal.

    Each step applies half of the Jacobi angles of all pairs of rows at once.
    """
    rotation, identity = np.linalg.eigh(contrasts.sum(axis=0))[1], np.eye(contrasts.shape[1])
    for _ in range(_JACOBI_STEP_COUNT):
        rotated = rotation.T @ contrasts @ rotation
        diagonals = rotated.diagonal(axis1=1, axis2=2)
        gaps = diagonals[:, None, :] - diagonals[:, :, None]
        distances = (gaps**2).sum(axis=0)
        angles = (rotated * gaps).sum(axis=0) / (distances + _DAMPING * distances.mean() + 1e-30)
        rotation = rotation @ np.linalg.solve(identity - angles / 4, identity + angles / 4)
    return np.asarray(rotation)
