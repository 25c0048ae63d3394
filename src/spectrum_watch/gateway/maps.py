"""Jobs that encode saved maps as JSON."""

from collections.abc import Iterable, Iterator
from itertools import islice

import msgspec

from spectrum_watch.api import MapPage, OccupancyMap, expand_record
from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.gateway.worker import LogReader

_encoder = msgspec.json.Encoder()
encode_json = _encoder.encode


def iterate_maps(reader: LogReader, from_frame: int, to_frame: int) -> Iterator[OccupancyMap]:
    band = reader.configuration.band
    segments = reader.iterate_segments(from_frame, to_frame)
    for record, _, _, record_hash in iterate_entries(segments, from_frame, to_frame):
        yield from expand_record(band, record, record_hash, from_frame, to_frame)


def encode_event(event_id: str, item: msgspec.Struct) -> bytes:
    return b"id: %b\ndata: %b\n\n" % (event_id.encode(), encode_json(item))


def encode_events(maps: Iterable[OccupancyMap]) -> bytes:
    return b"".join([b"id: %d\ndata: %b\n\n" % (item.frame, encode_json(item)) for item in maps])


def read_events(reader: LogReader, from_frame: int, to_frame: int) -> bytes:
    return encode_events(iterate_maps(reader, from_frame, to_frame))


def generate_json_lines(maps: Iterator[OccupancyMap]) -> Iterator[bytes]:
    while batch := list(islice(maps, 128)):
        yield _encoder.encode_lines(batch)


def read_page(reader: LogReader, from_frame: int, to_frame: int) -> bytes:
    return encode_json(MapPage(list(iterate_maps(reader, from_frame, to_frame)), to_frame))
