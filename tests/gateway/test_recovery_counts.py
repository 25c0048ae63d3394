"""Counts, pages and exports of frames that were recovered, or that await recovery."""

import json
from collections import Counter

import pytest

from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.emissions import parse_cursor, read_emissions
from spectrum_watch.gateway.history.receivers import read_receiver_history
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, create_record
from tests.gateway.test_history import build_index, export_annotations
from tests.gateway.test_incidents import create_log


def test_receiver_history_uses_recovered_maps(tmp_path):
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT, frame_count=6)
    log.append(recovered=tuple(create_record(outage.frame + offset) for offset in (0, 1, 4)))
    frames = range(FIRST_FRAME, log.end_frame)
    reader = build_index(log, tmp_path)
    result = json.loads(read_receiver_history(reader, 1, frames, 9, True))
    assert +Counter(result["frame_counts"]) == {"used": 5, "offline": 3}
    spans = [(item["fate"], item["to_frame"] - item["from_frame"]) for item in result["spans"]]
    assert spans == [("used", 3), ("offline", 2), ("used", 1), ("offline", 1), ("used", 1)]
    descending = json.loads(read_receiver_history(reader, 1, frames, 9, True, is_descending=True))
    assert descending["spans"] == result["spans"][::-1]


def create_resumed_log():
    """Return a log with channels 5 and 9 active after a long outage, and its first frame."""
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT, frame_count=5000)
    log.append([5, 9])
    return log, outage.frame


def test_sigmf_export_keeps_a_carrier_whose_start_is_recovered_between_parts(tmp_path):
    log, frame = create_resumed_log()

    def get_reader(part):
        if part.start > frame:
            log.append(recovered=(create_record(frame, [9]),))
        return build_index(log, tmp_path)

    annotations = export_annotations(get_reader, range(FIRST_FRAME, log.end_frame))
    emissions = [item for item in annotations if item["core:label"] == "emission"]
    assert [item["core:freq_lower_edge"] for item in emissions] == [109e6, 105e6]


def test_emission_pages_list_each_carrier_once_while_recovery_moves_its_start(tmp_path):
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT, frame_count=5000)
    log.append([1, 3, 5, 7, 9], unrecovered=((outage.frame, outage.end_frame),))
    query, cursor, channels = (range(FIRST_FRAME, log.end_frame), range(64), 1), None, []
    for frame in range(outage.end_frame - 1, outage.end_frame - 6, -1):
        page = json.loads(read_emissions(build_index(log, tmp_path), *query, cursor, 1))
        channels += [item["first_channel"] for item in page["emissions"]]
        cursor = page["next_cursor"] and parse_cursor(page["next_cursor"])
        recovered = (create_record(frame, [1, 5, 9]),)
        log.append(recovered=recovered, unrecovered=((outage.frame, frame),))
    assert (channels, cursor) == ([1, 5, 9, 3, 7], None)


def create_merged_log():
    """Of three outages of 4 frames, the second can get no maps. One range lists the others."""
    log = create_log()
    for end_offset, count in (5, 0), (5, 0), (15, 8):
        ranges = ((FIRST_FRAME + 1, FIRST_FRAME + end_offset),)
        log.append((), Status.INSUFFICIENT, 4, unrecovered=ranges, unrecovered_count=count)
        log.append(unrecovered=ranges, unrecovered_count=count)
    return log


def count_awaiting(reader, start_offset, end_offset):
    page = read_alerts(reader, range(FIRST_FRAME + start_offset, FIRST_FRAME + end_offset), None, 1)
    return json.loads(page)["observation"]["awaiting_recovery_count"]


def test_merged_range_counts_only_the_frames_that_await_recovery(tmp_path):
    reader = build_index(create_merged_log(), tmp_path)
    assert [count_awaiting(reader, *item) for item in [(0, 16), (3, 8), (7, 12)]] == [8, 2, 1]


@pytest.mark.parametrize("closed_offsets", [[(2, 4)], [(2, 4), (6, 8)], [(2, 4), (7, 10)]])
def test_frames_that_close_inside_a_merged_range_are_not_counted(tmp_path, closed_offsets):
    log = create_merged_log()
    build_index(log, tmp_path)
    closed = tuple((FIRST_FRAME + start, FIRST_FRAME + stop) for start, stop in closed_offsets)
    log.append(unrecovered=log.records[-1].unrecovered, unrecovered_count=6, closed=closed)
    reader = build_index(log, tmp_path)
    assert (count_awaiting(reader, 0, 8), count_awaiting(reader, 8, 16)) == (2, 4)
