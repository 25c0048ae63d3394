"""A measurement is acknowledged only once it is on disk, and is kept until its frame is closed."""

import gc
import hashlib
import tracemalloc
from functools import cache
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.fusion import OpenFrames, Outcome
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
    Skip,
)
from spectrum_watch.receiver import data_files
from spectrum_watch.receiver.data_files import LOG_FILE
from tests.peers import generate_matrix
from tests.receiver.ingest_driver import (
    CONFIGURATION,
    START_FRAME,
    IngestDriver,
    create_measurement,
)

SLOT_BYTES = 12 + len(create_measurement(0).values)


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
    driver.complete_probe()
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
    assert driver.ingest.describe_setup().saved_end_frame == 9
    assert driver.send_frames(*range(10, 2000)) == []
    assert driver.commit() + driver.commit() == [Acknowledgement(list(range(10, 2000)))]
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
    gc.collect()  # Empties the interpreter's free lists, whose size depends on earlier tests.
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
    driver.observe_cluster()
    driver.send_frames(5, 6)
    (name, offset, data), _ = driver.start_commit()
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


@pytest.mark.parametrize("capacity", [16, 400_000])
@pytest.mark.parametrize("damage", [b"", b"x"])
def test_repeated_buffer_is_invalid_after_a_restart_and_a_gap(capacity, damage):
    driver = IngestDriver(measurement_log_frames=capacity)
    driver.send_messages(*(create_measurement(frame, seed=5) for frame in range(3000)))
    driver.commit()
    driver.observe_cluster(5000)
    for _ in range(3):
        driver.commit()
    driver.files["matrix"] += damage
    driver.restart()
    driver.send_messages(Matrix(generate_matrix().tobytes()), create_measurement(6000, seed=5))
    assert driver.get_outcome(6000) is Outcome.INVALID


def test_resend_that_leaves_out_acknowledged_frames_is_no_repetition():
    driver = IngestDriver()
    driver.send_frames(6)
    driver.commit()
    driver.restart()
    driver.send_messages(create_measurement(5), create_measurement(7, seed=5))
    assert driver.ingest.classify_span(5, 8) is Outcome.STORED


def test_repetition_of_a_closed_frame_is_invalid():
    driver = IngestDriver()
    driver.observe_cluster(50)
    first_frame = driver.ingest.describe_setup().saved_end_frame
    driver.send_messages(*(create_measurement(frame, seed=5) for frame in range(first_frame, 52)))
    assert driver.ingest.classify_span(50, 52) is Outcome.INVALID


def test_full_log_refuses_new_frames_and_evicts_nothing():
    driver = IngestDriver(measurement_log_frames=3)
    driver.send_frames(0, 1, 2, 3, 4)
    driver.observe_cluster(0, 5)
    assert driver.commit() == [Acknowledgement([0, 1, 2])]
    assert driver.commit() == [Refusal(3, "log_full"), Refusal(4, "log_full")]
    assert driver.ingest.problem == "the measurement log is full"
    assert driver.has_frames(0, 1, 2, 3, 4)
    driver.observe_cluster(1)
    assert driver.send_frames(3) + driver.commit() == [Acknowledgement([3])]
    driver.restart()
    assert driver.has_frames(1, 2, 3)


@pytest.mark.parametrize("stride", [1, 2, 256])
def test_log_accepts_open_frames_up_to_its_capacity(stride):
    driver, frames = IngestDriver(measurement_log_frames=300), range(0, 300 * stride, stride)
    driver.observe_cluster(0, START_FRAME)
    assert driver.send_frames(*frames) + driver.commit() == [Acknowledgement(list(frames))]
    replies = driver.send_frames(frames.stop) + driver.commit() + driver.commit()
    assert replies == [Refusal(frames.stop, RefusalReason.LOG_FULL)]
    assert len(driver.files[LOG_FILE]) == 300 * SLOT_BYTES


def test_full_log_still_serves_live_frames_and_acknowledges_them_once_they_have_maps():
    driver = IngestDriver(measurement_log_frames=100)
    driver.send_frames(*range(100))
    driver.commit()
    for start in range(100, 9000, 100):
        frames = list(range(start, start + 100))
        assert driver.send_frames(*frames) + driver.commit() == []
        assert driver.has_frames(*frames)
        driver.ingest.observe_open_frames(OpenFrames(0, start + 100, ((0, 100),)))
        assert driver.commit() == [Acknowledgement(frames)]
    driver.restart()
    assert driver.has_frames(*range(100))


def test_frames_with_maps_use_no_capacity_even_after_a_restart():
    driver = IngestDriver(measurement_log_frames=500)
    for start in range(0, 5000, 50):
        frames = list(range(start, start + 50))
        assert driver.send_frames(*frames) + driver.commit() == [Acknowledgement(frames)]
        driver.ingest.observe_open_frames(OpenFrames(0, start + 50, ((10, 40),)))
    assert driver.send_frames(45) == [Refusal(45, "frame_closed")]
    assert len(driver.files[LOG_FILE]) <= 200 * SLOT_BYTES
    driver.restart()
    frames = list(range(5000, 5380))
    assert driver.send_frames(*frames) + driver.commit() == [Acknowledgement(frames)]
    assert driver.has_frames(*range(10, 40))


def test_older_frame_survives_in_the_slot_of_a_newer_closed_one():
    driver = IngestDriver()
    driver.send_frames(1000)
    driver.commit()
    driver.ingest.observe_open_frames(OpenFrames(0, 2000, ((5, 6),)))
    assert driver.send_frames(5) + driver.commit() + driver.commit() == [Acknowledgement([5])]
    driver.restart()
    assert driver.has_frames(5)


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
    driver.observe_cluster()
    driver.send_frames(5)
    driver.commit()
    driver.send_frames(6, 7)
    write, _ = driver.start_commit()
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


