"""The commands that docs/deployment.md runs on the administrator's machine."""

import re
import shutil
import stat
import tarfile

import pytest
import tomlkit
from cryptography import x509

from spectrum_watch.cli.backup import back_up_log
from spectrum_watch.cli.certificates import certify_nodes
from spectrum_watch.cli.cluster import (
    init_cluster,
    package_machine,
    provision_receivers,
)
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster.locations import read_locations
from spectrum_watch.cluster.provisioning import Layout, create_cluster
from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
from tests.peers import BAND, add_receiver, create_tiny_cluster

HOSTS = [f"server-{number}.example" for number in range(5)]
COMMON_FILES = {"cluster.toml", "tls", "tls/authority.crt"}


@pytest.fixture(autouse=True)
def refuse_requests(monkeypatch):
    """`HOSTS` do not exist, so no command may dial them."""

    def refuse_request(*_, **__):
        raise GatewayUnavailableError("no gateway is available")

    monkeypatch.setattr(Subscriber, "open_response", refuse_request)


@pytest.fixture
def directory(tmp_path):
    layout = Layout(
        [(0, 0, "north")] * 12, BAND, hosts=HOSTS, receiver_hosts=["127.0.0.1"], base_port=20_000
    )
    return create_cluster(tmp_path / "cluster", layout).directory


def read_tls_files(directory):
    return {path.name: path.read_bytes() for path in directory.glob("tls/*")}


def list_reissued_files(directory, *names):
    before = read_tls_files(directory)
    certify_nodes(directory, list(names))
    return {name for name, data in read_tls_files(directory).items() if before.get(name) != data}


def replace_text(directory, old, new):
    path = directory / "cluster.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def test_site_package_has_only_that_site_keys(directory, tmp_path):
    package_machine(directory, tmp_path / "site.tar", ["receiver-7"])
    with tarfile.open(tmp_path / "site.tar") as archive:
        assert set(archive.getnames()) == COMMON_FILES | {"tls/receiver-7.pem", "tls/radio-7.pem"}
        key = archive.getmember("tls/receiver-7.pem")
    assert (key.mode, key.uname) == (0o600, "spectrum-watch")
    assert stat.S_IMODE((tmp_path / "site.tar").stat().st_mode) == 0o600


def test_only_a_gateway_package_has_tokens(directory, tmp_path):
    expected_files = {
        HOSTS[1]: {"tls/coordinator-1.pem", "tls/holder-1.pem"},
        HOSTS[4]: {"tls/gateway-0.pem", "tls/holder-4.pem"}
        | {"tokens", "tokens/read", "tokens/admin"},
    }
    for host, expected in expected_files.items():
        package_machine(directory, tmp_path / host, host=host)
        with tarfile.open(tmp_path / host) as archive:
            assert set(archive.getnames()) == COMMON_FILES | expected


@pytest.mark.parametrize(
    "host",
    ["a.example,b.example", "a.example:9000", "https://a.example", "10.0.0.256", "ü.example"],
)
def test_malformed_host_is_refused_before_anything_is_written(directory, tmp_path, host):
    configuration = (directory / "cluster.toml").read_bytes()
    with pytest.raises(InputError, match=re.escape(f"host {host!r} must be")):
        init_cluster(
            tmp_path / "new", receiver_count=32, host=["::1"], receiver_host=["a.example", host]
        )
    with pytest.raises(InputError, match="one machine's IP address or ASCII name"):
        provision_receivers(directory, [host])
    assert not (tmp_path / "new").exists()
    assert (directory / "cluster.toml").read_bytes() == configuration


def test_certify_names_a_host_that_is_not_ascii(directory):
    replace_text(directory, HOSTS[4], "ü.example")
    with pytest.raises(InputError, match="ASCII"):
        certify_nodes(directory)


def test_certify_names_every_node_to_restart(directory, capsys):
    certify_nodes(directory, ["holder-3", *(f"receiver-{number}" for number in range(12))])
    output = capsys.readouterr()
    assert output.out == "Issued 13: receiver 0-11; holder 3\n"
    assert "may still accept the previous keys" in output.err and "publish" in output.err


