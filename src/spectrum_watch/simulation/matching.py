"""Decides whether saved maps match the centralized reference of their method.

A SOMP map must equal SOMP. A covariance map depends on what each receiver has learned, so it
matches if the band is dense, it lists no idle channel, it lists every channel that the reference
finds well above the map's stated sensitivity, and its level and scores fit its contributors.
"""

from collections.abc import Callable, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.covariance.fusion import compute_threshold_sigma
from spectrum_watch.recovery.covariance.model import MEMORY_PER_PROJECTION
from spectrum_watch.recovery.covariance.reference import (
    CovarianceScores,
    choose_profile,
    score_frames,
)
from spectrum_watch.recovery.reference import Reference
from spectrum_watch.simulation.sources import Signals

COVARIANCE_METHODS = "covariance", "covariance_unresolved"
REQUIRED_SCORE_FACTOR = 1.5
"""On the threshold. It covers the difference between two models with the same sensitivity."""
MIN_SUPPORT_SIGMA = 2.5
"""Without ground truth, a listed channel needs this score from the reference."""
MIN_DENSE_SHARE = 0.9
"""Of 3M/4. The fleet estimates the number of occupied channels that it cannot list."""
MAX_LEVEL_ERROR_DB = 40.0
"""Each answer adds about 1,100 dB to the sum of levels, so this is 4% too many or too few."""
MAX_EQUAL_LEVEL_ERROR_DB = 1.0
"""Within this, the fleet's models are as good as the reference's, and scores are comparable."""
MAX_SCORE_RATIO = 1.3
"""Between the sums of the strong channels' scores, in either direction."""
MAX_HANDOVER_SCORE_RATIO = 2.0
"""Of a handover's sum to the reference's. Up to 1.8 was measured."""
_MAX_GROUP_SIZE = 32


class ListedFrame(NamedTuple):
    """A map that is not `insufficient`."""

    source_index: int
    channels: Sequence[int]
    method: str | None
    residual_level_db: float | None
    scores: Sequence[float]
    iteration_count: int = 0

    @property
    def is_handover(self) -> bool:
        """Whether SOMP had the frame first. Otherwise a covariance map takes one or two queries."""
        return self.iteration_count > 2


class MapMatcher:
    def __init__(
        self, signals: Signals, get_active_channels: Callable[[int], Sequence[int] | None]
    ) -> None:
        self._signals = signals
        self._get_active_channels = get_active_channels
        self.reference = Reference(signals.matrices)

    def flag_matches(
        self, maps: Sequence[ListedFrame], mask: NDArray[np.bool_], *, checks_repetition: bool
    ) -> list[bool]:
        """Compare each map with the reference over the valid measurements of its row of `mask`.

        If `checks_repetition`, one that equals the preceding frame's is invalid.
        """
        get_measurements, flags = self._signals.get_measurements, [False] * len(maps)
        if not maps:
            return flags
        frames = np.array([get_measurements(item.source_index) for item in maps])
        if checks_repetition:
            mask = mask.copy()
            for row, frame, item in zip(mask, frames, maps, strict=True):
                if item.source_index:
                    preceding = get_measurements(item.source_index - 1)
                    row &= (frame.view(np.uint32) != preceding.view(np.uint32)).any(axis=1)
        rows = [row for row, item in enumerate(maps) if item.method not in COVARIANCE_METHODS]
        for row, result in zip(rows, self.reference.run(frames[rows], mask[rows]), strict=True):
            flags[row] = tuple(maps[row].channels) == result.channels
        window_size = MEMORY_PER_PROJECTION * self.reference.shape.projection_count
        others = sorted(set(range(len(maps))).difference(rows), key=lambda row: maps[row][0])
        for _, items in groupby(others, lambda row: 2 * maps[row].source_index // window_size):
            group = list(items)
            end = maps[group[-1]].source_index + 1
            training = np.array(
                [get_measurements(i) for i in range(max(end - window_size, 0), end)]
            )
            listed = np.array([key for row in group for key in maps[row].channels], np.int64)
            profile = np.union1d(choose_profile(self.reference, training), listed)
            for start in range(0, len(group), _MAX_GROUP_SIZE):
                rows = group[start : start + _MAX_GROUP_SIZE]
                scores = score_frames(self.reference, training, frames[rows], mask[rows], profile)
                for position, row in enumerate(rows):
                    flags[row] = self._is_covariance_match(maps[row], scores, position)
        return flags

    def contradicts_truth(self, item: ListedFrame) -> bool:
        """Return whether a covariance map lists an idle channel, or its band is not dense."""
        if (truth := self._get_active_channels(item.source_index)) is None:
            return False
        is_dense = len(truth) >= MIN_DENSE_SHARE * self.reference.shape.max_support_size
        return not (is_dense and set(item.channels) <= set(truth))

    def _is_covariance_match(self, item: ListedFrame, result: CovarianceScores, row: int) -> bool:
        assert item.residual_level_db is not None
        shape, scores, listed = self.reference.shape, result.scores[row], list(item.channels)
        if self._get_active_channels(item.source_index) is None:
            best_scores = np.maximum(scores, result.block_scores[row])
            is_supported = bool((best_scores[listed] >= MIN_SUPPORT_SIGMA).all())
        else:
            is_supported = not self.contradicts_truth(item)
        deficit_db = item.residual_level_db - result.levels_db[row]
        if not is_supported or abs(deficit_db) > MAX_LEVEL_ERROR_DB:
            return False
        threshold = compute_threshold_sigma(shape, int(result.contributor_counts[row]))
        if abs(deficit_db) <= MAX_EQUAL_LEVEL_ERROR_DB:
            # A weaker channel's score can be that of a block's second sum.
            is_strong = scores[listed] >= REQUIRED_SCORE_FACTOR * threshold
            totals = np.sum(item.scores, where=is_strong), scores[listed].sum(where=is_strong)
            # A handover's many steps raise its scores, and its level does not count on them.
            max_ratio = MAX_HANDOVER_SCORE_RATIO if item.is_handover else MAX_SCORE_RATIO
            if totals[0] > max_ratio * totals[1] or totals[1] > MAX_SCORE_RATIO * totals[0]:
                return False
        # A map from young models states a higher level, and so a higher detection limit.
        required_score = REQUIRED_SCORE_FACTOR * threshold * 10 ** (max(deficit_db, 0) / 10)
        return set(np.flatnonzero(scores >= required_score).tolist()) <= set(listed)
