"""Orders, status 410 and archive reads, at real gateways."""

import json
import shutil
from contextlib import suppress
from itertools import islice
from threading import Thread

import httpx
import pytest

from spectrum_watch.api import RetentionSetting, TokenEntry, TruncationOrder
from spectrum_watch.cli import retention as commands
from spectrum_watch.client.subscriber import RequestRefusedError, Subscriber
from spectrum_watch.cluster.settings import sign_settings
from spectrum_watch.gateway.history.blocks import parse_key
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.protocol.records import Status
from spectrum_watch.protocol.settings import FILE_NAME, TOKENS, TRUST, Trust
from spectrum_watch.replication.archive import ArchiveError
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.tokens import hash_token
from spectrum_watch.transport.settings import read_setting_file
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    FIRST_FRAME,
    MockCluster,
    create_record,
    wait_until,
)
from tests.gateway.test_http import ADMIN, create_client, get_when_available
from tests.gateway.test_snapshots import create_truncated_reader, truncate_log
from tests.live_cluster import run_command

CUT_FRAME, AWAITED_FRAME = FIRST_FRAME + 5000, FIRST_FRAME + 8000
OLD = {"from_frame": FIRST_FRAME + 5, "to_frame": FIRST_FRAME + 500}
ARCHIVE_PATHS = "maps", "recovered-maps", "checkpoints", "exports/csv", "exports/jsonl"
INDEX_PATHS = "occupancy", "emissions", "alerts", "origin", "waterfall", "receivers/3"
TOKEN, GATEWAY_FILE = "officer-token-0123456789abc", f"data/gateway-0/{FILE_NAME}"
REVOCATION = Trust(revoked_before={"holder-2": 2**40})


def create_log(mock):
    mock.coordinator.saves_sites = True
    mock.log.append(attachments=[encode_attachment(licences=[])])
    for _ in range(99):
        mock.log.append([9])
    outage = ((mock.log.end_frame, mock.log.end_frame + 1),)
    mock.log.append(status=Status.INSUFFICIENT, unrecovered=outage)
    for _ in range(900):
        mock.log.append(unrecovered=outage)
    mock.log.append(recovered=(create_record(outage[0][0], [11]),))
    while mock.log.end_frame < AWAITED_FRAME:
        mock.log.append()


def set_archive(mock, name):
    path = mock.cluster.directory / "cluster.toml"
    path.write_text(f'archive_directory = "{name}"\n{path.read_text()}')


@pytest.fixture(scope="module")
def truncated(tmp_path_factory):
    """Only gateway 1, which is new, has the archive. Also return the answers from before."""
    directory = tmp_path_factory.mktemp("cluster")
    with MockCluster(directory) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        mock.start_gateways(0)
        get_when_available(client, "/v1/occupancy")
        answers = {path: client.get(f"/v1/{path}", params=OLD).content for path in ARCHIVE_PATHS}
        options = "--before-frame", CUT_FRAME, "--archive", directory / "maps", "-C", directory
        run_command("truncate", *options)
        set_archive(mock, "maps")
        mock.start_gateways(1)
        with create_client(mock.urls[1]) as archive_client:
            get_when_available(archive_client, "/v1/occupancy")
            yield client, archive_client, answers


@pytest.mark.parametrize("path", [*ARCHIVE_PATHS, *INDEX_PATHS, "exports/sigmf"])
def test_removed_frames_get_status_410_unless_the_archive_serves_them(truncated, path):
    client, archive_client, answers = truncated
    response = client.get(f"/v1/{path}", params=OLD)
    assert (response.status_code, response.json()["oldest_frame"]) == (410, CUT_FRAME)
    response = archive_client.get(f"/v1/{path}", params=OLD)
    if path in answers:
        assert response.content == answers[path]
    else:
        assert response.status_code == 410
    for parameters in {}, {"from_frame": CUT_FRAME}:
        assert client.get(f"/v1/{path}", params=parameters).is_success


