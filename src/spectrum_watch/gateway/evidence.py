"""Worker jobs that list checkpoints and assemble evidence bundles."""

import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from spectrum_watch import api
from spectrum_watch.formats.checkpoints import describe_checkpoint
from spectrum_watch.formats.evidence import (
    REDACTING_VERSION,
    Manifest,
    Section,
    create_manifest,
    generate_bundle,
)
from spectrum_watch.formats.log_range import Entry, iterate_entries
from spectrum_watch.gateway.errors import TruncatedError, UnavailableError
from spectrum_watch.gateway.history.archived import open_with_archive
from spectrum_watch.gateway.history.changes import is_public, list_change_frames
from spectrum_watch.gateway.history.counts import sum_channels
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.history.recovered import iterate_maps, list_log_frames
from spectrum_watch.gateway.history.sites import read_site_history
from spectrum_watch.gateway.maps import encode_json
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.checkpoints import (
    CHECKPOINT_PERIOD_MS,
    MAX_CHECKPOINT_DISTANCE,
    decode_checkpoint,
)
from spectrum_watch.protocol.records import MapRecord, Method, compute_genesis_hash
from spectrum_watch.protocol.redactions import RedactionSignature
from spectrum_watch.signatures import load_signer

MAX_PAGE_RECORD_COUNT = 100_000
CHECKPOINT_POLL_INTERVAL_S = 0.05
MAX_SECTION_GAP_FRAMES = 100
MAX_SCANNED_FRAMES = 30_000
"""A longer bundle gets `REDACTING_VERSION` without a search, which would delay its first byte."""


class Author(NamedTuple):
    token_name: str
    certificate_path: Path
    """The gateway's."""
    expects_checkpoints: bool
    """False while too few holders have a certificate for signing."""


def read_checkpoints(reader: LogReader, frames: range, limit: int) -> bytes:
    """Return a page of the checkpoints that the records of `frames` carry."""
    band, genesis_hash = reader.configuration.band, compute_genesis_hash(reader.configuration)
    page = api.CheckpointPage([], frames.stop)
    for index, record in enumerate(reader.iterate_records(frames.start, frames.stop)):
        if len(page.checkpoints) == limit or index == MAX_PAGE_RECORD_COUNT:
            page.next_frame = record.frame
            break
        if record.checkpoint and record.frame in frames:
            checkpoint = decode_checkpoint(record.checkpoint)
            page.checkpoints.append(
                describe_checkpoint(band, genesis_hash, checkpoint, record.frame)
            )
    return encode_json(page)


def generate_evidence(reader: LogReader, author: Author, frames: range) -> Iterator[bytes]:
    with open_snapshot(reader, frames.stop) as database:
        sites = read_site_history(database).list_sites(frames.stop - 1)
    manifest = create_manifest(reader.configuration, sites, frames)
    yield from generate_signed_bundle(reader, author, manifest, [])


