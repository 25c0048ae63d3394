"""Signed settings, and a truncated log's database, backup and archive, all of version 8.

    python -m tests.stored_formats.test_administered_cluster DIRECTORY

records such a sample from a real cluster, without its keys. Never regenerate the committed one.
"""

import json
import shutil
import sqlite3
import sys
import tempfile
import time
from bisect import bisect_right
from contextlib import closing, nullcontext
from itertools import accumulate
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from spectrum_watch.api import IncidentPage
from spectrum_watch.cli import evidence
from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.client.radio import Radio
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.gateway.credentials import TokenRegistry
from spectrum_watch.gateway.history import incidents
from spectrum_watch.gateway.logged_settings import merge_logged_settings
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import decode_frames, decode_record, extend_hash
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.settings import FILE_NAME, SERVERS, Trust
from spectrum_watch.replication.archive import Archive, read_segments
from spectrum_watch.replication.blocks import decode_block
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.transport.settings import SettingStore
from spectrum_watch.transport.tls import is_revoked
from tests.gateway.test_snapshots import update_index
from tests.live_cluster import run_command, start_command, stop_command
from tests.peers import BAND, create_tiny_cluster, generate_matrix
from tests.stored_formats.create_sample import LICENCES, send_during_command, send_frames

SAMPLE = Path(__file__).with_name("administered-cluster")
REVOKED, KEPT = NodeId(Role.RECEIVER, 9), NodeId(Role.RECEIVER, 8)


@pytest.fixture
def cluster(tmp_path):
    return Cluster.load(shutil.copytree(SAMPLE, tmp_path / "cluster"))


@pytest.fixture
def expected():
    return json.loads((SAMPLE / "expected.json").read_text())


@pytest.fixture
def settings(cluster):
    return SettingStore(cluster, NodeId(Role.GATEWAY, 0))


def test_tokens_keep_their_roles_and_revocations(cluster, settings, expected):
    entries = map(TokenRegistry(cluster, settings).find_entry, expected["tokens"])
    assert [(item.name, item.role, item.is_valid(expected["unix_time"])) for item in entries] == [
        ("officer", "officer", True),
        ("admin", "admin", False),
    ]


@pytest.mark.parametrize("node", [REVOKED, KEPT], ids=str)
def test_only_the_revoked_certificate_is_refused(settings, node):
    certificate = x509.load_pem_x509_certificate((SAMPLE / f"{node}.crt").read_bytes())
    assert is_revoked(certificate, str(node), settings.trust) == (node == REVOKED)


def test_server_lists_add_an_aggregator_to_the_initial_configuration(cluster, settings):
    updated = settings.get_value(SERVERS, ServerLists).update_configuration(cluster.configuration)
    assert len(updated.aggregators) == len(cluster.configuration.aggregators) + 1


@pytest.mark.parametrize("is_restored", [False, True], ids=["database", "backup"])
def test_truncated_log_keeps_actions_and_settings(cluster, settings, expected, is_restored):
    if is_restored:
        run_command("restore", cluster.directory, SAMPLE / "maps.backup", "--holder", 1)
    directory = cluster.get_data_directory(NodeId(Role.HOLDER, int(is_restored)))
    genesis, records = get_genesis(cluster.configuration), []
    with closing(SqliteStore(directory / DATABASE_NAME, genesis)) as store:
        state, window = store.load()
        position = state.first
        while position.frame < state.start.frame:
            block = store.read_block(position.frame)
            records += decode_block(block)
            position = block.end
    records += window.records
    assert state.first.frame > expected["action_frame"]
    hashes = list(accumulate(records, extend_hash, initial=state.first.hash))
    assert bytes.fromhex(expected["final_hash"]) in hashes
    starts, end_frame = [decode_frames(item).start for item in records], state.end.frame

    def read_segment(frame, _):
        index = bisect_right(starts, frame) - 1
        assert index >= 0
        return Segment(0, hashes[index], records[index:])

    arguments = cluster.configuration, cluster.directory, read_segment, lambda: end_frame
    reader = update_index(LogReader(*arguments, get_cut=lambda: state.cut))
    incident = incidents.find_incident(reader, expected["incident_id"], end_frame)
    assert (incident.state, incident.actions[0].note) == ("acknowledged", "sample")
    assert merge_logged_settings(reader, end_frame, cluster) == list(settings.in_force)


def test_backup_of_an_empty_log_restores_its_holders_settings(cluster, settings):
    (cluster.directory / FILE_NAME).unlink()
    run_command("restore", cluster.directory, SAMPLE / "with-settings.backup", "--holder", 1)
    assert SettingStore(cluster, NodeId(Role.HOLDER, 1)).settings == settings.settings