@pytest.mark.parametrize("name", ["maps", "alerts", "recovered-maps"])
def test_stream_does_not_resume_across_the_cut(truncated, name):
    client, _, _ = truncated
    headers = {"accept": "text/event-stream"}  # Only a failure stops an `EventSource`.
    response = client.get(f"/v1/{name}/stream?from_frame={CUT_FRAME - 1}", headers=headers)
    assert response.status_code == 410


def test_recovered_stream_continues_from_the_archive_into_the_log(truncated):
    _, archive_client, answers = truncated
    url, maps = f"/v1/recovered-maps/stream?from_frame={FIRST_FRAME}", []
    with archive_client.stream("GET", url) as response:
        for line in response.raise_for_status().iter_lines():
            if line.startswith("data: "):
                maps.append(json.loads(line.removeprefix("data: ")))
            elif line.startswith("id: ") and parse_key(line[4:])[0] > CUT_FRAME:
                break
    assert maps == json.loads(answers["recovered-maps"])["maps"] != []


def test_subscriber_reads_removed_maps_from_whichever_gateway_has_the_archive(truncated):
    urls = [str(client.base_url).rstrip("/") for client in truncated[:2]]
    with Subscriber(urls) as subscriber:
        assert len(subscriber.get_maps(**OLD)) == 495
    with Subscriber(urls) as subscriber:
        assert next(subscriber.stream_maps(OLD["from_frame"])).frame == OLD["from_frame"]
        with pytest.raises(RequestRefusedError, match="removed by a retention order"):
            subscriber.open_response("GET", "/v1/occupancy", OLD)


def test_incident_outlives_its_maps_and_has_evidence_only_from_an_archive(truncated):
    client, archive_client, _ = truncated
    page = get_when_available(client, "/v1/incidents", order="asc", **OLD)
    assert [item["first_channel"] for item in page["incidents"]] == [9, 11]
    assert page["observation"]["truncated_count"] == 495
    path = f"/v1/incidents/{page['incidents'][1]['id']}/evidence"
    assert client.get(path).status_code == 410
    assert b'"channels":[11]' in archive_client.get(path).content
    assert client.get("/v1/sites", params={"frame": FIRST_FRAME}).is_success


