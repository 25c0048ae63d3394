"""Derives the time of a stream's samples from their arrival times, and verifies their rate. No I/O.

A read's offset is its arrival time minus the duration of all samples so far. Buffering and jitter
only raise it, so its minimum is the time of sample 0. Lost samples raise it for good. A read at the
known minimum therefore proves that none was lost before it, and no sample gets a time without that
proof. Between losses the minimum drifts by the error of the sample rate, which would also move
every carrier's frequency. So no sample gets a time unless that drift is an oscillator's.
"""

import bisect
import itertools
import math
import statistics
from collections import deque
from typing import NamedTuple

from spectrum_watch.errors import InputError

WINDOW_S = 0.25
DRIFT_WINDOW_COUNT = 16
MAX_UNCONFIRMED_S = 2.0
MAX_RATE_ERROR = 0.001
MIN_TOLERANCE_S = 0.0005
MIN_IDLE_SHARE = 0.2
"""Of the time, between blocks. A block can arrive in many reads, as over a network."""
JITTER_FACTOR = 10
"""Times the lower quartile of the changes between windows' minima. A smaller step is jitter."""
MAX_JITTER_S = 0.005
"""Of a window's minimum, times its number of blocks. It is not taken for a change of the rate."""
RATE_INTERVAL_S = 2.0
RATE_INTERVAL_COUNT = 3


class _Read(NamedTuple):
    offset_s: float
    position_s: float
    """The duration of all samples so far."""


_NO_READ = _Read(math.inf, math.nan)


