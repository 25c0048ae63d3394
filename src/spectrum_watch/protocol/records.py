"""The map log's record format (version 1) and its hash chain.

A record is stored, replicated and hashed as the MessagePack array of `MapRecord`'s fields.
Records cover consecutive frames without gaps, starting at the configuration's `first_frame`.
"""

import hashlib
from enum import IntEnum
from typing import Annotated

import msgspec
from msgspec import Meta

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Configuration
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import convert_to_bitmap
from spectrum_watch.protocol.control import ReceiverId

MAX_ATTACHMENT_COUNT = 8
MAX_RECOVERED_COUNT = 64
MAX_UNRECOVERED_RANGE_COUNT = 256
FRAME_LIMIT = 2**48

Frame = Annotated[int, Meta(ge=0, lt=FRAME_LIMIT)]
FrameRanges = tuple[tuple[Frame, Frame], ...]
"""Ascending, disjoint, half-open ranges."""
_Ranges = Annotated[tuple[tuple[ReceiverId, ReceiverId], ...], Meta(max_length=MAX_RECEIVER_COUNT)]
_PerChannel = Annotated[tuple[int, ...], Meta(max_length=32_768)]


class Status(IntEnum):
    OK = 0
    SATURATED = 1
    INSUFFICIENT = 2


class Exclusion(IntEnum):
    OFFLINE = 0
    LATE = 1
    NO_MEASUREMENT = 2
    INVALID = 3
    QUARANTINED = 4


class MapRecord(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One frame's map, or a run of `insufficient` frames with the same contributors."""

    frame: Frame
    frame_count: Annotated[int, Meta(ge=1, lt=FRAME_LIMIT)]
    status: Status
    contributors: _Ranges
    excluded: Annotated[tuple[tuple[Exclusion, _Ranges], ...], Meta(max_length=len(Exclusion))]
    """With `contributors`, partitions the roster. The log stores the roster nowhere else."""
    channels: _PerChannel = ()
    score_tenths: _PerChannel = ()
    """Leave-one-out scores, in tenths of a standard deviation above an idle channel."""
    supporter_counts: _PerChannel = ()
    residual_level_tenths_db: int = 0
    iterations: int = 0
    attachments: Annotated[tuple[bytes, ...], Meta(max_length=MAX_ATTACHMENT_COUNT)] = ()
    """Administrative changes that take effect at `frame`. Only gateways interpret them."""
    unrecovered: Annotated[FrameRanges, Meta(max_length=MAX_UNRECOVERED_RANGE_COUNT)] = ()
    """The `insufficient` frames, up to this record's end, that may still get a recovered map."""
    recovered: Annotated[tuple["MapRecord", ...], Meta(max_length=MAX_RECOVERED_COUNT)] = ()
    """Maps of earlier `insufficient` frames. Each frame has at most one in the whole log."""

    @property
    def end_frame(self) -> int:
        return self.frame + self.frame_count

    def get_excluded(self, reason: Exclusion) -> int:
        return convert_to_bitmap(dict(self.excluded).get(reason, ()))

    def get_roster(self) -> int:
        roster = convert_to_bitmap(self.contributors)
        for _, ranges in self.excluded:
            roster |= convert_to_bitmap(ranges)
        return roster


encode_record = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(MapRecord)


def decode_record(data: bytes) -> MapRecord:
    try:
        record = _decoder.decode(data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed record: {error}") from None
    if record.end_frame >= FRAME_LIMIT:  # Its `Position` could be stored but never decoded.
        raise ProtocolError(f"a record ends at frame {record.end_frame}, limit {FRAME_LIMIT - 1}")
    return record


def compute_genesis_hash(configuration: Configuration) -> bytes:
    """Return the hash before the first record. It binds the log to its cluster and band."""
    band = configuration.band
    identity = (
        f"spectrum-watch 1 {configuration.cluster_id} {configuration.first_frame} "
        f"{band.start_hz:.3f} {band.width_hz:.3f} {band.channel_count} {band.projection_count} "
        f"{band.frame_period_ms}"
    )
    return hashlib.sha256(identity.encode()).digest()


def extend_hash(previous_hash: bytes, record: bytes) -> bytes:
    return hashlib.sha256(previous_hash + record).digest()


def compute_quorum(roster_size: int) -> int:
    """Return the fewest contributors that make a map: 60% of the roster."""
    return (3 * roster_size + 4) // 5
