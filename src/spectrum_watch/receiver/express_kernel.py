"""The compiled half of `express.py`: from the bytes of the two busy links to an encoded `Answer`.

It stops before anything that is not a measurement in sequence or a request for single frames,
so it needs no error handling: the state machine gets the same bytes.
"""

from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol import compiled_framing as framing
from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import NUMBER_LIMIT, Answer, Outcome, Request
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.recovery.kernels.algebra import Bytes, compile_entry_point, compile_subroutine
from spectrum_watch.recovery.kernels.answers import write_answer
from spectrum_watch.recovery.pursuit import OUTPUT_HEADROOM_BYTES, KernelArguments

QUEUE_TASK_COUNT = 256
OLD_FRAME_COUNT = 1024
"""The first rows of the measurements are a ring of backlog and recovery frames. It holds the 512
that can be in flight, and the read-ahead."""
ANSWER_BUFFER_BYTES = OUTPUT_HEADROOM_BYTES // 2
"""No further task is answered once a message has this size."""

STATE_TYPE = np.dtype(
    [
        ("frame_period_ms", np.int64),
        ("imminent_frame_count", np.int64),
        ("first_frame", np.int64),  # That of the first row after the ring.
        ("end_frame", np.int64),
        ("limit_frame", np.int64),
        ("max_offset_s", np.float64),
        ("radio_offset_s", np.float64),
        ("request_offset_s", np.float64),
        ("clock_time_ms", np.int64),
        ("closed_end_frame", np.int64),
        ("saved_end_frame", np.int64),
        ("sequence", np.int64),
        ("is_paced", np.bool_),
        ("radio_offset", np.int64),  # How much of each input the last call consumed.
        ("request_offset", np.int64),
        ("task_count", np.int64),
        ("tasks", np.int64, (QUEUE_TASK_COUNT, 5)),  # Id, frame, range in `queries`, is_live.
        ("queries", np.uint8, 1 << 16),
        ("old_frames", np.int64, OLD_FRAME_COUNT),
    ],
    align=True,
)
State = Any

IDLE, WAITING_FOR_RADIO, INTERRUPTED = range(3)
"""The last needs the state machine: for the unconsumed input, or for a task."""

_FALSE = 0xC2
_DELAYED = int(Outcome.DELAYED)
_MEASUREMENT_TAG, _REQUEST_TAG, _ANSWER_TAG = (
    cast(int, kind.__struct_config__.tag) for kind in (Measurement, Request, Answer)
)


@compile_entry_point
def respond(
    states: NDArray[np.void],
    measurements: Bytes,
    pursuit: KernelArguments,
    output: Bytes,
    radio: Bytes,
    requests: Bytes,
    now: float,
) -> tuple[int, int]:
    """Consume both inputs, and answer the tasks that have measurements, in the order asked.

    Return the size of the message that starts `output`, and a status.
    """
    state: State = states[0]
    state.radio_offset = state.request_offset = 0
    sequence, old_task_count, size = state.sequence, state.task_count, 1
    while size:
        size = _accept_measurement(state, measurements, radio[state.radio_offset :], now)
        state.radio_offset += size
    size = 1
    while size:
        size = _accept_request(state, requests[state.request_offset :], now)
        state.request_offset += size
    is_consumed = state.radio_offset == len(radio) and state.request_offset == len(requests)

    output[HEADER_BYTES], output[HEADER_BYTES + 1] = framing.FIXED_ARRAY + 4, _ANSWER_TAG
    map_offset = framing.write_integer(output, HEADER_BYTES + 2, state.sequence)
    size, payload_count, kept_count, is_blocked, is_overdue = map_offset + 3, 0, 0, False, False
    old_kept_count = 0
    for index in range(state.task_count):
        task_id, frame, start, end, is_live = state.tasks[index]
        if is_live and frame < state.saved_end_frame:
            continue
        row = _find_row(state, frame)
        if is_live and frame >= state.end_frame:
            is_overdue |= (frame + 1) * state.frame_period_ms <= state.clock_time_ms
        elif not is_blocked and row >= 0 and size < ANSWER_BUFFER_BYTES:
            offset = framing.write_integer(output, size, task_id)
            payload_size = write_answer(
                state.queries[start:end].view(np.uint16),
                measurements[row].view(np.float32),
                *pursuit,
                output[offset + 3 :],
            )
            if 0 <= payload_size < ANSWER_BUFFER_BYTES // 2:
                output[offset] = framing.BIN_16
                size = framing.write_big_endian(output, offset + 1, 2, payload_size) + payload_size
                payload_count += 1
                continue
            is_blocked = True
        else:
            is_blocked = True
        _keep_task(state, kept_count, task_id, frame, state.queries[start:end], is_live != 0)
        kept_count += 1
        old_kept_count += index < old_task_count
    state.task_count = kept_count
    output[map_offset] = framing.MAP_16
    framing.write_big_endian(output, map_offset + 1, 2, payload_count)
    size = _write_outcomes(state, old_kept_count, output, size)
    framing.write_big_endian(output, 0, HEADER_BYTES, size - HEADER_BYTES)
    # Each request of a link that skips no tick may cost one more wake-up.
    is_urgent = is_overdue and state.sequence != sequence and not state.is_paced
    status = WAITING_FOR_RADIO if is_urgent else IDLE
    status = status if is_consumed and not is_blocked else INTERRUPTED
    has_answer = payload_count > 0 or state.sequence != sequence
    return size * has_answer, status


