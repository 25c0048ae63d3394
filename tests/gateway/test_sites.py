"""Site commands, and the seeds that `cluster.toml` supplies."""

import json
from random import Random

import httpx
import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spectrum_watch.api import CHANGE_ID_HEADER, ChangeList, SiteChange, SiteEntry
from spectrum_watch.cli.application import create_app
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import Cluster, NodeId, ReceiverSite, Role
from spectrum_watch.durability import write_file
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import Site, describe_entries, describe_sites
from spectrum_watch.gateway.history.changes import SiteList, decode_attachment, encode_attachment
from spectrum_watch.gateway.history.database import delete_index
from spectrum_watch.gateway.history.sites import read_sites
from spectrum_watch.migrations.gateway_index import MIGRATION
from tests.gateway.mock_cluster import (
    FIRST_FRAME,
    RECEIVER_COUNT,
    MemoryLog,
    MockCluster,
    create_configuration,
    wait_until,
)
from tests.gateway.test_history import build_index


def create_entries(generator, receiver_count):
    """Return random entries, mostly for the same few receivers."""
    entries = []
    for number in generator.sample([0, 1, 2, receiver_count - 1], generator.randint(1, 3)):
        location = {"latitude": generator.randrange(3), "longitude": generator.randrange(3)}
        fields = [location, {"region": generator.choice("abc")}, {"calibrated": number % 2 == 0}]
        chosen = generator.sample(fields, generator.randint(1, 3))
        entries.append(SiteEntry(number, **{key: item[key] for item in chosen for key in item}))
    return entries


def update_model(expected, entries):
    for entry in entries:
        expected[entry.id] = replace(expected[entry.id], **msgspec.to_builtins(entry))


def create_stale_receivers(generator, receiver_count):
    return tuple(
        ReceiverSite("127.0.0.3", 1 + number, generator.randrange(3), 0, generator.choice("abc"))
        for number in range(receiver_count)
    )


def create_subscriber(mock, number=0):
    urls = [mock.urls[number]]
    return Subscriber(urls, token=mock.cluster.read_token("admin"))


def start_cluster(mock, *numbers):
    mock.coordinator.saves_sites = True
    mock.start_gateways(*numbers)
    wait_until(lambda: len(mock.log.records) == len(numbers))


@pytest.mark.parametrize("seed", range(20))
def test_sites_of_each_frame_follow_from_the_earlier_commands(tmp_path, seed):
    generator, log = Random(seed), MemoryLog(create_configuration())
    sites = describe_sites(log.configuration.receivers)
    expected, history, commands = describe_entries(sites), {}, []
    log.append(attachments=[encode_attachment(site_seed=sites)])
    for _ in range(40):
        kind = generator.choice(["command", "command", "duplicate", "seed"])
        if kind == "seed":
            count = len(expected) + generator.randint(-5, 2)
            sites = describe_sites(create_stale_receivers(generator, count))
            expected += describe_entries(sites)[len(expected) :]
            attachment = encode_attachment(site_seed=sites)
        elif kind == "duplicate" and commands:
            attachment = generator.choice(commands)
        else:
            entries = create_entries(generator, len(expected))
            update_model(expected, entries)
            commands.append(attachment := encode_attachment(site_change=SiteChange(entries)))
        history[log.append(attachments=[attachment]).frame] = list(expected)
    log.configuration = replace(log.configuration, receivers=create_stale_receivers(generator, 40))
    reader = build_index(log, tmp_path, seed)
    for frame, entries in history.items():
        assert json.loads(read_sites(reader, frame))["sites"] == msgspec.to_builtins(entries)


def test_sites_equal_the_last_confirmed_command(tmp_path):
    """Gateways restart with arbitrary files and without indexes, and clients repeat commands."""
    generator, requests = Random(1), []
    with MockCluster(tmp_path) as mock:
        start_cluster(mock, 0, 1)
        configuration = mock.cluster.configuration
        expected = describe_entries(describe_sites(configuration.receivers))
        for step in range(24):
            number = generator.randrange(2)
            receivers = create_stale_receivers(generator, RECEIVER_COUNT - generator.randrange(3))
            content = msgspec.toml.encode(replace(configuration, receivers=receivers))
            write_file(tmp_path / "cluster.toml", content, durable=False)
            if step % 6 == 5:
                mock.gateways[number].kill()
                mock.gateways[number].wait()
                if step % 12 == 11:
                    delete_index(mock.cluster.get_data_directory(NodeId(Role.GATEWAY, number)))
                mock.start_gateways(number)
            entries = create_entries(generator, RECEIVER_COUNT)
            update_model(expected, entries)
            content = msgspec.json.encode(SiteChange(entries))
            requests.append((content, {CHANGE_ID_HEADER: f"{FIRST_FRAME}-{step}"}))
            with create_subscriber(mock, number) as subscriber:
                wait_until(lambda: subscriber.get_fleet().sites_from_log)
                for content, headers in requests[-1], generator.choice(requests):
                    subscriber.open_response("POST", "/v1/sites", content=content, headers=headers)
                fleet = subscriber.get_fleet().receivers
                assert [(item.latitude, item.region) for item in fleet] == [
                    (item.latitude, item.region) for item in expected
                ]
            with create_subscriber(mock, 1 - number) as subscriber:
                wait_until(lambda: subscriber.get_end_frame() == mock.log.end_frame)
                assert subscriber.get_sites().sites == expected
        attachments = [decode_attachment(*record.attachments) for record in mock.log.records]
        assert sum(bool(item.site_change) for item in attachments) == len(requests)


