"""An answer is final, says that it is not, or is refused. No read has the index deleted."""

import json
import sqlite3
from contextlib import closing
from dataclasses import replace

import pytest

from spectrum_watch.gateway.errors import (
    CorruptIndexError,
    IndexFailureError,
    LaggingIndexError,
    UnavailableError,
)
from spectrum_watch.gateway.exports import generate_maps_part, generate_sigmf_part
from spectrum_watch.gateway.history import replay_scheduler
from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import (
    FILE_NAME,
    encode_blob,
    open_snapshot,
    open_writer,
)
from spectrum_watch.gateway.history.emissions import read_emissions
from spectrum_watch.gateway.history.incidents import IncidentQuery, read_incidents
from spectrum_watch.gateway.history.levels import OriginQuery, read_origin
from spectrum_watch.gateway.history.occupancy import read_activity
from spectrum_watch.gateway.worker import LogEnd
from spectrum_watch.protocol.records import Status
from tests.gateway import mock_cluster
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.gateway.test_failover import isolate_gateway
from tests.gateway.test_history import build_index
from tests.gateway.test_http import create_client, get_when_available
from tests.gateway.test_incident_rules import add_frames
from tests.gateway.test_recovery_order import FIRST_FRAME, RecoveringLog
from tests.gateway.test_snapshots import create_truncated_reader, truncate_log

FRAMES, CHANNELS = range(FIRST_FRAME + 1, FIRST_FRAME + 5), range(64)
REGION = OriginQuery("north")


def list_emissions(reader, frames=FRAMES, channels=CHANNELS, min_frame_count=1, **options):
    return json.loads(read_emissions(reader, frames, channels, min_frame_count, None, 9, **options))


def bind_request(reader, *, is_current=True):
    return replace(reader, request_end=LogEnd(reader.get_end_frame(), is_current))


QUERIES = {
    "emissions": list_emissions,
    "filtered emissions": lambda reader: list_emissions(reader, min_frame_count=500),
    "activity": lambda reader: read_activity(reader, FRAMES, FRAMES, CHANNELS, FRAMES.start),
    "sigmf": lambda reader: list(generate_sigmf_part(reader, FRAMES, FRAMES)),
    "origin": lambda reader: read_origin(reader, FRAMES, CHANNELS),
    "alerts": lambda reader: read_alerts(reader, FRAMES, None, 9, origin=REGION),
    "incidents": lambda reader: read_incidents(
        reader, IncidentQuery(FRAMES, CHANNELS, origin=REGION)
    ),
}
each_query = pytest.mark.parametrize("run_query", QUERIES.values(), ids=QUERIES)


@pytest.fixture
def log():
    log = RecoveringLog()
    add_frames(log, 10, [9])
    return log


@each_query
def test_log_can_grow_while_a_query_runs(log, tmp_path, run_query):
    reader = bind_request(build_index(log, tmp_path))
    add_frames(log, 1000, [9])
    assert run_query(reader)


@each_query
def test_lagging_index_is_not_damaged_but_refuses_an_open_emission(log, tmp_path, run_query):
    reader = build_index(log, tmp_path)
    add_frames(log, 1000, [9])
    with pytest.raises(LaggingIndexError):
        run_query(bind_request(reader))


@each_query
def test_partitioned_gateway_refuses_an_open_emission(log, tmp_path, run_query):
    with pytest.raises(UnavailableError, match="no serving holder"):
        run_query(bind_request(build_index(log, tmp_path), is_current=False))


def test_emission_that_is_unobserved_since_before_the_interval_can_still_span_it(log, tmp_path):
    add_frames(log, 10, status=Status.SATURATED)
    reader = bind_request(build_index(log, tmp_path), is_current=False)
    frames = range(log.end_frame - 5, log.end_frame - 2)
    assert list_emissions(reader, frames, range(9))["emissions"] == []
    with pytest.raises(UnavailableError):
        list_emissions(reader, frames)


