import struct

import numpy as np
import pytest

from spectrum_watch.cluster.locations import read_locations
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap
from spectrum_watch.protocol.levels import CODES_PER_DB, MAX_SEGMENT_COUNT, RUN_FORMAT, LevelRequest
from tests.location.fleet import FIRST_FRAME, RECEIVER_COUNT, LevelFleet

RISING_DB = 10 + 2.0 * np.arange(RECEIVER_COUNT)


def get_levels_db(segment):
    return {receiver_id: code / CODES_PER_DB for code, receiver_id in segment.strongest}


@pytest.mark.parametrize("matrix_mean", [0, 1])
def test_report_lists_the_strongest_receivers_of_each_channel(matrix_mean):
    fleet = LevelFleet(matrix_mean=matrix_mean)
    fleet.run_frames(100, {7: RISING_DB, 8: RISING_DB[::-1]})
    [report] = fleet.finish_reports()
    rising, falling = map(get_levels_db, report.segments)
    assert rising == pytest.approx({index: RISING_DB[index] for index in range(8, 24)}, abs=0.5)
    assert falling == pytest.approx({index: RISING_DB[~index] for index in range(16)}, abs=0.5)


def test_noise_is_subtracted_and_never_reported_as_a_level():
    fleet = LevelFleet()
    expected_db = 4 - 20 * np.log10(np.linalg.norm(fleet.matrices[:, :, 7], axis=1))
    fleet.run_frames(100, {7: np.where(np.arange(RECEIVER_COUNT) < 10, expected_db, -100)})
    levels_db = get_levels_db(fleet.finish_reports()[0].segments[0])
    assert set(levels_db) == set(range(10))
    assert np.mean(list(levels_db.values())) == pytest.approx(expected_db[:10].mean(), abs=0.6)


def test_calibration_applies_before_the_strongest_are_chosen():
    fleet = LevelFleet(calibrations_db=[-30] + [-100] * (RECEIVER_COUNT - 1))
    fleet.run_frames(100, {7: RISING_DB + 20})
    assert fleet.finish_reports()[0].segments[0].strongest[0] == (0, 0)


def test_calibration_is_optional_for_each_row_of_a_locations_file(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("latitude;longitude;calibration_db\n1;2;-93,5\n3;4;\n")
    assert read_locations(path) == [(1, 2, "default", -93.5), (3, 4, "default")]


def test_pause_separates_transmissions_and_time_slots_do_not():
    fleet = LevelFleet()
    for _ in range(5):
        fleet.run_frames(3, {7: RISING_DB})
        fleet.run_frames(3, {})
    fleet.run_frames(11, {})
    fleet.run_frames(1, {7: RISING_DB[::-1]})
    [report] = fleet.finish_reports()
    actual = [
        (item.start_offset, item.end_offset, item.strongest[0][1]) for item in report.segments
    ]
    assert actual == [(0, 27, 23), (41, 42, 0)]


def test_carriers_beyond_the_limit_wait_one_window_and_all_are_refreshed():
    fleet = LevelFleet()
    fleet.run_frames(700, dict.fromkeys(range(30), 40))
    reports = fleet.finish_reports()
    actual = [(item.first_frame - FIRST_FRAME, len(item.segments)) for item in reports]
    full = MAX_SEGMENT_COUNT
    assert actual == [(0, full), (100, 2), (500, full), (600, full)]
    assert [item.channel for item in reports[-1].segments[:2]] == [28, 29]  # Then the ended ones.


@pytest.mark.parametrize(("frame_count", "period"), [(203, 1), (299, 1), (300, 1), (251, 2)])
def test_last_window_of_a_transmission_is_measured(frame_count, period):
    fleet = LevelFleet()
    for offset in range(frame_count):
        fleet.run_frames(1, {} if offset % period else {7: RISING_DB})
    *_, report = reports = fleet.finish_reports()
    assert len(reports) == 2
    assert report.first_frame + report.segments[0].end_offset == FIRST_FRAME + frame_count


def test_report_is_saved_without_silent_nodes():
    fleet = LevelFleet()
    fleet.offline = {NodeId(Role.AGGREGATOR, 1), NodeId(Role.RECEIVER, 0)}
    fleet.run_frames(100, {7: RISING_DB})
    [report] = fleet.finish_reports()
    assert decode_bitmap(report.responders) == 0x555554
    assert set(get_levels_db(report.segments[0])) == set(range(2, 24, 2))


def test_receiver_without_the_frames_gives_no_levels():
    run = struct.pack(RUN_FORMAT, 7, 0, 1)
    assert LevelFleet().answer_request(0, LevelRequest(5, [0], run, run)).codes == []


@pytest.mark.parametrize("runs", [b"odd", struct.pack(RUN_FORMAT, 256, 0, 1)])
def test_malformed_request_is_refused(runs):
    with pytest.raises(ProtocolError, match="a level request"):
        LevelFleet().answer_request(0, LevelRequest(5, [0], runs, b""))


def test_each_turn_is_a_segment_and_slots_share_one():
    fleet = LevelFleet()
    for frame_count in (20, 20, 2, 2, 2, 20):
        fleet.run_frames(frame_count, {9: 20})
        fleet.run_frames(3, {})
    (report,) = fleet.finish_reports()
    extents = sorted((item.start_offset, item.end_offset) for item in report.segments)
    assert extents == [(0, 20), (23, 43), (46, 58), (61, 81)]


def test_dense_band_has_levels_for_a_channel_outside_the_model():
    """Eight strong carriers are in the receivers' models, and 60 weak ones act as noise."""
    fleet, strong = LevelFleet(), list(range(10, 18))
    columns = np.array([item.columns[strong] for item in fleet.prepared], float)
    fleet.precisions = np.linalg.inv(np.eye(32) + 1e6 * columns.mT @ columns)
    carriers = dict.fromkeys(strong, 60) | dict.fromkeys(range(100, 160), 0)
    audible_db = np.where(np.arange(RECEIVER_COUNT) < 12, RISING_DB + 10, -100)
    fleet.run_frames(100, carriers | {7: audible_db})
    segments = {item.channel: item for item in fleet.finish_reports()[0].segments}
    assert get_levels_db(segments[7]) == pytest.approx(dict(enumerate(audible_db[:12])), abs=1)
    assert list(get_levels_db(segments[10]).values()) == pytest.approx([60] * 16, abs=0.5)


def test_channels_of_a_dense_band_take_turns_and_a_new_one_goes_first():
    fleet, carriers = LevelFleet(), dict.fromkeys(range(200), 10)
    fleet.run_frames(900, carriers)
    fleet.run_frames(100, carriers | {250: 30})
    reports = [{item.channel for item in report.segments} for report in fleet.finish_reports()]
    assert set().union(*reports[:8]) == set(carriers)
    assert 250 in reports[9]


def test_strong_burst_outside_the_model_gives_no_other_channel_a_level():
    fleet = LevelFleet()
    fleet.run_frames(100, dict.fromkeys(range(40), -100) | {0: 60})
    first, *others = fleet.finish_reports()[0].segments
    assert len(first.strongest) == 16
    assert sum(len(item.strongest) for item in others) <= 1
