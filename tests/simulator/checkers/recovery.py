"""Promise 7: a frame with 60% of its measurements acknowledged gets one map, live or recovered.

The accuracy and contributor checkers compare the recovered maps' contents.
"""

from collections import defaultdict
from functools import partial

from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.ingest import Acknowledgement
from spectrum_watch.protocol.records import Exclusion, Status
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.checkers.liveness import wait_until
from tests.simulator.world import ViolationError

RESEND_TIME_S = 0.5
"""For radios to resend, and receivers to acknowledge, what remains after the last fault."""


class RecoveryChecker:
    def __init__(self, cluster, saved_maps):
        self._world = cluster.world
        self._saved_maps = saved_maps
        self._acknowledged = defaultdict(int)
        self._unrecovered = {}
        """Each `insufficient` frame without a recovered map, and its roster."""
        self._open_frames = set()
        """Those that the log has not closed. A closed frame keeps the roster that it had then."""
        self._retired_quarantined = self._discarded = 0
        """Both are excluded from every open frame. Only `_discarded` may make one close."""
        cluster.world.send_observers[Acknowledgement].append(self._observe_acknowledgement)
        saved_maps.record_observers.append(self._check_record)

    def wait_for_recovered_maps(self, unavailable=0):
        """Measurements of the receivers in the bitmap `unavailable` make no frame due."""
        self._world.run_for(RESEND_TIME_S)
        list_due_frames = partial(self._list_due_frames, self._saved_maps.end_frame, unavailable)
        while due := list_due_frames():
            description = f"promise 7: none of {len(due)} frames from {due[0]} was recovered"
            wait_until(self._world, lambda: list_due_frames() != due, description)

    def _list_due_frames(self, end_frame, unavailable):
        rosters = {frame: self._get_current_roster(frame) for frame in self._unrecovered}
        return [
            frame
            for frame, (members, quarantined) in rosters.items()
            if frame < end_frame
            and 5 * (self._acknowledged[frame] & members & ~(quarantined | unavailable)).bit_count()
            >= 3 * members.bit_count()
        ]

    def _observe_acknowledgement(self, receiver, radio, acknowledgement):
        for frame in acknowledgement.frames:
            self._acknowledged[frame] |= 1 << receiver.number

    def _check_record(self, record):
        self._retired_quarantined = convert_to_bitmap(record.retired_quarantined)
        self._discarded = convert_to_bitmap(record.discarded)
        for item in record.recovered:
            if item.frame not in self._unrecovered:
                raise ViolationError(f"promise 7: frame {item.frame} got a second map")
            if _get_roster(item) != self._get_current_roster(item.frame):
                raise ViolationError(f"promise 7: frame {item.frame} got another frame's roster")
            has_quorum = 5 * len(list_contributors(item)) >= 3 * item.get_roster().bit_count()
            if item.status is Status.INSUFFICIENT or item.frame_count != 1 or not has_quorum:
                raise ViolationError(f"promise 7: {item} is not the map of one frame")
            del self._unrecovered[item.frame]
            self._open_frames.discard(item.frame)
        if record.status is Status.INSUFFICIENT:
            frames = range(record.frame, record.end_frame)
            self._unrecovered |= dict.fromkeys(frames, _get_roster(record))
            self._open_frames.update(frames)
        listed = {frame for bounds in record.closed for frame in range(*bounds)}
        closed = self._open_frames & listed if record.unrecovered else self._open_frames
        self._unrecovered |= {
            frame: self._exclude_receivers(frame, self._discarded) for frame in closed
        }
        self._open_frames -= closed

    def _get_current_roster(self, frame):
        excluded = self._retired_quarantined | self._discarded if frame in self._open_frames else 0
        return self._exclude_receivers(frame, excluded)

    def _exclude_receivers(self, frame, excluded):
        members, quarantined = self._unrecovered[frame]
        return members, quarantined | (excluded & members)


def _get_roster(record):
    return record.get_roster(), record.get_excluded(Exclusion.QUARANTINED)
