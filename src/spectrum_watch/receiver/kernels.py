"""A receiver's answering path: from encoded measurements and requests to an encoded `Answer`.

`measurement_ring.py` and `task_queue.py` allocate the state, and the state machine and
`compiled_loop.py` both call these kernels on it. They send the radio nothing, and classify
only frames that the state machine has described. They stop before a message that they cannot
accept, which the decoder then gets.
"""

from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol import compiled_framing as framing
from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import MAX_TASK_COUNT, NUMBER_LIMIT, Answer, Outcome, Request
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.recovery.kernels.algebra import Bytes, compile_entry_point, compile_subroutine
from spectrum_watch.recovery.kernels.answers import write_answer
from spectrum_watch.recovery.pursuit import OUTPUT_HEADROOM_BYTES, KernelArguments

OLD_FRAME_COUNT = 1024
"""The last rows of a ring are for backlog and recovery frames: the 512 that can be in flight, and
the read-ahead."""
NO_FRAME = -NUMBER_LIMIT
NO_OUTCOME = -1
ANSWER_BUFFER_BYTES = OUTPUT_HEADROOM_BYTES // 2
"""No further task is answered once a message has this size."""

RING_TYPE = np.dtype(
    [
        ("frame_period_ms", np.int64),
        ("imminent_frame_count", np.int64),
        ("end_frame", np.int64),  # The first frame of which the radio has said nothing.
        ("window_end_frame", np.int64),  # No frame from `end_frame` up to this one is stored.
        ("limit_frame", np.int64),  # Frames from `end_frame` up to this one are admitted.
        ("refused_end_frame", np.int64),  # The window's frames before this one are closed.
        ("refused_count", np.int64),  # Their rows have the values, but NO_FRAME.
        ("is_refusing", np.int64),  # Whether the window admits only closed frames.
        ("gap_first_frame", np.int64),  # While the radio is idle, no frame from this one is stored.
        ("gap_end_frame", np.int64),  # The frame that has ended the gap, or NUMBER_LIMIT.
        ("resumption_frame", np.int64),  # A live one from here on may, and starts the window.
        ("resumption_count", np.int64),  # That window's length.
        ("resumption_delay_s", np.float64),  # The state machine must learn of it within this time.
        ("gap_imminent_end_frame", np.int64),
        ("gap_outcome", np.int64),  # That of the frames from the previous field's on.
        ("reported_skip_start_frame", np.int64),  # `saved_end_frame` at the gap's first skip.
        ("reported_skip_end_frame", np.int64),
        ("skipped_start_frame", np.int64),  # The frames from this one
        ("skipped_end_frame", np.int64),  # up to this one can never have a measurement.
        ("absent_start_frame", np.int64),  # Likewise for frames that are skipped only once a task
        ("absent_end_frame", np.int64),  # has been told so. One task is.
        ("reported_start_frame", np.int64),  # Its frames.
        ("reported_end_frame", np.int64),
        ("max_offset_s", np.float64),
        ("preceding_row", np.int64),  # Has the values that `end_frame` must not repeat.
        ("radio_offset_s", np.float64),  # The maximum in this window.
        ("request_offset_s", np.float64),  # The maximum since the state machine last read it.
        ("request_time", np.float64),  # When the last request would have arrived at that offset.
        ("clock_time_ms", np.int64),
        ("closed_end_frame", np.int64),
        ("saved_end_frame", np.int64),
    ]
)
QUEUE_TYPE = np.dtype(
    [
        ("sequence", np.int64),
        ("task_count", np.int64),
        ("malformed_count", np.int64),
        ("asked_at", np.float64),  # When the last request with a task arrived.
        ("is_paced", np.bool_),  # Whether the link skips ticks.
        ("is_answer_due", np.bool_),  # Whether no `Answer` has returned `sequence`.
        ("is_overdue", np.bool_),  # Whether a task awaits the radio although its frame has ended.
    ],
    align=True,
)
TASK_TYPE = np.dtype(
    [
        ("id", np.int64),
        ("frame", np.int64),
        ("frame_count", np.int64),
        ("query_start", np.int64),
        ("query_end", np.int64),
        ("accepts_unproven", np.bool_),
        ("is_unsaved", np.bool_),  # Such a task is dropped once its frame is saved.
        ("outcome", np.int8),  # The provisional one that was last reported.
        ("needs_lookup", np.bool_),
        ("is_done", np.bool_),
    ],
    align=True,
)

Ring = tuple[NDArray[np.void], NDArray[np.int64], Bytes]
"""One `RING_TYPE`, each row's frame, and the rows of values. An extra last row has no frame."""
Queue = tuple[NDArray[np.void], NDArray[np.void], Bytes]
"""One `QUEUE_TYPE`, the tasks in the order asked, and their queries."""
Record = Any

