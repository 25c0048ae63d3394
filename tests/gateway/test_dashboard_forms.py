"""A form saves the chosen action once, keeps what was typed, and reports the outcome."""

import httpx
import pytest
from playwright.sync_api import expect

from tests.gateway.dashboard_steps import (
    click_button,
    hold_request,
    load_licence,
    refuse_request,
    store_admin_token,
)
from tests.gateway.mock_cluster import ADMIN_TOKEN, MockCluster, wait_until

DURATION_LABEL = "Suppress its channels for"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append()
        mock.start_gateways(0)
        load_licence(mock)
        mock.log.append([30])
        yield mock


@pytest.fixture(scope="module")
def view_urls(mock):
    url = f"{mock.urls[0]}/v1/incidents"
    (incident,) = wait_until(
        lambda: httpx.get(url, trust_env=False, timeout=30).json().get("incidents")
    )
    return {"incident": f"/#incidents?id={incident['id']}", "receiver": "/#fleet?receiver=7"}


@pytest.fixture(autouse=True)
def sign_in(page):
    store_admin_token(page)


def lose_response(route):
    assert route.fetch().ok
    refuse_request(route)


@pytest.mark.parametrize(
    ("view", "label"), [("incident", "Note"), ("incident", DURATION_LABEL), ("receiver", "Reason")]
)
def test_enter_in_a_field_saves_nothing(page, mock, view_urls, view, label):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls[view])
    page.get_by_label(label).fill("2 h")
    page.get_by_label(label).press("Enter")
    expect(page.locator("output")).to_have_text("Choose an action with its button.")
    expect(page.get_by_label(label)).to_have_value("2 h")
    assert len(mock.coordinator.changes) == change_count


def test_double_click_that_outlasts_the_request_saves_one_action(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["incident"])
    page.get_by_label(DURATION_LABEL).fill("2 h")
    for click_count in 1, 2:
        page.get_by_role("button", name="Suppress", exact=True).hover()
        page.mouse.down(click_count=click_count)
        page.mouse.up(click_count=click_count)
        expect(page.locator("output")).to_contain_text("Saved: suppress")
    click_button(page, "Reopen")
    expect(page.locator("output")).to_contain_text("Saved: reopen")
    assert len(mock.coordinator.changes) == change_count + 2


def test_key_repeat_that_outlasts_the_request_saves_one_action(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["incident"])
    page.get_by_label(DURATION_LABEL).fill("2 h")
    page.get_by_role("button", name="Suppress", exact=True).focus()
    for _ in range(2):
        page.keyboard.down("Enter")
        expect(page.locator("output")).to_contain_text("Saved: suppress")
    page.keyboard.up("Enter")
    click_button(page, "Reopen")
    expect(page.locator("output")).to_contain_text("Saved: reopen")
    assert len(mock.coordinator.changes) == change_count + 2


def test_saved_action_is_named_and_clears_its_reason(page, view_urls):
    page.goto(view_urls["receiver"])
    page.get_by_label("Reason").fill("repaired")
    page.get_by_role("button", name="Release").press("Enter")
    expect(page.locator("output")).to_contain_text("Saved. The release of receiver 7")
    expect(page.get_by_label("Reason")).to_have_value("")


def test_note_repeated_after_a_lost_response_is_saved_once(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["incident"])
    page.route("**/actions", lose_response, times=1)
    page.get_by_label("Note").fill("called the operator")
    for expected in ("If it was saved", "Saved: note"):
        click_button(page, "Add note")
        expect(page.locator("output")).to_contain_text(expected)
    assert len(mock.coordinator.changes) == change_count + 1


def test_action_repeated_after_another_is_a_new_change(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["receiver"])
    page.route("**/v1/roster", lose_response)
    names = ["Quarantine", "Release", "Quarantine"]
    for name in names:
        click_button(page, name)
        expect(page.locator("output")).to_contain_text(f"{name} failed")
    assert [item.action.name.title() for item in mock.coordinator.changes[change_count:]] == names


@pytest.mark.parametrize(
    ("view", "label", "action", "change_url"),
    [
        ("incident", "Note", "Add note", "**/actions"),
        ("receiver", "Reason", "Quarantine", "**/v1/roster"),
    ],
)
def test_failed_refresh_keeps_a_form_in_use(page, view_urls, view, label, action, change_url):
    page.goto(view_urls[view])
    page.get_by_label(label).fill("spur")
    with hold_request(page, change_url) as routes:
        click_button(page, action)
    page.route("**/v1/fleet", refuse_request)
    expect(page.get_by_text("Not live: overloaded").first).to_be_visible()
    page.get_by_label(label).fill("the next text")
    routes[0].continue_()
    page.unroute("**/v1/fleet")
    expect(page.get_by_text("overloaded")).to_have_count(0)
    expect(page.locator("main output")).to_contain_text("Saved")
    expect(page.get_by_label(label)).to_have_value("the next text")


