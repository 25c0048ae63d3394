"""The dashboard's view of maps that do not cover every region."""

import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.history.changes import SiteList, encode_attachment
from tests.gateway.mock_cluster import BAND, MockCluster

FIRST_FRAME = BAND.get_frame(time.time() - 600)


def add_site_list(log, receivers):
    site_list = SiteList(0, describe_sites(receivers), is_from_start=False)
    log.append(attachments=[encode_attachment(site_list=site_list)], offline_count=10)


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """The receivers of "north" are offline. In the log, they are the "island" for three frames."""
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=FIRST_FRAME) as mock:
        log, receivers = mock.log, mock.cluster.configuration.receivers
        add_site_list(log, [replace(item, region="island") for item in receivers[:10]])
        log.append(offline_count=10)
        log.append([30], offline_count=10)
        add_site_list(log, [replace(item, region="south") for item in receivers])
        log.append(offline_count=10)
        mock.start_gateways(0)
        yield mock


@pytest.mark.parametrize(
    ("offset", "expected"), [(1, "Regions not covered: island."), (4, "None: the band is idle.")]
)
def test_map_is_judged_by_the_regions_of_its_frame(page, offset, expected):
    page.goto(f"/#spectrum?frame={FIRST_FRAME + offset}")
    expect(page.locator("aside")).to_contain_text(expected)


def test_busiest_channels_include_those_of_partial_maps(page):
    start, end = (BAND.format_time(FIRST_FRAME + offset) for offset in (1, 3))
    page.goto(f"/#occupancy?from={start}&to={end}")
    expect(page.get_by_role("row", name="130.500")).to_contain_text("(50.000% in partial maps)")
