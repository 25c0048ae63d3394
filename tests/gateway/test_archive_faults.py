"""Real gateways with archives that are incomplete, damaged, locked or of a replaced log."""

import asyncio
import fcntl
import os
import shutil
from types import SimpleNamespace

import pytest

from spectrum_watch.api import CHANGE_ID_HEADER, CHANGE_SUBMITTED_HEADER, RetentionSetting
from spectrum_watch.cli import retention as commands
from spectrum_watch.client.subscriber import (
    GatewayUnavailableError,
    RequestRefusedError,
    Subscriber,
)
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway.errors import TruncatedError
from spectrum_watch.gateway.gateway import Gateway
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import RetentionState
from spectrum_watch.gateway.maps import read_page
from spectrum_watch.gateway.retention import RetentionKeeper
from spectrum_watch.protocol.cuts import SavedCut
from spectrum_watch.replication.archive import Archive, read_segments
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    FIRST_FRAME,
    MemoryLog,
    MockCluster,
    create_configuration,
    create_record,
    wait_until,
)
from tests.gateway.test_http import ADMIN, create_client, get_when_available
from tests.gateway.test_retention_routes import CUT_FRAME, OLD, create_log, set_archive
from tests.live_cluster import run_command

CUT_FRAMES = [FIRST_FRAME + offset for offset in (4500, 4700, 9000)]
MISSING_FRAME = CUT_FRAMES[0]


def truncate_log(mock, frame):
    directory = mock.cluster.directory
    run_command(
        "truncate", "--before-frame", frame, "--archive", directory / "maps", "-C", directory
    )


def start_gateway(mock, number, archive_name):
    """It has no removed record in memory."""
    path = mock.cluster.directory / "cluster.toml"
    original = path.read_text()
    if archive_name:
        set_archive(mock, archive_name)
    mock.start_gateways(number)
    path.write_text(original)
    with create_client(mock.urls[number]) as client:
        get_when_available(client, "/v1/retention")


def wait_for_problem(client, text):
    wait_until(lambda: any(text in item for item in client.get("/v1/status").json()["problems"]))


@pytest.fixture(scope="module")
def truncated(tmp_path_factory):
    """Gateway 0 reads the directory `faulty`, and gateway 1 the complete `maps`."""
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        create_log(mock)
        for _ in range(2000):
            mock.log.append()
        mock.start_gateways(0)
        for frame in CUT_FRAMES:
            truncate_log(mock, frame)
        start_gateway(mock, 1, "maps")
        yield mock


@pytest.fixture
def faulty_paths(truncated):
    directory = truncated.cluster.directory / "faulty"
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(directory.with_name("maps"), directory)
    return sorted(directory.glob("*.archive"))


def restart_faulty_gateway(mock):
    mock.gateways[0].kill()
    mock.gateways[0].wait()
    start_gateway(mock, 0, "faulty")


def test_archive_of_a_replaced_log_is_reported_and_not_served(truncated, faulty_paths):
    replaced = MemoryLog(truncated.cluster.configuration)
    while replaced.end_frame < CUT_FRAMES[-1]:
        replaced.append([33])
    for path in faulty_paths:
        path.unlink()
    archive = Archive(faulty_paths[0].parent, replaced.hashes[0])
    frames = range(FIRST_FRAME, CUT_FRAMES[-1])
    list(archive.add_segments(read_segments(replaced.read_segment, frames)))
    restart_faulty_gateway(truncated)
    with create_client(truncated.urls[0]) as client:
        wait_for_problem(client, "do not lead to this cluster's log")
        for path in "maps", "exports/csv", "exports/evidence", "recovered-maps", "checkpoints":
            response = client.get(f"/v1/{path}", params=OLD)
            assert (response.status_code, "do not lead" in response.text) == (410, True)
    with Subscriber(truncated.urls) as subscriber:
        assert subscriber.get_maps(**OLD)[0].channels == [9]


def test_stream_ends_at_a_gap_unless_another_gateway_has_the_file(truncated, faulty_paths):
    restart_faulty_gateway(truncated)
    with create_client(truncated.urls[0]) as client:
        get_when_available(client, "/v1/maps", **OLD)
        faulty_paths[1].unlink()
        wait_for_problem(client, f"lacks frames {MISSING_FRAME} to {CUT_FRAMES[1] - 1}")
    frames = []
    with (
        Subscriber(truncated.urls[:1]) as subscriber,
        pytest.raises(RequestRefusedError, match=f"frame {MISSING_FRAME} was archived"),
    ):
        for item in subscriber.stream_maps(MISSING_FRAME - 700):
            frames.append(item.frame)
    assert frames == list(range(MISSING_FRAME - 700, MISSING_FRAME))
    with Subscriber(truncated.urls) as subscriber:
        maps = subscriber.stream_maps(MISSING_FRAME - 700)
        assert [next(maps).frame for _ in range(1000)][-1] == MISSING_FRAME + 299


