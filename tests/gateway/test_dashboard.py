"""The dashboard in a real browser, served by a real gateway over a known log."""

import csv
import io
import re
import time

import numpy as np
import pytest
from PIL import Image
from playwright.sync_api import expect

from spectrum_watch.configuration import Band
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.protocol.records import Status
from tests.gateway.dashboard_steps import enter_token, load_licence, refuse_request
from tests.gateway.mock_cluster import ADMIN_TOKEN, READ_TOKEN, MockCluster, wait_until

BAND = Band()
FIRST_FRAME = BAND.get_frame(time.time() - 7200)
BURST_FRAME, BURST_CHANNEL = FIRST_FRAME + 700, 1000
END_FRAME = FIRST_FRAME + 1000
HOLDER = "<img src=x onerror=alert(1)>"
COLORS = {
    "idle": (0x06, 0x12, 0x33),
    "saturated": (0x6E, 0x44, 0x09),
    "insufficient": (0x8A, 0x24, 0x38),
    "stale": (0x3A, 0x42, 0x4E),
}
PLOT_LEFT, PLOT_TOP, PLOT_RIGHT, PLOT_BOTTOM = 92, 104, 14, 26


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """An idle band with one burst, a saturated second and an insufficient one, two hours ago."""
    directory = tmp_path_factory.mktemp("cluster")
    with MockCluster(directory, band=BAND, first_frame=FIRST_FRAME) as mock:
        while (frame := mock.log.end_frame) < END_FRAME:
            if frame == FIRST_FRAME + 400:
                mock.log.append(status=Status.INSUFFICIENT, frame_count=100)
            else:
                status = Status.SATURATED if 500 <= frame - FIRST_FRAME < 600 else Status.OK
                mock.log.append([BURST_CHANNEL] * (frame == BURST_FRAME), status, offline_count=2)
        mock.start_gateways(0)
        yield mock


def download_csv(page, name):
    with page.expect_download() as download:
        page.get_by_role("button", name=f"Save {name} as CSV").click()
    return list(csv.DictReader(download.value.path().read_text("utf-8-sig").splitlines()))


def capture_plot(page):
    image = Image.open(io.BytesIO(page.locator("canvas").screenshot())).convert("RGB")
    return np.array(image)[PLOT_TOP:-PLOT_BOTTOM, PLOT_LEFT:-PLOT_RIGHT].astype(int)


def find_signal(page):
    """Return the mask of the only signal, which is brighter than any background."""
    pixels = capture_plot(page)
    stale_rows = np.flatnonzero((pixels == COLORS["stale"]).all(axis=2).any(axis=1))
    pixels[: stale_rows.max(initial=-1) + 1] = 0
    return pixels.max(axis=2) > 200


def find_burst(page):
    ys, xs = np.nonzero(find_signal(page))
    return len(xs) >= 4 and {"x": PLOT_LEFT + int(xs[0]), "y": PLOT_TOP + int(ys[0])}


def test_waterfall_tells_the_four_states_apart(page):
    page.goto("/")
    expect(page.locator("#state")).to_have_text("stale")

    def find_first_rows():
        pixels = capture_plot(page)
        rows = {
            name: (pixels == color).all(axis=2).sum(axis=1) > 200 for name, color in COLORS.items()
        }
        return all(mask.any() for mask in rows.values()) and rows

    rows = wait_until(find_first_rows)
    order = sorted(rows, key=lambda name: rows[name].argmax())
    assert order == ["stale", "idle", "saturated", "insufficient"]


@pytest.mark.parametrize("span", ["10 s", "2 min", "30 d"])
def test_single_burst_is_visible_and_clickable_at_every_zoom(page, span):
    page.goto("/")
    with page.expect_response("**/v1/waterfall*" if span != "10 s" else "**/v1/status"):
        page.get_by_label("Time span").select_option(label=span)
    page.locator("canvas").click(position=wait_until(lambda: find_burst(page)))
    inspector = page.locator("aside")
    expect(inspector).to_contain_text(str(BURST_FRAME))
    expect(inspector.get_by_role("row", name="488.525")).to_contain_text("110.0")
    expect(inspector.get_by_role("row", name="offline")).to_contain_text("0\N{EN DASH}1")


def test_problems_are_laid_out_before_the_first_view(page):
    page.add_init_script("setInterval = () => 0")  # A later banner would resize the plot.
    page.goto("/")
    expect(page.locator("canvas")).to_be_visible()
    assert page.locator("#problems").is_visible()


