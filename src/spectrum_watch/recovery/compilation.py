"""Compiles the Numba kernels, or loads them from the on-disk cache."""

import numpy as np

from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.sums import sum_answers


def compile_kernels() -> None:
    """Load every receiver and aggregator kernel. Call it once before forking; it starts no thread.

    Each kernel has one signature, so calling it on any input compiles all that it needs.
    """
    pursuit = LocalPursuit(np.tile(np.eye(8, dtype=np.float32), 2))
    pursuit.answer_query(Query().encoded, np.ones(8, "<f4").tobytes())
    sum_answers(pursuit.shape, b"", [(0, 0, pursuit.answer(b"", 0, b""))])
