"""Checks what the holders cannot: that a saved record's content fits the band and its own fields.

Such a record is the same on every holder, so it fails only the requests for its maps. The index,
and what is derived from it, takes the malformed parts as unknown.
"""

from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import ProtocolError
from spectrum_watch.gateway.errors import MalformedRecordError
from spectrum_watch.protocol.levels import decode_report
from spectrum_watch.protocol.records import MapRecord, Method, Status, decode_frames, decode_record

_MAP_FIELDS = (
    "status",
    "method",
    "channels",
    "score_tenths",
    "supporter_counts",
    "detection_limit_tenths_db",
)


def find_record(encoded: list[bytes], frame: int) -> int:
    """Return the index of the record that holds `frame`."""
    return bisect_right(range(len(encoded)), frame, key=partial(_get_end, encoded))


def decode_records(
    configuration: Configuration,
    encoded: list[bytes],
    first_index: int,
    to_frame: int,
    *,
    masks_errors: bool = False,
) -> Iterator[MapRecord]:
    """Yield the checked records from `first_index` on that start before `to_frame`."""
    for index in range(first_index, len(encoded)):
        try:
            record = decode_record(encoded[index])
        except ProtocolError as error:
            start = _get_end(encoded, index - 1) if index else decode_frames(encoded[0]).start
            raise MalformedRecordError(range(start, _get_end(encoded, index)), str(error)) from None
        try:
            check_record(configuration, record)
        except MalformedRecordError:
            if not masks_errors:
                raise
            record = _mask_errors(configuration, record)
        yield record
        if record.end_frame >= to_frame:
            return


def _get_end(encoded: list[bytes], index: int) -> int:
    """A record without readable frames ends where the next readable one starts."""
    for number in range(index, len(encoded)):
        with suppress(ProtocolError):
            frames = decode_frames(encoded[number])
            return frames.stop if number == index else frames.start
    raise ProtocolError("the last record of a segment is malformed")


def check_record(configuration: Configuration, record: MapRecord) -> None:
    channel_count = configuration.band.channel_count
    try:
        _check_map(record, channel_count)
        for item in record.recovered:
            _check_recovered_map(configuration, item, record.frame)
        _check_levels(record.levels, channel_count)
    except ProtocolError as error:
        raise MalformedRecordError(range(record.frame, record.end_frame), str(error)) from None


def _mask_errors(configuration: Configuration, record: MapRecord) -> MapRecord:
    """Return `record` without its malformed parts. Its attachments always remain."""
    channel_count = configuration.band.channel_count
    try:
        _check_map(record, channel_count)
    except ProtocolError:
        unknown = MapRecord(record.frame, record.frame_count, Status.INSUFFICIENT, (), ())
        record = replace(record, **{name: getattr(unknown, name) for name in _MAP_FIELDS})
    levels, recovered = b"", []
    with suppress(ProtocolError):
        _check_levels(record.levels, channel_count)
        levels = record.levels
    for item in record.recovered:
        with suppress(ProtocolError):
            _check_recovered_map(configuration, item, record.frame)
            recovered.append(item)
    return replace(record, levels=levels, recovered=tuple(recovered))


def _check_recovered_map(configuration: Configuration, item: MapRecord, log_frame: int) -> None:
    _check_map(item, configuration.band.channel_count)
    is_earlier = configuration.first_frame <= item.frame < log_frame
    if item.status is Status.INSUFFICIENT or not is_earlier:
        raise ProtocolError(f"`recovered` has frame {item.frame}, which is no earlier map")


def _check_levels(levels: bytes, channel_count: int) -> None:
    for segment in decode_report(levels).segments if levels else ():
        if segment.channel >= channel_count:
            raise ProtocolError(f"`levels` has channel {segment.channel} of {channel_count}")


def _check_map(record: MapRecord, channel_count: int) -> None:
    channels = record.channels
    if record.frame_count > 1 and record.status is not Status.INSUFFICIENT:
        raise ProtocolError(f"a map has a `frame_count` of {record.frame_count}")
    if record.method is not Method.SOMP and record.status is not Status.SATURATED:
        raise ProtocolError(f"a covariance map has the status {record.status.name.lower()}")
    if not len(channels) == len(record.score_tenths) == len(record.supporter_counts):
        raise ProtocolError("`channels`, `score_tenths` and `supporter_counts` differ in length")
    if channels and not 0 <= min(channels) <= max(channels) < channel_count:
        raise ProtocolError(f"`channels` is not within 0 to {channel_count - 1}")