def test_wheel_zooms_around_the_pointer(page):
    page.goto("/")
    page.locator("canvas").hover(position=wait_until(lambda: find_burst(page)))
    page.mouse.wheel(0, -1600)
    wait_until(lambda: find_signal(page).sum(axis=1).max() >= 8)


def test_inspector_links_to_the_exact_centre_of_a_channel(page):
    page.goto("/")
    page.locator("canvas").click(position=wait_until(lambda: find_burst(page)))
    page.locator("aside").get_by_role("link", name="488.525").click()
    centre_hz = BAND.start_hz + (BURST_CHANNEL + 0.5) * BAND.channel_width_hz
    expect(page.get_by_label("Frequency")).to_have_value(f"{centre_hz} Hz")


@pytest.mark.parametrize("button", ["right", "left"])
def test_press_that_opens_a_context_menu_starts_no_lasting_drag(page, button):
    """The menu takes the release, and the page loses the capture. macOS opens it on Ctrl+click."""
    page.goto("/")
    page.locator("canvas").hover(position=wait_until(lambda: find_burst(page)))
    page.locator("canvas").press("+")
    page.mouse.down(button=button)
    page.locator("canvas").dispatch_event("lostpointercapture", {"pointerId": 1})
    page.mouse.move(900, 400, steps=4)
    page.locator("canvas").press("+")
    low_mhz = (BAND.start_hz + BAND.width_hz * 3 / 8) / 1e6
    expect(page.locator("input[name=low]")).to_have_value(f"{low_mhz:g} MHz")


def test_bracket_typed_with_the_option_key_zooms_time(page):
    page.goto("/")
    wait_until(lambda: find_burst(page))
    span = page.get_by_label("Time span").input_value()
    page.locator("canvas").press("Alt+]")
    expect(page.get_by_label("Time span")).not_to_have_value(span)


def test_go_to_time(page):
    page.goto("/")
    field = page.get_by_label("Go to time (UTC)")
    for text, expected in (
        (BAND.format_time(FIRST_FRAME + 450), "nothing is known about this frame"),
        ("2001-01-01 00:00", "No map is saved for that time"),
        ("2027-02-30", "is not a time"),
    ):
        field.fill(text)
        field.press("Enter")
        expect(page.locator("main")).to_contain_text(expected)


def test_activity_form(page):
    page.goto("/#activity")
    page.get_by_label("Time (UTC)").fill(BAND.format_time(BURST_FRAME))
    for frequency, expected in (
        ("488.5 MHz", "A map lists"),
        ("488.5", "needs a number and a unit"),
        ("488,5 MHz", "has a comma"),
        ("3 GHz", "outside the band, 0.000 to 2000.000 MHz"),
    ):
        page.get_by_label("Frequency").fill(frequency)
        page.get_by_role("button", name="Show").click()
        expect(page.locator("main")).to_contain_text(expected)


def test_emission_links_to_its_frame(page):
    page.goto("/#emissions?from=-1d")
    page.locator("tbody a").first.click()
    expect(page.get_by_label("Low frequency")).to_have_value("480.46875 MHz")
    expect(page.locator("aside")).to_contain_text(str(BURST_FRAME))


def test_occupancy_leaves_out_unobserved_frames(page):
    page.goto(f"/#occupancy?to={BAND.format_time(END_FRAME)}&offset=1d")
    expect(page.locator("main")).to_contain_text("before the log starts")
    expect(page.get_by_role("row", name="488.525")).to_contain_text("80.00%0.125%")


def test_occupancy_report_names_its_frequencies_and_interval(page):
    page.goto(f"/#occupancy?to={BAND.format_time(END_FRAME)}&low=250MHz&high=500MHz")
    page.emulate_media(media="print")
    title = r"Occupancy report, 250.000\u2013500.000 MHz, \d{4}-.* to \d{4}-.* UTC"
    expect(page.get_by_role("heading", name=re.compile(title))).to_be_visible()
    expect(page).to_have_title(re.compile("^Occupancy"))


def test_fleet(page):
    page.goto("/#fleet")
    expect(page.locator("circle.offline")).to_have_count(2)
    expect(page.get_by_role("row", name="north 8/10")).to_contain_text("80.0%")
    page.get_by_role("link", name="3", exact=True).click()
    expect(page.locator("main")).to_contain_text("Changes by administrators")


