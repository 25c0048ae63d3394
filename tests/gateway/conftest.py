"""The browser fixtures. A module that uses `page` defines `mock`, its `MockCluster`."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM_PATH = next(
    filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None
)

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("no chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH)


@pytest.fixture
def page(browser, mock):
    """Fails the test on a script error, or a request to anything but the gateway."""
    page = browser.new_page(base_url=mock.urls[0], viewport={"width": 1280, "height": 720})
    faults = []
    page.on("pageerror", lambda error: faults.append(error))
    page.on("request", lambda item: mock.urls[0] in item.url or faults.append(item.url))
    yield page
    page.close()
    assert not faults
