"""Projection matrices of simulated radios."""

from enum import StrEnum

import numpy as np
from numpy.typing import NDArray
from scipy.fft import dct


class MatrixKind(StrEnum):
    GAUSSIAN = "gaussian"
    BERNOULLI = "bernoulli"
    CIRCULANT = "circulant"
    """Consecutive shifts of one ±1 sequence."""
    COSINE = "cosine"
    """Random rows of the cosine transform: a sampler with a non-uniform clock."""
    DEMODULATOR = "demodulator"
    """A ±1 chip sequence in time, followed by integrate-and-dump."""


STRUCTURED_KINDS = (MatrixKind.CIRCULANT, MatrixKind.COSINE, MatrixKind.DEMODULATOR)


def generate_columns(
    kind: MatrixKind, generator: np.random.Generator, projection_count: int, channel_count: int
) -> NDArray[np.float32]:
    """Return a transposed matrix, shape [N, M], with columns of norm about 1."""
    channels, rows = np.ogrid[:channel_count, :projection_count]
    entries: NDArray[np.number]
    match kind:
        case MatrixKind.GAUSSIAN | MatrixKind.BERNOULLI:
            entries = generator.standard_normal((channel_count, projection_count), np.float32)
            if kind == MatrixKind.BERNOULLI:
                entries = np.copysign(np.float32(1), entries)
        case MatrixKind.CIRCULANT:
            entries = generator.choice((-1, 1), channel_count)[(channels + rows) % channel_count]
        case MatrixKind.COSINE:
            times = generator.choice(channel_count, projection_count, replace=False) + 0.5
            entries = 2**0.5 * np.cos(np.pi / channel_count * (channels + 0.5) * times)
        case MatrixKind.DEMODULATOR:
            is_integrated = channels * projection_count // channel_count == rows
            chips = generator.choice((-1, 1), (channel_count, 1)) * is_integrated
            entries = projection_count**0.5 * dct(chips, type=4, axis=0, norm="ortho")
    return np.asarray(entries * np.float32(projection_count**-0.5), np.float32)
