"""Each answer about an interval states the worst detection limit of its `ok` maps."""

import csv
import json
from random import Random

import pytest

from spectrum_watch.errors import InputError
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import ADMIN_TOKEN, FIRST_FRAME, MockCluster
from tests.gateway.test_http import create_client, get_when_available
from tests.gateway.test_single_receiver import run_command

FRAME_COUNT = 2500


def select_frames(start, stop):
    return "--from", f"frame:{FIRST_FRAME + start}", "--to", f"frame:{FIRST_FRAME + stop}"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    """The first map has no limit, as in an old log. Every seventh is `saturated`."""
    random = Random(0)
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append()
        mock.log.append(detection_limit_tenths_db=-975)
        mock.log.append(detection_limit_tenths_db=-1010)
        for index in range(3, FRAME_COUNT):
            if index % 7:
                mock.log.append(detection_limit_tenths_db=random.randrange(-9000, 100))
            else:
                mock.log.append(status=Status.SATURATED, detection_limit_tenths_db=500)
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            get_when_available(client, "/v1/occupancy", from_frame=FIRST_FRAME)
        yield mock


def find_worst_limit(mock, start, stop):
    records = mock.log.records[start - FIRST_FRAME : stop - FIRST_FRAME]
    limits = [item.detection_limit_db for item in records if item.status is Status.OK]
    return None if None in limits else max(limits, default=None)


def test_reports_state_the_worst_limit_of_any_interval(mock):
    random = Random(1)
    intervals = [(0, FRAME_COUNT), (1, FRAME_COUNT), (7, 8)]
    intervals += [sorted(random.sample(range(FRAME_COUNT), 2)) for _ in range(20)]
    with create_client(mock.urls[0]) as client:
        for interval in intervals:
            start, stop = (FIRST_FRAME + offset for offset in interval)
            query = {"from_frame": start, "to_frame": stop}
            report = get_when_available(client, "/v1/occupancy", **query)
            assert report["observation"]["detection_limit_db"] == find_worst_limit(
                mock, start, stop
            )
            grid = client.get("/v1/waterfall", params=query | {"max_rows": 9}).json()
            edges = grid["row_frames"]
            rows = [find_worst_limit(mock, *edges[row : row + 2]) for row in range(len(edges) - 1)]
            assert grid["detection_limits_db"] == rows


@pytest.mark.parametrize(("offset", "expected"), [(0, "is unknown"), (1, "is -97.5 dB")])
def test_commands_state_it(mock, offset, expected):
    arguments = "--at", f"frame:{FIRST_FRAME + offset}", "--tolerance", "0s"
    text = run_command(mock, "activity", "103.5MHz", *arguments)
    assert text.startswith("IDLE") and f"The detection limit {expected}" in text
    assert expected in run_command(mock, "emissions", *select_frames(offset, 3))
    lines = run_command(mock, "occupancy", *select_frames(offset, 3)).splitlines()
    assert any(line.startswith("Detection limit") and expected[3:] in line for line in lines)


@pytest.mark.parametrize(("offset", "expected"), [(0, None), (1, -97.5)])
def test_exports_and_evidence_state_it(mock, tmp_path, offset, expected):
    names = "a.csv", "a.jsonl", "a.sigmf-meta", "a.evidence.jsonl"
    table, maps, metadata, bundle = paths = [tmp_path / name for name in names]
    for path in paths:
        run_command(mock, "export", path, *select_frames(offset, 3))
    rows = csv.DictReader(table.read_text().splitlines())
    assert [row["detection_limit_db"] for row in rows] == ["", "-97.5", "-101.0"][offset:]
    first_map = json.loads(maps.read_text().splitlines()[0])
    assert (first_map["method"], first_map["detection_limit_db"]) == ("somp", expected)
    assert (
        json.loads(metadata.read_text())["global"]["spectrum_watch:detection_limit_db"] == expected
    )
    assert json.loads(bundle.read_text().splitlines()[1])["detection_limit_db"] == expected
    assert (
        json.loads(run_command(None, "verify", bundle, "--json"))["detection_limit_db"] == expected
    )


@pytest.mark.parametrize(
    ("arguments", "setting", "expected"),
    [(["set", -104.5], -104.5, "set quiet level -104.5 dB"), (["learn"], "learn", "learn quiet")],
)
def test_quiet_level_is_a_logged_change(mock, arguments, setting, expected):
    text = run_command(
        mock, "quiet-level", *arguments, "--reason", "survey", "--token", ADMIN_TOKEN
    )
    assert expected in text and mock.coordinator.changes[-1].quiet_level == setting
    line = run_command(mock, "roster", "log").splitlines()[-1]
    assert expected in line and line.split()[-2:] == ["note", "survey"]


@pytest.mark.parametrize("level", ["nan", "inf", "1e9"])
def test_impossible_quiet_level_is_refused(mock, level):
    with pytest.raises(InputError, match=r"(?i)level_db"):
        run_command(mock, "quiet-level", "set", level, "--token", ADMIN_TOKEN)
