"""What recent frames suggest about the next one. Only the planner uses it."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import chain
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.observations import Priors
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.statistics import Shape

RECENT_FRAME_COUNT = 16
"""How many solved or predicted frames `derive_hints` should get."""
NO_PRIORS = Priors(np.zeros(0), np.zeros(0), 0.0, 0.0)

_WINDOW_FRAME_COUNT = 6
_MIN_CONTESTED_COUNT = 8
"""With this many recent channels outside the base, terms at the full fit do not predict a path."""
_RETURN_ODDS = 0.2
"""That a recurring channel which the newest frame lacks is occupied again at its earlier power."""
_FADING_GAIN = 1.1
"""The mean ratio of noise to residual power, over the ratio of their mean levels in dB."""


class Hints(NamedTuple):
    channels: list[int]
    """Those that recur: the base, and then the others, each with the strongest first."""
    base_size: int
    """How many of them SOMP selects before a long series of close contests, or 0."""
    is_static: bool
    """Every recent frame has the same channels."""
    steady_share: float
    """Of the recent frames' listings, those of channels that all of them have."""
    is_coherent: bool
    may_be_dependent: bool
    """The matrices have dependent terms, or no result shows whether they do."""
    odds: list[float]
    scores: list[float]
    min_score: float
    noise_level_db: float | None

    def derive_priors(self, level_db: float) -> Priors:
        """`level_db` is the residual level with `channels` fitted."""
        if self.noise_level_db is None:
            return NO_PRIORS
        share = _FADING_GAIN * 10 ** (min(self.noise_level_db - level_db, 0) / 10)
        odds, scores = np.array(self.odds, np.float64), np.array(self.scores, np.float64)
        return Priors(odds, scores, min(max(share, 0.01), 1.0), self.min_score)


def create_prediction(members: Floats) -> Occupancy:
    """Return a stand-in for an unsolved frame from `predict_members`. It has no residual level."""
    channels, scores = members.tolist()
    return Occupancy(False, tuple(map(int, channels)), tuple(scores), (), math.nan)


def _add_unconfirmed(item: Occupancy) -> Occupancy:
    """Return `item` with all the channels that SOMP selected."""
    channels, scores = zip(*item.unconfirmed, strict=True)
    return replace(item, channels=item.channels + channels, scores=item.scores + scores)


def derive_hints(shape: Shape, recent: Sequence[Occupancy]) -> Hints:
    """`recent` holds results and predictions, the newest last."""
    recent = [_add_unconfirmed(item) if item.unconfirmed else item for item in recent]
    solved = [item for item in recent if not math.isnan(item.residual_level_db)]
    solved, recent = solved[-_WINDOW_FRAME_COUNT:], recent[-_WINDOW_FRAME_COUNT:]
    counts = Counter(chain.from_iterable([item.channels for item in recent]))
    scores: dict[int, float] = {}
    for item in recent:
        scores.update(zip(item.channels, item.scores, strict=True))
    min_count = min(len(recent), 2)
    channels = [channel for channel, count in counts.items() if count >= min_count]
    channels = sorted(channels, key=scores.__getitem__, reverse=True)[: shape.max_support_size]
    base: set[int] = set()
    if any(len(item.channels) - len(item.base_channels) >= _MIN_CONTESTED_COUNT for item in solved):
        base = set(channels).intersection(solved[-1].base_channels)
        base = base if len(channels) - len(base) >= _MIN_CONTESTED_COUNT else set()
        channels.sort(key=base.__contains__, reverse=True)
    newest = set(recent[-1].channels if recent else ())
    return Hints(
        channels=channels,
        base_size=len(base),
        is_static=len(recent) > 1 and counts.total() == len(counts) * len(recent),
        steady_share=sum(n for n in counts.values() if n == len(recent)) / max(counts.total(), 1),
        is_coherent=bool(solved) and solved[-1].is_coherent,
        may_be_dependent=not solved or solved[-1].has_dependent_terms,
        odds=[counts[channel] / 2 if channel in newest else _RETURN_ODDS for channel in channels],
        scores=[scores[channel] for channel in channels],
        min_score=max(min([min(item.scores) for item in solved if item.scores], default=0.0), 0.0),
        noise_level_db=solved[-1].residual_level_db if solved else None,
    )
