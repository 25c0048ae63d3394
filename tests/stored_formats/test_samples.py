"""Every release reads the committed samples of the stored formats, whole."""

import json
import shutil
from bisect import bisect_right
from contextlib import closing
from functools import reduce
from itertools import accumulate
from pathlib import Path

import pytest

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.gateway.history import (
    alerts,
    changes,
    emissions,
    incidents,
    indexer,
    licences,
    occupancy,
    receivers,
    waterfall,
)
from spectrum_watch.gateway.history.database import open_writer
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.migrations.gateway_index import MIGRATION
from spectrum_watch.migrations.receiver_data import migrate_receiver_data
from spectrum_watch.protocol.fusion import Answer
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Status, decode_record, extend_hash
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.receiver.state_file import StateFile
from spectrum_watch.recovery.query import Query
from spectrum_watch.replication.blocks import decode_block
from tests.live_cluster import run_command
from tests.peers import AGGREGATOR, RECEIVER
from tests.receiver.driver import create_request

SAMPLES = sorted(Path(__file__).parent.glob("version-*"))
since_version_4 = pytest.mark.parametrize(
    "cluster", SAMPLES[4:], ids=lambda path: path.name, indirect=True
)


@pytest.fixture(params=SAMPLES, ids=lambda path: path.name)
def cluster(request, tmp_path):
    return Cluster.load(shutil.copytree(request.param, tmp_path / "cluster"))


@pytest.fixture
def expected(cluster):
    return json.loads((cluster.directory / "expected.json").read_text())


def read_log(cluster, number=0):
    """Return a holder's records, having checked that some come from a block."""
    position = genesis = get_genesis(cluster.configuration)
    path = cluster.get_data_directory(NodeId(Role.HOLDER, number)) / DATABASE_NAME
    records = []
    with closing(SqliteStore(path, genesis)) as store:
        state, window = store.load()
        while position.frame < state.start.frame:
            block = store.read_block(position.frame)
            records += decode_block(block)
            position = block.end
    assert records
    records += window.records
    assert reduce(extend_hash, records, genesis.hash) == state.end.hash
    return records


def check_log(cluster, records, expected):
    records = [item for item in records if decode_record(item).frame < expected["to_frame"]]
    final_hash = reduce(extend_hash, records, get_genesis(cluster.configuration).hash)
    assert final_hash.hex() == expected["final_hash"]
    maps = [item for item in map(decode_record, records) if item.frame >= expected["from_frame"]]
    assert [(item.frame, item.status, item.channels) for item in maps] == [
        (frame, Status.OK, (5, 100) if frame % 200 < 20 else (5,))
        for frame in range(expected["from_frame"], expected["to_frame"])
    ]


def test_holder_database(cluster, expected):
    check_log(cluster, read_log(cluster), expected)


@since_version_4
def test_records_keep_the_state_of_recovery(cluster, expected):
    records = list(map(decode_record, read_log(cluster)))
    dropouts = tuple((frame, frame + 1) for frame in expected["dropout_frames"])
    assert {item.unrecovered_page for item in records} == {(), dropouts[31:]}
    # The record that closes the last open frame has no `closed`.
    assert {bounds for item in records for bounds in item.closed} >= set(dropouts[:31])
    assert records[-1].discarded == ((8, 8),)


def test_backup(cluster, expected):
    run_command("restore", cluster.directory, cluster.directory / "maps.backup", "--holder", 1)
    check_log(cluster, read_log(cluster, 1), expected)


def test_evidence_bundle(cluster, expected):
    summary = verify_bundle(cluster.directory / "sample.evidence.jsonl").summary
    assert summary.final_hash == expected["final_hash"]


def test_converted_line_endings_are_named(cluster):
    path = cluster.directory / "sample.evidence.jsonl"
    path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    with pytest.raises(InputError, match="converted to CRLF"):
        verify_bundle(path)


@pytest.mark.parametrize("sample", SAMPLES[1:], ids=lambda path: path.name)
def test_incident_bundle_is_authentic(sample):
    path = sample / "incident.evidence.jsonl"
    output = run_command("verify", path, "--authority", sample / "authority.crt").stdout
    assert "It is authentic" in output
    assert "Strongest receivers" in output


def read_receiver_files(cluster, node):
    migrate_receiver_data(cluster.configuration, node.number, cluster.get_data_directory(node))
    return {path.name: path.read_bytes() for path in cluster.get_data_directory(node).iterdir()}


@since_version_4
def test_receiver_state(cluster, expected):
    node = NodeId(Role.RECEIVER, 1)
    owner = f"{node} of cluster {cluster.configuration.cluster_id}"
    state = StateFile(read_receiver_files(cluster, node), owner, "another boot")
    runs = state.read_runs()
    frames = [frame for run in runs for frame in range(run.first_frame, run.end_frame)]
    assert frames == expected["unconfirmed_frames"]
    assert state.saved_end_frame >= expected["to_frame"]


def test_receiver_matrix_and_measurement_log(cluster, expected):
    receiver = Receiver(cluster.configuration, 0, read_receiver_files(cluster, RECEIVER), float)
    assert receiver.ingest.describe_setup().matrix_digest.hex() == expected["matrix_sha256"]
    frame = expected["to_frame"] - 1
    receiver.handle_connect(AGGREGATOR, 0)
    receiver.handle_message(
        AGGREGATOR, create_request([frame], clock_frame=frame + 1, query=Query((5, 6))), 0
    )
    receiver.advance(0)
    (answer,) = (message for _, message in receiver.outbox if type(message) is Answer)
    active_code, idle_code = answer.payloads[frame][:2]
    assert active_code > 150 > idle_code


def test_gateway_index_is_rebuilt_from_the_log(cluster, expected, tmp_path):
    configuration, records = cluster.configuration, read_log(cluster)
    hashes = list(accumulate(records, extend_hash, initial=get_genesis(configuration).hash))
    starts = [decode_record(item).frame for item in records]
    end_frame = decode_record(records[-1]).end_frame
    frames = range(configuration.first_frame, expected["to_frame"])
    channels = range(configuration.band.channel_count)

    def read_segment(frame, _):
        index = bisect_right(starts, frame) - 1
        return Segment(0, hashes[index], records[index:])

    def run_queries(directory):
        reader = LogReader(configuration, directory, read_segment, lambda: end_frame)
        with open_writer(directory) as database:
            position = indexer.load_position(reader, database)
            while position.end_frame < end_frame:
                position = indexer.index_batch(reader, database, position, end_frame, MIGRATION)
        if incident_id := expected.get("incident_id"):
            incident = incidents.find_incident(reader, incident_id, end_frame)
            assert incident.state == "acknowledged"
            assert [action.note for action in incident.actions] == ["sample"]
        return [
            changes.read_changes(reader, frames.stop, all_kinds=True),
            licences.read_licences(reader, frames.stop, licences.LicenceQuery()),
            alerts.read_alerts(reader, frames, None, 1000),
            emissions.read_emissions(reader, frames, channels, 1, None, 1000),
            occupancy.read_occupancy(reader, frames, channels, 15),
            receivers.read_receiver_history(reader, 9, frames, 1000),
            waterfall.read_waterfall(reader, frames, channels, 100, 100, end_frame),
        ]

    answers = run_queries(tmp_path)
    assert len(json.loads(answers[0])["changes"]) == expected.get("change_count", 2)
    assert json.loads(answers[2])["alerts"]