@pytest.mark.parametrize("frame_count", [5, 2500], ids=["same block", "later block"])
def test_emission_that_reaches_a_later_outage_depends_on_its_recovery(log, tmp_path, frame_count):
    add_frames(log, frame_count, [9, 30])
    add_frames(log, 5, [9], is_outage=True)
    add_frames(log, 5)
    reader = build_index(log, tmp_path)
    assert list_emissions(reader, min_frame_count=9000)["observation"]["depends_on_recovery"]
    with pytest.raises(UnavailableError):
        list_emissions(bind_request(reader, is_current=False))
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 100)
    with pytest.raises(LaggingIndexError):
        list_emissions(reader)
    assert (
        "depends_on_recovery" not in list_emissions(reader, channels=range(20, 64))["observation"]
    )
    page = list_emissions(bind_request(build_index(log, tmp_path), is_current=False))
    assert "depends_on_recovery" not in page["observation"]
    assert page["emissions"][0]["end_frame"] == FRAMES.start + 15 + frame_count


@pytest.mark.parametrize("idle_count", [0, 1])
def test_emission_that_follows_an_outage_depends_on_its_recovery(log, tmp_path, idle_count):
    add_frames(log, 5, [20], is_outage=True)
    add_frames(log, idle_count)
    add_frames(log, 30, [20])
    frames = range(log.end_frame - 5, log.end_frame)
    page = list_emissions(build_index(log, tmp_path), frames, min_frame_count=33)
    assert page["observation"].get("depends_on_recovery", False) == (idle_count == 0)


def test_stalled_log_is_stated_if_an_item_of_a_past_interval_is_ongoing(log, tmp_path):
    for expected in 60, None:
        reader = build_index(log, tmp_path)
        incidents = json.loads(read_incidents(reader, IncidentQuery(FRAMES, CHANNELS), 60))
        for page in incidents, list_emissions(reader, min_frame_count=500, log_stale_s=60):
            assert page["observation"]["stale_s"] == expected
        add_frames(log, 50)


def test_part_of_an_export_refuses_an_index_that_was_rebuilt_up_to_an_outage(log, tmp_path):
    add_frames(log, 5, [9], is_outage=True)
    frames, reader = range(FIRST_FRAME, log.end_frame), build_index(log, tmp_path)
    add_frames(log, 100)
    add_frames(log, 1, recovered=list(log.awaited))
    with pytest.raises(LaggingIndexError):
        list(
            generate_maps_part(bind_request(reader), frames, frames, name="csv", use_recovered=True)
        )


def test_alerts_are_not_final_while_recovered_maps_await_their_replay(log, tmp_path, monkeypatch):
    """The replay pauses in the frames that were closed without a map."""
    monkeypatch.setattr(replay_scheduler, "MAX_REPEATED_COUNT", 3)
    add_frames(log, 10, [20], is_outage=True)
    frames, log.awaited = range(FIRST_FRAME, log.end_frame), dict([log.awaited.popitem()])
    add_frames(log, 5)
    add_frames(log, 1, recovered=list(log.awaited))
    reader = build_index(log, tmp_path)
    page = json.loads(read_alerts(reader, frames, None, 9))
    assert (len(page["alerts"]), page["observation"]["depends_on_recovery"]) == (1, True)
    with pytest.raises(UnavailableError):
        read_alerts(bind_request(reader, is_current=False), frames, None, 9)
    add_frames(log, 600)
    page = json.loads(read_alerts(build_index(log, tmp_path), frames, None, 9))
    assert len(page["alerts"]) == 2 and "depends_on_recovery" not in page["observation"]


def test_failed_statement_is_damage_only_if_the_integrity_check_fails(log, tmp_path):
    reader = build_index(log, tmp_path)
    for connection in open_snapshot(reader, 0), open_writer(tmp_path):
        with pytest.raises(IndexFailureError), connection as database:
            database.execute("SELECT abs(-9223372036854775808)")
    with closing(sqlite3.connect(tmp_path / FILE_NAME)) as database:
        database.executescript("DROP TABLE blocks")
    with pytest.raises(CorruptIndexError), open_writer(tmp_path) as database:
        database.execute("SELECT * FROM blocks")


