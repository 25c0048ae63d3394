"""What the grouping pass counts for an incident."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from spectrum_watch.protocol.records import FRAME_LIMIT

HOP_CHANNEL = -1
"""Hops are grouped as if they all had this channel."""
_CHANNEL_BITS = 15


def create_label(frame: int, channel: int) -> int:
    """Return the internal name of the incident that a listing opens. Recovery can change it."""
    return frame << _CHANNEL_BITS | channel


def split_label(label: int) -> tuple[int, int]:
    return divmod(label, 1 << _CHANNEL_BITS)


class Totals(msgspec.Struct, array_like=True, gc=False):
    start_frame: int = FRAME_LIMIT
    end_frame: int = 0
    """One past the last listing."""
    idle_frame: int = 0
    """One past the last frame in which it was listed or unobservable. The hold time starts here."""
    channels: set[int] = set()
    alert_count: int = 0
    is_outside_area: bool = False
    peak_score_tenths: int = 0
    active_frame_count: int = 0
    recovered_frame_count: int = 0
    masked_frame: int = 0
    """The last end of a claimed listing that an unclaimed one followed within a slot gap."""
    peak_supporter_count: int = 0

    @property
    def is_end_uncertain(self) -> bool:
        return self.end_frame < self.idle_frame or self.end_frame == self.masked_frame

    def get_channel_range(self) -> range:
        return range(min(self.channels), max(self.channels) + 1)

    def add_totals(self, other: "Totals") -> None:
        self.start_frame = min(self.start_frame, other.start_frame)
        self.end_frame = max(self.end_frame, other.end_frame)
        self.idle_frame = max(self.idle_frame, other.idle_frame)
        self.channels |= other.channels
        self.alert_count += other.alert_count
        self.is_outside_area |= other.is_outside_area
        self.peak_score_tenths = max(self.peak_score_tenths, other.peak_score_tenths)
        self.active_frame_count += other.active_frame_count
        self.recovered_frame_count += other.recovered_frame_count
        self.masked_frame = max(self.masked_frame, other.masked_frame)
        self.peak_supporter_count = max(self.peak_supporter_count, other.peak_supporter_count)

    def replace_term(self, old: "Totals", new: "Totals") -> "Totals | None":
        """Return this sum with `new` in place of `old`, or None if that takes the other terms."""
        maxima = zip(self._list_maxima(), old._list_maxima(), new._list_maxima(), strict=True)
        if old.channels - new.channels or any(
            after < before == total for total, before, after in maxima
        ):
            return None
        result = replace(
            self,
            channels=set(self.channels),
            alert_count=self.alert_count - old.alert_count,
            active_frame_count=self.active_frame_count - old.active_frame_count,
            recovered_frame_count=self.recovered_frame_count - old.recovered_frame_count,
        )
        result.add_totals(new)
        return result

    def _list_maxima(self) -> tuple[int, ...]:
        frames = -self.start_frame, self.end_frame, self.idle_frame, self.masked_frame
        return *frames, self.peak_score_tenths, self.peak_supporter_count, self.is_outside_area


class Part(msgspec.Struct, array_like=True, gc=False):
    """One incident's share of one block."""

    label: int
    totals: Totals
    is_hopping: bool = False
    assignments: list[tuple[int, int]] = []
    """Each channel that the incident gained, with the frame from which it has it."""


def sum_totals(terms: Iterable[Totals]) -> Totals:
    result = Totals()
    for term in terms:
        result.add_totals(term)
    return result
