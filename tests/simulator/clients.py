"""What stands outside the simulated product: radios, a log writer and a log reader."""

import math

from spectrum_watch.client.radio import RadioMachine
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.control import Change, RosterAction
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import Read, Segment, Subscribe
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord, Status, decode_record
from tests.simulator.world import UNIX_OFFSET_S


class Radio(RadioMachine):
    """The production client, with a front end that measures each frame by its own clock."""

    def __init__(self, band, workload, number, read_wall_clock, matrix_scale=1):
        matrix = matrix_scale * workload.matrices[number]
        super().__init__(band, NodeId(Role.RECEIVER, number), matrix, None)
        self._band, self._workload = band, workload
        self._read_wall_clock = read_wall_clock
        self._last_frame = band.get_frame(read_wall_clock()) - 1
        self._values = None
        self.skips_frames = self.repeats_values = False

    def advance(self, now):
        time = self._read_wall_clock()
        frame = self._band.get_frame(time) - 1
        if frame != self._last_frame and not self.skips_frames:
            if not self.repeats_values:
                self._values = self._workload.get_measurements(frame)[self._receiver.number]
            self.submit(Measurement(frame, self._values.tobytes()))
        self._last_frame = frame
        return min(super().advance(now), now + self._band.get_start_time(frame + 2) - time + 1e-4)


class LogWriter(StateMachine):
    """Stands in for the coordinator in log mode: while it leads, it appends unique records."""

    def __init__(self, configuration, proposer, random, interval_s):
        super().__init__()
        self.proposer = proposer
        proposer.outbox, proposer.eligible = self.outbox, True
        proposer.gateways = configuration.list_nodes(Role.GATEWAY)  # Only the checker sees these.
        self.handle_connect = proposer.handle_connect
        self.handle_disconnect = proposer.handle_disconnect
        self._first_frame = configuration.first_frame
        self._random = random
        self._interval_s = interval_s
        self._append_time = 0.0

    def handle_message(self, peer, message, now):
        self.proposer.handle_message(peer, message, now)

    def advance(self, now):
        proposer, random = self.proposer, self._random
        if proposer.epoch is not None and now >= self._append_time:
            self._append_time = now + random.uniform(0, 2 * self._interval_s)
            if proposer.has_capacity:
                last = proposer.last_record
                frame = last.end_frame if last else self._first_frame
                frame_count, channels = random.choice((1, 1, 3)), (random.getrandbits(30),)
                proposer.append([MapRecord(frame, frame_count, Status.OK, (), (), channels)])
        deadline = proposer.advance(now)
        return deadline if proposer.epoch is None else min(deadline, self._append_time)


class LogReader(StateMachine):
    """Subscribes at every holder and reads random frames. `start_audit` reads everything."""

    def __init__(self, configuration, random):
        super().__init__()
        self._first_frame = self._end_frame = configuration.first_frame
        self._holders = configuration.list_nodes(Role.HOLDER)
        self._random = random
        self._receiver_count = len(configuration.receivers)
        self._read_time = 0.0
        self._audit_end_frame = None
        self.audit_frames = {}
        """The next frame of each holder that has not served the whole log yet."""
        self.archive_frame = None
        """A further frame to read periodically."""

    def start_audit(self, end_frame, start_frame=None):
        self._audit_end_frame = end_frame
        self.audit_frames = dict.fromkeys(self._holders, start_frame or self._first_frame)

    def submit_change(self, coordinators):
        """A random discard would nearly always be refused; see `test_retired_receivers.py`."""
        action = self._random.choice(
            [item for item in RosterAction if item is not RosterAction.DISCARD]
        )
        self.submit_action(coordinators, action, self._random.randrange(self._receiver_count))

    def submit_action(self, coordinators, action, receiver_id):
        change = Change(
            self._end_frame,
            b"change",
            self._end_frame,
            action,
            (receiver_id,),
            max_frame_count=FRAME_LIMIT,
        )
        self.outbox += [(coordinator, change) for coordinator in coordinators]

    def handle_connect(self, peer, now):
        if peer.role is Role.HOLDER:
            self.send(peer, Subscribe())

    def handle_message(self, peer, message, now):
        if type(message) is not Segment or not message.records:
            return
        end_frame = decode_record(message.records[-1]).end_frame
        self._end_frame = max(self._end_frame, end_frame)
        if message.request_id == self.audit_frames.get(peer):
            del self.audit_frames[peer]
            if end_frame < self._audit_end_frame:
                self.audit_frames[peer] = end_frame
                self.send(peer, Read(end_frame, end_frame))

    def advance(self, now):
        if now >= self._read_time:
            self._read_time = now + 0.1
            frame = self._random.randint(self._first_frame - 1, self._end_frame + 1)
            self.send(self._random.choice(self._holders), Read(1, frame))
            self.outbox += [(peer, Read(frame, frame)) for peer, frame in self.audit_frames.items()]
            if self.archive_frame is not None:
                self.outbox += [(peer, Read(1, self.archive_frame)) for peer in self._holders]
        return self._read_time


def get_first_frame(band, now):
    return math.ceil((UNIX_OFFSET_S + now) * 1000 / band.frame_period_ms)
