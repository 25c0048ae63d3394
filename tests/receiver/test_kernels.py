"""The kernels admit what `Ingest` would, and answer as the stored measurements require."""

import math
import select
import socket
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.configuration import Band
from spectrum_watch.protocol.framing import HEARTBEAT, MessageReader, encode_message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    NUMBER_LIMIT,
    Answer,
    OpenFrames,
    Outcome,
    Progress,
    Request,
    Task,
)
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    RadioToReceiver,
    Refusal,
    RefusalReason,
    Skip,
)
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.receiver import kernels
from spectrum_watch.receiver.compiled_loop import INPUT_BYTES, LINK_TYPE, follow_requests
from spectrum_watch.receiver.ingest import Window
from spectrum_watch.receiver.kernels import IDLE, NEEDS_LOOKUP, OLD_FRAME_COUNT
from spectrum_watch.receiver.measurement_ring import MeasurementRing, encode_for_kernel
from spectrum_watch.receiver.task_queue import MAX_QUEUED_COUNT, TaskQueue
from spectrum_watch.recovery.pursuit import LocalPursuit, is_valid_measurement
from spectrum_watch.recovery.query import REPORT_SCAN, Query, State
from tests.peers import AGGREGATOR, BAND, RADIO, generate_matrix, generate_values
from tests.receiver.driver import (
    CLOCK_FRAME,
    QUERY,
    Driver,
    create_constant,
    create_measurement,
    create_request,
)

FIRST_FRAME = CLOCK_FRAME - 20


def decode_messages(data, kind):
    reader = MessageReader(msgspec.msgpack.Decoder(kind).decode, 2**22)
    reader.is_opening = False
    return reader.read_messages(data)


def accept_input(machine, queue, peer, data, now):
    array, ring = np.frombuffer(bytearray(data), np.uint8), machine.ring.arrays
    if peer == RADIO:
        return kernels.accept_measurements(ring, array, float(now))
    return kernels.accept_requests(ring, queue.arrays, array, float(now))


class KernelDriver(Driver):
    """Calls the kernels without the state machine where it can, as the compiled loop does.

    Unless `is_enabled`, nothing enters the ring, so every answer comes from the store.
    """

    def __init__(self, is_enabled=True, **settings):
        self.is_enabled, self.sequence, self.statuses = is_enabled, 1, []
        super().__init__(**settings)
        self.send_frames(FIRST_FRAME - 1)
        self.report_saved(0)

    def restart(self, *arguments):
        messages = super().restart(*arguments)
        if not self.is_enabled:
            self.machine.ingest.get_window = self.machine.ingest.get_measurement = lambda _: None
            self.machine.ingest.get_gap_window = lambda *_: Window(0, 0, 0, 0.0, b"")
        return messages

    def deliver(self, peer, *messages):
        machine = self.machine
        if peer == AGGREGATOR:
            self.sequence += 1
            messages = [Request(self.sequence, item.progress, item.tasks) for item in messages]
        if machine.is_steady and machine.queues[AGGREGATOR].activity[1]:
            queue, pursuit = machine.queues[AGGREGATOR], machine.ingest.pursuit
            data = HEARTBEAT + b"".join(map(encode_message, messages))
            offset = accept_input(machine, queue, peer, data, self.now)
            size, status = kernels.answer_tasks(
                machine.ring.arrays, queue.arrays, pursuit.kernel_arguments, pursuit.output
            )
            self.statuses.append(status)
            answers = decode_messages(bytes(pursuit.output[:size]), Answer)
            machine.outbox += [(AGGREGATOR, answer) for answer in answers]
            messages = decode_messages(data[offset:], RadioToReceiver | Request)
            if status < kernels.OUTPUT_FULL and not messages:
                return self.take_answers() if peer == AGGREGATOR else []
        return super().deliver(peer, *messages)


def test_steady_frames_are_answered_without_the_state_machine_and_acknowledged():
    driver, expected = KernelDriver(), KernelDriver(is_enabled=False)
    frames = list(range(FIRST_FRAME, FIRST_FRAME + 5))
    for frame in frames:
        driver.send_frames(frame)
        expected.send_frames(frame)
        assert driver.get_payload(frame) == expected.get_payload(frame)
    assert driver.statuses == [IDLE] * 10
    assert driver.machine.ingest.newest_frame == FIRST_FRAME - 1
    assert driver.commit()[0].frames == [FIRST_FRAME - 1, *frames]


def test_task_far_ahead_of_the_radio_is_reported_once_and_answered_later():
    driver = KernelDriver()
    assert driver.get_outcome(FIRST_FRAME + 15) is Outcome.DELAYED
    assert driver.deliver(AGGREGATOR, create_request([]))[0].outcomes is None
    driver.send_frames(*range(FIRST_FRAME, FIRST_FRAME + 16))
    assert [list(answer.payloads) for answer in driver.take_answers()] == [[FIRST_FRAME + 15]]
    assert max(driver.statuses) < NEEDS_LOOKUP


