"""The stored measurements whose time labels are not proven, and the evidence about them. No I/O.

A label is proven if its frame had begun when the measurement arrived, and early if it had not. An
"offset" here is a frame's start in Unix time minus its monotonic arrival time. The monotonic clock
stops during a suspension and restarts at a boot, so a later reading of the cluster's time bounds an
arrival time only from above. That can show that a label is early, but proves none by itself.
"""

import math
from collections.abc import Callable
from itertools import count, pairwise, starmap
from typing import NamedTuple

from spectrum_watch.protocol.frame_set import FrameSet
from spectrum_watch.receiver.clock import MAX_DRIFT, OffsetBounds

RESOLUTION_S = 0.02
MAX_RUN_COUNT = 256
MAX_BURST_PAUSE_S = 1.0
MAX_BURST_GAP_S = 0.1


class Run(NamedTuple):
    """Frames whose offsets differ by at most `RESOLUTION_S`, and the backlog that preceded them."""

    first_frame: int
    end_frame: int
    offset_s: float | None = None
    """None if unknown, as after a reboot. Such a run can never be proven."""
    measured_at: float = 0.0
    """The arrival time of the frame that `offset_s` is from."""
    is_early: bool = False
    step_frame: int = 0
    """The radio's clock may have stepped here: a gap in the backlog or a merge precedes it."""
    steady_count: int = 1
    """How many frames have arrived at `offset_s`."""


def is_contiguous(end_frame: int, next_frame: int, frame_period_s: float) -> bool:
    """Return whether the radio's clock cannot have stepped ahead between the two frames."""
    return 0 <= (next_frame - end_frame) * frame_period_s <= MAX_BURST_GAP_S


class Arrivals:
    def __init__(
        self,
        frame_period_s: float,
        runs: list[Run],
        find_stored_span: Callable[[int, int], range],
        disputed: FrameSet,
    ) -> None:
        self.disputed = disputed
        """Frames that were ahead of a cluster's clock that may be wrong: it had proven them before,
        or half of the nodes' clocks were ahead of it. They are neither proven nor early."""
        self._frame_period_s, self._find_stored_span = frame_period_s, find_stored_span
        self._max_burst_count = 2 * (math.floor(2 * RESOLUTION_S / frame_period_s) + 1)
        """A backlog passes an offset twice if it stalls there, with at most this many frames."""
        self._set_runs(runs)

    def add_frames(self, first_frame: int, end_frame: int, now: float | None) -> None:
        """Record unproven frames, of which the last had arrived by `now`, if that is known.

        A frame that an earlier run lists is proven only when both runs are.
        """
        if now is None:
            self._set_runs([*self.runs, Run(first_frame, end_frame)])
            return
        runs, offset_s = self.runs, (end_frame - 1) * self._frame_period_s - now
        run = Run(first_frame, end_frame, offset_s, now)
        while runs and (last := runs[-1]).end_frame <= run.first_frame and not last.is_early:
            gap = last.end_frame, run.first_frame
            is_whole = is_contiguous(*gap, self._frame_period_s)
            is_steady = last.offset_s is not None and abs(offset_s - last.offset_s) <= RESOLUTION_S
            if gap[0] < gap[1] and (is_steady or not is_whole) and self._find_stored_span(*gap):
                break  # The measurements in the gap have other evidence. A torn batch is exempt.
            if is_steady:
                run = last._replace(end_frame=end_frame, steady_count=last.steady_count + 1)
            elif self._is_backlog(last, offset_s, now):
                step_frame = max(run.step_frame, last.step_frame if is_whole else run.first_frame)
                run = run._replace(first_frame=last.first_frame, step_frame=step_frame)
            else:
                break
            runs.pop()
        self._set_runs([*runs, run])

    def dispute_frames(self, first_frame: int, end_frame: int) -> None:
        self.disputed.add_range(first_frame, end_frame)
        self._set_runs(self.runs)

    def continue_backlog(self, offset_s: float, now: float) -> bool:
        """Give the last run the offset of a proven frame, if that is of the same burst."""
        if is_backlog := bool(self.runs) and self._is_backlog(self.runs[-1], offset_s, now):
            self.runs[-1] = self.runs[-1]._replace(offset_s=offset_s, measured_at=now)
        return is_backlog

    def discard_offsets(self) -> None:
        """Call after a suspension of unknown length. It can make an early run seem punctual."""
        if any(run.offset_s is not None for run in self.runs):
            self._set_runs([run._replace(offset_s=None, measured_at=0.0) for run in self.runs])

    def remove_frames(self, first_frame: int, end_frame: int) -> None:
        if self.unproven.intersect_range(first_frame, end_frame).range_count:
            self.disputed.remove_range(first_frame, end_frame)
            parts = (_split_run(run, first_frame, end_frame) for run in self.runs)
            self._set_runs([part for pair in parts for part in pair])

    def prove_runs(self, bounds: OffsetBounds, now: float) -> None:
        """Call when the radio is steadily within `bounds`, those of the cluster's clock.

        A suspension raises both offsets. So there was none since the first run that is within
        `bounds` too, and every arrival time from then on can be compared with the cluster's.
        """
        kept, is_comparable = [], False
        for run in self.runs:
            is_proven = False
            if run.offset_s is not None:
                min_offset_s, max_offset_s = bounds.widen(now - run.measured_at)
                is_comparable |= min_offset_s <= run.offset_s <= max_offset_s
                is_proven = is_comparable and run.offset_s <= max_offset_s
            if not is_proven:
                kept.append(run)
        if len(kept) < len(self.runs):
            self._set_runs(kept)

    def has_leading_run(self, max_offset_s: float, now: float) -> bool:
        """Return whether a probe could show a run to be early."""
        return any(self._is_leading(run, max_offset_s, now) for run in self.runs)

    def mark_early_runs(
        self, max_offset_s: float, probed_at: float, now: float, is_clock_disputed: bool
    ) -> bool:
        """Return whether any is new. A probe that was sent at `probed_at` gave `max_offset_s`.

        `prove_runs` still proves such a run if the cluster's clock was behind, and is corrected.
        """
        runs: list[Run] = []
        future_frame = math.floor((now + max_offset_s) / self._frame_period_s) + 1
        for run in self.runs:
            if run.measured_at > probed_at or not self._is_leading(run, max_offset_s, now):
                runs.append(run)
            elif is_clock_disputed:
                self.disputed.add_range(run.first_frame, run.end_frame)
            else:
                frame = min(run.step_frame, future_frame)
                head, tail = _split_run(run, frame, frame)
                runs += Run(head.first_frame, head.end_frame), tail._replace(is_early=True)
        if is_changed := runs != self.runs:
            self._set_runs(runs)
        return is_changed

    def _is_leading(self, run: Run, max_offset_s: float, now: float) -> bool:
        if run.is_early:
            return False
        if run.offset_s is None:
            return (run.end_frame - 1) * self._frame_period_s - now > max_offset_s
        return run.offset_s > max_offset_s + MAX_DRIFT * (now - run.measured_at)

    def _is_backlog(self, run: Run, offset_s: float, now: float) -> bool:
        """Return whether `run` is a burst, faster than real time, that reaches `offset_s` next."""
        return (
            run.offset_s is not None
            and run.offset_s + RESOLUTION_S < offset_s
            and not run.is_early
            and run.steady_count <= self._max_burst_count
            and now - run.measured_at <= MAX_BURST_PAUSE_S
        )

    def _set_runs(self, runs: list[Run]) -> None:
        self.runs = limit_runs([run for run in runs if run.first_frame < run.end_frame])
        """In order of arrival."""
        self.unproven = self.disputed.copy()
        """With the frames of all runs. These sets can include frames without a measurement."""
        self.early = FrameSet()
        for run in self.runs:
            self.unproven.add_range(run.first_frame, run.end_frame)
            if run.is_early:
                self.early.add_range(run.first_frame, run.end_frame)


