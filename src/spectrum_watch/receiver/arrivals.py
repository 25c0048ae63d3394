"""Which stored measurements may have arrived before their frames began. No I/O.

Until it knows the cluster's time, a receiver cannot tell a radio that is ahead from a local clock
that is behind. So it stores the measurements with their monotonic arrival times, and checks those
later. An "offset" here is a frame's start in Unix time minus its monotonic arrival time.
"""

import math
from typing import NamedTuple

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.protocol.records import FrameRanges
from spectrum_watch.receiver.clock import MAX_DRIFT

RESOLUTION_S = 0.02
MAX_RUN_COUNT = 256
MAX_BURST_PAUSE_S = 1.0
MAX_BURST_GAP_S = 0.1
MAX_CLOCK_JUMP_S = 60.0
"""A wall clock that differs from the radio's by more may never have been set."""
REBOOT_ERROR_S = 2.0
"""A hardware clock carries the wall clock across a reboot in whole seconds."""


class Run(NamedTuple):
    """Frames whose offsets differ by at most `RESOLUTION_S`, and the backlog that preceded them."""

    first_frame: int
    end_frame: int
    offset_s: float | None
    measured_at: float
    """The arrival time of the frame that `offset_s` is from."""
    is_early: bool = False
    """The last result of `check_runs`."""