def test_damaged_file_is_named_and_exported_from_another_gateway(truncated, faulty_paths, tmp_path):
    os.truncate(faulty_paths[1], 4096)
    restart_faulty_gateway(truncated)
    name, (faulty_url, intact_url) = faulty_paths[1].name, truncated.urls
    interval = "--from", f"frame:{FIRST_FRAME}", "--to", f"frame:{FIRST_FRAME + 6000}"
    export = "export", *interval, "--format", "csv", "--url"
    expected = run_command(*export, intact_url, "-").stdout
    assert run_command(*export, faulty_url, "--url", intact_url, "-").stdout == expected
    run_command(*export, faulty_url, "--url", intact_url, tmp_path / "maps.csv")
    assert (tmp_path / "maps.csv").read_text() == expected
    assert name in run_command(*export, faulty_url, "-", check=False).stderr
    with (
        Subscriber([faulty_url], retry_timeout_s=1) as subscriber,
        pytest.raises(GatewayUnavailableError, match=name),
    ):
        list(subscriber.stream_maps(MISSING_FRAME - 10))


def test_only_requests_for_removed_frames_read_the_archive(truncated, faulty_paths):
    async def read_removed_frames():
        directory = truncated.cluster.directory
        set_archive(truncated, "maps")
        cluster = Cluster.load(directory)
        path = directory / "cluster.toml"
        path.write_text(path.read_text().partition("\n")[2])
        gateway = Gateway(cluster, NodeId(Role.GATEWAY, 0))
        gateway.log.start()
        try:
            while gateway.log.oldest_frame < CUT_FRAMES[-1] or not gateway.log.tail.entries:
                await gateway.log.changed.wait()
            assert await gateway.stream_pool.call(read_page, *OLD.values())
            for pool in gateway.index._indexer_pool, gateway.retention._pool:
                with pytest.raises(TruncatedError):
                    await pool.call(read_page, *OLD.values())
        finally:
            for pool in gateway.stream_pool, gateway.index._indexer_pool, gateway.retention._pool:
                pool.close()

    truncated.gateways[0].kill()
    truncated.gateways[0].wait()
    asyncio.run(asyncio.wait_for(read_removed_frames(), 60))