IDLE, WAITING_FOR_RADIO, OUTPUT_FULL, NEEDS_LOOKUP = range(4)
"""The statuses of `answer_tasks`. After the last, the state machine must look at the tasks."""

_DELAYED, _IMMINENT, _SKIPPED = map(int, (Outcome.DELAYED, Outcome.IMMINENT, Outcome.SKIPPED))
_EXPONENT_MASK, _MAGNITUDE_MASK = 0x7F800000, 0x7FFFFFFF
_MEASUREMENT_TAG, _REQUEST_TAG, _ANSWER_TAG = (
    cast(int, kind.__struct_config__.tag) for kind in (Measurement, Request, Answer)
)


@compile_entry_point
def find_row(frames: NDArray[np.int64], frame: int) -> int:
    """Return the row that has the measurement of `frame`, or -1."""
    recent_row, old_row = _get_rows(frames, frame)
    return (
        recent_row if frames[recent_row] == frame else old_row if frames[old_row] == frame else -1
    )


@compile_entry_point
def allocate_row(frames: NDArray[np.int64], frame: int) -> int:
    """Assign a row to `frame`. It does not take that of a later frame among the recent ones."""
    recent_row, old_row = _get_rows(frames, frame)
    is_recent = frames[recent_row] <= frame and frames[old_row] != frame
    row = recent_row if is_recent else old_row
    frames[row] = frame
    return row


@compile_subroutine
def _get_rows(frames: NDArray[np.int64], frame: int) -> tuple[int, int]:
    recent_count = len(frames) - OLD_FRAME_COUNT
    return frame % recent_count, recent_count + frame % OLD_FRAME_COUNT


@compile_entry_point
def accept_measurements(ring: Ring, data: Bytes, now: float) -> int:
    """Store the leading messages of `data` that the window admits, and return their size."""
    offset = 0
    while True:
        body, size = framing.split_message(data[offset:])
        if not size or (len(body) and not _accept_measurement(ring, body, now)):
            return offset
        offset += size


@compile_subroutine
def _accept_measurement(ring: Ring, body: Bytes, now: float) -> bool:
    states, frames, rows = ring
    state: Record = states[0]
    offset = framing.expect_byte(body, 0, framing.FIXED_ARRAY + 3)
    offset = framing.expect_byte(body, offset, _MEASUREMENT_TAG)
    frame, offset = framing.read_integer(body, offset, FRAME_LIMIT)
    start, end = framing.read_binary(body, offset)
    offset_s = frame * (state.frame_period_ms / 1000) - now
    is_closed = frame < max(state.closed_end_frame, state.refused_end_frame)
    # A radio with a backlog must be reported as sending at once, so that old frames await it.
    live_frame = state.clock_time_ms // state.frame_period_ms - state.imminent_frame_count
    is_resuming = frame >= max(state.resumption_frame, live_frame) and not is_closed
    if not (
        end == len(body)
        and end - start == rows.shape[1]
        and (is_resuming or state.limit_frame > frame == state.end_frame)
        and (is_closed or not state.is_refusing)
        and offset_s <= state.max_offset_s
    ):
        return False
    row, _ = _get_rows(frames, frame)
    frames[row], values, source = NO_FRAME, rows[row], body[start:end]
    for index in range(len(source)):
        values[index] = source[index]
    if not _is_valid(values.view(np.uint32), rows[state.preceding_row].view(np.uint32)):
        return False
    frames[row] = NO_FRAME if is_closed else frame
    if is_resuming:
        state.gap_end_frame, state.resumption_frame = frame, NUMBER_LIMIT
        state.window_end_frame = state.limit_frame = frame + state.resumption_count
    state.preceding_row, state.end_frame = row, frame + 1
    state.refused_count += is_closed
    state.radio_offset_s = max(state.radio_offset_s, offset_s)
    return True


@compile_subroutine
def _is_valid(words: NDArray[np.uint32], preceding: NDArray[np.uint32]) -> bool:
    """Return whether float32 values are all finite, not all zero, and no repetition."""
    is_finite, is_nonzero, is_new = True, False, False
    for index in range(len(words)):
        is_finite &= words[index] & _EXPONENT_MASK != _EXPONENT_MASK
        is_nonzero |= words[index] & _MAGNITUDE_MASK != 0
        is_new |= words[index] != preceding[index]
    return is_finite and is_nonzero and is_new


@compile_entry_point
def accept_requests(ring: Ring, queue: Queue, data: Bytes, now: float) -> int:
    """Queue the tasks of the leading requests of `data` that fit, and return those bytes' count."""
    offset = 0
    while True:
        body, size = framing.split_message(data[offset:])
        if not size or (len(body) and not _accept_request(ring[0][0], queue, body, now)):
            return offset
        offset += size


