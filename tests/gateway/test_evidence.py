"""An incident's bundle, through a real gateway process."""

import json
from datetime import UTC, datetime, timedelta

from spectrum_watch.api import Licence
from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.protocol.checkpoints import MAX_CHECKPOINT_DISTANCE
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import BAND, FIRST_FRAME, MockCluster, create_record
from tests.gateway.test_http import create_client, get_when_available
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
