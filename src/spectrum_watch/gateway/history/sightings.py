"""Each channel's recent positions outside its licences, and whether its transmission continues.

The state has what the maps since the last position show, so a cut can remove those maps.
"""

import sqlite3
from collections import defaultdict
from typing import NamedTuple

import msgspec

from spectrum_watch.gateway.errors import TruncatedError
from spectrum_watch.gateway.history.blocks import BLOCK_FRAMES
from spectrum_watch.gateway.history.changes import Attachment
from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.replay_scheduler import skip_maps
from spectrum_watch.gateway.history.sites import read_regions
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.location.geodesy import Area
from spectrum_watch.protocol.levels import (
    MAX_GAP_FRAME_COUNT,
    REFRESH_WINDOW_COUNT,
    get_window_size,
)

REPEAT_WINDOW_COUNT = 3 * REFRESH_WINDOW_COUNT
"""A transmission alerts again after this many windows of other reports than its position."""


class Sighting(NamedTuple):
    """An outside position, measured before `end_frame`."""

    end_frame: int
    area: Area


class ChannelState(msgspec.Struct, array_like=True):
    sightings: list[Sighting]
    """The recent ones of the channel's latest violating transmission, oldest first."""
    is_latest: bool = True
    """Whether the channel's latest report is the last of `sightings`, and has not expired."""
    is_expired: bool = False
    """It is the latest report, but a cut may pass it. So no claim extends back to it."""
    scanned_end_frame: int = 0
    """The transmission continues from the last sighting up to this frame, if that is later."""
    idle_count: int = 0
    """The length of the run of maps that show the channel idle, at `scanned_end_frame`."""

    @property
    def is_unfollowed(self) -> bool:
        return self.is_latest or self.is_expired

    @property
    def has_ended(self) -> bool:
        return self.idle_count > MAX_GAP_FRAME_COUNT

    @property
    def continuous_end_frame(self) -> int:
        return max(self.scanned_end_frame, self.sightings[-1].end_frame)


def read_state(database: sqlite3.Connection, channel: int) -> ChannelState | None:
    row = database.execute("SELECT data FROM area_states WHERE channel = ?", (channel,)).fetchone()
    return decode_blob(row[0], ChannelState) if row else None


def write_state(database: sqlite3.Connection, channel: int, state: ChannelState) -> None:
    database.execute("REPLACE INTO area_states VALUES (?, ?)", (channel, encode_blob(state)))


def is_continuous(
    reader: LogReader,
    database: sqlite3.Connection,
    channel: int,
    state: ChannelState,
    end_frame: int,
) -> bool:
    """Return whether the live maps up to `end_frame` show no longer an idle time than a slot gap.

    The coordinator starts a new transmission after an outage or a failover, too.
    """
    _scan_maps(reader, database, {channel: state}, end_frame)
    return end_frame <= state.continuous_end_frame


def advance_states(reader: LogReader, database: sqlite3.Connection, end_frame: int) -> None:
    """Call at each block's first record. Sightings that a report may soon follow are omitted."""
    states = {
        channel: state
        for channel, state in _read_states(database).items()
        if state.is_unfollowed
        and not state.has_ended
        and (state.is_expired or state.sightings[-1].end_frame < end_frame - BLOCK_FRAMES)
    }
    _scan_maps(reader, database, states, end_frame)
    for channel, state in states.items():
        write_state(database, channel, state)


def expire_sightings(
    reader: LogReader, database: sqlite3.Connection, log_frame: int, attachment: Attachment
) -> None:
    """At a truncation order, keep claims from extending back to old, unfollowed sightings.

    Otherwise one would hold back every cut while its channel is unobserved or unmeasured.
    An outage has no reports, so it does not age a sighting.
    """
    assert attachment.truncation
    map_count = REPEAT_WINDOW_COUNT * get_window_size(reader.configuration.band)
    recent_frame = skip_maps(database, attachment.truncation.before_frame, map_count)
    states = {
        channel: state
        for channel, state in _read_states(database).items()
        if state.is_unfollowed and state.sightings[-1].end_frame < recent_frame
    }
    _scan_maps(reader, database, states, log_frame)
    for channel, state in states.items():
        state.is_latest, state.is_expired = False, attachment.keeps_sightings
        write_state(database, channel, state)


def find_open_sighting(reader: LogReader, database: sqlite3.Connection, frames: range) -> int:
    """Return the first sighting in `frames` that a claim can extend back to, or else their end."""
    end_frames = [frames.stop]
    recent_frame = frames.stop - REPEAT_WINDOW_COUNT * get_window_size(reader.configuration.band)
    for channel, state in _read_states(database).items():
        frame = state.sightings[-1].end_frame
        if (
            frame in frames
            and (state.is_latest or frame >= recent_frame)
            and is_continuous(reader, database, channel, state, frames.stop)
        ):
            end_frames.append(frame)
    return min(end_frames)


def _read_states(database: sqlite3.Connection) -> dict[int, ChannelState]:
    rows = database.execute("SELECT channel, data FROM area_states")
    return {channel: decode_blob(data, ChannelState) for channel, data in rows}


def _scan_maps(
    reader: LogReader, database: sqlite3.Connection, states: dict[int, ChannelState], end_frame: int
) -> None:
    """Advance `states`, which are by channel, up to `end_frame` or their transmissions' ends."""
    groups: dict[int, dict[int, ChannelState]] = defaultdict(dict)
    for channel, state in states.items():
        if not state.has_ended and state.continuous_end_frame < end_frame:
            groups[state.continuous_end_frame][channel] = state
    for start_frame, group in groups.items():
        regions = read_regions(database)
        try:
            for record in reader.iterate_records(start_frame, end_frame):
                is_observed = (
                    record.is_resolved and not regions.get_coverage(record).missing_receivers
                )
                for channel, state in list(group.items()):
                    is_idle = is_observed and channel not in record.channels
                    state.idle_count = state.idle_count + 1 if is_idle else 0
                    if state.has_ended:
                        group.pop(channel).scanned_end_frame = record.frame
                if not group:
                    break
        except TruncatedError:  # A cut passes unscanned maps only if they end the transmission.
            for state in group.values():
                state.idle_count = MAX_GAP_FRAME_COUNT + 1
        else:
            for state in group.values():
                state.scanned_end_frame = end_frame
