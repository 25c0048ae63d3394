"""The state with which compiled code serves a receiver between its timers. No I/O.

A receiver that shares a machine wakes with cold caches, where the interpreter costs more than the
sockets and the arithmetic together. Between its timers the state machine therefore lends this class
its recent measurements, its waiting tasks and the window of frames that `Ingest` would admit. It
takes them back before it handles any other event. Nothing is refused or acknowledged here, and no
outcome is final.
"""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np

from spectrum_watch.protocol.fusion import Task
from spectrum_watch.receiver import express_kernel as kernel
from spectrum_watch.receiver.ingest import Ingest, Window
from spectrum_watch.receiver.measurement_store import CACHED_FRAME_COUNT
from spectrum_watch.recovery.pursuit import LocalPursuit

NEW_FRAME_COUNT = 128


class Express:
    def __init__(
        self, pursuit: LocalPursuit, frame_period_ms: int, imminent_frame_count: int
    ) -> None:
        self.pursuit = pursuit
        self._states = states = np.zeros(1, kernel.STATE_TYPE)
        self.state: Any = states[0]
        self._queries = self.state["queries"].data
        self.state["frame_period_ms"] = frame_period_ms
        self.state["imminent_frame_count"] = imminent_frame_count
        self._row_bytes = 4 * pursuit.shape.projection_count
        self.state["old_frames"], self._invalidation_count = -1, 0
        row_count = kernel.OLD_FRAME_COUNT + CACHED_FRAME_COUNT + NEW_FRAME_COUNT
        rows = np.zeros((row_count, self._row_bytes), np.uint8)
        self._old_measurements = rows.reshape(-1).data
        self._measurements = rows[kernel.OLD_FRAME_COUNT :].reshape(-1).data
        self._first_frame = self._lent_end_frame = 0
        self.arguments = states, rows, pursuit.kernel_arguments, pursuit.output
        """The first arguments of `express_kernel.respond`."""

    def load(
        self, ingest: Ingest, window: Window, sequence: int, tasks: Iterable[tuple[int, Task]]
    ) -> bool:
        """Borrow the state of `ingest`, and `tasks` with their frames. Return whether all fit."""
        state, end_frame = self.state, window.first_frame
        if ingest.invalidation_count != self._invalidation_count:
            state["old_frames"], self._invalidation_count = -1, ingest.invalidation_count
        state["task_count"] = 0
        for frame, task in tasks:
            if not (task.is_live and kernel.add_task(self._states, task.id, frame, task.query)):
                return False
        first_frame = max(ingest.saved_end_frame, end_frame - CACHED_FRAME_COUNT)
        self._first_frame, self._lent_end_frame = min(first_frame, end_frame - 1), end_frame
        data = ingest.join_measurements(self._first_frame, end_frame)
        self._measurements[: len(data)] = data
        state["first_frame"], state["end_frame"] = self._first_frame, end_frame
        state["limit_frame"] = min(window.end_frame, end_frame + NEW_FRAME_COUNT)
        state["max_offset_s"], state["sequence"] = window.max_offset_s, sequence
        state["radio_offset_s"] = state["request_offset_s"] = -math.inf
        state["closed_end_frame"] = ingest.closed_end_frame
        state["saved_end_frame"] = ingest.saved_end_frame
        return True

    def load_old_frames(self, ingest: Ingest, frames: range) -> None:
        """Copy the valid measurements of `frames`, in place of those loaded longest ago."""
        size, old_frames = self._row_bytes, self.state["old_frames"].data
        for frame in frames:
            row = frame % kernel.OLD_FRAME_COUNT
            if old_frames[row] != frame and (values := ingest.get_measurement(frame)):
                old_frames[row] = frame
                self._old_measurements[row * size : (row + 1) * size] = values

    def list_new_measurements(self) -> list[bytes]:
        """Return those of the window's first frames."""
        size, first_frame = self._row_bytes, self._first_frame
        start, end = self._lent_end_frame - first_frame, int(self.state["end_frame"]) - first_frame
        data = bytes(self._measurements[start * size : end * size])
        return [data[offset : offset + size] for offset in range(0, len(data), size)]

    def list_tasks(self) -> list[tuple[int, Task]]:
        """Return the unanswered tasks with their frames."""
        return [
            (frame, Task(task_id, 0 if is_live else -1, bytes(self._queries[start:end])))
            for task_id, frame, start, end, is_live in self.state["tasks"][
                : self.state["task_count"]
            ].tolist()
        ]
