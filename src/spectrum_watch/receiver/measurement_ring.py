"""The measurements that `kernels.py` answers from, and the frames that it may admit. No I/O.

The ring caches the valid, proven measurements of the current matrix. While a window is open, the
kernel appends the radio's measurements, and `Ingest` stores them as one batch when it closes. While
a gap is open instead, the kernel reports the frames that an idle radio has not measured,
and the radio's first live measurement opens a window.
"""

import itertools
import math
import mmap
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.framing import Message, encode_message
from spectrum_watch.protocol.fusion import NUMBER_LIMIT, Outcome
from spectrum_watch.protocol.levels import get_window_size
from spectrum_watch.receiver import kernels
from spectrum_watch.receiver.ingest import Batch, Window
from spectrum_watch.receiver.kernels import NO_FRAME, OLD_FRAME_COUNT

LEVEL_WINDOW_COUNT = 15
"""Levels are asked for after a frame's map is saved, when the log has discarded the frame."""
MAX_BATCH_FRAME_COUNT = 256


class ClusterProgress(NamedTuple):
    """The arguments of `Ingest.observe_cluster`."""

    clock_time_ms: int
    closed_end_frame: int
    saved_end_frame: int
    now: float


def allocate_pages(size: int) -> NDArray[np.uint8]:
    """Return `size` zeros, of which only the written pages take memory."""
    return np.frombuffer(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE), np.uint8)


def encode_for_kernel(message: Message) -> NDArray[np.uint8]:
    return np.frombuffer(bytearray(encode_message(message)), np.uint8)


