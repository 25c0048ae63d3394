"""Derives who heard an emission, and where it came from, from its saved level segments."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from spectrum_watch import api
from spectrum_watch.formats.sites import Site
from spectrum_watch.location.geodesy import Area, Floats
from spectrum_watch.location.locator import Ellipse, Failure, locate_emitter
from spectrum_watch.protocol.levels import CODES_PER_DB, Segment

EXCLUSION_SCALE = 2.0
"""An emitter can be up to this many semi-major axes of its 90% region from its position."""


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
