"""Promise 4: an acknowledged measurement survives a restart, and is used or explicitly excluded."""

from collections import defaultdict

from spectrum_watch.protocol.bitmaps import iterate_bits
from spectrum_watch.protocol.fusion import Answer, Outcome, Request
from spectrum_watch.protocol.ingest import Acknowledgement
from tests.simulator.world import ViolationError


class MeasurementChecker:
    def __init__(self, cluster, saved_maps):
        self._saved_maps = saved_maps
        self._acknowledged = defaultdict(set)
        self._requests = {}
        self._roster = (1 << cluster.workload.receiver_count) - 1
        world = cluster.world
        world.send_observers[Acknowledgement].append(self._observe_acknowledgement)
        world.receive_observers[Request].append(self._observe_request)
        world.send_observers[Answer].append(self._check_answer)
        saved_maps.record_observers.append(self._check_record)

    def _observe_acknowledgement(self, receiver, radio, acknowledgement):
        self._acknowledged[receiver].update(acknowledgement.frames)

    def _observe_request(self, aggregator, receiver, request):
        self._requests[receiver, aggregator, request.sequence] = request.work

    def _check_answer(self, receiver, aggregator, answer):
        if not answer.outcomes:
            return
        work = self._requests[receiver, aggregator, answer.sequence]
        spans = [(frame, frame + 1) for frame in work.frames] + work.probes
        absent = answer.outcomes.get(Outcome.SKIPPED, 0) | answer.outcomes.get(Outcome.WAITING, 0)
        for index in iterate_bits(absent):
            start, end = spans[index]
            unsaved = range(max(start, self._saved_maps.end_frame), end)
            if lost := self._acknowledged[receiver].intersection(unsaved):
                raise ViolationError(
                    f"promise 4: {receiver} acknowledged frame {min(lost)} and no longer has it"
                )

    def _check_record(self, record):
        """Only a logged administrative change may alter who is accounted for."""
        if record.get_roster() != self._roster and not record.attachments:
            raise ViolationError(f"promise 4: frame {record.frame} does not account for the roster")
        self._roster = record.get_roster()
