"""A malformed record that every holder has fails only the requests that need it, by name."""

import msgspec
import pytest
from msgspec.structs import replace

from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.errors import MalformedRecordError
from spectrum_watch.gateway.history.alerts import read_alert_events
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.maps import read_page
from spectrum_watch.gateway.tail import TAIL_RECORD_COUNT
from spectrum_watch.gateway.worker import run_index_job
from spectrum_watch.protocol.levels import LevelReport, Segment, encode_report
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import Status, extend_hash
from spectrum_watch.protocol.replication import Position
from tests.gateway.mock_cluster import (
    FIRST_FRAME,
    MemoryLog,
    MockCluster,
    create_configuration,
    create_record,
    wait_until,
)
from tests.gateway.test_history import build_index, create_reader
from tests.gateway.test_http import create_client, get_when_available

FRAME = FIRST_FRAME + 50
MESSAGE = f"the saved record of frames {FRAME} to {FRAME} is malformed"
DEFECTS = {
    "garbage": b"\xc1",
    "unknown_status": msgspec.msgpack.encode([FRAME, 1, 9, [], []]),
    "channel_outside_band": {"channels": (64,)},
    "negative_channel": {"channels": (-1,)},
    "missing_scores": {"score_tenths": ()},
    "extra_supporter_count": {"supporter_counts": (1, 1)},
    "undecodable_levels": {"levels": b"\xc1"},
    "level_outside_band": {
        "levels": encode_report(LevelReport(FIRST_FRAME, b"", [Segment(64, 0, 1, 1, [])]))
    },
    "recovered_future": {"recovered": (create_record(FRAME + 1),)},
    "recovered_outage": {"recovered": (create_record(FIRST_FRAME, status=Status.INSUFFICIENT),)},
    "recovered_channel": {"recovered": (create_record(FIRST_FRAME, [64]),)},
}


def append_maps(log, count):
    for _ in range(count):
        log.append([5])


def append_malformed(log, defect):
    record = create_record(log.end_frame, [5])
    log.append_record(replace(record, **defect) if isinstance(defect, dict) else record)
    if isinstance(defect, bytes):
        log.encoded[-1], log.hashes[-1] = defect, extend_hash(log.hashes[-2], defect)


def create_log(defect):
    log = MemoryLog(create_configuration())
    append_maps(log, 50)
    append_malformed(log, defect)
    append_maps(log, 49)
    return log


@pytest.mark.parametrize("name", DEFECTS)
def test_only_the_malformed_frame_is_unreadable(tmp_path, name):
    log = create_log(DEFECTS[name])
    reader = create_reader(log, tmp_path)
    for frame in range(FIRST_FRAME, log.end_frame):
        if frame != FRAME:
            assert f'"frame":{frame}'.encode() in read_page(reader, frame, frame + 1)
    with pytest.raises(MalformedRecordError, match=MESSAGE):
        read_page(reader, FIRST_FRAME, log.end_frame)


@pytest.mark.parametrize("name", [name for name in DEFECTS if isinstance(DEFECTS[name], bytes)])
def test_holders_save_no_undecodable_record(name):
    with pytest.raises(ProtocolError):
        LogWindow(Position(FRAME, bytes(32)), [DEFECTS[name]])


SECOND_MAP = {"recovered": (create_record(FIRST_FRAME, [7]),)}
CONTENT_DEFECTS = [item for item in DEFECTS.values() if isinstance(item, dict)]


@pytest.mark.parametrize("defect", [*CONTENT_DEFECTS, SECOND_MAP])
def test_index_continues_after_a_malformed_record_and_keeps_its_licences(tmp_path, defect):
    log = create_log(defect | {"attachments": (encode_attachment(licences=[]),)})
    last_frame = log.append([9]).frame
    build_index(log, tmp_path)
    reader = create_reader(log, tmp_path)
    events, _ = run_index_job(reader, read_alert_events, (FIRST_FRAME, 0), log.end_frame)
    assert f"id: {last_frame}-9\n".encode() in events
    assert b'"first_channel":7' not in events


def read_stream(client, from_frame, max_count):
    """Return the offsets of the events from `FRAME`, and the last line."""
    offsets = []
    with client.stream("GET", "/v1/maps/stream", params={"from_frame": from_frame}) as response:
        for line in filter(None, response.iter_lines()):
            offsets += [int(line[4:]) - FRAME] if line.startswith("id: ") else []
            if len(offsets) == max_count:
                break
    return offsets, line


@pytest.mark.parametrize(
    ("name", "later_count"), [("garbage", 2 * TAIL_RECORD_COUNT), ("extra_supporter_count", 10)]
)
def test_gateway_names_the_record_and_serves_its_neighbours(tmp_path, capfd, name, later_count):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        append_maps(mock.log, 50)
        append_malformed(mock.log, DEFECTS[name])
        append_maps(mock.log, later_count)
        mock.start_gateways(0)
        get_when_available(client, "/v1/maps", from_frame=FRAME + 1)
        response = client.get("/v1/maps", params={"from_frame": FRAME - 1})
        assert (response.status_code, MESSAGE in response.json()["detail"]) == (503, True)
        if name == "garbage":  # Only a mock holder has it, and its attachments are unknown.
            wait_until(lambda: MESSAGE in str(client.get("/v1/status").json()["problems"]))
        else:
            report = get_when_available(client, "/v1/occupancy", from_frame=FRAME - 1)
            assert report["observation"]["frame_counts"]["insufficient"] == 1
        get_when_available(client, "/v1/occupancy", to_frame=FRAME)
        offsets, last_line = read_stream(client, FRAME - 2, 3)
        assert (offsets, MESSAGE in last_line) == ([-2, -1], True)
        assert read_stream(client, FRAME + 1, 2)[0] == [1, 2]
    assert "Traceback" not in capfd.readouterr().err


def test_live_stream_ends_at_a_malformed_record_and_names_it(tmp_path, capfd):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        append_maps(mock.log, 50)
        mock.start_gateways(0)
        with client.stream("GET", "/v1/maps/stream", params={"from_frame": FRAME}) as response:
            append_malformed(mock.log, DEFECTS["extra_supporter_count"])
            assert MESSAGE in response.read().decode()
        append_maps(mock.log, 1)
        assert read_stream(client, FRAME + 1, 1)[0] == [1]
    assert "Traceback" not in capfd.readouterr().err
