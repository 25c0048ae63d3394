"""No screen looks idle, live or saved when it is not."""

import re
import time

import pytest
from playwright.sync_api import expect

from spectrum_watch.protocol.records import Status
from tests.gateway.dashboard_steps import (
    click_button,
    enter_token,
    load_licence,
    stop_clock,
    store_admin_token,
)
from tests.gateway.mock_cluster import (
    ADMIN_TOKEN,
    BAND,
    READ_TOKEN,
    MockCluster,
    create_record,
    wait_until,
)

READ_TRACE_COLOR = """() => {
    const { data } = document.querySelector("canvas").getContext("2d").getImageData(96, 10, 1, 1);
    return "#" + [...data.slice(0, 3)].map((item) => item.toString(16).padStart(2, "0")).join("");
}"""
READ_COLOR = "(name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`)"
READ_TOKEN_ITEM = "sessionStorage.getItem('spectrum-watch-token')"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Its maps are ahead of the clock, so only their arrival decides whether they are stale."""
    first_frame = BAND.get_frame(time.time() + 3600)
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=first_frame) as mock:
        mock.log.append()
        mock.start_gateways(0)
        load_licence(mock)
        mock.log.append([30])
        yield mock


@pytest.mark.parametrize(
    ("fields", "color_name"),
    [
        ({}, "idle"),
        ({"status": Status.SATURATED}, "saturated"),
        ({"status": Status.INSUFFICIENT}, "insufficient"),
        ({"offline_count": 8}, "partial"),
        (None, "panel"),
    ],
)
def test_trace_has_the_idle_color_only_for_a_resolved_map(page, mock, fields, color_name):
    mock.log.append()
    page.goto("/")
    page.wait_for_selector("canvas")
    expected = page.evaluate(READ_COLOR, color_name)

    def has_color():
        if fields is not None:
            mock.log.append(**fields)
        is_due = fields is not None or page.locator("#state").text_content() == "stale"
        return is_due and page.evaluate(READ_TRACE_COLOR) == expected

    wait_until(has_color)


@pytest.mark.parametrize("width", [375, 1440])
def test_header_shows_the_detection_limit_and_the_state(page, mock, width):
    store_admin_token(page)
    page.set_viewport_size({"width": width, "height": 800})
    page.goto("/")

    def shows_limit():
        mock.log.append_record(create_record(mock.log.end_frame, [3], covariance_score=9))
        return page.locator("#summary .warning").all_text_contents() == ["4.5 dB"]

    wait_until(shows_limit)
    state, button = (page.locator(name).bounding_box() for name in ("#state", "#sign-out"))
    right = state["x"] + state["width"]
    is_apart = state["x"] >= button["x"] + button["width"] or state["y"] >= button["y"] + 30
    assert right <= width and is_apart


def test_focused_receiver_panel_does_not_look_live_without_the_gateway(page, mock):
    page.goto("/#fleet?receiver=7")
    main = page.locator("main")
    wait_until(lambda: mock.log.append() and "Receiver 7Statecontributing" in main.text_content())
    page.keyboard.press("Tab")
    page.locator(".scroll a").first.focus()
    expect(page.locator("#hold-note")).to_be_visible()
    page.route("**/v1/**", lambda route: route.abort())
    expect(main).to_contain_text("Not live")
    expect(main.locator(".badge.contributing")).to_have_count(0)


def test_held_view_shows_a_new_panel(page):
    page.goto("/#fleet")
    link = page.locator("tbody a").first
    link.hover()
    stop_clock(page)
    # The pointer moves on within the list, which the click has rendered again.
    page.route("**/v1/receivers/*/changes", lambda route: (link.hover(), route.fallback()), times=1)
    link.click()
    expect(page.locator("main")).to_contain_text("Changes by administrators")


def test_mistyped_admin_token_does_not_replace_the_read_token(page, mock):
    page.add_init_script(f"sessionStorage.setItem('spectrum-watch-token', '{READ_TOKEN}')")
    page.goto("/#fleet?receiver=7")
    click_button(page, "Release")
    enter_token(page, "mistyped-token-0123456789")
    with page.expect_response(lambda response: response.status == 401):
        enter_token(page, "mistyped-again-0123456789")
    click_button(page, "Cancel")
    expect(page.locator("output")).to_contain_text("no token was given")
    assert page.evaluate(READ_TOKEN_ITEM) == READ_TOKEN
    click_button(page, "Release")
    enter_token(page, ADMIN_TOKEN)
    expect(page.locator("output")).to_contain_text("did not have it quarantined")
    assert page.evaluate(READ_TOKEN_ITEM) == ADMIN_TOKEN


def test_acknowledge_asks_before_it_ends_a_suppression(page, mock):
    store_admin_token(page)
    page.goto("/#incidents?from=")
    page.locator("tbody a").first.click()
    page.get_by_label("Suppress its channels for").fill("7 days")
    click_button(page, "Suppress")
    expect(page.locator("main")).to_contain_text("suppression for 7 d")
    click_button(page, "Acknowledge")
    expect(page.get_by_role("alertdialog")).to_contain_text("This ends its suppression")
    click_button(page, "Cancel")
    expect(page.locator("output")).to_contain_text("Nothing was saved")


def test_receiver_link_has_an_absolute_time(page, mock):
    time_text = BAND.format_time(mock.log.end_frame - 1)
    page.goto(f"/#fleet?receiver=7&to={time_text}")
    expect(page).to_have_url(re.compile(f"to={time_text[:10]}\\+"))
