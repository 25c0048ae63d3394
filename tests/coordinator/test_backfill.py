from collections import Counter
from random import Random

import pytest

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.backfill import MAX_LISTED_RANGE_COUNT, Backfill
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import (
    MAX_UNRECOVERED_RANGE_COUNT,
    MapRecord,
    Status,
    decode_record,
    encode_record,
)

HOLDERS = [NodeId(Role.HOLDER, number) for number in range(3)]
SEGMENT_RECORD_COUNT = 50


class BackfillDriver:
    """One record per frame from frame 0. Holder 0 declines every read."""

    def __init__(self, records=()):
        self.log = [encode_record(record) for record in records]
        self.now = 0.0
        self.replace_coordinator()

    def replace_coordinator(self):
        last_record = decode_record(self.log[-1]) if self.log else None
        self.backfill = Backfill(last_record, HOLDERS, Counter())

    def serve_read(self):
        self.now += 1
        backfill, now = self.backfill, self.now
        if request := backfill.create_read(HOLDERS, now):
            holder, read = request
            start = read.frame - read.frame % SEGMENT_RECORD_COUNT
            records = self.log[start : start + SEGMENT_RECORD_COUNT] if holder.number else []
            for _ in range(2):
                backfill.handle_segment(holder, Segment(0, b"", records), now)

    def run_frame(self, has_quorum, is_solvable, status=Status.OK):
        self.serve_read()
        backfill = self.backfill
        backfill.start_pass(len(self.log), self.now)
        while frames := backfill.take_range():
            for frame in filter(is_solvable, range(*frames)):
                backfill.add_result(MapRecord(frame, 1, status, (), ()))
        status = Status.OK if has_quorum else Status.INSUFFICIENT
        record = MapRecord(len(self.log), 1, status, (), ())
        record = backfill.annotate_record(record, not has_quorum)
        self.log.append(encode_record(record))
        return record

    def list_mapped_frames(self):
        records = map(decode_record, self.log)
        maps = [item for record in records for item in (record, *record.recovered)]
        return sorted(item.frame for item in maps if item.status is Status.OK)


@pytest.mark.parametrize("seed", range(4))
def test_every_frame_of_600_outages_gets_one_map_across_failovers(seed):
    random, driver, pending = Random(seed), BackfillDriver(), set()
    for frame in range(3000):
        if random.random() < 0.01:
            driver.replace_coordinator()
        # The first outages stay undecided, and must not block the recovery of later ones.
        record = driver.run_frame(frame % 5 > 2, lambda key: key > 1500 and key % 5 == 1)
        pending -= {item.frame for item in record.recovered}
        pending |= {frame} if record.status is Status.INSUFFICIENT else set()
        assert len(record.unrecovered) <= MAX_LISTED_RANGE_COUNT
        assert record.count_unrecovered_frames() == len(pending)
        assert (record.unrecovered[0][0], record.unrecovered[-1][1]) == (0, max(pending) + 1)
    assert 1501 not in pending
    driver.replace_coordinator()
    for _ in range(200):
        record = driver.run_frame(True, lambda _: True)
    assert record.unrecovered == ()
    assert driver.list_mapped_frames() == list(range(len(driver.log)))


def test_frames_that_closed_without_a_map_stay_closed_after_a_failover():
    driver = BackfillDriver()
    for frame in range(300):
        driver.run_frame(frame % 3 == 2, lambda key: key % 3 == 1, Status.INSUFFICIENT)
    driver.replace_coordinator()
    for _ in range(50):
        record = driver.run_frame(True, lambda _: False)
        assert record.count_unrecovered_frames() == 100
    for _ in range(5):
        driver.run_frame(True, lambda _: True)
    recovered = [item.frame for data in driver.log for item in decode_record(data).recovered]
    assert recovered == list(range(0, 300, 3))


@pytest.mark.parametrize("range_count", [40, 600])
def test_reading_after_a_failover_does_not_grow_with_the_age_of_a_merged_range(range_count):
    driver = BackfillDriver()
    for frame in range(20_000):
        is_outage = frame < 2 * range_count and frame % 2 == 0
        record = MapRecord(frame, 1, Status.INSUFFICIENT if is_outage else Status.OK, (), ())
        driver.log.append(encode_record(driver.backfill.annotate_record(record, is_outage)))
    driver.replace_coordinator()
    for _ in range(7000 // SEGMENT_RECORD_COUNT):
        driver.run_frame(True, lambda _: True)
    assert driver.list_mapped_frames() == list(range(len(driver.log)))


def test_longest_list_of_the_format_is_recovered():
    ranges = tuple((2 * index, 2 * index + 1) for index in range(MAX_UNRECOVERED_RANGE_COUNT))
    statuses = [Status.INSUFFICIENT, Status.OK] * len(ranges)
    records = [MapRecord(frame, 1, status, (), ()) for frame, status in enumerate(statuses)]
    records.append(MapRecord(len(records), 1, Status.OK, (), (), unrecovered=ranges))
    driver = BackfillDriver(records)
    for _ in range(20):
        driver.run_frame(True, lambda _: True)
    assert driver.list_mapped_frames() == list(range(len(driver.log)))


def test_announcements_close_exactly_the_frames_with_saved_maps():
    driver, closed = BackfillDriver(), set()
    for frame in range(2000):
        driver.run_frame(frame % 2 == 1 or frame > 1500, lambda key: key % 10 == 2)
        saved_end_frame = frame - 2
        if message := driver.backfill.take_announcement(saved_end_frame, frame):
            assert message.end_frame <= saved_end_frame
            listed = {key for item in message.ranges for key in range(*item)}
            closed |= set(range(message.start_frame, message.end_frame)) - listed
    assert sorted(closed) == [key for key in driver.list_mapped_frames() if key <= max(closed)]
    assert max(closed) > 1980
