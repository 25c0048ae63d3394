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
from spectrum_watch.gateway.history.sites import SiteChange, SiteHistory, read_site_history
from spectrum_watch.gateway.site_edit_times import FILE_NAME, SiteEditTimes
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

START_TIME = BAND.get_start_time(FIRST_FRAME)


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
def test_edit_during_a_pause_has_its_modification_time(
    monkeypatch, tmp_path, modified_at, expected
):
    """The publisher checks the file at 100 s and at 200 s."""
    configuration, log = create_configuration(), AsyncMock()
    log.configuration, log.wait_for_clock_offset.return_value = configuration, 0
    publisher = SitePublisher(
        0, log, lambda: configuration, lambda: modified_at, SiteEditTimes(tmp_path)
    )
    for now in 100, 200:
        clock = Mock(**{"time.return_value": now, "monotonic.return_value": now})
        monkeypatch.setattr("spectrum_watch.gateway.site_publisher.time", clock)
        asyncio.run(publisher.publish_sites())
        configuration = msgspec.structs.replace(
            configuration, receivers=configuration.receivers[1:]
        )
    item = decode_attachment(*log.save_change.call_args.args).site_list
    assert (item.edit_frame, item.is_from_start) == (BAND.get_frame(expected), False)


class EditedGateway:
    """Gateway 1's publisher on a mock clock. Times are seconds after `FIRST_FRAME`."""

    def __init__(self, monkeypatch, directory):
        self.monkeypatch, self.directory = monkeypatch, directory
        self.configuration, self.log, self.modified_at = create_configuration(), AsyncMock(), 0
        self.log.configuration = self.configuration
        self.restart_publisher()
        self.publish_sites(0)

    def restart_publisher(self):
        self.publisher = SitePublisher(
            1,
            self.log,
            lambda: self.configuration,
            lambda: START_TIME + self.modified_at,
            SiteEditTimes(self.directory),
        )

    def edit_region(self, number, region, now):
        receivers = list(self.configuration.receivers)
        receivers[number] = msgspec.structs.replace(receivers[number], region=region)
        self.configuration = msgspec.structs.replace(self.configuration, receivers=tuple(receivers))
        self.modified_at = now

    def publish_sites(self, now, is_available=True):
        clock = Mock(**{"time.return_value": START_TIME + now, "monotonic.return_value": now})
        self.monkeypatch.setattr("spectrum_watch.gateway.site_publisher.time", clock)
        self.log.wait_for_clock_offset.side_effect = [START_TIME] * 9 * is_available + [
            UnavailableError("no holder is serving")
        ]
        with suppress(UnavailableError):
            asyncio.run(self.publisher.publish_sites())

    def list_regions(self, other_edited_at):
        """Return the regions of receivers 0 and 1, after gateway 0 also edited both."""
        first, *later = [call.args[0] for call in self.log.save_change.call_args_list]
        sites, log = decode_attachment(first).site_list.sites, MemoryLog(create_configuration())
        edited = [site._replace(region="other") for site in sites[:2]] + sites[2:]
        other_lists = (
            SiteList(0, sites, FIRST_FRAME),
            SiteList(0, edited, BAND.get_frame(START_TIME + other_edited_at), False),
        )
        for _ in range(400):
            log.append()
        for data in [first, *(encode_attachment(site_list=item) for item in other_lists), *later]:
            log.append(attachments=[data])
        with open_snapshot(build_index(log, self.directory), log.end_frame) as database:
            return [
                site.region for site in read_site_history(database).list_sites(log.end_frame)[:2]
            ]


@pytest.mark.parametrize(
    ("restart_count", "is_stopped"),
    [
        (0, False),
        (1, False),
        (2, False),
        pytest.param(
            1, True, marks=pytest.mark.xfail(strict=True, reason="nothing records the edits' times")
        ),
    ],
)
def test_unrelated_unsaved_edit_does_not_postdate_an_earlier_one(
    monkeypatch, tmp_path, restart_count, is_stopped
):
    """Receiver 0 is edited at 1 s and receiver 1 at 2 s. Both edits are saved at 3 s."""
    gateway = EditedGateway(monkeypatch, tmp_path)
    for number, now in enumerate((1, 2)):
        gateway.edit_region(number, "edited", now)
        if not is_stopped:
            gateway.publish_sites(now, is_available=False)
    for _ in range(restart_count):
        gateway.restart_publisher()
        gateway.publish_sites(2.5, is_available=False)
    gateway.publish_sites(3)
    assert gateway.list_regions(other_edited_at=1.5) == ["other", "edited"]


@pytest.mark.parametrize("data", [None, b"", b'{"0": [["\xff"', b"[1]"])
def test_outdated_or_damaged_edit_times_do_not_date_a_later_edit(monkeypatch, tmp_path, data):
    gateway = EditedGateway(monkeypatch, tmp_path)
    gateway.edit_region(0, "first", 1)
    gateway.publish_sites(1, is_available=False)
    gateway.edit_region(0, "second", 2)
    if data is not None:
        (tmp_path / FILE_NAME).write_bytes(data)
    gateway.restart_publisher()
    gateway.publish_sites(3)
    assert gateway.list_regions(other_edited_at=1.5) == ["second", "other"]


def test_edit_is_saved_if_its_time_cannot_be_stored(monkeypatch, tmp_path):
    (tmp_path / FILE_NAME).mkdir()
    gateway = EditedGateway(monkeypatch, tmp_path)
    gateway.edit_region(0, "edited", 2)
    gateway.publish_sites(2)
    assert gateway.list_regions(other_edited_at=1.5) == ["edited", "other"]