@compile_subroutine
def _accept_request(state: Record, queue: Queue, body: Bytes, now: float) -> bool:
    link: Record = queue[0][0]
    offset = framing.expect_byte(body, 0, framing.FIXED_ARRAY + 4)
    offset = framing.expect_byte(body, offset, _REQUEST_TAG)
    sequence, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
    offset = framing.expect_byte(body, offset, framing.FIXED_ARRAY + 3)
    clock_time_ms, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
    saved_end_frame, offset = framing.read_integer(body, offset, FRAME_LIMIT)
    unclosed_frame_count, offset = framing.read_integer(body, offset, FRAME_LIMIT)
    task_count, offset = framing.read_array_length(body, offset)
    if task_count > min(MAX_TASK_COUNT, len(queue[1]) - link.task_count):
        return False
    for index in range(link.task_count, link.task_count + task_count):
        offset = _read_task(queue, index, saved_end_frame, body, offset)
    if offset != len(body):
        return False
    link.task_count += task_count
    link.asked_at = now if task_count else link.asked_at
    link.is_paced = 0 <= link.sequence < sequence - 1
    link.sequence, link.is_answer_due, state.clock_time_ms = sequence, True, clock_time_ms
    state.saved_end_frame = max(state.saved_end_frame, saved_end_frame)
    state.closed_end_frame = max(state.closed_end_frame, saved_end_frame - unclosed_frame_count)
    offset_s = clock_time_ms / 1000 - now
    state.request_time = now - max(state.request_offset_s - offset_s, 0.0)
    state.request_offset_s = max(state.request_offset_s, offset_s)
    return True


@compile_subroutine
def _read_task(queue: Queue, index: int, saved_end_frame: int, body: Bytes, offset: int) -> int:
    task: Record = queue[1][index]
    offset = framing.expect_byte(body, offset, framing.FIXED_ARRAY + 5)
    task.id, offset = framing.read_integer(body, offset, NUMBER_LIMIT)
    frame_offset, offset = framing.read_signed_integer(body, offset, FRAME_LIMIT)
    start, end = framing.read_binary(body, offset)
    task.frame_count, offset = framing.read_integer(body, end, FRAME_LIMIT)
    task.accepts_unproven, offset = framing.read_boolean(body, offset)
    task.frame, task.is_unsaved = saved_end_frame + frame_offset, frame_offset >= 0
    task.outcome, task.needs_lookup, task.is_done = NO_OUTCOME, False, False
    is_stored = _write_query(queue, index, body[start:end])
    return offset if is_stored and task.frame_count else len(body) + 1


@compile_subroutine
def _write_query(queue: Queue, index: int, query: Bytes) -> bool:
    """Put `query` after that of the preceding task. It may lie later in the same buffer."""
    _, tasks, queries = queue
    start = tasks[index - 1].query_end if index else 0
    start += start % 2
    is_fitting = start + len(query) <= len(queries)
    target = queries[start : start + len(query) * is_fitting]
    for offset in range(len(target)):
        target[offset] = query[offset]
    tasks[index].query_start, tasks[index].query_end = start, start + len(target)
    return bool(is_fitting)


@compile_entry_point
def remove_tasks(ring: Ring, queue: Queue) -> None:
    """Remove the tasks that are done, or whose frames have been saved since they were asked."""
    links, tasks, queries = queue
    count = 0
    for index in range(links[0].task_count):
        task: Record = tasks[index]
        if task.is_done or (task.is_unsaved and task.frame < ring[0][0].saved_end_frame):
            continue
        if count < index:
            tasks[count] = task
            _write_query(queue, count, queries[task.query_start : task.query_end])
        count += 1
    links[0].task_count = count


