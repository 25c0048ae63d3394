"""Derives who heard an emission, and where it came from, from its saved level segments."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from spectrum_watch import api
from spectrum_watch.formats.sites import Site
from spectrum_watch.location.geodesy import Area, Floats, LocalPlane, compute_gaps_km
from spectrum_watch.location.locator import Ellipse, Failure, locate_emitter
from spectrum_watch.protocol.levels import CODES_PER_DB, Segment

EXCLUSION_SCALE = 2.0
"""An emitter can be up to this many semi-major axes of its 90% region from its position."""
_PLAUSIBLE_RANK_COUNT = 3
_DROP_RECEIVER_COUNT = 3
_MIN_DROP_DB = 2.0
_DROP_SIGMA_COUNT = 2.5


class Measured(NamedTuple):
    segment: Segment
    responders: bytes


def describe_origin(sites: Sequence[Site], measured: Sequence[Measured]) -> api.Origin:
    """List the receivers of `measured[0]`, averaged over the segments that agree with it."""
    if not measured or not (listed := _get_levels_db(sites, measured[0].segment)):
        return api.Origin([], None, 0, None, "not_measured")
    agreeing = [
        (levels, item.segment.sample_count)
        for item in measured
        for levels in [_get_levels_db(sites, item.segment)]
        if 3 * len(levels.keys() & listed.keys()) >= min(len(levels), len(listed))
    ]
    means_db = {}
    for number in listed:
        rows = [(levels[number], count) for levels, count in agreeing if number in levels]
        power = sum(count * 10 ** (level_db / 10) for level_db, count in rows)
        means_db[number] = 10 * math.log10(power / sum(count for _, count in rows))
    means_db = dict(sorted(means_db.items(), key=lambda item: -item[1]))
    receivers = [
        api.ReceiverLevel(
            number,
            round(level_db, 1),
            site.is_calibrated,
            site.latitude,
            site.longitude,
            site.region,
        )
        for number, level_db in means_db.items()
        for site in [sites[number]]
    ]
    region, sample_count = sites[next(iter(listed))].region, sum(count for _, count in agreeing)
    estimate: Ellipse | Failure = "no_single_source"
    if len(agreeing) == len(measured):
        estimate = _locate_levels(sites, means_db, measured[0].responders)
    if not isinstance(estimate, Ellipse):
        return api.Origin(receivers, region, sample_count, None, estimate)
    latitude, longitude, major_km, minor_km, bearing = map(round, estimate, (5, 5, 2, 2, 0))
    position = api.Position(latitude, longitude, major_km, minor_km, bearing)
    return api.Origin(receivers, region, sample_count, position, None)


def locate_segment(sites: Sequence[Site], measured: Measured) -> Area | None:
    """Return the disc that holds the emitter of one segment, if it has a position."""
    estimate = _locate_levels(sites, _get_levels_db(sites, measured.segment), measured.responders)
    if not isinstance(estimate, Ellipse):
        return None
    return Area(estimate.latitude, estimate.longitude, EXCLUSION_SCALE * estimate.semi_major_km)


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
    if not (strongest := list(_get_levels_db(sites, measured.segment))[:_PLAUSIBLE_RANK_COUNT]):
        return False
    gaps_km = compute_gaps_km(areas, *_get_coordinates(sites, strongest)[0])
    if gaps_km.min() <= 0:
        return True
    responders = _list_responders(sites, measured.responders) or strongest
    plane = LocalPlane(*areas[gaps_km.argmin(), :2])
    points = plane.project_coordinates(_get_coordinates(sites, responders))
    return responders[np.hypot(*points.T).argmin()] in strongest


def _get_levels_db(sites: Sequence[Site], segment: Segment) -> dict[int, float]:
    """Return the levels by receiver, leaving out those that `sites` lacks."""
    return {
        number: code / CODES_PER_DB for code, number in segment.strongest if number < len(sites)
    }


def _list_responders(sites: Sequence[Site], responders: bytes) -> list[int]:
    bits = np.unpackbits(np.frombuffer(responders, np.uint8), bitorder="little")
    return list(np.flatnonzero(bits[: len(sites)]).tolist())


def _get_coordinates(sites: Sequence[Site], receiver_ids: Sequence[int]) -> Floats:
    pairs = [(sites[number].latitude, sites[number].longitude) for number in receiver_ids]
    return np.reshape(pairs, (-1, 2))


def _locate_levels(
    sites: Sequence[Site], levels_db: dict[int, float], responders: bytes
) -> Ellipse | Failure:
    weaker = [number for number in _list_responders(sites, responders) if number not in levels_db]
    return locate_emitter(
        _get_coordinates(sites, list(levels_db)),
        np.array(list(levels_db.values())),
        _get_coordinates(sites, weaker),
    )