def test_retry_of_a_change_before_the_cut_saves_nothing(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.coordinator.saves_sites = True
        mock.log.append()
        mock.start_gateways(0)

        def quarantine_receiver(key):
            headers = ADMIN | {CHANGE_ID_HEADER: f"{FIRST_FRAME}-{key}"}
            body = {"action": "quarantine", "receiver_ids": [5]}
            return client.post("/v1/roster", json=body, headers=headers).json()["frame"]

        wait_until(lambda: mock.log.end_frame == FIRST_FRAME + 2)  # Its seed of sites.
        frame = quarantine_receiver("first")
        create_log(mock)
        truncate_log(mock, CUT_FRAME)
        assert get_when_available(client, "/v1/retention")["stored_frame"] > frame
        assert quarantine_receiver("first") == frame
        assert quarantine_receiver("second") > CUT_FRAME


def test_retry_of_a_saved_setting_succeeds_at_a_gateway_without_an_archive(tmp_path):
    (tmp_path / "maps").mkdir()
    with MockCluster(tmp_path) as mock:
        mock.log.append()
        start_gateway(mock, 0, None)
        start_gateway(mock, 1, "maps")

        def put_setting(number):
            with create_client(mock.urls[number]) as client:
                headers = ADMIN | {CHANGE_ID_HEADER: f"{FIRST_FRAME}-key"}
                get_when_available(client, "/v1/maps", from_frame=mock.log.end_frame - 1)
                return client.put("/v1/retention", json={"duration_s": 600}, headers=headers)

        assert [put_setting(number).status_code for number in (0, 1, 0)] == [400, 200, 200]
        assert "2 days" in run_command("retention", "set", "2d", "-C", tmp_path).stdout
        for holder in mock.holders:
            holder.is_frozen = True
        with create_client(mock.urls[1]) as client:
            wait_until(lambda: client.get("/readyz").status_code == 503)
            headers = ADMIN | {CHANGE_ID_HEADER: f"{FIRST_FRAME}-other"}
            response = client.put("/v1/retention", json={"duration_s": 60}, headers=headers)
        assert (response.status_code, response.headers[CHANGE_SUBMITTED_HEADER]) == (503, "false")


@pytest.mark.parametrize("full_count", [1, 2])
def test_truncate_uses_the_gateway_that_has_room_or_names_the_cause(
    tmp_path, monkeypatch, full_count
):
    monkeypatch.setattr(commands, "NICENESS", 0)
    with MockCluster(tmp_path) as mock:
        create_log(mock)
        for number in 0, 1:
            start_gateway(mock, number, None)
        for number in range(full_count):  # No gateway can create or delete this as a directory.
            (tmp_path / f"data/gateway-{number}/snapshot").symlink_to("/dev/full")
        with Subscriber(mock.urls, token=ADMIN_TOKEN) as subscriber:
            arguments = subscriber, CUT_FRAME, tmp_path / "maps"
            if full_count == 1:
                commands.truncate_log.__wrapped__(*arguments)
                assert wait_until(lambda: subscriber.get_status().oldest_frame == CUT_FRAME)
                return
            monkeypatch.setattr(commands, "SNAPSHOT_FAILURE_TIMEOUT_S", 5)
            with pytest.raises(GatewayUnavailableError, match="File exists"):
                commands.truncate_log.__wrapped__(*arguments)


def test_truncate_waits_for_an_index_that_is_catching_up(tmp_path, monkeypatch):
    monkeypatch.setattr(commands, "NICENESS", 0)
    with MockCluster(tmp_path) as mock:
        create_log(mock)
        start_gateway(mock, 0, None)
        with Subscriber(mock.urls[:1], token=ADMIN_TOKEN) as subscriber:
            open_response, failures = subscriber.open_response, ["catching up"] * 2

            def fail_at_first(method, path, *arguments, **options):
                if path in ("/v1/retention", "/v1/truncation") and failures:
                    raise GatewayUnavailableError(failures.pop())
                return open_response(method, path, *arguments, **options)

            subscriber.open_response = fail_at_first
            commands.truncate_log.__wrapped__(subscriber, CUT_FRAME, tmp_path / "maps")
            assert subscriber.get_status().oldest_frame == CUT_FRAME


def test_status_reports_overdue_maps_and_the_lock_that_delays_them(tmp_path):
    (tmp_path / "maps").mkdir()
    with MockCluster(tmp_path) as mock, (tmp_path / "maps/.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        create_log(mock)
        mock.log.append(attachments=[encode_attachment(retention=RetentionSetting(60))])
        start_gateway(mock, 0, "maps")
        with create_client(mock.urls[0]) as client:
            wait_for_problem(client, "past the retention period")
            wait_for_problem(client, "another process is writing")
            lock.close()
            wait_until(lambda: "retention period" not in client.get("/v1/status").text, 90)


@pytest.mark.parametrize(("end_frames", "is_cleared"), [([10, 20], False), ([20, 30], True)])
def test_snapshot_problem_ends_once_an_attempt_gets_further(tmp_path, end_frames, is_cleared):
    attempts = [[10, 20], end_frames]

    async def generate_batches(*_):
        for frame in attempts.pop(0):
            yield frame

    keeper = RetentionKeeper(SimpleNamespace(log=None, data_directory=tmp_path), None, None)
    keeper._pool, keeper._is_pending = SimpleNamespace(iterate=generate_batches), bool
    keeper._get_last_record = lambda: create_record(100)
    for _ in range(2):
        keeper.problem = "a worker process failed"
        asyncio.run(keeper._prepare_cut(50))
    assert (keeper.problem is None) == is_cleared


@pytest.mark.parametrize(("overlap_s", "is_reported"), [(700, False), (1500, True)])
def test_holders_that_stop_deleting_are_reported(tmp_path, overlap_s, is_reported):
    oldest_frame = FIRST_FRAME + 10**6
    log = SimpleNamespace(
        configuration=create_configuration(),
        oldest_frame=oldest_frame,
        tail=SimpleNamespace(entries=[None], end_frame=oldest_frame + 6000),
        follower=SimpleNamespace(cut=SavedCut(oldest_frame - 100 * overlap_s, oldest_frame)),
    )
    index = SimpleNamespace(retention=RetentionState(duration_s=60))
    keeper = RetentionKeeper(SimpleNamespace(log=log, data_directory=tmp_path), index, None)
    assert ("still store" in (keeper.describe_delay() or "")) == is_reported