@pytest.mark.parametrize(("edit_offset", "expected"), [(1, "command"), (3, "list")])
def test_old_gateways_list_is_ordered_against_a_command(tmp_path, edit_offset, expected):
    log, site = MemoryLog(create_configuration()), Site(0, 0, "a", False)
    for fields in [
        {"site_list": SiteList(0, [site])},
        {"site_seed": [site._replace(region="seed")]},
        {"site_change": SiteChange([SiteEntry(0, region="command")])},
        {
            "site_list": SiteList(
                0, [site._replace(region="list")], FIRST_FRAME + edit_offset, False
            )
        },
    ]:
        log.append(attachments=[encode_attachment(**fields)])
    page = json.loads(
        read_sites(build_index(log, tmp_path, migration=MIGRATION), log.end_frame - 1)
    )
    assert page["sites"][0]["region"] == expected


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        start_cluster(mock, 0)
        yield mock


@pytest.fixture
def subscriber(mock):
    with create_subscriber(mock) as subscriber:
        yield subscriber


def run_command(mock, *arguments):
    token = mock.cluster.read_token("admin")
    texts = [*map(str, arguments), "--url", mock.urls[0], "--token", token]
    result = CliRunner().invoke(create_app(), texts, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def list_site_problems(subscriber):
    return [item for item in subscriber.get_status().problems if "cluster.toml" in item]


def test_command_is_attributed_and_changes_no_earlier_frame(mock, subscriber):
    before = subscriber.get_sites()
    arguments = "--latitude", -1.5, "--longitude", 2, "--reason", "new mast"
    assert "set sites 3-4" in run_command(mock, "sites", "set", "3-4", *arguments)
    assert subscriber.get_sites().sites[3] == replace(before.sites[3], latitude=-1.5, longitude=2)
    assert subscriber.get_sites(before.frame) == before
    assert "-1.5" in run_command(mock, "sites", "list")
    assert "-1.5" not in run_command(mock, "sites", "list", "--at", f"frame:{before.frame}")
    change = subscriber.get_object("/v1/changes", ChangeList, {"all_kinds": True}).changes[-1]
    assert (change.author, change.site_change.reason) == ("note", "new mast")
    assert "new mast" in run_command(mock, "roster", "log")


def test_change_list_has_only_roster_and_licence_changes_by_default(mock, subscriber):
    """Its readers take an item without `roster_change` for a licence load."""
    run_command(mock, "roster", "retire", 9)
    run_command(mock, "roster", "discard", 9, "--max-frames", 10**9)
    run_command(mock, "quiet-level", "learn")
    subscriber.change_sites([SiteEntry(7, latitude=1, longitude=2)])
    listed = subscriber.get_object("/v1/changes", ChangeList).changes
    assert [item.roster_change and item.roster_change.action for item in listed] == ["retire"]
    output = run_command(mock, "roster", "log")
    assert all(text in output for text in ("discard 9", "learn quiet level", "set sites 7"))


def test_status_reports_a_differing_file_until_it_is_loaded_or_synchronized(mock, subscriber):
    directory = mock.cluster.directory
    for arguments in ["load", directory / "cluster.toml"], ["sync", directory]:
        subscriber.change_sites([SiteEntry(7, region="island")])
        (problem,) = list_site_problems(subscriber)
        assert "receiver-7" in problem
        run_command(mock, "sites", *arguments)
        assert not list_site_problems(subscriber)
        expected = "island" if arguments[0] == "sync" else "north"
        assert subscriber.get_sites().sites[7].region == expected
        assert Cluster.load(directory).configuration.receivers[7].region == expected


def test_csv_file_changes_only_its_rows_and_columns(mock, subscriber, tmp_path):
    expected, path = subscriber.get_sites().sites, tmp_path / "sites.csv"
    path.write_text("\ufeffID;Lat;Lon\r\n12;1,5;2\r\n\r\n09;3;4\r\n")
    run_command(mock, "sites", "load", path)
    update_model(expected, [SiteEntry(12, 1.5, 2), SiteEntry(9, 3, 4)])
    assert subscriber.get_sites().sites == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("lat,lon\n1,2\n", "1 rows for 40 receivers; add an id column"),
        ("id,lat,lon\n", "lists no receiver"),
        ("id,lat,lon\n1,2,3\n40,2,3\n", "line 3: no receiver has id '40'"),
        ("id,lat,lon\n1,2,3\n1,2,3\n", "receiver 1 has 2 entries"),
        ("id,lat,lon,region\n1,2,3,South\n", "'South' is spelled 'south'"),
    ],
)
def test_bad_file_changes_nothing(mock, tmp_path, text, message):
    record_count, path = len(mock.log.records), tmp_path / "sites.csv"
    path.write_text(text)
    with pytest.raises(InputError, match=message):
        run_command(mock, "sites", "load", path)
    assert len(mock.log.records) == record_count


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        ({"id": 40, "region": "a"}, "no receiver 40"),
        ({"id": 1, "latitude": 5}, "both latitude and longitude"),
        ({"id": 1, "latitude": 91, "longitude": 0}, "latitude"),
        ({"id": 1, "region": " "}, "region is empty"),
        ({"id": 1, "regoin": "a"}, "unknown field"),
        ({"id": 1}, "give a location"),
    ],
)
def test_bad_entry_is_refused(subscriber, entry, message):
    with pytest.raises(InputError, match=message):
        subscriber.open_response("POST", "/v1/sites", content=json.dumps({"sites": [entry]}))


def test_change_needs_an_admin_token(mock):
    headers = {"authorization": f"Bearer {mock.cluster.read_token('read')}"}
    body, url = {"sites": [{"id": 1, "region": "a"}]}, f"{mock.urls[0]}/v1/sites"
    assert httpx.post(url, json=body, headers=headers, trust_env=False).status_code == 403