class Arrivals:
    def __init__(
        self, frame_period_s: float, runs: list[Run], wall_runs: list[Run], disputed: FrameRanges
    ) -> None:
        """`wall_runs` are those of `runs` that are from another boot, timed by the wall clock."""
        self.runs = runs
        """Disjoint, in order of arrival. A run is removed once the cluster's clock confirms it."""
        self.early = FrameSet()
        """The frames of the early runs."""
        self.disputed = FrameSet(disputed)
        """Frames of another boot in which the radio's clock led the wall clock. Either was wrong,
        so these are early only until `resolve_disputed_runs` has seen the radio's clock again."""
        self._radio_offset_s = -math.inf
        self.is_checked = not runs
        """Whether every run has been compared with an upper bound of the cluster's time."""
        self._frame_period_s, self._wall_runs = frame_period_s, wall_runs
        self._is_link_new = True
        self._resend: Run | None = None
        """The backlog with which the radio's link began, until it has caught up."""
        self._index_early_frames()

    def start_link(self) -> None:
        self._is_link_new = True

    def track_resend(self, first_frame: int, end_frame: int, offset_s: float) -> int:
        """Return the first frame of the link's backlog if these continue it, else `first_frame`."""
        run, time = self._resend, (end_frame - 1) * self._frame_period_s - offset_s
        if self._is_link_new:
            run = Run(first_frame, end_frame, offset_s, time)
        elif run is None or not self._is_backlog(run, first_frame, time):
            run = None
        elif run.offset_s is None or offset_s > run.offset_s + RESOLUTION_S:
            run = Run(run.first_frame, end_frame, offset_s, time)
        else:
            run = run._replace(end_frame=end_frame)
        self._is_link_new, self._resend = False, run
        return run.first_frame if run else first_frame

    def add_frames(self, first_frame: int, end_frame: int, now: float) -> None:
        """Record unconfirmed frames, of which the last had arrived by `now`."""
        self.remove_frames(first_frame, end_frame)
        period_s, runs = self._frame_period_s, self.runs
        offset_s, measured_at = (end_frame - 1) * period_s - now, now
        while runs and (last := runs[-1]).end_frame <= first_frame and not last.is_early:
            if last.offset_s is None:
                break
            if abs(offset_s - last.offset_s) <= RESOLUTION_S:
                offset_s, measured_at = last.offset_s, last.measured_at
            elif offset_s < last.offset_s or not self._is_backlog(last, first_frame, now):
                break
            first_frame = runs.pop().first_frame
        runs.append(Run(first_frame, end_frame, offset_s, measured_at))
        if len(runs) > MAX_RUN_COUNT:
            runs.remove(min(runs, key=lambda run: run.offset_s or math.inf))
        self.is_checked = False

    def remove_frames(self, first_frame: int, end_frame: int) -> None:
        self.disputed.remove_range(first_frame, end_frame)
        if any(run.first_frame < end_frame and first_frame < run.end_frame for run in self.runs):
            self.runs = [
                part
                for run in self.runs
                for part in (
                    run._replace(end_frame=min(run.end_frame, first_frame)),
                    run._replace(first_frame=max(run.first_frame, end_frame)),
                )
                if part.first_frame < part.end_frame
            ]
            self._index_early_frames()

    def bound_unknown_offsets(self, wall_offset_s: float, now: float) -> None:
        """Estimate the offsets of an earlier boot's runs. Early ones stay early.

        Their frames had arrived by `now`, and the wall clock tells how long before.
        """
        for index, run in enumerate(self.runs):
            if run.offset_s is not None or run.is_early:
                continue
            min_offset_s = (run.end_frame - 1) * self._frame_period_s - now
            bounds = [(min_offset_s, now)]
            for first_frame, end_frame, lead_s, wall_time, _ in self._wall_runs:
                is_same_run = first_frame <= run.first_frame < end_frame
                if is_same_run and lead_s is not None and lead_s <= MAX_CLOCK_JUMP_S:
                    offset_s = lead_s + wall_offset_s - REBOOT_ERROR_S
                    bounds.append((offset_s, min(wall_time - wall_offset_s, now)))
                    if lead_s > REBOOT_ERROR_S and min_offset_s <= wall_offset_s:
                        self.disputed.add_range(run.first_frame, run.end_frame)
            offset_s, measured_at = max(bounds, key=lambda item: item[0] + MAX_DRIFT * item[1])
            self.runs[index] = run._replace(offset_s=offset_s, measured_at=measured_at)
        self._wall_runs = []

    def resolve_disputed_runs(self, radio_offset_s: float) -> bool:
        """Limit their offsets by the radio's, once that is steady. Return whether it did.

        `radio_offset_s` is the largest since the last call. It grows during a resend.
        """
        if not self.disputed.range_count or radio_offset_s == -math.inf:
            return False
        previous_offset_s, self._radio_offset_s = self._radio_offset_s, radio_offset_s
        if abs(radio_offset_s - previous_offset_s) > MAX_BURST_GAP_S:
            return False
        for index, run in enumerate(self.runs):
            if run.first_frame in self.disputed:
                offset_s = math.inf if run.offset_s is None else run.offset_s
                self.runs[index] = run._replace(offset_s=min(offset_s, radio_offset_s))
        self.disputed = FrameSet()
        return True

    def check_runs(self, max_offset_s: float, is_upper_bound: bool, now: float) -> None:
        """Confirm the runs up to `max_offset_s`. If `is_upper_bound`, the others are early.

        An early run is still confirmed later if the cluster's clock was behind, and is corrected.
        """
        self.runs = [
            run._replace(is_early=run.is_early or is_upper_bound)
            for run in self.runs
            if run.offset_s is None
            or run.offset_s > max_offset_s + MAX_DRIFT * (now - run.measured_at)
        ]
        self.is_checked = all(run.is_early for run in self.runs)
        self._index_early_frames()

    def _is_backlog(self, run: Run, next_frame: int, now: float) -> bool:
        """Return whether `run` is part of a burst that `next_frame` continues.

        The same clock labelled both, so the later frame's offset also holds for the delayed ones.
        """
        gap_s = (next_frame - run.end_frame) * self._frame_period_s
        return 0 <= gap_s <= MAX_BURST_GAP_S and now - run.measured_at <= MAX_BURST_PAUSE_S

    def _index_early_frames(self) -> None:
        self.early = FrameSet()
        for run in self.runs:
            if run.is_early:
                self.early.add_range(run.first_frame, run.end_frame)