@compile_subroutine
def _find_row(state: State, frame: int) -> int:
    if state.first_frame <= frame < state.end_frame:
        return OLD_FRAME_COUNT + frame - state.first_frame
    row = frame % OLD_FRAME_COUNT
    return row if frame < state.first_frame and state.old_frames[row] == frame else -1


@compile_subroutine
def _write_outcomes(state: State, first_index: int, output: Bytes, offset: int) -> int:
    """Report the queued tasks from `first_index` on that are too far ahead to be waited for."""
    size, count = offset + 3, 0
    for index in range(first_index, state.task_count):
        if state.tasks[index, 1] >= state.end_frame + state.imminent_frame_count:
            size = framing.write_integer(output, size, state.tasks[index, 0]) + 1
            output[size - 1], count = _DELAYED, count + 1
    output[offset] = framing.MAP_16 if count else framing.NIL
    framing.write_big_endian(output, offset + 1, 2, count)
    return size if count else offset + 1


@compile_subroutine
def _accept_measurement(state: State, measurements: Bytes, data: Bytes, now: float) -> int:
    """Store the first message of `data` if the window admits it. Return its size, or 0."""
    body, size = _split_message(data)
    if not len(body):
        return size
    offset = framing.expect_byte(body, 0, framing.FIXED_ARRAY + 3)
    offset = framing.expect_byte(body, offset, _MEASUREMENT_TAG)
    frame, offset = framing.read_integer(body, offset, state.limit_frame)
    values, offset = framing.read_binary(body, offset)
    offset_s = frame * (state.frame_period_ms / 1000) - now
    if not (
        offset == len(body)
        and len(values) == measurements.shape[1]
        and frame == state.end_frame >= state.saved_end_frame
        and offset_s <= state.max_offset_s
    ):
        return 0
    row, difference = OLD_FRAME_COUNT + frame - state.first_frame, 0
    for index in range(len(values)):
        measurements[row, index] = values[index]
        difference |= values[index] ^ measurements[row - 1, index]
    if not difference:  # A repetition is not valid.
        return 0
    state.end_frame += 1
    state.radio_offset_s = max(state.radio_offset_s, offset_s)
    return size


@compile_subroutine
def _accept_request(state: State, data: Bytes, now: float) -> int:
    """Queue the tasks of the first message of `data`, all or none. Return its size, or 0."""
    body, size = _split_message(data)
    if not len(body):
        return size
    offset = framing.expect_byte(body, 0, framing.FIXED_ARRAY + 4)
    offset = framing.expect_byte(body, offset, _REQUEST_TAG)
    sequence, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
    offset = framing.expect_byte(body, offset, framing.FIXED_ARRAY + 3)
    clock_time_ms, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
    saved_end_frame, offset = framing.read_integer(body, offset, FRAME_LIMIT)
    unclosed_frame_count, offset = framing.read_integer(body, offset, FRAME_LIMIT)
    task_count, offset = framing.read_array_length(body, offset)
    for index in range(state.task_count, state.task_count + task_count):
        offset = framing.expect_byte(body, offset, framing.FIXED_ARRAY + 5)
        task_id, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
        frame_offset, offset = framing.read_signed_integer(body, offset, FRAME_LIMIT)
        query, offset = framing.read_binary(body, offset)
        offset = framing.expect_byte(body, offset, 1)
        offset = framing.expect_byte(body, offset, _FALSE)  # `Task.accepts_unproven`
        frame = saved_end_frame + frame_offset
        if not _keep_task(state, index, task_id, frame, query, frame_offset >= 0):
            return 0
    if offset != len(body):
        return 0
    state.task_count += task_count
    state.is_paced = sequence > state.sequence + 1
    state.sequence, state.clock_time_ms = sequence, clock_time_ms
    state.saved_end_frame = max(state.saved_end_frame, saved_end_frame)
    state.closed_end_frame = max(state.closed_end_frame, saved_end_frame - unclosed_frame_count)
    state.request_offset_s = max(state.request_offset_s, clock_time_ms / 1000 - now)
    return size


@compile_subroutine
def _split_message(data: Bytes) -> tuple[Bytes, int]:
    """Return the first message's body and whole size. The size is 0 if it is incomplete."""
    body_size, offset = framing.read_big_endian(data, 0, HEADER_BYTES)
    size = offset + body_size if offset + body_size <= len(data) else 0
    return data[min(HEADER_BYTES, size) : size], size


@compile_entry_point
def add_task(states: NDArray[np.void], task_id: int, frame: int, query: bytes) -> bool:
    """Queue a live task of the state machine. Return False if it has no room."""
    state: State = states[0]
    data = np.frombuffer(query, np.uint8)
    is_kept = _keep_task(state, state.task_count, task_id, frame, data, True)
    state.task_count += is_kept
    return bool(is_kept)


@compile_subroutine
def _keep_task(
    state: State, index: int, task_id: int, frame: int, query: Bytes, is_live: bool
) -> bool:
    """Write entry `index` of the queue. `query` may be that of the same or a later entry."""
    start = state.tasks[index - 1, 3] if index else 0
    end = start + len(query)
    if index >= QUEUE_TASK_COUNT or end > len(state.queries) or len(query) % 2 or not len(query):
        return False
    for offset in range(len(query)):
        state.queries[start + offset] = query[offset]
    task = state.tasks[index]
    task[0], task[1], task[2], task[3], task[4] = task_id, frame, start, end, is_live
    return True
