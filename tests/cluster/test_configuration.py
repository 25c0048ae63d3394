"""`cluster.toml`, the tokens, and the layouts that `init` and `provision` write."""

import os
import stat

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster import provisioning
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster, NodeId, Role, Timing
from spectrum_watch.errors import InputError
from tests.peers import BAND, RECEIVER, add_receiver, create_tiny_cluster

LOCATIONS = [(51.5, -0.1, "Zürich 'north'")] * 12


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path, base_port=20_000)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("format_version = 1", "format_version = 2", "format_version"),
        ("tls = false", "tls = no", "line 4"),
        ("tls = false", "tsl = true", "unknown field `tsl`"),
        ("channel_count = 128", "channel_count = 16", "must be less than channel_count"),
        ("frame_period_ms = 10", "frame_period_ms = 0", r"band\.frame_period_ms"),
        ("width_hz = 2000000000.0", "width_hz = nan", r"band\.width_hz"),
        ("port = 20001", "port = 20000", "gateway-0 and gateway-1 both use"),
        ("port = 20001", 'port = "20001"', r"gateways\[1\]\.port"),
        ("127.0.0.1", "0.0.0.0", "non-loopback host '0.0.0.0' but tls = false"),
        ("latitude = 0.0", "latitude = 91", r"receivers\[0\]\.latitude"),
        ("latitude = 0.0", "lattitude = 9", "unknown field `lattitude`"),
        pytest.param("tls = false", f"tls = {'[' * 10_000}", "", id="deep nesting"),
        pytest.param("port = 20001", f"port = {'1' * 10_000}", "", id="huge integer"),
        ("tick_period_ms = 10", "tick_period_ms = 250", "at least 500: .* tick_period_ms"),
        ("link_timeout_ms = 60000", "link_timeout_ms = 2", "link_timeout_ms is 2"),
        ("cluster_id", "# cluster_id", "missing required field `cluster_id`"),
    ],
)
def test_malformed_configuration_names_the_file_and_cause(cluster, old, new, cause):
    path = cluster.directory / "cluster.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))
    with pytest.raises(InputError, match=rf"cluster\.toml: .*{cause}"):
        Cluster.load(cluster.directory)


def test_tick_with_more_frames_than_can_be_in_flight_is_refused(cluster):
    with pytest.raises(InputError, match="tick_period_ms is 400, but must be at most 32 times"):
        replace(cluster.configuration, timing=Timing.from_tick_period(400))


def test_file_saved_on_windows_gives_the_same_configuration(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text(f"# Edited.\n{path.read_text()}", encoding="utf-8-sig", newline="\r\n")
    assert Cluster.load(cluster.directory) == cluster


def test_straggler_timeout_of_an_earlier_release_is_replaced(cluster):
    path = cluster.directory / "cluster.toml"
    text = path.read_text().replace("latency_budget_ms = 200", "straggler_timeout_ms = 80")
    assert "straggler" in text
    path.write_text(text)
    assert Cluster.load(cluster.directory) == cluster


def test_directory_may_be_a_string(cluster):
    assert Cluster.load(str(cluster.directory)) == cluster


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_ports"),
    [
        ("16000\t65535", range(10_000, 16_000)),
        ("1024\t60999", range(61_000, 65_536)),
        ("2000\t65535", range(1024, 2000)),
        ("1024\t65535", range(10_000, 65_536)),
    ],
)
def test_ports_avoid_the_ephemeral_range(
    tmp_path, monkeypatch, caplog, ephemeral_range, expected_ports
):
    (tmp_path / "range").write_text(ephemeral_range)
    monkeypatch.setattr(provisioning, "EPHEMERAL_RANGE_PATH", tmp_path / "range")
    configuration = create_cluster(tmp_path, Layout(LOCATIONS, BAND)).configuration
    assert configuration.gateways[0].port in expected_ports
    assert configuration.receivers[-1].port in expected_ports
    assert ("ip_local_reserved_ports" in caplog.text) == (ephemeral_range == "1024\t65535")


def test_ipv6_gateway_has_a_valid_url(tmp_path):
    cluster = create_cluster(tmp_path, Layout(LOCATIONS, BAND, hosts=["::1"], base_port=20_000))
    assert cluster.get_api_urls()[0] == "http://[::1]:20000"


