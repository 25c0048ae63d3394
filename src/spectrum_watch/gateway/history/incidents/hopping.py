"""Tells a frequency hopper's hops from the transmissions that need an incident of their own.

While alerts keep appearing on new channels, each new transmission is held for `MAX_HOP_S`. One that
is over by then is a hop. See journal/decisions/enforcement/hopping-incidents.md.
"""

from collections.abc import Iterator
from operator import itemgetter

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.hop_length import count_hop_frames
from spectrum_watch.gateway.history.incidents.totals import Totals

MIN_CHANNEL_COUNT = 8
WINDOW_S = 10.0
"""The band is hopping if alerts appeared on that many new channels, one by one, in this time."""
MAX_GAP_S = 0.1
"""The slots of a TDMA call form one transmission."""


class Transmission(msgspec.Struct, array_like=True, gc=False):
    totals: Totals
    channel_frames: dict[int, int]
    """The frame in which each channel joined it, in that order."""
    slot_count: int = 1

    def holds_anchor(self, channel: int, frame: int) -> bool:
        first_frame = self.channel_frames.get(channel)
        return first_frame is not None and first_frame <= frame < self.totals.idle_frame


class HopState(msgspec.Struct, array_like=True):
    recent_frames: dict[int, int] = {}
    """The alert frame of each of the latest new channels, oldest first."""
    held: list[Transmission] = []
    """Oldest first."""


class HopFilter:
    """Updates `state` in place."""

    def __init__(self, band: Band, state: HopState) -> None:
        self._state = state
        self._hop_frames = count_hop_frames(band)
        self._gap_frames = int(1000 * MAX_GAP_S / band.frame_period_ms)
        self._window_frames = 1000 * WINDOW_S / band.frame_period_ms
        joins = [(*pair, item) for item in state.held for pair in item.channel_frames.items()]
        self._latest = {channel: item for channel, _, item in sorted(joins, key=itemgetter(1))}
        """By channel, the held transmission that it joined last."""

    def find_held(self, channel: int, frame: int) -> Transmission | None:
        item = self._latest.get(channel)
        return item if item and frame <= item.totals.idle_frame + self._gap_frames else None

    def add_channels(self, item: Transmission, channels: list[int], frame: int) -> None:
        for channel in channels:
            if not self.find_held(channel, frame):
                item.channel_frames[channel] = frame
                self._latest[channel] = item

    def hold_if_hopping(self, totals: Totals) -> bool:
        """Note an alert on channels that have no incident. Return whether it is now held."""
        recent, frame = self._state.recent_frames, totals.start_frame
        self.forget_alerts(frame)
        is_hopping, channels = len(recent) == MIN_CHANNEL_COUNT, sorted(totals.channels)
        if frame not in recent.values():
            recent.pop(channels[0], None)
            recent[channels[0]] = frame
            if len(recent) > MIN_CHANNEL_COUNT:
                del recent[next(iter(recent))]
        if is_hopping:
            self._state.held.append(Transmission(totals, {}))
            self.add_channels(self._state.held[-1], channels, frame)
        return is_hopping

    def forget_alerts(self, frame: int) -> None:
        """Drop the alerts that are older than `WINDOW_S` in `frame`."""
        recent = self._state.recent_frames
        while recent and frame - recent[channel := next(iter(recent))] > self._window_frames:
            del recent[channel]

    def extend_window(self, frame_count: int) -> None:
        """Leave `frame_count` unobserved frames out of `WINDOW_S`: they show no end of hopping."""
        for channel in self._state.recent_frames:
            self._state.recent_frames[channel] += frame_count

    def release_decided(self, frame: int) -> Iterator[tuple[Transmission, bool]]:
        """Yield what the frames before `frame` have decided, and whether each is a hop."""
        held = self._state.held
        while held and held[0].totals.start_frame + self._hop_frames <= frame:
            item = held.pop(0)
            for channel in item.channel_frames:
                if self._latest.get(channel) is item:
                    del self._latest[channel]
            gap_frames = self._gap_frames if item.slot_count > 1 else 0
            yield item, item.totals.idle_frame + gap_frames < frame
