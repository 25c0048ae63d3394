"""Alerts for emitters outside their licences' areas, and the receivers' sites behind them."""

import json
import sys
from datetime import UTC, datetime
from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.formats.sites import describe_sites
from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.alerts import read_alerts
from spectrum_watch.gateway.history.changes import (
    SiteList,
    encode_attachment,
)
from spectrum_watch.gateway.history.emissions import read_emissions
from spectrum_watch.gateway.history.incidents import IncidentQuery, read_incidents
from spectrum_watch.gateway.history.levels import OriginQuery
from spectrum_watch.location.geodesy import LocalPlane
from spectrum_watch.migrations.gateway_index import MIGRATION
from spectrum_watch.protocol.levels import LevelReport, Segment, encode_report
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import (
    BAND,
    FIRST_FRAME,
    MemoryLog,
    create_configuration,
    create_record,
)
from tests.gateway.test_history import build_index
from tests.gateway.test_origins import (
    LICENSED_SITE,
    LOCATIONS,
    OTHER_SITE,
    create_segment,
    locate_receivers,
)
from tests.gateway.test_recovery_order import list_alerts, list_incidents

NATIONAL = api.Licence("1", "", 105e6, 106e6)
LOCAL = replace(NATIONAL, latitude=0.7, longitude=0.7, radius_km=5)


def create_log(*licences):
    log = MemoryLog(locate_receivers(create_configuration()))
    log.append(attachments=[encode_attachment(licences=list(licences))])
    return log


def add_window(log, offsets, extents, site=OTHER_SITE):
    """Append 100 maps that list channel 5 at `offsets`, and a report on them with the next map."""
    segments = [create_segment(5, *extent, site) for extent in extents]
    report = encode_report(LevelReport(log.end_frame, b"\xff" * 5, segments))
    for offset in range(101):
        log.append([5] * (offset in offsets), levels=report * (offset == 100))


def add_sites(log, gateway_number, receivers):
    site_list = SiteList(gateway_number, describe_sites(receivers))
    log.append(attachments=[encode_attachment(site_list=site_list)])


def test_emitter_alerts_beside_the_receiver_that_is_nearest_to_a_distant_area(tmp_path):
    latitude, longitude, _ = max(LOCATIONS)
    log = create_log(replace(LOCAL, latitude=latitude + 5, longitude=longitude))
    add_window(log, range(100), [(0, 100)], (latitude - 0.1, longitude))
    assert len(list_alerts(build_index(log, tmp_path))) == 1


def test_each_burst_of_one_report_alerts(tmp_path):
    log = create_log(LOCAL)
    add_window(log, [*range(20), *range(50, 70)], [(0, 20), (50, 70)])
    alerts = list_alerts(build_index(log, tmp_path))
    assert (
        len({item["id"] for item in alerts}) == len({item["emission_id"] for item in alerts}) == 2
    )


def test_incident_of_a_slotted_transmission_lasts_as_long_as_it(tmp_path):
    log = create_log(LOCAL)
    for index in range(15):
        add_window(log, range(0, 100, 2), [(-101 * index, 99)])
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["ongoing"]
    assert (incident["alert_count"], incident["active_frame_count"]) == (1, 750)


@pytest.mark.parametrize("slot_count", [0, 1, 130])
def test_slots_after_the_last_report_make_the_end_uncertain(tmp_path, slot_count):
    log = create_log(LOCAL)
    report = LevelReport(log.end_frame, b"\xff" * 5, [create_segment(5, 0, 98, OTHER_SITE)])
    for offset in range(1000):
        is_listed = offset < 102 + 6 * slot_count and offset % 6 < 2
        log.append([5] * is_listed, levels=encode_report(report) * (offset == 200))
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert (incident["end_frame"], incident["active_frame_count"]) == (report.first_frame + 98, 34)
    assert incident["end_uncertain"] == bool(slot_count)


def test_covering_licence_ends_the_incident_of_a_slotted_transmission(tmp_path):
    log = create_log(LOCAL)
    frame = log.end_frame + 99
    add_window(log, range(0, 100, 2), [(0, 99)])
    log.append(attachments=[encode_attachment(licences=[NATIONAL])])
    add_window(log, range(0, 100, 2), [(-102, 99)])
    assert [item["end_frame"] for item in list_incidents(build_index(log, tmp_path))] == [frame]


