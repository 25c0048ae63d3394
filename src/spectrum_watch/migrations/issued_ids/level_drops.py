"""Compares a violator's levels with a later report's."""

import math
from collections.abc import Sequence

import numpy as np

from spectrum_watch.formats.origins import Measured
from spectrum_watch.formats.sites import Site
from spectrum_watch.location.geodesy import Floats, LocalPlane, compute_gaps_km
from spectrum_watch.protocol.levels import CODES_PER_DB

_PLAUSIBLE_RANK_COUNT = 3
_DROP_RECEIVER_COUNT = 3
_MIN_DROP_DB = 2.0
_DROP_SIGMA_COUNT = 2.5


def has_emitter_left(earlier: Measured, later: Measured) -> bool:
    """Return whether the levels prove that the emitter of `earlier` is absent from `later`.

    Several receivers' levels must have dropped by more than fading and a change of power explain.
    A further emitter lowers no level. An unlisted responder is weaker than every listed one.
    """
    lower_db, upper_db, _ = _list_drops_db(earlier, later)
    if min(len(lower_db), len(upper_db)) < _DROP_RECEIVER_COUNT:
        return False
    power_drop_db = max(upper_db[_DROP_RECEIVER_COUNT - 1], 0)
    return lower_db[-_DROP_RECEIVER_COUNT] > power_drop_db + _compute_margin_db(earlier, later)


def has_common_drop(earlier: Measured, later: Measured, min_spread_ratio: float = 0) -> bool:
    """Return whether the largest drops are equal, as if the emitter had only lowered its power.

    Its receivers then keep its shadowing. Another emitter's shadowing would scatter their drops.
    The spread of all drops must be at least `min_spread_ratio` times that of the largest.
    """
    lower_db, upper_db, exact_db = _list_drops_db(earlier, later)
    if len(exact_db) < _DROP_RECEIVER_COUNT:
        return False
    spread_db = lower_db[-1] - exact_db[-_DROP_RECEIVER_COUNT]
    is_distinct = lower_db[-1] - upper_db[0] >= min_spread_ratio * spread_db
    return is_distinct and spread_db < _compute_margin_db(earlier, later)


def _list_drops_db(earlier: Measured, later: Measured) -> list[list[float]]:
    """Return the ascending drops of the receivers that `earlier`, `later` and both list.

    The first are lower bounds and the second upper bounds, where a receiver is listed only once.
    """
    before, after = (
        {number: code / CODES_PER_DB for code, number in item.segment.strongest}
        for item in (earlier, later)
    )
    both = int.from_bytes(earlier.responders, "little") & int.from_bytes(later.responders, "little")
    return [
        sorted(
            before.get(number, min(before.values())) - after.get(number, min(after.values()))
            for number in numbers
            if both >> number & 1
        )
        for numbers in (before.keys(), after.keys(), before.keys() & after.keys())
    ]


def _compute_margin_db(earlier: Measured, later: Measured) -> float:
    """Return the difference between two receivers' drops that fading can explain."""
    variance = sum(2 / max(item.segment.sample_count, 1) for item in (earlier, later))
    fading_db = 10 / math.log(10) * math.sqrt(variance)
    return _MIN_DROP_DB + _DROP_SIGMA_COUNT * fading_db


def is_heard_near_areas(sites: Sequence[Site], measured: Measured, areas: Floats) -> bool:
    """Return whether the strongest receivers are in or nearest to one of `areas`, a row each."""
    listed = [number for _, number in measured.segment.strongest if number < len(sites)]
    if not (strongest := listed[:_PLAUSIBLE_RANK_COUNT]):
        return False
    coordinates = np.array([(site.latitude, site.longitude) for site in sites])
    gaps_km = compute_gaps_km(areas, *coordinates[strongest[0]])
    if gaps_km.min() <= 0:
        return True
    bitmap = int.from_bytes(measured.responders, "little")
    responders = [number for number in range(len(sites)) if bitmap >> number & 1] or strongest
    plane = LocalPlane(*areas[gaps_km.argmin(), :2])
    points = plane.project_coordinates(coordinates[responders])
    return responders[np.hypot(*points.T).argmin()] in strongest
