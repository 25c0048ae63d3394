"""Compiled encoders of an answer's terms and levels. `query.py` defines the codes."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Bytes, compile_inline
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB, LEVEL_OFFSET_DB, MAX_PRECISE_CODE


@compile_inline
def encode_term(cosine: float, max_code: int) -> int:
    """Return the code of the term M * cosine^2."""
    return int(np.int32((abs(cosine) if abs(cosine) < 1 else 1.0) * max_code + 0.5))


@compile_inline
def write_precise_term(cosine: float, output: Bytes) -> None:
    code = encode_term(cosine, MAX_PRECISE_CODE)
    output[0], output[1], output[2] = code & 255, code >> 8 & 255, code >> 16


@compile_inline
def write_level(power: float, is_exact: bool, output: Bytes) -> None:
    code = (10 * math.log10(power) + LEVEL_OFFSET_DB) * LEVEL_CODES_PER_DB
    level = int((code - is_exact) / 2 + 0.5) * 2 + is_exact
    output[0], output[1] = level & 255, level >> 8
