"""Steps that the dashboard's tests share."""

from contextlib import contextmanager

from tests.gateway.mock_cluster import ADMIN_TOKEN, wait_until
from tests.gateway.test_http import ADMIN, create_client, get_when_available


def refuse_request(route):
    route.fulfill(status=503, json={"detail": "overloaded"})


@contextmanager
def hold_request(page, pattern):
    """Yield a list that, after the block, holds the unanswered route of the next such request."""
    routes = []
    page.route(pattern, lambda route: route.fallback() if routes else routes.append(route))
    yield routes
    wait_until(lambda: page.title() and routes)  # Playwright runs handlers only within its calls.


def enter_token(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Continue").click()


def load_licence(mock):
    with create_client(mock.urls[0]) as client:
        get_when_available(client, "/v1/licences")  # A long log's load needs the index.
        content = "id,low MHz,high MHz\nL1,100,101"
        client.put("/v1/licences", content=content, headers=ADMIN).raise_for_status()


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def store_admin_token(page):
    page.add_init_script(f"sessionStorage.setItem('spectrum-watch-token', '{ADMIN_TOKEN}')")


def wait_until_live(page, mock):
    state = page.locator("#state")
    wait_until(lambda: mock.log.append() and state.text_content() == "live")


def stop_clock(page):
    """Keep the latest map and the pointer's last movement recent, however slowly a test runs."""
    page.evaluate("() => { const now = performance.now(); performance.now = () => now; }")
