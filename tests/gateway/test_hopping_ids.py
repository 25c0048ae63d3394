"""Regrouping around a hopper moves no action to an incident that the officer did not see."""

from contextlib import nullcontext

import pytest
from msgspec.structs import asdict, astuple, replace

from spectrum_watch.gateway.errors import CorruptIndexError
from spectrum_watch.gateway.history.changes import decode_attachment, encode_attachment
from spectrum_watch.gateway.history.database import encode_blob, open_writer
from spectrum_watch.gateway.history.incidents import find_incident
from spectrum_watch.gateway.history.incidents.tracker import read_head
from spectrum_watch.gateway.history.indexer import load_position
from spectrum_watch.gateway.history.licences import GROUPING_VERSION
from spectrum_watch.migrations.gateway_index import MIGRATION
from tests.gateway.mock_cluster import MemoryLog
from tests.gateway.test_history import build_index
from tests.gateway.test_incident_rules import add_action, add_frames
from tests.gateway.test_recovery_order import (
    FIRST_FRAME,
    RecoveringLog,
    list_alerts,
    list_incidents,
)
from tests.migrations.test_issued_ids import encode_old_attachment


def create_hopping_log():
    """Eight hops get their own incidents, and those at offsets 9 to 12 form a hopping one."""
    log = RecoveringLog()
    for index in range(12):
        add_frames(log, 1, [2 * index])
    return log


def convert_to_release_0_2_0(log):
    """That release did not regroup incidents after a recovery."""
    converted = MemoryLog(log.configuration)
    for record in log.records:
        fields = [asdict(decode_attachment(item)) for item in record.attachments]
        names = "licences", "incident_settings", "incident_action"
        attachments = tuple(
            encode_old_attachment(
                1, **{name: item[name] for name in names if item[name] is not None}
            )
            for item in fields
        )
        converted.append_record(replace(record, attachments=attachments))
    return converted


def list_acted_on(log, directory, is_imported):
    """Return the start offset, kind and state of each incident that has an action."""
    if is_imported:
        reader = build_index(convert_to_release_0_2_0(log), directory, migration=MIGRATION)
    else:
        reader = build_index(log, directory)
    return [
        (item["start_frame"] - FIRST_FRAME, item["hop_channel_count"] > 0, item["state"])
        for item in list_incidents(reader)
        if item["actions"]
    ]


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize("has_earlier_hop", [False, True])
@pytest.mark.parametrize("hop_offset", [60, 70, None])
def test_id_whose_first_hop_was_a_carrier_follows_its_later_hops(
    tmp_path, hop_offset, has_earlier_hop, is_imported
):
    """Two carriers end a frame after their outages. The hold time is 20 frames."""
    log = create_hopping_log()
    for offset in range(13, 80):
        channels = [60] * (26 <= offset <= 41) + [58] * (46 <= offset <= 56)
        channels += [30] * (has_earlier_hop and offset == 30) + [40] * (offset == hop_offset)
        add_frames(log, 1, channels, is_outage=25 <= offset <= 40 or 45 <= offset <= 55)
    add_action(log, f"{FIRST_FRAME + 41}-60", "suppress")
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    expected = (hop_offset, True, "suppressed") if hop_offset else (26, False, "new")
    assert list_acted_on(log, tmp_path, is_imported) == [expected]


@pytest.mark.parametrize("has_earlier_hops", [False, True])
def test_imported_state_of_a_hops_own_incident_stays_its_own(tmp_path, has_earlier_hops):
    """Release 0.2.0 kept the incident of a hop that was on the air when an outage began."""
    log = create_hopping_log()
    add_frames(log, 1 if has_earlier_hops else 30)
    start_frame = log.end_frame
    add_frames(log, 1, [40])
    add_frames(log, 8, is_outage=True)
    add_frames(log, 1, recovered=list(log.awaited))
    for channel in 44, 46, 48:
        add_frames(log, 1, [channel])
    add_frames(log, 10)
    add_action(log, f"{start_frame}-40", "suppress")
    add_frames(log, 10)
    expected = start_frame - FIRST_FRAME, False, "suppressed"
    assert list_acted_on(log, tmp_path, is_imported=True) == [expected]


def create_log_with_a_carrier_as_first_hop(grouping_version):
    log = RecoveringLog()
    log.append(attachments=[encode_attachment(licences=[], grouping_version=grouping_version)])
    for index in range(12):
        add_frames(log, 1, [2 * index])
    for offset in range(13, 80):
        channels = [60] * (26 <= offset <= 41) + [40] * (offset == 60)
        add_frames(log, 1, channels, is_outage=25 <= offset <= 40)
    return log


def test_ids_of_a_hopper_and_of_its_first_alert_each_keep_their_incident(tmp_path):
    log = create_log_with_a_carrier_as_first_hop(GROUPING_VERSION)
    hopper = list_incidents(build_index(log, tmp_path))[-1]
    assert (hopper["first_channel"], hopper["last_channel"]) == (40, 60)
    add_action(log, hopper["id"], "suppress")
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 10)
    reader = build_index(log, tmp_path)
    (alert,) = [item for item in list_alerts(reader) if item["first_channel"] == 60]
    found = [find_incident(reader, item["id"], log.end_frame) for item in (hopper, alert)]
    assert [(item.first_channel, item.state) for item in found] == [(40, "suppressed"), (60, "new")]


def test_action_on_a_hopping_id_that_another_gateway_issued_reaches_the_hopper(tmp_path):
    log = create_log_with_a_carrier_as_first_hop(GROUPING_VERSION)
    add_action(log, f"{FIRST_FRAME + 61}-5000040", "suppress")
    assert list_acted_on(log, tmp_path, is_imported=False) == [(42, True, "suppressed")]


@pytest.mark.parametrize("grouping_version", [2, 3])
def test_index_is_rebuilt_if_an_earlier_release_has_issued_other_ids(tmp_path, grouping_version):
    reader = build_index(create_log_with_a_carrier_as_first_hop(grouping_version), tmp_path)
    with open_writer(tmp_path) as database:
        load_position(reader, database)
        old_head = astuple(read_head(database))[:5]
        database.execute("UPDATE incident_head SET data = ?", (encode_blob(old_head),))
        with pytest.raises(CorruptIndexError) if grouping_version == 3 else nullcontext():
            load_position(reader, database)
