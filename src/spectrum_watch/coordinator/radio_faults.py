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


class RadioConditions:
    """Takes each connected receiver's `Health.radio_condition`."""

    def __init__(self, sites: Sequence[ReceiverSite]) -> None:
        self._sites = sites
        self._groups: defaultdict[tuple[str, str], dict[int, str]] = defaultdict(dict)
        """By region and kind: each receiver's channel, if the kind names one."""

    def add_receiver(self, receiver_id: int, condition: str | None) -> None:
        key, channel = self._parse_condition(receiver_id, condition)
        self._groups[key][receiver_id] = channel

    def remove_receiver(self, receiver_id: int, condition: str | None) -> None:
        """`condition` is the one that it was added with."""
        key, _ = self._parse_condition(receiver_id, condition)
        del self._groups[key][receiver_id]
        if not self._groups[key]:
            del self._groups[key]

    def find_faults(self) -> dict[int, RadioFault]:
        """Return the faults by receiver id."""
        region_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        fleet_counts: Counter[str] = Counter()
        for (region, kind), channels in self._groups.items():
            region_counts[region][kind] = len(channels)
            fleet_counts[kind] += len(channels)
        faults = {}
        for (region, kind), channels in self._groups.items():
            counts = region_counts[region]
            counts = counts if counts.total() >= MIN_REGION_SIZE else fleet_counts
            if kind in _DESCRIPTIONS and _is_fault(kind, counts):
                for receiver_id, channel in channels.items():
                    faults[receiver_id] = RadioFault(kind, _DESCRIPTIONS[kind].format(channel))
        return faults

    def _parse_condition(
        self, receiver_id: int, condition: str | None
    ) -> tuple[tuple[str, str], str]:
        kind, _, channel = (condition or "").partition(":")
        region = self._sites[receiver_id].region if receiver_id < len(self._sites) else ""
        return (region, kind), channel


def find_radio_faults(
    sites: Sequence[ReceiverSite], conditions: Mapping[int, str | None]
) -> dict[int, RadioFault]:
    """Return the faults of a whole fleet, given each receiver's condition."""
    fleet = RadioConditions(sites)
    for receiver_id, condition in conditions.items():
        fleet.add_receiver(receiver_id, condition)
    return fleet.find_faults()


def _is_fault(kind: str, counts: Counter[str]) -> bool:
    if kind == RadioCondition.NOISE_ONLY:
        similar_count = counts[kind] + counts[""]
        signal_count = sum(counts[item] for item in (RadioCondition.SIGNAL, *_STEADY_CONDITIONS))
        return similar_count <= MAX_FAULTY_SHARE * (similar_count + signal_count)
    if kind in _STEADY_CONDITIONS:
        return sum(counts[item] for item in _STEADY_CONDITIONS) <= MAX_FAULTY_SHARE * counts.total()
    return True
