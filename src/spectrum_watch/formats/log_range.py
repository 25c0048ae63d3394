"""The input of every export: the log records that overlap a half-open frame range."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, decode_record, extend_hash

CHUNK_BYTES = 2**16


class Entry(NamedTuple):
    record: MapRecord
    data: bytes
    previous_hash: bytes
    hash: bytes


def iterate_entries(segments: Iterable[Segment], from_frame: int, to_frame: int) -> Iterator[Entry]:
    """Yield each record that overlaps the range once, in order. Segments may overlap.

    Raises `ProtocolError` unless they cover the whole range, so no export is silently short.
    """
    return select_entries(_decode_entries(segments), from_frame, to_frame)


def _decode_entries(segments: Iterable[Segment]) -> Iterator[Entry]:
    for segment in segments:
        record_hash = segment.previous_hash
        for data in segment.records:
            previous_hash, record_hash = record_hash, extend_hash(record_hash, data)
            yield Entry(decode_record(data), data, previous_hash, record_hash)


def select_entries(entries: Iterable[Entry], from_frame: int, to_frame: int) -> Iterator[Entry]:
    """Like `iterate_entries`, for records whose hashes are known."""
    if from_frame >= to_frame:
        raise InputError(f"from_frame ({from_frame}) must be less than to_frame ({to_frame})")
    next_frame, last_hash = from_frame, None
    for entry in entries:
        record, _, previous_hash, record_hash = entry
        end_frame = record.frame + record.frame_count
        if end_frame <= next_frame:
            continue
        if record.frame > next_frame or (last_hash and record.frame < next_frame):
            raise ProtocolError(f"expected frame {next_frame}, got frame {record.frame}")
        if last_hash and previous_hash != last_hash:
            raise ProtocolError(f"the hash chain breaks at frame {record.frame}")
        yield entry
        if end_frame >= to_frame:
            return
        next_frame, last_hash = end_frame, record_hash
    raise ProtocolError(f"the records end at frame {next_frame}, before to_frame {to_frame}")


def join_chunks(pieces: Iterable[bytes]) -> Iterator[bytes]:
    """Join small pieces into chunks of about `CHUNK_BYTES`."""
    buffer = bytearray()
    for piece in pieces:
        buffer += piece
        if len(buffer) >= CHUNK_BYTES:
            yield bytes(buffer)
            buffer.clear()
    yield bytes(buffer)
