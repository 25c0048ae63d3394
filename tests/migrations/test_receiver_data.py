"""Receiver data of format versions 1 and 2 opens whole, wherever its migration is interrupted."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import asdict, replace

from spectrum_watch.configuration import Cluster
from spectrum_watch.migrations.receiver_data import (
    VERSION_1_LOG_FILES,
    iterate_steps,
    migrate_receiver_data,
    read_version_1_log,
)
from spectrum_watch.protocol.ingest import Acknowledgement
from spectrum_watch.receiver.data_files import LOG_FILE, MATRIX_FILE
from tests.receiver.ingest_driver import IngestDriver

SAMPLES = sorted((Path(__file__).parents[1] / "stored_formats").glob("version-[1-6]*"))
MEASUREMENT_BYTES = 64
SLOT_BYTES = 12 + MEASUREMENT_BYTES


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def load_sample(sample):
    """Return the configuration, the files and the measurements of the sample's receiver 0."""
    files = read_files(sample / "data" / "receiver-0")
    log = files.get(LOG_FILE, b"")
    slots = [log[offset : offset + SLOT_BYTES] for offset in range(0, len(log), SLOT_BYTES)]
    expected = {int.from_bytes(slot[4:10], "little"): slot[12:] for slot in slots if any(slot)}
    expected |= read_version_1_log(files, MEASUREMENT_BYTES)
    assert len(expected) > 50
    return Cluster.load(sample).configuration, files, expected


@pytest.mark.parametrize("sample", SAMPLES, ids=lambda path: path.name)
@pytest.mark.parametrize("write_count", range(5))
@pytest.mark.parametrize("torn_bytes", [1, 19, 1000])
def test_interrupted_migration_keeps_every_measurement(sample, write_count, torn_bytes):
    configuration, files, expected = load_sample(sample)
    driver = IngestDriver(files, **asdict(configuration))
    writes = (write for step in iterate_steps(configuration, 0, files) for write in step)
    for index, write in zip(range(write_count + 1), writes, strict=False):
        size = torn_bytes if index == write_count else None
        driver.apply_writes([write._replace(data=write.data[:size])])
    for step in iterate_steps(configuration, 0, files):
        driver.apply_writes(step)
    assert not any(iterate_steps(configuration, 0, files))
    assert files[MATRIX_FILE].startswith(b'{"format_version":3,')
    assert not any(map(files.get, VERSION_1_LOG_FILES))
    driver.restart()
    driver.observe_cluster(0, frame := max(expected) + 1)
    driver.now = 1000
    assert driver.send_frames(frame) + driver.commit() == [Acknowledgement([frame])]
    driver.restart()
    driver.complete_probe()
    assert {frame: driver.ingest.get_measurement(frame) for frame in expected} == expected


@pytest.mark.parametrize("key", ["cluster_id", "projection_count"])
def test_mistyped_fixed_key_changes_no_file(key):
    configuration, files, _ = load_sample(SAMPLES[0])
    band = replace(configuration.band, projection_count=8)
    changes = {"cluster_id": "other"} if key == "cluster_id" else {"band": band}
    assert not any(iterate_steps(replace(configuration, **changes), 0, files))


@pytest.fixture
def full_disk(monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "pwrite", fail_write)


def test_full_disk_stops_the_start_only_if_measurements_must_be_copied(full_disk, tmp_path):
    def run_migration(sample):
        directory = shutil.copytree(sample / "data" / "receiver-0", tmp_path / sample.name)
        migrate_receiver_data(Cluster.load(sample).configuration, 0, directory)

    with pytest.raises(OSError, match=r"cannot convert .* No space left"):
        run_migration(SAMPLES[0])
    run_migration(SAMPLES[-1])
    for sample in SAMPLES[0], SAMPLES[-1]:
        assert read_files(tmp_path / sample.name).items() >= load_sample(sample)[1].items()