def test_outcome_shows_after_leaving_the_view(page, view_urls):
    page.goto(view_urls["receiver"])
    with hold_request(page, "**/v1/roster") as routes:
        click_button(page, "Quarantine")
    page.get_by_role("link", name="Activity").click()
    expect(page.get_by_label("Frequency")).to_be_visible()
    refuse_request(routes[0])
    expect(page.locator("#outcomes")).to_contain_text("Quarantine failed: overloaded")


@pytest.mark.parametrize(
    ("view", "label", "text", "action", "expected"),
    [
        ("incident", DURATION_LABEL, "730 d", "Suppress", "exceeds the limit of 366 d"),
        ("incident", DURATION_LABEL, "0 s", "Suppress", "must be longer than 0 s"),
        ("incident", DURATION_LABEL, "2 h", "Acknowledge", "applies only to Suppress"),
        ("incident", "Note", " ", "Add note", "Note: enter the text"),
        ("incident", "Note", "x" * 5000, "Add note", "exceed the limit of 4,000"),
        ("receiver", "Reason", "x" * 1001, "Quarantine", "exceed the limit of 1,000"),
    ],
    ids=lambda value: value[:12],
)
def test_refused_action_names_its_field(page, view_urls, view, label, text, action, expected):
    page.goto(view_urls[view])
    page.get_by_label(label).fill(text)
    click_button(page, action)
    expect(page.locator("form.actions")).to_contain_text(expected)
    expect(page.get_by_label(label)).to_be_focused()
    expect(page.get_by_label(label)).to_have_value(text)


@pytest.mark.parametrize(
    ("fragment", "expected"),
    [
        ("incidents?id=abc", '"abc" is not an incident id'),
        ("incidents?region=west", "not one of the options"),
        ("activity?frequency=&time=now", "Frequency: enter a value"),
        ("activity?frequency=130MHz&tolerance=9000d", "Time tolerance: 9000d exceeds the limit"),
        ("emissions?to=9999-12-31T23:59-10:00", "is not a time such as"),
        ("locate?from=&high=130MHz", "Low frequency: enter a value"),
    ],
)
def test_refused_query_names_the_cause(page, fragment, expected):
    page.goto(f"/#{fragment}")
    expect(page.locator("main")).to_contain_text(expected)


def test_note_repeated_after_a_reload_is_saved_once(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["incident"])
    page.route("**/actions", lose_response, times=1)
    for expected in ("If it was saved", "Saved: note", "Saved: note"):
        page.get_by_label("Note").fill("visited the site")
        click_button(page, "Add note")
        expect(page.locator("output")).to_contain_text(expected)
        page.reload()
    assert len(mock.coordinator.changes) == change_count + 2


@pytest.mark.parametrize(
    ("view", "name", "path", "opposite"),
    [
        ("receiver", "Quarantine", "**/v1/roster", {"action": "release", "receiver_ids": [7]}),
        ("incident", "Suppress", "**/actions", {"action": "reopen"}),
    ],
    ids=["receiver", "incident"],
)
def test_repeat_of_a_saved_and_undone_action_is_not_called_saved(
    page, mock, view_urls, view, name, path, opposite
):
    def lose_response_and_undo(route):
        lose_response(route)
        headers = {"authorization": f"Bearer {ADMIN_TOKEN}"}
        assert page.request.post(route.request.url, data=opposite, headers=headers).ok

    change_count = len(mock.coordinator.changes)
    page.goto(view_urls[view])
    page.route(path, lose_response_and_undo, times=1)
    click_button(page, name)
    wait_until(lambda: page.title() and len(mock.coordinator.changes) == change_count + 2)
    expect(page.locator("output")).to_contain_text("If it was saved")
    for expected, count in ("Not saved again", 2), ("Saved", 3):
        click_button(page, name)
        expect(page.locator("output")).to_contain_text(expected)
        assert len(mock.coordinator.changes) == change_count + count


def test_repeat_of_a_request_that_never_arrived_is_saved(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["receiver"])
    page.route("**/v1/roster", refuse_request, times=1)
    for expected in ("If it was saved", "Saved. The quarantine"):
        click_button(page, "Quarantine")
        expect(page.locator("output")).to_contain_text(expected)
    assert len(mock.coordinator.changes) == change_count + 1


