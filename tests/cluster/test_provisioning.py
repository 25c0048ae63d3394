import pytest

from spectrum_watch.cli.cluster import provision_receivers
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from tests.peers import create_tiny_cluster


@pytest.fixture
def cluster(tmp_path):
    return create_tiny_cluster(tmp_path / "cluster", tls=True)


def provision_file(cluster, text, **options):
    path = cluster.directory.parent / "sites.csv"
    path.write_text(text, "utf-8-sig")
    provision_receivers(cluster.directory, locations_path=path, offline=True, **options)
    return Cluster.load(cluster.directory).configuration.receivers


def test_file_of_receivers_is_provisioned_once(cluster, capsys):
    text = "Lat;Lon;Region;calibration_db\r\n53,5;-6,25;East;\r\n51,9;-8,5;South;1,5\r\n"
    *_, first, second = provision_file(cluster, text, host=["a.example", "b.example"])
    assert (first.host, first.latitude, first.region) == ("a.example", 53.5, "East")
    assert (second.host, second.calibration_db, second.port) == ("b.example", 1.5, first.port + 1)
    assert "`roster add 10-11`" in capsys.readouterr().out
    for role in (Role.RECEIVER, Role.RADIO):
        assert cluster.get_certificate_path(NodeId(role, 11)).exists()
    with pytest.raises(InputError, match="line 2: receiver 10 already has this location"):
        provision_file(cluster, text)
    assert len(provision_file(cluster, "id,lat,lon\n12,53.5,-6.25\n")) == 13


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("lat,lon\n1,2\n3,north\n", {}, "line 3: longitude 'north'"),
        ("id,lat,lon\n0,1,2\n", {}, "expected 10: ids count up from 10"),
        ("lat,lon\n", {}, "lists no receiver"),
        ("lat,lon\n1,2\n", {"region": "East"}, "--locations replaces"),
        ("lat,lon\n" + "1,2\n" * 16_384, {}, "length <= 16384"),
    ],
    ids=["cell", "id", "empty", "option", "count"],
)
def test_refused_file_changes_nothing(cluster, text, options, cause):
    paths = set(cluster.directory.rglob("*"))
    with pytest.raises(InputError, match=cause):
        provision_file(cluster, text, **options)
    assert Cluster.load(cluster.directory) == cluster
    assert set(cluster.directory.rglob("*")) == paths
