"""Reads the stored measurements that maps may use, which excludes the early ones. No I/O."""

import itertools

from spectrum_watch.configuration import Band
from spectrum_watch.receiver.arrivals import Arrivals
from spectrum_watch.receiver.measurement_store import Generation, MeasurementStore


class ValidMeasurements:
    def __init__(self, band: Band, store: MeasurementStore, arrivals: Arrivals) -> None:
        self._measurement_bytes = 4 * band.projection_count
        self._store, self._arrivals = store, arrivals

    def join_measurements(self, start: int, end: int) -> bytes:
        """Return the frames from `start` up to `end`, with zeros if not valid or not in memory."""
        assert self._store.current is not None
        valid, early = self._store.current.valid, self._arrivals.early
        if early.range_count:
            valid = {frame: values for frame, values in valid.items() if frame not in early}
        missing = itertools.repeat(bytes(self._measurement_bytes))
        return b"".join(map(valid.get, range(start, end), missing))

    def find_measurement(self, frame: int) -> tuple[Generation, bytes] | None:
        """Return the frame's matrix and measurement, if that is stored and valid."""
        if frame in self._arrivals.early:
            return None
        return self._store.find_measurement(frame, valid_only=True)

    def get_measurement(self, frame: int) -> bytes | None:
        """Return the frame's measurement if it is stored, valid and of the current matrix."""
        found = self.find_measurement(frame)
        return found[1] if found and found[0] is self._store.current else None

    def may_become_valid(self, start: int, end: int) -> bool:
        """Return whether the radio's clock has yet to show if any of these frames was early."""
        return bool(self._arrivals.disputed.intersect_range(start, end).range_count)

    def count_frames(self, start: int, end: int) -> tuple[int, int]:
        """Return how many frames from `start` up to `end` are stored, and how many are valid."""
        stored_count, valid_count = self._store.count_frames(start, end)
        for frames in self._arrivals.early.intersect_range(start, end).list_ranges():
            valid_count -= self._store.count_frames(*frames)[1]
        return stored_count, valid_count
