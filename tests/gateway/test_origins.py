"""Levels, positions, region filters and licence areas, through a real gateway and the commands."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import IncidentQuery, read_incidents
from spectrum_watch.gateway.history.levels import OriginQuery
from spectrum_watch.location.geodesy import LocalPlane
from spectrum_watch.protocol.levels import LevelReport, Segment, add_levels, encode_report
from spectrum_watch.simulation.geography import create_locations
from tests.gateway.mock_cluster import (
    FIRST_FRAME,
    RECEIVER_COUNT,
    MemoryLog,
    MockCluster,
    create_configuration,
    wait_until,
)
from tests.gateway.test_history import build_index
from tests.gateway.test_http import ADMIN, create_client, get_when_available
from tests.live_cluster import run_command

LOCATIONS = create_locations(range(RECEIVER_COUNT))
LICENSED_SITE, OTHER_SITE = (0.7, 0.7), (2.0, 2.0)
SITES = {3: LICENSED_SITE, 5: OTHER_SITE, 6: OTHER_SITE, 9: OTHER_SITE}
LICENCES = b"""id,low (MHz),high (MHz),latitude,longitude,radius (km)
local,100,110,0.7,0.7,5
national,109,110,,,
"""


def create_segment(channel, start_offset, end_offset, site):
    segment = Segment(channel, start_offset, end_offset, min(end_offset - start_offset, 50), [])
    points_km = LocalPlane(*site).project_coordinates([item[:2] for item in LOCATIONS])
    codes = np.rint(200 - 70 * np.log10(np.hypot(*points_km.T))).astype(int).tolist()
    add_levels(segment.strongest, zip(codes, range(RECEIVER_COUNT), strict=True))
    return segment


def create_report(first_frame, start_offset):
    segments = [create_segment(channel, start_offset, 100, site) for channel, site in SITES.items()]
    return encode_report(LevelReport(first_frame, b"\xff" * 5, segments))


def locate_receivers(configuration):
    sites = [
        replace(site, latitude=item[0], longitude=item[1], region=item[2], calibration_db=0)
        for site, item in zip(configuration.receivers, LOCATIONS, strict=True)
    ]
    return replace(configuration, receivers=tuple(sites))


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    """SITES transmit for 2 s. One report is saved meanwhile, and one afterwards."""
    directory = tmp_path_factory.mktemp("cluster")
    with MockCluster(directory) as mock, create_client(mock.urls[0]) as client:
        text = msgspec.toml.encode(locate_receivers(mock.cluster.configuration))
        (directory / "cluster.toml").write_bytes(text)
        mock.log.append()
        mock.start_gateways(0)
        get_when_available(client, "/v1/licences")
        client.put("/v1/licences", content=LICENCES, headers=ADMIN).raise_for_status()
        start_frame = mock.log.end_frame
        reports = {190: create_report(start_frame, 0), 290: create_report(start_frame + 100, -100)}
        for offset in range(300):
            mock.log.append(SITES if offset < 200 else (), levels=reports.get(offset, b""))
        wait_until(
            lambda: client.get("/v1/status").json()["last_indexed_frame"] == start_frame + 299
        )
        yield client


def get_json(client, path, **parameters):
    return get_when_available(client, path, from_frame=FIRST_FRAME, **parameters)


def test_emissions_have_their_strongest_receivers_and_position(client):
    emissions = get_json(client, "/v1/emissions", locate=True)["emissions"]
    assert [item["first_channel"] for item in emissions] == [3, 5, 9]
    for emission in emissions:
        position, receivers = emission["origin"]["position"], emission["origin"]["receivers"]
        actual = position["latitude"], position["longitude"]
        assert actual == pytest.approx(SITES[emission["first_channel"]], abs=0.05)
        assert [item["calibrated"] for item in receivers] == [True] * 16


@pytest.mark.parametrize(
    ("name", "region", "expected"),
    [
        ("emissions", "south-west", [3]),
        ("emissions", "north-east", [5, 9]),
        ("alerts", "south-west", []),
        ("alerts", "north-east", [5]),
    ],
)
def test_region_filter(client, name, region, expected):
    items = get_json(client, f"/v1/{name}", region=region)[name]
    assert [item["first_channel"] for item in items] == expected


def test_a_licensed_neighbour_and_carrier_do_not_move_a_hoppers_position(tmp_path):
    """Channel 9 is licensed. The hopper starts beside it, and goes on for 2 s."""
    configuration = locate_receivers(create_configuration())
    log, licence = MemoryLog(configuration), api.Licence("1", "", 109e6, 110e6)
    log.append(attachments=[encode_attachment(licences=[licence])])
    start_frame, hop_channels = log.end_frame, [10, *range(2, 9), *range(12, 62)]
    segments = [create_segment(9, 0, 100, LICENSED_SITE), create_segment(10, 0, 1, OTHER_SITE)]
    segments += [
        create_segment(hop_channels[index], index, index + 1, OTHER_SITE) for index in (20, 30)
    ]
    report = encode_report(LevelReport(start_frame, b"\xff" * 5, segments))
    for offset in range(200):
        log.append([9, hop_channels[offset % 58]], levels=report * (offset == 190))
    reader, frames = build_index(log, tmp_path), range(start_frame, log.end_frame)
    origin = OriginQuery(locate=True)
    (alert,) = json.loads(read_alerts(reader, frames, None, 1, None, origin))["alerts"]
    assert (alert["first_channel"], alert["unlicensed_channels"]) == (9, [10])
    query = IncidentQuery(frames, range(64), sort="alerts", origin=OriginQuery("north-east", True))
    incident = json.loads(read_incidents(reader, query))["incidents"][0]
    assert (incident["hop_channel_count"], incident["last_channel"]) == (50, 61)
    for position in (alert["origin"]["position"], incident["origin"]["position"]):
        assert (position["latitude"], position["longitude"]) == pytest.approx(OTHER_SITE, abs=0.05)


def test_a_new_area_raises_an_incident_for_the_located_frames(tmp_path):
    """The carrier is first unlicensed, then licensed everywhere, then only at another site."""
    log, start_frame = MemoryLog(locate_receivers(create_configuration())), FIRST_FRAME
    licence = api.Licence("1", "", 105e6, 106e6)
    local_licence = replace(licence, latitude=0.7, longitude=0.7, radius_km=5)
    tables = {0: [], 100: [licence], 2000: [local_licence]}
    segment = create_segment(5, -2100, 100, OTHER_SITE)
    report = encode_report(LevelReport(start_frame + 2100, b"\xff" * 5, [segment]))
    for offset in range(2400):
        attachments = [encode_attachment(licences=tables[offset])] if offset in tables else []
        log.append([5], attachments=attachments, levels=report * (offset == 2300))
    query = IncidentQuery(range(start_frame, log.end_frame), range(64))
    incidents = json.loads(read_incidents(build_index(log, tmp_path), query))["incidents"]
    extents = [(item["start_frame"] - start_frame, item["duration_s"]) for item in incidents]
    assert extents == [(2100, 1), (0, 1)]
    assert [item["active_frame_count"] for item in incidents] == [100, 100]
    assert incidents[0]["end_uncertain"]


def test_a_burst_that_ends_before_its_area_alert_is_described_in_full(tmp_path):
    """The burst lasts 100 frames with a gap of two."""
    log = MemoryLog(locate_receivers(create_configuration()))
    licence = api.Licence("1", "", 105e6, 106e6, latitude=0.7, longitude=0.7, radius_km=5)
    log.append(attachments=[encode_attachment(licences=[licence])])
    start_frame, segment = log.end_frame, create_segment(5, 0, 100, OTHER_SITE)
    report = encode_report(LevelReport(start_frame, b"\xff" * 5, [segment]))
    for offset in range(200):
        is_active = (offset < 100 and offset not in (10, 11)) or offset == 150
        log.append([5] * is_active, levels=report * (offset == 190))
    query = IncidentQuery(range(start_frame, log.end_frame), range(64))
    (incident,) = json.loads(read_incidents(build_index(log, tmp_path), query))["incidents"]
    assert (incident["duration_s"], incident["active_frame_count"]) == (1, 98)
    assert incident["peak_score"] == log.records[1].score_tenths[0] / 10


def test_unknown_region_is_refused(client):
    response = client.get("/v1/emissions", params={"from_frame": FIRST_FRAME, "region": "North"})
    assert response.status_code == 400
    assert "north-east" in response.text


def test_only_the_emitter_outside_every_licence_area_alerts_and_only_once(client):
    [alert] = get_json(client, "/v1/alerts", locate=True)["alerts"]
    assert (alert["unlicensed_channels"], alert["outside_licence_area"]) == ([5, 6], True)
    assert alert["emission_id"] == get_json(client, "/v1/emissions")["emissions"][1]["id"]
    assert alert["origin"] == get_json(client, "/v1/origin", low_hz=105e6, high_hz=107e6)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["locate", "103.5MHz"], "km (90%, if one emitter)"),
        (["locate", "120.5MHz"], "unknown: no levels are saved"),
        (["emissions", "--locate", "--region", "south-west"], "position 0."),
        (["alerts", "--locate"], "outside its licence area  position"),
    ],
)
def test_commands(client, arguments, expected):
    options = ["--from", f"frame:{FIRST_FRAME}", "--url", str(client.base_url)]
    assert expected in run_command(*arguments, *options).stdout
