"""The fleet and the status have the log's sites, also while the index cannot be written."""

import sqlite3
from contextlib import closing

from spectrum_watch.api import SiteChange, SiteEntry
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.database import FILE_NAME
from tests.gateway.mock_cluster import MockCluster, wait_until
from tests.gateway.test_http import create_client, get_when_available


def test_stopped_index_does_not_keep_old_sites(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:

        def get_region():
            return client.get("/v1/fleet").json()["receivers"][0]["region"]

        mock.log.append()
        mock.start_gateways(0)
        wait_until(lambda: client.get("/v1/fleet").json()["sites_from_log"])
        with closing(sqlite3.connect(tmp_path / "data/gateway-0" / FILE_NAME)) as database:
            database.execute("BEGIN IMMEDIATE")
            for region in "coast", "island":
                change = SiteChange([SiteEntry(0, region=region)])
                mock.log.append(
                    attachments=[encode_attachment(site_change=change)], offline_count=1
                )
                wait_until(lambda region=region: get_region() == region)
            assert client.get("/v1/status").json()["uncovered_regions"] == ["island"]
        assert get_when_available(client, "/v1/sites")["sites"][0]["region"] == get_region()
