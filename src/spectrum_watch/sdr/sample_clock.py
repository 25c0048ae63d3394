"""Derives the time of a stream's samples from their arrival times. No I/O.

A read's offset is its arrival time minus the duration of all samples so far. Buffering and jitter
only raise it, so its minimum is the time of sample 0, which follows the sample clock's drift. Lost
samples raise it for good. A read at the known minimum therefore proves that none was lost before
it, and no sample gets a time without that proof.
"""

import math

from spectrum_watch.errors import InputError

WINDOW_S = 0.25
MAX_UNCONFIRMED_S = 2.0
RATE_INTERVAL_S = 3.0
MAX_RATE_ERROR = 0.02


class SampleClock:
    """`tolerance_s` bounds the error of a sample's time, apart from a constant latency."""

    def __init__(self, sample_rate_hz: float, tolerance_s: float) -> None:
        self.origin: float | None = None
        """The Unix time of sample 0, as it applies from `first_index`. None while unknown."""
        self.first_index = 0
        """Earlier samples will never have a time."""
        self.confirmed_index = 0
        """The samples from `first_index` up to this one have a time."""
        self._sample_rate_hz, self._tolerance_s = sample_rate_hz, tolerance_s
        self._window_start = self._previous_minimum = math.nan
        self._minimum = math.inf
        self._first_read: tuple[int, float] | None = None
        self._has_locked = self._is_origin_new = self._was_rate_wrong = False

    def observe_read(self, end_index: int, now: float) -> None:
        """Note that the samples before `end_index` had arrived at the Unix time `now`."""
        offset = now - end_index / self._sample_rate_hz
        if not 0 <= now - self._window_start < WINDOW_S:
            self._close_window(now)
        self._minimum = min(self._minimum, offset)
        if self.origin is not None and (
            offset < self.origin - self._tolerance_s
            or end_index - self.confirmed_index > MAX_UNCONFIRMED_S * self._sample_rate_hz
        ):
            self.origin = None
        if self.origin is None or self._is_origin_new:  # A loss may precede this read.
            self.first_index = self.confirmed_index = end_index
        if self.origin is None:
            self._check_rate(end_index, now)
        elif offset <= self.origin + self._tolerance_s:
            self.origin, self.confirmed_index = min(self.origin, offset), end_index
            self._has_locked, self._is_origin_new = True, False

    def _close_window(self, now: float) -> None:
        """Two windows with the same minimum have no backlog, which would be draining."""
        minimum = self._minimum
        if abs(minimum - self._previous_minimum) <= self._tolerance_s:
            minimum = min(minimum, self._previous_minimum)
            if self.origin is None or abs(minimum - self.origin) > self._tolerance_s:
                self._is_origin_new = True
            self.origin = minimum
        self._window_start, self._previous_minimum, self._minimum = now, self._minimum, math.inf

    def _check_rate(self, end_index: int, now: float) -> None:
        """Refuse a stream that has never had the stated rate. One stall spoils one interval."""
        first_index, first_time = self._first_read = self._first_read or (end_index, now)
        duration_s, elapsed_s = (end_index - first_index) / self._sample_rate_hz, now - first_time
        if self._has_locked or max(duration_s / 4, elapsed_s) < RATE_INTERVAL_S:
            return
        self._first_read = None
        was_wrong = self._was_rate_wrong
        self._was_rate_wrong = abs(duration_s - elapsed_s) > MAX_RATE_ERROR * elapsed_s
        if was_wrong and self._was_rate_wrong:
            raise InputError(
                f"{duration_s:.1f} s of samples arrived in {elapsed_s:.1f} s: check --sample-rate "
                "and --format. To play a file, name it instead of piping it"
            )
