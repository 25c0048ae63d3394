"""The dashboard shows neither unknown answers as facts, nor old rows as live ones."""

import re
import time

import pytest
from playwright.sync_api import expect

from spectrum_watch.protocol.records import Status
from tests.gateway.dashboard_steps import (
    click_button,
    hold_request,
    load_licence,
    refuse_request,
    stop_clock,
    wait_until_live,
)
from tests.gateway.mock_cluster import BAND, MockCluster, create_record, wait_until

FIRST_FRAME = BAND.get_frame(time.time() - 600)
HOP_COUNT = 250


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """A hopper before the first licence table. The log ends ahead of the clock."""
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=FIRST_FRAME) as mock:
        for index in range(HOP_COUNT):
            mock.log.append([10 + 2 * (index % 10)])
        frame_count = BAND.get_frame(time.time() + 600) - mock.log.end_frame
        mock.log.append(status=Status.INSUFFICIENT, frame_count=frame_count)
        mock.start_gateways(0)
        load_licence(mock)
        yield mock


@pytest.mark.parametrize(
    ("fragment", "expected"),
    [
        ("activity?frequency=110MHz&time=", "Licences at that timeUnknown"),
        ("alerts?to=", "100 frames have no known licence table.*Unknown"),
        ("incidents?to=", "100 frames have no known licence table.*Unknown"),
    ],
)
def test_answers_before_the_first_licence_table_are_unknown(page, fragment, expected):
    page.goto(f"/#{fragment}{BAND.format_time(FIRST_FRAME + 100)}")
    expect(page.locator("main")).to_contain_text(re.compile(expected))


def test_licences_after_the_first_table_are_known(page, mock):
    frame = mock.log.append().frame
    page.goto("/#activity")
    wait_until_live(page, mock)
    page.goto(f"/#activity?frequency=110MHz&time={BAND.format_time(frame - 1)}")
    expect(page.locator("main")).to_contain_text("Licences at that timeNone")


@pytest.mark.parametrize("view", ["emissions", "alerts"])
def test_interval_from_now_cannot_end_earlier(page, mock, view):
    page.goto("/#activity")
    stop_clock(page)
    wait_until_live(page, mock)
    page.goto(f"/#{view}?from=now&to=-1m")
    expect(page.locator("main")).to_contain_text("To (UTC): must be later than From")


def test_header_and_lists_turn_stale_while_requests_hang(page, mock):
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.goto("/#alerts")
    wait_until_live(page, mock)
    with hold_request(page, "**/v1/status"):
        mock.log.append()
    wait_until_live(page, mock)
    expect(page.locator("#state")).to_have_text("stale")
    expect(page.get_by_text("Not live: the latest map is from")).to_have_count(2)


@pytest.mark.parametrize("failure", ["refusal", "no response"])
def test_header_and_fleet_turn_stale_if_only_the_status_fails(page, mock, failure):
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.goto("/#fleet")
    wait_until_live(page, mock)
    page.route("**/v1/status", refuse_request if failure == "refusal" else lambda route: None)
    note = page.get_by_text("Not live: the cluster's status is unknown")
    wait_until(lambda: mock.log.append() and note.is_visible())
    expect(page.locator("#state")).to_have_text("stale")
    expect(page.locator("#summary")).not_to_contain_text("40/40")


def test_fleet_is_unknown_while_holders_are_paused(page, mock, monkeypatch):
    page.goto("/#fleet?receiver=39")
    expect(page.get_by_role("row", name="north 10/10")).to_contain_text("100.0%")
    with monkeypatch.context() as patch:
        for holder in mock.holders:
            patch.setattr(holder, "is_frozen", True)
        row = page.get_by_role("row", name="north \N{EN DASH}/10")
        expect(row).not_to_contain_text("100.0%")
        expect(page.locator(".contributing")).to_have_count(0)
        expect(page.get_by_role("row", name="39 south unknown")).to_contain_text("not connected")
    wait_until_live(page, mock)


def test_go_live_cancels_a_pending_selection(page):
    page.goto(f"/#spectrum?end={BAND.format_time(FIRST_FRAME + 1000)}")
    with hold_request(page, "**/v1/emissions*") as routes:
        page.locator("canvas").click()
    click_button(page, "Go live")
    with page.expect_request_finished(lambda request: "emissions" in request.url):
        routes[0].continue_()
    click_button(page, "Zoom in")
    expect(page).to_have_url(re.compile(r"span=10&low=116&high=148$"))
    expect(page.locator("aside")).to_contain_text("Latest map")


def test_toolbar_shows_the_applied_frequencies(page):
    page.goto("/")
    field = page.get_by_label("Low frequency")
    field.fill("3 GHz")
    click_button(page, "Full band")
    expect(field).to_have_value("100 MHz")
    for text in ("162 MHz", "163 MHz"):  # The view spans at least 8 channels.
        field.fill(text)
        field.blur()
        expect(field).to_have_value("156 MHz")
    expect(page).to_have_url(re.compile("low=156&high=164"))


