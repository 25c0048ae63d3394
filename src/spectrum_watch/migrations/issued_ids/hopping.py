"""Tells a frequency hopper's hops from the transmissions that need an incident of their own.

While alerts keep appearing on new channels, each new transmission is held for `MAX_HOP_S`. One that
is over by then is a hop. See journal/decisions/enforcement/hopping-incidents.md.
"""

import sqlite3
from bisect import insort
from collections.abc import Iterable, Iterator
from math import ceil
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.migrations.issued_ids.incident_table import Span

MIN_CHANNEL_COUNT = 8
WINDOW_S = 10.0
"""The band is hopping if alerts appeared on that many new channels, one by one, in this time."""
MAX_HOP_S = 0.5
MAX_GAP_S = 0.1
"""The slots of a TDMA call form one transmission."""


class Transmission(msgspec.Struct, array_like=True, gc=False):
    key: Key
    span: Span
    channels: list[int]
    alerted_end_frame: int
    """One past the last frame in which it was listed or unobservable."""
    is_copy: bool = False
    """An earlier pass held it when unobserved frames began. `span` omits what that pass counted."""
    earlier_alert_count: int = 0
    """The alerts that earlier passes have."""

    @property
    def alert_count(self) -> int:
        return self.span.alert_count + self.earlier_alert_count

    @property
    def is_unobserved(self) -> bool:
        """Whether frames that cannot show its end followed its last listing."""
        return self.span.end_frame < self.alerted_end_frame

    def copy_extent(self) -> "Transmission":
        fields = self.span.copy_extent(), [*self.channels], self.alerted_end_frame
        return Transmission(self.key, *fields, True, self.alert_count)


class HopState(msgspec.Struct, array_like=True):
    end_frame: int = 0
    recent_frames: dict[int, int] = {}
    """The alert frame of each of the latest new channels, oldest first."""
    held: list[Transmission] = []
    withheld: dict[int, list[Transmission]] = {}
    """By an outage's first frame, the live hops that can be the end of a transmission in it."""


def count_hop_frames(band: Band) -> int:
    """Return the length from which a transmission is not a hop."""
    return max(2, ceil(1000 * MAX_HOP_S / band.frame_period_ms))


