"""An evidence bundle of version 5, from a real cluster with a note. Never regenerate it."""

import json
from pathlib import Path

import msgspec
from msgspec.structs import replace

from spectrum_watch.formats.evidence import RecordLine, _generate_lines, verify_bundle
from spectrum_watch.formats.log_range import Entry
from spectrum_watch.protocol.records import decode_record, encode_record
from spectrum_watch.signatures import Authority
from tests.live_cluster import run_command

SAMPLE = Path(__file__).parent / "redacted-bundle"


def test_bundle_is_authentic():
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "authority.crt"
    assert json.loads(path.read_text().splitlines()[0])["format_version"] == 5
    output = run_command("verify", path, "--authority", authority_path).stdout
    assert "It is authentic" in output and "withheld: 1." in output


def test_unsigned_redaction_cannot_carry_the_checkpoint_of_its_claimed_hash(tmp_path):
    """Anyone can write this file: its only record is edited, and claims the genuine final hash."""
    path = SAMPLE / "sample.evidence.jsonl"
    manifest = verify_bundle(path).manifest
    line = msgspec.json.decode(path.read_bytes().splitlines()[-2], type=RecordLine)
    (section,), record = manifest.sections, decode_record(line.record)
    record = replace(
        record, score_tenths=(1,) * len(record.channels), checkpoint=section.checkpoint
    )
    section.from_frame = manifest.from_frame = record.frame
    manifest.to_frame = record.end_frame
    entry = Entry(record, encode_record(record), bytes(32), bytes.fromhex(line.hash))
    lines = _generate_lines(
        msgspec.json.encode(manifest) + b"\n", manifest, [entry], lambda _: [], lambda _: None
    )
    (forged_path := tmp_path / "forged.evidence.jsonl").write_bytes(b"".join(lines))
    bundle = verify_bundle(forged_path, Authority(SAMPLE / "authority.crt"))
    assert bundle.unsigned_frames == [range(record.frame, record.end_frame)]
