"""The HTTP API of real gateway processes."""

import json
import re
import sqlite3
from contextlib import ExitStack, closing
from itertools import islice
from pathlib import Path

import httpx
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.gateway.problems import describe_map_age
from spectrum_watch.protocol.control import RosterAction
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    BAND,
    FIRST_FRAME,
    READ_TOKEN,
    MockCluster,
    wait_until,
)
from tests.live_cluster import run_command

ADMIN = {"authorization": f"Bearer {ADMIN_TOKEN}"}
READ = {"authorization": f"Bearer {READ_TOKEN}"}
LICENCES = "id;holder;low (MHz);high (MHz)\r\nL1;Müller;105;106\r\n".encode("utf-8-sig")
END_FRAME = FIRST_FRAME + 6000


def create_client(url):
    return httpx.Client(base_url=url, trust_env=False, timeout=30)


def get_when_available(client, path, **parameters):
    def get():
        response = client.get(path, params=parameters)
        return response.status_code != 503 and response

    return wait_until(get).raise_for_status().json()


def list_children(process):
    return Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Channel 5 is a carrier, channel 9 bursts at offset 100, and 200 to 299 are insufficient."""
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        while (offset := mock.log.end_frame - FIRST_FRAME) < 6000:
            if offset == 200:
                mock.log.append(status=Status.INSUFFICIENT, frame_count=100)
            else:
                status = Status.SATURATED if offset == 400 else Status.OK
                mock.log.append([5, 9] if offset == 100 else [5], status, offline_count=2)
        mock.start_gateways(0)
        yield mock


@pytest.fixture(scope="module")
def client(mock):
    with create_client(mock.urls[0]) as client:
        get_when_available(client, "/v1/licences")
        yield client


def test_pages_are_half_open_and_expand_insufficient_runs(client):
    parameters = {"from_frame": FIRST_FRAME + 298, "to_frame": FIRST_FRAME + 301}
    page = client.get("/v1/maps", params=parameters).json()
    assert page["next_frame"] == FIRST_FRAME + 301
    assert [item["channels"] for item in page["maps"]] == [None, None, [5]]
    assert page["maps"][2] | {"hash": None} == {
        "frame": FIRST_FRAME + 300,
        "time": "2027-01-08T04:00:03.170Z",
        "status": "ok",
        "channels": [5],
        "scores": [10.5],
        "contributors": [[2, 39]],
        "excluded": {"offline": [[0, 1]]},
        "iterations": 3,
        "hash": None,
        "supporter_counts": [20],
        "residual_level_db": 0.0,
        "method": "somp",
        "detection_limit_db": None,
        "single_receiver_channels": [],
    }
    assert client.get("/v1/maps").json()["next_frame"] == FIRST_FRAME + 1000


def test_page_is_selected_by_a_time_with_nanoseconds(client):
    page = client.get("/v1/maps?from_time=2027-01-08T04:00:03.171234567Z&limit=1").json()
    assert [item["time"] for item in page["maps"]] == ["2027-01-08T04:00:03.170Z"]


def test_methods(client):
    assert client.head("/healthz").status_code == client.head("/readyz").status_code == 200
    assert client.get("/v1/absent").json() == {"detail": "Not Found"}


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("/v1/roster", "POST"),
        ("/v1/licences", "GET, PUT"),
        ("/v1/receivers/3", "GET"),
        ("/healthz", "GET, HEAD"),
        ("/", "GET, HEAD"),
    ],
)
def test_wrong_method_lists_every_allowed_method(client, path, expected):
    response = client.delete(path)
    assert (response.status_code, response.headers["allow"]) == (405, expected)
    assert expected in response.json()["detail"]


def test_frame_beyond_the_gateway_is_never_reported_absent(client):
    assert client.get("/v1/maps", params={"from_frame": END_FRAME}).status_code == 503


def test_last_event_id_overrides_from_frame(client):
    headers = {"last-event-id": str(FIRST_FRAME + 249)}
    with client.stream("GET", "/v1/maps/stream?from_frame=0", headers=headers) as response:
        assert response.headers["content-type"].startswith("text/event-stream")
        assert next(response.iter_lines()) == f"id: {FIRST_FRAME + 250}"
    wait_until(lambda: client.get("/v1/status").json()["subscriber_count"] == 0)


@pytest.mark.parametrize(
    ("age_s", "expected"),
    [(-3600, "3600 s ahead"), (-0.5, None), (0.03, None), (1.2, None), (3420, "3420 s old")],
)
def test_map_age_is_a_problem_when_overdue_or_ahead(mock, age_s, expected):
    unix_time = BAND.get_start_time(END_FRAME) + age_s
    problem = describe_map_age(mock.cluster.configuration, END_FRAME - 1, unix_time)
    assert expected in problem if expected else problem is None


def test_status_fleet_and_metrics_describe_the_cluster(client):
    status = client.get("/v1/status").json()
    assert (status["first_frame"], status["last_saved_frame"]) == (FIRST_FRAME, END_FRAME - 1)
    assert (status["connected_receiver_count"], status["quorum_margin"]) == (39, 14)
    fleet = client.get("/v1/fleet").json()
    assert [item["coverage"] for item in fleet["regions"]] == [0.8, 1.0]
    assert [item["state"] for item in fleet["receivers"][1:3]] == ["offline", "contributing"]
    assert fleet["receivers"][3]["problem"] == "disk full" and fleet["receivers"][5]["lagging"]
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(client.get("/metrics").text)
        for sample in family.samples
    }
    assert samples["spectrum_watch_quorum_margin",] == 14
    assert samples["spectrum_watch_events_total", "commits", "holder-2"] == 7
    assert samples["spectrum_watch_events_total", "receiver_refusals", "receiver-3"] == 2
    assert samples["spectrum_watch_aggregator_slow", "0"] == 1
    assert samples["spectrum_watch_receiver_late_ratio", "6"] == 0.25
    assert samples["spectrum_watch_region_round_trip_seconds", "north"] == 0.03


def test_late_receivers_and_slow_aggregators_are_shown(client):
    fleet = client.get("/v1/fleet").json()
    delays = [(item["late_share"], item["round_trip_ms"]) for item in fleet["regions"]]
    assert delays == [(0.03, 30), (0, None)]
    lines = run_command("status", "--url", client.base_url).stdout.splitlines()
    lines += run_command("fleet", "--url", client.base_url).stdout.splitlines()
    assert {" ".join(line.split()) for line in lines} >= {
        "Often late receiver 6",
        "Aggregators 1 connected; slow, so bypassed: 0",
        "6 north 25.0% 140",
    }


@pytest.mark.parametrize(
    ("frequency_hz", "offset", "tolerance_s", "verdict"),
    [
        (109e6, 100, 0, "active"),
        (109.999e6, 101, 0.01, "active"),
        (110e6, 100, 0, "idle"),
        (109e6, 101, 0, "idle"),
        (109e6, 199, 0.01, "unknown"),
        (109e6, 400, 0, "unknown"),
        (105e6, 400, 0, "active"),
        (109e6, 0, 0.01, "unknown"),
    ],
)
def test_activity_verdict(client, frequency_hz, offset, tolerance_s, verdict):
    time = BAND.format_time(FIRST_FRAME + offset)
    parameters = {"frequency_hz": frequency_hz, "time": time, "tolerance_s": tolerance_s}
    activity = client.get("/v1/activity", params=parameters).json()
    assert activity["verdict"] == verdict
    assert bool(activity["emissions"]) == (verdict == "active")


def test_reports_accept_times_and_frequencies(client):
    parameters = {
        "from_time": "2027-01-08T05:00:01.175+01:00",
        "to_time": "2027-01-08T04:00:03.171Z",
        "low_hz": 105e6,
        "high_hz": 110e6,
    }
    report = client.get("/v1/occupancy", params=parameters).json()
    assert report["frame_counts"] == {"ok": 101, "saturated": 0, "insufficient": 100}
    assert [item["occupied_count"] for item in report["channels"]] == [101, 0, 0, 0, 1]
    carrier, burst = client.get("/v1/emissions", params=parameters).json()["emissions"]
    assert (carrier["ongoing"], carrier["gap_frame_count"]) == (True, 100)
    assert (burst["duration_s"], burst["low_hz"], burst["bandwidth_hz"]) == (0.01, 109e6, 1e6)
    grid = client.get("/v1/waterfall", params=parameters).json()
    assert (grid["row_count"], grid["column_count"]) == (201, 5)
    assert client.get("/v1/receivers/1").json()["frame_counts"]["offline"] == 6000


@pytest.mark.parametrize(
    ("path", "cause"),
    [
        ("/v1/maps?from_frame=9&to_frame=3", "after its end"),
        ("/v1/maps?form_frame=9", "form_frame: unknown parameter"),
        ("/v1/maps/stream?to_frame=9", "to_frame: unknown parameter"),
        ("/v1/licences?frame=9", "frame: unknown parameter"),
        ("/v1/occupancy?from_time=20270108", "not RFC 3339"),
        ("/v1/occupancy?from_time=2027-01-08T05:00:00+01:00", "%2B"),
        ("/v1/occupancy?from_frame=9&to_frame=9", "empty"),
        ("/v1/maps?from_frame=abc", "from_frame"),
        ("/v1/occupancy?from=2027-01-08T04:00:00Z", "from: unknown parameter"),
        ("/v1/occupancy?from_time=2027-01-08T04:00:00", "time zone"),
        ("/v1/occupancy?from_time=9999-01-08T04:00:00Z", "future"),
        ("/v1/occupancy?to_time=0001-01-01T00:00:00Z", "after its end"),
        ("/v1/occupancy?to_frame=5", "before the log starts"),
        ("/v1/occupancy?from_frame=1&from_time=2027-01-08T04:00:00Z", "not both"),
        ("/v1/occupancy?period_minutes=7", "period_minutes"),
        ("/v1/waterfall?last_channel=64", "0 to 63"),
        ("/v1/activity?frequency_hz=433.92", "selects nothing"),
        ("/v1/activity?frequency_hz=nan", "frequency_hz"),
        ("/v1/emissions?cursor=x", "cursor"),
        ("/v1/receivers/40", "no receiver 40"),
        ("/v1/exports/xml", "export_format"),
        ("/v1/exports/csv?to_time=2999-01-01T00:00:00Z", "future"),
        ("/v1/maps?from_time=2999-01-01T00:00:00Z", "future"),
        (f"/v1/maps?from_frame={2**63 - 2}", "future"),
        (f"/v1/maps/stream?from_frame={10 * FIRST_FRAME}", "future"),
        (f"/v1/alerts/stream?from_frame={10 * FIRST_FRAME}", "future"),
    ],
)
def test_bad_parameter_is_named(client, path, cause):
    response = client.get(path)
    assert response.status_code == 400 and cause in response.json()["detail"]


def test_exports_hold_the_whole_interval(client, mock, tmp_path):
    def export(name):
        parameters = {"from_frame": FIRST_FRAME + 250, "to_frame": END_FRAME}
        return client.get(f"/v1/exports/{name}", params=parameters).raise_for_status().content

    frames = [json.loads(line)["frame"] for line in export("jsonl").splitlines()]
    assert frames == list(range(FIRST_FRAME + 250, END_FRAME))
    assert len(export("csv").splitlines()) == 1 + len(frames)
    labels = {item["core:label"] for item in json.loads(export("sigmf"))["annotations"]}
    assert labels == {"emission", "insufficient", "saturated"}
    (tmp_path / "bundle").write_bytes(export("evidence"))
    assert verify_bundle(tmp_path / "bundle").summary.final_hash == mock.log.hashes[-1].hex()


def test_every_operation_is_described_and_guarded(client):
    document = client.get("/openapi.json").json()
    references = set(re.findall(r"#/components/schemas/(\w+)", json.dumps(document)))
    assert "OccupancyMap" in references and references <= set(document["components"]["schemas"])
    for path, operations in document["paths"].items():
        url = path.format(receiver_id=0, export_format="csv", incident_id="1-1", frame=0)
        for method in operations:
            status = client.request(method, url, headers={"host": "rebound.example"}).status_code
            assert status == (200 if path in ("/healthz", "/readyz") else 401), path
            if method != "get":
                assert client.request(method, url).status_code == 401
                assert client.request(method, url, headers=READ).status_code == 403


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({"host": "localhost:80"}, 200),
        ({"host": "[::1]:80"}, 200),
        ({"host": "127.0.0.1.example"}, 401),
        ({"x-forwarded-for": "192.0.2.1"}, 401),
        ({"host": "gateway.example", "authorization": "Bearer wrong"}, 401),
        ({"host": "gateway.example", "authorization": "Bearer revoked"}, 401),
        ({"host": "gateway.example", "authorization": "Bearer # revoked"}, 401),
        ({"host": "gateway.example", **READ}, 200),
        ({"host": "gateway.example", **ADMIN}, 200),
    ],
)
def test_read_access(client, headers, status):
    assert client.get("/v1/status", headers=headers).status_code == status


def test_refused_change_reaches_no_coordinator(client, mock):
    for body, status in ((b"id,low\n1,2", 400), (b"", 400), (b"id,low MHz,high MHz\n", 400)):
        assert client.put("/v1/licences", content=body, headers=ADMIN).status_code == status
    for body in ({"action": "retire", "receiver_ids": [40]}, {"action": "x", "receiver_ids": [1]}):
        assert client.post("/v1/roster", json=body, headers=ADMIN).status_code == 400
    assert client.post("/v1/roster", content=bytes(1 << 20), headers=ADMIN).status_code == 413
    report = client.put("/v1/licences?dry_run=1", content=LICENCES, headers=ADMIN).json()
    assert (report["frame"], report["licence_count"]) == (None, 1)
    assert not mock.coordinator.changes


def test_receivers_are_reloaded_unless_the_file_is_malformed(client, mock):
    path = mock.cluster.directory / "cluster.toml"
    original = path.read_text()
    extended = msgspec.toml.decode(original)
    extended["receivers"].append({"host": "127.0.0.4", "port": 1})
    for text, expected_count in (
        (msgspec.toml.encode(extended).decode(), 41),
        ("[", 41),
        (original, 40),
    ):
        path.write_text(text)
        assert len(client.get("/v1/fleet").json()["receivers"]) == expected_count


def test_licences_and_alerts_survive_the_loss_of_a_gateway(tmp_path):
    with MockCluster(tmp_path) as mock, Subscriber(mock.urls) as subscriber:
        mock.start_gateways(0)
        assert subscriber.get_status().last_saved_frame is None
        with create_client(mock.urls[0]) as client:
            saved = client.put("/v1/licences", content=LICENCES, headers=ADMIN).json()
            assert (saved["frame"], saved["licence_count"]) == (FIRST_FRAME, 1)
            change = {"action": "quarantine", "receiver_ids": [3], "reason": "spur"}
            client.post("/v1/roster", json=change, headers=ADMIN).raise_for_status()
        assert mock.coordinator.changes[1].action is RosterAction.QUARANTINE
        for index in range(600):
            mock.log.append([5, *range(10 + index % 2, 50, 2)])
        expected = [
            f"{FIRST_FRAME + 2 + index}-{channel}"
            for index in range(600)
            for channel in range(10 + index % 2, 50, 2)
        ]
        alerts = subscriber.stream_alerts(0)
        ids = [alert.id for alert in islice(alerts, 7)]
        workers = list_children(mock.gateways[0])
        mock.gateways[0].kill()
        wait_until(lambda: not any(map(is_running, workers)))
        mock.start_gateways(1)
        mock.log.append([60])
        ids += [alert.id for alert in islice(alerts, len(expected) - 6)]
        assert workers and ids == [*expected, f"{mock.log.end_frame - 1}-60"]
        with create_client(mock.urls[1]) as client:
            assert get_when_available(client, "/v1/licences")["licences"][0]["holder"] == "Müller"
            assert (
                get_when_available(client, "/v1/changes")["changes"][1]["roster_change"] == change
            )


def test_damaged_index_is_rebuilt_and_lost_holders_give_503(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        for index in range(7000):
            mock.log.append([index % 64])
        path = tmp_path / "data" / "gateway-0" / "index.sqlite3"
        path.parent.mkdir(parents=True)
        path.write_bytes(b"not a database" * 1000)
        mock.start_gateways(0)
        report = get_when_available(client, "/v1/occupancy")
        assert report["band"]["occupied_count"] == 7000
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE cells SET counts = CAST(substr(counts, 1, 20) AS BLOB)")
        assert client.get("/v1/occupancy").status_code == 503
        assert get_when_available(client, "/v1/occupancy")["channels"] == report["channels"]

        for holder in mock.holders:
            holder.is_frozen = True
        wait_until(lambda: client.get("/readyz").status_code == 503)
        assert client.get("/v1/maps/stream").status_code == 503
        # Without a holder, a gateway cannot tell a future frame from its own slow clock.
        assert client.get("/v1/maps", params={"from_frame": 10 * FIRST_FRAME}).status_code == 503
        assert client.get("/v1/occupancy").status_code == 503
        assert client.get("/v1/status").json()["serving"] is False


def test_subscriber_that_stops_reading_affects_nobody(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append(status=Status.INSUFFICIENT, frame_count=10**9)
        mock.start_gateways(0)
        with client.stream("GET", "/v1/maps/stream?from_frame=0") as stalled:
            with client.stream("GET", "/v1/maps/stream") as live:
                record = mock.log.append([3])
                assert next(live.iter_lines()) == f"id: {record.frame}"
            ids = (line for line in stalled.iter_lines() if line.startswith("id"))
            assert list(islice(ids, 30_000)) == [f"id: {FIRST_FRAME + n}" for n in range(30_000)]


def test_stalled_downloads_leave_workers_free_and_are_limited(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append(status=Status.INSUFFICIENT, frame_count=10**9)
        mock.start_gateways(0)
        wait_until(lambda: client.get("/v1/status").json()["last_indexed_frame"])
        short_export = f"/v1/exports/csv?to_frame={FIRST_FRAME + 9000}"
        with ExitStack() as stalled:
            for _ in range(3):
                stalled.enter_context(client.stream("GET", "/v1/exports/csv")).raise_for_status()
            assert len(client.get(short_export).text.splitlines()) == 9001
            stalled.enter_context(client.stream("GET", "/v1/exports/csv")).raise_for_status()
            assert "4 exports already" in client.get(short_export).json()["detail"]
        wait_until(lambda: client.get(short_export).is_success)


def test_live_subscriber_that_falls_behind_resumes_exactly(tmp_path):
    """The maps exceed the socket buffers, so the idle stream leaves the broadcast and returns."""
    band = msgspec.structs.replace(BAND, channel_count=4096)
    with MockCluster(tmp_path, band=band) as mock, create_client(mock.urls[0]) as client:
        mock.start_gateways(0)
        with ExitStack() as stack:
            responses = [stack.enter_context(client.stream("GET", "/v1/maps/stream")) for _ in "ab"]
            prompt, idle = (
                (int(line[4:]) for line in response.iter_lines() if line.startswith("id: "))
                for response in responses
            )
            for _ in range(300):
                assert mock.log.append(range(4096)).frame == next(prompt)
            assert list(islice(idle, 300)) == list(range(FIRST_FRAME, FIRST_FRAME + 300))
            for _ in range(5):
                assert mock.log.append([3]).frame == next(prompt) == next(idle)
