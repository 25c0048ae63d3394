"""Area incidents of random violators and licensees, measured by the coordinator's own schedule."""

import json
import struct
from itertools import pairwise
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.api import IncidentSettings
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.levels import LevelCollector
from spectrum_watch.formats.origins import Measured, locate_segment
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.location.geodesy import compute_gaps_km
from spectrum_watch.protocol.levels import (
    MAX_GAP_FRAME_COUNT,
    RUN_FORMAT,
    LevelReport,
    LevelSummary,
    add_levels,
    decode_report,
    encode_report,
)
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import (
    BAND,
    RECEIVER_COUNT,
    MemoryLog,
    MockCluster,
    create_configuration,
    create_record,
)
from tests.gateway.test_history import build_index
from tests.gateway.test_licence_areas import LOCAL, add_window, compute_codes, create_log
from tests.gateway.test_origins import LICENSED_SITE, OTHER_SITE, create_segment, locate_receivers
from tests.gateway.test_recovery_order import list_alerts, list_incidents
from tests.live_cluster import run_command

CHANNEL = 5
AGGREGATOR = NodeId(Role.AGGREGATOR, 0)
SUMMARY_DELAY_FRAMES = 90


def create_measured_log(emitters, outage_offsets, frame_count, hold_s=10):
    """An emitter is its level codes by receiver, and the frame offsets in which it transmits."""
    log, requests = create_log(LOCAL), []
    log.append(attachments=[encode_attachment(incident_settings=IncidentSettings(hold_s))])
    first_frame, assignments = log.end_frame, {AGGREGATOR: (1 << RECEIVER_COUNT) - 1}
    collector = LevelCollector(
        BAND, lambda _, query: requests.append(query.request), lambda: assignments
    )
    for offset in range(frame_count):
        is_listed = any(offset in offsets for _, offsets in emitters)
        status = Status.INSUFFICIENT if offset in outage_offsets else Status.OK
        record = create_record(log.end_frame, [CHANNEL] * is_listed, status)
        log.append_record(collector.process_record(record, offset / 100))
        if requests and log.end_frame >= requests[0].first_frame + 100 + SUMMARY_DELAY_FRAMES:
            summary = measure_levels(requests.pop(0), emitters, first_frame)
            collector.handle_summary(AGGREGATOR, summary)
    return log


def measure_levels(request, emitters, first_frame):
    summary = LevelSummary(request.first_frame, b"\xff" * 5, [])
    for _, start, end in struct.iter_unpack(RUN_FORMAT, request.segments):
        sampled = {
            request.first_frame + item - first_frame for item in request.frame_offsets[start:end]
        }
        powers = sum(10 ** (codes / 20) * len(sampled & offsets) for codes, offsets in emitters)
        codes = np.rint(20 * np.log10(powers / len(sampled))).astype(int).tolist()
        summary.strongest.append([])
        add_levels(summary.strongest[-1], zip(codes, range(RECEIVER_COUNT), strict=True))
    return summary


def list_measurements(log):
    """Return each segment's measured frames, and whether its position is outside `LOCAL`."""
    sites, measurements = describe_sites(log.configuration.receivers), []
    licensed = np.array([(LOCAL.latitude, LOCAL.longitude, LOCAL.radius_km)])
    for report in (decode_report(record.levels) for record in log.records if record.levels):
        for item in report.segments:
            area = locate_segment(sites, Measured(item, report.responders))
            is_outside = bool(area and compute_gaps_km(licensed, *area[:2])[0] > area.radius_km)
            start_frame = report.first_frame + max(item.start_offset, 0)
            measurements.append(
                (range(start_frame, report.first_frame + item.end_offset), is_outside)
            )
    return sorted(measurements, key=lambda item: item[0].start)


def draw_offsets(generator, frame_count, max_length, period=1):
    starts = [generator.randrange(frame_count) for _ in range(generator.randint(1, 3))]
    spans = (range(start, start + generator.randint(1, max_length), period) for start in starts)
    return {offset for span in spans for offset in span}