def test_package_without_tls_has_the_signing_keys(tmp_path):
    layout = Layout([(0, 0, "north")] * 12, BAND, base_port=20_000)
    directory = create_cluster(tmp_path / "cluster", layout).directory
    package_machine(directory, tmp_path / "a", ["holder-1", "coordinator-0"])
    with tarfile.open(tmp_path / "a") as archive:
        assert set(archive.getnames()) == COMMON_FILES | {"tls/holder-1.pem"}


def test_rehearsal_on_loopback_is_packaged_by_host(tmp_path):
    hosts = [f"127.0.0.{number}" for number in range(11, 16)]
    layout = Layout([(0, 0, "north")] * 12, BAND, hosts=hosts, base_port=20_000, tls=True)
    package_machine(
        create_cluster(tmp_path / "cluster", layout).directory, tmp_path / "a", host=hosts[1]
    )
    with tarfile.open(tmp_path / "a") as archive:
        assert [name for name in archive.getnames() if "holder" in name] == ["tls/holder-1.pem"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({}, "name the machine's nodes"),
        ({"host": "127.0.0.1"}, "does not identify one machine"),
        ({"host": "other.example"}, "no node"),
        ({"names": ["radio-12"]}, "no receiver-12"),
        ({"names": ["authority"]}, "is not ROLE-ID"),
    ],
)
def test_refused_package_is_not_written(directory, tmp_path, arguments, cause):
    with pytest.raises(InputError, match=cause):
        package_machine(directory, tmp_path / "site.tar", **arguments)
    assert not (tmp_path / "site.tar").exists()


def test_package_overwrites_nothing(directory):
    with pytest.raises(InputError, match="already exists"):
        package_machine(directory, directory / "tls" / "authority.key", ["holder-0"])