def test_area_incident_has_the_origin_of_the_violator_beside_a_licensee(tmp_path):
    log = create_log(LOCAL)
    add_window(log, range(20), [(0, 20)])
    add_window(log, range(100), [(0, 100)], LICENSED_SITE)
    add_window(log, range(20), [(0, 20)])
    reader, frames = build_index(log, tmp_path), range(FIRST_FRAME, log.end_frame)
    alerts = json.loads(read_alerts(reader, frames, None, 9, origin=OriginQuery(locate=True)))
    (region,) = {item["origin"]["region"] for item in alerts["alerts"]}
    (incident,) = list_incidents(reader, origin=OriginQuery(region, locate=True))
    assert incident["alert_count"] == 2 and incident["origin"]["position"]


@pytest.mark.parametrize("period", [1, 2], ids=["carrier", "slots"])
@pytest.mark.parametrize("expires", [False, True], ids=["removed", "expired"])
def test_transmission_alerts_again_from_the_end_of_its_covering_licence(tmp_path, expires, period):
    log, frame = create_log(LOCAL), FIRST_FRAME + 1 + 101 * 13
    instant = datetime.fromtimestamp(BAND.get_start_time(frame) - 0.001, UTC)
    covering = replace(NATIONAL, valid_until=instant if expires else None)
    tables = {2: [LOCAL, covering]} | ({} if expires else {13: [LOCAL]})
    for index in range(16):
        segment = create_segment(5, FIRST_FRAME + 1 - log.end_frame, 99, OTHER_SITE)
        report = encode_report(LevelReport(log.end_frame, b"\xff" * 5, [segment]))
        attachments = [encode_attachment(licences=tables[index])] if index in tables else []
        for offset in range(101):
            fields = {
                "attachments": attachments * (offset == 0),
                "levels": report * (offset == 100),
            }
            log.append([5] * (offset % period == 0), **fields)
    incidents = list_incidents(build_index(log, tmp_path))
    assert [(item["start_frame"], item["alert_count"]) for item in incidents] == [
        (FIRST_FRAME + 1, 1),
        (frame, 1),
    ]


@pytest.mark.parametrize("period", [1, 2], ids=["carrier", "slots"])
def test_violation_on_a_licensees_transmission_ends_when_the_licensee_is_located(tmp_path, period):
    log, origin = create_log(LOCAL), OriginQuery(locate=True)
    for index in range(32):
        site = OTHER_SITE if index in (2, 18) else LICENSED_SITE
        add_window(log, range(0, 101, period), [(FIRST_FRAME + 1 - log.end_frame, 99)], site)
    incidents = list_incidents(build_index(log, tmp_path), origin=origin)
    assert [(item["alert_count"], item["ongoing"]) for item in incidents] == [(1, False)] * 2
    assert all(item["duration_s"] < 2.1 for item in incidents)
    assert all(item["origin"]["position"]["latitude"] > 1.5 for item in incidents)


@pytest.mark.parametrize(
    ("licensee", "violator"),
    [
        pytest.param(LICENSED_SITE, (0.9, 0.9), id="discs_overlap"),
        pytest.param((0, 0), (0.3, 0.3), id="violator_in_licensees_disc"),
    ],
)
def test_violation_near_the_licensee_ends_when_the_licensee_is_located(
    tmp_path, licensee, violator
):
    log = create_log(replace(LOCAL, latitude=licensee[0], longitude=licensee[1]))
    for site in [licensee, violator, *[licensee] * 12]:
        add_window(log, range(101), [(FIRST_FRAME + 1 - log.end_frame, 99)], site)
    assert [item["ongoing"] for item in list_incidents(build_index(log, tmp_path))] == [False]


def add_levels_window(log, codes, listed_count=16, period=1, start_frame=FIRST_FRAME + 1):
    """Continue channel 5's carrier, with a report of `codes`, which are by receiver."""
    strongest = sorted(((round(code), number) for number, code in enumerate(codes)), reverse=True)
    segment = Segment(5, start_frame - log.end_frame, 99, 50, strongest[:listed_count])
    report = encode_report(LevelReport(log.end_frame, b"\xff" * 5, [segment]))
    for offset in range(101):
        log.append([5] * (offset % period == 0), levels=report * (offset == 100))


def compute_codes(site, seed):
    """Return each receiver's level code, with 4 dB of shadowing."""
    points_km = LocalPlane(*site).project_coordinates([item[:2] for item in LOCATIONS])
    shadowing = np.random.default_rng(seed).normal(0, 8, len(LOCATIONS))
    return 200 - 70 * np.log10(np.hypot(*points_km.T)) + shadowing