@pytest.mark.parametrize("saved_end_frame", [0, 110, 300, FIRST_FRAME])
def test_backlog_and_recovery_frames_are_read_ahead(saved_end_frame):
    results = []
    for driver in (KernelDriver(is_enabled=False), KernelDriver()):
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
    driver = KernelDriver()
    driver.deliver(AGGREGATOR, create_request([], 200, unclosed_count=200))
    driver.send_frames(100, 101)
    for frame in (100, 101):
        driver.deliver(AGGREGATOR, create_request([frame], 200, unclosed_count=200))
    driver.report_saved(200)
    assert driver.commit() == [Acknowledgement([FIRST_FRAME - 1, 100, 101])]


def test_measurement_that_ingest_refuses_is_never_answered():
    driver, future_frame = KernelDriver(), CLOCK_FRAME + 6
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
    data, peer = encode_message(message), RADIO if type(message) is Measurement else AGGREGATOR
    for index in range(min(len(data), 40)):
        for value in (0, 0x7F, 0x91, 0xC5, 0xC6, 0xCF, 0xD3, 0xDC, 0xFF):
            machine = KernelDriver().machine  # A ring admits each frame only once.
            damaged = data[:index] + bytes([value]) + data[index + 1 :]
            offset = accept_input(machine, TaskQueue(machine.ring), peer, damaged, 0)
            assert len(decode_messages(damaged[:offset], type(message))) == (offset == len(data))


FRAMES = st.integers(0, FRAME_LIMIT - 1)
TASKS = st.builds(
    Task,
    st.integers(0, NUMBER_LIMIT - 1),
    st.integers(1 - FRAME_LIMIT, FRAME_LIMIT - 1),
    st.binary(max_size=300),
    st.integers(1, FRAME_LIMIT - 1),
    st.booleans(),
)


@given(FRAMES, st.lists(TASKS, max_size=20), st.sampled_from([0, 70_000]))
def test_every_valid_request_is_queued_unchanged(saved_end_frame, tasks, query_size):
    queue, tasks = TaskQueue(MeasurementRing(BAND)), [Task(0, 0, bytes(query_size)), *tasks]
    queue.add_request(Request(1, Progress(0, saved_end_frame, 0), tasks), 0.0)
    queue.arrays[1]["needs_lookup"] = True
    for item, task in zip(queue.list_lookups(), tasks, strict=True):
        fields = item.frame - saved_end_frame, queue.get_query(item), item.frame_count
        assert Task(item.id, *fields, item.accepts_unproven) == task


def test_full_queue_drops_its_oldest_tasks():
    driver, frames = Driver(), range(2000, 2000 + MAX_QUEUED_COUNT + MAX_TASK_COUNT)
    for start in frames[::MAX_TASK_COUNT]:
        driver.deliver(AGGREGATOR, create_request(range(start, start + MAX_TASK_COUNT)))
    driver.deliver(AGGREGATOR, create_request([], clock_frame=frames.stop))
    driver.send_frames(*frames)
    answered = [task_id for answer in driver.take_answers() for task_id in answer.payloads]
    assert sorted(answered) == list(frames[MAX_TASK_COUNT:])


SPECIAL_VALUES = st.sampled_from([0.0, -0.0, 1e-45, 1.0, 3e38, np.inf, -np.inf, np.nan])


@given(SPECIAL_VALUES, SPECIAL_VALUES, st.integers(0, BAND.projection_count - 1))
def test_window_admits_exactly_the_valid_values(fill, value, index):
    values = np.full(BAND.projection_count, fill, "<f4")
    values[index] = value
    measurement = Measurement(FIRST_FRAME, values.tobytes())
    is_admitted = (
        KernelDriver().machine.ring.admit_measurements(encode_for_kernel(measurement), 0.0) > 0
    )
    assert is_admitted == is_valid_measurement(measurement.values)


def test_frames_that_share_a_row_are_each_answered_from_their_own_measurement():
    driver = Driver()
    stride = int(np.lcm(driver.machine.ring.recent_count, OLD_FRAME_COUNT))
    frames, pursuit = [5 + index * stride for index in range(4)], driver.machine.ingest.pursuit
    driver.deliver(AGGREGATOR, create_request([], clock_frame=frames[-1] + 1))
    driver.send_frames(*frames)
    driver.commit()
    (answer,) = driver.deliver(AGGREGATOR, create_request(frames, clock_frame=frames[-1] + 1))
    assert answer.payloads == {
        frame: pursuit.answer_query(QUERY.encoded, create_measurement(frame).values)
        for frame in frames
    }


