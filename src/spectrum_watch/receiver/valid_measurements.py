"""Reads the stored measurements that maps may use, by their time labels. No I/O."""

import itertools
from typing import NamedTuple

from spectrum_watch.configuration import Band
from spectrum_watch.receiver.arrivals import Arrivals
from spectrum_watch.receiver.measurement_store import Generation, MeasurementStore


class FrameCounts(NamedTuple):
    """Each is a subset of the previous one."""

    stored: int
    valid: int
    proven: int


class ValidMeasurements:
    def __init__(self, band: Band, store: MeasurementStore, arrivals: Arrivals) -> None:
        self._measurement_bytes = 4 * band.projection_count
        self._store, self._arrivals = store, arrivals

    def join_measurements(self, start: int, end: int) -> bytes:
        """Return the frames from `start` up to `end`. Any but a usable, cached one is zeros."""
        assert self._store.current is not None
        valid, unproven = self._store.current.valid, self._arrivals.unproven
        if unproven.intersect_range(start, end).range_count:
            valid = {frame: values for frame, values in valid.items() if frame not in unproven}
        missing = itertools.repeat(bytes(self._measurement_bytes))
        return b"".join(map(valid.get, range(start, end), missing))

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
