"""Reads the stored measurements that maps may use, by their time labels. No I/O."""

from collections.abc import Iterator
from typing import NamedTuple

from spectrum_watch.receiver.arrivals import Arrivals
from spectrum_watch.receiver.measurement_store import Generation, MeasurementStore


class FrameCounts(NamedTuple):
    """Each is a subset of the previous one."""

    stored: int
    valid: int
    proven: int


class ValidMeasurements:
    def __init__(self, store: MeasurementStore, arrivals: Arrivals) -> None:
        self._store, self._arrivals = store, arrivals

    def iterate_measurements(self, frames: range) -> Iterator[tuple[int, bytes]]:
        """Yield those of `frames` that `get_measurement` would return, with their values."""
        current, unproven = self._store.current, self._arrivals.unproven
        for frame, values in current.iterate_valid(frames) if current else ():
            if frame not in unproven:
                yield frame, values

    def find_measurement(
        self, frame: int, accepts_unproven: bool = False
    ) -> tuple[Generation, bytes] | None:
        """Return the frame's matrix and measurement, if that is stored, valid and not early."""
        if frame in (self._arrivals.early if accepts_unproven else self._arrivals.unproven):
            return None
        return self._store.find_measurement(frame, valid_only=True)

    def get_measurement(self, frame: int) -> bytes | None:
        """Return the frame's measurement if it is proven, valid and of the current matrix."""
        found = self.find_measurement(frame)
        return found[1] if found and found[0] is self._store.current else None

    def count_frames(self, start: int, end: int) -> FrameCounts:
        """Count the frames from `start` up to `end`."""
        stored_count, valid_count = self._store.count_frames(start, end)
        early_count, unproven_count = (
            sum(self._store.count_frames(*bounds)[1] for bounds in frames.list_ranges())
            for frames in (
                self._arrivals.early.intersect_range(start, end),
                self._arrivals.unproven.intersect_range(start, end),
            )
        )
        return FrameCounts(stored_count, valid_count - early_count, valid_count - unproven_count)
