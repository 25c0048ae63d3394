"""The fleet view shows faults, a receiver's whole history, and what a quarantine would stop."""

import re
import time

import pytest
from playwright.sync_api import expect

from spectrum_watch.protocol.records import Exclusion, Status
from tests.gateway.dashboard_steps import (
    click_button,
    stop_clock,
    store_admin_token,
    wait_until_live,
)
from tests.gateway.mock_cluster import BAND, MockCluster, wait_until

FIRST_FRAME = BAND.get_frame(time.time() - 600)
SPAN_COUNT = 150


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Receiver 0 is offline in every second frame. The log ends ahead of the clock."""
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=FIRST_FRAME) as mock:
        for index in range(SPAN_COUNT):
            mock.log.append(offline_count=1 - index % 2)
        frame_count = BAND.get_frame(time.time() + 600) - mock.log.end_frame
        mock.log.append(status=Status.INSUFFICIENT, frame_count=frame_count)
        mock.log.append()
        mock.start_gateways(0)
        yield mock


@pytest.fixture(autouse=True)
def sign_in(page):
    store_admin_token(page)


def test_contributing_receiver_with_a_problem_is_marked_on_the_map(page, mock):
    page.goto("/#fleet")
    stop_clock(page)
    wait_until_live(page, mock)
    markers = [page.locator(f"a[href='#fleet?receiver={number}'] circle") for number in (3, 4)]
    expect(markers[0]).to_contain_text("contributing with a problem")
    fills = [item.evaluate("(item) => getComputedStyle(item).fill") for item in markers]
    assert fills[0] != fills[1]


@pytest.mark.parametrize("reason", list(Exclusion), ids=lambda reason: reason.name.lower())
def test_every_exclusion_has_a_colour_and_a_description(page, mock, reason):
    mock.log.append(contributors=((1, 39),), excluded=((reason, ((0, 0),)),))
    page.goto("/#fleet?receiver=0")
    row = page.get_by_role("row", name="0 north " + reason.name.replace("_", " "))
    expect(row.get_by_role("cell").last).to_have_text(re.compile(r"\w+ \w+ \w+"))
    expect(row.locator(".badge")).not_to_have_css("background-color", "rgba(0, 0, 0, 0)")
    expect(page.locator("main")).not_to_contain_text("_")


def test_radio_fault_is_shown_without_its_code_and_a_release_asks_first(page):
    def add_fault(route):
        fleet = route.fetch().json()
        fleet["receivers"][9] |= {"radio_fault": "repeated_buffer", "problem": "it repeats itself"}
        route.fulfill(json=fleet)

    page.route("**/v1/fleet", add_fault)
    page.goto("/#fleet?receiver=9")
    click_button(page, "Release")
    expect(page.get_by_role("alertdialog")).to_contain_text("it repeats itself")
    expect(page.locator("main")).to_contain_text("Radio faultrepeated buffer")
    expect(page.locator("main")).not_to_contain_text("_")
    page.unroute_all(behavior="ignoreErrors")


def test_history_starts_with_the_newest_span_and_pages_to_the_oldest(page):
    page.goto(f"/#fleet?receiver=0&to={BAND.format_time(FIRST_FRAME + SPAN_COUNT)}")
    links = page.locator("main a[href^='#spectrum']")
    frames = []
    for count in 100, SPAN_COUNT - 100:
        if frames:
            page.get_by_role("link", name="Older measurements").click()
        expect(links).to_have_count(count)
        frames += links.evaluate_all("(items) => items.map((item) => +item.hash.split('=')[1])")
    assert frames == list(reversed(range(FIRST_FRAME, FIRST_FRAME + SPAN_COUNT)))
    expect(page.get_by_role("link", name="Older measurements")).to_have_count(0)


def test_quarantine_is_listed_with_its_reason_and_author(page, mock):
    mock.log.append()
    page.goto("/#fleet?receiver=20")
    page.get_by_label("Reason").fill("<b>spur</b> at 121 MHz")
    click_button(page, "Quarantine")
    row = page.get_by_role("row", name="quarantine")
    expect(row.get_by_role("cell")).to_contain_text(["note", "quarantine", "<b>spur</b> at 121"])
    page.goto("/#fleet?receiver=21")
    expect(page.locator("main")).to_contain_text("Changes by administratorsNone")


@pytest.mark.parametrize(
    ("offline_count", "receiver_id", "expected"),
    [
        (16, 30, "This stops all maps: 23 receivers would contribute, and a map needs 24"),
        (15, 30, "This leaves a low margin"),
        (20, 30, "No maps are being made"),
        (5, 7, "Under half of region north would contribute"),
    ],
)
def test_harmful_quarantine_needs_a_confirmation(page, mock, offline_count, receiver_id, expected):
    mock.log.append()
    page.goto(f"/#fleet?receiver={receiver_id}")
    page.get_by_label("Reason").fill("spur")
    record = mock.log.append(offline_count=offline_count)
    wait_until(lambda: page.request.get("/v1/fleet").json()["frame"] == record.frame)
    change_count = len(mock.coordinator.changes)
    page.get_by_role("button", name="Quarantine").press("Enter")
    expect(page.get_by_role("alertdialog")).to_contain_text(expected)
    page.keyboard.press("Enter")
    expect(page.locator("output")).to_contain_text("cancelled. Nothing was saved")
    expect(page.get_by_label("Reason")).to_have_value("spur")
    assert len(mock.coordinator.changes) == change_count
    click_button(page, "Quarantine")
    click_button(page, "Quarantine anyway")
    expect(page.locator("output")).to_contain_text("Saved.")
    assert len(mock.coordinator.changes) == change_count + 1


def test_quarantine_of_a_momentarily_late_receiver_at_margin_0_needs_a_confirmation(page, mock):
    """If receivers are late in turns, another one is missing from the next map."""
    excluded = (Exclusion.OFFLINE, ((0, 14),)), (Exclusion.LATE, ((15, 15),))
    record = mock.log.append(contributors=((16, 39),), excluded=excluded)
    wait_until(lambda: page.request.get("/v1/fleet").json()["frame"] == record.frame)
    page.goto("/#fleet?receiver=15")
    click_button(page, "Quarantine")
    expect(page.get_by_role("alertdialog")).to_contain_text("low margin")


def test_origin_shows_a_moved_receiver_where_it_heard_the_emission(page):
    """The fleet has only the current sites."""
    heard = {"id": 5, "level_db": 9, "calibrated": False, "region": "former"}
    receivers = [heard | {"latitude": -40, "longitude": -70}]
    origin = {"receivers": receivers, "position": None, "unknown_reason": "too_few_receivers"}
    page.route("**/v1/origin?*", lambda route: route.fulfill(json=origin))
    page.goto("/#locate?low=130MHz")
    expect(page.locator("svg.locations")).to_contain_text("Receiver 5, former: strongest")
    expect(page.locator("svg.locations")).to_contain_text("-40°")


def test_large_fleet_has_markers_only_for_receivers_that_do_not_contribute(page):
    page.goto("/")
    marker_count, dot_count = page.evaluate(
        """async () => {
          const { createLocationChart } = await import(document.querySelector("script[src]").src
            .replace("main.js", "charts.js"));
          const chart = createLocationChart(Array.from({ length: 5000 }, (_, id) => (
            { id, latitude: id % 70, longitude: id / 70, state: id % 100 ? "contributing" : "late" }
          )));
          const path = chart.querySelector("path.contributing").getAttribute("d");
          return [chart.querySelectorAll("circle.late").length, path.split("M").length - 1];
        }"""
    )
    assert (marker_count, dot_count) == (50, 4950)