def test_remote_hosts_turn_tls_on_and_secrets_are_private(tmp_path):
    hosts = [f"server-{number}.example" for number in range(5)]
    layout = Layout(LOCATIONS, BAND, hosts=hosts, receiver_hosts=["edge.example"], base_port=20_000)
    cluster = create_cluster(tmp_path, layout)
    assert Cluster.load(tmp_path) == cluster
    assert cluster.configuration.tls
    assert [holder.host for holder in cluster.configuration.holders] == hosts
    assert {site.host for site in cluster.configuration.receivers} == {"edge.example"}
    paths = {*tmp_path.glob("tls/*"), *tmp_path.glob("tokens/*")} - {cluster.authority_path}
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_added_receiver_gets_certificates_and_the_others_keep_theirs(tmp_path):
    cluster = create_tiny_cluster(tmp_path, tls=True)
    certificate = cluster.get_certificate_path(RECEIVER).read_bytes()
    extended = add_receiver(cluster, "edge.example", (1, 2, "east"))
    assert Cluster.load(tmp_path) == extended
    assert extended.configuration.receivers[10].region == "east"
    assert cluster.get_certificate_path(RECEIVER).read_bytes() == certificate
    assert cluster.get_certificate_path(NodeId(Role.RADIO, 10)).exists()


def test_refused_changes_leave_the_directory_as_it_was(cluster, tmp_path):
    with pytest.raises(InputError, match="tls = false"):
        add_receiver(cluster, "edge.example", (0, 0, "east"))
    with pytest.raises(InputError, match="already holds a cluster"):
        create_tiny_cluster(cluster.directory)
    assert Cluster.load(cluster.directory) == cluster
    with pytest.raises(InputError, match="has 31 receivers; it needs 32"):
        create_cluster(tmp_path / "small", Layout([(0, 0, "")] * 31))
    assert not (tmp_path / "small").exists()


def test_backup_aggregators_differ_from_the_primary_and_spread_evenly(tmp_path):
    layout = Layout(LOCATIONS, BAND, aggregator_count=4, base_port=20_000)
    configuration = create_cluster(tmp_path, layout).configuration
    routes = {tuple(configuration.get_aggregators(number)) for number in range(12)}
    assert len(routes) == 12
    assert all(primary != backup for primary, backup in routes)


def test_backup_aggregator_is_on_another_host(tmp_path):
    hosts = ["first.example", "second.example"]
    layout = Layout(LOCATIONS, BAND, aggregator_count=4, hosts=hosts, base_port=20_000)
    configuration = create_cluster(tmp_path, layout).configuration
    for number in range(12):
        route = configuration.get_aggregators(number)
        assert sorted(configuration.get_endpoint(node).host for node in route) == hosts


def test_primary_aggregator_is_on_the_receivers_host(tmp_path):
    hosts = ["first.example", "second.example", "third.example"]
    layout = Layout(LOCATIONS, BAND, aggregator_count=3, hosts=hosts, base_port=20_000)
    configuration = create_cluster(tmp_path, layout).configuration
    for number, site in enumerate(configuration.receivers):
        primary, backup = map(configuration.get_endpoint, configuration.get_aggregators(number))
        assert primary.host == site.host != backup.host


def test_every_new_file_and_directory_entry_is_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino)
    )
    create_tiny_cluster(tmp_path / "new" / "cluster", tls=True)
    for path in tmp_path.rglob("*"):
        assert path.parent.stat().st_ino in synced_inodes
        assert path.is_dir() or path.stat().st_ino in synced_inodes


def test_default_aggregator_count_gives_each_100_to_200_receivers():
    counts = map(provisioning.choose_aggregator_count, (32, 800, 1000, 4000, 10_000))
    assert list(counts) == [2, 8, 10, 20, 50]


def test_added_receiver_cannot_respell_a_region(tmp_path):
    cluster = create_cluster(tmp_path, Layout([(0, 0, "north-east")] * 32))
    with pytest.raises(InputError, match="'North East' is spelled 'north-east'"):
        add_receiver(cluster, "127.0.0.1", (0, 0, "North East"))
    assert len(Cluster.load(tmp_path).configuration.receivers) == 32
