"""Each answer says that a channel rests on one receiver."""

import csv
import json

import httpx
import pytest
from typer.testing import CliRunner

from spectrum_watch.cli.application import create_app
from spectrum_watch.gateway.history.changes import encode_attachment
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster, wait_until

INTERVAL = "--from", f"frame:{FIRST_FRAME}", "--to", f"frame:{FIRST_FRAME + 4}"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Channel 3 always rests on one receiver, 7 only at first, and 11 never."""
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append(attachments=[encode_attachment(licences=[])])
        for counts in (1, 2, 3), (2, 20, 20):
            mock.log.append([3, 7, 11], supporter_counts=counts)
        mock.log.append()
        mock.start_gateways(0)
        url = f"{mock.urls[0]}/v1/status"
        wait_until(
            lambda: httpx.get(url, trust_env=False).json()["last_indexed_frame"] == FIRST_FRAME + 3
        )
        yield mock


def run_command(mock, *arguments):
    texts = [*map(str, arguments), *(["--url", mock.urls[0]] if mock else [])]
    result = CliRunner().invoke(create_app(), texts, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_maps_list_the_channels(mock):
    arguments = "watch", "--from-frame", FIRST_FRAME, "--count", 3
    maps = map(json.loads, run_command(mock, *arguments, "--json").splitlines())
    assert [item["single_receiver_channels"] for item in maps] == [[], [3, 7], [3]]
    assert "3 7 11  (on one receiver: 3 7)" in run_command(mock, *arguments)


def test_emission_is_marked_if_each_listing_is(mock):
    items = map(json.loads, run_command(mock, "emissions", *INTERVAL, "--json").splitlines())
    assert [item["single_receiver"] for item in items] == [True, False, False]
    assert run_command(mock, "emissions", *INTERVAL).count("rests on one receiver") == 1


@pytest.mark.parametrize(("frequency", "expected"), [("103.5MHz", True), ("107.5MHz", False)])
def test_activity_states_it(mock, frequency, expected):
    arguments = "--at", f"frame:{FIRST_FRAME + 1}", "--tolerance", "0s"
    assert ("can be a spur" in run_command(mock, "activity", frequency, *arguments)) == expected


@pytest.mark.parametrize(
    ("command", "expected"), [(["alerts"], [3, 7]), (["incidents", "list"], [3])], ids=str
)
def test_alerts_and_incidents_state_it(mock, command, expected):
    items = map(json.loads, run_command(mock, *command, *INTERVAL, "--json").splitlines())
    assert [item["first_channel"] for item in items if item["single_receiver"]] == expected
    assert run_command(mock, *command, *INTERVAL).count("rests on one receiver") == len(expected)


@pytest.mark.parametrize(("channel", "expected"), [(3, True), (7, False)])
def test_incident_evidence_states_it(mock, channel, expected):
    url = f"{mock.urls[0]}/v1/incidents/{FIRST_FRAME + 1}-{channel}/evidence"
    manifest = json.loads(httpx.get(url, trust_env=False).text.splitlines()[0])
    assert ("rests on one receiver" in " ".join(manifest["description"])) == expected


def test_exports_and_evidence_state_it(mock, tmp_path):
    table, metadata, bundle = paths = [
        tmp_path / name for name in ("a.csv", "a.sigmf-meta", "a.evidence.jsonl")
    ]
    for path in paths:
        run_command(mock, "export", path, *INTERVAL)
    rows = csv.DictReader(table.read_text().splitlines())
    assert [row["single_receiver_channels"] for row in rows] == ["", "3 7", "3", ""]
    annotations = json.loads(metadata.read_text())["annotations"]
    assert [item.get("spectrum_watch:single_receiver") for item in annotations] == [
        True,
        None,
        None,
    ]
    text = run_command(None, "verify", bundle)
    assert "3 listings rest on one receiver" in text and "channels 3,7." in text
