"""The site lists of releases 0.3.0 to 0.6.0, with conflicting edits by two gateways."""

import msgspec
import pytest

from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.formats.sites import Site, describe_sites
from spectrum_watch.gateway.history.changes import (
    Attachment,
    SiteList,
    encode_attachment,
)
from spectrum_watch.gateway.history.database import compress, open_snapshot
from spectrum_watch.gateway.history.site_history import SiteChange, SiteHistory
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.migrations.gateway_index import MIGRATION
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    FIRST_FRAME,
    MemoryLog,
    MockCluster,
    create_configuration,
)
from tests.gateway.test_history import build_index


def apply_edits(directory, edits, version=3):
    """Return the final region. An edit is (gateway, region, edit offset, is_from_start)."""
    log = MemoryLog(create_configuration())
    for _ in range(10):
        log.append()
    for number, region, offset, is_from_start in [(0, "a", 0, True), (1, "a", 0, True), *edits]:
        item = SiteList(number, [Site(0, 0, region, False)], FIRST_FRAME + offset, is_from_start)
        attachment = Attachment(version, b"", site_list=item)
        log.append(attachments=[compress(msgspec.msgpack.encode(attachment))])
    with open_snapshot(build_index(log, directory, migration=MIGRATION), log.end_frame) as database:
        return read_site_history(database).list_sites(log.end_frame)[0].region


@pytest.mark.parametrize(
    ("edits", "expected"),
    [
        pytest.param([(0, "c", 2, False), (1, "b", 1, True)], "c", id="older_edit_at_start"),
        pytest.param([(0, "c", 2, False), (1, "b", 1, False)], "c", id="older_edit_in_partition"),
        pytest.param([(0, "b", 1, False), (1, "c", 2, True)], "c", id="newer_edit_at_start"),
        pytest.param(
            [(0, "c", 3, False), (1, "b", 1, False), (1, "d", 2, False)],
            "c",
            id="two_older_edits_in_partition",
        ),
        pytest.param([(0, "b", 1, True), (1, "c", 2, True)], "c", id="both_stopped"),
        pytest.param(
            [(0, "b", 1, False), (0, "c", 2, False), (1, "b", 3, True)], "c", id="outdated_copy"
        ),
        pytest.param(
            [(0, "b", 1, False), (0, "c", 2, False), (1, "b", 3, False)],
            "b",
            id="deliberate_return",
        ),
        pytest.param([(0, "b", 2, False), (0, "a", 1, True)], "a", id="own_file_restored"),
        pytest.param([(0, "b", 10**9, False), (1, "c", 13, False)], "c", id="clock_ahead"),
    ],
)
@pytest.mark.parametrize("version", [3, 5])
def test_later_edit_wins(tmp_path, edits, expected, version):
    assert apply_edits(tmp_path, edits, version) == expected


@pytest.mark.parametrize(("version", "expected"), [(4, "b"), (5, "c")])
@pytest.mark.parametrize("is_from_start", [False, True])
def test_edit_to_the_current_site_supersedes_an_earlier_one(
    tmp_path, version, expected, is_from_start
):
    """Logs of release 0.5.0, whose attachments have version 4, keep their sites."""
    edits = [(2, "a", 0, True), (0, "c", 1, False), (2, "c", 3, False), (1, "b", 2, is_from_start)]
    assert apply_edits(tmp_path, edits, version) == expected


def test_edit_to_the_current_site_is_no_change_of_sites():
    site = Site(0, 0, "a", False)
    history = SiteHistory([site], [SiteChange(7, {0: site}, 7), SiteChange(9, {}, 9, 1, (0,))])
    assert history.find_change_frame(10) == 7


def test_lists_of_release_0_3_0_keep_their_effect(tmp_path):
    edits = [(0, "b", 1, False), (0, "c", 2, False), (1, "b", 1, True)]
    assert apply_edits(tmp_path, edits, version=2) == "b"


def test_bundle_has_the_sites_of_its_last_frame_and_verifies_against_the_service(tmp_path):
    with MockCluster(tmp_path) as mock:
        sites = describe_sites(mock.cluster.configuration.receivers)
        moved = [sites[0]._replace(latitude=1.25), *sites[1:]]
        for items in sites, moved:
            site_list = SiteList(1, items, mock.log.end_frame, False)
            mock.log.append(attachments=[encode_attachment(site_list=site_list)])
        mock.start_gateways(0)
        path = tmp_path / "a.evidence.jsonl"
        with Subscriber(mock.urls[:1], token=ADMIN_TOKEN) as subscriber:
            for frame, expected in enumerate((sites, moved), FIRST_FRAME):
                interval = {"from_frame": frame, "to_frame": frame + 1}
                path.write_bytes(
                    subscriber.open_response("GET", "/v1/exports/evidence", interval).read()
                )
                manifest = verify_bundle(path, None).manifest
                assert manifest.receivers[0].latitude == expected[0].latitude
                report_bundle(path, None, subscriber, as_json=False)
