"""The evidence bundle (version 5): JSON Lines with a manifest, the log's records, and a summary.

Every byte is a function of the manifest and the raw records, and the summary holds a checksum of
all that precedes it. Verification writes the bundle again from those inputs and compares the bytes.
The holders' checkpoints vouch for the records, and the gateway's signature of the checksum vouches
for the rest. A version 1 bundle has neither, and lacks the fields that have defaults.
Version 3 adds each map's `detection_limit_db`, and version 4 the `method` of a covariance map.
Version 5 can have redacted records, whose `hash` is an input too: see `protocol/redactions.py`.
A bundle has the lowest version that it is known to need, so that earlier releases can verify it.
"""

import hashlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from itertools import chain, pairwise, tee
from pathlib import Path
from typing import Annotated, Any, BinaryIO, Final, Literal, NamedTuple

import msgspec

from spectrum_watch.api import REASON_NAMES, STATUS_NAMES
from spectrum_watch.api.supporters import list_single_receiver_channels
from spectrum_watch.configuration import Band, Configuration, ReceiverSite
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.formats import sites
from spectrum_watch.formats.checkpoints import CheckpointAudit
from spectrum_watch.formats.log_range import Entry, iterate_entries, join_chunks, select_entries
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import (
    Frame,
    MapRecord,
    Method,
    Status,
    compute_genesis_hash,
    decode_record,
    extend_hash,
)
from spectrum_watch.protocol.redactions import RedactionSignature, redact_record
from spectrum_watch.signatures import Authority, Signer

REDACTING_VERSION: Final = 5
MAX_LINE_BYTES = 64 * 2**20
"""A manifest has no such limit, since an incident can have any number of licences."""
_MANIFEST_PREFIX = b'{"format":"spectrum-watch-evidence",'
_SUMMARY_PREFIX = b'{"record_count":'
_VERSION_1_RECORD_HEADER = 0x9B
"""A MessagePack array of 11 fields. A relabelled bundle would need no signature."""

_encode = msgspec.json.Encoder().encode


class Site(msgspec.Struct, frozen=True):
    latitude: float
    longitude: float
    region: str


_Hash = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class Section(msgspec.Struct):
    """Consecutive records. A run of `insufficient` frames at either end is included whole."""

    from_frame: Frame
    to_frame: Frame
    previous_hash: _Hash
    checkpoint: bytes = b""
    """The encoded checkpoint at `to_frame`. Earlier ones are inside the records."""


class Manifest(msgspec.Struct, omit_defaults=True):
    format: Literal["spectrum-watch-evidence"]
    format_version: Literal[1, 2, 3, 4, 5]
    cluster_id: str
    first_frame: Frame
    band: Band
    from_frame: Frame
    to_frame: Frame
    previous_hash: _Hash
    """The chain hash before the first record. A longer one could hide a part of that record."""
    receivers: list[Site]
    """Indexed by receiver id."""
    exported_by: str = ""
    exported_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None
    description: list[str] = []
    incident: dict[str, Any] | None = None
    licences: list[dict[str, Any]] = []
    sections: list[Section] = []


class Summary(msgspec.Struct, omit_defaults=True):
    record_count: int
    final_hash: str
    """The `hash` of the map of frame `to_frame - 1`."""
    sha256: str
    """Of every line before this one."""
    certificate: bytes = b""
    signature: bytes = b""

    @property
    def statement(self) -> str:
        return f"spectrum-watch evidence 2 {self.sha256}"


class Bundle(NamedTuple):
    manifest: Manifest
    summary: Summary
    section_hashes: dict[int, str]
    """The hash of each section's last frame."""
    signed_by: str | None
    """The gateway, if its signature was verified."""
    unsigned_frames: list[range]
    """The frames that no verified checkpoint covers."""
    single_receiver_counts: Counter[int]
    """By channel, the maps of the manifest's frames in which it rests on one receiver."""
    detection_limit_db: float | None
    """The highest of those frames' resolved maps. None without any, or if one has no limit."""
    redacted_count: int
    unproven_redactions: list[Entry]
    """The redacted records without verified signatures. No later hash covers them."""


class _MapLine(msgspec.Struct, gc=False, omit_defaults=True):
    frame: int
    frame_count: int
    time: str
    status: str
    channels: tuple[int, ...] | None
    scores: list[float] | None
    contributors: Ranges
    excluded: dict[str, Ranges]
    detection_limit_db: float | msgspec.UnsetType | None = msgspec.UNSET
    hash: str | None = None
    record: bytes | None = None
    recovered: "list[_MapLine] | None" = None
    unproven_contributors: Ranges | None = None
    method: str | None = None
    redaction: list[RedactionSignature] | None = None


class RecordLine(msgspec.Struct):
    """The fields of a line that the others follow from. `hash` is one only with `redaction`."""

    record: bytes
    hash: str = ""
    redaction: list[RedactionSignature] | None = None


