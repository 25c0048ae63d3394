"""A bundle withholds the administrative changes in its records, and stays signed by the holders."""

import json
from base64 import b64decode

import msgspec
import pytest
from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.formats import evidence
from spectrum_watch.formats.log_range import Entry
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.follower import REDACTION_TIMEOUT_S
from spectrum_watch.gateway.history.changes import encode_attachment, is_public
from spectrum_watch.protocol.cuts import SnapshotPart, encode_truncation_item
from spectrum_watch.protocol.reads import HolderStatus, RedactionReply
from spectrum_watch.protocol.records import decode_record, encode_record, extend_hash
from spectrum_watch.protocol.redactions import RedactionSignature
from spectrum_watch.signatures import Signer
from tests.gateway.test_follower import HOLDERS, connect_follower, create_log, take_messages
from tests.live_cluster import LiveCluster, run_command, wait_until

NOTE = "the informant lives next door"


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    with LiveCluster(tmp_path_factory.mktemp("redaction") / "cluster") as live:
        yield live


@pytest.fixture(scope="module")
def bundle_path(live):
    """The bundle of an incident that lasts from before a note and a new token until after them."""
    subscriber, cluster_option = live.subscriber, ("-C", live.directory)
    licence_path = live.directory / "licences.csv"
    licence_path.write_text("id,low (MHz),high (MHz)\nL1,0,1\n")
    run_command("licences", "load", licence_path, *cluster_option)

    def list_carriers():
        page = subscriber.get_object("/v1/incidents", api.IncidentPage, {"min_duration_s": 5})
        return [item for item in page.incidents if not item.hop_channel_count]

    incident = max(wait_until(list_carriers), key=lambda item: item.active_frame_count)
    run_command("incidents", "suppress", incident.id, "--note", NOTE, *cluster_option)
    run_command("token", "create", "alice", "--role", "officer", *cluster_option)
    frame, incident_path = subscriber.get_end_frame(), f"/v1/incidents/{incident.id}"
    wait_until(lambda: subscriber.get_object(incident_path, api.Incident).end_frame > frame)
    path = live.directory / "incident.evidence.jsonl"
    run_command("export", path, "--incident", incident.id, *cluster_option)
    return path


def read_lines(path):
    return list(map(json.loads, path.read_bytes().splitlines()))


def test_bundle_has_no_action_and_no_private_attachment(bundle_path):
    manifest, *lines, _ = read_lines(bundle_path)
    assert NOTE.encode() not in bundle_path.read_bytes()
    assert not manifest["incident"].keys() & {"actions", "state", "suppressed_until"}
    records = [decode_record(b64decode(line["record"])) for line in lines]
    assert all(is_public(data) for record in records for data in record.attachments)
    assert sum("redaction" in line for line in lines) >= 2


def test_bundle_is_authentic_offline_and_has_the_hashes_of_the_service(live, bundle_path):
    output = run_command("verify", bundle_path, "--authority", live.cluster.authority_path).stdout
    assert "a majority of the holders signed every record" in output
    assert "administrative changes are withheld" in output
    assert "same hash" in run_command("verify", bundle_path, "-C", live.directory).stdout
    _, *lines, _ = read_lines(bundle_path)
    for line in (item for item in lines if "redaction" in item):
        (saved,) = live.subscriber.get_maps(line["frame"], line["frame"] + 1)
        assert saved.hash == line["hash"]


