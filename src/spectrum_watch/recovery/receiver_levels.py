"""Each contributor's residual level in one frame, referred to the receiver's input."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class ReceiverLevels(NamedTuple):
    """Parallel arrays, with one element per contributor."""

    ids: NDArray[np.uint16]
    front_ends: NDArray[np.uint16]
    """Codes that change with the matrix or the calibration, and so with the unit of `levels_db`."""
    levels_db: NDArray[np.float64]
    """The power x² in y = A x that equals the residual power per projection, plus calibration."""
    is_exact: NDArray[np.bool_]
    """Whether the fit is exact. The level is then that of `RESIDUAL_ENERGY_FLOOR`."""
