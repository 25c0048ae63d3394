"""A measurement is acknowledged only once it is on disk, and is kept until its frame is closed."""

import hashlib
import tracemalloc
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import asdict

from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
    Skip,
)
from spectrum_watch.receiver import storage
from spectrum_watch.receiver.storage import BLOCK_FRAME_COUNT, LOG_FILE
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import (
    CONFIGURATION,
    START_FRAME,
    IngestDriver,
    create_measurement,
)

SLOT_BYTES = 12 + len(create_measurement(0).values)
VERSION_1_DIRECTORY = Path(__file__).parents[1] / "stored_formats" / "version-1"


def test_acknowledgement_follows_the_write_but_use_does_not_wait_for_it():
    driver = IngestDriver()
    assert driver.send_frames(5, 6) == []
    assert driver.has_frames(5, 6)
    writes = driver.start_commit()
    assert driver.send_frames(5, 7) == []
    assert driver.ingest.classify_span(5, 8) is Outcome.STORED
    driver.ingest.finish_commit(writes, None)
    assert driver.take_replies() == [Acknowledgement([5, 6])]
    assert driver.commit() == [Acknowledgement([7])]


def test_restart_keeps_the_matrix_and_acknowledged_measurements():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    driver.send_frames(6)
    driver.restart()
    expected_digest = hashlib.sha256(generate_matrix().tobytes()).digest()
    assert driver.ingest.describe_setup().matrix_digest == expected_digest
    assert driver.has_frames(5)
    assert driver.get_outcome(6) is Outcome.WAITING


def test_resend_is_idempotent_and_another_value_is_a_conflict():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    for _ in range(2):
        assert driver.send_frames(5) == [Acknowledgement([5])]
        other = create_measurement(5, seed=0)
        assert driver.send_messages(other) == [Refusal(5, RefusalReason.CONFLICT)]
        assert driver.start_commit() == []
        assert driver.has_frames(5)
        driver.restart()
    assert driver.send_messages(create_measurement(4), other) == [Refusal(5, "conflict")]


def test_closed_and_future_frames_are_refused():
    driver, future_frame = IngestDriver(), START_FRAME + 100
    assert driver.send_frames(future_frame) == [Refusal(future_frame, RefusalReason.FUTURE_FRAME)]
    driver.observe_cluster(10)
    assert driver.send_frames(9, 10, future_frame) == [
        Refusal(9, RefusalReason.FRAME_CLOSED),
        Refusal(future_frame, RefusalReason.FUTURE_FRAME),
    ]
    assert driver.commit() == [Acknowledgement([10])]
    assert driver.get_outcome(11) is Outcome.WAITING


def test_insufficient_frames_are_accepted_and_kept_until_they_close():
    driver = IngestDriver()
    driver.observe_cluster(10, 2000)
    driver.observe_cluster(5, 5)  # A delayed request.
    assert driver.ingest.describe_setup().saved_end_frame == 10
    assert driver.send_frames(*range(10, 2000)) == []
    driver.commit()
    for _ in range(2):
        assert driver.has_frames(*range(10, 2000))
        assert driver.ingest.classify_span(10, 2000) is Outcome.STORED
        assert driver.ingest.classify_span(10, 2001) is Outcome.MIXED
        driver.restart()


def test_default_capacity_covers_an_outage_of_one_hour():
    assert CONFIGURATION.measurement_log_frames > 1.1 * CONFIGURATION.band.get_frame(3600)


def test_outage_is_not_held_in_memory():
    driver = IngestDriver()
    values = np.random.default_rng(0).standard_normal((20_000, 16), np.float32)
    tracemalloc.start()
    for frame, row in enumerate(values):
        driver.send_messages(Measurement(frame, row.tobytes()))
        if frame % 200 == 199:
            driver.commit()
    driver.files.clear()
    memory_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert memory_bytes < values.nbytes / 8


def test_skipped_is_final():
    driver = IngestDriver()
    driver.send_frames(5, 8)
    assert driver.send_frames(7) == []
    assert driver.get_outcome(6) is Outcome.SKIPPED
    driver.send_messages(Skip(10))
    assert driver.get_outcome(9) is Outcome.SKIPPED
    assert driver.send_frames(6, 9, 10) == [Refusal(6, "frame_closed"), Refusal(9, "frame_closed")]


def test_gap_of_a_torn_write_is_not_skipped_after_a_restart():
    driver = IngestDriver()
    driver.commit()
    driver.send_frames(5, 6)
    ((name, offset, data),) = driver.start_commit()
    driver.apply_writes([(name, offset + SLOT_BYTES, data[SLOT_BYTES:])])
    driver.restart()
    assert driver.get_outcome(5) is Outcome.WAITING
    assert driver.send_frames(5, 6) == [Acknowledgement([6])]
    assert driver.commit() == [Acknowledgement([5])]


