"""The SigMF export: a metadata-only recording with one annotation per emission or unobserved span.

SigMF sorts annotations by start, but a carrier's end is known only after every burst that it
outlasts. Annotations are therefore written in order to a temporary file, where each unfinished one
has a fixed-size slot that is filled in later.
"""

import tempfile
from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import IO

import msgspec

from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission, EmissionTracker
from spectrum_watch.formats.log_range import CHUNK_BYTES, iterate_entries
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, Status

SIGMF_VERSION = "1.2.6"
BATCH_RECORD_COUNT = 512
SLOT_BYTES = 512
"""More than the longest annotation."""


class _Annotation(msgspec.Struct, omit_defaults=True, gc=False):
    sample_start: int = msgspec.field(name="core:sample_start")
    sample_count: int = msgspec.field(name="core:sample_count")
    low_hz: float = msgspec.field(name="core:freq_lower_edge")
    high_hz: float = msgspec.field(name="core:freq_upper_edge")
    label: str = msgspec.field(name="core:label")
    peak_score: float | None = msgspec.field(name="spectrum_watch:peak_score", default=None)
    gap_frame_count: int = msgspec.field(name="spectrum_watch:gap_frame_count", default=0)
    start_uncertain: bool = msgspec.field(name="spectrum_watch:start_uncertain", default=False)
    end_uncertain: bool = msgspec.field(name="spectrum_watch:end_uncertain", default=False)


class _Span(Emission):
    """Consecutive frames with one status other than `ok`, across the whole band."""

    status: Status = Status.OK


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
    with tempfile.TemporaryFile() as file:
        writer = _AnnotationWriter(file, band, from_frame, to_frame)
        for index, entry in enumerate(iterate_entries(segments, from_frame, to_frame), 1):
            writer.add_record(entry.record)
            if index % BATCH_RECORD_COUNT == 0:
                writer.write_batch(is_last=False)
                yield b" "  # Keeps the download from timing out, and lets the caller cancel it.
        writer.write_batch(is_last=True)
        file.seek(len(b","))
        yield from iter(lambda: file.read(CHUNK_BYTES), b"")
    yield b"]}\n"


class _AnnotationWriter:
    """Writes annotations in order of start, each after a comma."""

    def __init__(self, file: IO[bytes], band: Band, from_frame: int, to_frame: int) -> None:
        self._file = file
        self._from_frame = from_frame
        self._to_frame = to_frame
        self._frame_samples = band.width_hz * band.frame_period_ms / 1000
        self._last_channel = band.channel_count - 1
        self._edges_hz = [
            band.start_hz + index * band.channel_width_hz for index in range(band.channel_count + 1)
        ]
        self._tracker = EmissionTracker()
        self._span = _Span(0, 0, 0, 0, False)
        self._batch: list[Emission] = []
        self._slots: dict[int, Emission] = {}
        self._size_bytes = 0

    def add_record(self, record: MapRecord) -> None:
        if record.status is not self._span.status:
            frame = max(record.frame, self._from_frame)
            self._span = _Span(frame, frame, 0, self._last_channel, False, status=record.status)
            if record.status is not Status.OK:
                self._batch.append(self._span)
        self._span.end_frame = min(record.end_frame, self._to_frame)
        self._batch += self._tracker.add_record(record)[0]

    def write_batch(self, is_last: bool) -> None:
        unfinished = {id(self._span)}
        for emission in self._tracker.open_emissions.values():
            emission.end_uncertain = True
            unfinished.add(id(emission))
        for needs_slot, group in groupby(self._batch, lambda item: id(item) in unfinished):
            if needs_slot:
                for item in group:
                    self._slots[self._size_bytes] = item
                    self._size_bytes += SLOT_BYTES
            else:
                self._size_bytes += self._write(self._size_bytes, self._encode(group))
        self._batch = []
        for offset, item in list(self._slots.items()):
            if is_last or id(item) not in unfinished:
                self._write(offset, self._encode([self._slots.pop(offset)]).ljust(SLOT_BYTES))

    def _write(self, offset: int, data: bytes) -> int:
        self._file.seek(offset)
        return self._file.write(data)

    def _encode(self, items: Iterable[Emission]) -> bytes:
        from_frame, frame_samples, edges_hz = self._from_frame, self._frame_samples, self._edges_hz
        annotations = [
            _Annotation(
                round((item.start_frame - from_frame) * frame_samples),
                round((item.end_frame - item.start_frame) * frame_samples),
                edges_hz[item.first_channel],
                edges_hz[item.last_channel + 1],
                item.status.name.lower() if type(item) is _Span else "emission",
                item.peak_score_tenths / 10 or None,
                item.gap_frame_count,
                item.start_uncertain,
                item.end_uncertain,
            )
            for item in items
        ]
        return b",\n" + msgspec.json.encode(annotations)[1:-1]
