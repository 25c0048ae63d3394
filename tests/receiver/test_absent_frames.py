"""A receiver tells lost measurements from skipped frames, and remembers both after a restart."""

import os
import struct
from random import Random

import pytest

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Matrix, Refusal, Skip
from spectrum_watch.receiver import manifest
from spectrum_watch.receiver.absent_frames import MAX_RANGE_COUNT
from spectrum_watch.receiver.data_files import LOG_FILE, MANIFEST_FILE, MATRIX_FILE, Write
from spectrum_watch.receiver.disk import DataDirectory
from spectrum_watch.receiver.state_file import STATE_FILES
from tests.peers import AGGREGATOR, RADIO, generate_matrix
from tests.receiver.driver import Driver, create_request
from tests.receiver.ingest_driver import IngestDriver

DAMAGES = {
    "last page": lambda data: data[:-4096] + bytes(4096),
    "last byte": lambda data: data[:-1] + bytes([data[-1] ^ 1]),
    "truncated": lambda data: data[: len(data) // 2],
    "zeroed": lambda data: bytes(len(data)),
    "deleted": lambda data: b"",
}


def create_damaged_driver(frames, damage):
    driver = IngestDriver()
    driver.send_frames(*frames)
    assert driver.commit() == [Acknowledgement(list(frames))]
    driver.files[LOG_FILE] = DAMAGES[damage](driver.files[LOG_FILE])
    driver.restart()
    return driver


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("restart_count", [0, 2])
@pytest.mark.parametrize("stride", [1, 3])
def test_exactly_the_damaged_measurements_are_invalid(damage, restart_count, stride):
    frames = range(100, 100 + 200 * stride, stride)
    driver = create_damaged_driver(frames, damage)
    lost = [frame for frame in frames if not driver.has_frames(frame)]
    for start in range(1000, 1000 + 300 * restart_count, 300):  # These reuse the damaged slots.
        driver.send_frames(*range(start, start + 300))
        driver.commit()
        driver.restart()
    driver.send_frames(2000)
    outcomes = {frame: driver.get_outcome(frame) for frame in reversed(range(90, 710))}
    assert lost and lost == sorted(n for n, item in outcomes.items() if item is Outcome.INVALID)
    assert all(item is Outcome.SKIPPED for n, item in outcomes.items() if n not in frames)
    assert "damaged" in driver.ingest.problem


@pytest.mark.parametrize("is_radio_sending", [False, True])
def test_kernels_report_no_lost_measurement_as_skipped(is_radio_sending):
    driver = Driver()
    driver.send_frames(*range(100, 300))
    driver.commit()
    driver.files[LOG_FILE] = DAMAGES["last page"](driver.files[LOG_FILE])
    driver.restart()
    driver.report_saved(0)
    driver.send_frames(310) if is_radio_sending else driver.deliver(RADIO, Skip(310))
    for _ in range(2):
        assert driver.get_outcome(305) is Outcome.SKIPPED
        assert driver.get_outcome(299) is Outcome.INVALID


def test_measurements_of_a_damaged_previous_matrix_are_invalid():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    driver.observe_cluster(0, 6)
    driver.send_messages(Matrix(generate_matrix(1).tobytes()))
    driver.send_frames(7)
    driver.commit()
    driver.files[MATRIX_FILE] += b"x"
    driver.restart()
    driver.send_frames(8)
    assert [driver.get_outcome(frame) for frame in (5, 6)] == [Outcome.INVALID, Outcome.SKIPPED]


@pytest.mark.parametrize("seed", range(10))
def test_outdated_or_damaged_manifest_calls_no_open_frame_lost(seed):
    random, driver, manifests, sent = Random(seed), IngestDriver(), [], set()
    for start in range(1, 2000, 50):
        frames = [frame for frame in range(start, start + 50) if random.random() < 0.9]
        sent.update(frames)
        driver.send_frames(*frames)
        driver.observe_cluster(min(start, 1500))
        driver.commit()
        manifests.append(driver.files[MANIFEST_FILE])
    driver.files[MANIFEST_FILE] = random.choice(manifests) + random.randbytes(4099) + b"\xff" * 64
    driver.restart()
    driver.send_frames(2010)
    for frame in range(1500, 2010):
        assert driver.get_outcome(frame) is (Outcome.STORED if frame in sent else Outcome.SKIPPED)
    assert driver.ingest.problem is None


def test_no_flipped_bit_of_a_manifest_calls_a_skipped_frame_lost():
    (entry,) = struct.unpack("<q", manifest.encode_entries([100], 1))
    files = {MANIFEST_FILE: struct.pack("<64Q", *(entry ^ 1 << bit for bit in range(64)))}
    assert manifest.find_unindexed_frames(files, MANIFEST_FILE, []).list_ranges() == ()


def test_lost_measurement_that_is_resent_is_stored_again():
    driver = create_damaged_driver(range(100, 300), "last page")
    driver.send_frames(310)
    assert driver.get_outcome(305) is Outcome.SKIPPED
    assert driver.send_frames(299) + driver.commit() == [Acknowledgement([310, 299])]
    assert driver.get_outcome(299) is Outcome.STORED


def test_manifest_costs_no_sync_and_fails_no_commit(tmp_path, monkeypatch):
    descriptors, directory = [], DataDirectory(tmp_path)
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, descriptors.append)
    (tmp_path / f"{MANIFEST_FILE}.1").mkdir()
    directory.perform_writes([Write(MANIFEST_FILE, 0, b"a"), Write(f"{MANIFEST_FILE}.1", 0, b"b")])
    assert ((tmp_path / MANIFEST_FILE).read_bytes(), descriptors) == (b"a", [])