def test_token_entry_and_download(page, tmp_path):
    page.set_extra_http_headers({"x-forwarded-for": "127.0.0.1"})  # A proxied read needs a token.
    page.goto("/#export?from=-1d")
    for token in ("wrong", READ_TOKEN):
        expect(page.get_by_text("refused that token")).to_be_visible(visible=token != "wrong")
        enter_token(page, token)
    with page.expect_download() as download:
        page.get_by_role("button", name="Evidence bundle").click()
    download.value.save_as(tmp_path / "bundle")
    assert verify_bundle(tmp_path / "bundle").manifest.from_frame == FIRST_FRAME


def test_sign_out_forgets_the_token(page):
    page.set_extra_http_headers({"x-forwarded-for": "127.0.0.1"})
    page.goto("/#fleet")
    enter_token(page, READ_TOKEN)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("main")).to_be_empty()


def test_failed_download_names_the_cause(page):
    page.route("**/v1/exports/**", refuse_request)
    page.goto("/#export?from=-1d")
    page.get_by_role("button", name="SigMF").click()
    expect(page.locator("main")).to_contain_text("SigMF failed: overloaded")


def test_export_offers_no_download_for_edited_fields(page):
    start = BAND.format_time(FIRST_FRAME + 900)
    page.goto("/#export?from=-1d")
    expect(page.get_by_text("1,000 maps")).to_be_visible()
    page.get_by_label("From (UTC)").fill(start)
    expect(page.get_by_text("The fields have changed")).to_be_visible()
    urls = []
    page.on("request", lambda item: "v1/exports" in item.url and urls.append(item.url))
    page.locator("button", has_text="JSON Lines").click(force=True)
    page.get_by_label("From (UTC)").press("Enter")
    expect(page.get_by_label("From (UTC)")).to_be_focused()
    with page.expect_download() as download:
        page.get_by_role("button", name="JSON Lines").click()
    assert (len(urls), len(download.value.path().read_text().splitlines())) == (1, 100)


def test_link_reproduces_a_zoomed_and_paused_spectrum(page):
    page.goto(f"/#spectrum?frame={BURST_FRAME}&channel={BURST_CHANNEL}")
    page.get_by_label("High frequency").fill("1 GHz")
    page.get_by_label("High frequency").press("Enter")
    for key in ("+", "[", "ArrowRight"):
        page.locator("canvas").press(key)
    expect(page).to_have_url(re.compile(r"span=5&end=\d{4}-.*&low=350&high=850&frame="))
    position = wait_until(lambda: find_burst(page))
    page.reload()
    expect(page.get_by_text("paused", exact=True)).to_be_visible()
    expect(page.locator("aside")).to_contain_text(str(BURST_FRAME))
    wait_until(lambda: find_burst(page) == position)


def test_pinch_zooms_frequency(page):
    page.goto("/")
    expect(page.locator("canvas")).to_be_visible()
    session = page.context.new_cdp_session(page)
    for event_type, xs in (("touchStart", (400, 500)), ("touchMove", (250, 650)), ("touchEnd", ())):
        points = [{"x": x, "y": 450, "id": index} for index, x in enumerate(xs)]
        session.send("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": points})

    def get_edge_mhz(name):
        return float(page.get_by_label(f"{name} frequency").input_value().split()[0])

    wait_until(lambda: round(get_edge_mhz("High") - get_edge_mhz("Low")) == 500)


def test_form_marks_the_wrong_field_and_links_absolute_times(page):
    start, end = (BAND.format_time(FIRST_FRAME + offset) for offset in (410, 490))
    page.goto(f"/#emissions?from={end}&to={start}")
    expect(page.get_by_label("To (UTC)")).to_have_attribute("aria-invalid", "true")
    page.goto(f"/#emissions?from={start[11:-1]}&to={end[11:-1]}")
    expect(page.locator("main")).to_contain_text("80 frames were not observed.Unknown")
    expect(page).to_have_url(re.compile(f"from={start[:10]}.*&to={end[:10]}"))


def test_report_is_saved_and_printed_whole(page):
    page.goto("/#occupancy?to=Now")
    rows = download_csv(page, "channels")
    assert (len(rows), rows[BURST_CHANNEL]["occupied_count"]) == (4096, "1")
    assert len(re.findall(rb"/Type /Page\b", page.pdf(format="A6"))) > 1


# The remaining tests extend the log.


def test_quarantine_asks_for_an_admin_token(page, mock):
    page.goto("/#fleet?receiver=7")
    page.get_by_role("button", name="Quarantine").click()
    enter_token(page, READ_TOKEN)
    expect(page.get_by_text("refused that token")).to_be_visible()
    enter_token(page, ADMIN_TOKEN)
    expect(page.locator("main")).to_contain_text("Saved.")
    assert mock.coordinator.changes[-1].receiver_ids == (7,)


