import csv
import hashlib
import io
import json
import re
from pathlib import Path

import msgspec
import pytest
import sigmf

from spectrum_watch.configuration import Band, Configuration, Endpoint, ReceiverSite
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.formats import evidence
from spectrum_watch.formats import sigmf as sigmf_module
from spectrum_watch.formats.evidence import verify_bundle
from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.formats.maps_csv import HEADER, generate_rows
from spectrum_watch.formats.sigmf import FOOTER, encode_header, generate_annotations, list_spans
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status, encode_record, extend_hash
from tests.formats.bundles import create_bundle
from tests.formats.test_emissions import REGIONS, track_emissions

BAND = Band(start_hz=100e6, width_hz=128e6, channel_count=128)
FIRST = 179_938_080_097  # 2027-01-08T04:00:00.970Z
CONFIGURATION = Configuration(
    cluster_id="test",
    first_frame=FIRST,
    band=BAND,
    coordinators=(Endpoint("127.0.0.1", 1),),
    holders=(Endpoint("127.0.0.1", 2),),
    gateways=(Endpoint("127.0.0.1", 3),),
    aggregators=(Endpoint("127.0.0.1", 4),),
    receivers=(ReceiverSite("127.0.0.1", 5, 48.5, 2, "north"),),
)
LATE = ((Exclusion.LATE, ((38, 39),)),)
RECORDS = [
    MapRecord(FIRST, 1, Status.OK, ((0, 39),), ()),
    MapRecord(FIRST + 1, 1, Status.OK, ((0, 37),), LATE, (3, 4), (612, 94), (30, 20)),
    MapRecord(FIRST + 2, 1, Status.OK, ((0, 39),), (), (3, 127), (700, 80), (30, 20)),
    MapRecord(FIRST + 3, 3, Status.INSUFFICIENT, ((0, 0),), ((Exclusion.OFFLINE, ((1, 39),)),)),
    MapRecord(FIRST + 6, 1, Status.SATURATED, ((0, 39),), (), (3,), (100,), (30,)),
    MapRecord(FIRST + 7, 1, Status.OK, ((0, 39),), ()),
]
END = FIRST + 8
ENCODED = [encode_record(record) for record in RECORDS]
HASHES = [bytes(32)]
for data in ENCODED:
    HASHES.append(extend_hash(HASHES[-1], data))
SEGMENTS = [Segment(0, HASHES[0], ENCODED[:3]), Segment(0, HASHES[2], ENCODED[2:])]


def test_csv_has_one_row_per_frame_of_the_range():
    saved = zip(RECORDS[1:4], HASHES[2:5], (FIRST + 9, None, None), strict=True)
    text = b"".join([HEADER, *generate_rows(BAND, saved)]).decode()
    rows = list(csv.DictReader(io.StringIO(text)))
    assert [row["time"] for row in rows] == [BAND.format_time(FIRST + i) for i in range(1, 6)]
    assert rows[0] == {
        "frame": str(FIRST + 1),
        "time": "2027-01-08T04:00:00.980Z",
        "status": "ok",
        "active_channel_count": "2",
        "channels": "3 4",
        "centre_frequencies_mhz": "103.500000 104.500000",
        "scores": "61.2 9.4",
        "contributor_count": "38",
        "roster_size": "40",
        "contributors": "0..37",
        "excluded": "late:38..39",
        "hash": HASHES[2].hex(),
        "log_frame": str(FIRST + 9),
        "single_receiver_channels": "",
        "detection_limit_db": "",
        "unproven_contributors": "",
        "method": "somp",
    }
    assert (rows[3]["status"], rows[3]["active_channel_count"]) == ("insufficient", "")


@pytest.mark.parametrize(
    ("segments", "message"),
    [
        (SEGMENTS[:1], "records end"),
        (SEGMENTS[1:], "expected frame"),
        ([SEGMENTS[0], Segment(0, bytes(32), ENCODED[3:])], "chain breaks"),
    ],
)
def test_incomplete_input_fails_the_export(segments, message):
    with pytest.raises(ProtocolError, match=message):
        list(iterate_entries(segments, FIRST, END))


def load_annotations(tmp_path, from_frame, to_frame):
    path = tmp_path / "export.sigmf-meta"
    frames = range(from_frame, to_frame)
    maps = [item for item in RECORDS if item.frame in frames and item.frame_count == 1]
    spans = list_spans(REGIONS, frames, maps, [])
    annotations = b"".join(generate_annotations(BAND, frames, spans, track_emissions(RECORDS)))
    path.write_bytes(encode_header(BAND, frames, -97.5) + annotations[1:] + FOOTER)
    metadata = json.loads(path.read_text())
    sigmf.validate.validate(metadata)
    sigmf.fromfile(path).validate()
    return [
        (
            item["core:label"],
            item["core:sample_start"] / 1.28e6,
            item["core:sample_count"] / 1.28e6,
            item["core:freq_lower_edge"] / 1e6,
            item["core:freq_upper_edge"] / 1e6,
            item.get("spectrum_watch:gap_frame_count"),
        )
        for item in metadata["annotations"]
    ]


