"""The dashboard states what an answer rests on, and how weak an emitter it can miss."""

import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from spectrum_watch.protocol.records import Status
from tests.gateway.dashboard_steps import load_licence
from tests.gateway.mock_cluster import BAND, MockCluster, create_record

FIRST_FRAME = BAND.get_frame(time.time() - 600)
SPUR_FRAME, RECOVERED_FRAME = FIRST_FRAME + 10, FIRST_FRAME + 11


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """Idle maps whose limits rise from 1 to 10 dB, a spur, and a recovered map."""
    with MockCluster(tmp_path_factory.mktemp("cluster"), first_frame=FIRST_FRAME) as mock:
        for index in range(10):
            mock.log.append(detection_limit_tenths_db=10 + 10 * index)
        mock.log.append([30], supporter_counts=(1,), detection_limit_tenths_db=50)
        mock.log.append(status=Status.INSUFFICIENT)
        recovered = replace(
            create_record(RECOVERED_FRAME),
            unproven_contributors=((2, 4),),
            detection_limit_tenths_db=50,
        )
        mock.log.append(recovered=(recovered,), detection_limit_tenths_db=50)
        mock.start_gateways(0)
        yield mock


@pytest.mark.parametrize(
    ("fragment", "expected"),
    [
        (f"spectrum?frame={FIRST_FRAME + 2}", "idle.Emitters weaker than 3.0 dB"),
        ("spectrum?span=10", "idle, or under 10.0 dB"),
        ("spectrum?span=600", "idle, or under 10.0 dB"),
        (
            f"activity?frequency=110MHz&time={BAND.format_time(FIRST_FRAME + 3)}&tolerance=0s",
            "weaker than 4.0 dB",
        ),
        (f"emissions?from=&to={BAND.format_time(FIRST_FRAME + 6)}", "weaker than 6.0 dB"),
        ("occupancy", "weaker than 10.0 dB"),
        (f"spectrum?frame={SPUR_FRAME}", "* 1* Rests on one receiver"),
        ("emissions?from=", "rests on one receiver"),
        (f"spectrum?frame={RECOVERED_FRAME}", "unproven time labels, from receivers 2\N{EN DASH}4"),
    ],
    ids=lambda value: value[:9],
)
def test_answer_states_its_caveat(page, fragment, expected):
    page.goto(f"/#{fragment}")
    expect(page.locator("main")).to_contain_text(expected)


def test_incident_whose_end_no_map_shows_may_end_later(page, mock):
    load_licence(mock)
    mock.log.append([40])
    mock.log.append([40, 50])
    mock.log.append([40])
    mock.log.append(status=Status.SATURATED)
    for _ in range(1200):  # Longer than the hold time.
        mock.log.append(detection_limit_tenths_db=50)
    page.goto("/#incidents")
    expect(page.get_by_role("row", name="140.500")).to_contain_text("may end later")
    expect(page.get_by_role("row", name="150.500")).not_to_contain_text("may end later")


@pytest.mark.parametrize("width", [1280, 1400, 1600, 1920])
def test_live_alerts_view_clips_no_caveat(page, mock, width):
    load_licence(mock)
    mock.log.append([60], supporter_counts=(1,))
    page.set_viewport_size({"width": width, "height": 900})
    page.goto("/#alerts")
    panels = page.locator(".columns .panel")
    expect(panels).to_contain_text(["rests on one receiver"] * 2)
    assert panels.evaluate_all("(items) => items.map((x) => x.scrollWidth - x.clientWidth)") == [
        0,
        0,
    ]