def test_repeated_buffer_is_invalid_across_commits_and_restarts():
    driver = IngestDriver()
    driver.send_messages(*(create_measurement(frame, seed=5) for frame in (5, 6, 7)))
    assert driver.commit() == [Acknowledgement([5, 6, 7])]
    driver.restart()
    driver.send_messages(*(create_measurement(frame, seed=5) for frame in (8, 9)))
    driver.send_frames(10)
    assert driver.has_frames(5, 10)
    assert driver.ingest.classify_span(6, 10) is Outcome.INVALID
    assert [driver.ingest.get_measurement(frame) for frame in range(6, 10)] == [None] * 4


def test_full_log_refuses_until_maps_are_saved():
    driver = IngestDriver(measurement_log_frames=3)
    assert driver.send_frames(0, 1, 2, 3) == [Refusal(3, RefusalReason.LOG_FULL)]
    assert driver.ingest.get_measurement(3) is None
    assert driver.commit() == [Acknowledgement([0, 1, 2])]
    assert driver.ingest.problem == "the measurement log is full"
    driver.observe_cluster(1)
    assert driver.send_frames(3, 4) == [Refusal(4, RefusalReason.LOG_FULL)]
    assert driver.commit() == [Acknowledgement([3])]
    assert driver.counters["evicted_measurements"] == 0


def test_full_log_evicts_its_oldest_saved_frames_before_it_refuses_live_ones():
    driver = IngestDriver(measurement_log_frames=1000)
    driver.send_frames(*range(1000))
    driver.commit()
    driver.observe_cluster(0, 300)
    assert driver.send_frames(1000) == []
    assert driver.has_frames(BLOCK_FRAME_COUNT)
    assert driver.send_frames(*range(1001, 1300)) == []
    assert "evicts" in driver.ingest.problem
    assert driver.send_frames(1300, 7) == [Refusal(1300, "log_full"), Refusal(7, "frame_closed")]
    assert driver.counters["evicted_measurements"] == 300
    assert driver.ingest.classify_span(0, 300) is Outcome.SKIPPED
    driver.commit()
    driver.restart()
    assert driver.has_frames(*range(300, 1300))


def test_disk_error_stops_acknowledgements_says_why_and_resumes():
    driver, error = IngestDriver(), "No space left on device"
    driver.send_frames(5, 6)
    assert driver.commit(error) == []
    assert driver.send_frames(6) == []
    assert error in driver.ingest.problem
    driver.observe_cluster(6)
    assert driver.commit(error) == [Refusal(5, RefusalReason.DISK_ERROR)]
    assert driver.commit() == [Acknowledgement([6])]
    assert driver.ingest.problem is None
    driver.restart()
    assert driver.has_frames(6)


def test_write_torn_at_any_byte_never_yields_a_wrong_measurement():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    driver.send_frames(6, 7)
    (write,) = driver.start_commit()
    files = dict(driver.files)
    for size in range(len(write.data)):
        driver.files = dict(files)
        torn = write.data[:size] + bytes(byte ^ 0xFF for byte in write.data[size:])
        driver.apply_writes([write._replace(data=torn)])
        driver.restart()
        assert driver.has_frames(5)
        assert driver.has_frames(6) or driver.ingest.get_measurement(6) is None
        assert driver.get_outcome(7) is Outcome.WAITING


def test_slot_damaged_after_the_start_is_counted_and_never_returned():
    driver = IngestDriver()
    driver.send_frames(0, 1)
    driver.commit()
    driver.restart()
    driver.apply_writes([(LOG_FILE, 20, b"damage")])
    assert driver.ingest.get_measurement(0) is None
    assert driver.ingest.classify_span(0, 2) is Outcome.MIXED
    driver.commit()
    assert driver.counters["damaged_measurements"] == 1


ACTIONS = st.sampled_from(["send", "send", "gap", "commit", "commit", "fail", "tear", "close"])


@settings(max_examples=80)
@given(st.lists(st.tuples(ACTIONS, st.sampled_from([1, 3, 100, 300])), min_size=15, max_size=50))
def test_no_history_loses_an_acknowledged_measurement_of_an_open_frame(steps):
    driver = IngestDriver()
    driver.commit()
    acknowledged, next_frame, closed_end_frame = set(), 0, 0
    for action, count in steps:
        if action in ("send", "gap"):
            driver.send_frames(*range(next_frame, next_frame + count * (action == "send")))
            next_frame += count
        elif action == "close":
            closed_end_frame = min(closed_end_frame + 2 * count, next_frame)
            driver.observe_cluster(closed_end_frame, next_frame)
        elif action == "tear":
            writes = driver.start_commit()
            driver.apply_writes([item._replace(data=item.data[: 50 * count]) for item in writes])
            driver.restart()
        else:
            for message in driver.commit("I/O error" if action == "fail" else None):
                acknowledged.update(getattr(message, "frames", ()))
    for _ in range(2):
        assert driver.has_frames(*acknowledged - set(range(closed_end_frame)))
        driver.restart()


