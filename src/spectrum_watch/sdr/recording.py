"""Reads SigMF recordings and raw sample files, and cuts them into frames."""

import bisect
import hashlib
import itertools
import json
import math
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.samples import Components, SampleFrame, Tuning, parse_datatype
from spectrum_watch.sdr.sigmf_files import Bytes, RecordingFiles, find_recording_files, map_file

MAX_TIME_ERROR_S = 0.002
"""A capture whose time is this close to the end of the previous one continues it."""

Count = Annotated[int, Meta(ge=0)]


class Segment:
    """Consecutive samples with one tuning. Headers may separate them in the file."""

    def __init__(self, start_s: float, tuning: Tuning, components: Components) -> None:
        self.start_s = start_s
        """Since the recording's first sample."""
        self.tuning = tuning
        self._parts, self._offsets = [components], [0, len(components)]

    @property
    def sample_count(self) -> int:
        return self._offsets[-1] // 2

    def append_components(self, components: Components) -> None:
        self._parts.append(components)
        self._offsets.append(self._offsets[-1] + len(components))

    def read_samples(self, start: int, end: int) -> Components:
        first_index = bisect.bisect_right(self._offsets, 2 * start) - 1
        parts = [
            self._parts[index][max(2 * start - offset, 0) : 2 * end - offset]
            for index in range(first_index, bisect.bisect_left(self._offsets, 2 * end))
            for offset in [self._offsets[index]]
        ]
        return parts[0] if len(parts) == 1 else np.concatenate(parts)


class Overrides(NamedTuple):
    """The user's values, which replace those of the metadata."""

    sample_rate_hz: float | None = None
    centre_hz: float | None = None
    error_ppm: float = 0

    def create_tuning(
        self, sample_rate_hz: float | None = None, centre_hz: float | None = None
    ) -> Tuning:
        sample_rate_hz = sample_rate_hz if self.sample_rate_hz is None else self.sample_rate_hz
        centre_hz = centre_hz if self.centre_hz is None else self.centre_hz
        if sample_rate_hz is None:
            raise InputError("the input does not state its sample rate; pass --sample-rate")
        if centre_hz is None:
            raise InputError("the input does not state its centre frequency; pass --frequency")
        return Tuning(sample_rate_hz, centre_hz).apply_oscillator_error(self.error_ppm)


class _Extension(Struct):
    name: str
    optional: bool = True


class _Global(Struct, rename="core:{}".format):
    datatype: str
    sample_rate: float | None = None
    num_channels: int = 1
    offset: Count = 0
    trailing_bytes: Count = 0
    extensions: list[_Extension] = []
    dataset: str | None = None
    sha512: str | None = None


class _Capture(Struct, rename="core:{}".format):
    sample_start: Count = 0
    frequency: float | None = None
    time: datetime | None = msgspec.field(default=None, name="core:datetime")
    global_index: Count | None = None
    header_bytes: Count = 0
    sample_rate: float | None = msgspec.field(default=None, name="sdrangel:sample_rate")
    """SDRangel appends sessions to a recording, whose `core:sample_rate` is that of the first."""


class _Annotation(Struct, rename="core:{}".format):
    sample_start: Count
    sample_count: Count = 0


class _Metadata(Struct, rename={"header": "global"}):
    header: _Global
    captures: list[_Capture]
    annotations: list[_Annotation]


def open_raw_file(path: Path, dtype: np.dtype[Any], tuning: Tuning) -> list[Segment]:
    data = map_file(path)
    if remainder := len(data) % (2 * dtype.itemsize):
        raise InputError(
            f"{path} is truncated, or has another --format: its last sample has {remainder} of "
            f"{2 * dtype.itemsize} bytes"
        )
    return [Segment(0, tuning, data.view(dtype))]


def open_recording(path: Path, overrides: Overrides) -> list[Segment]:
    """Open a metadata file, a dataset file or an archive, and verify its checksum if it has one."""
    try:
        files = find_recording_files(path)
        document = json.loads(files.metadata)
        metadata = msgspec.convert(document, _Metadata)
        _check_capture_rates(document["captures"], metadata)
        return _split_captures(metadata, _read_dataset(files, metadata.header), overrides)
    except Exception as error:  # Each parser and decompressor has its own types.
        cause = str(error).partition("\n")[0]
    raise InputError(f"cannot read {path} as a SigMF recording: {cause}")


def iterate_frames(
    band: Band,
    segments: list[Segment],
    start_time: float,
    min_frame: int = 0,
    margin_counts: Mapping[Tuning, int] | None = None,
) -> Iterator[SampleFrame]:
    """Yield each frame that one segment covers, with its tuning's margin of samples at each end.

    The recording's first sample is at the Unix `start_time`.
    """
    first_frame = round(start_time * 1000 / band.frame_period_ms)
    phase_s = round(start_time - band.get_start_time(first_frame), 6)  # The precision of its float.
    for segment in segments:
        tuning, start_s = segment.tuning, segment.start_s + phase_s
        sample_count = tuning.count_frame_samples(band.frame_period_ms)
        margin_count = margin_counts[tuning] if margin_counts else 0
        first_index = math.ceil(round(start_s * 1000 / band.frame_period_ms, 9))
        for index in itertools.count(max(first_index, min_frame - first_frame)):
            start = max(round((band.get_start_time(index) - start_s) * tuning.sample_rate_hz), 0)
            if (end := start + sample_count + margin_count) > segment.sample_count:
                break
            if start >= margin_count:
                components = segment.read_samples(start - margin_count, end)
                yield SampleFrame(first_frame + index, tuning, components)


