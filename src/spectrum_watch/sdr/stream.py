"""Cuts a live stream of samples, such as the output of rtl_sdr, into frames."""

import fcntl
import logging
import math
import os
import select
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.sample_clock import MAX_RATE_ERROR, SampleClock
from spectrum_watch.sdr.samples import SampleFrame, Tuning

READ_BYTES = 1 << 20
POLL_PERIOD_MS = 500
MAX_BLOCK_S = 2.0
SILENCE_TIMEOUT_S, WARNING_PERIOD_S = 5.0, 10.0
MIN_TOLERANCE_S, MAX_TOLERANCE_S = 0.002, 0.02

logger = logging.getLogger(__name__)


class StreamFramer:
    """Each frame starts at its own time, so a drifting sample clock accumulates no error."""

    def __init__(
        self, band: Band, tuning: Tuning, dtype: np.dtype[Any], margin_count: int = 0
    ) -> None:
        """Each frame comes with `margin_count` samples of each adjacent one."""
        self._margin_count = margin_count
        self.silence_timeout_s = SILENCE_TIMEOUT_S + 3 * band.frame_period_ms / 1000
        self._band, self._tuning, self._dtype = band, tuning, dtype
        self._sample_bytes = 2 * dtype.itemsize
        tolerance_s = min(max(band.frame_period_ms / 2000, MIN_TOLERANCE_S), MAX_TOLERANCE_S)
        self._clock = SampleClock(tuning.sample_rate_hz, tolerance_s)
        self._chunks: deque[tuple[int, bytes]] = deque()
        """Each with its byte offset in the stream."""
        self._byte_count = 0
        self._next_frame: int | None = None

    def describe_silence(self) -> str:
        """Return the likely reason why chunks complete no frame."""
        if abs((ratio := self._clock.rate_ratio) - 1) > MAX_RATE_ERROR:
            return (
                f"the samples arrive at {ratio:.2%} of the stated rate; check --sample-rate and "
                "--format, and whether the SDR loses samples or this machine's clock is slewed"
            )
        return "the samples arrive too irregularly to verify their time and rate"

    def add_chunk(self, chunk: bytes, now: float) -> list[SampleFrame]:
        """Return the frames that the arrival of `chunk` at the Unix time `now` completes."""
        clock, band, rate_hz = self._clock, self._band, self._tuning.sample_rate_hz
        self._chunks.append((self._byte_count, chunk))
        self._byte_count += len(chunk)
        first_index = clock.first_index
        clock.observe_read(self._byte_count // self._sample_bytes, now)
        if clock.first_index != first_index:
            if self._next_frame is not None:
                logger.warning("samples were lost or the clock stepped; measuring their time again")
            self._next_frame = None
        frames, start = [], clock.first_index
        margin_count = self._margin_count
        sample_count = self._tuning.count_frame_samples(band.frame_period_ms) + 2 * margin_count
        while clock.origin is not None and clock.confirmed_index > clock.first_index:
            if self._next_frame is None:
                first_time = clock.origin + (clock.first_index + margin_count) / rate_hz
                self._next_frame = band.get_frame(first_time) + 1
            start = math.ceil((band.get_start_time(self._next_frame) - clock.origin) * rate_hz)
            start -= margin_count
            start = max(start, clock.first_index, -(-self._chunks[0][0] // self._sample_bytes))
            if start + sample_count > clock.confirmed_index:
                break
            components = np.frombuffer(self._copy_samples(start, sample_count), self._dtype)
            frames.append(SampleFrame(self._next_frame, self._tuning, components))
            self._next_frame += 1
        # A correction of the origin can move the next frame's start back.
        retained_offset = (start - MAX_TOLERANCE_S * rate_hz) * self._sample_bytes
        while len(self._chunks) > 1 and self._chunks[1][0] <= retained_offset:
            self._chunks.popleft()
        return frames

    def check_end(self) -> None:
        if remainder := self._byte_count % self._sample_bytes:
            raise InputError(
                f"the input is truncated, or has another --format: its last sample has "
                f"{remainder} of {self._sample_bytes} bytes"
            )

    def _copy_samples(self, start: int, count: int) -> bytes:
        low, high = start * self._sample_bytes, (start + count) * self._sample_bytes
        return b"".join(
            memoryview(chunk)[max(low - offset, 0) : high - offset]
            for offset, chunk in self._chunks
            if low - len(chunk) < offset < high
        )


def read_stream(descriptor: int, framer: StreamFramer) -> Iterator[SampleFrame]:
    with suppress(OSError):  # It is not a pipe, or the user's pipes have used up their quota.
        fcntl.fcntl(descriptor, fcntl.F_SETPIPE_SZ, READ_BYTES)
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    chunk_time = frame_time = time.monotonic()
    warning_time = frame_time + framer.silence_timeout_s
    while True:
        if poller.poll(POLL_PERIOD_MS):
            if not (chunk := os.read(descriptor, READ_BYTES)):
                break
            frames, chunk_time = framer.add_chunk(chunk, time.time()), time.monotonic()
            if frames:
                frame_time, warning_time = chunk_time, chunk_time + framer.silence_timeout_s
            yield from frames
        if (now := time.monotonic()) > warning_time:
            is_idle = now - chunk_time > MAX_BLOCK_S
            reason = "no samples arrive; check the SDR" if is_idle else framer.describe_silence()
            logger.warning("nothing has been sent for %.0f s: %s", now - frame_time, reason)
            warning_time = now + WARNING_PERIOD_S
    framer.check_end()