@pytest.mark.xfail(strict=True, reason="journal/decisions/receiver/absent-frames.md#limits")
def test_damaged_last_page_is_reported_after_a_power_loss():
    driver = create_damaged_driver(range(100, 300), "last page")
    del driver.files[MANIFEST_FILE]
    driver.restart("second")
    driver.send_frames(310)
    assert driver.get_outcome(299) is Outcome.INVALID


@pytest.mark.parametrize("is_closed", [False, True])
def test_many_skips_survive_a_restart_in_a_small_state_file(is_closed):
    driver, count = IngestDriver(), 8 * MAX_RANGE_COUNT
    for start in range(0, 2 * count, 64):
        driver.send_frames(*range(start + 1, start + 64, 2))
        assert {driver.get_outcome(n) for n in range(start, start + 64, 2)} == {Outcome.SKIPPED}
        driver.observe_cluster((start + 64) * is_closed)
        driver.commit()
    assert max(len(driver.files[name]) for name in STATE_FILES) < 20 * MAX_RANGE_COUNT
    driver.restart()
    skipped = range(0, 2 * count, 2)
    assert driver.send_frames(*skipped) == [Refusal(frame, "frame_closed") for frame in skipped]
    assert driver.send_frames(2 * count) + driver.commit() == [Acknowledgement([2 * count])]


def test_stored_skips_cover_no_measurement_that_a_crash_loses():
    driver, frames = IngestDriver(), list(range(1, 4 * MAX_RANGE_COUNT, 2))
    driver.commit()
    driver.send_frames(*frames)
    assert {driver.get_outcome(frame - 1) for frame in frames} == {Outcome.SKIPPED}
    driver.apply_writes(item for item in driver.start_commit() if item.file_name in STATE_FILES)
    driver.restart()
    assert driver.send_frames(2, *frames) == [Refusal(2, "frame_closed")]
    assert driver.commit() == [Acknowledgement(frames)]


def test_state_file_is_written_only_for_a_new_skip():
    driver = IngestDriver()
    driver.observe_cluster()
    driver.send_frames(100, 102)
    for frame in 103, 104:
        assert driver.get_outcome(101) is Outcome.SKIPPED
        driver.commit()
        driver.send_frames(frame)
    driver.observe_cluster(104)
    assert {item.file_name for item in driver.start_commit()} == {LOG_FILE, MANIFEST_FILE}


def test_skip_that_a_kernel_reported_survives_a_restart():
    driver = Driver()
    driver.report_saved(0)
    driver.deliver(RADIO, Skip(310))
    driver.deliver(AGGREGATOR, create_request([305]))
    driver.commit()
    driver.restart()
    assert Refusal(305, "frame_closed") in driver.send_frames(305)


@pytest.mark.xfail(strict=True, reason="journal/decisions/receiver/absent-frames.md#limits")
def test_reported_skip_survives_a_crash_before_the_next_commit():
    driver = IngestDriver()
    driver.send_frames(100)
    driver.commit()
    driver.send_frames(102)
    assert driver.get_outcome(101) is Outcome.SKIPPED
    driver.restart()
    assert driver.send_frames(101) == [Refusal(101, "frame_closed")]
