"""Blocks: runs of saved records, compressed by column, that decode to the exact record bytes.

Channel numbers, scores and supporter counts are most of a record. Each becomes a column of
integers, and each byte plane of a column is compressed separately, so that zstd builds one entropy
table per plane instead of one for the mixture.
"""

from contextlib import suppress
from functools import reduce
from itertools import accumulate
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec import Raw

from spectrum_watch.protocol.records import decode_record, extend_hash
from spectrum_watch.protocol.replication import Position

BLOCK_RECORD_COUNT = 512
MAX_BLOCK_BYTES = 256 << 10
"""A block ends with the record that takes it past this size."""
MAX_DECOMPRESSED_BYTES = 64 << 20
"""That last record may have 8 MiB of attachments, and a column takes 4 bytes per value."""

_PLANE_COUNT = 4
_COLUMN_FIELDS = (5, 6, 7)
"""The indexes of `channels`, `score_tenths` and `supporter_counts` in a record's array."""
_DECODING_ERRORS = (
    zstandard.ZstdError,
    ValueError,
    IndexError,
    TypeError,
    OverflowError,
    RecursionError,
)

_compress = zstandard.ZstdCompressor(level=3).compress
_decompressor = zstandard.ZstdDecompressor()
_decode_parts = msgspec.msgpack.Decoder(list[bytes]).decode
_encode = msgspec.msgpack.Encoder().encode
# Other fields stay encoded, so that the layout does not depend on their number or types.
_decode_row = msgspec.msgpack.Decoder(list[Raw]).decode
_decode_rows = msgspec.msgpack.Decoder(list[list[Raw]]).decode
_decode_integer = msgspec.msgpack.Decoder(int).decode
_decode_integers = msgspec.msgpack.Decoder(list[int]).decode


class Block(NamedTuple):
    start: Position
    end: Position
    data: bytes
    """A MessagePack array of zstd frames: one for the row layout, or rows and byte planes."""


class DamagedBlockError(Exception):
    """A block's data does not decode to the records that its hashes describe."""

    def __init__(self, block: Block, reason: str) -> None:
        super().__init__(f"the block at frame {block.start.frame} is damaged: {reason}")
        self.block = block


def count_block_records(records: list[bytes]) -> int:
    """Return how many of the first `records` fit in one block."""
    sizes = accumulate(map(len, records[:-1]))
    return min(len(records), 1 + sum(size <= MAX_BLOCK_BYTES for size in sizes))


def compute_bounds(previous_hash: bytes, records: list[bytes]) -> tuple[Position, Position]:
    """Return the start and end positions of consecutive `records`."""
    start = Position(decode_record(records[0]).frame, previous_hash)
    end_hash = reduce(extend_hash, records, previous_hash)
    return start, Position(decode_record(records[-1]).end_frame, end_hash)


def encode_block(start: Position, end: Position, records: list[bytes]) -> Block:
    # A record with an integer past 32 bits or an unusual encoding needs the row layout.
    parts = [_encode(records)]
    with suppress(IndexError, OverflowError, msgspec.ValidationError):
        columns = _split_columns(records)
        if _join_columns(columns, start.frame) == records:
            parts = columns
    return Block(start, end, _encode([_compress(part) for part in parts]))


def decode_block(block: Block) -> list[bytes]:
    """Return the block's records after checking them against its chain hashes."""
    try:
        frames = _decode_parts(block.data)
        if (size := sum(map(zstandard.frame_content_size, frames))) > MAX_DECOMPRESSED_BYTES:
            raise DamagedBlockError(block, f"it would decompress to {size} bytes")
        parts = list(map(_decompressor.decompress, frames))  # Each stops at its declared size.
        if len(parts) == 1:
            records = _decode_parts(parts[0])
        else:
            records = _join_columns(parts, block.start.frame)
    except _DECODING_ERRORS as error:
        raise DamagedBlockError(block, str(error)) from None
    chain_hash = block.start.hash
    for record in records:
        chain_hash = extend_hash(chain_hash, record)
    if chain_hash != block.end.hash:
        raise DamagedBlockError(block, "wrong chain hash")
    return records


def _split_columns(records: list[bytes]) -> list[bytes]:
    rows: list[list[Any]] = list(map(_decode_row, records))
    planes: list[bytes] = []
    for field in _COLUMN_FIELDS:
        column: list[int] = []
        for row in rows:
            items = _decode_integers(row[field])
            column += items
            row[field] = len(items)
        values = np.array(column, "<i4")
        if field == _COLUMN_FIELDS[0]:  # Channels ascend, so their differences are smaller.
            values[1:] -= values[:-1].copy()
        planes += (plane.tobytes() for plane in values.view("u1").reshape(-1, _PLANE_COUNT).T)
    for row in rows:
        row[0] = 0  # Each frame follows from the previous record's.
    return [_encode(rows), *planes]


def _join_columns(parts: list[bytes], frame: int) -> list[bytes]:
    rows: list[list[Any]] = _decode_rows(parts[0])
    for index, field in enumerate(_COLUMN_FIELDS):
        planes = parts[1 + index * _PLANE_COUNT : 1 + (index + 1) * _PLANE_COUNT]
        column = np.stack([np.frombuffer(plane, "u1") for plane in planes], axis=1).view("<i4")
        values = (column.cumsum() if index == 0 else column.ravel()).tolist()
        end = 0
        for row in rows:
            first, end = end, end + _decode_integer(row[field])
            row[field] = values[first:end]
    for row in rows:
        row[0] = frame
        frame += _decode_integer(row[1])
    return list(map(_encode, rows))
