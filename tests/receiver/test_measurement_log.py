"""A measurement is acknowledged only once it is on disk, and is kept until its map is saved."""

import hashlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
)
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.recovery.pursuit import LocalPursuit
from tests.peers import AGGREGATOR, RADIO, generate_matrix, generate_values
from tests.receiver.driver import CLOCK_FRAME, CONFIGURATION, QUERY, Driver, create_measurement

PURSUIT = LocalPursuit(generate_matrix())


def compute_payload(frame):
    return PURSUIT.answer(QUERY.encoded, 1, generate_values(frame).tobytes())


def test_acknowledgement_follows_the_write_but_use_does_not_wait_for_it():
    driver = Driver()
    assert driver.send_frames(5, 6) == []
    assert driver.get_payload(5) == compute_payload(5)
    writes = driver.start_commit()
    assert driver.send_frames(5, 7) == []
    driver.machine.finish_commit(writes, None)
    assert driver.take_messages(RADIO) == [Acknowledgement([5, 6])]
    assert driver.commit() == [Acknowledgement([7])]


def test_restart_keeps_the_matrix_and_acknowledged_measurements():
    driver = Driver()
    driver.send_frames(5)
    driver.commit()
    driver.send_frames(6)
    driver.restart()
    driver.report_saved(0)
    (setup,) = driver.take_messages(RADIO)
    assert setup.matrix_digest == hashlib.sha256(generate_matrix().tobytes()).digest()
    assert driver.get_payload(5) == compute_payload(5)
    assert driver.get_outcome(6) is Outcome.WAITING


def test_resend_is_idempotent_and_another_value_is_a_conflict():
    driver = Driver()
    driver.send_frames(5)
    driver.commit()
    for _ in range(2):
        assert driver.send_frames(5) == [Acknowledgement([5])]
        other = create_measurement(5, seed=0)
        assert driver.deliver(RADIO, other) == [Refusal(5, RefusalReason.CONFLICT)]
        assert driver.start_commit() == []
        assert driver.get_payload(5) == compute_payload(5)
        driver.restart()


def test_closed_and_future_frames_are_refused():
    driver, future_frame = Driver(), CLOCK_FRAME + 100
    assert driver.send_frames(future_frame) == [Refusal(future_frame, RefusalReason.FUTURE_FRAME)]
    driver.report_saved(10)
    assert driver.send_frames(9, 10, future_frame) == [
        Refusal(9, RefusalReason.FRAME_CLOSED),
        Refusal(future_frame, RefusalReason.FUTURE_FRAME),
    ]
    assert driver.commit() == [Acknowledgement([10])]
    assert driver.get_outcome(11) is Outcome.WAITING


def test_full_log_refuses_until_maps_are_saved():
    driver = Driver(measurement_log_frames=3)
    assert driver.send_frames(0, 1, 2, 3) == [Refusal(3, RefusalReason.LOG_FULL)]
    assert driver.commit() == [Acknowledgement([0, 1, 2])]
    assert "log is full" in driver.take_messages(AGGREGATOR)[-1].problem
    driver.report_saved(1)
    assert driver.send_frames(3, 4) == [Refusal(4, RefusalReason.LOG_FULL)]
    assert driver.commit() == [Acknowledgement([3])]


def test_disk_error_stops_acknowledgements_says_why_and_resumes():
    driver = Driver()
    driver.send_frames(5, 6)
    assert driver.commit("No space left on device") == []
    assert driver.send_frames(6) == []
    driver.machine.advance(driver.now)
    assert driver.commit("No space left on device") == []
    assert "No space left on device" in driver.take_messages(AGGREGATOR)[-1].problem
    driver.report_saved(6)
    assert driver.commit("No space left on device") == [Refusal(5, RefusalReason.DISK_ERROR)]
    assert driver.commit() == [Acknowledgement([6])]
    driver.commit()
    assert driver.take_messages(AGGREGATOR)[-1].problem is None
    driver.restart()
    assert driver.get_payload(6) == compute_payload(6)


def test_write_torn_at_any_byte_never_yields_a_wrong_measurement():
    driver = Driver()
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
        assert driver.get_payload(5) == compute_payload(5)
        assert driver.get_payload(6) in (b"", compute_payload(6))
        assert driver.get_outcome(7) is Outcome.WAITING


@settings(max_examples=150)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["send", "send", "commit", "commit", "fail", "tear", "save"]),
            st.integers(1, 5),
        ),
        min_size=15,
        max_size=60,
    )
)
def test_no_history_loses_an_acknowledged_measurement_of_an_unsaved_frame(steps):
    driver = Driver()
    driver.commit()
    acknowledged, next_frame, saved_end_frame = set(), 0, 0
    for action, count in steps:
        if action == "send":
            driver.send_frames(*range(next_frame, next_frame + count))
            next_frame += count
        elif action == "save":
            saved_end_frame = min(saved_end_frame + count, next_frame)
            driver.report_saved(saved_end_frame)
        elif action == "tear":
            writes = driver.start_commit()
            driver.apply_writes([item._replace(data=item.data[: 50 * count]) for item in writes])
            driver.restart()
        else:
            for message in driver.commit("I/O error" if action == "fail" else None):
                acknowledged.update(getattr(message, "frames", ()))
    driver.restart()
    for frame in acknowledged - set(range(saved_end_frame)):
        assert driver.get_payload(frame) == compute_payload(frame)


def test_log_stays_small_while_maps_are_saved():
    driver = Driver()
    for start in range(0, 900, 10):
        driver.send_frames(*range(start, start + 10))
        driver.report_saved(start)
        driver.commit()
    log_size = sum(len(data) for name, data in driver.files.items() if name != "matrix")
    assert log_size < 60 * len(create_measurement(0).values)


def test_matrix_cannot_change_under_unsaved_measurements():
    driver, other = Driver(), Matrix(generate_matrix(1).tobytes())
    driver.send_frames(5)
    with pytest.raises(ProtocolError, match="cannot change"):
        driver.deliver(RADIO, other)
    driver.report_saved(6)
    (setup,) = driver.deliver(RADIO, other)
    assert setup.matrix_digest == hashlib.sha256(other.values).digest()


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
    driver = Driver()
    with pytest.raises(ProtocolError, match=cause):
        driver.deliver(RADIO, message)
    driver.send_frames(5)
    assert driver.get_payload(5) == compute_payload(5)


@pytest.mark.parametrize("prefix", [b"", b'{"x":' + b"[" * 100_000], ids=["truncated", "nested"])
def test_damaged_matrix_is_requested_again(prefix):
    driver = Driver()
    driver.commit()
    driver.files["matrix"] = prefix + driver.files["matrix"][:-1]
    assert driver.restart()[0].matrix_digest is None
    with pytest.raises(ProtocolError, match="before the matrix"):
        driver.send_frames(5)


@pytest.mark.parametrize(("cluster_id", "number"), [(CONFIGURATION.cluster_id, 1), ("other", 0)])
def test_data_directory_of_another_receiver_is_refused(cluster_id, number):
    driver = Driver()
    driver.commit()
    with pytest.raises(InputError, match="belongs to receiver-0"):
        Receiver(replace(CONFIGURATION, cluster_id=cluster_id), number, driver.files, float)
