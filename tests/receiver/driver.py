"""Drives a `Receiver` state machine with a disk in memory."""

import numpy as np
from msgspec.structs import replace

from spectrum_watch.protocol.fusion import (
    Answer,
    ClockProbe,
    ClockReply,
    Outcome,
    Progress,
    Request,
    Task,
)
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.query import (
    Query,
    State,
)
from spectrum_watch.recovery.statistics import Shape
from tests.peers import AGGREGATOR, BAND, RADIO, generate_matrix, generate_values
from tests.simulator.cluster import create_configuration

CONFIGURATION = replace(create_configuration(5, 3), band=BAND, first_frame=0)
CLOCK_FRAME = 1000
SHAPE = Shape(BAND.projection_count, BAND.channel_count)
QUERY = Query(tuple(range(5, 10)), tuple(range(10, 25)), (State(0b111, 0b1111),), 800, 3)


def create_measurement(frame, seed=None):
    return Measurement(frame, generate_values(frame if seed is None else seed).tobytes())


def create_constant(frame, value):
    return Measurement(frame, np.full(BAND.projection_count, value, "<f4").tobytes())


def create_request(
    frames, saved_end_frame=0, ranges=(), clock_frame=CLOCK_FRAME, query=QUERY, unclosed_count=0
):
    """A task's id is its first frame."""
    tasks = [Task(frame, frame - saved_end_frame, query.encoded) for frame in frames]
    tasks += [Task(start, start - saved_end_frame, b"", end - start) for start, end in ranges]
    return Request(
        1, Progress(clock_frame * BAND.frame_period_ms, saved_end_frame, unclosed_count), tasks
    )


class Driver:
    def __init__(self, is_time_known=True, **settings):
        self.configuration = replace(CONFIGURATION, **settings)
        self.files = {}
        self.now = 0.0
        self.is_probe_answered = True
        self.restart()
        if is_time_known:
            clock_time = BAND.get_start_time(self.configuration.first_frame + CLOCK_FRAME)
            self.machine.ingest.clock.observe_request(clock_time, self.now)
        self.deliver(RADIO, Matrix(generate_matrix().tobytes()))

    def restart(self, peers=(RADIO, AGGREGATOR)):
        wall_clock = BAND.get_start_time(self.configuration.first_frame + CLOCK_FRAME)
        self.machine = Receiver(self.configuration, 0, self.files, lambda: wall_clock)
        for peer in peers:
            self.machine.handle_connect(peer, self.now)
        self.machine.advance(self.now)
        return self.take_messages(RADIO)

    def take_messages(self, peer):
        outbox = self.machine.outbox
        messages = [message for recipient, message in outbox if recipient == peer]
        outbox[:] = [item for item in outbox if item[0] != peer]
        return messages

    def take_answers(self):
        return [item for item in self.take_messages(AGGREGATOR) if type(item) is Answer]

    def deliver(self, peer, *messages):
        for message in messages:
            self.machine.handle_message(peer, message, self.now)
            if type(message) is Request and self.is_probe_answered:
                reply = ClockReply(ClockProbe(0, self.now), message.progress.clock_time_ms)
                self.machine.handle_message(peer, reply, self.now)
                self._clock_time_ms = reply.clock_time_ms
        if self.is_probe_answered and self.machine.ingest.is_probe_awaited:
            reply = ClockReply(ClockProbe(0, self.now), self._clock_time_ms)
            self.machine.handle_message(AGGREGATOR, reply, self.now)
        self.machine.advance(self.now)
        return self.take_answers() if peer == AGGREGATOR else self.take_messages(peer)

    def send_frames(self, *frames):
        return self.deliver(RADIO, *map(create_measurement, frames))

    def start_commit(self):
        self.now += self.configuration.timing.group_commit_ms / 1000 + 1e-6
        self.machine.advance(self.now)
        writes, self.machine.writes = self.machine.writes, []
        return writes

    def apply_writes(self, writes):
        for name, offset, data in writes:
            content = self.files.get(name, b"").ljust(offset, b"\0")
            self.files[name] = content[:offset] + data + content[offset + len(data) :]

    def commit(self, error=None):
        """Run one group commit, and return what the radio is told."""
        if writes := self.start_commit():
            self.apply_writes([] if error else writes)
            self.machine.finish_commit(writes, error)
        return self.take_messages(RADIO)

    def finish_writes(self, error=None):
        """Complete the commits that have started or are due, without advancing the time."""
        while writes := self.machine.writes:
            self.machine.writes = []
            self.apply_writes([] if error else writes)
            self.machine.finish_commit(writes, error)
            self.machine.advance(self.now)

    def silence_radio(self):
        """Let 5 s pass without the radio."""
        self.now += 5
        self.report_saved(0)
        self.finish_writes()

    def report_saved(self, saved_end_frame):
        self.deliver(AGGREGATOR, create_request([], saved_end_frame))

    def get_outcome(self, frame):
        (answer,) = self.deliver(AGGREGATOR, create_request([frame]))
        return Outcome.STORED if answer.payloads else answer.outcomes[frame]

    def get_payload(self, frame):
        return self.deliver(AGGREGATOR, create_request([frame]))[-1].payloads[frame]
