"""Which measurements a group commit writes, and what the radio is told about them. No I/O."""

import itertools
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable

from spectrum_watch.configuration import Configuration
from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.ingest import Acknowledgement, RefusalReason
from spectrum_watch.receiver.data_files import Write
from spectrum_watch.receiver.measurement_store import (
    OVERFLOW_FRAME_COUNT,
    Generation,
    MeasurementStore,
)

MAX_COMMIT_FRAME_COUNT = 16_384


class GroupCommit:
    def __init__(
        self,
        configuration: Configuration,
        store: MeasurementStore,
        reply: Callable[[Acknowledgement], None],
        refuse_frame: Callable[[int, RefusalReason], None],
        counters: Counter[str],
    ) -> None:
        self.is_log_full = False
        self._store, self._counters = store, counters
        self._reply, self._refuse_frame = reply, refuse_frame
        band = configuration.band
        self._capacity = configuration.measurement_log_frames
        commit_frame_count = math.ceil(configuration.timing.group_commit_ms / band.frame_period_ms)
        self._buffer_capacity = OVERFLOW_FRAME_COUNT + 3 * commit_frame_count
        """How many measurements are accepted beyond the log's capacity, for live maps."""
        self._committing: list[Generation] = []
        self._deferred_frames: set[int] = set()
        """Those that the last commit left unanswered. The next one answers them."""
        self._unsynced_frames: set[int] = set()
        """Resent frames in a log that could not be synced. The next commit answers them."""
        self._previous_link_frames: set[int] = set()
        """Unwritten frames that the radio's current link has not sent."""

    @property
    def is_batch_full(self) -> bool:
        return any(len(item.writing) >= MAX_COMMIT_FRAME_COUNT for item in self._committing)

    def start_link(self) -> None:
        generations, self._unsynced_frames = self._store.generations, set()
        self._previous_link_frames = {frame for item in generations for frame in item.unwritten}

    def get_free_count(self, current: Generation) -> int:
        free_count = max(self._capacity - self._store.written_count, 0)
        return free_count + self._buffer_capacity - len(current.unwritten)

    def accept_resend(self, generation: Generation, frame: int) -> None:
        self._previous_link_frames.discard(frame)
        if values := generation.overflow.pop(frame, None):
            generation.unwritten[frame] = generation.valid[frame] = values
        elif frame in generation.unwritten:
            return
        elif self._store.is_durable(generation):
            self._reply(Acknowledgement([frame]))
        else:
            self._unsynced_frames.add(frame)

    def accept_replacement(self, frame: int, values: bytes, *, is_valid: bool) -> None:
        """Replace the frame's measurement. The commit that writes `values` acknowledges it."""
        self._previous_link_frames.discard(frame)
        self._store.replace_measurement(frame, values, is_valid=is_valid)

    def prepare_writes(self, closed: FrameSet, early: FrameSet) -> list[Write]:
        self._committing = list(self._store.generations)
        self._select_batches(closed, early)
        writes = []
        for generation in self._committing:
            if damaged_count := generation.log.damaged_count:
                self._counters["damaged_measurements"] += damaged_count
                generation.log.damaged_count = 0
            writes += generation.prepare_writes(self._capacity)
        return writes

    def finish_writes(self, saved_end_frame: int, *, is_written: bool) -> None:
        resent = sorted(self._unsynced_frames)
        if resent and all(map(self._store.is_durable, self._store.generations)):
            self._unsynced_frames.clear()
            self._reply(Acknowledgement(resent))
        else:
            for frame in resent[: bisect_left(resent, saved_end_frame)]:
                self._unsynced_frames.remove(frame)
                self._refuse_frame(frame, RefusalReason.DISK_ERROR)
        for generation in self._committing:
            frames = list(generation.writing)
            if is_written:
                self._store.confirm_writes(generation)
                if frames := self._take_awaited_frames(frames):
                    self._reply(Acknowledgement(frames))
                continue
            for frame in frames:
                # Dropping a replacement would leave the acknowledged measurement unindexed.
                if frame < saved_end_frame and not self._store.has_superseded_slot(frame):
                    self._drop_unwritten(generation, frame, RefusalReason.DISK_ERROR)

    def _select_batches(self, closed: FrameSet, early: FrameSet) -> None:
        """Write, defer or refuse each unwritten measurement. Nothing is evicted to make room.

        A closed frame needs no capacity, because the next commit discards it. Nor does a
        replacement, whose superseded slot is counted.
        """
        early_count = sum(self._store.count_frames(*item)[0] for item in early.list_ranges())
        # The frames of a radio that was a year ahead do not close for a year.
        capacity = self._capacity + min(early_count, self._capacity)
        free_count = capacity - self._store.written_count
        self.is_log_full = free_count <= 0
        overdue, self._deferred_frames = self._deferred_frames, set()
        has_room = sum(len(item.unwritten) for item in self._committing) <= free_count
        for generation in self._committing:
            candidates = itertools.islice(generation.unwritten.items(), MAX_COMMIT_FRAME_COUNT)
            batch = dict(candidates) if has_room else {}  # This exhausts `candidates`.
            for frame, values in list(candidates):
                if frame in closed or (
                    frame in generation.revisions and self._store.has_superseded_slot(frame)
                ):
                    batch[frame] = values
                elif free_count > 0:
                    batch[frame] = values
                    free_count -= 1
                elif frame in overdue:
                    self._drop_unwritten(generation, frame, RefusalReason.LOG_FULL)
                else:
                    self._deferred_frames.add(frame)
                    self.is_log_full = True
            generation.writing = batch

    def _take_awaited_frames(self, frames: list[int]) -> list[int]:
        """Return those of `frames`, which are no longer unwritten, that the radio's link sent."""
        awaited = list(itertools.filterfalse(self._previous_link_frames.__contains__, frames))
        self._previous_link_frames.difference_update(frames)
        return awaited

    def _drop_unwritten(self, generation: Generation, frame: int, reason: RefusalReason) -> None:
        generation.drop_unwritten(frame, is_usable=reason is RefusalReason.LOG_FULL)
        if self._take_awaited_frames([frame]):
            self._refuse_frame(frame, reason)
