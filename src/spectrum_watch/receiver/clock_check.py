"""Decides whether a measurement's time label is proven, early or unproven. No I/O.

An "offset" here is a frame's start in Unix time minus its monotonic arrival time. The usual
measurement is proven on arrival by one comparison, with `get_max_offset`. The wall clock only
withholds a proof, if it shows that the machine may have been suspended since the arrival.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

from spectrum_watch.configuration import Configuration
from spectrum_watch.protocol.fusion import ClockReply
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver.arrivals import (
    MAX_BURST_GAP_S,
    MAX_BURST_PAUSE_S,
    RESOLUTION_S,
    Arrivals,
    is_contiguous,
)
from spectrum_watch.receiver.clock import OffsetBounds, ReceiverClock, SuspensionDetector


class Label(Enum):
    PROVEN = auto()
    UNPROVEN = auto()
    EARLY = auto()


class Arrival(NamedTuple):
    measurement: Measurement
    arrived_at: float
    label: Label
    is_suspended: bool = False
    """Whether the machine may have been suspended since `arrived_at`."""


class _Resend:
    """The backlog with which the radio's link began, until it has caught up."""

    def __init__(self, frame_period_s: float) -> None:
        self.listed_end_frame = 0
        """The backlog's frames before this one have been listed as unproven."""
        self._frame_period_s = frame_period_s
        self._frames: range | None = None
        self._offset_s, self._measured_at = -math.inf, math.inf

    def add_frames(self, first_frame: int, end_frame: int, offset_s: float, now: float) -> int:
        """Return the backlog's first frame if these continue it, and otherwise `first_frame`."""
        if (frames := self._frames) is not None:
            is_next = is_contiguous(frames.stop, first_frame, self._frame_period_s)
            if not is_next or now - self._measured_at > MAX_BURST_PAUSE_S:
                self._measured_at = -math.inf
                return first_frame
            first_frame = frames.start
        self._frames = range(first_frame, end_frame)
        if offset_s > self._offset_s + RESOLUTION_S:
            self._offset_s, self._measured_at = offset_s, now
        return first_frame


