"""Chooses which emissions to measure in each window of maps, and merges the levels for the log.

A new coordinator starts with no state, so a failover loses the levels of about two seconds.
"""

import struct
from bisect import bisect_left
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from spectrum_watch.configuration import Band, NodeId
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import convert_to_bitmap, decode_bitmap, encode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.levels import (
    MAX_GAP_FRAME_COUNT,
    MAX_SEGMENT_COUNT,
    REFRESH_WINDOW_COUNT,
    RUN_FORMAT,
    LevelQuery,
    LevelReport,
    LevelRequest,
    LevelSummary,
    Segment,
    add_levels,
    count_slot_frames,
    encode_report,
    get_window_size,
)
from spectrum_watch.protocol.records import MapRecord, Method

TARGET_SAMPLE_COUNT = 50
"""Averages frame-to-frame fading to a standard deviation of 0.9 dB."""
MIN_SAMPLE_COUNT = 4
MAX_SINGLE_FRAME_COUNT = 8
"""Per window. A frequency hopper would otherwise fill every report."""
MAX_AGE_WINDOW_COUNT = 60
"""In a dense band, a channel's priority grows for this many windows after its last report."""
SUMMARY_TIMEOUT_S = 1.6
MAX_OPEN_REPORT_COUNT = 3

_pack_run = struct.Struct(RUN_FORMAT).pack


@dataclass(slots=True)
class _Track:
    """One channel, for as long as it is listed without a gap over MAX_GAP_FRAME_COUNT.

    It is either one emission or a series of slots.
    """

    channel: int
    start_frame: int
    last_frame: int
    emission_start_frame: int
    frames: list[int] = field(default_factory=list)
    """Those of the current window."""
    sample_count: int = 0
    refresh_frame: int = 0


@dataclass(slots=True)
class _OpenReport:
    report: LevelReport
    pending_aggregators: set[NodeId]
    deadline: float


