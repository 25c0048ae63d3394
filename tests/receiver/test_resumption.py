"""An idle radio's first measurement, and the recovery of the frames before it, in the kernels."""

import math
import select
import socket
import time
from unittest.mock import Mock

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.fusion import Health, Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Refusal, RefusalReason, Skip
from spectrum_watch.receiver.compiled_loop import INPUT_BYTES, LINK_TYPE, follow_requests
from spectrum_watch.receiver.kernels import OUTPUT_FULL
from tests.peers import AGGREGATOR, RADIO
from tests.receiver.driver import (
    CLOCK_FRAME,
    create_constant,
    create_measurement,
    create_request,
)
from tests.receiver.test_kernels import FIRST_FRAME, KernelDriver


class IdleDriver(KernelDriver):
    """Its radio has been idle for a second. Unless `is_enabled`, the state machine decides all."""

    def __init__(self, is_enabled=True):
        super().__init__(is_enabled)
        if not is_enabled:
            ingest = self.machine.ingest
            ingest.find_gap_start = lambda: None
            ingest.find_skipped_frames = ingest.find_absent_frames = lambda: range(0)
        self.saved_end_frame, self.spans, self.results = FIRST_FRAME, [], {}
        self.commit()
        self.now += 1
        self.ask_frames(0, 0)
        self.commit()
        self.ask_frames(0, 0)

    @property
    def clock_frame(self):
        return CLOCK_FRAME + round(100 * self.now)

    def ask_frames(self, start, count):
        """Return the task's id. No frame since the first measurement is closed."""
        frames, ranges = [start] * (count == 1), [(start, start + count)] * (count > 1)
        saved = self.saved_end_frame
        request = create_request(
            frames, saved, ranges, self.clock_frame, unclosed_count=saved - FIRST_FRAME
        )
        self._clock_time_ms = request.progress.clock_time_ms  # That of a probe's reply.
        tasks = [replace(task, id=len(self.spans)) for task in request.tasks]
        self.record_answers(self.deliver(AGGREGATOR, replace(request, tasks=tasks)))
        self.spans.append(range(start, start + count))
        return len(self.spans) - 1

    def record_answers(self, answers=()):
        """Keep the payloads and the final outcomes."""
        for answer in [*answers, *self.take_answers()]:
            outcomes = (answer.outcomes or {}).items()
            self.results |= answer.payloads
            self.results |= {key: item for key, item in outcomes if item < Outcome.WAITING}


def test_first_live_measurement_is_answered_without_the_state_machine():
    driver = IdleDriver()
    frame = driver.clock_frame - 1
    driver.saved_end_frame = frame - 5
    earlier, first = (driver.ask_frames(item, 1) for item in (frame - 3, frame))
    advance = driver.machine.advance = Mock(wraps=driver.machine.advance)
    driver.send_frames(frame)
    driver.send_frames(frame + 1)
    second = driver.ask_frames(frame + 1, 1)
    assert not advance.called
    assert driver.results[earlier] is Outcome.SKIPPED
    query = create_request([frame]).tasks[0].query
    for task_id, item in (first, frame), (second, frame + 1):
        values = create_measurement(item).values
        assert driver.results[task_id] == driver.machine.ingest.pursuit.answer_query(query, values)
    assert driver.commit() == [Acknowledgement([frame, frame + 1])]
    healths = [item for item in driver.take_messages(AGGREGATOR) if type(item) is Health]
    assert healths[-1].is_radio_sending
    assert driver.send_frames(frame - 3) == [Refusal(frame - 3, RefusalReason.FRAME_CLOSED)]


def test_radio_with_a_backlog_is_reported_as_sending_at_once():
    driver = IdleDriver()
    driver.take_messages(AGGREGATOR)
    driver.send_frames(driver.clock_frame - 50)
    (health,) = driver.take_messages(AGGREGATOR)
    assert health.is_radio_sending


