"""A covariance map shows its unlisted channels idle, and a carrier at its limit alerts once."""

import csv
import json
from random import Random

import pytest

from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster, create_record
from tests.gateway.test_detection_limits import select_frames
from tests.gateway.test_history import build_index
from tests.gateway.test_http import create_client, get_when_available
from tests.gateway.test_recovery_order import RecoveringLog, list_alerts, list_incidents
from tests.gateway.test_single_receiver import run_command

WEAK, STRONG = 8, 100
COVARIANCE_COUNT = 1500


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """An `ok` map, an unresolved one, and covariance maps with channel 9 in one frame of four."""
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append([5], detection_limit_tenths_db=-20)
        mock.log.append([5], Status.SATURATED, detection_limit_tenths_db=500)
        for index in range(COVARIANCE_COUNT):
            channels = [5, 9] if index % 4 == 0 else [5]
            mock.log.append_record(
                create_record(mock.log.end_frame, channels, covariance_score=STRONG)
            )
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            get_when_available(client, "/v1/occupancy", from_frame=FIRST_FRAME)
        yield mock


def test_unlisted_channels_count_as_observed(mock):
    with create_client(mock.urls[0]) as client:
        report = get_when_available(client, "/v1/occupancy", from_frame=FIRST_FRAME)
    observation, channel = report["observation"], report["channels"][9]
    counts = {"ok": 1, "saturated": 1 + COVARIANCE_COUNT, "insufficient": 0}
    assert observation["frame_counts"] == counts
    assert observation["covariance_count"] == COVARIANCE_COUNT
    assert observation["detection_limit_db"] == 4.5
    assert channel["observed_count"] == 1 + COVARIANCE_COUNT
    assert channel["occupied_count"] == COVARIANCE_COUNT // 4


@pytest.mark.parametrize("max_rows", [8, 2000])
def test_waterfall_counts_covariance_maps_among_the_saturated(mock, max_rows):
    with create_client(mock.urls[0]) as client:
        query = {"from_frame": FIRST_FRAME, "max_rows": max_rows}
        grid = get_when_available(client, "/v1/waterfall", **query)
    totals = [sum(grid[f"{name}_counts"]) for name in ("ok", "saturated", "covariance")]
    assert totals == [1, 1 + COVARIANCE_COUNT, COVARIANCE_COUNT]


@pytest.mark.parametrize(("offset", "verdict"), [(1, "UNKNOWN"), (2, "ACTIVE"), (3, "IDLE")])
def test_activity_is_idle_down_to_the_limit(mock, offset, verdict):
    arguments = "--at", f"frame:{FIRST_FRAME + offset}", "--tolerance", "0s"
    text = run_command(mock, "activity", "109.5MHz", *arguments)
    assert text.startswith(verdict)
    assert ("The detection limit is 4.5 dB" in text) == (verdict == "IDLE")
    assert ("list only some" in text) == (verdict == "UNKNOWN")


def test_covariance_map_ends_an_emission(mock):
    text = run_command(mock, "emissions", *select_frames(5, 12), "--low", "109MHz", "--json")
    emissions = list(map(json.loads, text.splitlines()))
    assert [item["start_frame"] - FIRST_FRAME for item in emissions] == [6, 10]
    assert not any(item["start_uncertain"] or item["end_uncertain"] for item in emissions)


def test_exports_name_the_method(mock, tmp_path):
    names = "a.csv", "a.jsonl", "a.sigmf-meta", "a.evidence.jsonl"
    table, maps, metadata, bundle = paths = [tmp_path / name for name in names]
    for path in paths:
        run_command(mock, "export", path, *select_frames(0, 3))
    expected = [("ok", "somp"), ("saturated", "somp"), ("saturated", "covariance")]
    for rows in (
        csv.DictReader(table.read_text().splitlines()),
        map(json.loads, maps.read_text().splitlines()),
    ):
        assert [(row["status"], row["method"]) for row in rows] == expected
    labels = [item["core:label"] for item in json.loads(metadata.read_text())["annotations"]]
    assert (labels.count("saturated"), labels.count("covariance")) == (1, 1)
    manifest, *lines = map(json.loads, bundle.read_text().splitlines())
    assert manifest["format_version"] == 4
    assert [line.get("method") for line in lines[:3]] == [None, None, "covariance"]
    assert json.loads(run_command(None, "verify", bundle, "--json"))["detection_limit_db"] == 4.5


def test_bundle_without_a_covariance_map_keeps_version_3(mock, tmp_path):
    run_command(mock, "export", path := tmp_path / "a.evidence.jsonl", *select_frames(0, 2))
    assert json.loads(path.read_text().splitlines()[0])["format_version"] == 3


def index_listings(directory, scores, seed=0):
    """`scores` has, for each frame of 100 ms, the score of channel 5 or 0."""
    log = RecoveringLog()
    for score in scores:
        log.add_frame([5] * bool(score), covariance_score=score or WEAK)
    return build_index(log, directory, seed)


@pytest.mark.parametrize("probability", [0.3, 0.6, 0.97])
def test_carrier_at_the_limit_alerts_once(tmp_path, probability):
    random = Random(1)
    scores = [WEAK * (random.random() < probability) for _ in range(2500)]
    reader = index_listings(tmp_path, scores)
    assert len(list_alerts(reader)) == 1
    assert sum(item["alert_count"] for item in list_incidents(reader)) == 1
    assert sum(item["active_frame_count"] for item in list_incidents(reader)) == sum(scores) / WEAK


@pytest.mark.parametrize(
    ("scores", "alert_count"),
    [
        ([STRONG, 0] * 5, 5),
        ([WEAK, 0, STRONG], 2),
        ([STRONG, 0, WEAK], 2),
        ([WEAK, *[0] * 10, WEAK], 1),
        ([WEAK, *[0] * 11, WEAK], 2),
        ([*[WEAK] * 1200, 0, WEAK], 1),
        ([WEAK, *[0] * 25] * 20, 3),
        ([*[WEAK, 0] * 20, *[0] * 99, WEAK], 1),
        ([*[WEAK, 0] * 20, *[0] * 100, WEAK], 2),
    ],
)
def test_only_a_weak_run_soon_after_another_is_a_repeat(tmp_path, scores, alert_count):
    assert len(list_alerts(index_listings(tmp_path, scores))) == alert_count


@pytest.mark.parametrize("seed", range(6))
def test_carriers_at_the_limit_alert_at_most_once_per_outage(tmp_path_factory, seed):
    """Channel 8 is listed only inside the outages. Batch boundaries must not matter."""
    random, log, outage_count = Random(seed), RecoveringLog(), 5
    for index in range(300 * outage_count):
        is_outage = 100 <= index % 300 < 130 + 25 * seed
        channels = [item for item in (2, 5, 8)[: 2 + is_outage] if random.random() < 0.5]
        ready = [] if is_outage else list(log.awaited)[:8]
        recovered = random.sample(ready, min(len(ready), 5))
        log.add_frame(channels, is_outage, recovered, covariance_score=WEAK)
    assert not log.awaited
    first, second = (build_index(log, tmp_path_factory.mktemp("index"), item) for item in (0, 1))
    assert list_alerts(first) == list_alerts(second)
    assert list_incidents(first) == list_incidents(second)
    channels = [item["first_channel"] for item in list_alerts(first)]
    assert channels.count(8) == outage_count
    assert all(1 <= channels.count(channel) <= 1 + outage_count for channel in (2, 5))
