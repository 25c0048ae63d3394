"""How many maps would differ from SOMP if channels that rest on one receiver were removed.

python -m experiments.single_receiver_filter

The filter knows every receiver's term, which a coordinator does not. It removes a channel if one
term exceeds 0.9 M and an idle channel would reach the other terms' sum with a probability over
1e-6. A weaker filter would let one radio's spur through more often than that.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.stats import gamma

from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.scenarios import RadioArray, Scenario

FRAME_COUNT, FRAME_STRIDE = 300, 211


def compute_last_terms(
    columns: NDArray[np.float32], frame: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return each receiver's term for the last of `columns[L, M, k]`, with the others fitted."""
    basis = np.linalg.qr(columns[:, :, :-1])[0]
    residuals = frame - (basis @ (basis.mT @ frame[..., None]))[..., 0]
    last = columns[:, :, -1]
    energies = np.vecdot(last, last) * np.vecdot(residuals, residuals)
    return np.asarray(frame.shape[1] * np.vecdot(last, residuals) ** 2 / energies)


def measure_changed_share(name: str, receiver_count: int) -> float:
    radios = RadioArray(Scenario(name, seed=1), range(receiver_count))
    frames = np.array([radios.generate_measurements(i * FRAME_STRIDE) for i in range(FRAME_COUNT)])
    reference, changed_count = Reference(radios.matrices), 0
    variance, max_term = reference.shape.term_variance, reference.shape.projection_count
    min_sum = gamma.isf(1e-6, (receiver_count - 1) / variance, scale=variance)
    for frame, result in zip(frames, reference.run(frames), strict=True):
        orders = (np.roll(result.channels, shift) for shift in range(len(result.channels)))
        rows = (compute_last_terms(radios.matrices[:, :, order], frame) for order in orders)
        changed_count += any(
            terms.max() > 0.9 * max_term and terms.sum() - terms.max() < min_sum for terms in rows
        )
    return changed_count / FRAME_COUNT


if __name__ == "__main__":
    for scenario_name in ("path-loss", "co-sited", "near-far"):
        for count in (32, 64):
            print(scenario_name, count, f"{measure_changed_share(scenario_name, count):.1%}")
