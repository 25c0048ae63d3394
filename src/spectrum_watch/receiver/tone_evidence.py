"""The likelihood ratio between a sinusoid of random phase and a fading channel. No I/O.

It needs about half as many frames as the kurtosis for the same false alarm rate.
"""

import math
from functools import cache

import numpy as np
from numpy.typing import NDArray

NOISE_LEVELS = 0.04, 0.08, 0.16, 0.32
"""Standard deviations of the noise, relative to the sinusoid's root mean square."""
SCALES = np.exp(np.linspace(-0.2, 0.2, 21))
"""The sinusoid's root mean square, relative to the sample's."""
_MAGNITUDES = np.linspace(0, 2.5, 501)


@cache
def _compute_log_density(noise_level: float) -> NDArray[np.float64]:
    amplitudes = math.sqrt(2) * np.cos(np.pi * (np.arange(256) + 0.5) / 256)
    kernels = np.exp(-0.5 * ((_MAGNITUDES[:, None] - amplitudes) / noise_level) ** 2)
    return np.asarray(np.log(kernels.mean(axis=1) / (noise_level * math.sqrt(2 * math.pi))))


def compute_tone_evidence(amplitudes: NDArray[np.float64]) -> float:
    """Return the natural logarithm of the ratio, averaged over the levels and scales.

    Gaussian `amplitudes` exceed x with a probability of under about exp(-x).
    """
    count = len(amplitudes)
    magnitudes = np.abs(amplitudes) / np.sqrt(np.mean(amplitudes**2)) / SCALES[:, None]
    log_likelihoods = [
        np.interp(magnitudes, _MAGNITUDES, _compute_log_density(level), right=-np.inf).sum(axis=1)
        - count * np.log(SCALES)
        for level in NOISE_LEVELS
    ]
    mean = np.logaddexp.reduce(log_likelihoods, axis=None) - math.log(np.size(log_likelihoods))
    return float(mean) + count * math.log(2 * math.pi * math.e) / 2
