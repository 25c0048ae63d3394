"""Votes-only fusion in the style of DJ-OMP, which lost (journal/decisions/fusion/fusion-rule.md).

    python -m experiments.votes_only --frame-count 96 [SCENARIO ...]

Each iteration, every receiver votes for its best channel and the plurality joins the support. The
published stopping rule (no channel has two votes) never fires with 800 voters, so this one stops
at the binomial quantile for the reference's false alarm rate. It cannot detect saturation.
"""

from functools import partial

import numpy as np
from numpy.typing import NDArray
from scipy.stats import binom

from benchmarks.fusion import Solution, Solver, run_benchmark
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.statistics import FALSE_ALARM_RATE

VOTE_SIZE = 2


def solve_by_votes(matrices: NDArray[np.float32], frames: NDArray[np.float32]) -> list[Solution]:
    """Solve `frames[F, L, M]` together. `matrices[L, M, N]` has unit-norm columns."""
    _, projection_count, channel_count = matrices.shape
    valid = (np.isfinite(frames).all(axis=2) & frames.any(axis=2)).T
    minimum_votes = binom.isf(FALSE_ALARM_RATE / channel_count, valid.sum(0), 1 / channel_count)
    residuals = np.where(valid[..., None], frames.swapaxes(0, 1), 0)
    supports: list[list[int]] = [[] for _ in frames]
    running = np.ones(len(frames), bool)
    basis: list[NDArray[np.float32]] = []
    while len(basis) < 3 * projection_count // 4:
        votes = np.zeros((len(frames), channel_count), int)
        for matrix, residual, has_vote in zip(matrices, residuals, valid, strict=True):
            votes[np.arange(len(frames)), np.abs(residual @ matrix).argmax(axis=1)] += has_vote
        winners = votes.argmax(axis=1)
        running &= votes.max(axis=1) > minimum_votes
        if not running.any():
            break
        for frame in np.flatnonzero(running):
            supports[frame].append(int(winners[frame]))
        columns = matrices[:, :, winners].mT
        for vector in basis:
            columns = columns - vector * np.vecdot(vector, columns)[..., None]
        basis.append(columns / np.maximum(np.linalg.norm(columns, axis=2, keepdims=True), 1e-6))
        residuals -= basis[-1] * np.vecdot(basis[-1], residuals)[..., None]
    return [
        Solution(Occupancy(False, tuple(sorted(support)), (), (), 0), count, VOTE_SIZE * count)
        for support in supports
        for count in [len(support) + 1]
    ]


def create_solvers(matrices: NDArray[np.float32], _: object) -> dict[str, Solver]:
    return {"": partial(solve_by_votes, matrices / np.linalg.norm(matrices, axis=1, keepdims=True))}


if __name__ == "__main__":
    run_benchmark(__doc__, create_solvers)
