"""Emission detection: the one rule that turns a sequence of maps into emissions.

Each channel is tracked separately, as a run from its first listing to its last. Adjacent runs with
the same start and end are one emission, so an emission covers no sample that a map shows idle.

A run ends at the first map that shows its channel idle. Other frames that do not list it are gaps:
`insufficient` frames, unresolved maps, and maps with an uncovered region that has lost a receiver
since the channel was last listed.
"""

from collections.abc import Callable, Iterable
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from spectrum_watch.formats.coverage import Regions
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_bitmap, convert_to_ranges
from spectrum_watch.protocol.records import MapRecord, Status


class Emission(msgspec.Struct, array_like=True, gc=False):
    """Frames `[start_frame, end_frame)` of channels `first_channel` to `last_channel`."""

    start_frame: int
    end_frame: int
    """One past the last frame that listed the channels."""
    first_channel: int
    last_channel: int
    start_uncertain: bool
    """The frame before `start_frame` does not show the channels idle."""
    peak_score_tenths: int = 0
    gap_frame_count: int = 0
    """Frames inside the emission in which a channel was not observable."""
    end_uncertain: bool = False
    """`end_frame` does not show the channels idle."""
    peak_supporter_count: int = 0


get_key: Callable[[Emission], tuple[int, int]] = attrgetter("start_frame", "first_channel")


class TrackerState(msgspec.Struct, array_like=True):
    runs: list[Emission] = []
    """The open runs, by channel."""
    suspended: dict[int, Ranges] = {}
    """For each run that the previous map did not list, the contributors of its last listing."""
    previous_contributors: Ranges = ()
    previous_missing: Ranges = ()
    ok_end_frame: int = -1
    """One past the latest resolved map."""


class EmissionTracker:
    """Follows maps in frame order. A frame that is skipped counts as `insufficient`."""

    def __init__(self, regions: Regions, state: TrackerState) -> None:
        self.runs = {run.first_channel: replace(run) for run in state.runs}
        self._regions = regions
        self._suspended = dict(state.suspended)
        self._previous_contributors = state.previous_contributors
        self._previous_missing = convert_to_bitmap(state.previous_missing)
        self.ok_end_frame = state.ok_end_frame

    def get_state(self) -> TrackerState:
        return TrackerState(
            [replace(self.runs[channel], end_uncertain=True) for channel in sorted(self.runs)],
            dict(self._suspended),
            self._previous_contributors,
            convert_to_ranges(self._previous_missing),
            self.ok_end_frame,
        )

    def is_covered(self, end_frame: int) -> bool:
        """Return whether the latest map ends at `end_frame`, is resolved and covers all regions."""
        return self.ok_end_frame == end_frame and not self._previous_missing

    def add_record(self, record: MapRecord) -> tuple[list[Emission], list[Emission]]:
        """Return the runs that `record` starts and those that it ends."""
        if record.status is Status.INSUFFICIENT:
            return [], []
        frame, end_frame, runs = record.frame, record.frame + 1, self.runs
        start_uncertain = self.ok_end_frame != frame or bool(
            self._previous_missing
            and self._previous_missing & convert_to_bitmap(record.contributors)
        )
        started = []
        listings = zip(record.channels, record.score_tenths, record.supporter_counts, strict=True)
        for channel, score, supporter_count in listings:
            if channel in runs:
                run = runs[channel]
                if run.end_frame < frame:
                    run.gap_frame_count += frame - run.end_frame
                    self._suspended.pop(channel, None)
                run.end_frame = end_frame
                if score > run.peak_score_tenths:
                    run.peak_score_tenths = score
            else:
                run = Emission(frame, end_frame, channel, channel, start_uncertain, score)
                runs[channel] = run
                started.append(run)
            if supporter_count > run.peak_supporter_count:
                run.peak_supporter_count = supporter_count
        missing = self._regions.get_coverage(record).missing_receivers
        ended = self._end_unlisted(record, missing) if len(runs) > len(record.channels) else []
        self._previous_contributors, self._previous_missing = record.contributors, missing
        if record.is_resolved:
            self.ok_end_frame = end_frame
        return started, ended

    def _end_unlisted(self, record: MapRecord, missing: int) -> list[Emission]:
        frame, suspended, ended = record.frame, self._suspended, []
        is_saturated = not record.is_resolved
        for run in [run for run in self.runs.values() if run.end_frame <= frame]:
            channel = run.first_channel
            if is_saturated or missing:
                contributors = suspended.setdefault(channel, self._previous_contributors)
                if is_saturated or missing & convert_to_bitmap(contributors):
                    continue
            if suspended:
                suspended.pop(channel, None)
            run.end_uncertain = run.end_frame < frame
            ended.append(self.runs.pop(channel))
        return ended


def merge_runs(runs: Iterable[Emission]) -> list[Emission]:
    """Return the emissions that `runs` form, in key order."""
    emissions: list[Emission] = []
    adjacent_channel = -1
    for run in sorted(runs, key=get_key):
        if (
            run.first_channel == adjacent_channel
            and (last := emissions[-1]).start_frame == run.start_frame
            and last.end_frame == run.end_frame
        ):
            emissions[-1] = replace(
                last,
                last_channel=run.last_channel,
                peak_score_tenths=max(last.peak_score_tenths, run.peak_score_tenths),
                gap_frame_count=max(last.gap_frame_count, run.gap_frame_count),
                peak_supporter_count=max(last.peak_supporter_count, run.peak_supporter_count),
            )
        else:
            emissions.append(run)
        adjacent_channel = run.last_channel + 1
    return emissions
