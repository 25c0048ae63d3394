"""Reads SigMF recordings and raw sample files, and cuts them into frames."""

import math
import warnings
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
import sigmf
from msgspec import Meta, Struct
from numpy.typing import NDArray

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.samples import Components, SampleFrame, Tuning, parse_datatype

MAX_TIME_ERROR_S = 0.002
"""A capture whose time is this close to the end of the previous one continues it."""

Count = Annotated[int, Meta(ge=0)]


class Segment(NamedTuple):
    """Consecutive samples with one tuning."""

    start_s: float
    """Since the recording's first sample."""
    tuning: Tuning
    components: Components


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


class _Capture(Struct, rename="core:{}".format):
    sample_start: Count = 0
    frequency: float | None = None
    time: datetime | None = msgspec.field(default=None, name="core:datetime")
    global_index: Count | None = None
    header_bytes: Count = 0


class _Annotation(Struct, rename="core:{}".format):
    sample_start: Count
    sample_count: Count = 0


class _Metadata(Struct, rename={"header": "global"}):
    header: _Global
    captures: list[_Capture]
    annotations: list[_Annotation]


def open_raw_file(path: Path, dtype: np.dtype[Any], tuning: Tuning) -> list[Segment]:
    data = _map_file(path)
    if remainder := len(data) % (2 * dtype.itemsize):
        raise InputError(
            f"{path} is truncated, or has another --format: its last sample has {remainder} of "
            f"{2 * dtype.itemsize} bytes"
        )
    return [Segment(0, tuning, data.view(dtype))]


def open_recording(path: Path, overrides: Overrides) -> list[Segment]:
    """Open a metadata file, a dataset file or an archive, and verify its checksum if it has one."""
    try:
        with warnings.catch_warnings(action="ignore"):  # `_check_metadata` makes errors of them.
            warnings.filterwarnings("error", "Data source does not contain an integer number")
            recording = sigmf.fromfile(path, skip_checksum=True)
            if not isinstance(recording, sigmf.SigMFFile):
                raise InputError("it is a collection; name one of its recordings")
            if recording.get_global_field("core:sha512"):
                recording = sigmf.fromfile(path)
        metadata = msgspec.convert(recording.ordered_metadata(), _Metadata)
        return _split_captures(metadata, _get_dataset(recording, metadata), overrides)
    except UserWarning:
        cause = "it is truncated: its last sample is incomplete"
    except Exception as error:  # The library passes on those of its parsers and decompressors.
        cause = f"it has no key {error}" if isinstance(error, KeyError) else str(error)
        cause = cause.partition("\n")[0]
    raise InputError(f"cannot read {path} as a SigMF recording: {cause}")


def iterate_frames(
    band: Band, segments: list[Segment], start_time: float, min_frame: int = 0
) -> Iterator[SampleFrame]:
    """Yield each frame that one segment covers, if the first sample is at the Unix `start_time`."""
    first_frame = round(start_time * 1000 / band.frame_period_ms)
    phase_s = round(start_time - band.get_start_time(first_frame), 6)  # The precision of its float.
    for start_s, tuning, components in segments:
        sample_count, start_s = tuning.count_frame_samples(band.frame_period_ms), start_s + phase_s
        index = math.ceil(round(start_s * 1000 / band.frame_period_ms, 9))
        index = max(index, min_frame - first_frame)
        while True:
            start = max(round((band.get_start_time(index) - start_s) * tuning.sample_rate_hz), 0)
            if 2 * (start + sample_count) > len(components):
                break
            frame_components = components[2 * start : 2 * (start + sample_count)]
            yield SampleFrame(first_frame + index, tuning, frame_components)
            index += 1


def _map_file(path: Path) -> NDArray[np.uint8]:
    if not path.stat().st_size:
        raise InputError(f"{path} is empty")
    return np.asarray(np.memmap(path, np.uint8, "r"))


def _get_dataset(recording: sigmf.SigMFFile, metadata: _Metadata) -> NDArray[np.uint8]:
    """Return the bytes from the first sample. The library's reader converts on one thread."""
    if recording.data_buffer is not None:
        data = np.frombuffer(recording.data_buffer.getbuffer(), np.uint8)
    elif recording.data_file is not None:
        data = _map_file(Path(recording.data_file))
    else:
        raise InputError("its .sigmf-data file is missing")
    if recording.data_size_bytes is not None:  # It is a member of an archive.
        return data[recording.data_offset :][: recording.data_size_bytes]
    header_bytes = metadata.captures[0].header_bytes if metadata.captures else 0
    return data[header_bytes : max(len(data) - metadata.header.trailing_bytes, 0)]


def _check_metadata(metadata: _Metadata, byte_count: int, sample_bytes: int) -> None:
    header, starts = metadata.header, [capture.sample_start for capture in metadata.captures]
    if header.num_channels != 1:
        raise InputError(f"it interleaves {header.num_channels} channels, expected 1")
    if names := [extension.name for extension in header.extensions if not extension.optional]:
        raise InputError(f"it requires the extension {names[0]!r}")
    if starts != sorted(starts):
        raise InputError("its captures are not in the order of core:sample_start")
    byte_count -= sum(capture.header_bytes for capture in metadata.captures[1:])
    sample_count, remainder = divmod(byte_count, sample_bytes)
    if remainder:
        raise InputError(
            f"it is truncated: its last sample has {remainder} of {sample_bytes} bytes"
        )
    ends = [item.sample_start + item.sample_count for item in metadata.annotations]
    if (described_count := max([0, *starts, *ends]) - header.offset) > sample_count:
        raise InputError(
            f"it is truncated: it has {sample_count:,} samples, but its metadata describes "
            f"{described_count:,}"
        )


def _split_captures(
    metadata: _Metadata, data: NDArray[np.uint8], overrides: Overrides
) -> list[Segment]:
    """Join the captures that continue one another, and keep the gaps between the others."""
    header, captures = metadata.header, metadata.captures or [_Capture()]
    dtype = parse_datatype(header.datatype)
    sample_bytes = 2 * dtype.itemsize
    _check_metadata(metadata, len(data), sample_bytes)
    # Some writers count sample_start from core:offset, and others from 0.
    first_sample = header.offset if captures[0].sample_start >= header.offset else 0
    segments: list[Segment] = []
    header_bytes, first_byte, end_s = -captures[0].header_bytes, 0, 0.0
    origin: datetime | None = None
    for previous, capture, following in zip(
        [None, *captures[:-1]], captures, [*captures[1:], None], strict=True
    ):
        if capture.frequency is None and previous:
            capture.frequency = previous.frequency
        tuning = overrides.create_tuning(header.sample_rate, capture.frequency)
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
        if segments and (segments[-1].tuning, end_s, 0) == (tuning, start_s, capture.header_bytes):
            segments[-1] = segments[-1]._replace(components=data[first_byte:end].view(dtype))
        else:
            first_byte = start
            segments.append(Segment(start_s, tuning, data[start:end].view(dtype)))
        end_s = start_s + (end - start) / sample_bytes / tuning.sample_rate_hz
    return segments