def test_recovery_of_omitted_frames_needs_no_state_machine_and_is_final():
    driver = IdleDriver()
    driver.saved_end_frame = driver.clock_frame - 2
    driver.ask_frames(0, 0)
    driver.send_frames(driver.clock_frame - 1)
    driver.commit()
    task_id = driver.ask_frames(FIRST_FRAME + 10, 20)
    assert driver.results[task_id] is Outcome.SKIPPED
    assert driver.statuses[-1] < OUTPUT_FULL
    replies = driver.send_frames(FIRST_FRAME + 9, FIRST_FRAME + 10, FIRST_FRAME + 30)
    assert replies == [Refusal(FIRST_FRAME + 10, RefusalReason.FRAME_CLOSED)]
    assert driver.commit() == [Acknowledgement([FIRST_FRAME + 9, FIRST_FRAME + 30])]


def test_loop_returns_once_the_resumption_delay_has_passed():
    driver = IdleDriver()
    machine, pursuit = driver.machine, driver.machine.ingest.pursuit
    machine.ring.arrays[0]["max_offset_s"] = math.inf  # The loop reads the real clock.
    near, far = socket.socketpair()
    with near, far, select.epoll() as epoll:
        near.setblocking(False)
        epoll.register(near, select.EPOLLIN)
        far.sendall(encode_message(create_measurement(driver.clock_frame - 1)))
        links = np.array([(near.fileno(), 0, 0.0, math.inf, *[0] * 7)], LINK_TYPE)
        queues, buffers = (machine.queues[AGGREGATOR].arrays,) * 2, np.zeros((3, INPUT_BYTES), "u1")
        arguments = machine.ring.arrays, queues, pursuit.kernel_arguments, pursuit.output, links
        follow_requests(*arguments, buffers, epoll.fileno(), math.inf, 0.0)  # This compiles it.
        assert machine.ring.has_radio_resumed
        far.sendall(encode_message(create_measurement(driver.clock_frame)))
        deadline = time.monotonic() + 30
        assert (
            follow_requests(*arguments, buffers, epoll.fileno(), math.inf, deadline) < deadline - 1
        )


KINDS = ["ask", "ask", "range", "save", "skip", "commit", "next", "jump", "jump", "repeat", "nan"]


def record_history(driver, events):
    """Return each task's payload or final outcome, and what the radio is told."""
    replies, next_frame = [], FIRST_FRAME
    for kind, offset in [*events, ("commit", 0)]:
        frame, message = driver.clock_frame + offset, None
        if kind == "commit":
            driver.now += 0.3 * (offset < -5)  # The radio then counts as idle.
            replies += driver.commit()
            driver.ask_frames(0, 0)
        elif kind == "ask":
            driver.ask_frames(frame, 1)
        elif kind == "range":
            driver.ask_frames(frame - 110, 5)
        elif kind == "save":
            driver.saved_end_frame = max(driver.saved_end_frame, frame - 5)
            driver.ask_frames(0, 0)
        elif kind == "skip":
            message = Skip(next_frame := max(frame, next_frame))
        elif kind == "resend":
            message = create_measurement(frame - 108 * (offset % 2))
        else:
            frame = next_frame if kind == "next" else max(frame, next_frame)
            message = create_measurement(frame, next_frame - 1 if kind == "repeat" else None)
            message = create_constant(frame, math.nan) if kind == "nan" else message
            next_frame = frame + 1
        replies += driver.deliver(RADIO, message) if message else []
        driver.record_answers()
    return driver.results, replies


@given(st.lists(st.tuples(st.sampled_from(KINDS), st.integers(-14, 4)), max_size=40))
def test_ascending_frames_give_the_results_of_the_state_machine(events):
    expected = record_history(IdleDriver(is_enabled=False), events)
    assert record_history(IdleDriver(), events) == expected


@given(
    st.lists(
        st.tuples(st.sampled_from([*KINDS, *["resend"] * 3]), st.integers(-14, 4)), max_size=40
    )
)
def test_no_frame_is_both_skipped_and_acknowledged(events):
    driver = IdleDriver()
    results, replies = record_history(driver, events)
    skipped = [driver.spans[key] for key, result in results.items() if result is Outcome.SKIPPED]
    acknowledged = [reply.frames for reply in replies if type(reply) is Acknowledgement]
    assert set().union(*skipped).isdisjoint(set().union(*acknowledged))