def test_certify_replaces_only_named_missing_damaged_and_moved(directory):
    assert list_reissued_files(directory) == set()
    (directory / "tls/holder-1.pem").unlink()
    (directory / "tls/holder-2.pem").write_text("damaged")
    replace_text(directory, HOSTS[4], "192.0.2.9")
    expected = {"holder-1.pem", "holder-2.pem", "gateway-0.pem", "radio-3.pem"}
    assert list_reissued_files(directory, "radio-3") == expected
    certificate = x509.load_pem_x509_certificate((directory / "tls/gateway-0.pem").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert list(map(str, names.get_values_for_type(x509.IPAddress))) == ["192.0.2.9"]


def test_new_authority_replaces_every_certificate(directory):
    expected = set(read_tls_files(directory))
    (directory / "tls/authority.key").unlink()
    with pytest.raises(InputError, match=r"authority\.key"):
        certify_nodes(directory)
    (directory / "tls/authority.crt").unlink()
    assert list_reissued_files(directory) == expected


def test_provision_never_creates_an_authority(directory):
    cluster = Cluster.load(directory)
    shutil.rmtree(directory / "tls")
    with pytest.raises(InputError, match=r"authority\.crt"):
        add_receiver(cluster, "127.0.0.1", (0, 0, "east"))
    assert Cluster.load(directory) == cluster


def test_certify_turns_tls_on_later(tmp_path):
    directory = create_tiny_cluster(tmp_path).directory
    replace_text(directory, "tls = false", "tls = true")
    assert {"coordinator-0.pem", "radio-0.pem"} <= list_reissued_files(directory)


@pytest.mark.parametrize("is_inline", [False, True])
def test_provision_keeps_comments(directory, is_inline):
    path = directory / "cluster.toml"
    document = tomlkit.parse(path.read_text())
    sites = document.pop("receivers").unwrap()
    entries = [tomlkit.dumps(site).strip() for site in sites]
    if is_inline:
        rows = "".join(f"  {{{entry.replace(chr(10), ', ')}}},  # Mast.\n" for entry in entries)
        text = f"receivers = [\n{rows}]\n{document.as_string()}"
    else:
        text = document.as_string() + "".join(f"# Mast.\n[[receivers]]\n{e}\n" for e in entries)
    path.write_text(f"# Zürich.\n{text}", encoding="utf-8-sig", newline="\r\n")
    extended = add_receiver(Cluster.load(directory), "127.0.0.1", (1.5, 2.5, 'the "east"'))
    assert Cluster.load(directory) == extended
    assert path.read_text("utf-8").startswith("# Zürich.")
    assert path.read_text("utf-8").count("# Mast.") == 12


@pytest.mark.parametrize("suffix", ["", " # Mast.", "\n# End."])
def test_provision_appends_to_a_file_without_a_final_newline(directory, suffix):
    path = directory / "cluster.toml"
    document = tomlkit.parse(path.read_text())
    sites = tomlkit.dumps({"receivers": document.pop("receivers").unwrap()})
    path.write_text(document.as_string() + sites.rstrip() + suffix)
    extended = add_receiver(Cluster.load(directory), "127.0.0.1", (1.5, 2.5, "east"))
    assert Cluster.load(directory) == extended


def test_backup_without_a_local_holder_says_where_to_run_it(directory, tmp_path):
    with pytest.raises(InputError, match="run this on its machine"):
        back_up_log(directory, tmp_path / "maps.backup")


@pytest.mark.parametrize(
    "text",
    [
        "latitude,longitude,region\n53.35,-6.26,Zürich\n-1,170,\n",
        '\ufeffID, Region, Latitude, Longitude\r\n0,"Zürich",53.35,-6.26\r\n1,,-1,170\r\n,,,\r\n',
        "name;latitude;longitude;region\nMast, west;53,35;-6,26;Zürich\n\nRoof;-1;170;",
        "sep=;\nSites, 2027\n\nLat (°);Long (deg);Region\n53.35°;\u22126.26°;Zürich\n-1;170;",
        "id,lat_deg,lng,region\n0.0,53.35,-6.26,Zürich\n001,-1,170,",
    ],
)
def test_saved_variants_give_the_same_locations(tmp_path, text):
    (tmp_path / "sites.csv").write_bytes(text.encode())
    expected = [(53.35, -6.26, "Zürich"), (-1, 170, "default")]
    assert read_locations(tmp_path / "sites.csv") == expected


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (b"", "no header row with one latitude, one longitude"),
        (b"lat,latitude,longitude,region\n1,1,2,a", "no header row"),
        (b"Sites\nlatitude,longitude,region\n1,2,a\nTotal,,", "line 4: latitude 'Total'"),
        (b"latitude,longitude,region\n53,35,-6,26,east", "line 2: the row has 5 cells"),
        (b"latitude,longitude,region\n1,2,a\n91,2,a", "line 3: latitude '91'"),
        (b"latitude,longitude,region\n1,nan,a", "line 2: longitude 'nan'"),
        (b"id,latitude,longitude,region\n1,1,2,a", "id is '1', expected 0"),
        (b"lat,lon,region\n1,2,North East\n1,2,north-east.", "line 3: .* spelled 'North East'"),
        (b"lat,lon,region\n1,2,\x1b[32mnorth", "line 2: region .* has a control character"),
        (b"lat,lon,Calibration (dB)\n1,2,high", "line 2: calibration_db 'high'"),
        (b"latitude,longitude,region\n1,2,Z\xfcrich", "not UTF-8"),
    ],
)
def test_unreadable_locations_name_the_cause(tmp_path, data, cause):
    (tmp_path / "sites.csv").write_bytes(data)
    with pytest.raises(InputError, match=cause):
        read_locations(tmp_path / "sites.csv")


def test_region_is_optional_and_ignored_columns_are_named(tmp_path, caplog):
    (tmp_path / "sites.csv").write_text('"Lat","Lon","District"\n-41.5,"174.25","North"\n')
    assert read_locations(tmp_path / "sites.csv") == [(-41.5, 174.25, "default")]
    assert "ignored columns ['district']" in caplog.text


def test_init_takes_the_roster_from_the_locations(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("latitude,longitude,region\n" + "".join(f"{n},2,east\n" for n in range(40)))
    with pytest.raises(InputError, match="--locations has 40 rows"):
        init_cluster(tmp_path / "cluster", receiver_count=41, locations_path=path)
    init_cluster(tmp_path / "cluster", locations_path=path)
    sites = Cluster.load(tmp_path / "cluster").configuration.receivers
    assert [site.latitude for site in sites] == list(range(40))
