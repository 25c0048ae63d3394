import msgspec
import pytest

from spectrum_watch.migrations.unlisted_frames import LastMapSearch, MigratingCoordinator
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, Status
from spectrum_watch.replication import proposer
from tests.coordinator import scripted_fleet
from tests.coordinator.test_backfill import HOLDERS, SEGMENT_RECORD_COUNT
from tests.peers import COORDINATOR


def encode_format_1(record):
    fields = msgspec.structs.astuple(record)
    return msgspec.msgpack.encode(fields[: MapRecord.__struct_fields__.index("unrecovered")])


@pytest.mark.parametrize("last_map_frame", [-1, 0, 137, 298])
def test_search_lists_the_frames_after_the_last_map(last_map_frame):
    """Holder 0 declines every read, and the others' replies arrive twice."""
    has_map = {key for key in (0, 130, 137, 298) if key <= last_map_frame}.__contains__
    statuses = [Status.OK if has_map(frame) else Status.INSUFFICIENT for frame in range(300)]
    records = [MapRecord(frame, 1, status, (), ()) for frame, status in enumerate(statuses)]
    search, now = LastMapSearch(records[-1], 0, HOLDERS), 0
    while request := search.scan.create_read(HOLDERS, now := now + 1):
        holder, read = request
        start = read.frame - read.frame % SEGMENT_RECORD_COUNT
        items = records[start : start + SEGMENT_RECORD_COUNT] if holder.number else []
        for _ in range(2):
            search.handle_segment(holder, Segment(0, b"", list(map(encode_format_1, items))), now)
    assert search.convert_record().unrecovered == ((last_map_frame + 1, 300),)


@pytest.mark.parametrize("outage_s", [0, 12])
def test_every_frame_of_a_format_1_log_gets_one_map(monkeypatch, outage_s):
    monkeypatch.setattr(scripted_fleet, "Coordinator", MigratingCoordinator)
    with monkeypatch.context() as patch:
        patch.setattr(proposer, "encode_record", encode_format_1)
        cluster = scripted_fleet.ScriptedCluster()
        cluster.run_for(2)
        cluster.set_connected(range(10) if outage_s else range(40))
        cluster.run_for(outage_s)
        coordinator = cluster.world.processes[COORDINATOR]
        coordinator.stop()
    records = cluster.observer.records
    assert (records[-1].status is Status.INSUFFICIENT) == bool(outage_s)
    cluster.set_connected(range(40))
    coordinator.start()
    cluster.run_for(20)
    maps = [item for record in records for item in (record, *record.recovered)]
    frames = sorted(item.frame for item in maps if item.status is Status.OK)
    assert frames == list(range(records[0].frame, records[-1].end_frame))
    assert frames[-1] > cluster.current_frame - 10