class HopFilter:
    """Follows one pass over live or recovered maps."""

    def __init__(self, band: Band, state: HopState, *, is_recovered: bool) -> None:
        self.state, self.is_recovered = state, is_recovered
        self._hop_frames = count_hop_frames(band)
        self._gap_frames = int(1000 * MAX_GAP_S / band.frame_period_ms)
        self._window_frames = 1000 * WINDOW_S / band.frame_period_ms
        held = sorted(self.state.held, key=attrgetter("alerted_end_frame"))
        self._latest = {channel: item for item in held for channel in item.channels}

    def copy_state(self) -> HopState:
        """Return the state for a later pass, with copies of the held transmissions."""
        held = [item.copy_extent() for item in self.state.held]
        return HopState(self.state.end_frame, dict(self.state.recent_frames), held)

    def move_undecided(self, frame: int, state: HopState) -> bool:
        """Move to `state` what is idle before an outage at `frame`, but can have a slot in it.

        `state` is from `copy_state`. Return whether anything was moved.
        """
        moved = {
            item.key: replace(item, is_copy=True)
            for item in self.state.held
            if item.alerted_end_frame < frame <= item.alerted_end_frame + self._gap_frames
            and item.span.alert_count
            and not item.span.is_outside_area
        }
        state.held = [moved.get(item.key, item) for item in state.held]
        self.state.held = [item for item in self.state.held if item.key not in moved]
        self._latest = {key: item for key, item in self._latest.items() if item.key not in moved}
        return bool(moved)

    def find_preceding_outage(self, item: Transmission, database: sqlite3.Connection) -> int | None:
        """Return the first frame of the outage that can have an earlier slot of `item`."""
        frame = item.span.start_frame
        query = "SELECT frame, end_frame FROM outages WHERE frame < ? ORDER BY frame DESC LIMIT 1"
        row = database.execute(query, (frame,)).fetchone()
        return row[0] if row and frame <= row[1] + self._gap_frames else None

    def find_held(self, channel: int, frame: int) -> Transmission | None:
        item = self._latest.get(channel)
        return item if item and frame <= item.alerted_end_frame + self._gap_frames else None

    def add_channels(self, item: Transmission, channels: list[int], frame: int) -> None:
        for channel in channels:
            if not self.find_held(channel, frame):
                item.channels.append(channel)
                self._latest[channel] = item

    def extend_held(self, channels: list[int], frame: int, end_frame: int) -> None:
        """Note that what is held on `channels` in `frame` lasts until `end_frame`."""
        for item in filter(None, (self.find_held(channel, frame) for channel in channels)):
            item.alerted_end_frame = end_frame

    def extend_listed(self, channels: Iterable[int], frame: int) -> None:
        """Note that a map lists what is held on `channels`, so that its end is not unobserved."""
        for item in filter(None, (self.find_held(channel, frame) for channel in channels)):
            item.span.end_frame = max(item.span.end_frame, frame + 1)

    def adopt_held(self, item: Transmission) -> bool:
        """Hold another pass's transmission, unless one of its channels is held. Return whether."""
        if not self._latest.keys().isdisjoint(item.channels):
            return False
        insort(self.state.held, item, key=attrgetter("span.start_frame"))
        self._latest |= dict.fromkeys(item.channels, item)
        return True

    def hold_if_hopping(self, item: Transmission) -> bool:
        """Note an alert on channels that have no incident. Return whether it is now held."""
        recent, frame, channels = self.state.recent_frames, item.span.start_frame, item.channels
        is_hopping = (
            len(recent) == MIN_CHANNEL_COUNT
            and abs(frame - next(iter(recent.values()))) <= self._window_frames
        )
        if frame not in recent.values():
            recent.pop(channels[0], None)
            recent[channels[0]] = frame
            if len(recent) > MIN_CHANNEL_COUNT:
                del recent[next(iter(recent))]
        if is_hopping:
            self.state.held.append(item)
            for channel in channels:
                self._latest[channel] = item
        return is_hopping

    def advance(self, frame: int, end_frame: int) -> Iterator[tuple[Transmission, bool]]:
        """Move to the next record. First yield what is decided, and whether each is a hop."""
        state = self.state
        is_continuous = frame == state.end_frame
        while state.held and (
            not is_continuous or state.held[0].span.start_frame + self._hop_frames <= frame
        ):
            yield self._release_oldest()
        state.end_frame = end_frame

    def extend_window(self, frame_count: int) -> None:
        """Leave `frame_count` unobserved frames out of `WINDOW_S`: they show no end of hopping."""
        for channel in self.state.recent_frames:
            self.state.recent_frames[channel] += frame_count

    def release_overdue(self, log_frame: int) -> Iterator[tuple[Transmission, bool]]:
        """Yield what the log has long passed: the recovered maps that follow may never come."""
        held = self.state.held
        while held and held[0].key[0] + self._hop_frames < log_frame:
            yield self._release_oldest()

    def _release_oldest(self) -> tuple[Transmission, bool]:
        item = self.state.held.pop(0)
        for channel in item.channels:
            if self._latest.get(channel) is item:
                del self._latest[channel]
        if item.span.is_outside_area:  # Its alert came late, so it can have ended after the limit.
            return item, item.alerted_end_frame - item.span.start_frame < self._hop_frames
        gap_frames = self._gap_frames if item.alert_count > 1 else 0
        return item, item.alerted_end_frame + gap_frames < self.state.end_frame


def load_hop_filter(database: sqlite3.Connection, band: Band, *, is_recovered: bool) -> HopFilter:
    row = database.execute("SELECT data FROM hops WHERE id = ?", (is_recovered,)).fetchone()
    state = decode_blob(row[0], HopState) if row else HopState()
    return HopFilter(band, state, is_recovered=is_recovered)


def save_hop_filter(database: sqlite3.Connection, hops: HopFilter) -> None:
    database.execute(
        "REPLACE INTO hops VALUES (?, ?)", (hops.is_recovered, encode_blob(hops.state))
    )
