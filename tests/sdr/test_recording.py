"""SigMF recordings. Each sample holds its own index."""

import hashlib
import json

import numpy as np
import pytest
import sigmf

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.recording import Overrides, iterate_frames, open_recording
from spectrum_watch.sdr.samples import Tuning

DATA = np.repeat(np.arange(1000, dtype="<i2"), 2).tobytes()
EVERY_FRAME = {frame: 100 * frame for frame in range(10)}


def write_recording(directory, data=DATA, captures=({},), annotations=(), **fields):
    def add_namespace(values):
        return {f"core:{key}": value for key, value in values.items() if value is not None}

    fields = {"datatype": "ci16_le", "sample_rate": 10_000, "version": "1.2.6"} | fields
    metadata = {
        "global": add_namespace(fields),
        "captures": [add_namespace({"sample_start": 0, "frequency": 1e8} | c) for c in captures],
        "annotations": list(map(add_namespace, annotations)),
    }
    if data is not None:
        (directory / fields.get("dataset", "x.sigmf-data")).write_bytes(data)
    path = directory / "x.sigmf-meta"
    path.write_text(json.dumps(metadata))
    return path


def read_frames(path, start_time=0, min_frame=0):
    """Return the index of each frame's first sample."""
    frames = list(iterate_frames(Band(), open_recording(path, Overrides()), start_time, min_frame))
    assert all(np.array_equal(np.diff(item.components[::2]), np.ones(99)) for item in frames)
    return {item.frame: item.components[0] for item in frames}


@pytest.mark.parametrize("name", ["x.sigmf-meta", "x.sigmf-data", "x"])
def test_pair_opens_by_any_name(tmp_path, name):
    write_recording(tmp_path, sha512=hashlib.sha512(DATA).hexdigest())
    assert read_frames(tmp_path / name) == EVERY_FRAME


@pytest.mark.parametrize("suffix", [".sigmf", ".sigmf.gz", ".sigmf.xz", ".sigmf.zip"])
def test_archive_opens_unless_truncated(tmp_path, suffix):
    path = tmp_path / f"archive{suffix}"
    sigmf.fromfile(write_recording(tmp_path)).tofile(path)
    assert read_frames(path) == EVERY_FRAME
    path.write_bytes(path.read_bytes()[: min(path.stat().st_size // 2, 4000)])
    with pytest.raises(InputError, match=r"cannot read .* as a SigMF recording: \S"):
        read_frames(path)


def test_frames_follow_the_start_time(tmp_path):
    first = 180_000_000_000
    path = write_recording(tmp_path)
    assert read_frames(path, first / 100) == {first + n: 100 * n for n in range(10)}
    assert read_frames(path, first / 100 + 0.007, first + 8) == {first + 8: 730, first + 9: 830}


@pytest.mark.parametrize(
    ("second", "expected"),
    [
        ({}, EVERY_FRAME),
        ({"datetime": "2026-01-01T00:00:00.025123456Z"}, EVERY_FRAME),
        ({"datetime": "2026-01-01T00:00:00Z"}, EVERY_FRAME),
        ({"datetime": "2026-01-01T00:00:01Z"}, {0: 0, 1: 100, 100: 250, 106: 850}),
        ({"global_index": 520}, {0: 0, 1: 100, 6: 330, 11: 830}),
        ({"frequency": 2e8}, {0: 0, 1: 100, 3: 300, 9: 900}),
    ],
)
def test_captures_keep_their_gaps_and_no_frame_spans_one(tmp_path, second, expected):
    captures = [{"datetime": "2026-01-01T00:00:00Z"}, {"sample_start": 250} | second]
    frames = read_frames(write_recording(tmp_path, captures=captures))
    assert frames.items() >= expected.items()
    assert max(frames) == max(expected)
    assert (2 in frames) == (2 in expected)


def test_headers_and_trailers_are_skipped(tmp_path):
    data = b"head" + DATA[:2000] + b"next" + DATA[2000:] + b"end"
    captures = [{"header_bytes": 4}, {"sample_start": 500, "header_bytes": 4}]
    path = write_recording(tmp_path, data, captures, dataset="x.bin", trailing_bytes=3)
    assert read_frames(path) == EVERY_FRAME


def test_part_of_a_split_recording_opens(tmp_path):
    path = write_recording(tmp_path, captures=[{"sample_start": 5000}], offset=5000)
    assert read_frames(path) == EVERY_FRAME


def test_options_supply_and_correct_the_tuning(tmp_path):
    path = write_recording(tmp_path, captures=[], sample_rate=None)
    (segment,) = open_recording(path, Overrides(1e6, 1e9, 1000))
    assert segment.tuning == Tuning(1e6 * 1.001, 1e9 * 1.001)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"data": DATA[:-1]}, "truncated: its last sample is incomplete"),
        ({"data": DATA[:-2]}, "truncated: its last sample is incomplete"),
        ({"data": bytes(12), "datatype": "cf32_le"}, "truncated: its last sample is incomplete"),
        ({"data": DATA[:-4], "sha512": hashlib.sha512(DATA).hexdigest()}, "hash does not match"),
        ({"captures": [{}, {"sample_start": 2000}]}, "truncated: it has 1,000 samples"),
        ({"annotations": [{"sample_start": 900, "sample_count": 200}]}, "describes 1,100"),
        ({"captures": [{"sample_start": 9}, {}]}, "not in the order"),
        ({"data": None}, "sigmf-data file is missing"),
        ({"data": b""}, "empty"),
        ({"datatype": "ri16_le"}, "not a complex SigMF datatype"),
        ({"datatype": None}, "datatype"),
        ({"num_channels": 2}, "interleaves 2 channels"),
        ({"sample_rate": None}, "pass --sample-rate"),
        ({"sample_rate": -1}, "sample rate must be"),
        ({"sample_rate": "fast"}, "core:sample_rate"),
        ({"captures": [{"frequency": None}]}, "pass --frequency"),
        ({"captures": [{"datetime": "noon"}]}, "core:datetime"),
        ({"extensions": [{"name": "x", "version": "1", "optional": False}]}, "extension 'x'"),
    ],
)
def test_malformed_recording_names_its_cause(tmp_path, changes, message):
    with pytest.raises(InputError, match=f"(?i)as a SigMF recording: .*{message}"):
        read_frames(write_recording(tmp_path, **changes))


@pytest.mark.parametrize("text", ["", "{", "[]", "{}", '{"global": 1}'])
def test_malformed_metadata_file_is_refused(tmp_path, text):
    path = write_recording(tmp_path)
    path.write_text(text)
    with pytest.raises(InputError, match="as a SigMF recording"):
        read_frames(path)