def limit_runs(runs: list[Run]) -> list[Run]:
    """Merge runs while there are too many. Drop their evidence only if no other merge exists."""
    while len(runs) > MAX_RUN_COUNT:
        cost_s, index = min(zip(starmap(_get_merge_cost, pairwise(runs)), count()))
        if cost_s < math.inf:
            first, second = runs[index : index + 2]
            merged = first._replace(
                end_frame=second.end_frame,
                step_frame=second.end_frame,
                steady_count=first.steady_count + second.steady_count,
            )
            runs = [*runs[:index], merged, *runs[index + 2 :]]
            continue
        ordered = sorted(runs, key=lambda run: run.first_frame)
        pair = min(pairwise(ordered), key=lambda item: item[1].end_frame - item[0].first_frame)
        end_frame = max(run.end_frame for run in pair)
        merged = Run(pair[0].first_frame, end_frame, step_frame=end_frame)
        runs = [merged, *(run for run in runs if run not in pair)]
    return runs


def _get_merge_cost(first: Run, second: Run) -> float:
    """Return how much `first` overstates the offset of the next run, or inf if it cannot stand in.

    Whatever proves a run also proves a later one with a lower offset. The reverse holds for being
    early, so `step_frame` exempts a merged run from that.
    """
    if first.is_early or second.is_early or first.end_frame > second.first_frame:
        return math.inf
    if first.offset_s is None or second.offset_s is None:
        is_lossless = first.offset_s == second.offset_s and first.end_frame == second.first_frame
        return 0.0 if is_lossless else math.inf
    return first.offset_s - second.offset_s if first.offset_s >= second.offset_s else math.inf


def _split_run(run: Run, first_frame: int, end_frame: int) -> tuple[Run, Run]:
    """Return the parts before `first_frame` and from `end_frame` on. Either can be empty."""
    return (
        run._replace(end_frame=min(run.end_frame, first_frame)),
        run._replace(first_frame=max(run.first_frame, end_frame)),
    )
