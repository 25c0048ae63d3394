"""The analysts' and operators' commands, against a real gateway over a known log."""

import json

import httpx
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spectrum_watch.cli.application import create_app
from spectrum_watch.cli.export import save_file
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.records import Status
from tests.formats.bundles import create_bundle
from tests.gateway.mock_cluster import ADMIN_TOKEN, BAND, FIRST_FRAME, MemoryLog, MockCluster
from tests.live_cluster import wait_until

FRAME_COUNT = 3000


def format_frame(offset):
    return f"frame:{FIRST_FRAME + offset}"


def select_frames(start, end):
    return "--from", format_frame(start), "--to", format_frame(end)


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Channel 5 is a carrier, 9 bursts at offset 100, and 20 at each even offset from 1,000.

    Offsets 200 to 299 are insufficient.
    """
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        while (offset := mock.log.end_frame - FIRST_FRAME) < FRAME_COUNT:
            if offset == 200:
                mock.log.append(status=Status.INSUFFICIENT, frame_count=100)
            else:
                bursts = [9] * (offset == 100) + [20] * (offset >= 1000 and offset % 2 == 0)
                mock.log.append([5, *bursts], offline_count=2)
        mock.start_gateways(0)
        url = f"{mock.urls[0]}/v1/alerts"  # It answers 503 until the index is complete.
        wait_until(lambda: httpx.get(url, timeout=60, trust_env=False).is_success, 120)
        yield mock


@pytest.fixture
def run(mock):
    def run_command(*arguments, is_connected=True):
        connection = ["--url", mock.urls[0], "--token", ADMIN_TOKEN] * is_connected
        texts = [str(argument) for argument in (*arguments, *connection)]
        result = CliRunner().invoke(create_app(), texts, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.stdout

    return run_command


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


@pytest.mark.parametrize(("offset", "verdict"), [(100, "ACTIVE"), (101, "IDLE"), (250, "UNKNOWN")])
def test_activity(run, offset, verdict):
    time = BAND.format_time(FIRST_FRAME + offset)
    assert run("activity", "109.5MHz", "--at", time, "--tolerance", "0s").startswith(verdict)


def test_emissions_flag_gaps(run):
    _, carrier, burst = run("emissions", *select_frames(0, 500)).splitlines()
    assert "105.500" in carrier and "100 unobserved frames" in carrier
    assert burst.split()[2:4] == ["0.01", "109.500"]


def test_emissions_span_pages(run, monkeypatch):
    monkeypatch.setattr("spectrum_watch.cli.queries.MAX_LIST_SIZE", 400)
    assert len(run("emissions", *select_frames(0, FRAME_COUNT)).splitlines()) == 1 + 1002
    items = parse_lines(run("emissions", *select_frames(0, FRAME_COUNT), "--json"))
    assert len({item["id"] for item in items}) == len(items) == 1002


def test_occupancy_comparison(run):
    text = run("occupancy", *select_frames(1000, 1400), "--compare-from", format_frame(0))
    rows = [line.split() for line in text.splitlines()]
    assert ["Coverage", "100.000%", "75.000%"] in rows
    assert ["20", "120.500", "100.000%", "50.000%", "0.000%", "+50.000"] in rows
    assert ["9", "109.500", "100.000%", "0.000%", "0.333%", "-0.333"] in rows


def test_report_is_printed_when_its_comparison_precedes_the_log(mock):
    arguments = ["occupancy", *select_frames(0, 100), "--compare-from", "frame:5"]
    result = CliRunner().invoke(create_app(), [*arguments, "--url", mock.urls[0]])
    assert "Band occupancy" in result.stdout
    assert "--compare-from" in str(result.exception) and "log starts" in str(result.exception)


def test_receiver_history(run):
    text = run("receiver", 10, *select_frames(0, 500))
    spans = [line.split()[-2:] for line in text.splitlines()[-3:]]
    assert spans == [["200", "used"], ["100", "offline"], ["200", "used"]]


def test_fleet(run):
    text = run("fleet")
    assert "A map needs 24" in text
    assert "disk full" in text


def test_roster_change_is_logged_without_control_codes(run, mock):
    run("roster", "quarantine", "3-5", 9, "--reason", "[red]spur\x1b[2J")
    assert tuple(mock.coordinator.changes[-1].receiver_ids) == (3, 4, 5, 9)
    last_line = run("roster", "log").splitlines()[-1]
    assert last_line.endswith("quarantine 3-5,9  note   [red]spur [2J")


@pytest.mark.parametrize("options", [[], ["--max-frames", 1199]])
def test_discard_shows_its_frame_count_and_needs_it_confirmed(run, mock, options):
    change_count = len(mock.coordinator.changes)
    with pytest.raises(InputError, match=r"up to 1,200 frames .* confirm with --max-frames 1200"):
        run("roster", "discard", 7, *options)
    assert len(mock.coordinator.changes) == change_count
    assert "discard 7" in run("roster", "discard", 7, "--max-frames", 1200)
    assert "discard 7" in run("roster", "log").splitlines()[-1]


def test_licences_and_resumed_alerts(run, mock, tmp_path):
    path = tmp_path / "licences.csv"
    path.write_text("id;holder;low (MHz);high (MHz)\nL1;[b]Müller;105,2;105,4\n", "utf-8")
    frame = json.loads(run("licences", "load", path, "--json"))["frame"]
    assert "[b]Müller" in run("licences", "list")
    for channels in ([5, 30], [5, 30, 40], [5, 50]):
        mock.log.append(channels)
    first, *rest = parse_lines(
        run("alerts", "-f", "--from", f"frame:{frame}", "--limit", 3, "--json")
    )
    assert [alert["first_channel"] for alert in (first, *rest)] == [30, 40, 50]
    assert parse_lines(run("alerts", "--after", first["id"], "--limit", 2, "--json")) == rest
    assert len(run("alerts", "--from", f"frame:{frame}").splitlines()) == 3


@pytest.mark.parametrize(
    ("name", "prefix"),
    [
        ("a.csv", "frame,time"),
        ("a.jsonl", '{"frame"'),
        ("a.sigmf-meta", '{"global"'),
        ("a.evidence.jsonl", '{"format"'),
    ],
)
def test_export_format_follows_the_name(run, tmp_path, name, prefix):
    run("export", tmp_path / name, *select_frames(0, 400))
    assert (tmp_path / name).read_text().startswith(prefix)
    with pytest.raises(InputError, match="--overwrite"):
        run("export", tmp_path / name, *select_frames(0, 1))


def test_interrupted_export_keeps_the_old_file(tmp_path):
    def generate_chunks():
        yield b"partial"
        raise ConnectionError

    path = tmp_path / "a.csv"
    path.write_text("old")
    with pytest.raises(ConnectionError):
        save_file(path, generate_chunks(), overwrite=True)
    assert [item.read_text() for item in tmp_path.iterdir()] == ["old"]


def test_verify_bundle_offline_and_against_the_service(run, mock, tmp_path):
    path = tmp_path / "a.evidence.jsonl"
    run("export", path, *select_frames(90, 110))
    assert mock.log.hashes[110].hex() in run("verify", path, is_connected=False)
    assert "The service has the same hash" in run("verify", path)

    other_log = MemoryLog(mock.cluster.configuration)
    other_log.append([6])
    frames = range(FIRST_FRAME, FIRST_FRAME + 1)
    path.write_bytes(create_bundle(other_log.configuration, other_log.get_segment(0, 1), frames))
    assert "intact" in run("verify", path, is_connected=False)
    with pytest.raises(InputError, match="differs from the service's"):
        run("verify", path)


def test_unsigned_bundle_with_an_edited_location_fails_against_the_service(run, mock, tmp_path):
    first, *others = mock.cluster.configuration.receivers
    edited = replace(mock.cluster.configuration, receivers=(replace(first, latitude=1.5), *others))
    path, frames = tmp_path / "a.evidence.jsonl", range(FIRST_FRAME, FIRST_FRAME + 1)
    path.write_bytes(create_bundle(edited, mock.log.get_segment(0, 1), frames))
    with pytest.raises(InputError, match="location of receiver 0 differs"):
        run("verify", path)