def test_order_needs_an_admin_a_matching_archive_and_no_awaited_frame(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        mock.start_gateways(0)
        wait_until(lambda: mock.coordinator.changes)  # Its seed of sites.
        awaited = ((AWAITED_FRAME, AWAITED_FRAME + 1),)
        last_frame = mock.log.append(status=Status.INSUFFICIENT, unrecovered=awaited).frame
        wait_until(lambda: client.get("/v1/status").json()["last_saved_frame"] == last_frame)
        order = {
            "before_frame": CUT_FRAME,
            "archive_from_frame": FIRST_FRAME,
            "archive_to_frame": mock.log.end_frame,
            "archive_hash": mock.log.hashes[-1].hex(),
        }
        assert client.post("/v1/truncation", json=order).status_code == 401
        assert client.get("/v1/records", params={"frame": CUT_FRAME}).status_code == 401
        for fields, cause in (
            ({"archive_hash": "0" * 64}, "are not the log's"),
            ({"archive_from_frame": FIRST_FRAME + 1}, "but the order removes"),
            ({"archive_to_frame": CUT_FRAME - 1}, "but the order removes"),
            ({"archive_to_frame": last_frame + 2}, "ends after the log"),
            ({"before_frame": AWAITED_FRAME + 1}, "awaits recovery"),
        ):
            response = client.post("/v1/truncation", json=order | fields, headers=ADMIN)
            assert (response.status_code, cause in response.text) == (400, True)
        assert len(mock.coordinator.changes) == 1


def test_retention_removes_nothing_until_its_archive_can_be_written(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        set_archive(mock, "unmounted")
        mock.start_gateways(0)
        get_when_available(client, "/v1/occupancy")
        client.put("/v1/retention", json={"duration_s": 60}, headers=ADMIN).raise_for_status()
        wait_until(lambda: "cannot truncate the log" in client.get("/v1/status").text)
        assert get_when_available(client, "/v1/retention")["ordered_frame"] == FIRST_FRAME
        (tmp_path / "unmounted").mkdir()
        wait_until(lambda: client.get("/v1/status").json()["oldest_frame"] > FIRST_FRAME, 90)
        state = get_when_available(client, "/v1/retention")
        assert 6000 <= mock.log.end_frame - state["oldest_frame"] < 6250
        assert len(client.get("/v1/maps", params=OLD).json()["maps"]) == 495


def damage_archive(directory):
    for path in directory.glob("*.archive"):
        path.write_bytes(path.read_bytes()[:4096])


@pytest.mark.parametrize("destroy_archive", [shutil.rmtree, damage_archive])
def test_archive_that_fails_after_the_order_stops_the_cut(tmp_path, monkeypatch, destroy_archive):
    archive, send_json = tmp_path / "maps", commands.send_json

    def send_and_destroy(*arguments):
        send_json(*arguments)
        destroy_archive(archive)

    monkeypatch.setattr(commands, "send_json", send_and_destroy)
    monkeypatch.setattr(commands, "NICENESS", 0)
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        mock.start_gateways(0)
        with (
            Subscriber(mock.urls[:1], token=ADMIN_TOKEN) as subscriber,
            pytest.raises(ArchiveError),
        ):
            commands.truncate_log.__wrapped__(subscriber, CUT_FRAME, archive)
        assert "Waiting for" in run_command("retention", "show", "-C", tmp_path).stdout
        assert len(client.get("/v1/maps", params=OLD).json()["maps"]) == 495
        shutil.rmtree(archive, ignore_errors=True)
        truncate = "truncate", "--archive", archive, "-C", tmp_path, "--before-frame"
        assert str(CUT_FRAME) in run_command(*truncate, CUT_FRAME - 9, check=False).stderr
        run_command(*truncate, CUT_FRAME)
        assert "lacks" not in run_command("retention", "verify", archive, "-C", tmp_path).stdout
        assert client.get("/v1/maps", params=OLD).status_code == 410


def test_gateway_archives_the_maps_of_an_order_again_before_it_cuts(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        order = TruncationOrder(CUT_FRAME, FIRST_FRAME, AWAITED_FRAME, mock.log.hashes[-1].hex())
        mock.log.append(attachments=[encode_attachment(truncation=order)])
        set_archive(mock, "lost")
        mock.start_gateways(0)
        wait_until(lambda: "cannot list the archive" in client.get("/v1/status").text)
        assert get_when_available(client, "/v1/retention")["oldest_frame"] == FIRST_FRAME
        (tmp_path / "lost").mkdir()
        wait_until(lambda: client.get("/v1/status").json()["oldest_frame"] == CUT_FRAME, 90)
        assert len(client.get("/v1/maps", params=OLD).json()["maps"]) == 495


def test_status_reports_a_retention_period_that_no_gateway_can_apply(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        mock.log.append(attachments=[encode_attachment(retention=RetentionSetting(60))])
        mock.start_gateways(0)
        wait_until(lambda: "no archive_directory" in client.get("/v1/status").text)


def test_verify_names_the_removed_maps_that_an_archive_lacks(tmp_path):
    archive = tmp_path / "maps"
    with MockCluster(tmp_path) as mock:
        create_log(mock)
        mock.start_gateways(0)
        for frame in CUT_FRAME, CUT_FRAME + 1000:
            run_command("truncate", "--before-frame", frame, "--archive", archive, "-C", tmp_path)
        assert "lacks" not in run_command("retention", "verify", archive, "-C", tmp_path).stdout
        min(archive.glob("*.archive")).unlink()
        assert "It lacks" in run_command("retention", "verify", archive, "-C", tmp_path).stdout


@pytest.mark.parametrize("is_truncated", [False, True])
def test_settings_return_from_the_log_after_every_node_has_lost_its_file(tmp_path, is_truncated):
    with MockCluster(tmp_path, tls=True) as mock:
        mock.coordinator.saves_sites = True
        token = TokenEntry("officer", "officer")
        for values in {TOKENS: {}}, {TOKENS: {hash_token(TOKEN): token}, TRUST: REVOCATION}:
            for setting in sign_settings(mock.cluster, values, "test"):
                mock.log.append(attachments=[encode_attachment(setting=setting)])
        (tmp_path / FILE_NAME).unlink()
        create_log(mock)
        if is_truncated:
            reader = create_truncated_reader(mock.log, tmp_path / "snapshot")
            truncate_log(mock.log, reader, CUT_FRAME)
        mock.start_gateways(0)
        wait_until(lambda: len(read_setting_file(mock.cluster.directory / GATEWAY_FILE)) == 2)
        wait_until(lambda: not mock.holders[2].peers)
        with connect_subscriber(mock.cluster, 30, mock.urls[:1]) as subscriber:
            assert (subscriber.get_status().oldest_frame == CUT_FRAME) == is_truncated
        authority_path = mock.cluster.authority_path
        with Subscriber(mock.urls[:1], token=TOKEN, authority_path=authority_path) as subscriber:
            assert subscriber.get_status().serving


def test_idle_stream_resumes_after_a_cut_has_passed_its_last_event(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        mock.start_gateways(0)
        get_when_available(client, "/v1/occupancy")
        last_ids, alerts, frame = {}, [], mock.log.end_frame

        def follow_stream(name):
            with suppress(httpx.TransportError), client.stream("GET", f"/v1/{name}/stream") as body:
                for line in body.iter_lines():
                    if line.startswith("id: "):
                        last_ids[name] = line.removeprefix("id: ")

        def follow_alerts():
            with Subscriber(mock.urls[:1]) as subscriber:
                alerts.extend(islice(subscriber.stream_alerts(frame), 1))

        Thread(target=follow_alerts, daemon=True).start()
        for name in "alerts", "recovered-maps":
            Thread(target=follow_stream, args=[name], daemon=True).start()
        wait_until(lambda: len(last_ids) == 2)
        for _ in range(300):
            mock.log.append()
        options = "--before-frame", frame + 200, "--archive", tmp_path / "maps", "-C", tmp_path
        run_command("truncate", *options)

        def has_advanced():
            mock.log.append()
            return all(parse_key(item)[0] > frame + 300 for item in last_ids.values())

        wait_until(has_advanced)
        mock.gateways[0].kill()
        mock.gateways[0].wait()
        for _ in range(100):
            mock.log.append([20])
        mock.start_gateways(0)
        for name, event_id in last_ids.items():
            headers = {"last-event-id": event_id}
            with client.stream("GET", f"/v1/{name}/stream", headers=headers) as response:
                assert response.status_code == 200
        assert wait_until(lambda: alerts)[0].first_channel == 20


def test_cuts_inside_one_record_of_a_long_outage(tmp_path):
    archive = tmp_path / "maps"
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        create_log(mock)
        outage = mock.log.append(status=Status.INSUFFICIENT, frame_count=500_000)
        for _ in range(100):
            mock.log.append([9])
        set_archive(mock, "maps")
        mock.start_gateways(0)
        frames = outage.frame + 1000, outage.frame + 300_000, outage.end_frame
        intervals = [{"from_frame": frame - 5, "to_frame": frame + 5} for frame in frames]
        paths = "maps", "recovered-maps", "exports/csv"

        def read_answers(client):
            get_when_available(client, "/v1/occupancy")
            return [client.get(f"/v1/{p}", params=item).text for p in paths for item in intervals]

        expected = read_answers(client)
        for frame in frames:
            run_command("truncate", "--before-frame", frame, "--archive", archive, "-C", tmp_path)
            run_command("retention", "verify", archive, "-C", tmp_path)
            assert read_answers(client) == expected
        mock.start_gateways(1)
        with create_client(mock.urls[1]) as new_client:
            assert read_answers(new_client) == expected