_Redactor = Callable[[Entry], list[RedactionSignature] | None]
"""Returns the holders' signatures if a record is redacted, and otherwise None."""


def create_manifest(
    configuration: Configuration, receivers: Iterable[ReceiverSite | sites.Site], frames: range
) -> Manifest:
    """Return a manifest that still lacks its `sections`."""
    return Manifest(
        format="spectrum-watch-evidence",
        format_version=3,
        cluster_id=configuration.cluster_id,
        first_frame=configuration.first_frame,
        band=configuration.band,
        from_frame=frames.start,
        to_frame=frames.stop,
        previous_hash="",
        receivers=[
            Site(float(site.latitude), float(site.longitude), site.region) for site in receivers
        ],
        exported_at=datetime.now(UTC).replace(microsecond=0),
    )


def generate_bundle(
    manifest: Manifest,
    read_segments: Callable[[int, int], Iterable[Segment]],
    signer: Signer | None,
    get_redaction: _Redactor = lambda _: None,
) -> Iterator[bytes]:
    def sign_summary(summary: Summary) -> None:
        if signer:
            summary.certificate = signer.certificate
            summary.signature = signer.sign_text(summary.statement)

    manifest.previous_hash = manifest.sections[0].previous_hash
    bounds = [(section.from_frame, section.to_frame) for section in manifest.sections]
    entries = chain.from_iterable(iterate_entries(read_segments(*pair), *pair) for pair in bounds)
    manifest_line = _encode(manifest) + b"\n"
    return join_chunks(
        _generate_lines(manifest_line, manifest, entries, get_redaction, sign_summary)
    )


def verify_bundle(path: Path, authority: Authority | None = None) -> Bundle:
    """Check a bundle offline, one line at a time. Raises `InputError` naming the first fault.

    Signatures are checked only with an `authority`.
    """
    try:
        with path.open("rb") as file:
            return _verify_file(file, authority)
    except (OSError, ValueError, OverflowError, RecursionError) as error:
        raise InputError(f"{path} failed verification: {error}") from None


def _describe_map(manifest: Manifest, record: MapRecord) -> _MapLine:
    is_observed = record.status is not Status.INSUFFICIENT
    has_method = manifest.format_version >= 4 and record.method is Method.COVARIANCE
    return _MapLine(
        record.frame,
        record.frame_count,
        manifest.band.format_time(record.frame),
        STATUS_NAMES[record.status],
        record.channels if is_observed else None,
        [tenths / 10 for tenths in record.score_tenths] if is_observed else None,
        record.contributors,
        {REASON_NAMES[reason]: ranges for reason, ranges in record.excluded},
        record.detection_limit_db if manifest.format_version >= 3 else msgspec.UNSET,
        recovered=[_describe_map(manifest, item) for item in record.recovered] or None,
        unproven_contributors=record.unproven_contributors or None,
        method="covariance" if has_method else None,
    )


def _generate_lines(
    manifest_line: bytes,
    manifest: Manifest,
    entries: Iterable[Entry],
    get_redaction: _Redactor,
    add_signature: Callable[[Summary], None],
) -> Iterator[bytes]:
    yield manifest_line
    checksum = hashlib.sha256(manifest_line)
    summary = Summary(0, "", "")
    for entry in entries:
        record, data, _, record_hash = entry
        fields = _describe_map(manifest, record)
        fields.hash, fields.redaction = record_hash.hex(), get_redaction(entry)
        fields.record = data if fields.redaction is None else redact_record(data)
        summary.record_count += 1
        if record.frame < manifest.to_frame:
            summary.final_hash = fields.hash
        line = _encode(fields) + b"\n"
        checksum.update(line)
        yield line
    summary.sha256 = checksum.hexdigest()
    add_signature(summary)
    yield _encode(summary) + b"\n"


def _decode_manifest(line: bytes) -> Manifest:
    try:
        manifest = msgspec.json.decode(line, type=Manifest)
    except msgspec.DecodeError as error:
        raise InputError(f"line 1 is not an evidence manifest of version 1 to 5: {error}") from None
    if line != _encode(manifest) + b"\n":
        raise InputError("line 1 has an unknown or repeated field, or was reformatted")
    start, end = manifest.from_frame, manifest.to_frame
    if manifest.format_version == 1:
        fields = msgspec.structs.fields(Manifest)
        if any(getattr(manifest, field.name) for field in fields if not field.required):
            raise InputError("line 1 has format_version 1, but fields of version 2")
        manifest.sections = [Section(start, end, manifest.previous_hash)]
    if not any(item.from_frame <= start < end <= item.to_frame for item in manifest.sections):
        raise InputError(f"no section holds frames {start} to {end}")
    for earlier, later in pairwise(manifest.sections):
        if later.from_frame < earlier.to_frame:
            raise InputError(
                f"a section starts at frame {later.from_frame}, before the previous one's "
                f"to_frame {earlier.to_frame}"
            )
    if manifest.previous_hash != manifest.sections[0].previous_hash:
        raise InputError("the manifest's previous_hash differs from that of its first section")
    return manifest


