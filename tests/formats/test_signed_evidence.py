"""Checkpoints from simulated holders with real keys, and bundles of their log."""

import hashlib
import time

import msgspec
import pytest
from msgspec.structs import replace

from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats.checkpoints import verify_checkpoint
from spectrum_watch.formats.evidence import create_manifest
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.checkpoints import decode_checkpoint
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import decode_record, encode_record
from spectrum_watch.signatures import Authority, Signer
from tests.formats.bundles import create_bundle
from tests.holder.logs import generate_records
from tests.simulator.cluster import Settings, SimulatedCluster

GATEWAY = NodeId(Role.GATEWAY, 0)


class SigningCluster(SimulatedCluster):
    def __init__(self, directory, restored_records=()):
        super().__init__(0, Settings())
        self.files = Cluster(directory, self.configuration)
        self.genesis = get_genesis(self.configuration)
        issue_certificates(self.files)
        self.holders = self.list_processes(Role.HOLDER)
        for process in self.holders:
            process.create_machine = self._create_signing_holder
            process.clock_step_s = time.time() - process.read_wall_clock()
            log = HolderLog(process.store)
            log.append(map(encode_record, restored_records))
            log.flush()
            process.store.sync()
        self.start_processes()
        self.world.run_for(1.5)

    def _create_signing_holder(self, process):
        signer = self.load_signer(process.node)
        return Holder(
            self.configuration,
            process.node,
            process.store,
            process.read_wall_clock,
            self.world.random,
            signer,
        )

    def load_signer(self, node):
        return Signer(self.files.get_certificate_path(node))

    def read_records(self):
        log = LogWindow(self.genesis)
        while records := self.holders[0].machine.log.read_saved(log.end.frame)[1]:
            log.extend(records)
        return list(map(decode_record, log.records))

    def export_records(self, records, node=GATEWAY):
        """Return a bundle from the log's start to the last checkpoint in `records`."""
        checkpoint = [record.checkpoint for record in records if record.checkpoint][-1]
        frames = range(self.genesis.frame, decode_checkpoint(checkpoint).to_frame)
        segment = Segment(0, self.genesis.hash, list(map(encode_record, records)))
        return create_bundle(
            self.configuration, segment, frames, checkpoint, node and self.load_signer(node)
        )

    def verify_bytes(self, data, allow_unsigned=False):
        path = self.files.directory / "bundle"
        path.write_bytes(data)
        report_bundle(
            path, self.files.authority_path, None, as_json=False, allow_unsigned=allow_unsigned
        )


@pytest.fixture
def cluster(tmp_path):
    return SigningCluster(tmp_path)


def test_every_record_stays_signed_through_rolling_restarts(cluster, capsys):
    for process in cluster.list_processes(Role.HOLDER, Role.COORDINATOR):
        process.stop()
        cluster.world.run_for(0.1)
        process.start()
        cluster.world.run_for(0.5)
    cluster.verify_bytes(cluster.export_records(cluster.read_records()))
    assert "It is authentic" in capsys.readouterr().out


@pytest.mark.parametrize("holder_count", [2, 5])
def test_every_record_stays_signed_through_crashes_of_the_leader_and_holders(cluster, holder_count):
    processes = cluster.holders[:holder_count] + cluster.list_processes(Role.COORDINATOR)
    for _ in range(25):
        for process in processes:
            process.stop(is_power_loss=True)
        for process in processes:
            process.start()
        cluster.world.run_for(cluster.world.random.uniform(0.3, 0.8))
    cluster.verify_bytes(cluster.export_records(cluster.read_records()))


@pytest.mark.parametrize("is_marked_saved", [False, True])
@pytest.mark.parametrize("restart_count", [1, 5])
def test_records_appended_to_one_disk_are_never_signed(cluster, restart_count, is_marked_saved):
    processes = cluster.list_processes(Role.COORDINATOR) + cluster.holders[:restart_count]
    for process in processes:
        process.stop()
    store = cluster.holders[0].store
    log = HolderLog(store)
    forged = generate_records(20, log.window.end.frame)
    log.append(map(encode_record, forged))
    if is_marked_saved:
        log.window.commit(log.window.end)
    log.flush(store.image.state.seal)
    store.sync()
    cluster.holders[0].sync_s = 0  # Its promise arrives first.
    cluster.world.jitter_s = 0
    for process in reversed(processes):
        process.start()
    cluster.world.run_for(1.5)
    records = cluster.read_records()
    if restart_count == 1:
        assert forged[0] not in records and records[-1].frame > forged[-1].frame
    else:  # It cannot be told from a log that two other disks have lost.
        with pytest.raises(InputError, match=f"covers frames \\d+ to {forged[-1].frame}"):
            cluster.verify_bytes(cluster.export_records(records))


def test_gateway_key_cannot_vouch_for_an_edited_map(cluster):
    records = cluster.read_records()
    records[3] = replace(records[3], channels=(17,))
    with pytest.raises(InputError, match="not those that were signed"):
        cluster.verify_bytes(cluster.export_records(records))