@compile_entry_point
def answer_tasks(
    ring: Ring, queue: Queue, pursuit: KernelArguments, output: Bytes
) -> tuple[int, int]:
    """Answer the tasks whose measurements are in the ring, in the order asked.

    Return the size of the message that starts `output`, which is 0 if none is due, and a status.
    """
    (states, frames, rows), (links, tasks, queries) = ring, queue
    link: Record = links[0]
    remove_tasks(ring, queue)
    output[HEADER_BYTES], output[HEADER_BYTES + 1] = framing.FIXED_ARRAY + 4, _ANSWER_TAG
    map_offset = framing.write_integer(output, HEADER_BYTES + 2, link.sequence)
    size, count, is_full = map_offset + 3, 0, False
    for index in range(link.task_count):
        task: Record = tasks[index]
        query, row = queries[task.query_start : task.query_end], find_row(frames, task.frame)
        task.needs_lookup = row < 0 or not len(query)
        if task.needs_lookup:
            continue
        is_full = size >= ANSWER_BUFFER_BYTES
        if is_full:
            continue
        task.is_done, payload_size = True, -1
        offset = framing.write_integer(output, size, task.id)
        if len(query) % 2 == 0:
            words, values = query.view(np.uint16), rows[row].view(np.float32)
            payload = output[offset + framing.BINARY_HEADER_BYTES :]
            payload_size = write_answer(words, values, pursuit, payload)
        if payload_size < 0:
            link.malformed_count += 1
        else:
            size, count = framing.finish_binary(output, offset, payload_size), count + 1
    remove_tasks(ring, queue)
    output[map_offset] = framing.MAP_16
    framing.write_big_endian(output, map_offset + 1, 2, count)
    outcome_offset = size
    size, needs_lookup = _write_outcomes(states[0], link, tasks, output, size)
    if size > outcome_offset + 1:
        remove_tasks(ring, queue)
    framing.write_big_endian(output, 0, HEADER_BYTES, size - HEADER_BYTES)
    was_due, link.is_answer_due = link.is_answer_due, False
    # Each request of a link that skips no tick may cost one more wake-up.
    status = WAITING_FOR_RADIO if link.is_overdue and was_due and not link.is_paced else IDLE
    status = OUTPUT_FULL if is_full else NEEDS_LOOKUP if needs_lookup else status
    return size * (was_due or count > 0 or size > outcome_offset + 1), status


@compile_subroutine
def _write_outcomes(
    state: Record, link: Record, tasks: NDArray[np.void], output: Bytes, offset: int
) -> tuple[int, bool]:
    """Let live tasks await the radio. Report once those that are far ahead of it, or skipped.

    Return the next offset, and whether any other task lacks its measurement.
    """
    size, count, needs_lookup, link.is_overdue = offset + 3, 0, False, False
    clock_frame = state.clock_time_ms // state.frame_period_ms
    for index in range(link.task_count):
        task: Record = tasks[index]
        is_live = task.needs_lookup and task.is_unsaved and task.frame_count == 1
        has_query, is_new = task.query_end > task.query_start, task.outcome == NO_OUTCOME
        is_awaited, outcome = is_live and task.frame >= state.end_frame, NO_OUTCOME
        is_in_gap = is_live and state.gap_first_frame <= task.frame < state.gap_end_frame
        if task.needs_lookup and _report_skipped_frames(state, task, clock_frame):
            task.needs_lookup, outcome = False, _SKIPPED
        elif is_in_gap and has_query and (is_new or task.frame < state.end_frame):
            task.needs_lookup, outcome = False, _classify_gap_frame(state, task.frame, clock_frame)
        elif is_awaited:
            is_absent = task.frame < state.window_end_frame and has_query
            task.needs_lookup = is_new and not is_absent
            if is_new and is_absent and task.frame >= state.end_frame + state.imminent_frame_count:
                outcome = _DELAYED
        if outcome != NO_OUTCOME:
            size = framing.write_integer(output, size, task.id) + 1
            output[size - 1], task.outcome, count = outcome, outcome, count + 1
            task.is_done = outcome == _SKIPPED
        link.is_overdue |= is_awaited and task.frame < clock_frame
        needs_lookup |= task.needs_lookup
    output[offset] = framing.MAP_16 if count else framing.NIL
    framing.write_big_endian(output, offset + 1, 2, count)
    return size if count else offset + 1, needs_lookup


@compile_subroutine
def _report_skipped_frames(state: Record, task: Record, clock_frame: int) -> bool:
    """Return whether the task's frames are skipped. Record them, unless that was known."""
    start, end = task.frame, task.frame + task.frame_count
    if state.skipped_start_frame <= start and end <= min(state.skipped_end_frame, clock_frame):
        return True
    is_absent = state.absent_start_frame <= start and end <= min(
        state.absent_end_frame, clock_frame
    )
    if is_absent:
        state.reported_start_frame, state.reported_end_frame, state.absent_end_frame = start, end, 0
    return bool(is_absent)


@compile_subroutine
def _classify_gap_frame(state: Record, frame: int, clock_frame: int) -> int:
    """Return the outcome of a frame in the gap, which has none until the frame has ended."""
    if 0 <= frame - clock_frame <= state.imminent_frame_count:
        return NO_OUTCOME
    if frame < state.end_frame:
        if not state.reported_skip_end_frame:
            state.reported_skip_start_frame = state.saved_end_frame
        state.reported_skip_end_frame = max(state.reported_skip_end_frame, frame + 1)
        return _SKIPPED
    return _IMMINENT if frame < state.gap_imminent_end_frame else int(state.gap_outcome)