def test_print_includes_every_page(page):
    page.add_init_script(
        "print = () => (document.title = document.querySelectorAll('td:first-child').length)"
    )
    page.goto(f"/#emissions?from=&to={BAND.format_time(FIRST_FRAME + HOP_COUNT)}")
    expect(page.locator("main")).to_contain_text("Only the first 200")
    click_button(page, "Print")
    expect(page).to_have_title(str(HOP_COUNT))


def test_paused_long_waterfall_is_reloaded_while_it_has_insufficient_frames(page):
    urls = []
    page.on("request", lambda item: "v1/waterfall" in item.url and urls.append(item.url))
    page.goto(f"/#spectrum?span=120&end={BAND.format_time(FIRST_FRAME + 12_000)}")
    wait_until(lambda: page.title() and len(urls) > len(set(urls)))
    expect(page.get_by_role("button", name="Go live")).to_be_visible()


def test_selected_map_shows_its_recovery_at_a_long_span(page, mock):
    frame = mock.log.append(status=Status.INSUFFICIENT).frame
    mock.log.append()
    page.goto("/#activity")
    wait_until_live(page, mock)
    page.goto(f"/#spectrum?span=600&frame={frame}")
    expect(page.locator("aside")).to_contain_text("nothing is known")
    mock.log.append(recovered=(create_record(frame, [33]),))
    expect(page.locator("aside").get_by_role("link", name="133.500")).to_be_visible()


def test_newest_map_of_a_paused_view_shows_its_recovery_at_a_long_span(page, mock):
    page.goto("/#spectrum?span=600")
    wait_until_live(page, mock)
    frame = mock.log.append(status=Status.INSUFFICIENT).frame
    expect(page.locator("aside")).to_contain_text(str(frame))
    page.goto(f"/#spectrum?span=600&end={BAND.format_time(frame + 1)}")
    expect(page.locator("aside")).to_contain_text(re.compile("Newest map.*nothing is known"))
    mock.log.append(recovered=(create_record(frame, [35]),))
    expect(page.locator("aside").get_by_role("link", name="135.500")).to_be_visible()


def test_selected_map_is_loaded_after_a_failed_request(page):
    page.route("**/v1/maps?*", refuse_request, times=1)
    page.goto(f"/#spectrum?span=600&frame={FIRST_FRAME}")
    expect(page.locator("aside").get_by_role("link", name="110.500")).to_be_visible()


def test_loading_a_selected_map_does_not_postpone_the_waterfalls_recovery(page, mock):
    selected_frame, frame = (mock.log.append(status=Status.INSUFFICIENT).frame for _ in range(2))
    mock.log.append(recovered=(create_record(frame, [33]),))
    page.goto("/#activity")
    wait_until_live(page, mock)
    page.goto(f"/#spectrum?span=600&frame={frame}")
    expect(page.locator("aside").get_by_role("link", name="133.500")).to_be_visible()
    stop_clock(page)
    script = """async ([selectedFrame, frame]) => {
      const { WaterfallData } = await import("./waterfall-data.js");
      const live = { status: { oldest_frame: selectedFrame }, endFrame: frame + 1 };
      live.describeMissingMap = () => null;
      const [data, view] = [new WaterfallData(live, () => {}), { ...live, spanFrames: 2 }];
      await data.loadMissing(view);
      await data.loadMap(selectedFrame);
      await data.loadMissing(view);
      return data.maps.get(frame).channels;
    }"""
    assert page.evaluate(script, [selected_frame, frame]) == [33]


def test_live_waterfall_is_reloaded_before_its_newest_row_ends(page):
    urls = []

    def lengthen_rows(route):
        urls.append(route.request.url)
        route.fulfill(json=route.fetch().json() | {"row_duration_ms": 5 * 3_600_000})

    page.route("**/v1/waterfall*", lengthen_rows)
    page.goto("/#spectrum?span=2592000")
    wait_until(lambda: page.title() and len(urls) > len(set(urls)), timeout_s=60)
    expect(page.get_by_role("button", name="Pause")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("view", ["emissions", "alerts", "incidents"])
def test_region_filter_marks_items_without_levels(page, mock, view):
    frame = mock.log.append([56]).frame
    mock.log.append()
    interval = f"from={BAND.format_time(frame)}&to={BAND.format_time(frame + 2)}"
    row = page.get_by_role("row", name="156.500").first
    page.goto(f"/#{view}?{interval}&region=north")
    expect(row).to_contain_text("region unknown")
    page.goto(f"/#{view}?{interval}")
    expect(row).not_to_contain_text("region unknown")
    expect(row).to_be_visible()
