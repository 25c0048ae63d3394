"""Edits of a genuine bundle by someone without a key, in every mode of `verify`."""

import hashlib
import json

import pytest
from msgspec.structs import replace

from spectrum_watch.cli.evidence import report_bundle
from spectrum_watch.client.subscriber import Subscriber
from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.errors import InputError
from spectrum_watch.formats.evidence import Manifest, Section, create_manifest, generate_bundle
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import encode_record
from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster

GENUINE, FORGED = (9,), (9, 17)
"""The channels of each map."""


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        issue_certificates(mock.cluster)
        for _ in range(30):
            mock.log.append(GENUINE)
        mock.start_gateways(0)
        yield mock


def create_unsigned_bundle(mock, sections=((0, 10, GENUINE),)):
    """Return a bundle of the first ten frames. A section is (first index, end index, channels)."""
    log, configuration = mock.log, mock.cluster.configuration
    frames = range(FIRST_FRAME, FIRST_FRAME + 10)
    manifest, segments = create_manifest(configuration, configuration.receivers, frames), []
    for start, end, channels in sections:
        bounds = FIRST_FRAME + start, FIRST_FRAME + end
        manifest.sections.append(Section(*bounds, log.hashes[start].hex()))
        records = [replace(record, channels=channels) for record in log.records[start:end]]
        segments.append(Segment(0, log.hashes[start], list(map(encode_record, records))))
    return b"".join(generate_bundle(manifest, lambda *_: [segments.pop(0)], None))


def encode_line(value):
    return json.dumps(value, separators=(",", ":")).encode() + b"\n"


def edit_manifest(data, **fields):
    """Set `fields`, delete those that are None, and recompute the checksum."""
    first, *lines, last = data.splitlines(keepends=True)
    manifest = json.loads(first) | fields
    keys = [key for key in (*Manifest.__struct_fields__, *fields) if manifest.get(key) is not None]
    first = encode_line({key: manifest[key] for key in keys})
    body = b"".join([first, *lines])
    return body + encode_line(json.loads(last) | {"sha256": hashlib.sha256(body).hexdigest()})


def verify_online(mock, data, *, has_authority, allow_unsigned):
    path = mock.cluster.directory / "bundle"
    path.write_bytes(data)
    authority_path = mock.cluster.authority_path if has_authority else None
    with Subscriber(mock.urls[:1]) as subscriber:
        report_bundle(path, authority_path, subscriber, False, allow_unsigned)


@pytest.mark.parametrize("has_authority", [False, True])
@pytest.mark.parametrize(
    ("sections", "cause"),
    [
        ([(0, 10, FORGED)], "differs from the service's"),
        ([(0, 10, FORGED), (9, 10, GENUINE)], "before the previous"),
        ([(0, 10, FORGED), (0, 10, GENUINE)], "before the previous"),
        ([(0, 10, FORGED), (10, 11, GENUINE)], "differs from the service's"),
        ([(0, 10, GENUINE), (20, 21, FORGED)], "differs from the service's"),
        ([(0, 10, GENUINE), (20, 22, FORGED), (21, 22, GENUINE)], "before the previous"),
    ],
)
def test_forged_maps_fail_in_any_section(mock, sections, cause, has_authority):
    data = create_unsigned_bundle(mock, sections)
    with pytest.raises(InputError, match=cause):
        verify_online(mock, data, has_authority=has_authority, allow_unsigned=has_authority)


@pytest.mark.parametrize("has_authority", [False, True])
@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"verdict": "unlicensed"}, "unknown or repeated field"),
        ({"previous_hash": "0" * 64}, "previous_hash differs"),
        ({"description": ["unlicensed"]}, "only its signature"),
        ({"cluster_id": "other"}, "the service has 'test'"),
        ({"to_frame": FIRST_FRAME + 11}, "no section holds"),
        ({"format_version": 1}, "fields of version 2"),
        ({"format_version": 1, "sections": None, "exported_at": None}, "has a newer one"),
    ],
)
def test_edited_manifest_fails(mock, fields, cause, has_authority):
    data = edit_manifest(create_unsigned_bundle(mock), **fields)
    with pytest.raises(InputError, match=cause):
        verify_online(mock, data, has_authority=has_authority, allow_unsigned=has_authority)


def test_missing_signature_passes_only_if_allowed(mock, capsys):
    data = edit_manifest(create_unsigned_bundle(mock))
    with pytest.raises(InputError, match="has no signature"):
        verify_online(mock, data, has_authority=True, allow_unsigned=False)
    verify_online(mock, data, has_authority=True, allow_unsigned=True)
    assert "No signature was checked" in capsys.readouterr().out
