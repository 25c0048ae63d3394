import msgspec
import pytest

from spectrum_watch.cli.options import create_subscriber
from spectrum_watch.errors import InputError
from tests.gateway.mock_cluster import ADMIN_TOKEN, MockCluster


@pytest.mark.parametrize(
    ("method", "path"), [("GET", "/v1/status"), ("POST", "/v1/roster")], ids=["read", "change"]
)
def test_directory_of_another_cluster_on_the_same_ports_is_refused(tmp_path, method, path):
    with MockCluster(tmp_path) as mock:
        mock.log.append([9])
        mock.start_gateways(0)
        other = msgspec.structs.replace(mock.cluster.configuration, cluster_id="archive")
        (tmp_path / "archive").mkdir()
        (tmp_path / "archive/cluster.toml").write_bytes(msgspec.toml.encode(other))
        with (
            pytest.raises(InputError, match="another cluster"),
            create_subscriber(tmp_path / "archive", None, ADMIN_TOKEN, None) as subscriber,
        ):
            subscriber.open_response(method, path)