@pytest.mark.parametrize(
    ("detail", "id_count"), [("the coordinator refused the change: no", 2), ("no receiver 7", 1)]
)
def test_only_the_coordinators_refusal_ends_an_unconfirmed_change(
    page, view_urls, detail, id_count
):
    """The coordinator repeats its refusal of an id. A gateway's shows no earlier outcome."""
    responses, ids = [(503, "overloaded"), (400, detail), (400, "third attempt")], []

    def answer_request(route):
        status, text = responses[len(ids)]
        ids.append(route.request.headers["spectrum-change-id"])
        route.fulfill(status=status, json={"detail": text})

    page.goto(view_urls["receiver"])
    page.route("**/v1/roster", answer_request)
    for _, expected in responses:
        click_button(page, "Quarantine")
        expect(page.locator("output")).to_contain_text(expected)
    assert (ids[0], len(set(ids))) == (ids[1], id_count)


def test_second_press_does_not_submit_the_cleared_fields(page, mock, view_urls):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls["incident"])
    page.get_by_label(DURATION_LABEL).fill("2 h")
    for expected in ("Saved: suppress", "Not saved again"):
        page.get_by_role("button", name="Suppress", exact=True).press("Enter")
        expect(page.locator("output")).to_contain_text(expected)
    page.get_by_label(DURATION_LABEL).click()
    click_button(page, "Suppress")
    expect(page.locator("output")).to_contain_text("Saved: suppress")
    assert len(mock.coordinator.changes) == change_count + 2


@pytest.mark.parametrize(
    ("view", "name"),
    [("incident", "Acknowledge"), ("incident", "Suppress"), ("receiver", "Release")],
)
def test_second_press_does_not_repeat_an_action_without_text(page, mock, view_urls, view, name):
    change_count = len(mock.coordinator.changes)
    page.goto(view_urls[view])
    for expected in ("Saved", "Not saved again"):
        page.get_by_role("button", name=name, exact=True).press("Enter")
        expect(page.locator("output")).to_contain_text(expected)
    assert len(mock.coordinator.changes) == change_count + 1


@pytest.mark.parametrize(
    ("view", "label", "action"),
    [("incident", "Note", "Add note"), ("receiver", "Reason", "Release")],
)
def test_draft_is_kept_until_it_is_saved(page, view_urls, view, label, action):
    page.goto(view_urls[view])
    field = page.get_by_label(label)
    field.fill("visit on Monday")
    page.locator("main a[href^='#spectrum']").first.click()
    expect(page.locator("canvas")).to_be_visible()
    page.go_back()
    expect(field).to_have_value("visit on Monday")
    page.goto("/#fleet?receiver=8")
    expect(page.get_by_label("Reason")).to_have_value("")
    page.goto(view_urls[view])
    page.reload()
    click_button(page, action)
    expect(page.get_by_role("cell", name="visit on Monday")).to_be_visible()
    page.reload()
    expect(field).to_have_value("")


def test_restored_draft_is_cleared_when_its_pending_action_is_saved(page, view_urls):
    page.goto(view_urls["incident"])
    page.get_by_label("Note").fill("pending")
    with hold_request(page, "**/actions") as routes:
        click_button(page, "Add note")
    page.get_by_role("link", name="Activity").click()
    page.go_back()
    expect(page.get_by_label("Note")).to_have_value("pending")
    routes[0].continue_()
    expect(page.locator("#outcomes")).to_contain_text("Saved: note")
    expect(page.get_by_label("Note")).to_have_value("")


def test_sign_out_deletes_drafts(page, view_urls):
    page.goto(view_urls["incident"])
    page.get_by_label("Note").fill("confidential")
    with page.expect_navigation():
        click_button(page, "Sign out")
    expect(page.get_by_label("Note")).to_have_value("")


def test_outcome_and_errors_are_removed_when_their_input_changes(page, view_urls):
    page.goto(view_urls["incident"])
    form = page.locator("form.actions")
    for text, expected in ("2 years", "needs a number and a unit"), ("2 h", "Saved"):
        page.get_by_label(DURATION_LABEL).fill(text)
        click_button(page, "Suppress")
        expect(form).to_contain_text(expected)
        page.get_by_label(DURATION_LABEL).fill("3 h")
        expect(form).not_to_contain_text(expected)


def test_failed_connection_is_named_without_the_browsers_wording(page):
    page.route("**/v1/emissions*", lambda route: route.abort())
    page.goto("/#emissions?from=")
    expect(page.get_by_role("main").get_by_role("alert")).to_have_text(
        "the connection to the gateway failed"
    )
