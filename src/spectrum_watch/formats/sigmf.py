"""The SigMF export: a metadata-only recording with one annotation per emission or unobserved span.

SigMF sorts annotations by start, but a carrier's end is known only after every burst that it
outlasts. They are therefore sorted in a temporary SQLite table, which spills to disk.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission, EmissionTracker
from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import Status

SIGMF_VERSION = "1.2.6"
BATCH_SIZE = 4096

# Row: start frame, first channel (-1 for a span), JSON text.
_Row = tuple[int, int, bytes]


def generate_sigmf(
    band: Band, segments: Iterable[Segment], from_frame: int, to_frame: int
) -> Iterator[bytes]:
    """Yield a `.sigmf-meta` file. Sample 0 is the start of `from_frame`."""
    metadata = {
        "global": {
            "core:datatype": "cf32_le",
            "core:version": SIGMF_VERSION,
            "core:sample_rate": band.width_hz,
            "core:metadata_only": True,
            "core:recorder": "spectrum-watch",
            "core:extensions": [{"name": "spectrum_watch", "version": "1.0.0", "optional": True}],
            "spectrum_watch:band": band,
            "spectrum_watch:from_frame": from_frame,
            "spectrum_watch:to_frame": to_frame,
        },
        "captures": [
            {
                "core:sample_start": 0,
                "core:datetime": band.format_time(from_frame),
                "core:frequency": band.start_hz + band.width_hz / 2,
            }
        ],
    }
    yield msgspec.json.encode(metadata).removesuffix(b"}") + b',"annotations":['
    # A server may resume this generator from a different thread each time.
    with closing(sqlite3.connect("", check_same_thread=False)) as database:
        database.execute("CREATE TABLE annotations (frame, channel, json)")
        for rows in _Annotator(band, from_frame, to_frame).generate_batches(segments):
            database.executemany("INSERT INTO annotations VALUES (?, ?, ?)", rows)
            yield b" "  # Keeps the download from timing out, and lets the caller cancel it.
        cursor = database.execute("SELECT json FROM annotations ORDER BY frame, channel")
        separator = b"\n"
        while batch := cursor.fetchmany(BATCH_SIZE):
            yield separator + b",\n".join([text for (text,) in batch])
            separator = b",\n"
    yield b"\n]}\n"


class _Annotator:
    def __init__(self, band: Band, from_frame: int, to_frame: int) -> None:
        self._from_frame = from_frame
        self._to_frame = to_frame
        self._frame_samples = band.width_hz * band.frame_period_ms / 1000
        self._edges = [
            repr(band.start_hz + index * band.channel_width_hz).encode()
            for index in range(band.channel_count + 1)
        ]

    def generate_batches(self, segments: Iterable[Segment]) -> Iterator[list[_Row]]:
        tracker = EmissionTracker()
        rows: list[_Row] = []
        span_status, span_start = Status.OK, self._from_frame
        entries = iterate_entries(segments, self._from_frame, self._to_frame)
        for index, (record, _, _, _) in enumerate(entries, 1):
            if record.status is not span_status:
                frame = max(record.frame, self._from_frame)
                rows += self._annotate_span(span_status, span_start, frame)
                span_status, span_start = record.status, frame
            rows += map(self._annotate_emission, tracker.add_record(record)[1])
            if index % BATCH_SIZE == 0:
                yield rows
                rows = []
        rows += self._annotate_span(span_status, span_start, self._to_frame)
        yield [*rows, *map(self._annotate_emission, tracker.get_open_emissions())]

    def _annotate_span(self, status: Status, start_frame: int, end_frame: int) -> list[_Row]:
        if status is Status.OK:
            return []
        text = b'{%b,"core:label":"%b"}' % (
            self._format_extent(start_frame, end_frame, 0, -1),
            status.name.lower().encode(),
        )
        return [(start_frame, -1, text)]

    def _annotate_emission(self, emission: Emission) -> _Row:
        start_frame, first_channel = emission.start_frame, emission.first_channel
        text = b'{%b,"core:label":"emission","spectrum_watch:peak_score":%d.%d' % (
            self._format_extent(
                start_frame, emission.end_frame, first_channel, emission.last_channel + 1
            ),
            *divmod(emission.peak_score_tenths, 10),
        )
        if emission.gap_frame_count:
            text += b',"spectrum_watch:gap_frame_count":%d' % emission.gap_frame_count
        if emission.start_uncertain:
            text += b',"spectrum_watch:start_uncertain":true'
        if emission.end_uncertain:
            text += b',"spectrum_watch:end_uncertain":true'
        return start_frame, first_channel, text + b"}"

    def _format_extent(self, start_frame: int, end_frame: int, low: int, high: int) -> bytes:
        """`low` and `high` index the channel edges."""
        return (
            b'"core:sample_start":%d,"core:sample_count":%d,'
            b'"core:freq_lower_edge":%b,"core:freq_upper_edge":%b'
        ) % (
            round((start_frame - self._from_frame) * self._frame_samples),
            round((end_frame - start_frame) * self._frame_samples),
            self._edges[low],
            self._edges[high],
        )
