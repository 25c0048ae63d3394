"""Each contributor's residual level in one frame, referred to the receiver's input.

An answer's levels are in the measurement's unit. Its *front end's code* converts them: the upper 12
bits are the offset to add, and the lower 4 are a hash of the first column's sketches.
"""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.matrix import PreparedMatrix
from spectrum_watch.recovery.query import (
    LEVEL_CODES_PER_DB,
    LEVEL_OFFSET_DB,
    LOGARITHMIC_BIT,
    LOSS_UNIT,
    MIN_SENSITIVITY_CODE,
    REPORT_MEMBERS,
    SUB_BAND_BIT,
    Layout,
    Query,
)

_HASH_MASK = 15
"""With these bits cleared, a front end's code has the unit of a level code."""
_ZERO_OFFSET_CODE = 2**15
_SUB_BAND_CHANNEL_COUNT = 64
"""Enough to average out the differences between random columns' norms."""


class ReceiverLevels(NamedTuple):
    """Parallel arrays, with one element per contributor."""

    ids: NDArray[np.uint16]
    front_ends: NDArray[np.uint16]
    """Codes that change with the matrix or the calibration, and so with the unit of `codes`."""
    codes: NDArray[np.int32]
    """The power x² in y = A x that equals the residual power per projection, plus the calibration,
    in dB times `LEVEL_CODES_PER_DB`. It is odd for an exact fit, whose level is only a bound."""


class Sensitivities(NamedTuple):
    """Each contributor's worst channel, parallel to its `ReceiverLevels`."""

    is_structured: NDArray[np.bool_]
    """Where it is not, the other fields mean nothing."""
    has_sub_bands: NDArray[np.bool_]
    is_logarithmic: NDArray[np.bool_]
    """Whether its confirming terms are. See `kernels/structured.py`."""
    losses_db: NDArray[np.int64]
    """The emitter's power, over the part that its term shows."""
    max_terms: NDArray[np.int64]

    @property
    def is_mostly_sub_bands(self) -> bool:
        return bool(2 * self.has_sub_bands.sum() >= len(self.has_sub_bands))

    def assume_deaf_others(self) -> "Sensitivities":
        """Return the reports, with a term of 1 for every receiver that has sent none."""
        max_terms = np.where(self.is_structured, self.max_terms, 1)
        return self._replace(is_structured=np.ones_like(self.is_structured), max_terms=max_terms)


def encode_front_end(
    matrix: PreparedMatrix, sketches: NDArray[np.uint8], calibration_db: float
) -> int:
    """Return the code for the sub-band with the weakest columns, so that it holds for all."""
    gains = matrix.column_norms**2
    sub_bands = np.array_split(gains, max(len(gains) // _SUB_BAND_CHANNEL_COUNT, 1))
    offset_db = calibration_db - 10 * np.log10(min(map(np.mean, sub_bands)))
    code = offset_db * LEVEL_CODES_PER_DB + _ZERO_OFFSET_CODE + (_HASH_MASK + 1) / 2
    digest = zlib.crc32(sketches[0].tobytes())
    return int(np.clip(code, 0, 2**16 - 1)) & ~_HASH_MASK | digest & _HASH_MASK


def decode_levels(query: Query, data: bytes, state_index: int) -> ReceiverLevels:
    """Decode `ScoreSum.levels` for a state of `query` that reports its members."""
    return decode_level_column(data, query.layout, _find_level_column(query, state_index))


def decode_sensitivities(query: Query, data: bytes, state_index: int) -> Sensitivities | None:
    """Decode them from `ScoreSum.levels`, for a state that reports its members.

    Return None if no contributor has reported one.
    """
    if (index := query.find_sensitivity_state(state_index)) is None:
        return None
    rows = np.frombuffer(data, "<u2").reshape(-1, 1 + query.layout.level_count)
    codes = rows[:, _find_level_column(query, index)].astype(np.int64) - MIN_SENSITIVITY_CODE
    if not (is_structured := codes >= 0).any():
        return None
    codes *= is_structured
    return Sensitivities(
        is_structured, codes & SUB_BAND_BIT > 0, codes & LOGARITHMIC_BIT > 0, codes // LOSS_UNIT,
        codes % SUB_BAND_BIT,
    )  # fmt: skip


def _find_level_column(query: Query, state_index: int) -> int:
    return sum(bool(state.reports & REPORT_MEMBERS) for state in query.states[: state_index + 1])


def decode_level_column(data: bytes, layout: Layout, column: int) -> ReceiverLevels:
    """Decode one column of `ScoreSum.levels`. An answer's first level is column 1."""
    rows = np.frombuffer(data, "<u2").reshape(-1, 1 + layout.level_count)
    codes = rows[:, -1].astype(np.int32)
    codes &= ~_HASH_MASK
    codes += rows[:, column]
    codes -= _ZERO_OFFSET_CODE + LEVEL_OFFSET_DB * LEVEL_CODES_PER_DB
    return ReceiverLevels(rows[:, 0], rows[:, -1], codes)
