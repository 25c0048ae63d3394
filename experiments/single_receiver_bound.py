"""The fewest channels that one radio's spur creates under any rule that usually matches SOMP.

python -m experiments.single_receiver_bound

In both worlds one receiver's term is M. In the first that is a spur, and the other receivers hear
noise. In the second it is an emitter next to that receiver, which the others hear weakly, with
fading. The likelihood ratio of the two grows with the sum of the others' terms, so by the
Neyman-Pearson lemma the best rule lists the channel if that sum exceeds a limit. Excluding the
receiver, or withholding the map, also fails to list it. Sums are modelled as gammas.
A rule that also knows earlier frames of a lasting tone adds their sums to the frame's.
"""

import numpy as np
from scipy.optimize import brentq
from scipy.stats import gamma

from spectrum_watch.recovery.statistics import Shape, compute_threshold

SHAPE = Shape(64, 4096)
MEAN_TERMS = np.linspace(1, 4, 3001)


def compute_false_rate(contributor_count: int, mismatch_rate: float) -> float:
    """Return the spur's least rate, if at most `mismatch_rate` of any emitter's maps differ."""
    variance = SHAPE.term_variance
    order, scales = (contributor_count - 1) / variance, variance * MEAN_TERMS
    min_sum = compute_threshold(SHAPE, contributor_count) - SHAPE.projection_count
    unlisted = np.minimum(gamma.cdf(min_sum, order, scale=scales) + mismatch_rate, 1)
    return float(gamma.sf(gamma.ppf(unlisted, order, scale=scales).min(), order, scale=variance))


def compute_lasting_rate(shape: Shape, frame_count: int) -> float:
    """Return the least rate at 20 contributors and a 99% match, after `frame_count` frames."""
    order, scales = 19 / shape.term_variance, shape.term_variance * MEAN_TERMS[:, None]
    min_sum = compute_threshold(shape, 20) - shape.projection_count
    listed = gamma.sf(min_sum, order, scale=scales)
    sums = gamma.isf(listed * (np.arange(100) + 0.5) / 100, order, scale=scales)

    def compute_withheld_rates(limit: float) -> np.ndarray:
        fractions = gamma.cdf(limit - sums, order * frame_count, scale=scales)
        return np.asarray((listed * fractions).mean(axis=1))

    limit = brentq(lambda x: compute_withheld_rates(x).max() - 0.01, 0, 200 * (frame_count + 1))
    return float(listed[0, 0] - compute_withheld_rates(limit)[0])


if __name__ == "__main__":
    for count in (20, 32, 64):
        rates = [
            f"{compute_false_rate(count, rate):.1e} at {1 - rate:.0%}" for rate in (0, 0.01, 0.05)
        ]
        print(f"{count} contributors:", ", ".join(rates))
    for band in (SHAPE, Shape(64, 256)):
        rates = [f"{compute_lasting_rate(band, count):.1e} after {count}" for count in (1, 10, 100)]
        print(f"{band.channel_count} channels:", ", ".join(rates))
