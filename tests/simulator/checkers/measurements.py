"""Promise 4: an acknowledged measurement survives a restart, and is used or explicitly excluded."""

from collections import defaultdict

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.fusion import Answer, Outcome, Request
from spectrum_watch.protocol.ingest import Acknowledgement, Measurement
from spectrum_watch.protocol.records import Exclusion, Status
from tests.simulator.world import ViolationError


class MeasurementChecker:
    def __init__(self, cluster, saved_maps):
        self._saved_maps = saved_maps
        self._acknowledged = defaultdict(set)
        self._task_frames, self._newest_measurements = {}, {}
        self._repeated = defaultdict(set)
        self._skipped, self._silent = defaultdict(set), defaultdict(set)
        """The frames whose maps list a receiver as `no_measurement`, and may as `radio_silent`."""
        self._unprovable, self._timed_boots = defaultdict(set), {}
        """The frames that arrived before the first request of a boot."""
        self._processes = cluster.world.processes
        self._mapped_frames = set()
        self._roster = (1 << cluster.workload.receiver_count) - 1
        world = cluster.world
        world.send_observers[Acknowledgement].append(self._observe_acknowledgement)
        world.receive_observers[Measurement].append(self._observe_measurement)
        world.receive_observers[Request].append(self._observe_request)
        world.send_observers[Answer].append(self._check_answer)
        saved_maps.record_observers.append(self._check_record)

    def _observe_acknowledgement(self, receiver, radio, acknowledgement):
        self._acknowledged[receiver].update(acknowledgement.frames)
        self._check_skipped_frames(receiver, acknowledgement.frames)

    def _check_skipped_frames(self, receiver, frames):
        for frame in frames:
            if frame in self._skipped[receiver] and frame in self._acknowledged[receiver]:
                raise ViolationError(
                    f"promise 4: {receiver} acknowledged frame {frame} and is `no_measurement`"
                )

    def _observe_measurement(self, radio, receiver, measurement):
        """A radio that skips one whole period of the workload repeats its previous buffer."""
        if self._timed_boots.get(receiver) != self._processes[receiver].boot_count:
            self._unprovable[receiver].add(measurement.frame)
        newest = self._newest_measurements.setdefault(receiver, measurement)
        if measurement.frame > newest.frame:
            self._newest_measurements[receiver] = measurement
            if measurement.values == newest.values:
                self._repeated[receiver].add(measurement.frame)

    def _observe_request(self, aggregator, receiver, request):
        self._timed_boots[receiver] = self._processes[receiver].boot_count
        for task in request.tasks:
            frame = request.progress.saved_end_frame + task.frame_offset
            self._task_frames[receiver, aggregator, task.id] = range(
                frame, frame + task.frame_count
            )

    def _check_answer(self, receiver, aggregator, answer):
        for task_id, outcome in (answer.outcomes or {}).items():
            if outcome in (Outcome.STORED, Outcome.MIXED):
                continue
            frames = self._task_frames[receiver, aggregator, task_id]
            if outcome is Outcome.INVALID and self._repeated[receiver].issuperset(frames):
                continue
            if outcome is Outcome.UNPROVEN and self._unprovable[receiver].issuperset(frames):
                continue
            if outcome is Outcome.WAITING:
                self._silent[receiver].update(frames)
            for frame in filter(self._is_open, self._acknowledged[receiver].intersection(frames)):
                raise ViolationError(
                    f"promise 4: {receiver} acknowledged frame {frame} and answers {outcome.name}"
                )

    def _is_open(self, frame):
        if frame in self._mapped_frames:  # A record's merged range also covers frames with maps.
            return False
        last = self._saved_maps.saved[-1]
        return frame >= last.end_frame or any(a <= frame < b for a, b in last.record.unrecovered)

    def _check_record(self, record):
        """Only a logged administrative change may alter who is accounted for."""
        if record.get_roster() != self._roster and not record.attachments:
            raise ViolationError(f"promise 4: frame {record.frame} does not account for the roster")
        self._roster = record.get_roster()
        for item in (record, *record.recovered):
            if item.status is not Status.INSUFFICIENT:
                self._mapped_frames.add(item.frame)
            frames = range(item.frame, item.end_frame)
            for receiver in _list_excluded(item, Exclusion.NO_MEASUREMENT):
                self._skipped[receiver].update(frames)
                self._check_skipped_frames(receiver, frames)
            for receiver in _list_excluded(item, Exclusion.RADIO_SILENT):
                if not self._silent[receiver].issuperset(frames):
                    raise ViolationError(f"promise 4: the radio of {receiver} was not silent")


def _list_excluded(record, reason):
    return [NodeId(Role.RECEIVER, number) for number in iterate_bits(record.get_excluded(reason))]
