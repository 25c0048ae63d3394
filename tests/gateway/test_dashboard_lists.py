"""A link in a live list neither moves nor loses the focus while the user is choosing it."""

import re
import time

import pytest
from playwright.sync_api import expect

from tests.gateway.dashboard_steps import load_licence, stop_clock
from tests.gateway.mock_cluster import BAND, MockCluster

HOLD_NOTE = "Updates are paused"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    first_frame = BAND.get_frame(time.time() - 600)
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=first_frame) as mock:
        mock.log.append()
        mock.start_gateways(0)
        load_licence(mock)
        yield mock


def wait_for_refreshes(page):
    """Outlast the refresh period of every list, in which an unheld one would change."""
    for _ in range(4):
        with page.expect_request_finished(lambda request: "v1/status" in request.url):
            pass


@pytest.mark.parametrize("device", ["pointer", "keyboard"])
def test_inspector_opens_the_chosen_frequency(page, mock, device):
    frame = mock.log.append([48]).frame
    page.goto("/")
    stop_clock(page)
    link = page.get_by_role("link", name="148.500")
    if device == "pointer":
        link.hover()
    else:
        expect(link).to_be_visible()
        page.locator("canvas").press("Tab")
    mock.log.append([44, 52])
    wait_for_refreshes(page)
    expect(page.locator("aside tbody a")).to_have_text(["148.500"])
    expect(page.locator("aside")).to_contain_text(re.compile(f"Held map.*{frame}"))
    if device == "pointer":
        page.mouse.down()
        page.mouse.up()
    else:
        page.keyboard.press("Enter")
    expect(page.get_by_label("Frequency", exact=True)).to_have_value("148500000 Hz")


@pytest.mark.parametrize("device", ["pointer", "keyboard"])
def test_fleet_keeps_the_chosen_link_and_resumes_afterwards(page, mock, device):
    """The new map removes the link's row, and adds a line to the panel above."""
    mock.log.append(offline_count=3)
    page.goto("/#fleet")
    stop_clock(page)
    link = page.get_by_role("link", name="2", exact=True)
    link.hover() if device == "pointer" else link.focus()
    position = link.bounding_box()
    mock.log.append(offline_count=1)
    wait_for_refreshes(page)
    assert link.bounding_box() == position
    expect(page.locator("a:hover, a:focus")).to_have_text("2")
    expect(page.get_by_text(HOLD_NOTE)).to_be_visible()
    page.locator("h1").click()
    expect(link).to_have_count(0)
    expect(page.get_by_text(HOLD_NOTE)).to_be_hidden()


def test_resting_pointer_does_not_hold_the_alert_feed(page, mock):
    mock.log.append([40])
    page.goto("/#alerts")
    rows = page.locator("section", has_text="New alerts").locator("tbody tr")
    rows.first.get_by_role("link").first.hover()
    mock.log.append([42])
    expect(rows.first).to_contain_text("142.500")


def test_later_alert_links_to_its_incident(page, mock):
    first_record, _, record = (mock.log.append(channels) for channels in ([20], [], [20]))
    page.goto("/#alerts")
    page.get_by_role("row", name=f"{record.frame}-20").get_by_role("link", name="Open").click()
    expect(page.locator("section", has_text="Show in the waterfall")).to_contain_text("120.500")
    expect(page).to_have_url(re.compile(f"id={first_record.frame}-20$"))
    page.go_back()
    expect(page.get_by_text("New alerts, latest")).to_be_visible()