def test_payload_beyond_the_two_byte_length_is_intact():
    pursuit = LocalPursuit(np.random.default_rng(0).standard_normal((8, 4096), np.float32))
    query = Query((0,), (), (State(0, REPORT_SCAN),), 1, 14).encoded
    values = generate_values(0)[:8].tobytes()
    expected, ring = pursuit.answer_query(query, values), MeasurementRing(Band(projection_count=8))
    ring.add_measurements([(0, values)])
    queue = TaskQueue(ring)
    queue.add_request(Request(1, Progress(0, 0, 0), [Task(1, 0, query), Task(2, 0, query)]), 0.0)
    queue.answer_tasks(pursuit)
    assert len(expected) >= 2**16
    assert [item.payloads for item in queue.take_answers()] == [{1: expected, 2: expected}]


PAGES = [OpenFrames(0, 7, ((5, 6),)), OpenFrames(7, 900, ((8, 9), (300, 400)))]


@pytest.mark.parametrize("split_offset", [2, 12, 30, 50, 75])
@pytest.mark.parametrize("pages", [[], PAGES])
def test_loop_continues_messages_in_parts_and_defers_open_frames(split_offset, pages):
    machine, buffers = KernelDriver().machine, np.empty((2, INPUT_BYTES), np.uint8)
    queues, pursuit = (machine.queues[AGGREGATOR].arrays,) * 2, machine.ingest.pursuit
    measurement = create_measurement(FIRST_FRAME)
    messages = [*pages[:1], create_request([FIRST_FRAME]), *pages[1:]], [measurement]
    inputs = [HEARTBEAT + b"".join(map(encode_message, items)) for items in messages]
    pairs = socket.socketpair(), socket.socketpair()
    links, epoll = np.zeros(2, LINK_TYPE), select.epoll()
    links["descriptor"] = [near.fileno() for near, _ in pairs]
    epoll.register(pairs[0][0], select.EPOLLIN)
    for part in slice(4 + split_offset), slice(4 + split_offset, None):
        for (_, far), data in zip(pairs, inputs, strict=True):
            far.sendall(data[part] or HEARTBEAT)
        arguments = machine.ring.arrays, queues, pursuit.kernel_arguments, pursuit.output
        follow_requests(*arguments, links, buffers, epoll.fileno(), math.inf, 0.0)
    epoll.close()
    *_, answer = decode_messages(pairs[0][1].recv(2**16), Answer)
    for near, far in pairs:
        near.close()
        far.close()
    expected = b"".join(map(encode_message, pages))
    assert links["unread_size"].tolist() == [len(expected), 0]
    assert buffers[0, : len(expected)].tobytes() == expected
    assert answer.payloads == {FIRST_FRAME: pursuit.answer_query(QUERY.encoded, measurement.values)}


OFFSETS = st.integers(-3, 3)
EVENTS = st.one_of(
    st.tuples(
        st.sampled_from(["next", "next", "repeat", "zero", "nan", "skip", "commit"]), OFFSETS
    ),
    st.tuples(
        st.sampled_from(["next", "gap", "ask", "ask", "save", "lose", "close", "burst"]), OFFSETS
    ),
)


def record_history(driver, events):
    """Return each frame's payload or final outcome, and what the radio is told."""
    results, replies, frame, saved_end_frame = {}, [], FIRST_FRAME, 0
    closed_end_frame = 0
    for kind, offset in [*events, ("commit", 0)]:
        if kind == "commit":
            replies += driver.commit()
        elif kind in ("ask", "save", "lose"):
            if kind != "ask":  # A lost frame is saved as `insufficient`, and so is not closed.
                saved_end_frame = max(saved_end_frame, frame + 2 * offset - 2)
                closed_end_frame = saved_end_frame if kind == "save" else closed_end_frame
            request = create_request(
                [frame + offset], saved_end_frame, unclosed_count=saved_end_frame - closed_end_frame
            )
            driver.machine.outbox += [(AGGREGATOR, a) for a in driver.deliver(AGGREGATOR, request)]
        elif kind == "close":
            message = OpenFrames(
                frame + offset, frame + offset + 5, ((frame + offset + 1, frame + offset + 3),)
            )
            saved_end_frame = max(saved_end_frame, message.end_frame)
            driver.machine.outbox += [
                (AGGREGATOR, a) for a in Driver.deliver(driver, AGGREGATOR, message)
            ]
        elif kind == "burst":
            measurements = list(map(create_measurement, range(frame, frame := frame + 4 + offset)))
            data = bytearray(b"".join(map(encode_message, measurements)))
            size = driver.machine.admit_measurements(data, driver.now)
            replies += driver.deliver(RADIO, *decode_messages(bytes(data[size:]), Measurement))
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
    expected = record_history(KernelDriver(is_enabled=False), events)
    assert record_history(KernelDriver(), events) == expected


