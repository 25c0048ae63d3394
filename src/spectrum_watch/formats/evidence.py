"""The evidence bundle (version 1): JSON Lines with a manifest, the log's records, and a summary.

Every byte is a function of the manifest and the raw records, and the summary holds a checksum of
all that precedes it. Verification writes the bundle again from those inputs and compares the bytes.
The bundle is not signed: its final hash, compared with the service's, shows that it is authentic.
"""

import hashlib
from collections.abc import Iterable, Iterator
from itertools import chain, tee
from pathlib import Path
from typing import Annotated, BinaryIO, Literal, NamedTuple

import msgspec

from spectrum_watch.api import REASON_NAMES, STATUS_NAMES
from spectrum_watch.configuration import Band, Configuration
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.formats.log_range import Entry, iterate_entries, join_chunks
from spectrum_watch.protocol.bitmaps import Ranges
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Frame, Status, extend_hash

MAX_LINE_BYTES = 64 * 2**20
_SUMMARY_PREFIX = b'{"record_count":'

_encode = msgspec.json.Encoder().encode


class Site(msgspec.Struct, frozen=True):
    latitude: float
    longitude: float
    region: str


class Manifest(msgspec.Struct, frozen=True):
    format: Literal["spectrum-watch-evidence"]
    format_version: Literal[1]
    cluster_id: str
    first_frame: Frame
    band: Band
    from_frame: Frame
    to_frame: Frame
    previous_hash: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    """The chain hash before the first record. A longer one could hide a part of that record."""
    receivers: list[Site]
    """Indexed by receiver id."""


class Summary(msgspec.Struct, frozen=True):
    record_count: int
    final_hash: str
    """The `hash` of the map of frame `to_frame - 1`."""
    sha256: str
    """Of every line before this one."""


class Bundle(NamedTuple):
    manifest: Manifest
    summary: Summary


class _RecordLine(msgspec.Struct, gc=False):
    frame: int
    frame_count: int
    time: str
    status: str
    channels: tuple[int, ...] | None
    scores: list[float] | None
    contributors: Ranges
    excluded: dict[str, Ranges]
    hash: str
    record: bytes


class _RawRecord(msgspec.Struct):
    record: bytes


def generate_bundle(
    configuration: Configuration, segments: Iterable[Segment], from_frame: int, to_frame: int
) -> Iterator[bytes]:
    """Yield a bundle. A run of `insufficient` frames at either end is included whole."""
    entries = iterate_entries(segments, from_frame, to_frame)
    first_entry = next(entries)
    manifest = Manifest(
        "spectrum-watch-evidence",
        1,
        configuration.cluster_id,
        configuration.first_frame,
        configuration.band,
        from_frame,
        to_frame,
        first_entry.previous_hash.hex(),
        [
            Site(float(site.latitude), float(site.longitude), site.region)
            for site in configuration.receivers
        ],
    )
    manifest_line = _encode(manifest) + b"\n"
    yield from join_chunks(
        _generate_lines(manifest_line, manifest.band, chain([first_entry], entries))
    )


def verify_bundle(path: Path) -> Bundle:
    """Check a bundle offline, in constant memory. Raises `InputError` naming the first fault."""
    try:
        with path.open("rb") as file:
            return _verify_file(file)
    except (OSError, ValueError, OverflowError, RecursionError) as error:
        raise InputError(f"{path} failed verification: {error}") from None


def _generate_lines(manifest_line: bytes, band: Band, entries: Iterable[Entry]) -> Iterator[bytes]:
    yield manifest_line
    checksum = hashlib.sha256(manifest_line)
    record_count, final_hash = 0, ""
    for record, data, _, record_hash in entries:
        is_observed = record.status is not Status.INSUFFICIENT
        record_count, final_hash = record_count + 1, record_hash.hex()
        fields = _RecordLine(
            record.frame,
            record.frame_count,
            band.format_time(record.frame),
            STATUS_NAMES[record.status],
            record.channels if is_observed else None,
            [tenths / 10 for tenths in record.score_tenths] if is_observed else None,
            record.contributors,
            {REASON_NAMES[reason]: ranges for reason, ranges in record.excluded},
            final_hash,
            data,
        )
        line = _encode(fields) + b"\n"
        checksum.update(line)
        yield line
    yield _encode(Summary(record_count, final_hash, checksum.hexdigest())) + b"\n"


def _verify_file(file: BinaryIO) -> Bundle:
    manifest_line = file.readline(MAX_LINE_BYTES)
    try:
        manifest = msgspec.json.decode(manifest_line, type=Manifest)
    except msgspec.DecodeError as error:
        raise InputError(f"line 1 is not a version 1 evidence manifest: {error}") from None
    lines, record_lines = tee(iter(lambda: file.readline(MAX_LINE_BYTES), b""))
    segments = _read_segments(record_lines, bytes.fromhex(manifest.previous_hash))
    entries = iterate_entries(segments, manifest.from_frame, manifest.to_frame)
    expected_lines = _generate_lines(manifest_line, manifest.band, entries)
    line = next(expected_lines)
    for number, expected_line in enumerate(expected_lines, 2):
        line = next(lines, b"")
        if line != expected_line:
            if expected_line.startswith(_SUMMARY_PREFIX):
                raise InputError(f"line {number} is not the summary and checksum of lines above it")
            raise InputError(f"line {number} does not match its raw record and the hash chain")
    if next(lines, None) is not None:
        raise InputError("data follows the summary line")
    return Bundle(manifest, msgspec.json.decode(line, type=Summary))


def _read_segments(lines: Iterable[bytes], previous_hash: bytes) -> Iterator[Segment]:
    decode = msgspec.json.Decoder(_RawRecord).decode
    for number, line in enumerate(lines, 2):
        try:
            data = decode(line).record
        except msgspec.DecodeError as error:
            raise ProtocolError(f"line {number} is not a record: {error}") from None
        yield Segment(0, previous_hash, [data])
        previous_hash = extend_hash(previous_hash, data)