class LevelCollector:
    """`get_assignments` returns disjoint receiver bitmaps by aggregator."""

    def __init__(
        self,
        band: Band,
        send: Callable[[NodeId, Message], None],
        get_assignments: Callable[[], Mapping[NodeId, int]],
    ) -> None:
        self._send, self._get_assignments = send, get_assignments
        self._window_size = get_window_size(band)
        self._stride = -(-self._window_size // TARGET_SAMPLE_COUNT)
        self._max_slot_frames = count_slot_frames(band)
        self.reset_state()

    def reset_state(self) -> None:
        """Forget the records so far: after an election, the log may hold others."""
        self._first_frame = self._contributors = self._resolved_frame = 0
        self._supports: dict[int, Sequence[int]] = {}
        self._latest_tracks: dict[int, _Track] = {}
        self._window_tracks: list[_Track] = []
        self._is_dense = False
        """Whether the window has a covariance map."""
        self._measured_frames: dict[int, int] = {}
        """By channel, the first frame of the latest window that measured it."""
        self._reports: dict[int, _OpenReport] = {}

    def process_record(self, record: MapRecord, now: float) -> MapRecord:
        """Note the next record of the log. Return it with a finished report, if there is one."""
        frame = record.frame
        if frame >= self._first_frame + self._window_size:
            self._close_window(record, now)
        self._supports[frame] = record.channels
        self._is_dense |= record.method is Method.COVARIANCE
        self._contributors |= convert_to_bitmap(record.contributors)
        for channel in record.channels:
            self._add_listing(channel, frame)
        if record.is_resolved:
            self._resolved_frame = frame
        oldest = next(iter(self._reports.values()), None)
        if oldest is None or (oldest.pending_aggregators and now < oldest.deadline):
            return record
        report = self._reports.pop(oldest.report.first_frame).report
        return replace(record, levels=encode_report(report)) if report.responders else record

    def handle_summary(self, aggregator: NodeId, summary: LevelSummary) -> None:
        item = self._reports.get(summary.first_frame)
        if item is None or aggregator not in item.pending_aggregators:
            return
        item.pending_aggregators.remove(aggregator)
        report = item.report
        if len(summary.strongest) != len(report.segments):
            raise ProtocolError(
                f"a level summary has {len(summary.strongest)} of {len(report.segments)} segments"
            )
        responders = decode_bitmap(report.responders) | decode_bitmap(summary.responders)
        report.responders = encode_bitmap(responders)
        for segment, strongest in zip(report.segments, summary.strongest, strict=True):
            add_levels(segment.strongest, strongest)

    def _add_listing(self, channel: int, frame: int) -> None:
        track = self._latest_tracks.get(channel)
        if track is None or frame > track.last_frame + MAX_GAP_FRAME_COUNT + 1:
            track = _Track(channel, frame, frame, frame)
        elif track.last_frame < self._resolved_frame:
            if track.last_frame - track.emission_start_frame >= self._max_slot_frames:
                track = _Track(channel, frame, frame, frame)
            track.emission_start_frame = frame
        elif track.start_frame < track.emission_start_frame <= frame - self._max_slot_frames:
            track = self._split_track(track)
        if not track.frames:
            self._window_tracks.append(track)
        self._latest_tracks[channel], track.last_frame = track, frame
        track.frames.append(frame)

    def _split_track(self, slots: _Track) -> _Track:
        """Move the latest emission of `slots`, which is too long for a slot, to a new track."""
        start_frame = slots.emission_start_frame
        index = bisect_left(slots.frames, start_frame)
        track = _Track(slots.channel, start_frame, slots.last_frame, start_frame)
        slots.frames, track.frames = slots.frames[:index], slots.frames[index:]
        self._window_tracks = [item for item in (*self._window_tracks, track) if item.frames]
        return track

    def _close_window(self, following: MapRecord, now: float) -> None:
        if len(self._reports) < MAX_OPEN_REPORT_COUNT and (
            tracks := self._choose_tracks(following)
        ):
            request, report = self._create_request(tracks)
            assignments = self._get_assignments()
            for aggregator, receivers in assignments.items():
                assigned = encode_bitmap(receivers & self._contributors)
                self._send(aggregator, LevelQuery(assigned, request))
            deadline = now + SUMMARY_TIMEOUT_S
            self._reports[report.first_frame] = _OpenReport(report, set(assignments), deadline)
        for track in self._window_tracks:
            track.frames.clear()
        self._latest_tracks = {track.channel: track for track in self._window_tracks}
        self._first_frame, self._supports, self._window_tracks = following.frame, {}, []
        self._contributors, self._is_dense = 0, False

    def _choose_tracks(self, following: MapRecord) -> list[_Track]:
        """Return the longest tracks that are new or due for a refresh, then the ended ones."""
        due, ended = [], []
        for track in self._window_tracks:
            if track.sample_count < TARGET_SAMPLE_COUNT or self._first_frame >= track.refresh_frame:
                due.append(track)
            elif self._has_ended(track, following):
                ended.append(track)
        due.sort(key=lambda track: -len(track.frames) * self._get_weight(track.channel))
        # A weak carrier has many tracks, which must not displace another channel's only one.
        longest = {track.channel: track for track in reversed(due)}
        due.sort(key=lambda track: (len(track.frames) == 1, longest[track.channel] is not track))
        count = sum(len(track.frames) > 1 for track in due) + MAX_SINGLE_FRAME_COUNT
        return (due[:count] + ended)[:MAX_SEGMENT_COUNT]

    def _get_weight(self, channel: int) -> int:
        """A dense band always has more due tracks than a report, so its channels take turns."""
        if not self._is_dense:
            return 1
        age = self._first_frame - self._measured_frames.get(channel, 0)
        return min(age, MAX_AGE_WINDOW_COUNT * self._window_size)

    def _has_ended(self, track: _Track, following: MapRecord) -> bool:
        if self._latest_tracks[track.channel] is not track:
            return True
        if track.last_frame - track.emission_start_frame < self._max_slot_frames:
            return following.frame > track.last_frame + MAX_GAP_FRAME_COUNT + 1
        return track.last_frame < self._resolved_frame or track.channel not in following.channels

    def _create_request(self, tracks: Sequence[_Track]) -> tuple[LevelRequest, LevelReport]:
        """Sample the same frames for all `tracks` where possible: a receiver fits each once."""
        first_frame = self._first_frame
        sampled: set[int] = set()
        for track in tracks:
            regular = [frame for frame in track.frames if frame % self._stride == 0]
            is_enough = len(regular) >= MIN_SAMPLE_COUNT
            sampled.update(regular if is_enough else track.frames[:MIN_SAMPLE_COUNT])
        frames = sorted(sampled)
        runs, segments = [], []
        for track in tracks:
            start, end = track.frames[0], track.frames[-1] + 1
            count = len(sampled.intersection(track.frames))
            track.sample_count += count
            self._measured_frames[track.channel] = first_frame
            track.refresh_frame = first_frame + REFRESH_WINDOW_COUNT * self._window_size
            runs.append(
                _pack_run(track.channel, bisect_left(frames, start), bisect_left(frames, end))
            )
            start_offset, end_offset = track.start_frame - first_frame, end - first_frame
            segments.append(Segment(track.channel, start_offset, end_offset, count, []))
        offsets = [frame - first_frame for frame in frames]
        fitted_frames = () if self._is_dense else frames
        supports = _encode_supports([self._supports[frame] for frame in fitted_frames])
        request = LevelRequest(first_frame, offsets, supports, b"".join(runs))
        return request, LevelReport(first_frame, b"", segments)


def _encode_supports(supports: Sequence[Sequence[int]]) -> bytes:
    runs = []
    starts: dict[int, int] = {}
    for index, channels in enumerate([*supports, ()]):
        for channel in starts.keys() ^ channels:
            if channel in starts:
                runs.append(_pack_run(channel, starts.pop(channel), index))
            else:
                starts[channel] = index
    return b"".join(runs)