class ClockCheck:
    def __init__(
        self,
        configuration: Configuration,
        clock: ReceiverClock,
        arrivals: Arrivals,
        suspensions: SuspensionDetector,
    ) -> None:
        self.has_leading_run = bool(arrivals.runs)
        """Whether the next probe may show stored measurements to be early."""
        self.is_awaiting_proof = False
        """Whether the radio's next measurements may prove stored ones."""
        self._clock, self._arrivals, self._band = clock, arrivals, configuration.band
        self._suspensions = suspensions
        self._frame_period_s = configuration.band.frame_period_ms / 1000
        self._tolerance_s = configuration.timing.clock_tolerance_ms / 1000
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._resend = _Resend(self._frame_period_s)
        self._radio_offset_s = -math.inf
        """The maximum since the last `update_estimates`."""
        self._deferred: list[Arrival] = []
        """Measurements that seem early. They are unanswered until a probe decides or times out."""
        self._are_probes_answered = False
        self._punctual_since = math.inf
        """The first punctual measurement's arrival since the last unproven one."""
        self._evidence_at: float | None = None if arrivals.runs else -math.inf
        """When the runs last changed. For those of an earlier process, the first request's time."""

    @property
    def is_probe_awaited(self) -> bool:
        return bool(self._deferred) or (self.has_leading_run and self._are_probes_answered)

    @property
    def is_undecided(self) -> bool:
        return bool(self._deferred) or self.has_leading_run or self.is_awaiting_proof

    def start_link(self) -> None:
        self._deferred, self._resend = [], _Resend(self._frame_period_s)

    def observe_reply(self, reply: ClockReply, now: float) -> bool:
        """Return whether it shows stored measurements to be ahead of the cluster's clock."""
        if (sent_at := reply.probe.sent_at) > now:  # The probe is from before a reboot.
            return False
        self._clock.observe_reply(reply.clock_time_ms / 1000, sent_at, now)
        self._are_probes_answered, max_offset_s = True, self.get_max_offset(now)
        self._deferred = [
            item._replace(label=Label.EARLY)
            if item.arrived_at <= sent_at and self._get_offset(item) > max_offset_s
            else item
            for item in self._deferred
        ]
        return self._arrivals.mark_early_runs(max_offset_s, sent_at, now, reply.is_disputed)

    def observe_proven_frames(self, first_frame: int, end_frame: int, offset_s: float) -> None:
        """`offset_s` is these frames' largest."""
        now = (end_frame - 1) * self._frame_period_s - offset_s
        self._observe_frames(first_frame, end_frame, offset_s, now)
        if not self._arrivals.runs:
            return
        if self._arrivals.continue_backlog(offset_s, now):
            self._evidence_at = now
        min_offset_s = self._clock.get_min_offset(now) - self._frame_period_s
        if offset_s >= min_offset_s:
            # The backlog of a radio that is ahead also seems punctual, but only for an instant.
            self._punctual_since = min(self._punctual_since, now)
            if now - self._punctual_since >= MAX_BURST_GAP_S:
                self._arrivals.prove_runs(OffsetBounds(min_offset_s, self.get_max_offset(now)), now)
                self._evidence_at = -math.inf
                self.update_state(now)

    def check_measurement(self, measurement: Measurement, now: float) -> Arrival | None:
        """Return None if it is deferred. `take_decided_arrivals` then returns it."""
        frame, max_offset_s = measurement.frame, self.get_max_offset(now)
        offset_s = frame * self._frame_period_s - now
        self.check_suspension(now)
        if offset_s <= max_offset_s:
            self.observe_proven_frames(frame, frame + 1, offset_s)
            return Arrival(measurement, now, Label.PROVEN)
        backlog_frame = self._observe_frames(frame, frame + 1, offset_s, now)
        arrival, self._punctual_since = Arrival(measurement, now, Label.UNPROVEN), math.inf
        # The backlog of a clock that is ahead seems proven, until it reaches the future.
        is_listed = frame - 1 in self._arrivals.unproven and not self._deferred
        if backlog_frame < frame and max_offset_s > -math.inf and not is_listed:
            first_frame = max(backlog_frame, self._resend.listed_end_frame)
            self._resend.listed_end_frame = frame + 1
            self.add_unproven_frames(first_frame, frame + 1, now)
        self._clock.request_probe()
        if not (self._deferred or self._is_reply_expected(now)):
            return arrival
        self._deferred.append(arrival)
        return None

    def take_decided_arrivals(self, now: float) -> list[Arrival]:
        """A deferred one that no longer leads is unproven: this machine may have been suspended."""
        oldest = next((item for item in self._deferred if item.label is not Label.EARLY), None)
        if oldest and now - oldest.arrived_at > self._link_timeout_s:
            self._are_probes_answered = False
        decided: list[Arrival] = []
        deferred, self._deferred = self._deferred, []
        max_offset_s = self.get_max_offset(now) if self._is_reply_expected(now) else math.inf
        for item in deferred:
            is_decided = item.label is Label.EARLY or self._get_offset(item) <= max_offset_s
            (decided if is_decided else self._deferred).append(item)
        return decided

    def add_unproven_frames(
        self, first_frame: int, end_frame: int, arrived_at: float, *, is_suspended: bool = False
    ) -> None:
        self._arrivals.add_frames(first_frame, end_frame, None if is_suspended else arrived_at)
        self._evidence_at, self._punctual_since = arrived_at, math.inf
        self.has_leading_run = self.is_awaiting_proof = True

    def update_state(self, now: float) -> None:
        """Call when the cluster's time has been observed. It sets the two public flags."""
        if self._evidence_at is None:
            self._evidence_at = now
        timeout_s, runs = self._link_timeout_s + 2 * self._frame_period_s, self._arrivals.runs
        self.is_awaiting_proof = now - self._evidence_at < timeout_s and any(
            run.offset_s is not None and not run.is_early for run in runs
        )
        self.has_leading_run = self._arrivals.has_leading_run(self.get_max_offset(now), now)
        if self.is_probe_awaited:
            self._clock.request_probe()

    def has_deferred_frame(self, end_frame: int) -> bool:
        return any(item.measurement.frame < end_frame for item in self._deferred)

    def get_max_offset(self, now: float) -> float:
        """Return the largest offset of a measurement that is proven on arrival."""
        return self._clock.get_max_offset(now) + self._tolerance_s

    def get_future_frame(self, now: float) -> int:
        """Return the first frame that has not begun, or `FRAME_LIMIT` if that is unknown."""
        time = now + self.get_max_offset(now)
        return self._band.get_frame(time) + 1 if time > -math.inf else FRAME_LIMIT

    def update_estimates(self, now: float) -> None:
        """Call periodically."""
        self.check_suspension(now)
        offset_s, self._radio_offset_s = self._radio_offset_s, -math.inf
        self._clock.update_estimates(offset_s + self._frame_period_s, now)

    def check_suspension(self, now: float) -> None:
        """Call before `observe_proven_frames`."""
        if self._suspensions.detect_suspension(now):
            self._arrivals.discard_offsets()
            self._deferred = [item._replace(is_suspended=True) for item in self._deferred]

    def _is_reply_expected(self, now: float) -> bool:
        is_cluster_active = self._clock.get_request_age(now) <= self._link_timeout_s
        return self._are_probes_answered and is_cluster_active

    def _observe_frames(self, first_frame: int, end_frame: int, offset_s: float, now: float) -> int:
        self._radio_offset_s = max(self._radio_offset_s, offset_s)
        return self._resend.add_frames(first_frame, end_frame, offset_s, now)

    def _get_offset(self, arrival: Arrival) -> float:
        return arrival.measurement.frame * self._frame_period_s - arrival.arrived_at
