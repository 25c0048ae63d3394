"""The compiled path answers and stores exactly what the state machine would."""

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from spectrum_watch.protocol.framing import HEARTBEAT, MessageReader, encode_message
from spectrum_watch.protocol.fusion import Answer, Outcome, Request
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Measurement,
    RadioToReceiver,
    Refusal,
    Skip,
)
from spectrum_watch.receiver.express_kernel import IDLE, INTERRUPTED, respond
from tests.peers import AGGREGATOR, RADIO
from tests.receiver.driver import (
    CLOCK_FRAME,
    Driver,
    create_constant,
    create_measurement,
    create_request,
)

FIRST_FRAME = CLOCK_FRAME - 20


def decode_messages(data, kind):
    reader = MessageReader(msgspec.msgpack.Decoder(kind).decode, 2**20)
    reader.is_opening = False
    return reader.read_messages(data)


def call_kernel(express, inputs, now):
    arrays = [np.frombuffer(bytearray(data), np.uint8) for data in inputs]
    return respond(*express.arguments, *arrays, float(now))


class ExpressDriver(Driver):
    """Offers all data to the compiled path first, as the server does."""

    def __init__(self, is_enabled=True, **settings):
        self.is_enabled, self.sequence, self.statuses = False, 1, []
        super().__init__(**settings)
        self.send_frames(FIRST_FRAME - 1)
        self.report_saved(0)
        self.is_enabled = is_enabled

    def deliver(self, peer, *messages):
        machine, answers = self.machine, []
        if peer == AGGREGATOR:
            self.sequence += 1
            messages = [Request(self.sequence, item.progress, item.tasks) for item in messages]
        if self.is_enabled and (machine.express or machine.start_express(self.now)):
            express, data = machine.express, HEARTBEAT + b"".join(map(encode_message, messages))
            inputs = (data, b"") if peer == RADIO else (b"", data)
            size, status = call_kernel(express, inputs, self.now)
            self.statuses.append(status)
            answers = decode_messages(bytes(express.pursuit.output[:size]), Answer)
            machine.outbox += [(AGGREGATOR, answer) for answer in answers]
            if status < INTERRUPTED:
                return self.take_answers() if peer == AGGREGATOR else []
            offset = express.state["radio_offset" if peer == RADIO else "request_offset"]
            messages = decode_messages(data[offset:], RadioToReceiver | Request)
        return super().deliver(peer, *messages)


def test_steady_frames_are_answered_and_acknowledged_without_the_state_machine():
    driver, expected = ExpressDriver(), ExpressDriver(is_enabled=False)
    frames = list(range(FIRST_FRAME, FIRST_FRAME + 5))
    for frame in frames:
        driver.send_frames(frame)
        expected.send_frames(frame)
        assert driver.get_payload(frame) == expected.get_payload(frame)
    assert driver.statuses == [IDLE] * 10
    assert driver.commit()[0].frames == [FIRST_FRAME - 1, *frames]


def test_task_far_ahead_of_the_radio_is_reported_once_and_answered_later():
    driver = ExpressDriver()
    assert driver.get_outcome(FIRST_FRAME + 15) is Outcome.DELAYED
    assert driver.deliver(AGGREGATOR, create_request([]))[0].outcomes is None
    driver.send_frames(*range(FIRST_FRAME, FIRST_FRAME + 16))
    assert [list(answer.payloads) for answer in driver.take_answers()] == [[FIRST_FRAME + 15]]
    assert max(driver.statuses) < INTERRUPTED


@pytest.mark.parametrize("saved_end_frame", [0, 110, 300, FIRST_FRAME])
def test_backlog_and_recovery_frames_are_read_ahead(saved_end_frame):
    results = []
    for driver in (ExpressDriver(is_enabled=False), ExpressDriver()):
        driver.send_frames(*range(100, 150), *range(151, 900))
        driver.commit()
        driver.send_frames(FIRST_FRAME)
        driver.statuses.clear()
        results.append({})
        for frame in range(100, 900):
            request = create_request([frame], saved_end_frame, unclosed_count=saved_end_frame)
            for answer in driver.deliver(AGGREGATOR, request):
                results[-1] |= answer.payloads | (answer.outcomes or {})
    assert results[0] == results[1]
    assert [frame for frame, result in results[1].items() if type(result) is not bytes] == [150]
    assert driver.statuses.count(IDLE) >= 790


