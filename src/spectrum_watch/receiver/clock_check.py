"""Decides whether a measurement arrived before its frame began, or defers that decision. No I/O.

An "offset" here is a frame's start in Unix time minus its monotonic arrival time.
"""

import itertools
import math
from collections import deque
from typing import NamedTuple

from spectrum_watch.configuration import Configuration
from spectrum_watch.protocol.fusion import ClockReply
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver.arrivals import MAX_CLOCK_JUMP_S, Arrivals
from spectrum_watch.receiver.clock import ReceiverClock

MAX_RETAINED_BYTES = 16 << 20


class Arrival(NamedTuple):
    measurement: Measurement
    arrived_at: float
    backlog_frame: int
    """The result of `Arrivals.track_resend`."""
    is_confirmed: bool
    """Whether the cluster's clock shows that the frame had begun at `arrived_at`."""


class ClockCheck:
    def __init__(
        self, configuration: Configuration, clock: ReceiverClock, arrivals: Arrivals
    ) -> None:
        self._clock, self._arrivals, self._band = clock, arrivals, configuration.band
        self._frame_period_s = configuration.band.frame_period_ms / 1000
        self._tolerance_s = configuration.timing.clock_tolerance_ms / 1000
        self._link_timeout_s = configuration.timing.link_timeout_ms / 1000
        self._radio_offset_s = -math.inf
        """The maximum since the last `update_estimates`."""
        self._deferred: list[Arrival] = []
        """Measurements that seem early. They are unanswered until the clock is rechecked."""
        self._future_refused_at = -math.inf
        self._is_link_probed = False
        """Whether the radio's link was open at the last probe's reply."""
        self._bound_assumed_at = math.inf
        """Since when refusals rest on `_has_radio_stepped`, rather than on a probe."""
        self.retained: deque[Arrival] = deque(
            maxlen=MAX_RETAINED_BYTES // (4 * self._band.projection_count)
        )
        """Those refused measurements. They were not early if this machine had been suspended."""
        self._min_retained_offset_s = math.inf

    def start_link(self) -> None:
        self._deferred, self._is_link_probed, self._future_refused_at = [], False, -math.inf
        self._arrivals.start_link()

    def observe_reply(self, reply: ClockReply, now: float) -> None:
        self._clock.observe_reply(reply.clock_time_ms / 1000, reply.probe.sent_at, now)
        self._is_link_probed |= self._clock.has_upper_bound

    def take_confirmed_refusals(self, now: float, probe_sent_at: float) -> list[Measurement]:
        """Return those of `retained` that arrived on time. An answered probe discards the rest.

        Those that seem late are discarded too: a later suspension makes early frames seem so.
        """
        confirmed, max_offset_s = [], self.get_max_offset(now)
        if self._min_retained_offset_s <= max_offset_s:
            arrivals, self._min_retained_offset_s = list(self.retained), math.inf
            self.retained.clear()
            for arrival in arrivals:
                if (offset_s := self._get_offset(arrival)) > max_offset_s:
                    self._retain_arrival(arrival)
                elif offset_s + self._frame_period_s >= self._clock.get_min_offset(
                    now - arrival.arrived_at
                ):
                    confirmed.append(arrival.measurement)
        if self._bound_assumed_at <= probe_sent_at <= now:
            self._bound_assumed_at = self._min_retained_offset_s = math.inf
            self.retained.clear()
        return confirmed

    def observe_frames(self, first_frame: int, end_frame: int, offset_s: float) -> int:
        """Return the result of `Arrivals.track_resend`. `offset_s` is these frames' largest."""
        self._radio_offset_s = max(self._radio_offset_s, offset_s)
        return self._arrivals.track_resend(first_frame, end_frame, offset_s)

    def check_measurement(self, measurement: Measurement, now: float) -> Arrival | None:
        """Return None if it is deferred. `take_decided_arrivals` then returns it."""
        clock, frame = self._clock, measurement.frame
        offset_s = frame * self._frame_period_s - now
        backlog_frame = self.observe_frames(frame, frame + 1, offset_s)
        arrival = Arrival(measurement, now, backlog_frame, offset_s <= self.get_max_offset(now))
        is_known_ahead = now - self._future_refused_at <= self._link_timeout_s
        if not arrival.is_confirmed and not is_known_ahead and clock.has_upper_bound:
            clock.start_recheck(now)
        if arrival.is_confirmed or clock.recheck_started_at is None:
            return arrival
        self._deferred.append(arrival)
        if backlog_frame < frame:  # Tasks must not use the backlog before the recheck ends.
            self._arrivals.add_frames(backlog_frame, frame + 1, now)
        return None

    def take_decided_arrivals(self, now: float) -> list[Arrival]:
        deferred, self._deferred, decided = self._deferred, [], []
        max_offset_s = self.get_max_offset(now)
        for arrival in deferred:
            is_confirmed = self._get_offset(arrival) <= max_offset_s
            if is_confirmed or self._clock.recheck_started_at is None:
                decided.append(arrival._replace(is_confirmed=is_confirmed))
            else:
                self._deferred.append(arrival)
        return decided

    def has_deferred_frame(self, end_frame: int) -> bool:
        return any(item.measurement.frame < end_frame for item in self._deferred)

    def is_future_frame(self, frame: int, newest_frame: int, now: float) -> bool:
        """Return whether an unconfirmed `frame` is to be refused.

        Without the cluster's time, it must contradict the wall clock and `newest_frame`.
        """
        if self._clock.has_upper_bound:
            return True
        wall_time = now + self._clock.get_wall_offset(now)
        newest_time = newest_frame * self._frame_period_s
        jump_s = frame * self._frame_period_s - max(wall_time, newest_time)
        return abs(newest_time - wall_time) <= MAX_CLOCK_JUMP_S < jump_s - self._frame_period_s

    def note_future_refusal(self, arrival: Arrival, now: float) -> None:
        self._future_refused_at = now
        if self._bound_assumed_at <= now:
            self._retain_arrival(arrival)

    def get_max_offset(self, now: float) -> float:
        return self._clock.get_max_offset(now) + self._tolerance_s

    def get_future_frame(self, now: float) -> int:
        """Return the first frame that has not begun, or `FRAME_LIMIT` before the first request."""
        time = now + self.get_max_offset(now)
        return self._band.get_frame(time) + 1 if time > -math.inf else FRAME_LIMIT

    def check_stored_frames(self, now: float) -> bool:
        """Return whether some have just proved to be early."""
        arrivals, was_checked = self._arrivals, self._arrivals.is_checked
        arrivals.bound_unknown_offsets(self._clock.get_wall_offset(now), now)
        arrivals.check_runs(self.get_max_offset(now), self._clock.has_upper_bound, now)
        return bool(arrivals.runs) and arrivals.is_checked and not was_checked

    def update_estimates(self, now: float) -> bool:
        """Call periodically. Return whether the radio's clock has resolved disputed frames."""
        offset_s, self._radio_offset_s = self._radio_offset_s, -math.inf
        self._clock.update_estimates(offset_s + self._frame_period_s, now)
        self._arrivals.bound_unknown_offsets(self._clock.get_wall_offset(now), now)
        return self._arrivals.resolve_disputed_runs(offset_s)

    def expire_recheck(self, previous_frame: int, now: float) -> bool:
        """Return whether a recheck has timed out. `previous_frame` preceded the deferred ones."""
        started_at = self._clock.recheck_started_at
        if started_at is None or now - started_at <= self._link_timeout_s:
            return False
        if has_stepped := self._has_radio_stepped(previous_frame, now):
            self._bound_assumed_at = now
        self._clock.cancel_recheck(is_bound_valid=has_stepped)
        return True

    def _retain_arrival(self, arrival: Arrival) -> None:
        self.retained.append(arrival)
        self._min_retained_offset_s = min(self._min_retained_offset_s, self._get_offset(arrival))

    def _get_offset(self, arrival: Arrival) -> float:
        return arrival.measurement.frame * self._frame_period_s - arrival.arrived_at

    def _has_radio_stepped(self, previous_frame: int, now: float) -> bool:
        """Return whether the deferred frames are early, rather than this machine was suspended.

        This decides only if the cluster is unreachable. Any sign of a suspension prevails, because
        a refusal loses the measurements: the radio has reconnected, its frames have no gap as long
        as their lead, or the wall clock agrees with them.
        """
        if not (self._is_link_probed and self._deferred):
            return self._is_link_probed
        frames = [previous_frame, *(item.measurement.frame for item in self._deferred)]
        gap_s = max(b - a - 1 for a, b in itertools.pairwise(frames)) * self._frame_period_s
        offset_s = max(map(self._get_offset, self._deferred))
        is_wall_time = offset_s <= self._clock.get_wall_offset(now) + self._tolerance_s
        return gap_s >= offset_s - self.get_max_offset(now) and not is_wall_time