@pytest.mark.parametrize("site", [(0, 0), (-1, -1)], ids=["near", "without_position"])
def test_violation_ends_when_its_levels_are_gone(tmp_path, site):
    log = create_log(replace(LOCAL, latitude=site[0], longitude=site[1]))
    licensee, violator = compute_codes(site, 0), compute_codes((0.4, 0.4), 1)
    for codes in [licensee, violator, *[licensee] * 12]:
        add_levels_window(log, codes)
    assert [item["ongoing"] for item in list_incidents(build_index(log, tmp_path))] == [False]


@pytest.mark.parametrize("change", ["lower_power", "second_emitter", "deaf_receivers"])
def test_violation_continues_through_reports_without_a_position(tmp_path, change):
    log, codes = create_log(LOCAL), compute_codes(OTHER_SITE, 1)
    later = {
        "lower_power": (codes - 50, 3),
        "second_emitter": (np.maximum(codes, compute_codes((0.2, 2.5), 2)), 16),
        "deaf_receivers": (np.where(codes >= np.sort(codes)[-2], 0, codes), 3),
    }[change]
    for arguments in [(codes,), later] * 3:
        add_levels_window(log, *arguments)
    assert len(list_alerts(build_index(log, tmp_path))) == 1


@pytest.mark.parametrize("power_drop", [0, 20, 40, 70])
def test_violator_that_lowers_its_power_beside_a_second_emitter_alerts_once(tmp_path, power_drop):
    log, codes = create_log(LOCAL), compute_codes(OTHER_SITE, 1)
    mixed = np.maximum(codes - power_drop, compute_codes(LICENSED_SITE, 2) - 20)
    for item in [codes, mixed, codes]:
        add_levels_window(log, item)
    assert len(list_alerts(build_index(log, tmp_path))) == 1


@pytest.mark.parametrize("period", [1, 2], ids=["carrier", "slots"])
@pytest.mark.parametrize("outage_count", [0, 50])
def test_incident_of_a_masked_violator_has_an_uncertain_end(tmp_path, period, outage_count):
    log, codes = create_log(LOCAL), compute_codes(OTHER_SITE, 1)
    mixed = np.maximum(codes - 20, compute_codes(LICENSED_SITE, 2) - 20)
    add_levels_window(log, codes, period=period)
    masked_frame = log.end_frame
    add_levels_window(log, mixed, start_frame=FIRST_FRAME + 1 if period == 1 else masked_frame)
    for _ in range(outage_count):
        log.append_record(create_record(log.end_frame, status=Status.INSUFFICIENT))
    start_frame = log.end_frame
    for _ in range(12):
        add_levels_window(log, mixed, start_frame=start_frame)
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["end_uncertain"] and incident["end_frame"] <= masked_frame
    assert incident["alert_count"] == 1


@pytest.mark.parametrize("period", [1, 2], ids=["carrier", "slots"])
@pytest.mark.parametrize("shadowing_seed", [3, 4])
def test_near_licensee_that_starts_as_the_violator_stops_does_not_inherit_its_incident(
    tmp_path, shadowing_seed, period
):
    log = create_log(replace(LOCAL, radius_km=2))
    add_levels_window(log, compute_codes((0.9, 0.9), 2), period=period)
    start_frame = FIRST_FRAME + 1 if period == 1 else log.end_frame
    for _ in range(12):
        codes = compute_codes(LICENSED_SITE, shadowing_seed)
        add_levels_window(log, codes, start_frame=start_frame)
    assert [item["ongoing"] for item in list_incidents(build_index(log, tmp_path))] == [False]


def test_covered_position_of_the_violator_itself_raises_no_second_alert(tmp_path):
    log = create_log(LOCAL)
    for site in [(0.9, 0.9), (0.83, 0.83)] * 3:
        add_window(log, range(101), [(FIRST_FRAME + 1 - log.end_frame, 99)], site)
    assert len(list_alerts(build_index(log, tmp_path))) == 1


