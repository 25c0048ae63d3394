"""The types and compiler options that all kernels share."""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

from spectrum_watch.recovery.kernel_cache import compile_cached

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint16]
Columns = NDArray[np.float32]
Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Flags = NDArray[np.bool_]

# Reassociation lets LLVM vectorise reductions. NaN and infinity keep their meaning.
_OPTIONS = {"fastmath": {"reassoc", "contract", "nsz", "arcp"}, "error_model": "numpy"}
compile_entry_point = compile_cached(**_OPTIONS)
compile_subroutine = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)
# For code that allocates nothing. Without reference counting, a slice costs no atomic instruction.
compile_leaf = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False, **_OPTIONS)
# A large leaf, which a process of its own compiles for all callers. See `precompilation.py`.
compile_cached_leaf = compile_cached(_nrt=False, **_OPTIONS)
# A leaf that LLVM always inlines. A call passes seven words per array, and vectors in memory.
compile_inline = njit(
    no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False, forceinline=True, **_OPTIONS
)
# Expanded in each caller, so the views that it returns follow that caller's reference counting.
compile_macro = njit(inline="always")


@compile_inline
def invert_norm(energy: float, floor: float) -> float:
    return 1 / math.sqrt(energy) if energy > floor else 0.0
