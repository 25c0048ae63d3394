"""Choices for a licence register, through the HTTP API, the client and the command line."""

import json
import shlex

import httpx
import pytest
from typer.testing import CliRunner

from spectrum_watch.api import CHANGE_ID_HEADER, RegisterChoices
from spectrum_watch.cli.application import create_app
from spectrum_watch.client.licences import RegisterRefusedError, load_licences
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError
from tests.gateway.mock_cluster import ADMIN_TOKEN, FIRST_FRAME, MockCluster, wait_until


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append()
        mock.start_gateways(0, 1)
        for url in mock.urls[:2]:
            wait_until(lambda url=url: httpx.get(f"{url}/v1/changes", trust_env=False).is_success)
        yield mock


@pytest.fixture
def client(mock):
    headers = {"authorization": f"Bearer {ADMIN_TOKEN}"}
    with httpx.Client(base_url=mock.urls[0], headers=headers, trust_env=False, timeout=60) as item:
        yield item


def test_revoked_licence_alerts_and_another_gateway_reuses_the_choices(mock, client):
    content = b"id,f MHz,Zustand\nA,105.5,aktiv\nB,107.5,widerrufen\n"
    choices = RegisterChoices({"Zustand": "status"}, {"aktiv": "active", "widerrufen": "cancelled"})
    change_count = len(mock.coordinator.changes)
    with Subscriber(mock.urls[:1], token=ADMIN_TOKEN) as subscriber:
        with pytest.raises(RegisterRefusedError, match="'aktiv', 'widerrufen'") as caught:
            load_licences(subscriber, content)
        assert [term.text for term in caught.value.refusal.terms if term.problem] == ["Zustand"]
        assert load_licences(subscriber, content, choices, dry_run=True).licence_count == 1
        with pytest.raises(RegisterRefusedError):
            load_licences(subscriber, content)
        assert len(mock.coordinator.changes) == change_count
        load_licences(subscriber, content, choices)
        frame = mock.log.append([5, 7]).frame
        alerts = client.get("/v1/alerts", params={"from_frame": frame}).json()["alerts"]
        assert [alert["unlicensed_channels"] for alert in alerts] == [[7]]
        frame = load_licences(subscriber, b"id,f MHz\nOther,1\n").frame
    with Subscriber(mock.urls[1:2], token=ADMIN_TOKEN) as subscriber:
        subscriber.get_maps(frame, frame + 1)
        report = load_licences(subscriber, content + b"C,109.5,aktiv\n")
        assert report.licence_count == 2
        assert {term.author for term in report.terms if term.is_reused} == {"note"}
        with pytest.raises(RegisterRefusedError):
            load_licences(subscriber, content, forget_choices=True)


def test_choices_are_part_of_a_changes_identity(client):
    def load_register(columns):
        response = client.put(
            "/v1/licences",
            params={"choices": json.dumps({"columns": columns})},
            content="id,f MHz,Inhaber,Ort\nA,1,Firm,Bonn\n",
            headers={CHANGE_ID_HEADER: f"{FIRST_FRAME}-key"},
        )
        return response.raise_for_status().json()["frame"]

    frame = load_register({"Inhaber": "ignore", "Ort": "ignore"})
    assert load_register({"Ort": "ignore", "Inhaber": "ignore"}) == frame
    assert load_register({"Inhaber": "holder", "Ort": "ignore"}) > frame
    table = client.get("/v1/licences").json()
    assert table["licences"][0]["holder"] == "Firm"
    choice = {"kind": "column", "text": "Inhaber", "meaning": "holder", "author": "note"}
    assert choice in table["choices"]


@pytest.mark.parametrize("choices", ["[", '{"column": {}}', '{"placeholders": {"0": "x"}}'])
def test_malformed_choices_are_refused(client, choices):
    response = client.put("/v1/licences", params={"choices": choices}, content="id,f MHz\nA,1\n")
    assert (response.status_code, response.json()["detail"][:17]) == (400, "malformed choices")


def test_options_of_a_refusal_load_the_file_as_a_shell_splits_them(mock, tmp_path):
    def run_command(*arguments):
        texts = ["licences", *arguments, "--url", mock.urls[0], "--token", ADMIN_TOKEN]
        return CliRunner().invoke(create_app(), texts, catch_exceptions=False)

    path = tmp_path / "licences.csv"
    path.write_text(
        "id;f MHz;status;expiry;Date d'effet;a=b $(c);-x;\n"
        "A;1;it's over=yes;1900-01-01 00:00:00;2020-01-01;1;2;3\nB;2;active;;2020-01-01;;;\n"
    )
    with pytest.raises(InputError) as caught:
        run_command("load", str(path))
    alternatives = [line.split("  or  ") for line in str(caught.value).splitlines()]
    mapped, *ignored, status, placeholder = (item for item in alternatives if len(item) == 2)
    options = [mapped[0].replace("FIELD", "valid from"), status[1], placeholder[0]]
    options = shlex.split(" ".join(options + [item[1] for item in ignored]))
    assert run_command("load", str(path), *options).stdout.startswith("1 licences apply")
    reused = run_command("load", str(path), "--dry-run").stderr.splitlines()[0]
    prefix, _, reused_options = reused.partition(": ")
    assert prefix == "reused the choices of 'note'"
    assert sorted(shlex.split(reused_options)) == sorted(options)
    assert "Date d'effet" in run_command("list").stdout

    with pytest.raises(InputError, match="'-x' is given two meanings"):
        run_command("load", str(path), "--column", "-x=id", "--ignore-column", "-x")
    path.write_text("id,f MHz\n")
    with pytest.raises(InputError, match="give --allow-empty"):
        run_command("load", str(path))
