"""An archive and a snapshot of version 8. Neither can be derived again from a truncated log.

`truncated-log/` is the archive of a whole log with one cut. `create_sample` wrote it. Once that
version is released, a failure here needs a migration of snapshots, not a new sample.
"""

import json
from pathlib import Path

from spectrum_watch import api
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.occupancy import read_occupancy
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.replication.archive import Archive, read_segments
from tests.gateway.test_incident_rules import add_frames
from tests.gateway.test_recovery_order import FIRST_FRAME, RecoveringLog, list_incidents
from tests.gateway.test_snapshots import create_truncated_reader, truncate_log, update_index

SAMPLE = Path(__file__).with_name("truncated-log")
CUT_FRAME = FIRST_FRAME + 2000


def create_sample(work_directory):
    log = RecoveringLog()
    add_frames(log, 50, [5])
    add_frames(log, 10, [9], is_outage=True)
    add_frames(log, 1, [9], recovered=list(log.awaited))
    action = f"{FIRST_FRAME + 1}-5", api.IncidentAction("acknowledge", "visited")
    add_frames(log, 1, [9], attachments=[encode_attachment(incident_action=action)])
    add_frames(log, 2100, [9])
    truncate_log(log, create_truncated_reader(log, work_directory), CUT_FRAME)
    SAMPLE.mkdir()
    list(Archive(SAMPLE, log.hashes[0]).add_segments([log.get_segment(0, len(log.records))]))
    (SAMPLE / ".lock").unlink()


def test_new_gateway_starts_from_the_stored_snapshot(tmp_path):
    log = RecoveringLog()
    archive = Archive(SAMPLE, log.hashes[0])
    frames = range(FIRST_FRAME, archive.find_end_frame(FIRST_FRAME))
    segments = read_segments(archive.read_segment, frames)
    log.encoded = [data for segment in segments for data in segment.records]
    log.records, log.end_frame = list(map(decode_record, log.encoded)), frames.stop
    log.read_segment = archive.read_segment
    reader = update_index(create_truncated_reader(log, tmp_path))
    assert reader.get_cut().start_frame > FIRST_FRAME + 1000
    burst, carrier = list_incidents(reader)
    assert (burst["state"], burst["actions"][0]["note"]) == ("acknowledged", "visited")
    assert (carrier["active_frame_count"], carrier["recovered"]) == (2112, True)
    report = read_occupancy(reader, range(CUT_FRAME, CUT_FRAME + 100), range(9, 10), 1)
    assert json.loads(report)["observation"]["frame_counts"]["ok"] == 100