@pytest.mark.parametrize("keeps_checkpoints", [True, False])
def test_holders_do_not_sign_an_edited_backup(cluster, tmp_path, keeps_checkpoints):
    records = cluster.read_records()
    genuine_bundle = cluster.export_records(records)
    records[3] = replace(records[3], channels=(17,))
    if not keeps_checkpoints:
        records = [replace(record, checkpoint=b"") for record in records]
    restored = SigningCluster(tmp_path, records)
    restored.verify_bytes(genuine_bundle)
    cause = "not those that were signed" if keeps_checkpoints else "no checkpoint covers"
    with pytest.raises(InputError, match=cause):
        restored.verify_bytes(restored.export_records(restored.read_records()))


def test_only_the_end_of_a_log_without_a_seal_stays_unsigned(cluster, tmp_path):
    """0.2.0 wrote no seal, so its last records cannot be told from edited ones."""
    records = cluster.read_records()
    checkpoint = decode_checkpoint([item.checkpoint for item in records if item.checkpoint][-1])
    upgraded = SigningCluster(tmp_path, records)
    upgraded_records = upgraded.read_records()
    assert upgraded_records[: len(records)] == records
    upgraded.verify_bytes(upgraded.export_records(upgraded_records[: len(records)]))
    unsigned_frames = f"{checkpoint.to_frame} to {records[-1].frame}"
    with pytest.raises(InputError, match=f"no checkpoint covers frames {unsigned_frames}\\b"):
        upgraded.verify_bytes(upgraded.export_records(upgraded_records))


def test_edited_location_fails_with_a_recomputed_checksum(cluster):
    data = cluster.export_records(cluster.read_records())
    *lines, summary = data.replace(b'"latitude":0.0', b'"latitude":1.0', 1).splitlines(
        keepends=True
    )
    checksum = hashlib.sha256(b"".join(lines)).hexdigest()
    summary = msgspec.json.encode(msgspec.json.decode(summary) | {"sha256": checksum})
    with pytest.raises(InputError, match="signature of gateway-0 does not match"):
        cluster.verify_bytes(b"".join([*lines, summary, b"\n"]))


@pytest.mark.parametrize(
    ("node", "cause"), [(None, "has no signature"), (NodeId(Role.HOLDER, 0), "not a gateway")]
)
def test_bundle_needs_a_gateway_signature(cluster, node, cause):
    with pytest.raises(InputError, match=cause):
        cluster.verify_bytes(cluster.export_records(cluster.read_records(), node))


def test_holders_alone_vouch_for_the_records_of_an_archive_without_keys(cluster, capsys):
    records = cluster.read_records()
    cluster.verify_bytes(cluster.export_records(records, None), allow_unsigned=True)
    assert "but no gateway signed the file" in capsys.readouterr().out
    records[3] = replace(records[3], channels=(17,))
    with pytest.raises(InputError, match="not those that were signed"):
        cluster.verify_bytes(cluster.export_records(records, None), allow_unsigned=True)


def test_unsigned_incident_passes_only_on_request_and_is_not_vouched_for(
    cluster, monkeypatch, capsys
):
    monkeypatch.setattr(
        "tests.formats.bundles.create_manifest",
        lambda *arguments: replace(create_manifest(*arguments), description=["unlicensed"]),
    )
    data = cluster.export_records(cluster.read_records(), None)
    with pytest.raises(InputError, match="has no signature"):
        cluster.verify_bytes(data)
    cluster.verify_bytes(data, allow_unsigned=True)
    verdict = capsys.readouterr().out
    assert "NOT verified: the incident" in verdict
    assert "unlicensed" not in verdict and "authentic" not in verdict


def test_holder_whose_clock_is_outside_its_certificate_signs_validly(cluster):
    cluster.holders[0].clock_step_s -= 2 * 86_400
    for process in cluster.holders[3:]:
        process.stop()
    cluster.world.run_for(1)
    cluster.verify_bytes(cluster.export_records(cluster.read_records()))


def test_later_checkpoint_covers_the_frames_of_an_invalid_one(cluster, monkeypatch):
    monkeypatch.setattr(Signer, "sign_text", lambda *_: b"invalid")
    cluster.world.run_for(1)
    monkeypatch.undo()
    cluster.world.run_for(1)
    cluster.verify_bytes(cluster.export_records(cluster.read_records()))


def test_bundle_of_another_authority_fails(cluster, tmp_path):
    other = SigningCluster(tmp_path / "other")
    with pytest.raises(InputError, match="not issued by this authority"):
        cluster.verify_bytes(other.export_records(other.read_records()))


def test_one_holder_counts_once(cluster):
    checkpoint = decode_checkpoint(
        next(filter(None, (r.checkpoint for r in cluster.read_records())))
    )
    repeated = replace(checkpoint, signatures=checkpoint.signatures[:2] * 2)
    with pytest.raises(InputError, match="only 2 of 5 holders"):
        verify_checkpoint(Authority(cluster.files.authority_path), cluster.genesis.hash, repeated)
