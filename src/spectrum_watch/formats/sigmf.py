"""The SigMF export: a metadata-only recording with one annotation per emission or unobserved span.

SigMF sorts annotations by start, but a carrier's end is known only after every burst that it
outlasts. So the caller supplies finished emissions, and the file is written in one pass.
"""

from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import attrgetter

import msgspec

from spectrum_watch.api import STATUS_NAMES
from spectrum_watch.configuration import Band
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.protocol.records import MapRecord, Status

SIGMF_VERSION = "1.2.6"
CHUNK_ANNOTATION_COUNT = 512

_encode = msgspec.json.Encoder().encode


class _Annotation(msgspec.Struct, omit_defaults=True, gc=False):
    sample_start: int = msgspec.field(name="core:sample_start")
    sample_count: int = msgspec.field(name="core:sample_count")
    low_hz: msgspec.Raw = msgspec.field(name="core:freq_lower_edge")
    high_hz: msgspec.Raw = msgspec.field(name="core:freq_upper_edge")
    label: str = msgspec.field(name="core:label")
    peak_score: float | None = msgspec.field(name="spectrum_watch:peak_score", default=None)
    gap_frame_count: int = msgspec.field(name="spectrum_watch:gap_frame_count", default=0)
    start_uncertain: bool = msgspec.field(name="spectrum_watch:start_uncertain", default=False)
    end_uncertain: bool = msgspec.field(name="spectrum_watch:end_uncertain", default=False)


def generate_sigmf(
    band: Band, blocks: Iterable[tuple[list[MapRecord], list[Emission]]], frames: range
) -> Iterator[bytes]:
    """Yield a `.sigmf-meta` file, whose sample 0 is the start of `frames`.

    Each of `blocks` is consecutive records and the emissions that start in them, by start.
    """
    annotator = _Annotator(band, frames)
    yield _encode(_describe_recording(band, frames)).removesuffix(b"}") + b',"annotations":['
    separator = b"\n"
    for records, emissions in blocks:
        annotations = annotator.annotate_emissions(emissions)
        if spans := list(annotator.annotate_spans(records)):
            annotations = sorted(annotations + spans, key=attrgetter("sample_start"))
        if not annotations:
            yield b" "  # Keeps the download of an idle band from timing out.
        for index in range(0, len(annotations), CHUNK_ANNOTATION_COUNT):
            yield separator + _encode(annotations[index : index + CHUNK_ANNOTATION_COUNT])[1:-1]
            separator = b",\n"
    yield b"]}\n"


def _describe_recording(band: Band, frames: range) -> dict[str, object]:
    return {
        "global": {
            "core:datatype": "cf32_le",
            "core:version": SIGMF_VERSION,
            "core:sample_rate": band.width_hz,
            "core:metadata_only": True,
            "core:recorder": "spectrum-watch",
            "core:extensions": [{"name": "spectrum_watch", "version": "1.0.0", "optional": True}],
            "spectrum_watch:band": band,
            "spectrum_watch:from_frame": frames.start,
            "spectrum_watch:to_frame": frames.stop,
        },
        "captures": [
            {
                "core:sample_start": 0,
                "core:datetime": band.format_time(frames.start),
                "core:frequency": band.start_hz + band.width_hz / 2,
            }
        ],
    }


class _Annotator:
    """Creates annotations, cut to the exported frames."""

    def __init__(self, band: Band, frames: range) -> None:
        self._frames = frames
        self._frame_samples = band.width_hz * band.frame_period_ms / 1000
        self._edges_hz = [
            msgspec.Raw(_encode(band.start_hz + index * band.channel_width_hz))
            for index in range(band.channel_count + 1)
        ]

    def annotate_emissions(self, emissions: list[Emission]) -> list[_Annotation]:
        first, end = self._frames.start, self._frames.stop
        frame_samples, edges_hz = self._frame_samples, self._edges_hz
        return [
            _Annotation(
                round((item.start_frame - first) * frame_samples),
                round((item.end_frame - item.start_frame) * frame_samples),
                edges_hz[item.first_channel],
                edges_hz[item.last_channel + 1],
                "emission",
                item.peak_score_tenths / 10,
                item.gap_frame_count,
                item.start_uncertain,
                item.end_uncertain,
            )
            for item in [
                item if first <= item.start_frame and item.end_frame <= end else self._cut(item)
                for item in emissions
                if item.start_frame < end and item.end_frame > first
            ]
        ]

    def annotate_spans(self, records: list[MapRecord]) -> Iterator[_Annotation]:
        first, end = self._frames.start, self._frames.stop
        for status, group in groupby(records, attrgetter("status")):
            run = list(group)
            span = range(max(run[0].frame, first), min(run[-1].end_frame, end))
            if span and status is not Status.OK:
                yield _Annotation(
                    round((span.start - first) * self._frame_samples),
                    round(len(span) * self._frame_samples),
                    self._edges_hz[0],
                    self._edges_hz[-1],
                    STATUS_NAMES[status],
                )

    def _cut(self, emission: Emission) -> Emission:
        first, end = self._frames.start, self._frames.stop
        return msgspec.structs.replace(
            emission,
            start_frame=max(emission.start_frame, first),
            end_frame=min(emission.end_frame, end),
            start_uncertain=emission.start_uncertain or emission.start_frame < first,
            end_uncertain=emission.end_uncertain or emission.end_frame > end,
        )