def forge_bundle(live, path, edited_offset, signature_count, monkeypatch):
    """Edit the map that far from the note's record, and sign the file with a gateway's key."""
    manifest = evidence.verify_bundle(path).manifest
    manifest.incident, manifest.licences, manifest.description = None, [], []
    decode = msgspec.json.Decoder(evidence.RecordLine).decode
    lines = list(map(decode, path.read_bytes().splitlines()[1:-1]))
    note_index = min(index for index, line in enumerate(lines) if index and line.redaction)
    entries, signatures, record_hash = [], {}, bytes.fromhex(manifest.previous_hash)
    for index, line in enumerate(lines):
        record, data, previous_hash = decode_record(line.record), line.record, record_hash
        if edited_offset is not None and index == note_index + edited_offset:
            record = replace(record, channels=(1,), score_tenths=(999,), supporter_counts=(9,))
            data = encode_record(record)
        record_hash = bytes.fromhex(line.hash) if line.redaction else extend_hash(record_hash, data)
        if line.redaction:
            signatures[record.frame] = line.redaction[:signature_count]
        entries.append(Entry(record, data, previous_hash, record_hash))
    manifest.sections = manifest.sections[:1]
    signer = Signer(live.cluster.get_certificate_path(NodeId(Role.GATEWAY, 0)))
    with monkeypatch.context() as patch:
        select_entries = evidence.select_entries
        patch.setattr(evidence, "iterate_entries", lambda _, *span: select_entries(entries, *span))
        chunks = evidence.generate_bundle(
            manifest, lambda *_: [], signer, lambda entry: signatures.get(entry.record.frame)
        )
        (forged_path := path.with_name("forged.evidence.jsonl")).write_bytes(b"".join(chunks))
    return forged_path


@pytest.mark.parametrize(
    ("edited_offset", "signature_count", "cause"),
    [
        (0, 3, "does not match the data"),
        (-1, 3, "does not match the data|not those that were signed"),
        (1, 3, "does not match the data|not those that were signed"),
        (None, 2, "only 2 of 5 holders signed the redaction"),
        (0, 0, "not proven authentic"),
    ],
)
def test_gateway_key_forges_no_map_at_a_redaction(
    live, bundle_path, monkeypatch, edited_offset, signature_count, cause
):
    path = forge_bundle(live, bundle_path, edited_offset, signature_count, monkeypatch)
    with pytest.raises(InputError, match=cause):
        report_bundle(path, live.cluster.authority_path, None, as_json=False)


@pytest.mark.parametrize("edited_offset", [None, -1, 0])
def test_service_vouches_for_an_unsigned_redaction(live, bundle_path, monkeypatch, edited_offset):
    path = forge_bundle(live, bundle_path, edited_offset, 0, monkeypatch)
    if edited_offset is None:
        report_bundle(path, None, live.subscriber, as_json=False)
    else:
        with pytest.raises(InputError, match="differ from the service's"):
            report_bundle(path, None, live.subscriber, as_json=False)


def test_only_the_webhook_position_and_the_sites_are_public():
    assert is_public(encode_attachment(delivered_incident_id="1-0"))
    assert is_public(encode_attachment(site_seed=[]))
    assert not is_public(encode_attachment(licences=[]))
    assert not is_public(encode_attachment(site_seed=[], author="alice"))
    assert not is_public(encode_truncation_item(SnapshotPart(b"", 0, b"notes")))


@pytest.mark.parametrize("upgraded_count", [1, 2])
def test_follower_asks_only_upgraded_holders_and_needs_a_majority(upgraded_count):
    log = create_log(3)
    follower, signature = connect_follower(log), RedactionSignature(0, b"", b"")
    for holder in HOLDERS:
        is_upgraded = holder.number < upgraded_count
        status = HolderStatus(False, log.end_frame, 0, 0, None, {}, signs_redactions=is_upgraded)
        follower.handle_message(holder, status, 0)
    request_id = follower.request_redaction(log.hashes[0], log.encoded[0], 0)
    assert [peer for peer, _ in take_messages(follower, 0)] == HOLDERS[:upgraded_count]
    follower.handle_disconnect(HOLDERS[0], 1)
    follower.handle_connect(HOLDERS[0], 1)
    follower.handle_message(HOLDERS[0], replace(status, signs_redactions=True), 1)
    assert [peer for peer, _ in take_messages(follower, 1)] == HOLDERS[:1]
    for holder in HOLDERS[:1] + HOLDERS[:upgraded_count]:
        follower.handle_message(holder, RedactionReply(request_id, signature), 2)
    take_messages(follower, REDACTION_TIMEOUT_S)
    ((_, result),) = follower.results
    assert result == [signature] * 2 if upgraded_count == 2 else type(result) is UnavailableError