def test_hops_outside_their_areas_form_one_incident_without_a_call(tmp_path):
    log = create_log(replace(LOCAL, low_hz=100e6, high_hz=164e6))
    segments = [
        create_segment(2 * index, 4 * index, 4 * index + 4, OTHER_SITE) for index in range(25)
    ]
    segments.append(create_segment(60, 90, 99, OTHER_SITE))
    report = encode_report(LevelReport(log.end_frame, b"\xff" * 5, segments))
    later = LevelReport(log.end_frame + 100, b"\xff" * 5, [create_segment(60, -10, 79, OTHER_SITE)])
    reports = {200: report, 299: encode_report(later)}
    for offset in range(400):
        channels = [offset // 4 * 2] * (offset < 100) + [60] * (offset in range(90, 180, 2))
        log.append(channels, levels=reports.get(offset, b""))
    incidents = list_incidents(build_index(log, tmp_path))
    assert [item["hop_channel_count"] for item in incidents] == [0] * 8 + [17, 0]
    assert (incidents[-1]["first_channel"], incidents[-1]["active_frame_count"]) == (60, 45)


@pytest.mark.parametrize("final_table", [[], [LOCAL]])
@pytest.mark.parametrize("covering", [NATIONAL, replace(LOCAL, latitude=2, longitude=2)])
def test_covering_licence_ends_the_violation_until_it_is_removed(tmp_path, covering, final_table):
    log, frames = create_log(LOCAL), []
    for table in [LOCAL], [covering], final_table, final_table:
        add_window(log, range(101), [(FIRST_FRAME + 1 - log.end_frame, 100)])
        frames.append(log.append([5], attachments=[encode_attachment(licences=table)]).frame)
    reader = build_index(log, tmp_path)
    assert [item["outside_licence_area"] for item in list_alerts(reader)] == [
        True,
        bool(final_table),
    ]
    (incident,) = list_incidents(reader)
    # A report precedes each load, and does not measure the frame that carries it.
    covered_count = frames[2] - frames[1] + 1
    unlocated_count = 3 if final_table else 0
    expected = frames[3] - FIRST_FRAME - covered_count - unlocated_count
    assert incident["active_frame_count"] == expected


@pytest.mark.parametrize(("idle_count", "incident_count"), [(1, 1), (1100, 2)])
def test_recovery_splits_an_incident_only_if_its_channel_was_idle(
    tmp_path, idle_count, incident_count
):
    log = create_log(LOCAL)
    add_window(log, range(101), [(0, 100)])
    outage = log.append(status=Status.INSUFFICIENT, frame_count=1200)
    for _ in range(3):
        log.append([5])
    maps = (
        create_record(outage.frame + offset, [5] * (offset >= idle_count)) for offset in range(1200)
    )
    while batch := tuple(islice(maps, 64)):
        unrecovered = [(batch[-1].end_frame, outage.end_frame)] * (len(batch) == 64)
        log.append([5], recovered=batch, unrecovered=tuple(unrecovered))
    add_window(log, range(101), [(outage.end_frame - log.end_frame, 100)])
    assert len(list_incidents(build_index(log, tmp_path))) == incident_count


def test_python_work_per_report_does_not_grow_with_the_number_of_areas(tmp_path):
    log, calls = create_log(*[LOCAL] * 30_000), []
    for profiler in None, lambda *_: calls.append(None):
        add_window(log, range(100), [(0, 100)], LICENSED_SITE)
        sys.setprofile(profiler)
        try:
            reader = build_index(log, tmp_path)
        finally:
            sys.setprofile(None)
    assert len(calls) < 30_000 and not list_alerts(reader)


def test_moving_a_receiver_changes_no_earlier_answer(tmp_path_factory):
    log, origin = create_log(LOCAL), OriginQuery(locate=True)
    add_window(log, range(100), [(0, 100)])
    action = f"{log.end_frame - 1}-5", api.IncidentAction("acknowledge")
    log.append(attachments=[encode_attachment(incident_action=action)])
    add_sites(log, 0, log.configuration.receivers)
    expected = list_incidents(
        build_index(log, tmp_path_factory.mktemp("index"), migration=MIGRATION), origin=origin
    )
    assert [item["state"] for item in expected] == ["acknowledged"]
    log.configuration = create_configuration()
    add_sites(log, 0, log.configuration.receivers)
    rebuilt = build_index(log, tmp_path_factory.mktemp("index"), migration=MIGRATION)
    assert list_incidents(rebuilt, origin=origin) == expected


def test_regions_apply_from_their_frame_and_an_outdated_list_reverts_nothing(tmp_path):
    log = MemoryLog(create_configuration())
    initial = log.configuration.receivers
    moved = (replace(initial[0], region="island"), *initial[1:])
    for gateway_number, receivers in (0, initial), (0, moved), (1, initial), (0, initial):
        add_sites(log, gateway_number, receivers)
        for _ in range(250):
            log.append(offline_count=1)
    page = read_alerts(
        build_index(log, tmp_path, migration=MIGRATION), range(FIRST_FRAME, log.end_frame), None, 1
    )
    assert json.loads(page)["observation"]["uncovered_regions"] == {"island": 500}


def test_outdated_first_list_of_another_gateway_reverts_nothing(tmp_path):
    log = create_log(LOCAL)
    add_sites(log, 0, log.configuration.receivers)
    add_sites(log, 1, create_configuration().receivers)
    add_window(log, range(100), [(0, 100)])
    assert len(list_alerts(build_index(log, tmp_path, migration=MIGRATION))) == 1


def test_index_is_rebuilt_if_another_gateway_saves_other_sites_first(tmp_path):
    log = create_log()
    build_index(log, tmp_path, migration=MIGRATION)
    add_sites(log, 1, create_configuration().receivers)
    with pytest.raises(CorruptIndexError, match="first site list"):
        build_index(log, tmp_path, migration=MIGRATION)


def test_region_filters_include_and_mark_items_without_levels(tmp_path):
    log, origin = create_log(), OriginQuery(LOCATIONS[0][2])
    add_window(log, range(100), [(0, 100)])
    outage = log.append(status=Status.INSUFFICIENT)
    log.append(recovered=(create_record(outage.frame, [7, 9]),))
    reader, frames = build_index(log, tmp_path), range(FIRST_FRAME, log.end_frame)
    for name, data in {
        "emissions": read_emissions(reader, frames, range(64), 1, None, 9, origin=origin),
        "alerts": read_alerts(reader, frames, None, 9, origin=origin),
        "incidents": read_incidents(reader, IncidentQuery(frames, range(64), origin=origin)),
    }.items():
        page = json.loads(data)
        assert page["observation"]["includes_unknown_regions"]
        assert {
            item["first_channel"]: item["origin"] and item["origin"]["unknown_reason"]
            for item in page[name]
        } == {5: None, 7: "not_measured", 9: "not_measured"}
    page = read_emissions(reader, frames, range(6), 1, None, 9, origin=origin)
    assert "includes_unknown_regions" not in json.loads(page)["observation"]


def test_region_filters_together_list_a_recovered_emission(tmp_path):
    log = create_log()
    outage = log.append(status=Status.INSUFFICIENT)
    log.append(recovered=(create_record(outage.frame, [5]),))
    arguments = build_index(log, tmp_path), range(FIRST_FRAME, log.end_frame), range(64), 1, None, 9
    regions = {site.region for site in log.configuration.receivers}
    pages = [read_emissions(*arguments, origin=OriginQuery(region)) for region in regions]
    assert any(json.loads(page)["emissions"] for page in pages)


def test_list_with_a_superseded_edit_reverts_nothing(tmp_path):
    log = create_log(LOCAL)
    correct, wrong = log.configuration.receivers, create_configuration().receivers
    for gateway_number, receivers in (0, correct), (1, correct), (0, wrong), (0, correct):
        add_sites(log, gateway_number, receivers)
    add_sites(log, 1, wrong)
    add_window(log, range(100), [(0, 100)])
    assert len(list_alerts(build_index(log, tmp_path, migration=MIGRATION))) == 1


@pytest.mark.parametrize("active_count", [101, 100], ids=["active_slot", "idle_slot"])
def test_area_incident_continues_across_a_recovered_outage(tmp_path, active_count):
    log = create_log(LOCAL)
    add_window(log, range(active_count), [(0, 100)])
    outage = log.append(status=Status.INSUFFICIENT, frame_count=1200)
    maps = (create_record(outage.frame + offset, [5] * (offset % 4 < 3)) for offset in range(1200))
    while batch := tuple(islice(maps, 64)):
        unrecovered = [(batch[-1].end_frame, outage.end_frame)] * (len(batch) == 64)
        channels = [5] * ((log.end_frame - outage.frame) % 4 < 3)
        log.append(channels, recovered=batch, unrecovered=tuple(unrecovered))
    add_window(log, range(100), [(0, 100)])
    assert len(list_incidents(build_index(log, tmp_path))) == 1
