from collections import Counter

from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.protocol.records import MAX_UNRECOVERED_RANGE_COUNT, MapRecord, Status


def test_map_that_would_split_a_full_list_is_left_for_a_later_pass():
    ranges = tuple((10 * index, 10 * index + 3) for index in range(MAX_UNRECOVERED_RANGE_COUNT))
    backfill = Backfill(MapRecord(9000, 1, Status.OK, (), (), unrecovered=ranges), Counter())

    def recover_frames(live_frame, *frames):
        for frame in frames:
            backfill.add_map(MapRecord(frame, 1, Status.OK, (), ()))
        record = backfill.annotate_record(MapRecord(live_frame, 1, Status.OK, (), ()), False)
        return [item.frame for item in record.recovered], record.unrecovered

    assert recover_frames(9001, 1) == ([], ranges)
    assert recover_frames(9002, 1, 0, 2) == ([0, 1, 2], ranges[1:])
