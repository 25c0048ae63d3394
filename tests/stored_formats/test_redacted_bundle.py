"""An evidence bundle of version 5, from a real cluster with a note. Never regenerate it."""

import json
from pathlib import Path

from tests.live_cluster import run_command

SAMPLE = Path(__file__).parent / "redacted-bundle"


def test_bundle_is_authentic():
    path, authority_path = SAMPLE / "sample.evidence.jsonl", SAMPLE / "authority.crt"
    assert json.loads(path.read_text().splitlines()[0])["format_version"] == 5
    output = run_command("verify", path, "--authority", authority_path).stdout
    assert "It is authentic" in output and "withheld: 1." in output
