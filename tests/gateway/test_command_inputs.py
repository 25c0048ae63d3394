"""Commands against a real gateway: malformed arguments, and the maps that `verify` reads."""

import pytest

from spectrum_watch.cli.verify import iterate_final_maps
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster, create_record
from tests.live_cluster import run_command


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append(status=Status.INSUFFICIENT, frame_count=2)
        mock.log.append([3], recovered=(create_record(FIRST_FRAME + 1, [7]),))
        mock.start_gateways(0)
        yield mock


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["incidents", "list", "--state", "all"], ": state: "),
        (["incidents", "annotate", "1-1", "--note", "caf\udce9"], "is not valid utf-8"),
        (["emissions", "--region", "caf\udce9"], "is not valid utf-8"),
    ],
    ids=["state", "note", "region"],
)
def test_malformed_argument_is_named(mock, arguments, expected):
    result = run_command(*arguments, "-C", mock.cluster.directory, check=False)
    assert result.returncode == 2 and expected in result.stderr


def test_verify_reads_recovered_maps(mock):
    with Subscriber(mock.urls[:1]) as subscriber:
        maps = iterate_final_maps(subscriber, range(FIRST_FRAME, mock.log.end_frame))
        assert [item.channels and list(item.channels) for item in maps] == [None, [7], [3]]