@pytest.mark.parametrize("unclosed_count", [0, CLOCK_FRAME])
@pytest.mark.parametrize("has_loop", [False, True])
def test_radio_behind_the_saved_maps_is_handled_in_batches(unclosed_count, has_loop):
    driver, frames, replies = KernelDriver(), range(300, 900), []
    driver.files.clear()
    driver.restart()
    driver.deliver(RADIO, Matrix(generate_matrix().tobytes()))
    driver.deliver(AGGREGATOR, create_request([], 950, unclosed_count=min(unclosed_count, 950)))
    handle_message = driver.machine.ingest.handle_message = Mock(
        wraps=driver.machine.ingest.handle_message
    )
    for batch in np.split(np.array(frames), len(frames) if has_loop else 1):
        replies += driver.send_frames(*batch.tolist())
    replies += driver.commit()
    refusals = [Refusal(frame, RefusalReason.FRAME_CLOSED) for frame in frames]
    assert replies == ([Acknowledgement(list(frames))] if unclosed_count else refusals)
    assert handle_message.call_count == 1


IDLE_EVENTS = st.tuples(
    st.sampled_from(["ask", "ask", "ask", "range", "range", "skip", "measure", "wait", "commit"]),
    st.integers(-30, 30),
)


def record_idle_history(events, has_gaps):
    """Return every outcome and payload in order, and what the radio is told."""
    driver, history, saved_end_frame = Driver(), [], CLOCK_FRAME - 30
    if not has_gaps:
        driver.machine.ingest.find_gap_start = lambda: None
        driver.machine.ingest.find_skipped_frames = lambda: range(0)
    driver.deliver(AGGREGATOR, create_request([], saved_end_frame, unclosed_count=20))
    for task_id, (kind, offset) in enumerate(events):
        frame, clock_frame = CLOCK_FRAME + offset, CLOCK_FRAME + round(100 * driver.now)
        if kind in ("ask", "range"):
            frames, ranges = ([frame], []) if kind == "ask" else ([], [(frame - 15, frame - 10)])
            request = create_request(frames, saved_end_frame, ranges, clock_frame, QUERY, 20)
            request = replace(request, tasks=[replace(request.tasks[0], id=task_id)])
            history += driver.deliver(AGGREGATOR, request)
        elif kind == "commit":
            history += driver.commit()
        elif kind == "wait":
            driver.now += abs(offset) ** 2 / 300
        else:
            history += driver.deliver(
                RADIO, Skip(frame) if kind == "skip" else create_measurement(frame)
            )
        history += driver.take_answers()
    return history


@given(st.lists(IDLE_EVENTS, max_size=40))
def test_gap_gives_the_outcomes_of_the_state_machine(events):
    assert record_idle_history(events, True) == record_idle_history(events, False)


def test_recovery_of_skipped_frames_needs_no_state_machine():
    driver, frame = KernelDriver(), FIRST_FRAME + 10
    driver.deliver(RADIO, Skip(frame))
    assert driver.get_outcome(frame - 1) is Outcome.SKIPPED
    driver.send_frames(frame, frame + 1)
    driver.commit()
    driver.take_answers()

    def ask_range(start, end):
        request = create_request([], frame + 2, [(start, end)], unclosed_count=frame)
        driver.machine.outbox += [(AGGREGATOR, a) for a in driver.deliver(AGGREGATOR, request)]
        (outcomes,) = [answer.outcomes for answer in driver.take_answers() if answer.outcomes]
        return outcomes[start], driver.statuses[-1]

    assert ask_range(FIRST_FRAME, frame) == (Outcome.SKIPPED, IDLE)
    assert ask_range(FIRST_FRAME - 1, frame) == (Outcome.MIXED, NEEDS_LOOKUP)
    assert ask_range(FIRST_FRAME, frame + 1) == (Outcome.MIXED, NEEDS_LOOKUP)


def test_frames_of_an_idle_radio_are_classified_without_the_state_machine():
    driver = KernelDriver()
    driver.now += 5
    driver.commit()
    driver.statuses.clear()
    assert driver.get_outcome(FIRST_FRAME + 5) is Outcome.WAITING
    driver.deliver(RADIO, Skip(FIRST_FRAME + 3))
    driver.take_answers()
    assert driver.get_outcome(FIRST_FRAME + 1) is Outcome.SKIPPED
    assert driver.get_outcome(FIRST_FRAME + 4) is Outcome.IMMINENT
    assert len(driver.statuses) == 4
    assert max(driver.statuses) < kernels.OUTPUT_FULL
    (refusal,) = driver.send_frames(FIRST_FRAME + 1)
    assert refusal == Refusal(FIRST_FRAME + 1, RefusalReason.FRAME_CLOSED)