def _read_dataset(files: RecordingFiles, header: _Global) -> Bytes:
    """Return the bytes before the trailer."""
    name = header.dataset or files.dataset_name
    if (data := files.read_file(name)) is None:
        raise InputError(f"its {name} file is missing")
    if header.sha512 and hashlib.sha512(data.data).hexdigest() != header.sha512.lower():
        raise InputError(f"its core:sha512 hash does not match {name}")
    return data[: max(len(data) - header.trailing_bytes, 0)]


def _check_capture_rates(captures: list[dict[str, Any]], metadata: _Metadata) -> None:
    """The specification has one rate per recording. Refuse another that no known writer states."""
    for index, (fields, capture) in enumerate(zip(captures, metadata.captures, strict=True)):
        expected = capture.sample_rate or metadata.header.sample_rate
        for key, value in fields.items():
            if key.endswith(":sample_rate") and expected is not None and value != expected:
                raise InputError(
                    f"its sample rate is ambiguous: capture {index} has {key} {value!r}, "
                    f"expected {expected:.0f}"
                )


def _check_overrides(captures: list[_Capture], overrides: Overrides) -> None:
    for option, value, stated in (
        ("--sample-rate", overrides.sample_rate_hz, {item.sample_rate for item in captures}),
        ("--frequency", overrides.centre_hz, {item.frequency for item in captures}),
    ):
        if value is not None and len(stated - {None}) > 1:
            raise InputError(f"{option} is ambiguous, because its captures state different values")


def _check_metadata(
    metadata: _Metadata, byte_count: int, sample_bytes: int, first_sample: int
) -> None:
    header, starts = metadata.header, [capture.sample_start for capture in metadata.captures]
    if header.num_channels != 1:
        raise InputError(f"it interleaves {header.num_channels} channels, expected 1")
    if names := [extension.name for extension in header.extensions if not extension.optional]:
        raise InputError(f"it requires the extension {names[0]!r}")
    if starts != sorted(starts):
        raise InputError("its captures are not in the order of core:sample_start")
    byte_count -= sum(capture.header_bytes for capture in metadata.captures)
    sample_count, remainder = divmod(max(byte_count, 0), sample_bytes)
    if remainder:
        raise InputError(
            f"it is truncated: its last sample is incomplete, with {remainder} of {sample_bytes} "
            "bytes"
        )
    ends = [item.sample_start + item.sample_count for item in metadata.annotations]
    if (described_count := max([0, *starts, *ends]) - first_sample) > sample_count:
        raise InputError(
            f"it is truncated: it has {sample_count:,} samples, but its metadata describes "
            f"{described_count:,}"
        )


def _split_captures(metadata: _Metadata, data: Bytes, overrides: Overrides) -> list[Segment]:
    """Join the captures that continue one another, and keep the gaps between the others."""
    header, captures = metadata.header, metadata.captures or [_Capture(metadata.header.offset)]
    dtype = parse_datatype(header.datatype)
    sample_bytes = 2 * dtype.itemsize
    # Some writers count indices from core:offset, and others from 0.
    first_index = min(
        [captures[0].sample_start, *(item.sample_start for item in metadata.annotations)]
    )
    first_sample = header.offset if first_index >= header.offset else 0
    _check_metadata(metadata, len(data), sample_bytes, first_sample)
    _check_overrides(captures, overrides)
    segments: list[Segment] = []
    header_bytes, end_s = 0, 0.0
    origin: datetime | None = None
    for previous, capture, following in zip(
        [None, *captures[:-1]], captures, [*captures[1:], None], strict=True
    ):
        if capture.frequency is None and previous:
            capture.frequency = previous.frequency
        sample_rate_hz = capture.sample_rate or header.sample_rate
        tuning = overrides.create_tuning(sample_rate_hz, capture.frequency)
        start_s = end_s
        if previous and capture.global_index is not None:
            lost_count = capture.global_index - capture.sample_start
            if previous.global_index is not None:
                lost_count -= previous.global_index - previous.sample_start
            start_s += max(lost_count, 0) / tuning.sample_rate_hz
        if capture.time:
            instant = capture.time.replace(tzinfo=capture.time.tzinfo or UTC)
            origin = origin or instant - timedelta(seconds=start_s)
            if (stated_s := (instant - origin).total_seconds()) > start_s + MAX_TIME_ERROR_S:
                start_s = stated_s
        header_bytes += capture.header_bytes
        start = header_bytes + (capture.sample_start - first_sample) * sample_bytes
        end = len(data)
        if following:
            end = start + (following.sample_start - capture.sample_start) * sample_bytes
        if segments and (segments[-1].tuning, end_s) == (tuning, start_s):
            segments[-1].append_components(data[start:end].view(dtype))
        else:
            segments.append(Segment(start_s, tuning, data[start:end].view(dtype)))
        end_s = start_s + (end - start) / sample_bytes / tuning.sample_rate_hz
    return segments
