"""A solved frame, and how to read one from the terms along SOMP's path."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.statistics import Shape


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
    is_verified: bool = True
    """False if the frame ended at an iteration limit, so that SOMP may list other channels."""
    base_channels: tuple[int, ...] = ()
    """Those that SOMP selects before its order matters. A hint for later frames."""
    margins: tuple[Margin, ...] = ()

    def estimate_change_probability(self, missing_count: int) -> float:
        """Return the probability that `missing_count` more contributors change `channels`."""
        unchanged = 1.0
        for excess, mean, variance in self.margins if missing_count > 0 else ():
            deviation = (excess + missing_count * mean) / math.sqrt(2 * missing_count * variance)
            unchanged *= math.erfc(deviation if excess < 0 else -deviation) / 2
        return 1 - unchanged


def build_occupancy(
    shape: Shape, criterion: Criterion, table: TermTable, rows: Integers, is_verified: bool
) -> Occupancy:
    """Return the frame whose path visits `rows` of `table`. It does not test for crowding."""
    count, last = criterion.contributor_count, rows[-1]
    columns = table.members[last].nonzero()[0]
    columns = columns[table.channels[columns].argsort()]
    excesses = table.terms[last, columns] - 1
    # (sum of (t - 1))^2 / (sum of (t - 1)^2 - L v), clipped to 1..L.
    squares = excesses * excesses + 1e-30
    spreads = table.mean_squares[last, columns] - 2 * excesses - (1 + shape.term_variance)
    supporter_counts = np.maximum(count * squares / np.maximum(spreads, squares) + 0.5, 1)
    has_more = not is_verified and any(
        table.terms[last, ~table.members[last]] >= criterion.threshold
    )
    return Occupancy(
        saturated=has_more or len(columns) == shape.max_support_size,
        channels=tuple(table.channels[columns].tolist()),
        scores=tuple((excesses * math.sqrt(count / shape.term_variance)).tolist()),
        supporter_counts=tuple(supporter_counts.astype(int).tolist()),
        residual_level_db=float(table.levels_db[last]),
        is_verified=is_verified,
        base_channels=tuple(table.channels[table.members[rows[0]]].tolist()),
        margins=_list_margins(criterion, table, rows),
    )


def _list_margins(criterion: Criterion, table: TermTable, rows: Integers) -> tuple[Margin, ...]:
    """Return a margin for each channel whose best term on the path is near the threshold."""
    threshold, members, terms = criterion.threshold, table.members[rows], table.terms[rows]
    peaks = np.fmax.reduce(np.where(members == members[0], terms, np.nan))
    dimension = criterion.projection_count - np.count_nonzero(members[0])
    return tuple(
        Margin(
            excess=criterion.contributor_count * abs(term - threshold) * (1 if is_member else -1),
            mean=term - (1 + threshold) / 2,
            variance=2 * term * term + masking * dimension * (term - 1) / 2,
        )
        for term, is_member, masking in zip(
            peaks.tolist(), members[-1].tolist(), table.maskings.tolist(), strict=True
        )
        if abs(term - threshold) < (threshold - 1) / 2
    )
