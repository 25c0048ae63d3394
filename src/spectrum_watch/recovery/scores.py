"""Exact scores decoded from one iteration's total, and the replay of SOMP through its states.

Scores are held as mean terms (score / L), so an idle channel is near 1 for any contributor count.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from spectrum_watch.recovery.query import (
    LEVEL_CODES_PER_DB,
    LEVEL_OFFSET_DB,
    MAX_COARSE_CODE,
    MAX_PRECISE_CODE,
    Query,
)
from spectrum_watch.recovery.statistics import Shape, compute_threshold

if TYPE_CHECKING:
    from spectrum_watch.recovery.sums import ScoreSum

_HIDING_SHARE = 0.15  # Of the threshold's excess over an idle channel.


@dataclass(frozen=True, slots=True)
class Occupancy:
    """A solved frame. The tuples are parallel."""

    saturated: bool
    """The listed channels are occupied, and there are more than SOMP can resolve."""
    channels: tuple[int, ...]
    """Ascending."""
    scores: tuple[float, ...]
    """Leave-one-out scores, in standard deviations above an idle channel."""
    supporter_counts: tuple[int, ...]
    """The number of equal contributions that would give each score its mean and spread."""
    residual_level_db: float
    """The contributors' mean residual power per projection, in dB of the measurement's unit."""
    crowding_evidence: float = 0.0
    """This frame's input to `crowding.CrowdingMonitor`."""


@dataclass(frozen=True, slots=True)
class Replay:
    """The SOMP steps that follow the base, as far as the query's states reach."""

    steps: list[tuple[int, float]]
    """Each selected channel, and its mean term when it was selected."""
    remaining: dict[int, float]
    """The unselected draft channels' mean terms at the last state that was reached."""
    is_complete: bool
    """SOMP stopped. Otherwise it reached a state that the query did not include."""


class Scores:
    """The mean terms of one query's channels, and the scales on which to compare them."""

    def __init__(self, shape: Shape, query: Query, total: ScoreSum) -> None:
        self.shape = shape
        self.query = query
        self.contributors = total.contributors
        self.contributor_count = count = total.contributors.bit_count()
        self.threshold = compute_threshold(shape, count) / count
        self.sigma = math.sqrt(shape.term_variance / count)
        self.fitted = frozenset(query.channels[: query.fitted_count])
        listed_count = len(query.channels)
        unit = shape.projection_count / MAX_COARSE_CODE**2
        moments = total.moments[: 1 + 2 * listed_count] * (unit / count)
        self._level_db = int(total.moments[0]) / count / LEVEL_CODES_PER_DB - LEVEL_OFFSET_DB
        self._precise_sums = total.moments[1 + 2 * listed_count :]
        terms = moments[1 : 1 + listed_count].tolist()
        squares = (moments[1 + listed_count :] * unit).tolist()
        self.terms: dict[int, float] = dict(zip(query.channels, terms, strict=True))
        """At the fitted state; leave-one-out for a fitted channel."""
        self.mean_squares: dict[int, float] = dict(zip(query.channels, squares, strict=True))

    def get_rounding_error(self, term: float) -> float:
        """Return the standard deviation that the 8-bit codes add to a mean term."""
        variance = term * self.shape.projection_count / (3 * self.contributor_count)
        return math.sqrt(variance) / MAX_COARSE_CODE

    def get_drift(self, term: float, fitted_count: int) -> float:
        """Return the standard deviation by which fitting a channel like it moves a mean term."""
        dimension = self.shape.projection_count - fitted_count
        return 2 * term / math.sqrt(self.contributor_count * dimension)

    def get_masking(self, channel: int) -> float:
        """Return how much an unfitted emitter at the same receivers would lower a mean term.

        It grows with the second moment beyond that of a channel which all receivers hear equally.
        """
        concentration = self.mean_squares.get(channel, 0) - 3 * self.terms.get(channel, 0) ** 2
        return max(concentration, 0) / (self.shape.projection_count - len(self.fitted))

    def can_hide_others(self, channels: Iterable[int]) -> bool:
        """Return whether `channels`, while unfitted, can make an occupied channel look idle.

        A strong local emitter hides others at its few receivers, which no mean term shows.
        """
        return sum(map(self.get_masking, channels)) > _HIDING_SHARE * (self.threshold - 1)

    def replay_somp(self) -> Replay:
        """Follow SOMP's choices among the draft, starting from the base."""
        query = self.query
        draft = query.channels[query.base_count : query.base_count + query.draft_count]
        offsets = {0: 0}  # By state, as a bitmap of draft indices.
        path = [0]
        offset = len(draft)
        for depth, index in query.pushes:
            path[depth + 1 :] = [path[depth] | 1 << index]
            offsets[path[-1]] = offset
            offset += len(draft) - depth - 1

        unit = self.shape.projection_count / MAX_PRECISE_CODE**2 / self.contributor_count
        steps: list[tuple[int, float]] = []
        remaining: dict[int, float] = {}
        outside = list(draft)
        state = 0
        while outside and query.base_count + len(steps) < self.shape.max_support_size:
            if state not in offsets:
                return Replay(steps, remaining, is_complete=False)
            terms = self._precise_sums[offsets[state] : offsets[state] + len(outside)] * unit
            remaining = dict(zip(outside, terms.tolist(), strict=True))
            best = max(sorted(outside), key=remaining.__getitem__)
            if remaining[best] < self.threshold:
                break
            steps.append((best, remaining.pop(best)))
            outside.remove(best)
            state |= 1 << draft.index(best)
        return Replay(steps, remaining, is_complete=True)

    def build_occupancy(
        self, support: Collection[int], is_crowded: bool, crowding_evidence: float
    ) -> Occupancy:
        channels = tuple(sorted(support))
        return Occupancy(
            saturated=is_crowded or len(channels) == self.shape.max_support_size,
            channels=channels,
            scores=tuple([(self.terms[channel] - 1) / self.sigma for channel in channels]),
            supporter_counts=tuple(map(self._count_supporters, channels)),
            residual_level_db=self._level_db,
            crowding_evidence=crowding_evidence,
        )

    def _count_supporters(self, channel: int) -> int:
        """Return (sum of (t - 1))^2 / (sum of (t - 1)^2 - L v), clipped to 1..L."""
        excess = self.terms[channel] - 1
        spread = self.mean_squares[channel] - 2 * excess - 1 - self.shape.term_variance
        share = excess * excess / spread if spread > excess * excess else 1.0
        return max(1, round(share * self.contributor_count))
