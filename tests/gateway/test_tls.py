"""A gateway of a real cluster, over HTTPS."""

from itertools import islice

import msgspec
import pytest

from spectrum_watch.api import ChangeList, ReceiverHistory, RosterChange, SavedChange
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.errors import InputError
from tests.live_cluster import LiveCluster


def test_quarantine_over_https_shows_in_maps_and_history(tmp_path):
    with LiveCluster(tmp_path / "cluster", "--tls") as live:
        with pytest.raises(InputError, match="authority_path"):
            Subscriber(live.urls).get_status()
        token, authority_path = live.cluster.read_token("admin"), live.cluster.authority_path
        with Subscriber(live.urls[1:], token=token, authority_path=authority_path) as admin:
            change = RosterChange("quarantine", [3], "spur")
            body = msgspec.json.encode(change)
            response = admin.open_response("POST", "/v1/roster", content=body, stream=False)
        saved = msgspec.json.decode(response.content, type=SavedChange)
        before, after = islice(live.subscriber.stream_maps(saved.frame - 1), 2)
        assert "quarantined" not in before.excluded
        assert after.excluded["quarantined"] == ((3, 3),)
        assert live.subscriber.get_object("/v1/changes", ChangeList).changes == [saved]
        history = live.subscriber.get_object("/v1/receivers/3", ReceiverHistory)
        assert (history.spans[-1].fate, history.spans[-1].from_frame) == (
            "quarantined",
            saved.frame,
        )
