"""Drives an `Ingest` with a disk in memory."""

from collections import Counter

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, Endpoint, ReceiverSite, Timing
from spectrum_watch.protocol.fusion import ClockProbe, ClockReply
from spectrum_watch.protocol.ingest import Matrix, Measurement
from spectrum_watch.receiver.ingest import Ingest
from tests.peers import BAND, generate_matrix, generate_values

START_FRAME = 100_000
"""The frame that begins at `now` = 0."""
COMMIT_PERIOD_S = 0.5
CONFIGURATION = Configuration(
    cluster_id="test",
    first_frame=0,
    band=BAND,
    timing=Timing(clock_tolerance_ms=50),
    coordinators=(Endpoint("localhost", 1),),
    holders=(Endpoint("localhost", 2),),
    gateways=(Endpoint("localhost", 3),),
    aggregators=(Endpoint("localhost", 4),),
    receivers=(ReceiverSite("localhost", 5),),
)


def create_measurement(frame, seed=None):
    return Measurement(frame, generate_values(frame if seed is None else seed).tobytes())


class IngestDriver:
    def __init__(self, files=None, matrix=None, is_time_known=True, **settings):
        self.configuration = replace(CONFIGURATION, **settings)
        self.files = files or {}
        self.now = self.wall_clock_error_s = self.suspended_s = 0.0
        self.is_recheck_answered = True
        self.restart()
        if is_time_known:
            self.ingest.clock.observe_request(self.get_time(), self.now)
        if files is None:
            self.send_messages(Matrix((generate_matrix() if matrix is None else matrix).tobytes()))

    def get_time(self):
        start_time = BAND.get_start_time(self.configuration.first_frame + START_FRAME)
        return start_time + self.now + self.suspended_s

    def restart(self, boot_id="first"):
        self.counters, self._replies = Counter(), []
        self.ingest = Ingest(
            self.configuration,
            0,
            self.files,
            self._replies.append,
            self.counters,
            lambda: self.get_time() + self.wall_clock_error_s,
            boot_id,
        )

    def take_replies(self):
        replies = self._replies[:]
        self._replies.clear()
        return replies

    def send_messages(self, *messages):
        for message in messages:
            self.ingest.handle_message(message, self.now)
        if self.is_recheck_answered and self.ingest.is_probe_awaited:
            self.complete_probe()
        return self.take_replies()

    def send_frames(self, *frames):
        return self.send_messages(*map(create_measurement, frames))

    def observe_cluster(self, closed_end_frame=0, saved_end_frame=0, delay_s=0):
        clock_time_ms = int(1000 * (self.get_time() - delay_s))
        saved_end_frame = max(saved_end_frame, closed_end_frame)
        self.ingest.observe_cluster(clock_time_ms, closed_end_frame, saved_end_frame, self.now)

    def complete_probe(self, delay_s=0, cluster_offset_s=0):
        """`delay_s` is the link's delay in each direction."""
        clock_time_ms = int(1000 * (self.get_time() + cluster_offset_s - delay_s))
        reply = ClockReply(ClockProbe(0, self.now - 2 * delay_s), clock_time_ms)
        self.ingest.observe_reply(reply, self.now)

    def start_commit(self):
        return self.ingest.start_commit(self.now)

    def apply_writes(self, writes):
        for name, offset, data in writes:
            content = self.files.get(name, b"").ljust(offset, b"\0")
            self.files[name] = content[:offset] + (data and data + content[offset + len(data) :])

    def commit(self, error=None):
        """Run one group commit, and return the replies to the radio."""
        if writes := self.start_commit():
            self.apply_writes([] if error else writes)
            self.ingest.finish_commit(writes, error)
        return self.take_replies()

    def get_outcome(self, frame):
        return self.ingest.classify_span(frame, frame + 1)

    def has_frames(self, *frames):
        return all(
            self.ingest.get_measurement(frame) == create_measurement(frame).values
            for frame in frames
        )
