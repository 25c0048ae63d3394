"""Archived time is named as such, and its incidents and exports stay available."""

import pytest
from playwright.sync_api import expect

from tests.gateway.dashboard_steps import click_button
from tests.gateway.mock_cluster import BAND, FIRST_FRAME, MockCluster
from tests.gateway.test_archive_faults import start_gateway, truncate_log
from tests.gateway.test_http import create_client
from tests.gateway.test_retention_routes import CUT_FRAME, create_log

CUT_TIME = BAND.format_time(CUT_FRAME)
INTERVAL = f"from={BAND.format_time(FIRST_FRAME)}&to={BAND.format_time(FIRST_FRAME + 500)}"
ARCHIVED = f"The maps before {CUT_TIME.replace('T', ' ')[:-1]} were archived and removed"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        create_log(mock)
        mock.start_gateways(0)
        truncate_log(mock, CUT_FRAME)
        mock.gateways[0].kill()
        mock.gateways[0].wait()
        start_gateway(mock, 0, "maps")
        yield mock


@pytest.mark.parametrize(
    ("fragment", "expected"),
    [
        (f"emissions?{INTERVAL}", f"the oldest retained map is of {CUT_TIME}"),
        (f"occupancy?from={BAND.format_time(CUT_FRAME - 9)}", f"map is of {CUT_TIME}"),
        (f"activity?frequency=109MHz&time={BAND.format_time(FIRST_FRAME + 9)}", ARCHIVED),
        (f"locate?from=&low=109MHz&to={BAND.format_time(FIRST_FRAME + 9)}", ARCHIVED),
        (f"fleet?receiver=5&to={BAND.format_time(FIRST_FRAME + 9)}", ARCHIVED),
        (f"emissions?from=&to={BAND.format_time(FIRST_FRAME)}", "No map is saved for that time"),
    ],
)
def test_query_names_why_it_has_no_maps(page, fragment, expected):
    page.goto(f"/#{fragment}")
    expect(page.locator("main .error")).to_contain_text(expected)


def test_receiver_history_starts_at_the_cut(page):
    page.goto("/#fleet?receiver=receiver-5")
    expect(page.locator("main")).to_contain_text(f"Measurements, {CUT_TIME[:10]} {CUT_TIME[11:-1]}")


def test_removed_incident_is_listed_and_its_waterfall_shows_no_other_time(page):
    page.goto(f"/#incidents?{INTERVAL}&order=asc")
    page.locator("tbody a").first.click()
    page.get_by_text("Show in the waterfall").click()
    expect(page.locator(".empty-note")).to_contain_text(ARCHIVED)
    expect(page.locator("aside")).to_contain_text(ARCHIVED)


@pytest.mark.parametrize(
    ("query", "expected"),
    [(f"end={BAND.format_time(FIRST_FRAME - 900)}", "No map is saved"), ("span=600", ARCHIVED)],
)
def test_waterfall_explains_its_empty_rows(page, query, expected):
    page.goto(f"/#spectrum?{query}")
    expect(page.locator(".empty-note")).to_contain_text(expected)


def test_archived_maps_are_exported(page):
    page.goto(f"/#export?{INTERVAL}")
    with page.expect_download() as download:
        click_button(page, "CSV")
    assert len(download.value.path().read_text().splitlines()) == 501


def test_status_410_is_not_cached(mock):
    with create_client(mock.urls[0]) as client:
        response = client.get("/v1/emissions", params={"from_frame": FIRST_FRAME})
    assert (response.status_code, response.headers["cache-control"]) == (410, "no-store")