def test_sigmf_validates_and_is_sorted_by_start(tmp_path):
    assert load_annotations(tmp_path, FIRST, END) == [
        ("emission", 1, 6, 103, 104, 3),
        ("emission", 1, 1, 104, 105, None),
        ("emission", 2, 1, 227, 228, None),
        ("insufficient", 3, 3, 100, 228, None),
        ("saturated", 6, 1, 100, 228, None),
    ]


def test_sigmf_clips_spans_to_the_range(tmp_path):
    assert load_annotations(tmp_path, FIRST + 4, FIRST + 5) == [
        ("emission", 0, 1, 103, 104, 3),
        ("insufficient", 0, 1, 100, 228, None),
    ]
    assert load_annotations(tmp_path, FIRST, FIRST + 1) == []


@pytest.fixture
def bundle():
    return create_bundle(CONFIGURATION, SEGMENTS[1], range(FIRST + 2, FIRST + 5))


def verify_bytes(tmp_path, data):
    path = tmp_path / "bundle.jsonl"
    path.unlink(missing_ok=True)
    path.write_bytes(data)
    return verify_bundle(path)


def test_bundle_verifies_and_reports_the_log_hash(tmp_path, bundle):
    manifest, summary, *_ = verify_bytes(tmp_path, bundle)
    assert (manifest.band, manifest.previous_hash) == (BAND, HASHES[2].hex())
    assert (summary.record_count, summary.final_hash) == (2, HASHES[4].hex())
    assert b"127.0.0.1" not in bundle


def test_any_changed_removed_or_inserted_byte_fails(tmp_path, bundle):
    for index, byte in enumerate(bundle):
        for replacement in (bytes([byte ^ 1]), bytes([byte ^ 32]), b"", bytes([byte, 32])):
            with pytest.raises(InputError, match="failed verification"):
                verify_bytes(tmp_path, bundle[:index] + replacement + bundle[index + 1 :])


def test_truncation_at_any_line_fails(tmp_path, bundle):
    lines = bundle.splitlines(keepends=True)
    for count in range(len(lines)):
        with pytest.raises(InputError):
            verify_bytes(tmp_path, b"".join(lines[:count]))


def test_edited_map_fails_even_with_a_recomputed_checksum(tmp_path, bundle):
    *lines, summary = bundle.replace(b"[3,127]", b"[3,126]").splitlines(keepends=True)
    checksum = hashlib.sha256(b"".join(lines)).hexdigest()
    summary = summary.replace(json.loads(summary)["sha256"].encode(), checksum.encode())
    with pytest.raises(InputError, match="line 2 does not match"):
        verify_bytes(tmp_path, b"".join([*lines, summary]))


def test_previous_hash_cannot_hide_a_part_of_the_first_record(tmp_path):
    """The final hash would match the service's, for a record that it never saved."""
    forged = ENCODED[1]
    genuine = ENCODED[0] + forged  # As a record that ends in an opaque field can.
    segment = Segment(0, HASHES[0] + genuine.removesuffix(forged), [forged])
    data = create_bundle(CONFIGURATION, segment, range(FIRST + 1, FIRST + 2))
    assert extend_hash(HASHES[0], genuine).hex().encode() in data
    with pytest.raises(InputError, match="previous_hash"):
        verify_bytes(tmp_path, data)


def test_manifest_may_be_longer_than_any_other_line(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_LINE_BYTES", 4096)
    manifest = evidence.create_manifest(CONFIGURATION, (), range(FIRST + 2, FIRST + 5))
    manifest.sections = [evidence.Section(FIRST + 2, FIRST + 5, HASHES[2].hex())]
    manifest.licences = [{"id": f"L-{number}"} for number in range(1000)]
    data = b"".join(evidence.generate_bundle(manifest, lambda *_: [SEGMENTS[1]], None))
    assert verify_bytes(tmp_path, data).manifest == manifest


def test_oversized_record_is_refused_before_it_is_expanded(tmp_path, bundle):
    data = encode_record(msgspec.structs.replace(RECORDS[2], score_tenths=(1,) * 40_000))
    content = bundle.splitlines(keepends=True)[0] + msgspec.json.encode({"record": data})
    with pytest.raises(InputError, match="length <= 32768"):
        verify_bytes(tmp_path, content)


def test_sigmf_extension_describes_each_of_its_fields():
    source = Path(sigmf_module.__file__).read_text()
    names = {*re.findall(r'"spectrum_watch:(\w+)"', source), *Band.__struct_fields__}
    path = Path(__file__).parents[2] / "docs/spectrum_watch.sigmf-ext.md"
    assert set(re.findall(r"^\| `(\w+)` \|", path.read_text(), re.MULTILINE)) == names
