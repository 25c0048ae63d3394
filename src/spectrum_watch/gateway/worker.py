"""A worker process: runs jobs for its gateway at low priority, outside the gateway's GIL.

A job is a module-level function whose first parameter is a `LogReader`. Holders accept one link
per gateway, so records are read through the parent. The only peer is the parent, on an inherited
socket pair, which makes pickle safe here.
"""

import gc
import importlib
import os
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, replace
from enum import Enum, auto
from functools import partial, reduce
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

from spectrum_watch.configuration import Configuration, ReceiverSite
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.gateway.errors import (
    ArchiveReadError,
    JobCancelledError,
    MalformedRecordError,
    TruncatedError,
    UnavailableError,
)
from spectrum_watch.gateway.record_checks import decode_records, find_record
from spectrum_watch.logs import configure_logging
from spectrum_watch.protocol.cuts import NO_CUT, SavedCut
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, extend_hash
from spectrum_watch.protocol.redactions import RedactionSignature
from spectrum_watch.replication.archive import Archive, ArchiveError

NICENESS = 10


class Reply(Enum):
    READ = auto()
    FIND_ARCHIVE_FILE = auto()
    GET_END = auto()
    GET_CUT = auto()
    GET_ADDED_RECEIVERS = auto()
    SIGN_REDACTION = auto()
    CHUNK = auto()
    RETURN = auto()
    RAISE = auto()


class LogEnd(NamedTuple):
    frame: int
    is_current: bool
    """Whether the gateway knew that no later frame was saved."""


@dataclass(frozen=True)
class LogReader:
    """A job's view of its gateway. Callers read only frames that are known to be saved."""

    configuration: Configuration
    data_directory: Path
    read_segment: Callable[[int, int], Segment]
    """Returns a segment that holds the first frame, and may read ahead up to the second."""
    get_end_frame: Callable[[], int]
    get_added_receivers: Callable[[], tuple[ReceiverSite, ...]] = tuple
    """Returns the receivers that `cluster.toml` has gained since `configuration` was loaded."""
    get_cut: Callable[[], SavedCut] = lambda: NO_CUT
    archive: Archive | None = None
    masks_errors: bool = False
    """Whether a malformed map is read as `insufficient`, as the index has it."""
    request_end: LogEnd | None = None
    """The log's end when the job's HTTP request arrived. See `RequestJob`."""
    sign_redaction: Callable[[bytes, bytes], list[RedactionSignature]] = lambda *_: []
    """Returns a majority of the holders' signatures for a previous hash and an encoded record."""

    def list_receivers(self) -> tuple[ReceiverSite, ...]:
        return self.configuration.receivers + self.get_added_receivers()

    def iterate_segments(self, from_frame: int, to_frame: int) -> Iterator[Segment]:
        """Yield exactly the records that overlap `[from_frame, to_frame)`."""
        return (segment for segment, _ in self.iterate_decoded(from_frame, to_frame))

    def iterate_records(self, from_frame: int, to_frame: int) -> Iterator[MapRecord]:
        while from_frame < to_frame:
            encoded = self.read_segment(from_frame, to_frame).records
            index = find_record(encoded, from_frame)
            for record in decode_records(
                self.configuration, encoded, index, to_frame, masks_errors=self.masks_errors
            ):
                from_frame = record.end_frame
                yield record

    def search_records(self, from_frame: int, to_frame: int) -> Iterator[MapRecord]:
        """For a long search: repeat a failed read, and skip a malformed record."""
        while from_frame < to_frame:
            try:
                for record in self.iterate_records(from_frame, to_frame):
                    from_frame = record.end_frame
                    yield record
            except MalformedRecordError as error:
                from_frame = error.frames.stop
            except (TruncatedError, ArchiveReadError):
                raise
            except UnavailableError:
                continue

    def iterate_decoded(
        self, from_frame: int, to_frame: int
    ) -> Iterator[tuple[Segment, list[MapRecord]]]:
        """Like `iterate_segments`. Raises `MalformedRecordError` after the preceding records."""
        while from_frame < to_frame:
            segment, records = self.read_segment(from_frame, to_frame), []
            encoded, index = segment.records, find_record(segment.records, from_frame)
            try:
                for record in decode_records(
                    self.configuration, encoded, index, to_frame, masks_errors=self.masks_errors
                ):
                    records.append(record)
            except MalformedRecordError:
                if not records:  # Otherwise the next iteration starts at the malformed record.
                    raise
            previous_hash = reduce(extend_hash, encoded[:index], segment.previous_hash)
            yield Segment(0, previous_hash, encoded[index : index + len(records)]), records
            from_frame = records[-1].end_frame


def _read_archive(archive: Archive, file: range, frame: int) -> Segment:
    try:
        return archive.read_block(file, frame)
    except ArchiveError as error:
        raise ArchiveReadError(frame, file, str(error)) from None


def run_index_job(reader: LogReader, job: Callable[..., Any], *arguments: Any) -> Any:
    return job(replace(reader, masks_errors=True), *arguments)


@dataclass(frozen=True)
class RequestJob:
    """Judges a job's freshness as of its request, so that queueing and computing do not age it."""

    job: Callable[..., Any]
    request_end: LogEnd

    def __call__(self, reader: LogReader, *arguments: Any) -> Any:
        return self.job(replace(reader, request_end=self.request_end), *arguments)


def import_job_module(reader: LogReader, name: str) -> None:
    importlib.import_module(name)


def serve_jobs(connection: Connection) -> None:
    def ask_parent(kind: Reply, *arguments: int | bytes) -> Any:
        connection.send((kind, arguments))
        result = connection.recv()
        if isinstance(result, UnavailableError | JobCancelledError):
            raise result
        return result

    def read_segment(frame: int, to_frame: int) -> Any:
        try:
            return ask_parent(Reply.READ, frame, to_frame)
        except TruncatedError:
            if archive and (file := ask_parent(Reply.FIND_ARCHIVE_FILE, frame)):
                return _read_archive(archive, file, frame)
            raise

    os.nice(max(NICENESS - os.nice(0), 0))
    gc.set_threshold(100_000)  # Jobs allocate millions of objects, and almost no cycles.
    configuration, data_directory, archive = connection.recv()
    configure_logging(f"{data_directory.name}-worker")
    reader = LogReader(
        configuration,
        data_directory,
        read_segment,
        partial(ask_parent, Reply.GET_END),
        partial(ask_parent, Reply.GET_ADDED_RECEIVERS),
        partial(ask_parent, Reply.GET_CUT),
        archive,
        sign_redaction=partial(ask_parent, Reply.SIGN_REDACTION),
    )
    while True:
        job, arguments = connection.recv()
        try:
            result = job(reader, *arguments)
            if isinstance(result, Generator):
                for chunk in result:
                    connection.send((Reply.CHUNK, chunk))
                result = None
            connection.send((Reply.RETURN, result))
        except (InputError, UnavailableError, JobCancelledError) as error:
            connection.send((Reply.RAISE, error))
        except ProtocolError as error:
            connection.send((Reply.RAISE, UnavailableError(f"the saved log is invalid: {error}")))
        except OSError as error:
            connection.send((Reply.RAISE, UnavailableError(str(error))))