class MeasurementRing:
    def __init__(
        self, band: Band, imminent_frame_count: int = 0, resumption_delay_s: float = 0.0
    ) -> None:
        self.recent_count = max(
            LEVEL_WINDOW_COUNT * get_window_size(band), 2 * MAX_BATCH_FRAME_COUNT
        )
        self._row_bytes = 4 * band.projection_count
        self._frames = np.full(self.recent_count + OLD_FRAME_COUNT, NO_FRAME)
        values = allocate_pages((len(self._frames) + 1) * self._row_bytes)
        self._values, self._rows = values.data, values.reshape(-1, self._row_bytes)
        self._rows[: self.recent_count] = 0  # The first frames would take these page faults.
        states = np.zeros(1, kernels.RING_TYPE)
        self._state: Any = states[0]
        self._state["frame_period_ms"] = self._frame_period_ms = band.frame_period_ms
        self._state["imminent_frame_count"] = imminent_frame_count
        self._state["request_offset_s"] = -math.inf
        self._state["resumption_delay_s"] = resumption_delay_s
        self._first_frame: int | None = None
        """That of the open window."""
        self._state["gap_end_frame"], self._has_absent_frames = NUMBER_LIMIT, False
        self.close_gap()
        self.arrays: kernels.Ring = states, self._frames, self._rows

    def __contains__(self, frame: int) -> bool:
        return bool(kernels.find_row(self._frames, frame) >= 0)

    @property
    def is_window_open(self) -> bool:
        return self._first_frame is not None

    @property
    def has_radio_resumed(self) -> bool:
        """Whether a measurement has ended the open gap."""
        return self.is_gap_open and bool(self._state["gap_end_frame"] < NUMBER_LIMIT)

    @property
    def end_frame(self) -> int:
        """`Ingest.end_frame`, including the measurements of the open window."""
        return int(self._state["end_frame"])

    @property
    def clock_frame(self) -> int:
        """The frame in which the last request was sent."""
        return int(self._state["clock_time_ms"]) // self._frame_period_ms

    def set_bounds(self, end_frame: int, saved_end_frame: int) -> None:
        """No window may be open."""
        self._state["end_frame"], self._state["saved_end_frame"] = end_frame, saved_end_frame

    def set_skipped_frames(self, frames: range) -> None:
        """Let the kernel answer the tasks within `frames` with `Outcome.SKIPPED`."""
        state = self._state
        state["skipped_start_frame"], state["skipped_end_frame"] = frames.start, frames.stop

    def set_absent_frames(self, frames: range) -> None:
        """Let it answer one task within `frames` so, which `take_reported_frames` must return."""
        if frames:
            state, self._has_absent_frames = self._state, True
            state["absent_start_frame"], state["absent_end_frame"] = frames.start, frames.stop

    def take_reported_frames(self) -> range:
        """Undo `set_absent_frames`, and return the frames of the task that it has answered."""
        if not self._has_absent_frames:
            return range(0)
        state, self._has_absent_frames = self._state, False
        frames = range(state["reported_start_frame"], state["reported_end_frame"])
        state["absent_end_frame"] = state["reported_end_frame"] = 0
        return frames

    def open_window(self, window: Window, *, is_refusing: bool) -> None:
        """If `is_refusing`, it admits only closed frames. The previous one must be closed."""
        state, first_frame = self._state, window.first_frame
        self._first_frame = state["end_frame"] = first_frame
        state["window_end_frame"] = window.end_frame
        state["limit_frame"] = min(window.end_frame, first_frame + MAX_BATCH_FRAME_COUNT)
        self._set_conditions(window, is_refusing=is_refusing)

    def _set_conditions(self, window: Window, *, is_refusing: bool) -> None:
        state = self._state
        state["refused_end_frame"], state["refused_count"] = window.closed_end_frame, 0
        state["max_offset_s"], state["radio_offset_s"] = window.max_offset_s, -math.inf
        state["is_refusing"], state["preceding_row"] = is_refusing, len(self._frames)
        self._values[-self._row_bytes :] = window.preceding_values or bytes(self._row_bytes)

    def open_gap(
        self, first_frame: int, window: Window, imminent_end_frame: int, outcome: Outcome
    ) -> None:
        """No frame from `first_frame` on is stored, and those before `end_frame` are skipped.

        The others are imminent up to `imminent_end_frame`, and then have `outcome`. A measurement
        opens `window`, shifted to start at its frame.
        """
        state, self.is_gap_open = self._state, True
        state["gap_first_frame"], state["gap_outcome"] = first_frame, outcome
        state["gap_imminent_end_frame"], state["reported_skip_end_frame"] = imminent_end_frame, 0
        if (count := min(window.end_frame - window.first_frame, MAX_BATCH_FRAME_COUNT)) > 0:
            state["resumption_frame"], state["resumption_count"] = window.first_frame, count
            self._set_conditions(window, is_refusing=False)

    def close_gap(self) -> tuple[int, int]:
        """Return the arguments of `Ingest.record_reported_skips` for the kernel's outcomes.

        A window that the radio has opened stays open.
        """
        state, self.is_gap_open = self._state, False
        if state["gap_end_frame"] < NUMBER_LIMIT:
            self._first_frame = int(state["gap_end_frame"])
        state["gap_first_frame"] = state["gap_end_frame"] = state["resumption_frame"] = NUMBER_LIMIT
        return int(state["reported_skip_start_frame"]), int(state["reported_skip_end_frame"])

    def admit_measurements(self, data: NDArray[np.uint8], now: float) -> int:
        """Return how many bytes of the radio's encoded messages the open window has taken."""
        return int(kernels.accept_measurements(self.arrays, data, float(now)))

    def close_window(self) -> Batch | None:
        state, first_frame, self._first_frame = self._state, self._first_frame, None
        if first_frame is None:
            return None
        state["window_end_frame"] = state["limit_frame"] = 0
        start = first_frame % self.recent_count
        end = start + self.end_frame - first_frame
        rows = self._rows.view(f"V{self._row_bytes}")[: self.recent_count, 0]
        measurements = rows[start:end].tolist()
        if end > len(rows):
            measurements += rows[: end - len(rows)].tolist()
        closed_frames = []
        if state["refused_count"]:
            frames = np.arange(first_frame, self.end_frame)
            closed_frames = frames[self._frames[frames % self.recent_count] != frames].tolist()
        return Batch(first_frame, measurements, closed_frames, float(state["radio_offset_s"]))

    def take_progress(self) -> ClusterProgress | None:
        """Return what the requests since the last call have said, if there were any."""
        if self._state["request_offset_s"] == -math.inf:
            return None
        self._state["request_offset_s"] = -math.inf
        *_, now, clock_time_ms, closed_end_frame, saved_end_frame = self._state.item()
        return ClusterProgress(clock_time_ms, closed_end_frame, saved_end_frame, now)

    def add_measurements(self, measurements: Iterable[tuple[int, bytes]]) -> None:
        """Cache pairs of a frame and its values. An open window must have admitted nothing."""
        size = self._row_bytes
        for frame, values in measurements:
            offset = size * kernels.allocate_row(self._frames, frame)
            self._values[offset : offset + size] = values

    def find_gap(self, start: int, end: int) -> range:
        """Return the frames from `start` up to `end` that precede every cached one of them."""
        frames = self._frames
        return range(start, int(frames[frames >= start].min(initial=end)))

    def remove_frame(self, frame: int) -> None:
        while (row := kernels.find_row(self._frames, frame)) >= 0:
            self._frames[row] = NO_FRAME

    def remove_frames(self, frames: FrameSet) -> None:
        if bounds := list(itertools.chain(*frames.list_ranges())):
            self._frames[np.searchsorted(bounds, self._frames, "right") % 2 == 1] = NO_FRAME

    def clear_frames(self) -> None:
        self._frames[:] = NO_FRAME

    def get_recent_measurements(self, frames: NDArray[np.int64]) -> tuple[NDArray[np.float64], int]:
        """Return the values of `frames` as rows, with zeros for the missing, and their count."""
        rows = frames % self.recent_count
        measurements, is_missing = self._rows[rows].view("<f4"), self._frames[rows] != frames
        measurements[is_missing] = 0
        return measurements.astype(float), int(np.count_nonzero(is_missing))
