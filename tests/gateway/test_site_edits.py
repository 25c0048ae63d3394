"""Conflicting edits of one receiver's site in two gateways' `cluster.toml`."""

import asyncio
import os
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.formats.sites import Site, describe_sites
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import (
    Attachment,
    SiteList,
    decode_attachment,
    encode_attachment,
)
from spectrum_watch.gateway.history.database import compress, open_snapshot
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.site_publisher import SitePublisher
from tests.gateway.mock_cluster import (
    BAND,
    FIRST_FRAME,
    MemoryLog,
    MockCluster,
    create_configuration,
    wait_until,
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
    with open_snapshot(build_index(log, directory), log.end_frame) as database:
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
def test_later_edit_wins(tmp_path, edits, expected):
    assert apply_edits(tmp_path, edits) == expected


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
        with Subscriber(mock.urls[:1], token="admin-token") as subscriber:
            for frame, expected in enumerate((sites, moved), FIRST_FRAME):
                interval = {"from_frame": frame, "to_frame": frame + 1}
                path.write_bytes(
                    subscriber.open_response("GET", "/v1/exports/evidence", interval).read()
                )
                manifest = verify_bundle(path, None).manifest
                assert manifest.receivers[0].latitude == expected[0].latitude
                report_bundle(path, None, subscriber, as_json=False)


@pytest.mark.parametrize("offset_s", [0, 600])
def test_list_at_start_has_the_modification_time_by_the_holders_clocks(tmp_path, offset_s):
    with MockCluster(tmp_path) as mock:
        mock.coordinator.saves_sites = True
        for holder in mock.holders:
            holder.clock_offset_s = offset_s
        os.utime(tmp_path / "cluster.toml", (1000, 1000))
        mock.start_gateways(0)
        wait_until(lambda: mock.log.records)
        item = decode_attachment(*mock.log.records[0].attachments).site_list
        assert item.is_from_start
        assert BAND.get_start_time(item.edit_frame) == pytest.approx(1000 + offset_s, abs=2.1)


@pytest.mark.parametrize(("modified_at", "expected"), [(110, 110), (50, 100), (500, 200)])
def test_edit_during_a_pause_has_its_modification_time(monkeypatch, modified_at, expected):
    """The publisher checks the file at 100 s and at 200 s."""
    configuration, log = create_configuration(), AsyncMock()
    log.configuration, log.wait_for_clock_offset.return_value = configuration, 0
    publisher = SitePublisher(0, log, lambda: configuration, lambda: modified_at)
    for now in 100, 200:
        clock = Mock(**{"time.return_value": now, "monotonic.return_value": now})
        monkeypatch.setattr("spectrum_watch.gateway.site_publisher.time", clock)
        asyncio.run(publisher.publish_sites())
        configuration = msgspec.structs.replace(
            configuration, receivers=configuration.receivers[1:]
        )
    item = decode_attachment(*log.save_change.call_args.args).site_list
    assert (item.edit_frame, item.is_from_start) == (BAND.get_frame(expected), False)


@pytest.mark.parametrize(
    "is_restarted",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, reason="the edits' times are not stored")
        ),
    ],
)
def test_unrelated_unsaved_edit_does_not_postdate_an_earlier_one(monkeypatch, is_restarted):
    """Receiver 0 is edited at 100 s and receiver 1 at 200 s. Both edits are saved at 300 s."""
    configuration, log, modified_at = create_configuration(), AsyncMock(), 0
    log.configuration = configuration

    def create_publisher():
        return SitePublisher(0, log, lambda: configuration, lambda: modified_at)

    def publish_sites(now, error=None):
        clock = Mock(**{"time.return_value": now, "monotonic.return_value": now})
        monkeypatch.setattr("spectrum_watch.gateway.site_publisher.time", clock)
        log.wait_for_clock_offset.side_effect = [error] if error else lambda: 0
        with suppress(UnavailableError):
            asyncio.run(publisher.publish_sites())

    publisher = create_publisher()
    publish_sites(0)
    for number, modified_at in enumerate((100, 200)):
        receivers = list(configuration.receivers)
        receivers[number] = msgspec.structs.replace(receivers[number], region="edited")
        configuration = msgspec.structs.replace(configuration, receivers=tuple(receivers))
        publish_sites(modified_at, UnavailableError("no holder is serving"))
    if is_restarted:
        publisher = create_publisher()
    publish_sites(300)
    lists = [decode_attachment(*call.args).site_list for call in log.save_change.call_args_list]
    edit_frame = next(item.edit_frame for item in lists if item.sites[0].region == "edited")
    assert edit_frame == BAND.get_frame(100)