def test_resent_measurement_that_recovery_uses_before_its_commit_is_acknowledged():
    driver = ExpressDriver()
    driver.deliver(AGGREGATOR, create_request([], 200, unclosed_count=200))
    driver.send_frames(100, 101)
    for frame in (100, 101):
        driver.deliver(AGGREGATOR, create_request([frame], 200, unclosed_count=200))
    driver.report_saved(200)
    assert driver.commit() == [Acknowledgement([FIRST_FRAME - 1, 100, 101])]


def test_measurement_that_ingest_refuses_is_never_answered():
    driver, future_frame = ExpressDriver(), CLOCK_FRAME + 6
    driver.now += 0.001
    driver.send_frames(CLOCK_FRAME)
    replies = driver.send_frames(*range(CLOCK_FRAME + 1, future_frame + 1))
    assert [item.frame for item in replies if type(item) is Refusal] == [future_frame]
    assert driver.get_outcome(future_frame - 1) is Outcome.STORED
    answers = driver.deliver(AGGREGATOR, create_request([future_frame]))
    assert [answer.payloads for answer in answers] == [{}]


@pytest.mark.parametrize(
    "message", [create_measurement(FIRST_FRAME), create_request([FIRST_FRAME])]
)
def test_damaged_message_is_consumed_only_if_the_decoder_accepts_it(message):
    machine, data = ExpressDriver().machine, encode_message(message)
    is_radio = type(message) is Measurement
    for index in range(min(len(data), 40)):
        for value in (0, 0x7F, 0x91, 0xC5, 0xCF, 0xD3, 0xDC, 0xFF):
            damaged = data[:index] + bytes([value]) + data[index + 1 :]
            machine.start_express(0.0)
            express, machine.express = machine.express, None
            call_kernel(express, (damaged, b"") if is_radio else (b"", damaged), 0.0)
            offset = express.state["radio_offset" if is_radio else "request_offset"]
            assert len(decode_messages(damaged[:offset], type(message))) == (offset == len(data))


OFFSETS = st.integers(-3, 3)
EVENTS = st.one_of(
    st.tuples(
        st.sampled_from(["next", "next", "repeat", "zero", "nan", "skip", "commit"]), OFFSETS
    ),
    st.tuples(st.sampled_from(["next", "gap", "ask", "ask", "save"]), OFFSETS),
)


def record_history(driver, events):
    """Return each frame's payload or final outcome, and what the radio is told."""
    results, replies, frame, saved_end_frame = {}, [], FIRST_FRAME, 0
    for kind, offset in [*events, ("commit", 0)]:
        if kind == "commit":
            replies += driver.commit()
        elif kind in ("ask", "save"):
            if kind == "save":
                saved_end_frame = max(saved_end_frame, frame + offset - 2)
            request = create_request([frame + offset], saved_end_frame)
            driver.machine.outbox += [(AGGREGATOR, a) for a in driver.deliver(AGGREGATOR, request)]
        elif kind == "skip":
            replies += driver.deliver(RADIO, Skip(frame + offset))
        else:
            frame += offset if kind == "gap" else 0
            if kind in ("zero", "nan"):
                measurement = create_constant(frame, 0 if kind == "zero" else float("nan"))
            else:
                measurement = create_measurement(frame, frame - (kind == "repeat"))
            replies += driver.deliver(RADIO, measurement)
            frame += 1
        for answer in driver.take_answers():
            results |= answer.payloads
            outcomes = (answer.outcomes or {}).items()
            results |= {key: item for key, item in outcomes if item < Outcome.WAITING}
    return results, replies


@given(st.lists(EVENTS, max_size=60))
def test_any_sequence_of_events_gives_the_same_answers_and_replies(events):
    expected = record_history(ExpressDriver(is_enabled=False), events)
    assert record_history(ExpressDriver(), events) == expected
