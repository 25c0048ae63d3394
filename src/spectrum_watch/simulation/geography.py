"""The simulated area: receiver positions, path loss and shadowing.

Positions are coordinates in the unit square, whose side is AREA_SIDE_KM.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from spectrum_watch.cluster.provisioning import Location
from spectrum_watch.simulation.traffic import mix_bits

AREA_SIDE_KM = 300.0
AREA_SIDE_DEGREES = AREA_SIDE_KM / 111.195
REFERENCE_DISTANCE_KM = 150.0
"""An emitter's `snr_db` is its median at this distance."""
MIN_DISTANCE_KM = 1.0
SHADOWING_DB = 8.0


def compute_positions(receiver_ids: Sequence[int]) -> NDArray[np.float64]:
    """Spread receivers evenly over the unit square with the R2 low-discrepancy sequence."""
    return (0.5 + np.outer(receiver_ids, (0.7548776662466927, 0.5698402909980532))) % 1


def create_locations(receiver_ids: range) -> list[Location]:
    """Return the receivers' positions on a square north-east of 0 N, 0 E, in four regions."""
    return [
        (
            round(y * AREA_SIDE_DEGREES, 5),
            round(x * AREA_SIDE_DEGREES, 5),
            f"{'north' if y >= 0.5 else 'south'}-{'east' if x >= 0.5 else 'west'}",
        )
        for x, y in compute_positions(receiver_ids).tolist()
    ]


class Terrain:
    """Log-distance path loss, and log-normal shadowing that is fixed for each pair of sites."""

    def __init__(self, seed: int, receiver_ids: Sequence[int], path_loss_exponent: float) -> None:
        self._path_loss_exponent = path_loss_exponent
        self._positions = compute_positions(receiver_ids)
        self._keys = mix_bits(mix_bits(np.uint64(seed % 2**63)) + np.array(receiver_ids, np.uint64))

    def compute_gains_db(self, emitter_positions: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the gain over the median at REFERENCE_DISTANCE_KM, shape [receivers, emitters]."""
        offsets = self._positions[:, None] - emitter_positions
        distances_km = np.maximum(AREA_SIDE_KM * np.linalg.norm(offsets, axis=-1), MIN_DISTANCE_KM)
        loss_db = 10 * self._path_loss_exponent * np.log10(distances_km / REFERENCE_DISTANCE_KM)
        site_keys = (emitter_positions.sum(axis=1) * 2.0**52).astype(np.uint64)
        bits = mix_bits(self._keys[:, None] + site_keys) >> np.uint64(12)
        return np.asarray(SHADOWING_DB * ndtri((bits + 0.5) / 2.0**52) - loss_db)