class SampleClock:
    """`max_tolerance_s` bounds the error of a sample's time, apart from a constant latency."""

    def __init__(self, sample_rate_hz: float, max_tolerance_s: float) -> None:
        self.origin: float | None = None
        """The Unix time of sample 0, as it applies from `first_index`. None while unknown."""
        self.first_index = 0
        """Earlier samples will never have a time."""
        self.confirmed_index = 0
        """The samples from `first_index` up to this one have a time."""
        self._sample_rate_hz = sample_rate_hz
        self._max_tolerance_s = self._tolerance_s = max_tolerance_s
        """An SDR loses whole blocks, so this is half of the gap between two, or the jitter."""
        self._window_start = self._read_time = math.nan
        self._minimum = _NO_READ
        self._previous_offset_s = math.inf
        self._changes_s: deque[float] = deque(maxlen=DRIFT_WINDOW_COUNT)
        self._read_gaps_s: list[float] = []
        self._block_gaps_s: deque[float] = deque(maxlen=DRIFT_WINDOW_COUNT)
        """That of each of the last windows. A stall of the reader lengthens one."""
        self._minima: deque[_Read] = deque(maxlen=DRIFT_WINDOW_COUNT)
        """Those of the last windows, since the last step between two of them."""
        self._interval_start = math.nan, math.nan
        self._interval_minima = deque([_NO_READ], maxlen=RATE_INTERVAL_COUNT)
        self._confirmed_count = self._interval_confirmed_count = 0
        self._is_origin_new = False
        self.rate_ratio = math.nan
        """The rate of arrival over the stated one, in the last few seconds."""

    def observe_read(self, end_index: int, now: float) -> None:
        """Note that the samples before `end_index` had arrived at the Unix time `now`."""
        position_s = end_index / self._sample_rate_hz
        read = _Read(now - position_s, position_s)
        if now > self._read_time:
            self._read_gaps_s.append(now - self._read_time)
        if not 0 <= now - self._window_start < WINDOW_S:
            self._close_window(now)
        self._minimum, self._read_time = min(self._minimum, read), now
        if self.origin is not None and (
            read.offset_s < self.origin - self._max_tolerance_s
            or end_index - self.confirmed_index > MAX_UNCONFIRMED_S * self._sample_rate_hz
        ):
            self.origin = None
        if self.origin is None or self._is_origin_new:  # A loss may precede this read.
            self.first_index = self.confirmed_index = end_index
        if self.origin is not None and read.offset_s <= self.origin + self._tolerance_s:
            self._confirmed_count += end_index - self.confirmed_index
            self.origin, self.confirmed_index = min(self.origin, read.offset_s), end_index
            self._is_origin_new = False
        self._check_rate(read, now)

    def _close_window(self, now: float) -> None:
        """Two windows with the same minimum have no backlog, which would be draining."""
        minimum, minima = self._minimum, self._minima
        if self._read_gaps_s:
            self._block_gaps_s.append(_find_block_gap(self._read_gaps_s))
        if math.isfinite(change_s := abs(minimum.offset_s - self._previous_offset_s)):
            self._changes_s.append(change_s)
        self._previous_offset_s = minimum.offset_s
        block_gap_s, changes_s = min(self._block_gaps_s, default=math.inf), sorted(self._changes_s)
        scatter_s = changes_s[len(changes_s) // 4] if len(changes_s) >= 4 else 0
        tolerance_s = max(block_gap_s / 2, JITTER_FACTOR * scatter_s, MIN_TOLERANCE_S)
        self._tolerance_s = min(tolerance_s, self._max_tolerance_s)
        self._window_start, self._read_gaps_s, self._minimum = now, [], _NO_READ
        if minima and abs(minimum.offset_s - minima[-1].offset_s) > self._tolerance_s:
            minima.clear()
        if minimum is not _NO_READ and not (minima and minimum.position_s == minima[-1].position_s):
            minima.append(minimum)
        if len(minima) < 2:
            return
        offsets_s, positions_s = zip(*minima, strict=True)
        drift = statistics.linear_regression(positions_s, offsets_s).slope
        excess_s = (abs(drift) - MAX_RATE_ERROR) * (positions_s[-1] - positions_s[0])
        jitter_s = MIN_TOLERANCE_S + MAX_JITTER_S * min(block_gap_s / WINDOW_S, 1)
        if excess_s > (jitter_s if self._confirmed_count else 0):
            self.origin = None
            return
        origin = min(offsets_s[-2:])
        if self.origin is None or abs(origin - self.origin) > self._tolerance_s:
            self._is_origin_new = True
        self.origin = origin

    def _check_rate(self, read: _Read, now: float) -> None:
        """Refuse a stream that has not had the stated rate since its start.

        One stall or clock step spoils only one of the two ratios between three intervals.
        """
        minima, (start_time, start_position_s) = self._interval_minima, self._interval_start
        minima[-1] = min(minima[-1], read)
        if math.isnan(start_time):
            self._interval_start = now, read.position_s
        if (
            not max(abs(now - start_time), (read.position_s - start_position_s) / 4)
            >= RATE_INTERVAL_S
        ):
            return
        ratios = [_compute_rate_ratio(*pair) for pair in itertools.pairwise(minima)] or [math.nan]
        self.rate_ratio = ratios[-1]
        is_wrong = len(minima) == RATE_INTERVAL_COUNT and (
            min(ratios) > 1 + MAX_RATE_ERROR or max(ratios) < 1 - MAX_RATE_ERROR
        )
        is_new_stream = self._confirmed_count < RATE_INTERVAL_S * self._sample_rate_hz
        if is_wrong and is_new_stream and self._confirmed_count == self._interval_confirmed_count:
            raise InputError(
                f"the samples arrive at {self.rate_ratio:.2%} of the stated rate: check "
                "--sample-rate and --format, and whether the SDR loses samples. To play a file, "
                "name it instead of piping it"
            )
        self._interval_start = now, read.position_s
        self._interval_confirmed_count = self._confirmed_count
        minima.append(_NO_READ)


def _find_block_gap(gaps_s: list[float]) -> float:
    """Return the shortest of the longest gaps that together take `MIN_IDLE_SHARE` of the time."""
    gaps_s, idle_s = sorted(gaps_s, reverse=True), MIN_IDLE_SHARE * sum(gaps_s)
    return gaps_s[bisect.bisect_left(list(itertools.accumulate(gaps_s)), idle_s)]


def _compute_rate_ratio(first: _Read, second: _Read) -> float:
    duration_s = second.position_s - first.position_s
    elapsed_s = duration_s + second.offset_s - first.offset_s
    return duration_s / elapsed_s if elapsed_s else math.inf
