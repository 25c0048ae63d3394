"""The dashboard on a log of covariance maps with 600 channels."""

import pytest
from playwright.sync_api import expect

from tests.gateway.mock_cluster import MockCluster, create_record, wait_until
from tests.gateway.test_dashboard import BAND, COLORS, FIRST_FRAME, capture_plot

CHANNELS = [100 * block + offset for block in range(1, 31) for offset in range(20)]
FRAME_COUNT = 300


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("dense"), band=BAND, first_frame=FIRST_FRAME) as mock:
        for frame in range(FIRST_FRAME, FIRST_FRAME + FRAME_COUNT):
            mock.log.append_record(create_record(frame, CHANNELS, covariance_score=100))
        mock.start_gateways(0)
        yield mock


def get_first_row(page):
    return page.locator("aside table").first.locator("tbody tr").first


def test_inspector_groups_adjacent_channels_until_few_are_in_view(page):
    page.goto(f"/#spectrum?frame={FIRST_FRAME + 9}&channel=2505")
    expect(page.locator("aside")).to_contain_text("600 channels, 600 in view")
    expect(page.locator("aside")).to_contain_text("weaker than 4.5 dB")
    expect(get_first_row(page)).to_contain_text("2500\u20132519")
    assert page.locator("aside table").first.locator("tbody tr").count() == 30
    page.goto(f"/#spectrum?frame={FIRST_FRAME + 9}&low=90&high=110")
    expect(page.locator("aside")).to_contain_text("600 channels, 20 in view")
    assert page.locator("aside table").first.locator("tbody tr").count() == 20


@pytest.mark.parametrize("span_s", [2, 120])
def test_waterfall_shows_unlisted_channels_as_idle(page, span_s):
    page.goto(f"/#spectrum?span={span_s}&frame={FIRST_FRAME + 150}")
    expect(page.locator(".idle-label")).to_have_text("idle, or under 4.5 dB")
    wait_until(lambda: (capture_plot(page) == COLORS["idle"]).all(axis=2).any())
    assert not (capture_plot(page) == COLORS["saturated"]).all(axis=2).any()
