"""A cut inside the records of an earlier release keeps the alerts and ids that it issued."""

import pytest

from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.migrations.gateway_index import MIGRATION
from tests.gateway.test_history import build_index
from tests.gateway.test_recovery_order import list_incidents
from tests.gateway.test_snapshots import (
    collect_answers,
    create_truncated_reader,
    truncate_log,
    update_index,
)
from tests.migrations.test_issued_ids import SERVED, append_attachment, load_log

LONGEST_NAMES = sorted(SERVED["logs"], key=lambda name: -len(SERVED["logs"][name]["records"]))[:4]


@pytest.mark.parametrize("name", LONGEST_NAMES)
def test_snapshot_has_what_an_earlier_release_issued(tmp_path, name):
    log, _ = load_log(name)
    frame = log.records[-len(log.records) // 8].frame
    append_attachment(log, encode_attachment())
    reader = create_truncated_reader(log, tmp_path / "first")
    incidents = list_incidents(build_index(log, reader.data_directory, migration=MIGRATION))
    truncate_log(log, reader, frame, MIGRATION)
    installed = update_index(create_truncated_reader(log, tmp_path / "new"))
    assert collect_answers(installed, frame) == collect_answers(reader, frame)
    assert {item["id"] for item in incidents} <= {item["id"] for item in list_incidents(installed)}
