"""An incident's bundle, through a real gateway process."""

import json
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from spectrum_watch.api import Licence
from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.gateway import evidence
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.evidence import Author
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.incident_evidence import generate_incident_evidence
from spectrum_watch.protocol.checkpoints import MAX_CHECKPOINT_DISTANCE, Checkpoint, HolderSignature
from spectrum_watch.protocol.records import Status
from tests.gateway import test_licence_areas as areas
from tests.gateway.mock_cluster import BAND, FIRST_FRAME, MockCluster, create_record
from tests.gateway.test_history import build_index
from tests.gateway.test_http import create_client, get_when_available
from tests.gateway.test_incident_rules import add_action, add_frames
from tests.gateway.test_recovery_order import RecoveringLog, list_incidents
from tests.live_cluster import run_command


def test_bundle_has_recovered_maps_and_the_licences_then_in_force(tmp_path):
    def get_time(offset):
        return datetime.fromtimestamp(BAND.get_start_time(FIRST_FRAME + offset), UTC)

    licences = [
        Licence("expired", "A", 109e6, 110e6, valid_until=get_time(-100)),
        Licence("brief", "B", 109e6, 110e6, get_time(7), get_time(9)),
        Licence("adjacent", "C", 110e6, 111e6),
    ]
    path = tmp_path / "incident.evidence.jsonl"
    with MockCluster(tmp_path) as mock:
        mock.log.append(attachments=(encode_attachment(licences=licences),))
        mock.log.append([9])
        mock.log.append(status=Status.INSUFFICIENT, frame_count=10)
        mock.log.append([9])
        for _ in range(500):
            mock.log.append()
        mock.log.append(recovered=(create_record(FIRST_FRAME + 4, [9]),))
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            (incident,) = get_when_available(client, "/v1/incidents")["incidents"]
            assert client.get("/v1/incidents/1-1/evidence").is_client_error
        run_command("export", path, "--incident", incident["id"], "--url", mock.urls[0])
    manifest, summary, *_ = verify_bundle(path)
    assert [item["id"] for item in manifest.licences] == ["brief"]
    assert (len(manifest.sections), summary.record_count) == (2, 4)
    (recovered,) = json.loads(path.read_bytes().splitlines()[-2])["recovered"]
    assert (recovered["frame"], recovered["channels"]) == (FIRST_FRAME + 4, [9])


def test_unsigned_frames_verify_only_on_request_and_against_the_service(tmp_path):
    path = tmp_path / "old.evidence.jsonl"
    with MockCluster(tmp_path) as mock:
        issue_certificates(mock.cluster)
        for _ in range(MAX_CHECKPOINT_DISTANCE + 20):
            mock.log.append([9])
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            get_when_available(client, "/v1/occupancy")
        run_command(
            "export", path, "--from", "frame:0", "--to", f"frame:{FIRST_FRAME + 10}", "-C", tmp_path
        )
        refusal = run_command("verify", path, "-C", tmp_path, check=False)
        assert refusal.returncode and "--allow-unsigned" in refusal.stderr
        verdict = run_command("verify", path, "-C", tmp_path, "--allow-unsigned").stdout
    assert f"NOT proven authentic: no checkpoint covers frames {FIRST_FRAME} to" in verdict
    assert "needs --url" in run_command("verify", path, "--allow-unsigned", check=False).stderr


def test_gateway_with_an_expired_certificate_exports_no_bundle(tmp_path, monkeypatch):
    class PastDatetime(datetime):
        @classmethod
        def now(cls, tz=None):
            return datetime.now(tz) - timedelta(days=1000)

    path = tmp_path / "case.evidence.jsonl"
    monkeypatch.setattr("spectrum_watch.cluster.authority.datetime", PastDatetime)
    with MockCluster(tmp_path) as mock:
        issue_certificates(mock.cluster)
        for _ in range(MAX_CHECKPOINT_DISTANCE + 20):
            mock.log.append([9])
        mock.start_gateways(0)
        with create_client(mock.urls[0]) as client:
            get_when_available(client, "/v1/occupancy")
        interval = "--from", "frame:0", "--to", f"frame:{FIRST_FRAME + 10}"
        result = run_command("export", path, *interval, "--url", mock.urls[0], check=False)
    assert "gateway-0 cannot sign" in result.stderr
    assert result.returncode and not path.exists()