def test_log_is_small_while_frames_close_and_shrinks_after_an_outage():
    driver, sizes = IngestDriver(), {}
    for start in range(0, 9000, 50):
        driver.send_frames(*range(start, start + 50))
        driver.observe_cluster(2000 if 2000 < start < 8000 else start, start)
        driver.commit()
        sizes[start] = len(driver.files[LOG_FILE]) / SLOT_BYTES
    assert sizes[2000] <= 2 * BLOCK_FRAME_COUNT
    assert sizes[7950] >= 6000
    assert sizes[8950] <= 2 * BLOCK_FRAME_COUNT
    driver.restart()
    assert driver.has_frames(*range(8950, 9000))


def test_matrix_changes_once_frames_are_saved_and_old_measurements_are_never_used():
    driver, other = IngestDriver(), Matrix(generate_matrix(1).tobytes())
    driver.send_frames(5)
    driver.commit()
    driver.restart()
    with pytest.raises(ProtocolError, match="cannot change"):
        driver.send_messages(other)
    driver.send_frames(6)
    writes = driver.start_commit()
    driver.observe_cluster(0, 7)
    assert driver.send_messages(other) == [Refusal(6, RefusalReason.FRAME_CLOSED)]
    driver.apply_writes(writes)
    driver.ingest.finish_commit(writes, None)
    assert driver.counters["evicted_measurements"] == 1
    driver.send_frames(7)
    assert driver.commit() == [Acknowledgement([7])]
    for _ in range(2):
        assert driver.ingest.describe_setup().matrix_digest == hashlib.sha256(other.values).digest()
        assert [driver.ingest.get_measurement(frame) for frame in (5, 6)] == [None, None]
        assert driver.has_frames(7)
        driver.restart()


def test_old_measurements_are_not_used_if_only_the_new_matrix_reached_the_disk():
    driver = IngestDriver()
    driver.send_frames(5)
    driver.commit()
    driver.observe_cluster(0, 6)
    driver.send_messages(Matrix(generate_matrix(1).tobytes()))
    driver.commit()
    driver.restart()
    assert driver.ingest.get_measurement(5) is None


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        (Matrix(b"1234"), "has 4 bytes"),
        (Matrix((generate_matrix() * np.float32("nan")).tobytes()), "non-finite"),
        (Matrix(np.ones_like(generate_matrix()).tobytes()), "linearly dependent"),
        (Measurement(5, b"1234"), "has 4 bytes"),
    ],
    ids=["short matrix", "non-finite matrix", "singular matrix", "short measurement"],
)
def test_malformed_message_names_its_cause_and_changes_nothing(message, cause):
    driver = IngestDriver()
    driver.send_frames(4)
    driver.observe_cluster(0, 5)
    with pytest.raises(ProtocolError, match=cause):
        driver.send_messages(message)
    driver.send_frames(5)
    assert driver.has_frames(4, 5)


@pytest.mark.parametrize("prefix", [b"", b'{"x":' + b"[" * 100_000], ids=["truncated", "nested"])
def test_damaged_matrix_is_requested_again_and_its_measurements_survive(prefix):
    driver = IngestDriver()
    driver.send_frames(4)
    driver.commit()
    driver.files["matrix"] = prefix + driver.files["matrix"][:-1]
    driver.restart()
    assert driver.ingest.describe_setup().matrix_digest is None
    with pytest.raises(ProtocolError, match="before the matrix"):
        driver.send_frames(0)
    driver.send_messages(Skip(10))
    assert driver.get_outcome(4) is Outcome.WAITING
    driver.send_messages(Matrix(generate_matrix().tobytes()))
    driver.commit()
    for _ in range(2):
        assert driver.has_frames(4)
        driver.restart()


def test_data_directory_of_another_receiver_is_refused():
    driver = IngestDriver()
    driver.commit()
    with pytest.raises(InputError, match="belongs to receiver-0 of cluster test"):
        IngestDriver(driver.files, cluster_id="other")


@pytest.mark.parametrize("write_count", range(7))
def test_migration_from_version_1_keeps_every_measurement_if_it_is_interrupted(write_count):
    configuration = Cluster.load(VERSION_1_DIRECTORY).configuration
    paths = (VERSION_1_DIRECTORY / "data" / "receiver-0").iterdir()
    files = {path.name: path.read_bytes() for path in paths}
    expected = storage.read_version_1_log(files, 64)
    assert len(expected) > 50
    driver = IngestDriver(files, **asdict(configuration))
    driver.observe_cluster(0, max(expected) + 1)
    assert driver.commit("No space left on device") == []
    driver.apply_writes(driver.start_commit()[:write_count])
    for _ in range(2):
        driver.restart()
        assert {frame: driver.ingest.get_measurement(frame) for frame in expected} == expected
        assert driver.commit() == []
    assert files["matrix"].startswith(b'{"format_version":2')