def generate_signed_bundle(
    reader: LogReader, author: Author, manifest: Manifest, related_frames: list[range]
) -> Iterator[bytes]:
    """Yield a bundle of the manifest's frames, their recovered maps, and `related_frames`."""
    frames = range(manifest.from_frame, manifest.to_frame)
    with open_with_archive(reader, frames) as database:
        carriers = [range(frame, frame + 1) for frame in list_log_frames(database, frames)]
        changed = [range(frame, frame + 1) for frame in list_change_frames(database, frames)]
        if _has_covariance_maps(reader, database, frames):
            manifest.format_version = 4
    signer = load_signer(author.certificate_path)
    exported_at = manifest.exported_at
    if signer and exported_at and int(exported_at.timestamp()) not in signer.valid_times:
        raise UnavailableError(
            f"{signer.identity.name} cannot sign: its certificate is not valid at {exported_at}; "
            "correct its clock, or renew the certificate with `certify`"
        )
    timeout_s = 3 * (CHECKPOINT_PERIOD_MS + manifest.band.frame_period_ms) / 1000
    deadline = time.monotonic() + timeout_s if signer and author.expects_checkpoints else None
    manifest.exported_by, manifest.sections = author.token_name, []
    for span in _merge_ranges([frames, *carriers, *related_frames]):
        checkpoint = _wait_for_checkpoint(reader, span.stop, deadline)
        to_frame = decode_checkpoint(checkpoint).to_frame if checkpoint else span.stop
        previous_hash = next(reader.iterate_segments(span.start, span.start + 1)).previous_hash
        section = Section(span.start, to_frame, previous_hash.hex(), checkpoint)
        if manifest.sections and manifest.sections[-1].to_frame >= span.start:
            earlier = manifest.sections.pop()
            section.from_frame, section.previous_hash = earlier.from_frame, earlier.previous_hash
        manifest.sections.append(section)
    is_long = (
        sum(item.to_frame - item.from_frame for item in manifest.sections) > MAX_SCANNED_FRAMES
    )
    spans = [range(item.from_frame, item.to_frame) for item in manifest.sections]
    first_private = _find_private_entry(reader, changed if is_long else spans)
    if is_long or first_private:
        manifest.format_version = REDACTING_VERSION
    is_signed = author.expects_checkpoints and any(item.checkpoint for item in manifest.sections)

    def sign_redaction(entry: Entry) -> list[RedactionSignature] | None:
        if not _has_private_change(entry.record):
            return None
        return reader.sign_redaction(entry.previous_hash, entry.data) if is_signed else []

    if first_private:  # An error before the first byte reaches the client with its cause.
        sign_redaction(first_private)
    yield from generate_bundle(manifest, reader.iterate_segments, signer, sign_redaction)


def _has_private_change(record: MapRecord) -> bool:
    return not all(map(is_public, record.attachments))


def _find_private_entry(reader: LogReader, spans: list[range]) -> Entry | None:
    records = (item for span in spans for item in reader.iterate_records(span.start, span.stop))
    if not (record := next(filter(_has_private_change, records), None)):
        return None
    bounds = record.frame, record.frame + 1
    return next(iterate_entries(reader.iterate_segments(*bounds), *bounds))


def _has_covariance_maps(reader: LogReader, database: sqlite3.Connection, frames: range) -> bool:
    try:
        return bool(sum_channels(reader, database, frames).covariance_count)
    except TruncatedError:  # The index has no counts of archived frames.
        maps = iterate_maps(reader, database, frames)
        return any(record.method is Method.COVARIANCE for record in maps)


def _merge_ranges(ranges: Iterable[range]) -> list[range]:
    merged: list[range] = []
    for span in sorted(filter(None, ranges), key=lambda item: item.start):
        if merged and span.start <= merged[-1].stop + MAX_SECTION_GAP_FRAMES:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, span.stop))
        else:
            merged.append(span)
    return merged


def _wait_for_checkpoint(reader: LogReader, end_frame: int, deadline: float | None) -> bytes:
    """Return the first encoded checkpoint that covers frame `end_frame - 1`, or no bytes.

    Without a `deadline`, only the records that are already saved are searched.
    """
    frame, record_count = end_frame, 0
    while True:
        for record in reader.iterate_records(frame, reader.get_end_frame()):
            if record.checkpoint:
                checkpoint = decode_checkpoint(record.checkpoint)
                if checkpoint.to_frame >= end_frame:
                    return record.checkpoint if checkpoint.from_frame < end_frame else b""
            frame, record_count = record.end_frame, record_count + 1
            if record_count > MAX_CHECKPOINT_DISTANCE:
                return b""
        if deadline is None:
            return b""
        if time.monotonic() >= deadline:
            raise UnavailableError(
                f"the holders have not signed frame {end_frame - 1} yet; repeat the export later"
            )
        time.sleep(CHECKPOINT_POLL_INTERVAL_S)