def test_archive_has_the_removed_maps(cluster, expected):
    archive = Archive(cluster.directory / "archive", get_genesis(cluster.configuration).hash)
    frames = range(expected["action_frame"], expected["before_frame"])
    segments = read_segments(archive.read_segment, frames)
    maps = [decode_record(data) for segment in segments for data in segment.records]
    assert [(item.frame, item.channels) for item in maps if item.frame in frames] == [
        (frame, (5, 100) if frame % 200 < 20 else (5,)) for frame in frames
    ]


def test_bundle_after_the_cut_is_authentic(expected):
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "tls" / "authority.crt"
    assert verify_bundle(path).summary.final_hash == expected["final_hash"]
    assert "It is authentic" in run_command("verify", path, "--authority", authority_path).stdout


def test_verdict_names_a_signer_that_is_revoked(capsys):
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "tls" / "authority.crt"
    trust = Trust({"gateway-0": 2**40, "gateway-1": 1, "receiver-0": 2**40})
    with pytest.raises(InputError, match="gateway-0 signed it with a revoked key"):
        report_bundle(path, authority_path, None, True, trust=trust)
    report_bundle(path, authority_path, None, True, trust=trust, allow_revoked=True)
    assert json.loads(capsys.readouterr().out)["revoked_signers"] == ["gateway-0"]


@pytest.mark.parametrize("is_compared", [False, True])
def test_revoked_holders_signatures_need_the_services_confirmation(monkeypatch, is_compared):
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "tls" / "authority.crt"
    monkeypatch.setattr(evidence, "_compare_with_service", lambda *_: is_compared)
    trust = Trust({f"holder-{number}": 2**40 for number in range(5)})
    with nullcontext() if is_compared else pytest.raises(InputError, match="with a revoked key"):
        report_bundle(path, authority_path, object(), False, trust=trust)


def record_history(cluster, subscriber, radios, target):
    directory, frame = cluster.directory, BAND.get_frame(time.time())

    def send_more(frame_count):
        nonlocal frame
        send_frames(radios, range(frame, frame := frame + frame_count))

    def send_during(*arguments):
        nonlocal frame
        frame = send_during_command(radios, frame, *arguments, "-C", directory)

    (directory / "licences.csv").write_text(LICENCES)
    send_during("licences", "load", directory / "licences.csv")
    send_more(400)
    incident_id = subscriber.get_object("/v1/incidents", IncidentPage).incidents[0].id
    send_during("incidents", "acknowledge", incident_id, "--note", "sample")
    expected = {"incident_id": incident_id, "action_frame": frame, "unix_time": time.time()}
    send_during("revoke", REVOKED, "--reason", "sample")
    send_during("servers", "add", "aggregator", "--host", "127.0.0.1")
    send_more(3500)
    send_during("quiet-level", "learn")  # Holders keep the last record with a table of levels.
    send_more(400)
    expected["before_frame"] = before_frame = frame - 200
    send_during("truncate", "--before-frame", before_frame, "--archive", target / "archive")
    send_more(1200)
    interval = "--from", f"frame:{before_frame}", "--to", f"frame:{before_frame + 10}"
    send_during("export", target / "sample.evidence.jsonl", *interval)
    expected["final_hash"] = subscriber.get_maps(before_frame, before_frame + 10)[-1].hash
    options = "-C", directory
    expected["tokens"] = [
        run_command("token", "create", role, "--role", role, *options).stdout.strip()
        for role in ("officer", "admin")
    ]
    run_command("token", "revoke", "admin", *options)
    run_command("backup", directory, target / "maps.backup")
    return expected


def create_sample(directory, target):
    cluster = create_tiny_cluster(directory, tls=True, link_timeout_ms=2000)
    (target / "tls").mkdir(parents=True)
    shutil.copy(directory / "cluster.toml", target)
    shutil.copy(cluster.authority_path, target / "tls")
    for node in REVOKED, KEPT:
        certificate = x509.load_pem_x509_certificate(
            cluster.get_certificate_path(node).read_bytes()
        )
        (target / f"{node}.crt").write_bytes(certificate.public_bytes(Encoding.PEM))
    supervisor = start_command("up", directory)
    try:
        with connect_subscriber(cluster, 60) as subscriber:
            radios = {
                number: Radio(cluster, number, generate_matrix(number)) for number in range(9)
            }
            for radio in radios.values():
                radio.wait_until_ready(120)
            expected = record_history(cluster, subscriber, radios, target)
    finally:
        stop_command(supervisor)
    (target / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")
    (target / "archive" / ".lock").unlink()
    shutil.copy(directory / FILE_NAME, target)
    path = Path("data", "holder-0", DATABASE_NAME)
    with closing(sqlite3.connect(directory / path)) as database:
        database.execute("VACUUM")  # Closing also merges the write-ahead log.
    (target / path).parent.mkdir(parents=True)
    shutil.copy(directory / path, target / path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        create_sample(Path(temporary), Path(sys.argv[1]).resolve())