@pytest.mark.parametrize("seed", range(24))
def test_area_incident_claims_only_located_frames(tmp_path, seed):
    generator = Random(seed)
    sites = LICENSED_SITE, generator.choice([OTHER_SITE, (0.9, 0.9), (0.3, 1.2)]), (0.4, 2.2)
    emitters = [
        (
            compute_codes(site, generator.randrange(1000)) + generator.choice([-40, 0, 20]),
            draw_offsets(generator, 4000, 2000, generator.choice([1, 1, 3])),
        )
        for site in sites[: generator.randint(2, 3)]
    ]
    outage_offsets = draw_offsets(generator, 5000, 300) if seed % 2 else set()
    log = create_measured_log(emitters, outage_offsets, 6500)
    incidents, measurements = (
        list_incidents(build_index(log, tmp_path, seed)),
        list_measurements(log),
    )
    records = {record.frame: record for record in log.records}
    listed = {frame for frame, record in records.items() if record.channels}
    located = {frame for frames, is_outside in measurements if is_outside for frame in frames}
    bridged = {
        frame
        for (earlier, was_outside), (later, is_outside) in pairwise(measurements)
        if was_outside and is_outside
        for frame in range(earlier.stop, later.start)
    }
    extents = [set(range(item["start_frame"], item["end_frame"])) for item in incidents]
    assert located & listed <= set().union(*extents)
    for item, extent in zip(incidents, extents, strict=True):
        assert {item["start_frame"], item["end_frame"] - 1} <= located
        assert len(extent & listed & located) <= item["active_frame_count"]
        assert item["active_frame_count"] <= len(extent & listed & (located | bridged))
        end_frame = item["end_frame"]
        is_listed = not listed.isdisjoint(range(end_frame, end_frame + MAX_GAP_FRAME_COUNT + 1))
        assert item["end_uncertain"] == (is_listed or records[end_frame].status is not Status.OK)


@pytest.mark.parametrize("period", [1, 3], ids=["carrier", "slots"])
@pytest.mark.parametrize("outage", [range(0), range(701, 2500)], ids=["healthy", "outage"])
@pytest.mark.parametrize("hold_s", [0.5, 10])
def test_lone_violator_has_one_alert_and_its_exact_extent(tmp_path, period, outage, hold_s):
    offsets = range(37, 3333, period)
    log = create_measured_log([(compute_codes(OTHER_SITE, 1), set(offsets))], outage, 4000, hold_s)
    reader, first_frame = build_index(log, tmp_path), log.records[2].frame
    (incident,) = list_incidents(reader)
    assert len(list_alerts(reader)) == 1 and not incident["end_uncertain"]
    assert incident["start_frame"] == first_frame + offsets[0]
    assert incident["end_frame"] == first_frame + offsets[-1] + 1
    assert incident["active_frame_count"] == sum(item not in outage for item in offsets)


@pytest.mark.parametrize("period_ms", [10, 100, 1000])
def test_incident_advances_with_each_report_at_any_frame_period(tmp_path, period_ms):
    """Each report makes up to a block of 1,000 frames run again, and reruns are rate-limited."""
    band, frame_count = replace(BAND, frame_period_ms=period_ms), 1000 // period_ms
    log = MemoryLog(locate_receivers(create_configuration(band=band)))
    start_frame = log.append(attachments=[encode_attachment(licences=[LOCAL])]).end_frame
    for _ in range(500):
        log.append([CHANNEL])
    for _ in range(30):
        first_frame = log.end_frame - frame_count
        segment = create_segment(CHANNEL, start_frame - first_frame, frame_count, OTHER_SITE)
        report = encode_report(LevelReport(first_frame, b"\xff" * 5, [segment]))
        for offset in range(frame_count):
            log.append([CHANNEL], levels=report * (offset == 0))
        (incident,) = list_incidents(build_index(log, tmp_path))
        assert incident["end_frame"] >= first_frame


@pytest.mark.parametrize("is_masked", [False, True])
def test_command_and_evidence_state_an_uncertain_end(tmp_path, is_masked):
    with MockCluster(tmp_path) as mock:
        sites = describe_sites(locate_receivers(mock.cluster.configuration).receivers)
        for fields in {"site_seed": sites}, {"licences": [LOCAL]}:
            mock.log.append(attachments=[encode_attachment(**fields)])
        add_window(mock.log, range(100 + is_masked), [(0, 100)])
        incident_id = f"{mock.log.end_frame - 1}-{CHANNEL}"
        for _ in range(1100):
            mock.log.append([CHANNEL] * is_masked)
        mock.start_gateways(0)
        with Subscriber(mock.urls[:1]) as subscriber:
            response = subscriber.open_response("GET", f"/v1/incidents/{incident_id}/evidence")
            manifest = json.loads(response.read().splitlines()[0])
        text = run_command("incidents", "show", incident_id, "--url", mock.urls[0]).stdout
    assert manifest["incident"]["end_uncertain"] == is_masked
    description = " ".join(manifest["description"])
    assert ("end is uncertain" in description) == ("may end later" in text) == is_masked
    assert "assumes one emitter" in description and "if one emitter" in text
