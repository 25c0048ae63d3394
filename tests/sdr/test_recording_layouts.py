"""The layouts that the SigMF specification allows, and those that real tools write."""

import hashlib
import json
import tarfile
import zipfile

import pytest

from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.sdr.recording import Overrides, iterate_frames, open_recording
from tests.sdr.test_recording import DATA, EVERY_FRAME, read_frames, write_recording

SUFFIXES = [".sigmf", ".sigmf.gz", ".sigmf.xz", ".sigmf.zip"]


def write_archive(directory, suffix, members):
    path = directory / f"archive{suffix}"
    if suffix.endswith("zip"):
        with zipfile.ZipFile(path, "w") as archive:
            for name, source in members.items():
                archive.write(directory / source, name)
        return path
    with tarfile.open(path, f"w:{suffix[7:]}") as archive:
        for name, source in members.items():
            archive.add(directory / source, name)
    return path


def list_members(stem):
    return {f"{stem}.sigmf-{kind}": f"x.sigmf-{kind}" for kind in ("data", "meta")}


def write_capture_rates(directory, key, rates):
    path = write_recording(directory, captures=[{}, {"sample_start": 600}])
    metadata = json.loads(path.read_text())
    for capture, rate in zip(metadata["captures"], rates, strict=True):
        capture[key] = rate
    path.write_text(json.dumps(metadata))
    return path


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_archive_with_two_recordings_is_refused(tmp_path, suffix):
    write_recording(tmp_path)
    path = write_archive(tmp_path, suffix, list_members("a/x") | list_members("b/x"))
    with pytest.raises(InputError, match=r"2 recordings, such as a/x\.sigmf-meta and b/x"):
        read_frames(path)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_archive_may_have_other_files(tmp_path, suffix):
    write_recording(tmp_path)
    (tmp_path / "other").write_bytes(bytes(163))
    others = ["a/._x.sigmf-data", "__MACOSX/a/._x.sigmf-meta", "a/old.sigmf-data", "x.sigmf-data"]
    members = dict.fromkeys(others, "other") | list_members("./a/x") | {"a/._x.sigmf-meta": "other"}
    assert read_frames(write_archive(tmp_path, suffix, members)) == EVERY_FRAME


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_archive_may_have_a_dataset_with_a_header(tmp_path, suffix):
    write_recording(tmp_path, b"abc" + DATA, [{"header_bytes": 3}], dataset="x.bin")
    members = {"a/x.sigmf-meta": "x.sigmf-meta", "a/x.bin": "x.bin"}
    assert read_frames(write_archive(tmp_path, suffix, members)) == EVERY_FRAME


def test_checksum_may_have_upper_case(tmp_path):
    path = write_recording(tmp_path, sha512=hashlib.sha512(DATA).hexdigest().upper())
    assert read_frames(path) == EVERY_FRAME


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_metadata_may_have_a_byte_order_mark(tmp_path, encoding):
    path = write_recording(tmp_path)
    path.write_text(path.read_text(), encoding)
    assert read_frames(path) == EVERY_FRAME


@pytest.mark.parametrize(("capture_size", "header_bytes"), [(500, 5), (30, 16), (1, 1)])
def test_frames_span_the_headers_of_captures(tmp_path, capture_size, header_bytes):
    starts = range(0, 1000, capture_size)
    data = b"".join(b"h" * header_bytes + DATA[4 * start :][: 4 * capture_size] for start in starts)
    captures = [{"sample_start": start, "header_bytes": header_bytes} for start in starts]
    assert read_frames(write_recording(tmp_path, data, captures, dataset="x.bin")) == EVERY_FRAME


@pytest.mark.parametrize("first_index", [0, 3000])
def test_truncated_part_of_a_split_recording_is_refused(tmp_path, first_index):
    start = {"sample_start": first_index}
    path = write_recording(tmp_path, DATA, [start], [start | {"sample_count": 3000}], offset=3000)
    with pytest.raises(InputError, match="it has 1,000 samples, but its metadata describes 3,000"):
        read_frames(path)


def test_captures_of_sdrangel_have_their_own_rates(tmp_path):
    path = write_capture_rates(tmp_path, "sdrangel:sample_rate", [10_000, 8000])
    segments = open_recording(path, Overrides())
    assert [item.tuning.sample_rate_hz for item in segments] == [10_000, 8000]
    with pytest.raises(InputError, match="--sample-rate is ambiguous"):
        open_recording(path, Overrides(10_000))


@pytest.mark.parametrize("key", ["core:sample_rate", "other:sample_rate"])
def test_other_rate_of_a_capture_is_refused(tmp_path, key):
    assert read_frames(write_capture_rates(tmp_path, key, [10_000, 10_000])) == EVERY_FRAME
    with pytest.raises(InputError, match=f"ambiguous: capture 1 has {key} 8000, expected 10000"):
        read_frames(write_capture_rates(tmp_path, key, [10_000, 8000]))


def test_margins_do_not_cross_a_gap(tmp_path):
    path = write_recording(tmp_path, captures=[{}, {"sample_start": 500, "global_index": 600}])
    segments = open_recording(path, Overrides())
    frames = iterate_frames(Band(), segments, 0, 0, {segments[0].tuning: 50})
    spans = {item.frame: (item.components[0], item.components[-1]) for item in frames}
    starts = {1: 50, 2: 150, 3: 250, 7: 550, 8: 650, 9: 750}
    assert spans == {frame: (start, start + 199) for frame, start in starts.items()}


def test_frequency_option_is_refused_for_a_recording_that_retunes(tmp_path):
    path = write_recording(tmp_path, captures=[{}, {"sample_start": 500, "frequency": 2e8}])
    with pytest.raises(InputError, match="--frequency is ambiguous"):
        open_recording(path, Overrides(centre_hz=1e8))
