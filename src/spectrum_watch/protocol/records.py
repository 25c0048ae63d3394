"""The map log's record format (version 4) and its hash chain.

A record is stored, replicated and hashed as the MessagePack array of `MapRecord`'s fields.
Records cover consecutive frames without gaps, starting at the configuration's `first_frame`.

Version 2 adds the fields after `attachments`, version 3 those after `unrecovered_page`, and version
4 `method`. They have defaults, so every older record stays valid, with the same hash.
"""

import hashlib
from enum import IntEnum
from functools import lru_cache
from typing import Annotated, Protocol

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Band
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_bitmap
from spectrum_watch.protocol.control import ReceiverId

MAX_ATTACHMENT_COUNT = 8
MAX_RECOVERED_COUNT = 64
MAX_UNRECOVERED_RANGE_COUNT = 256
FRAME_LIMIT = 2**48
LIMIT_BOUND = 2**15 - 1
"""Exceeds the magnitude of every `detection_limit_tenths_db`."""

Frame = Annotated[int, Meta(ge=0, lt=FRAME_LIMIT)]
FrameRanges = tuple[tuple[Frame, Frame], ...]
"""Ascending, disjoint, half-open ranges."""
_FrameRanges = Annotated[FrameRanges, Meta(max_length=MAX_UNRECOVERED_RANGE_COUNT)]
_Ranges = Annotated[tuple[tuple[ReceiverId, ReceiverId], ...], Meta(max_length=MAX_RECEIVER_COUNT)]
_PerChannel = Annotated[tuple[int, ...], Meta(max_length=32_768)]


class Status(IntEnum):
    OK = 0
    SATURATED = 1
    INSUFFICIENT = 2


class Method(IntEnum):
    SOMP = 0
    COVARIANCE = 1
    """Resolves a frame that SOMP cannot. Its map has the status `SATURATED`."""
    COVARIANCE_UNRESOLVED = 2
    """The same method, but most occupied channels are under the limit, as with a jammer."""


class Exclusion(IntEnum):
    OFFLINE = 0
    LATE = 1
    NO_MEASUREMENT = 2
    """The radio skipped the frame, or had its measurement refused."""
    INVALID = 3
    QUARANTINED = 4
    RADIO_SILENT = 5
    """Nothing had arrived from the radio when the receiver was asked. It may arrive later."""
    UNPROVEN_TIME = 6
    """The receiver cannot prove that the measurement arrived after its frame had begun."""


_CONTRIBUTOR, _OUTSIDE_ROSTER, _STATE_COUNT = 6, 7, 8
"""A run's state is one of the first two, or a lower `Exclusion`."""


class QuietLevelReference(msgspec.Struct, array_like=True, frozen=True, gc=False):
    frame: Frame
    """Of the last record with the table of quiet levels."""
    level_tenths_db: int | None
    """The fleet's level, if the table has one."""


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
    unrecovered: _FrameRanges = ()
    """The `insufficient` frames, up to this record's end, that may still get a recovered map.
    If `unrecovered_count` is set, the last range also has other frames between those."""
    recovered: Annotated[tuple["MapRecord", ...], Meta(max_length=MAX_RECOVERED_COUNT)] = ()
    """Maps of earlier `insufficient` frames. Each frame has at most one in the whole log."""
    receiver_runs: Annotated[tuple[int, ...], Meta(max_length=MAX_RECEIVER_COUNT)] = ()
    """Only in the encoding, where it replaces `contributors` and `excluded`: one integer,
    8 * length + state, for each run of ids with the same state, from id 0. A reason that has no
    state stays in `excluded`, and the runs treat its receivers as outside the roster."""
    levels: Annotated[bytes, Meta(max_length=65_536)] = b""
    """An encoded `LevelReport` about earlier frames. Only gateways interpret it."""
    checkpoint: Annotated[bytes, Meta(max_length=65_536)] = b""
    """An encoded `Checkpoint` of earlier records."""
    unrecovered_count: Frame = 0
    """How many frames may still get a recovered map, or 0 if `unrecovered` has only those."""
    discarded: _Ranges = ()
    """Retired receivers whose measurements were given up: no frame awaits them, and no recovered
    map uses them. Before version 3, the quarantine of a retired receiver did this."""
    closed: _FrameRanges = ()
    """`insufficient` frames that can get no map from this record on. It is complete whenever
    `unrecovered` is not empty, except in the records of release 0.3.0 and earlier."""
    unrecovered_page: _FrameRanges = ()
    """Consecutive ranges from within a merged one. No frame between them can get a map."""
    detection_limit_tenths_db: Annotated[int, Meta(gt=-LIMIT_BOUND, lt=LIMIT_BOUND)] | None = None
    """See `recovery/sensitivity.py`. None without channels, and before version 3."""
    quiet_levels: Annotated[bytes, Meta(max_length=1 << 20)] | QuietLevelReference | None = None
    """The encoded table of the receivers' quiet levels, or a reference to the last one."""

    @property
    def detection_limit_db(self) -> float | None:
        tenths = self.detection_limit_tenths_db
        return None if tenths is None else tenths / 10

    unproven_contributors: _Ranges = ()
    """The contributors whose time labels were unproven. Only a recovered map has any."""
    retired_quarantined: _Ranges = ()
    """Receivers that were quarantined after their retirement, and are not `discarded`. No
    recovered map uses them, but frames that need them stay open."""
    method: Method = Method.SOMP

    @property
    def is_resolved(self) -> bool:
        """Whether an unlisted channel is idle, down to the detection limit."""
        return self.status is Status.OK or self.method is Method.COVARIANCE

    @property
    def end_frame(self) -> int:
        return self.frame + self.frame_count

    def count_unrecovered_frames(self) -> int:
        return self.unrecovered_count or sum(stop - start for start, stop in self.unrecovered)

    def get_excluded(self, reason: Exclusion) -> int:
        return convert_to_bitmap(dict(self.excluded).get(reason, ()))

    def get_roster(self) -> int:
        roster = convert_to_bitmap(self.contributors)
        for _, ranges in self.excluded:
            roster |= convert_to_bitmap(ranges)
        return roster


