"""Per-minute totals of any channel range, for periods and the busy hour.

Reading a month of whole-band minute cells to sum a few channels takes over a second. So each
finished hour is also stored transposed, in strips of channels. A strip carries the total of all
lower channels, so any range is the difference of two strips.
"""

import sqlite3

import numpy as np

from spectrum_watch.configuration import Band
from spectrum_watch.gateway.history.counts import (
    CHANNEL_SERIES,
    GROUP_COUNT,
    HEADER_SIZE,
    MINUTE_MS,
    Vector,
    get_vector_size,
    total_channels,
)
from spectrum_watch.gateway.history.database import compress, decompress

STRIP_CHANNELS = 64
HOUR_MINUTES = 60

# Indexed by [group, row, minute]. Rows: frames, lower channels' total, each channel.
_SHAPE = (GROUP_COUNT, 2 + STRIP_CHANNELS, HOUR_MINUTES)
_DATA_TYPE = np.dtype("<u4")


def write_strips(database: sqlite3.Connection, band: Band, hour: int) -> None:
    minutes = range(hour * HOUR_MINUTES, (hour + 1) * HOUR_MINUTES)
    cells = np.zeros((get_vector_size(band), HOUR_MINUTES), _DATA_TYPE)
    for minute, stored in CHANNEL_SERIES.read_cells(database, MINUTE_MS, minutes):
        cells[: len(stored), minute - minutes.start] = stored[: len(cells)]
    listings = cells[HEADER_SIZE:].reshape(GROUP_COUNT, band.channel_count, HOUR_MINUTES)
    strip = np.zeros(_SHAPE, _DATA_TYPE)
    strip[:, 0] = cells[:GROUP_COUNT]
    for number, first_channel in enumerate(range(0, band.channel_count + 1, STRIP_CHANNELS)):
        own = listings[:, first_channel : first_channel + STRIP_CHANNELS]
        strip[:, 1], strip[:, 2:] = strip[:, 1:].sum(axis=1), 0
        strip[:, 2 : 2 + own.shape[1]] = own
        row = number, hour, compress(strip.tobytes())
        database.execute("REPLACE INTO strips VALUES (?, ?, ?)", row)


def total_minutes(
    database: sqlite3.Connection, band: Band, minutes: range, channels: range
) -> Vector:
    """Return one row of `total_channels` for each of `minutes`, which must all be finished."""
    totals = np.zeros((len(minutes), 2 * GROUP_COUNT), np.int64)
    hours = range(-(-minutes.start // HOUR_MINUTES), minutes.stop // HOUR_MINUTES)
    query = "SELECT hour, counts FROM strips WHERE number = ? AND hour >= ? AND hour < ?"
    for edge, sign in ((channels.start, -1), (channels.stop, 1)):
        number, offset = divmod(edge, STRIP_CHANNELS)
        for hour, data in database.execute(query, (number, hours.start, hours.stop)):
            strip = np.frombuffer(decompress(data), _DATA_TYPE).reshape(_SHAPE)
            rows = totals[hour * HOUR_MINUTES - minutes.start :][:HOUR_MINUTES]
            rows[:, :GROUP_COUNT] = strip[:, 0].T
            rows[:, GROUP_COUNT:] += sign * strip[:, 1 : 2 + offset].sum(axis=1, dtype=np.int64).T
    head = range(minutes.start, hours.start * HOUR_MINUTES)
    tail = range(hours.stop * HOUR_MINUTES, minutes.stop)
    for part in (head, tail) if hours else (minutes,):
        for minute, stored in CHANNEL_SERIES.read_cells(database, MINUTE_MS, part):
            totals[minute - minutes.start] = total_channels(band, stored, channels)
    return totals
