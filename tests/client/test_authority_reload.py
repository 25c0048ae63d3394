"""A running `Subscriber` trusts an authority that was added to its file."""

import pytest

from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError
from tests.gateway.mock_cluster import READ_TOKEN, MockCluster


def test_authority_file_is_read_again_after_a_verification_failure(tmp_path):
    for name in "old", "new":
        (tmp_path / name).mkdir()
    with (
        MockCluster(tmp_path / "old", tls=True) as old,
        MockCluster(tmp_path / "new", tls=True) as new,
    ):
        new.log.append()
        new.start_gateways(0)
        path = old.cluster.authority_path
        with Subscriber(new.urls[:1], token=READ_TOKEN, authority_path=path) as subscriber:
            with pytest.raises(InputError, match="check authority_path"):
                subscriber.get_status()
            path.write_text(path.read_text() + new.cluster.authority_path.read_text())
            assert next(subscriber.stream_maps(new.log.end_frame - 1)).status == "ok"
