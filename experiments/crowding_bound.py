"""The most powerful single-frame test for `crowded`, given every channel's exact score.

python -m experiments.crowding_bound

The likelihood ratio knows the emitter count and that the powers are equal, so by the Neyman-Pearson
lemma no test on one frame's scores flags more frames at the same false alarm rate. The null is
noise in every channel, which has the same mean score. Scores are modelled as independent gammas.
"""

import numpy as np
from scipy.stats import gamma

from spectrum_watch.recovery.statistics import Shape

SHAPE = Shape(64, 4096)
EMITTER_COUNT = 150
FRAME_COUNT = 10_000
FALSE_ALARM_RATES = (1e-9, 1e-6)


def sample_log_ratios(contributor_count: int) -> np.ndarray:
    """Return the log likelihood ratios of simulated crowded frames, descending."""
    generator = np.random.default_rng(0)
    order = contributor_count / SHAPE.term_variance
    share = EMITTER_COUNT / SHAPE.channel_count
    excess = SHAPE.projection_count / EMITTER_COUNT
    ratios = []
    for _ in range(FRAME_COUNT):
        is_active = generator.random(SHAPE.channel_count) < share
        scores = generator.gamma(order, 1 + excess * is_active)
        idle, active, null = (gamma.pdf(scores, order, scale=1 + k * excess) for k in (0, 1, share))
        ratios.append(np.log(((1 - share) * idle + share * active) / null).sum())
    return np.sort(ratios)[::-1]


if __name__ == "__main__":
    for contributor_count in (20, 32, 48, 64):
        # Importance sampling: a crowded frame has exp(-ratio) times its probability under the null.
        false_alarms = np.cumsum(np.exp(-sample_log_ratios(contributor_count))) / FRAME_COUNT
        powers = [f"{np.mean(false_alarms <= rate):.1%} at {rate}" for rate in FALSE_ALARM_RATES]
        print(f"{contributor_count} contributors: flags", ", ".join(powers))
