"""The hold time at each frame, and the other incident settings."""

import sqlite3
from bisect import bisect_left
from operator import itemgetter

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.database import decode_blob, encode_blob

DEFAULT_HOLD_S = 10.0

_get_frame = itemgetter(0)


class Settings(msgspec.Struct, array_like=True):
    hold_changes: list[tuple[int, int]]
    """Ascending frames from 0, each with the hold time in frames that it sets."""
    hold_s: float = DEFAULT_HOLD_S
    delivered_key: Key = (0, 0)
    """The webhook has accepted every incident up to this `delivery_key`."""
    final_frame: int = 0
    """A truncation order covers the earlier frames, so no action has them grouped again."""
    regroupings: list[tuple[int, int]] = []
    """The frame of each action that had an earlier frame grouped again, and that frame."""

    def compute_hold_end(self, idle_frame: int) -> int:
        """Return the first frame in which the time since `idle_frame` reaches its hold time."""
        changes = self.hold_changes
        frame, hold_frames = changes[-1]
        if frame < idle_frame:
            return idle_frame + hold_frames
        index = bisect_left(changes, idle_frame, lo=1, key=_get_frame)
        end_frame = idle_frame + changes[index - 1][1]
        for frame, hold_frames in changes[index:]:
            if frame >= end_frame:
                break
            end_frame = max(frame, idle_frame + hold_frames)
        return end_frame


def count_frames(band: Band, duration_s: float) -> int:
    return max(1, round(duration_s * 1000 / band.frame_period_ms))


def read_settings(database: sqlite3.Connection, band: Band) -> Settings:
    if row := database.execute("SELECT data FROM incident_settings").fetchone():
        return decode_blob(row[0], Settings)
    return Settings([(0, count_frames(band, DEFAULT_HOLD_S))])


def write_settings(database: sqlite3.Connection, settings: Settings) -> None:
    database.execute("REPLACE INTO incident_settings VALUES (0, ?)", (encode_blob(settings),))