def export_manifest(log, directory, incident):
    reader, author = build_index(log, directory), Author("", directory / "no-key.pem", False)
    chunks = generate_incident_evidence(reader, author, incident["id"], log.end_frame)
    return json.loads(b"".join(chunks).splitlines()[0])


def test_bundle_of_a_hopper_has_only_the_licences_of_its_channels(tmp_path):
    """Each odd channel is licensed. Channel 40 gets a licence after its hop."""
    licences = [
        Licence(str(item), "A", item * 1e6, (item + 1) * 1e6) for item in range(101, 164, 2)
    ]
    log = RecoveringLog()
    add_frames(log, 1, attachments=[encode_attachment(licences=licences)])
    for channel in range(0, 64, 2):
        table = [*licences, Licence("late", "B", 140.2e6, 140.3e6)]
        add_frames(
            log, 1, [channel], attachments=[encode_attachment(licences=table)] * (channel == 50)
        )
    add_frames(log, 300)
    (hopper,) = [
        item for item in list_incidents(build_index(log, tmp_path)) if item["hop_channel_count"]
    ]
    manifest = export_manifest(log, tmp_path, hopper)
    assert manifest["incident"]["channels"] == list(range(16, 64, 2))
    assert [item["id"] for item in manifest["licences"]] == ["late"]
    assert "24 channels within 116.000 to 163.000 MHz" in manifest["description"][0]


def test_bundle_says_what_can_still_change_and_omits_the_officers_actions(tmp_path):
    log = RecoveringLog()
    add_frames(log, 5, [9])
    add_frames(log, 5, [9], is_outage=True)
    (incident,) = list_incidents(build_index(log, tmp_path))
    add_action(log, incident["id"], "suppress", [9], note="informant")
    manifest = export_manifest(log, tmp_path, incident)
    assert "informant" not in str(manifest) and "suppress" not in str(manifest)
    caveats = "ongoing at the export", "still being recovered"
    assert all(text in str(manifest["description"]) for text in caveats)
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 100)
    assert not any(text in str(export_manifest(log, tmp_path, incident)) for text in caveats)


@pytest.mark.parametrize("max_scanned_count", [10, 10_000])
def test_holders_that_cannot_sign_fail_the_export_before_its_first_byte(
    tmp_path, monkeypatch, max_scanned_count
):
    def refuse_signature(*_):
        raise UnavailableError("no majority")

    monkeypatch.setattr(evidence, "MAX_SCANNED_FRAMES", max_scanned_count)
    log = RecoveringLog()
    add_frames(log, 1000, [9])
    add_frames(log, 1, attachments=[encode_attachment(licences=[])])
    frames = range(log.records[1].frame, log.end_frame)
    checkpoint = Checkpoint(log.end_frame, log.hashes[-1], (HolderSignature(0, 0, b"", b""),))
    log.append(checkpoint=msgspec.msgpack.encode(checkpoint))
    reader = replace(build_index(log, tmp_path), sign_redaction=refuse_signature)
    with pytest.raises(UnavailableError, match="no majority"):
        next(evidence.generate_evidence(reader, Author("", tmp_path / "no-key.pem", True), frames))


def test_area_incident_and_its_bundle_say_that_it_is_outside_the_area(tmp_path):
    log = areas.create_log(areas.LOCAL)
    areas.add_window(log, range(100), [(0, 100)])
    (incident,) = list_incidents(build_index(log, tmp_path))
    assert incident["outside_licence_area"]
    assert "outside the area" in export_manifest(log, tmp_path, incident)["description"][-1]