ACTION_NAMES = ["send", "send", "gap", "commit", "commit", "fail", "tear", "close"]
ACTIONS = st.sampled_from(ACTION_NAMES)


@cache
def get_values(frame):
    return create_measurement(frame).values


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


@pytest.mark.parametrize("seed", range(30))
def test_no_history_of_scattered_frames_and_new_matrices_loses_an_acknowledgement(seed):
    random, driver = Random(seed), IngestDriver(measurement_log_frames=(300, 400_000)[seed % 2])
    matrices = [generate_matrix(index).tobytes() for index in range(3)]
    matrix, digests, acknowledged, closed = matrices[0], {}, set(), set()
    for _ in range(120):
        action, start = random.choice([*ACTION_NAMES, "matrix"]), random.randrange(3000)
        frames = range(start, start + random.choice([1, 50, 600]))
        driver.observe_cluster(0, 4000)
        matrix = random.choice(matrices) if action == "matrix" else matrix
        driver.send_messages(Matrix(matrix))
        if action == "send":
            new_frames = [frame for frame in frames[:100] if frame not in digests]
            digests |= dict.fromkeys(new_frames, hashlib.sha256(matrix).digest())
            driver.send_frames(*new_frames)
        elif action == "close":
            closed.update(frames)
            driver.ingest.observe_open_frames(OpenFrames(start, frames.stop, ()))
        elif action == "tear":
            writes = driver.start_commit()
            index = random.randint(0, len(writes))
            torn = [item._replace(data=item.data[:40]) for item in writes[index : index + 1]]
            driver.apply_writes(writes[:index] + torn)
            driver.restart()
        else:
            driver.now += 1
            for message in driver.commit("I/O error" if action == "fail" else None):
                acknowledged.update(getattr(message, "frames", ()))
        for frame in acknowledged - closed:
            generation, values = driver.ingest.find_measurement(frame)
            assert (generation.digest, values) == (digests[frame], get_values(frame))


def test_log_is_small_while_frames_close_and_shrinks_after_an_outage():
    driver, sizes = IngestDriver(), {}
    for start in range(0, 9000, 50):
        driver.send_frames(*range(start, start + 50))
        driver.observe_cluster(2000 if 2000 < start < 8000 else start, start)
        driver.commit()
        sizes[start] = len(driver.files[LOG_FILE]) / SLOT_BYTES
    assert sizes[2000] <= 200
    assert sizes[7950] >= 6000
    assert sizes[8950] <= 200
    driver.restart()
    assert driver.has_frames(*range(8950, 9000))


def test_matrix_changes_once_frames_are_saved_and_old_measurements_are_kept():
    driver, other = IngestDriver(), Matrix(generate_matrix(1).tobytes())
    driver.send_frames(5)
    driver.commit()
    driver.restart()
    with pytest.raises(ProtocolError, match="cannot change"):
        driver.send_messages(other)
    driver.send_frames(6)
    writes = driver.start_commit()
    driver.observe_cluster(0, 7)
    assert driver.send_messages(other) == []
    driver.apply_writes(writes)
    driver.ingest.finish_commit(writes, None)
    assert driver.take_replies() == [Acknowledgement([6])]
    driver.send_frames(7)
    assert driver.commit() == [Acknowledgement([7])]
    for _ in range(2):
        assert driver.ingest.describe_setup().matrix_digest == hashlib.sha256(other.values).digest()
        assert [driver.ingest.get_measurement(frame) for frame in (5, 6)] == [None, None]
        assert driver.has_frames(7)
        assert driver.ingest.classify_span(5, 8) is Outcome.STORED
        driver.restart()
    driver.observe_cluster(7)
    driver.commit()
    assert driver.files["matrix"] == driver.files[LOG_FILE] == b""


def test_new_matrix_measures_frames_that_await_recovery():
    driver = IngestDriver()
    driver.observe_cluster(0, 100)
    driver.send_messages(Matrix(generate_matrix(1).tobytes()))
    assert driver.send_frames(5) + driver.commit() + driver.commit() == [Acknowledgement([5])]


def test_matrix_beyond_the_limit_is_refused_and_evicts_nothing():
    driver, count = IngestDriver(), data_files.MAX_GENERATION_COUNT
    driver.observe_cluster(0, 100)
    for index in range(count):
        driver.send_messages(Matrix(generate_matrix(index).tobytes()), create_measurement(index))
    with pytest.raises(ProtocolError, match="measurements of 16 matrices"):
        driver.send_messages(Matrix(generate_matrix(count).tobytes()))
    assert driver.ingest.classify_span(0, count) is Outcome.STORED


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


@pytest.mark.parametrize("name", ["matrix", "state-0"])
def test_no_flipped_bit_of_a_header_stops_the_receiver_or_loses_a_measurement(name):
    driver, matrix = IngestDriver(), Matrix(generate_matrix().tobytes())
    driver.observe_cluster()
    driver.send_frames(4)
    driver.commit()
    intact = driver.files[name]
    for bit in range(8 * (intact.index(b"\n") + 1)):
        damaged = bytearray(intact)
        damaged[bit // 8] ^= 1 << bit % 8
        driver.files[name] = bytes(damaged)
        driver.restart()
        driver.send_messages(matrix)
        assert driver.has_frames(4)


def test_data_directory_of_another_receiver_is_refused():
    driver = IngestDriver()
    driver.commit()
    with pytest.raises(InputError, match="belongs to receiver-0 of cluster test"):
        IngestDriver(driver.files, cluster_id="other")