@pytest.mark.parametrize("is_damaged", [False, True])
def test_failed_query_starts_a_rebuild_only_if_the_index_is_damaged(tmp_path, capfd, is_damaged):
    """The row is undecodable. Only a write without the triggers breaks the checksum."""
    directory = tmp_path / "data/gateway-0"
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append([9], attachments=[encode_attachment(licences=[])])
        mock.start_gateways(0)
        expected = get_when_available(client, "/v1/incidents")["incidents"]
        untracked = closing(sqlite3.connect(directory / FILE_NAME))
        with untracked if is_damaged else open_writer(directory) as database, database:
            database.execute("UPDATE incidents SET data = ?", (encode_blob("no incident"),))
        assert client.get("/v1/incidents").status_code == 503
        if is_damaged:
            assert get_when_available(client, "/v1/incidents")["incidents"] == expected
        else:
            assert client.get("/v1/alerts").is_success
    assert ("rebuilding the index" in capfd.readouterr().err) == is_damaged


def test_partitioned_gateway_answers_only_what_no_later_record_can_change(tmp_path):
    """Channel 3 has a burst, and channel 9 a carrier that has lasted 30 s."""
    first_frame = mock_cluster.FIRST_FRAME
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append([3, 9], attachments=[encode_attachment(licences=[])])
        for _ in range(3000):
            mock.log.append([9])
        mock.start_gateways(0)
        get_when_available(client, "/v1/incidents")
        old, recent = f"to_frame={first_frame + 50}", f"to_frame={first_frame + 2900}"
        final_paths = [
            *(f"{name}?{old}" for name in ("occupancy", "waterfall", "receivers/1", "origin")),
            *(f"exports/{name}?{old}" for name in ("csv", "jsonl")),
            f"alerts?{old}&locate=true",
            f"emissions?{old}&last_channel=5&region=north",
            f"activity?frame={first_frame}&frequency_hz=103.5e6",
            f"sites?frame={first_frame}",
        ]
        open_paths = [
            f"emissions?{old}",
            f"emissions?{old}&min_duration_s=60",
            f"activity?frame={first_frame}&frequency_hz=109.5e6",
            f"origin?{recent}",
            f"exports/sigmf?{old}",
            *(f"{name}?{old}" for name in ("incidents", "recovered-maps")),
            *(f"incidents/{first_frame}-3{suffix}" for suffix in ("", "/evidence")),
            *("regions", "receivers/1/changes", "sites", "retention", "occupancy", "waterfall"),
        ]

        def get_content(path):
            return wait_until(lambda: (item := client.get(f"/v1/{path}")).is_success and item).text

        expected = {path: get_content(path) for path in final_paths + open_paths}
        isolate_gateway(mock, client)
        for path in final_paths:
            assert get_content(path) == expected[path], path
        for path in open_paths:
            assert client.get(f"/v1/{path}").status_code == 503, path


def test_page_without_a_start_is_refused_once_a_cut_has_passed_its_cursor(tmp_path):
    """Three carriers start before each cut, so a valid cursor can precede the oldest frame."""
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        log, reader = mock.log, create_truncated_reader(mock.log, tmp_path / "other-gateway")
        log.append(attachments=[encode_attachment(licences=[])])

        def cut_log():
            for index in range(3000):
                log.append([1, 3, 5] + [9] * (index % 100 == 0))
            truncate_log(log, reader, frame := log.end_frame - 500)
            wait_until(lambda: get_when_available(client, "/v1/retention")["oldest_frame"] == frame)

        mock.start_gateways(0)
        cut_log()
        cursors = {
            path: get_when_available(client, path, limit=1)["next_cursor"]
            for path in ("/v1/emissions", "/v1/alerts")
        }
        for expected_status in 200, 410:
            for path, cursor in cursors.items():
                assert client.get(path, params={"cursor": cursor}).status_code == expected_status
            cut_log()


def test_export_says_that_frames_await_recovery(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        outage = ((mock.log.append().end_frame, mock.log.end_frame + 1),)
        mock.log.append(status=Status.INSUFFICIENT, unrecovered=outage)
        mock.start_gateways(0)
        get_when_available(client, "/v1/occupancy")
        for to_frame, expected in zip(*outage, (None, "true"), strict=True):
            response = client.get(f"/v1/exports/csv?to_frame={to_frame}").raise_for_status()
            assert response.headers.get("spectrum-awaits-recovery") == expected
