"""A suppression ends as ordered, or at the next action of the incident that has it now."""

import pytest

from spectrum_watch import api
from spectrum_watch.gateway.history.database import decode_blob, encode_blob, open_writer
from spectrum_watch.gateway.history.incidents.tracker import read_head
from tests.gateway.test_history import build_index
from tests.gateway.test_incident_rules import add_action, add_frames
from tests.gateway.test_recovery_order import FIRST_FRAME, RecoveringLog, list_incidents

DURATION_S = 7 * 86_400
EARLIER_ID, LATER_ID = f"{FIRST_FRAME + 1}-10", f"{FIRST_FRAME + 141}-10"


def create_log():
    """Channel 10 is on before an outage, in its first half, and after it. Both get an action."""
    log = RecoveringLog()
    add_frames(log, 5, [10])
    add_frames(log, 5)
    add_frames(log, 60, [10], is_outage=True)
    add_frames(log, 60, is_outage=True)
    add_frames(log, 10)
    add_frames(log, 5, [10])
    add_action(log, LATER_ID, "suppress", [10], duration_s=DURATION_S)
    add_action(log, EARLIER_ID, "acknowledge", [10])
    return log


def recover_frames(log, count):
    for _ in range(count // 60):
        add_frames(log, 1, recovered=list(log.awaited)[:60])
    add_frames(log, 100)


def summarize_incidents(reader):
    return [
        (item["first_channel"], item["last_channel"], item["state"], item["suppressed_until"])
        for item in list_incidents(reader)
    ]


@pytest.mark.parametrize("later_channels", [[], [10], [10, 11]], ids=str)
def test_temporary_merge_does_not_end_a_suppression(tmp_path, later_channels):
    """An emission during the merge is suppressed afterwards, and loses its further channel."""
    log = create_log()
    add_frames(log, 1100)
    recover_frames(log, 60)
    assert summarize_incidents(build_index(log, tmp_path)) == [(10, 10, "acknowledged", None)]
    add_frames(log, 3, later_channels[:1])
    add_frames(log, 1)
    add_frames(log, 3, later_channels)
    add_frames(log, 1100)
    recover_frames(log, 60)
    end_time = log.configuration.band.format_time(FIRST_FRAME + 146 + 10 * DURATION_S)
    suppressed = 10, 10, "suppressed", end_time
    expected = [(10, 10, "acknowledged", None), suppressed, suppressed, (11, 11, "new", None)]
    assert summarize_incidents(build_index(log, tmp_path)) == expected[: 2 + len(later_channels)]


def test_index_of_release_1_0_0_regains_durations_and_suppressions(tmp_path):
    log = create_log()
    recover_frames(log, 120)
    expected = list_incidents(build_index(log, tmp_path))
    assert expected[1]["actions"][0]["duration_s"] == DURATION_S
    with open_writer(tmp_path) as database, database:
        query = "SELECT data FROM incident_actions WHERE end_frame IS NOT NULL"
        action = decode_blob(*database.execute(query).fetchone(), api.SavedIncidentAction)
        fields = {name: getattr(action, name) for name in action.__struct_fields__[:5]}
        statement = "UPDATE incident_actions SET data = ?, end_frame = frame + 1 WHERE end_frame"
        database.execute(statement, (encode_blob(fields),))
        head = read_head(database)
        old_head = [head.block, head.rerun, head.has_held_parts, head.is_importing]
        database.execute("UPDATE incident_head SET data = ?", (encode_blob(old_head),))
    add_frames(log, 1)
    assert list_incidents(build_index(log, tmp_path)) == expected
