"""Decides which radio conditions are faults, by comparing each receiver with its region.

A receiver alone cannot tell a disconnected antenna from an empty band, or a spur from a carrier.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.protocol.radio_conditions import RadioCondition

MIN_REGION_SIZE = 8
"""A receiver in a smaller region is compared with the whole fleet."""

MAX_FAULTY_SHARE = 0.25

_STEADY_CONDITIONS = RadioCondition.SPUR, RadioCondition.PROJECTION_OFFSETS
_DESCRIPTIONS: dict[str, str] = {
    RadioCondition.NOISE_ONLY: "the radio sends only noise, unlike most of its region",
    RadioCondition.SPUR: "the radio has a steady tone on channel {}, unlike most of its region",
    RadioCondition.DC_OFFSET: "the radio's measurements have a DC offset",
    RadioCondition.PROJECTION_OFFSETS: "the radio's projections have different DC offsets",
    RadioCondition.REPEATED_BUFFER: "the radio repeats the preceding frame's measurement",
    RadioCondition.INVALID_VALUES: "the radio sends non-finite or all-zero measurements",
    RadioCondition.CLOCK_AHEAD: "the radio's clock is ahead of the cluster's",
}


class RadioFault(NamedTuple):
    kind: str
    description: str


def find_radio_faults(
    sites: Sequence[ReceiverSite], conditions: Mapping[int, str | None]
) -> dict[int, RadioFault]:
    """Return the faults by receiver id, from each connected receiver's `Health.radio_condition`."""
    region_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    candidates = []
    for receiver_id, condition in conditions.items():
        kind, _, channel = (condition or "").partition(":")
        region = sites[receiver_id].region if receiver_id < len(sites) else ""
        region_counts[region][kind] += 1
        if kind in _DESCRIPTIONS:
            candidates.append((receiver_id, kind, channel, region_counts[region]))
    fleet_counts = sum(region_counts.values(), Counter[str]())
    return {
        receiver_id: RadioFault(kind, _DESCRIPTIONS[kind].format(channel))
        for receiver_id, kind, channel, counts in candidates
        if _is_fault(kind, counts if counts.total() >= MIN_REGION_SIZE else fleet_counts)
    }


def _is_fault(kind: str, counts: Counter[str]) -> bool:
    if kind == RadioCondition.NOISE_ONLY:
        similar_count = counts[kind] + counts[""]
        signal_count = sum(counts[item] for item in (RadioCondition.SIGNAL, *_STEADY_CONDITIONS))
        return similar_count <= MAX_FAULTY_SHARE * (similar_count + signal_count)
    if kind in _STEADY_CONDITIONS:
        return sum(counts[item] for item in _STEADY_CONDITIONS) <= MAX_FAULTY_SHARE * counts.total()
    return True
