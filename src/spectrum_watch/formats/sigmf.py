"""The SigMF export: a metadata-only recording with one annotation per emission or unobserved span.

SigMF sorts annotations by start, but a carrier's end is known only after every burst that it
outlasts. So the caller supplies finished emissions, and the file is written in one pass.
"""

from bisect import insort
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import groupby, pairwise
from operator import attrgetter

import msgspec

from spectrum_watch.api import compute_edges_hz
from spectrum_watch.api.supporters import rests_on_one_receiver
from spectrum_watch.configuration import Band
from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import Emission
from spectrum_watch.protocol.records import MapRecord, Method

SIGMF_VERSION = "1.2.6"
CHUNK_ANNOTATION_COUNT = 512
FOOTER = b"]}\n"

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
    single_receiver: bool = msgspec.field(name="spectrum_watch:single_receiver", default=False)


def encode_header(band: Band, frames: range, detection_limit_db: float | None) -> bytes:
    """Return the file up to its first annotation. Sample 0 is the start of `frames`."""
    metadata = {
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
            "spectrum_watch:detection_limit_db": detection_limit_db,
        },
        "captures": [
            {
                "core:sample_start": 0,
                "core:datetime": band.format_time(frames.start),
                "core:frequency": band.start_hz + band.width_hz / 2,
            }
        ],
    }
    return _encode(metadata).removesuffix(b"}") + b',"annotations":['


def list_spans(
    regions: Regions, frames: range, maps: list[MapRecord], recovered: Iterable[MapRecord]
) -> list[tuple[range, str]]:
    """Return the labelled runs of `frames`, given all their `maps` and the `recovered` ones."""
    edges = pairwise([frames.start - 1, *(record.frame for record in maps), frames.stop])
    spans = [(range(last + 1, frame), "insufficient") for last, frame in edges if frame > last + 1]
    for label, members in (
        ("saturated", (record for record in maps if not record.is_resolved)),
        ("covariance", (record for record in maps if record.method is Method.COVARIANCE)),
        ("partial", (record for record in maps if regions.get_coverage(record).uncovered_regions)),
        ("recovered", recovered),
    ):
        for _, group in groupby(enumerate(members), lambda item: item[1].frame - item[0]):
            run = [record.frame for _, record in group]
            spans.append((range(run[0], run[-1] + 1), label))
    return spans


def generate_annotations(
    band: Band, frames: range, spans: list[tuple[range, str]], emissions: list[Emission]
) -> Iterator[bytes]:
    """Annotate labelled `spans` of the whole band, and `emissions` cut to `frames`.

    Each annotation follows a comma, and the caller removes the file's first.
    """
    first, end = frames.start, frames.stop
    frame_samples, edges_hz = band.width_hz * band.frame_period_ms / 1000, _encode_edges(band)
    count_samples = cache(lambda frame_count: round(frame_count * frame_samples))
    annotations = [
        _Annotation(
            count_samples(item.start_frame - first),
            count_samples(item.end_frame - item.start_frame),
            edges_hz[item.first_channel],
            edges_hz[item.last_channel + 1],
            "emission",
            item.peak_score_tenths / 10,
            item.gap_frame_count,
            item.start_uncertain,
            item.end_uncertain,
            rests_on_one_receiver(item.peak_supporter_count),
        )
        for item in [
            item if first <= item.start_frame and item.end_frame <= end else _cut(item, frames)
            for item in emissions
            if item.start_frame < end and item.end_frame > first
        ]
    ]
    for span, label in spans:
        samples = count_samples(span.start - first), count_samples(len(span))
        annotation = _Annotation(*samples, edges_hz[0], edges_hz[-1], label)
        insort(annotations, annotation, key=attrgetter("sample_start"))
    for index in range(0, len(annotations), CHUNK_ANNOTATION_COUNT):
        yield b",\n" + _encode(annotations[index : index + CHUNK_ANNOTATION_COUNT])[1:-1]


@cache
def _encode_edges(band: Band) -> list[msgspec.Raw]:
    return [msgspec.Raw(_encode(edge_hz)) for edge_hz in compute_edges_hz(band)]


def _cut(emission: Emission, frames: range) -> Emission:
    return msgspec.structs.replace(
        emission,
        start_frame=max(emission.start_frame, frames.start),
        end_frame=min(emission.end_frame, frames.stop),
        start_uncertain=emission.start_uncertain or emission.start_frame < frames.start,
        end_uncertain=emission.end_uncertain or emission.end_frame > frames.stop,
    )
