"""A solved frame, and how to read one from the terms along SOMP's path."""

import math
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta

from spectrum_watch.recovery.crowding import Crowding
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.results import describe_members, list_margins
from spectrum_watch.recovery.receiver_levels import (
    ReceiverLevels,
    decode_levels,
    decode_sensitivities,
)
from spectrum_watch.recovery.sensitivity import estimate_detection_limit
from spectrum_watch.recovery.statistics import MIN_STRUCTURED_FRACTION, Shape

_MAX_LIMIT_DB = 3000
"""Beyond every level code, and within what a record can hold."""


class Margin(NamedTuple):
    """How near a channel came to the other decision, as a score."""

    excess: float
    """Over the score that it had to reach; negative if SOMP did not select it."""
    mean: float
    """What one more contributor adds to `excess`."""
    variance: float


@dataclass(frozen=True, slots=True)
class Occupancy:
    """A solved frame. `channels`, `scores` and `supporter_counts` are parallel."""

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
    base_channels: tuple[int, ...] = ()
    """Those that SOMP selects before its order matters. A hint for later frames."""
    margins: tuple[Margin, ...] = ()
    detection_limit_db: Annotated[float, Meta(gt=-_MAX_LIMIT_DB, lt=_MAX_LIMIT_DB)] | None = None
    """See `sensitivity.py`. It and `levels` are None in a hint that is not a verified result.
    A result without one is `saturated`, so that it calls no channel idle."""
    levels: ReceiverLevels | None = field(default=None, compare=False)
    is_covariance: bool = False
    """The covariance method listed the channels."""
    is_unresolved: bool = False
    """Of a covariance map: it lists too few of the occupied channels to call any other idle."""
    allows_covariance: bool = False
    """Whether the matrices suit that method. It is set only in a frame that looks crowded."""
    channel_evidence: bytes = field(default=b"", compare=False, repr=False)
    """The input of `ProfileLearner`, if the frame had a covariance query."""
    is_coherent: bool = False
    """Whether the matrices are. A hint for later frames."""
    has_dependent_terms: bool = False
    """The same for `dependence.py`."""
    unconfirmed: tuple[tuple[int, float], ...] = ()
    """The channels that SOMP selected but the map does not list, and their scores. Also a hint."""

    def estimate_change_probability(self, missing_count: int) -> float:
        """Return the probability that `missing_count` more contributors change `channels`."""
        unchanged = 1.0
        for excess, mean, variance in self.margins if missing_count > 0 else ():
            deviation = (excess + missing_count * mean) / math.sqrt(2 * missing_count * variance)
            unchanged *= math.erfc(deviation if excess < 0 else -deviation) / 2
        return 1 - unchanged


def build_occupancy(
    shape: Shape,
    criterion: Criterion,
    iteration: Iteration,
    rows: Integers,
    crowding: Crowding,
    base_channels: tuple[int, ...],
    is_coherent: bool,
    shares_correlations: bool,
) -> Occupancy:
    """Return the frame whose path visits `rows` of `iteration`'s table.

    `shares_correlations` tells whether the same columns are strongly correlated at many receivers.
    The detection limit then counts only on the receivers that report their worst channels.
    """
    evidence, query, row = iteration.decode_evidence(shape), iteration.query, rows.item(-1)
    table = evidence.table
    details, scores, level_db = describe_members(criterion, table, rows, shape.term_variance)
    is_full, count = len(scores) == shape.max_support_size, criterion.contributor_count
    levels = decode_levels(query, iteration.total.levels, row)
    sensitivities = decode_sensitivities(query, iteration.total.levels, row)
    limit_db = None
    if not (shares_correlations and len(scores)):
        limit_db = estimate_detection_limit(shape, levels, scores, sensitivities)
    elif sensitivities:
        limit_db = estimate_detection_limit(
            shape, levels, scores, sensitivities.assume_deaf_others()
        )
    unconfirmed: tuple[tuple[int, float], ...] = ()
    if sensitivities and sensitivities.is_structured.sum() >= MIN_STRUCTURED_FRACTION * count:
        terms = evidence.state_terms[query.find_sensitivity_state(row)]  # NaN for other channels.
        is_confirmed = np.isin(details[0], table.channels[terms >= criterion.threshold])
        pairs = zip(details[0, ~is_confirmed].tolist(), scores[~is_confirmed].tolist(), strict=True)
        unconfirmed = tuple(pairs)
        details, scores = details[:, is_confirmed], scores[is_confirmed]
    channels, supporter_counts = details.tolist()
    return Occupancy(
        saturated=is_full or crowding.is_saturated or limit_db is None,
        channels=tuple(channels),
        scores=tuple(scores.tolist()),
        supporter_counts=tuple(supporter_counts),
        residual_level_db=level_db,
        crowding_evidence=crowding.evidence,
        base_channels=base_channels,
        margins=tuple(map(Margin._make, list_margins(criterion, table, rows).tolist())),
        detection_limit_db=limit_db,
        levels=levels,
        is_coherent=is_coherent,
        has_dependent_terms=evidence.has_dependent_terms,
        unconfirmed=unconfirmed,
    )