class _Header(msgspec.Struct, array_like=True, gc=False):
    frame: Frame
    frame_count: Annotated[int, Meta(ge=1, lt=FRAME_LIMIT)]


_Excluded = tuple[tuple[Exclusion, Ranges], ...]
_RUN_REASONS = tuple(Exclusion)[:_CONTRIBUTOR]
_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(MapRecord)
_header_decoder = msgspec.msgpack.Decoder(_Header)


def encode_record(record: MapRecord) -> bytes:
    return _encoder.encode(_pack_receivers(record))


def decode_record(data: bytes) -> MapRecord:
    try:
        record = _decoder.decode(data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed record: {error}") from None
    if record.end_frame >= FRAME_LIMIT:  # Its `Position` could be stored but never decoded.
        raise ProtocolError(f"a record ends at frame {record.end_frame}, limit {FRAME_LIMIT - 1}")
    if record.unrecovered_count and not record.unrecovered:
        raise ProtocolError("malformed record: `unrecovered_count` without `unrecovered`")
    return _unpack_receivers(record)


def decode_frames(data: bytes) -> range:
    """Return the frames of a record without checking its other fields."""
    try:
        header = _header_decoder.decode(data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed record: {error}") from None
    return range(header.frame, header.frame + header.frame_count)


def _pack_receivers(record: MapRecord) -> MapRecord:
    if record.recovered:
        record = replace(record, recovered=tuple(map(_pack_receivers, record.recovered)))
    if not record.excluded:
        return record
    runs = _convert_to_runs(record.contributors, record.excluded)
    others = tuple(item for item in record.excluded if item[0] not in _RUN_REASONS)
    return replace(record, contributors=(), excluded=others, receiver_runs=runs)


def _unpack_receivers(record: MapRecord) -> MapRecord:
    if record.recovered:
        if any(item.recovered for item in record.recovered):
            raise ProtocolError(f"malformed record: nested recovered maps at frame {record.frame}")
        record = replace(record, recovered=tuple(map(_unpack_receivers, record.recovered)))
    if not record.receiver_runs:
        return record
    contributors, excluded = _convert_from_runs(record.receiver_runs)
    if record.excluded:
        if any(reason in _RUN_REASONS for reason, _ in record.excluded):
            raise ProtocolError("malformed record: `excluded` has a reason of `receiver_runs`")
        excluded += record.excluded
    return replace(record, contributors=contributors, excluded=excluded, receiver_runs=())


def _convert_to_runs(contributors: Ranges, excluded: _Excluded) -> tuple[int, ...]:
    groups = (_CONTRIBUTOR, contributors), *(item for item in excluded if item[0] in _RUN_REASONS)
    runs, next_id = [], 0
    for first, last, state in sorted((*item, state) for state, ranges in groups for item in ranges):
        if first < next_id:
            raise ValueError(f"receiver {first} is in `contributors` and `excluded` more than once")
        if first > next_id:
            runs.append((first - next_id) * _STATE_COUNT + _OUTSIDE_ROSTER)
        next_id = last + 1
        runs.append((next_id - first) * _STATE_COUNT + state)
    return tuple(runs)


@lru_cache(maxsize=16)
def _convert_from_runs(runs: tuple[int, ...]) -> tuple[Ranges, _Excluded]:
    groups: list[list[tuple[int, int]]] = [[] for _ in range(_STATE_COUNT)]
    next_id = 0
    for run in runs:
        first, next_id = next_id, next_id + run // _STATE_COUNT
        groups[run % _STATE_COUNT].append((first, next_id - 1))
    if min(runs) < _STATE_COUNT or next_id > MAX_RECEIVER_COUNT:
        raise ProtocolError("malformed record: `receiver_runs` has an invalid length")
    excluded = [(reason, tuple(groups[reason])) for reason in _RUN_REASONS if groups[reason]]
    return tuple(groups[_CONTRIBUTOR]), tuple(excluded)


class LogIdentity(Protocol):
    @property
    def cluster_id(self) -> str: ...
    @property
    def first_frame(self) -> int: ...
    @property
    def band(self) -> Band: ...


def compute_genesis_hash(configuration: LogIdentity) -> bytes:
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
