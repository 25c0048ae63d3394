"""Compare ways in which a receiver can estimate the powers of its covariance model.

    python -m experiments.covariance_variants SCENARIO [--seed 3] [--correlation 0.9]

The traffic of one frame is frozen, and the profile is its channels and 100 idle ones. A sample of
receivers stands for 800. See journal/decisions/fusion/covariance-method.md.
"""

import argparse
from collections.abc import Callable

import numpy as np

from spectrum_watch.recovery.covariance.fusion import compute_threshold_sigma
from spectrum_watch.recovery.kernels.algebra import Floats, Integers
from spectrum_watch.recovery.statistics import Shape, compute_threshold
from spectrum_watch.simulation.geography import Terrain
from spectrum_watch.simulation.scenarios import SCENARIOS, Scenario

SHAPE, FLEET_SIZE, IDLE_COUNT, TEST_FRAME_COUNT = Shape(64, 4096), 800, 100, 16
Estimator = Callable[[Floats, Floats, Floats], Floats]
"""From columns [K, M], second moments and the true powers to powers over the noise."""


def invert_model(columns: Floats, powers: Floats) -> Floats:
    return np.linalg.inv((columns.T * powers) @ columns + np.eye(columns.shape[1]))


def fit_jointly(columns: Floats, moments: Floats, _: Floats) -> Floats:
    """Sparse Bayesian learning: damped coordinate steps of the likelihood, all at once."""
    powers = np.zeros(len(columns))
    for _step in range(30):
        precision = invert_model(columns, powers)
        whitened = columns @ precision
        noise = np.trace(precision @ moments @ precision) / np.trace(precision)
        gains = np.vecdot(whitened, columns)
        ratios = np.vecdot(whitened @ moments, whitened) / gains / noise
        powers = (powers + 0.7 * (ratios - 1) / gains).clip(0, 1e6)
    return powers


def create_capon_estimator(noise_share: float, margin: float = 0.0) -> Estimator:
    """Each power depends only on its own column and the moments."""

    def estimate_powers(columns: Floats, moments: Floats, _: Floats) -> Floats:
        inverse = np.linalg.inv(moments)
        ratios = np.trace(inverse) / len(inverse) / np.vecdot(columns @ inverse, columns)
        return ((ratios - 1 - margin) / noise_share).clip(0, 1e6)

    return estimate_powers


ESTIMATORS: dict[str, Estimator] = {
    "none": lambda columns, moments, powers: 0 * powers,
    "true powers": lambda columns, moments, powers: powers.clip(0, 1e6),
    "joint": fit_jointly,
    "Capon, noise share 0.2": create_capon_estimator(0.2),
    "Capon, noise share 4": create_capon_estimator(4, 0.3),
    "Capon (chosen)": create_capon_estimator(1, 0.3),
}
NEIGHBOUR_RATIOS = 1.15, 1.3, 1.6, 2.5


def compute_neighbour_ratios(channels: Integers, columns: Floats, moments: Floats) -> Floats:
    """Return each channel's mean Capon ratio over the three channels on each side of it."""
    inverse, ratios = np.linalg.inv(moments), np.ones(SHAPE.channel_count)
    ratios[channels] = np.trace(inverse) / len(inverse) / np.vecdot(columns @ inverse, columns)
    return np.convolve(ratios, np.array([1, 1, 1, 0, 1, 1, 1]) / 6, "same")[channels]


def compute_terms(columns: Floats, powers: Floats, frames: Floats) -> Floats:
    precision = invert_model(columns, powers)
    whitened, residuals = columns @ precision, frames @ precision
    products = residuals @ columns.T / (1 - powers * np.vecdot(whitened, columns))
    weights = powers * products
    energies = weights * (2 * residuals @ whitened.T + weights * np.vecdot(whitened, whitened))
    energies += np.vecdot(residuals, residuals)[:, None]
    return np.asarray(len(precision) * np.minimum(products**2 / energies, 0.5))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--correlation", type=float, default=0.0, help="of fading between frames")
    parser.add_argument("--receiver-count", type=int, default=200)
    parser.add_argument("--training-count", type=int, default=256)
    options = parser.parse_args()
    generator, count = np.random.default_rng(options.seed), options.receiver_count
    emitters = Scenario(options.scenario, options.seed).create_traffic().get_emitters(0)
    levels_db = np.tile(emitters.snr_db, (count, 1))
    if exponent := SCENARIOS[options.scenario].path_loss_exponent:
        terrain = Terrain(options.seed, range(count), exponent)
        levels_db += terrain.compute_gains_db(emitters.positions)
    sums = dict.fromkeys(ESTIMATORS, np.zeros(1))
    selections = []
    for row in levels_db:
        powers = np.pad(10 ** (row / 10), (0, IDLE_COUNT))
        columns = generator.standard_normal((len(powers), SHAPE.projection_count))
        columns /= np.linalg.norm(columns, axis=1, keepdims=True)
        fading = generator.standard_normal((options.training_count + TEST_FRAME_COUNT, len(powers)))
        for frame in range(1, len(fading)):
            fading[frame] *= (1 - options.correlation**2) ** 0.5
            fading[frame] += options.correlation * fading[frame - 1]
        frames = fading * powers**0.5 @ columns
        frames += generator.standard_normal(frames.shape)
        training, test = np.split(frames, [options.training_count])
        moments = training.T @ training / len(training)
        moments += 1e-9 * np.trace(moments) / len(moments) * np.eye(len(moments))
        for name, estimate in ESTIMATORS.items():
            estimated = estimate(columns, moments, powers)
            terms = compute_terms(columns, estimated, test)
            sums[name] = sums[name] + terms
        ratios = compute_neighbour_ratios(emitters.channels, columns[:-IDLE_COUNT], moments)
        selections.append((ratios, terms[:, :-IDLE_COUNT]))
    is_near = abs(emitters.snr_db - np.median(emitters.snr_db)) <= 10
    threshold = compute_threshold_sigma(SHAPE, FLEET_SIZE)
    print("| Powers | Listed within 10 dB of the median | Their median score | Idle score |")
    for name, total in sums.items():
        scores = (total / count - 1) * (FLEET_SIZE / SHAPE.term_variance) ** 0.5
        near, idle = scores[:, :-IDLE_COUNT][:, is_near], scores[:, -IDLE_COUNT:]
        recall = np.mean(near >= threshold)
        print(f"| {name} | {recall:.1%} | {np.median(near):.1f} | {idle.mean():+.2f} |")
    # A second sum, over the receivers that hear a channel's neighbours, also has the null law.
    all_ratios, all_terms = map(np.array, zip(*selections, strict=True))
    for min_ratio in NEIGHBOUR_RATIOS:
        weights = (all_ratios > min_ratio) * (FLEET_SIZE / count)
        limits = [compute_threshold(SHAPE, max(round(size), 1)) for size in weights.sum(axis=0)]
        is_listed = np.einsum("lk,lfk->fk", weights, all_terms) >= limits
        recall = np.mean(is_listed[:, is_near] | (near >= threshold))
        print(f"| Also a sum where neighbours exceed {min_ratio} | {recall:.1%} | | |")


if __name__ == "__main__":
    main()