def _verify_file(file: BinaryIO, authority: Authority | None) -> Bundle:
    manifest_line = file.readline(MAX_LINE_BYTES)
    if manifest_line.startswith(_MANIFEST_PREFIX) and not manifest_line.endswith(b"\n"):
        manifest_line += file.readline()
    if manifest_line.endswith(b"\r\n"):
        raise InputError("its line endings were converted to CRLF; verify the file as exported")
    manifest = _decode_manifest(manifest_line)
    lines, unread_lines = tee(iter(lambda: file.readline(MAX_LINE_BYTES), b""))
    section_hashes: dict[int, str] = {}
    unsigned_frames: list[range] = []
    single_receiver_counts: Counter[int] = Counter()
    limits_db: set[float | None] = set()
    redactions: dict[int, list[RedactionSignature]] = {}
    unproven_redactions: list[Entry] = []

    def get_redaction(entry: Entry) -> list[RedactionSignature] | None:
        is_allowed = manifest.format_version >= REDACTING_VERSION
        return redactions.get(entry.record.frame) if is_allowed else None

    def audit_entries() -> Iterator[Entry]:
        numbered_lines = enumerate(unread_lines, 2)
        for section in manifest.sections:
            audit = CheckpointAudit(authority, compute_genesis_hash(manifest), section.from_frame)
            entries = _read_entries(numbered_lines, section.previous_hash, redactions)
            for entry in select_entries(entries, section.from_frame, section.to_frame):
                if manifest.format_version == 1 and entry.data[0] != _VERSION_1_RECORD_HEADER:
                    raise InputError(
                        f"it has format_version 1, but frame {entry.record.frame} has a newer one"
                    )
                yield entry
                if not audit.add_entry(entry, get_redaction(entry)):
                    unproven_redactions.append(entry)
                for item in (entry.record, *entry.record.recovered):
                    if manifest.from_frame <= item.frame < manifest.to_frame:
                        single_receiver_counts.update(list_single_receiver_channels(item))
                        if item.is_resolved:
                            limits_db.add(item.detection_limit_db)
            section_hashes[section.to_frame - 1] = entry.hash.hex()
            audit.add_checkpoint(section.checkpoint)
            unsigned_frames.extend(audit.list_unsigned_frames(section.to_frame))

    def copy_signature(summary: Summary) -> None:
        with suppress(msgspec.DecodeError):  # The comparison below names the line.
            stored = msgspec.json.decode(next(unread_lines, b""), type=Summary)
            summary.certificate, summary.signature = stored.certificate, stored.signature

    expected_lines = _generate_lines(
        manifest_line, manifest, audit_entries(), get_redaction, copy_signature
    )
    line = next(expected_lines)
    for number, expected_line in enumerate(expected_lines, 2):
        line = next(lines, b"")
        if line != expected_line:
            if expected_line.startswith(_SUMMARY_PREFIX):
                raise InputError(f"line {number} is not the summary and checksum of lines above it")
            raise InputError(f"line {number} does not match its raw record and the hash chain")
    if next(lines, None) is not None:
        raise InputError("data follows the summary line")
    summary = msgspec.json.decode(line, type=Summary)
    signed_by = _identify_gateway(authority, manifest, summary) if authority else None
    known_db = [limit_db for limit_db in limits_db if limit_db is not None]
    worst_db = None if None in limits_db else max(known_db, default=None)
    return Bundle(
        manifest,
        summary,
        section_hashes,
        signed_by,
        unsigned_frames,
        single_receiver_counts,
        worst_db,
        len(redactions),
        unproven_redactions,
    )


def _identify_gateway(authority: Authority, manifest: Manifest, summary: Summary) -> str | None:
    if not summary.signature or manifest.exported_at is None:
        return None
    name, _ = authority.identify_signer(
        summary.statement, summary.signature, summary.certificate, manifest.exported_at
    )
    if not name.startswith("gateway-"):
        raise InputError(f"it is signed by {name}, which is not a gateway")
    return name


def _read_entries(
    lines: Iterable[tuple[int, bytes]],
    section_hash: str,
    redactions: dict[int, list[RedactionSignature]],
) -> Iterator[Entry]:
    """Add the signatures of each redacted record to `redactions`, by its frame."""
    decode, record_hash = msgspec.json.Decoder(RecordLine).decode, bytes.fromhex(section_hash)
    for number, line in lines:
        try:
            fields = decode(line)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"line {number} is not a record: {error}") from None
        record, previous_hash = decode_record(fields.record), record_hash
        if fields.redaction is None:
            redactions.pop(record.frame, None)
            record_hash = extend_hash(previous_hash, fields.record)
        else:
            redactions[record.frame] = fields.redaction
            record_hash = bytes.fromhex(msgspec.convert(fields.hash, _Hash))
        yield Entry(record, fields.record, previous_hash, record_hash)
