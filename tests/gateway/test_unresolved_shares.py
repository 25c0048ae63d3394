"""An unresolved map shows no channel idle, so its listings alone must not make a ratio."""

import msgspec
import pytest

from spectrum_watch import api
from spectrum_watch.gateway.history.occupancy import read_activity, read_occupancy
from spectrum_watch.gateway.history.waterfall import read_waterfall
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import MemoryLog, create_configuration
from tests.gateway.test_history import build_index

FRAMES, CHANNELS = range(6000, 6200), range(5, 7)


@pytest.fixture(scope="module")
def reader(tmp_path_factory):
    """Channel 5 is listed in each unresolved map, and channel 6 in every 50th."""
    log = MemoryLog(create_configuration(first_frame=FRAMES.start))
    for frame in FRAMES:
        log.append([5] + [6] * (frame % 50 == 0), Status.SATURATED)
    return build_index(log, tmp_path_factory.mktemp("index"))


@pytest.mark.parametrize("max_rows", [3, 5], ids=["indexed counts", "scanned maps"])
def test_rare_listing_is_faint_in_the_waterfall(reader, max_rows):
    encoded = read_waterfall(reader, FRAMES, CHANNELS, max_rows, 2, FRAMES.stop)
    assert list(msgspec.json.decode(encoded, type=api.Waterfall).cells) == [255, 6] * (max_rows - 1)


def test_occupancy_is_unknown_and_has_a_lower_bound(reader):
    encoded = read_occupancy(reader, FRAMES, CHANNELS, 1)
    channels = msgspec.json.decode(encoded, type=api.OccupancyReport).channels
    shares = [(item.occupancy, item.coverage, item.unresolved_occupancy) for item in channels]
    assert shares == [(None, 0, 1), (None, 0, 0.02)]


def test_listing_in_an_unresolved_map_is_activity(reader):
    encoded = read_activity(reader, FRAMES, FRAMES, CHANNELS[1:], FRAMES.start)
    assert msgspec.json.decode(encoded, type=api.Activity).verdict == "active"