def test_licences_are_checked_loaded_searched_and_saved_as_text(page):
    text = f"id,holder,low MHz,high MHz\nL1,{HOLDER},100,101\nL2,=1+1,5,6"
    page.goto("/#licences")
    file = {"name": "licences.csv", "mimeType": "text/csv", "buffer": text.encode()}
    page.get_by_label("CSV file").set_input_files(file)
    page.get_by_role("button", name="Check").click()
    enter_token(page, ADMIN_TOKEN)
    expect(page.locator("main")).to_contain_text("Nothing was saved.")
    page.get_by_role("button", name="Replace all licences").click()
    licences = page.locator("section", has_text="2 licences, loaded")  # The check has cells too.
    expect(licences.get_by_role("cell", name=HOLDER)).to_be_visible()
    page.goto("/#licences?search=l2")
    expect(page.locator("tbody tr")).to_have_count(1)
    assert [row["holder"] for row in download_csv(page, "licences")] == ["'=1+1"]


def test_alerts_arrive_live_and_a_failed_stream_shows(page, mock):
    load_licence(mock)
    page.route("**/v1/alerts/stream*", refuse_request)
    page.goto("/#alerts")
    expect(page.locator("main")).to_contain_text("The alert stream failed (overloaded)")
    record = mock.log.append([205, 3000])
    page.unroute_all()
    expect(page.get_by_role("cell", name=f"{record.frame}-3000")).to_be_visible()
    expect(page.get_by_role("cell", name=f"{record.frame}-205")).to_have_count(0)


def test_ongoing_incident_is_listed_and_acknowledged(page, mock):
    load_licence(mock)
    for _ in range(1500):  # Longer than the alert stream looks back.
        mock.log.append([2000])
    page.goto("/#alerts")
    panel = page.locator("section", has_text="Ongoing incidents")
    panel.get_by_role("row", name="976.807").get_by_role("link").click()
    expect(page.locator("main")).to_contain_text("no levels are saved")
    page.get_by_label("Note").fill(HOLDER)
    page.get_by_role("button", name="Acknowledge").click()
    enter_token(page, ADMIN_TOKEN)
    expect(page.get_by_role("cell", name=HOLDER)).to_be_visible()
    expect(page.get_by_role("row", name="976.807")).to_contain_text("acknowledged")


def test_state_follows_the_maps_the_regions_and_the_stream(page, mock):
    page.goto("/")
    expect(page.locator("#state")).to_have_text("stale")
    # Frames ahead of the clock keep the log current however slowly this test runs.
    frame_count = BAND.get_frame(time.time() + 60) - mock.log.end_frame
    mock.log.append(status=Status.INSUFFICIENT, frame_count=frame_count)

    def is_live():
        mock.log.append([7])
        return page.locator("#state").text_content() == "live"

    wait_until(is_live)
    expect(page.locator("aside").get_by_role("link", name="3.662")).to_be_visible()

    page.get_by_role("button", name="Pause").click()
    mock.log.append([9], offline_count=10)
    expect(page.locator("#state")).to_have_text("partial")
    expect(page.locator("aside")).to_contain_text(re.compile("Newest map in view.*3.662"))

    mock.log.append([7])
    page.route("**/v1/maps/stream*", refuse_request)
    page.goto("/")
    expect(page.locator("#problems")).to_contain_text("The map stream failed")
    expect(page.locator("#state")).to_have_text("connecting")


FETCH_HEALTH = "fetch('healthz', {signal: AbortSignal.timeout(10_000)}).then((item) => item.ok)"


def test_more_streams_than_connections_all_deliver(browser, mock):
    """Each window has two streams, and Chromium opens six connections to an origin."""
    load_licence(mock)
    with browser.new_context(base_url=mock.urls[0]) as context:
        pages = [context.new_page() for _ in range(4)]
        for page in pages:
            page.goto("/#alerts")
            expect(page.get_by_text("New alerts, latest")).to_be_visible()
            expect(page.locator("main")).not_to_contain_text("Connecting…")
        for channel in 2345, 2400:
            record = mock.log.append([channel])
            for page in pages:
                feed = page.locator("section", has_text="New alerts, latest")
                expect(feed.get_by_text(f"{record.frame}-{channel}")).to_have_count(1)
                assert page.evaluate(FETCH_HEALTH)
