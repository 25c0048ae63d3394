"""Keeps a carrier at the detection limit, which only some maps list, from alerting at every return.

A run is *weak* if a covariance map starts it with a score under `MAX_WEAK_SCORE_TENTHS`. It is a
*repeat* if its channel's previous weak run ended within the hold time. That time is `HOLD_STEP_S`
for each weak run of the series, up to `MAX_STEP_COUNT`: a single hop hides little, and a carrier
that is seldom listed soon has the longest hold. See journal/decisions/enforcement/weak-repeats.md.
"""

from collections.abc import Iterable
from math import ceil

from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.protocol.records import FRAME_LIMIT

MAX_WEAK_SCORE_TENTHS = 300
HOLD_STEP_S = 1.0
MAX_STEP_COUNT = 10

RepeatState = dict[int, tuple[int, int]]
"""By channel: the end frame of its latest weak run (`FRAME_LIMIT` if open), and its hold steps."""


class RepeatFilter:
    def __init__(self, band: Band, state: RepeatState) -> None:
        self._series = dict(state)
        self._step_frames = ceil(1000 * HOLD_STEP_S / band.frame_period_ms)

    def get_state(self, frame: int) -> RepeatState:
        """Return, in canonical form, the series that a run from `frame` on can continue."""
        first_frame = frame - MAX_STEP_COUNT * self._step_frames
        self._series = {
            channel: item
            for channel, item in sorted(self._series.items())
            if item[0] >= first_frame
        }
        return dict(self._series)

    def end_runs(self, runs: Iterable[Emission]) -> None:
        series = self._series
        for run in runs if series else ():
            if (item := series.get(run.first_channel)) and item[0] == FRAME_LIMIT:
                series[run.first_channel] = run.end_frame, item[1]

    def start_weak_run(self, channels: list[int], frame: int) -> bool:
        """Return whether it is a repeat on all of `channels`."""
        is_repeat = True
        for channel in channels:
            end_frame, step_count = self._series.get(channel, (0, 0))
            if frame - end_frame > MAX_STEP_COUNT * self._step_frames:
                step_count = 0
            is_repeat &= frame - end_frame <= step_count * self._step_frames
            self._series[channel] = FRAME_LIMIT, min(step_count + 1, MAX_STEP_COUNT)
        return is_repeat
