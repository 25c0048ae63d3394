"""The level machines of a fleet, connected without a network."""

from collections import deque

import msgspec
import numpy as np
from msgspec.structs import replace

from spectrum_watch.aggregator.levels import LevelMerger
from spectrum_watch.configuration import Band, NodeId, Role
from spectrum_watch.coordinator.levels import LevelCollector
from spectrum_watch.protocol.levels import decode_report
from spectrum_watch.protocol.records import MapRecord, Method, Status
from spectrum_watch.receiver.levels import LevelMeter
from spectrum_watch.receiver.measurement_ring import MeasurementRing
from spectrum_watch.recovery.matrix import prepare_matrix

BAND = Band(channel_count=256, projection_count=32)
RECEIVER_COUNT = 24
FIRST_FRAME = 10**9


class LevelFleet:
    """Even receivers use aggregator 0, and odd ones aggregator 1."""

    def __init__(self, calibrations_db=(0,) * RECEIVER_COUNT, matrix_mean=0):
        self.generator = np.random.default_rng(0)
        self.matrices = self.generator.normal(matrix_mean, 1, (RECEIVER_COUNT, 32, 256)) / 32**0.5
        self.prepared = list(map(prepare_matrix, self.matrices))
        self.rings = [MeasurementRing(BAND) for _ in calibrations_db]
        self.meters = list(map(LevelMeter, self.rings, calibrations_db))
        self.mergers = [LevelMerger(self.create_sender(number)) for number in range(2)]
        assignments = {NodeId(Role.AGGREGATOR, number): 0x555555 << number for number in range(2)}
        self.collector = LevelCollector(BAND, self.create_sender(0), lambda: assignments)
        self.precisions = np.array([np.eye(32)] * RECEIVER_COUNT)
        self.queue, self.offline, self.records = deque(), set(), []

    def create_sender(self, number):
        return lambda recipient, message: self.queue.append((number, recipient, message))

    def run_frames(self, frame_count, levels_db):
        """`levels_db` maps each channel to its level over the noise: one, or one per receiver."""
        for _ in range(frame_count):
            frame, now = FIRST_FRAME + len(self.records), len(self.records) / 100
            measurements = self.generator.standard_normal((RECEIVER_COUNT, 32))
            for channel, level_db in levels_db.items():
                amplitudes = self.generator.choice((-1, 1), RECEIVER_COUNT) * 10 ** (level_db / 20)
                measurements += self.matrices[:, :, channel] * amplitudes[:, None]
            for ring, measurement in zip(self.rings, measurements.astype("<f4"), strict=True):
                ring.add_measurements([(frame, measurement.tobytes())])
            record = MapRecord(
                frame, 1, Status.OK, ((0, RECEIVER_COUNT - 1),), (), tuple(sorted(levels_db))
            )
            if len(levels_db) > 32:
                record = replace(record, status=Status.SATURATED, method=Method.COVARIANCE)
            self.records.append(self.collector.process_record(record, now))
            for merger in self.mergers:
                merger.advance(now)
            while self.queue:
                self.deliver_message(*self.queue.popleft(), now)

    def deliver_message(self, sender, recipient, message, now):
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))
        if recipient in self.offline:
            return
        if recipient.role is Role.AGGREGATOR:
            self.mergers[recipient.number].handle_query(NodeId(Role.COORDINATOR, 0), message, now)
        elif recipient.role is Role.COORDINATOR:
            self.collector.handle_summary(NodeId(Role.AGGREGATOR, sender), message)
        else:
            self.mergers[sender].handle_answer(
                recipient.number, self.answer_request(recipient.number, message)
            )

    def answer_request(self, receiver_id, request):
        model = self.prepared[receiver_id], self.precisions[receiver_id]
        return self.meters[receiver_id].answer_request(request, *model)

    def finish_reports(self):
        self.run_frames(280, {})
        return [decode_report(record.levels) for record in self.records if record.levels]
