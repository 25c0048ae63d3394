"""The compiled half of the express path. `express.py` explains it and owns the buffers.

It recognises only the usual encoding of the usual messages. At anything else it stops without
consuming it, so it needs no error handling: the general path sees the same bytes.
"""

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import Answer, Request
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.kernels.answers import answer_queries
from spectrum_watch.recovery.pursuit import KernelArguments

Bytes = NDArray[np.uint8]
State = NDArray[np.int64]

# Indices into the state array.
REQUESTS_START, REQUESTS_END = 0, 1
"""The unanswered part of the request buffer."""
RADIO_END = 2
"""The bytes in the radio buffer, which is a run of equally long `Measurement` messages."""
FIRST_FRAME, END_FRAME = 3, 4
"""The frames of the messages that have been checked."""
SAVED_END_FRAME = 5
ANSWER_START, ANSWER_END = 6, 7
"""The unsent part of the output buffer."""
ANSWER_COUNT, ANSWER_BYTES = 8, 9
STATE_SIZE = 10

# Results of `advance`.
STOP, NEEDS_REQUEST, NEEDS_MEASUREMENT, HAS_ANSWER = range(4)

MAX_FRAME_COUNT = 15
"""The longest MessagePack array with a one-byte header."""
MAX_BACKLOG_FACTOR = 16
"""After a pause, about this many requests wait. The general path skips the superseded ones."""
ANSWER_HEADER_BYTES = 17

_FIXED_ARRAY, _BIN_8, _BIN_16, _UINT_8, _UINT_16, _UINT_32 = 0x90, 0xC4, 0xC5, 0xCC, 0xCD, 0xCE
_REQUEST_TAG, _ANSWER_TAG = (kind.__struct_config__.tag for kind in (Request, Answer))
_MSG_DONTWAIT, _MSG_NOSIGNAL = 0x40, 0x4000

_SOCKET_CALL = types.ssize_t(types.intc, types.uintp, types.size_t, types.intc)
_recv = types.ExternalFunction("recv", _SOCKET_CALL)
_send = types.ExternalFunction("send", _SOCKET_CALL)


@compile_cached(nogil=True)
def follow_sockets(
    aggregator: int,
    radio: int,
    step_limit: int,
    state: State,
    requests: Bytes,
    measurements: Bytes,
    template: Bytes,
    output: Bytes,
    arguments: KernelArguments,
) -> None:
    """Serve two plain TCP descriptors, whose reads block with a timeout, until `STOP`."""
    for _ in range(step_limit):
        result = advance(state, requests, measurements, template, output, arguments)
        if result == HAS_ANSWER:
            size = state[ANSWER_END]
            sent = _send(aggregator, output.ctypes.data, size, _MSG_DONTWAIT | _MSG_NOSIGNAL)
            state[ANSWER_START] = max(sent, 0)
        elif result == STOP:
            return
        else:
            descriptor, buffer, end = aggregator, requests, REQUESTS_END
            if result == NEEDS_MEASUREMENT:
                descriptor, buffer, end = radio, measurements, RADIO_END
            free = buffer[state[end] :]
            size = _recv(descriptor, free.ctypes.data, len(free), 0) if len(free) else 0
            if size <= 0:
                return
            state[end] += size


@compile_cached()
def advance(
    state: State,
    requests: Bytes,
    measurements: Bytes,
    template: Bytes,
    output: Bytes,
    arguments: KernelArguments,
) -> int:
    """Answer the next request from the buffers, or say which buffer needs more. No I/O."""
    if state[ANSWER_START] < state[ANSWER_END]:
        return STOP
    pending = requests[state[REQUESTS_START] : state[REQUESTS_END]]
    if len(pending) == 0:
        state[REQUESTS_START] = state[REQUESTS_END] = 0
        if (state[END_FRAME] - state[FIRST_FRAME]) * len(template) == len(measurements):
            return STOP  # Now, rather than with the next request waiting.
    if len(pending) < HEADER_BYTES:
        return NEEDS_REQUEST
    size = HEADER_BYTES + _read_big_endian(pending, 0, HEADER_BYTES)
    if len(pending) < size:
        return NEEDS_REQUEST
    if len(pending) > MAX_BACKLOG_FACTOR * size:
        return STOP
    frames = np.empty(MAX_FRAME_COUNT, np.int64)
    sequence, saved_end_frame, count, queries = _parse_request(pending[HEADER_BYTES:size], frames)
    if count <= 0:
        return STOP

    projection_count = arguments[0].shape[1]
    stride, value_bytes = len(template), 4 * projection_count
    values = np.empty(count * value_bytes, np.uint8)
    for index in range(count):
        if frames[index] < state[FIRST_FRAME]:
            return STOP
        while state[END_FRAME] <= frames[index]:
            start = (state[END_FRAME] - state[FIRST_FRAME]) * stride
            if state[RADIO_END] < start + stride:
                return NEEDS_MEASUREMENT
            if not _has_header(measurements[start:], template[:-value_bytes], state[END_FRAME]):
                return STOP
            state[END_FRAME] += 1
        end = (frames[index] - state[FIRST_FRAME] + 1) * stride
        _copy_bytes(measurements[end - value_bytes : end], values[index * value_bytes :])

    words = np.empty(len(queries) // 2, np.uint16)
    _copy_bytes(queries, words.view(np.uint8))
    selection = (1 << count) - 1
    payload = output[ANSWER_HEADER_BYTES:]
    payload_size = answer_queries(words, selection, values.view(np.float32), *arguments, payload)
    if not 0 <= payload_size < 1 << 16:
        return STOP
    _write_answer_header(output, sequence, selection, payload_size)
    state[REQUESTS_START] += size
    state[SAVED_END_FRAME] = max(state[SAVED_END_FRAME], saved_end_frame)
    state[ANSWER_START], state[ANSWER_END] = 0, ANSWER_HEADER_BYTES + payload_size
    state[ANSWER_COUNT] += 1
    state[ANSWER_BYTES] += state[ANSWER_END]
    return HAS_ANSWER


@njit
def _parse_request(body: Bytes, frames: NDArray[np.int64]) -> tuple[int, int, int, Bytes]:
    """Fill `frames`, and return the sequence, the saved end, the frame count and the queries.

    The count is 0 unless `body` is a `Request` with a few frames and no probes.
    """
    failure = 0, 0, 0, body
    if _peek(body, 0) != _FIXED_ARRAY + 3 or _peek(body, 1) != _REQUEST_TAG:
        return failure
    sequence, offset = _read_unsigned(body, 2)
    if _peek(body, offset) != _FIXED_ARRAY + 5:
        return failure
    _, offset = _read_unsigned(body, offset + 1)
    saved_end_frame, offset = _read_unsigned(body, offset)
    count = _peek(body, offset) - _FIXED_ARRAY
    if not (0 < count <= MAX_FRAME_COUNT and sequence < 1 << 32):
        return failure
    offset += 1
    for index in range(count):
        frames[index], offset = _read_unsigned(body, offset)
    width = _peek(body, offset) - _BIN_8 + 1
    start = offset + 1 + width
    if not (1 <= width <= 2 and start < len(body) and body[-1] == _FIXED_ARRAY):
        return failure
    size = _read_big_endian(body, offset + 1, width)
    if size % 2 or start + size != len(body) - 1:
        return failure
    return sequence, saved_end_frame, count, body[start:-1]


@njit
def _write_answer_header(output: Bytes, sequence: int, selection: int, payload_size: int) -> None:
    _write_big_endian(output, 0, HEADER_BYTES, ANSWER_HEADER_BYTES - HEADER_BYTES + payload_size)
    output[4], output[5] = _FIXED_ARRAY + 4, _ANSWER_TAG
    output[6], output[11], output[14] = _UINT_32, _UINT_16, _BIN_16
    _write_big_endian(output, 7, 4, sequence)
    _write_big_endian(output, 12, 2, selection)
    _write_big_endian(output, 15, 2, payload_size)


@njit
def _has_header(message: Bytes, header: Bytes, frame: int) -> bool:
    """`header` precedes the values of a `Measurement`; its 8-byte frame starts at offset 7."""
    for offset in range(len(header)):
        if not 7 <= offset < 15 and message[offset] != header[offset]:
            return False
    return bool(_read_big_endian(message, 7, 8) == frame)


@njit
def _peek(data: Bytes, offset: int) -> int:
    return int(data[offset]) + 0 if offset < len(data) else -1


@njit
def _read_unsigned(data: Bytes, offset: int) -> tuple[int, int]:
    """Return a MessagePack integer under 2**48 and the next offset, or an offset past the end."""
    marker = _peek(data, offset)
    if 0 <= marker < 0x80:
        return marker, offset + 1
    if _UINT_8 <= marker <= _UINT_8 + 3:
        width = 1 << marker - _UINT_8
        if offset + width < len(data):
            value = _read_big_endian(data, offset + 1, width)
            if 0 <= value < 1 << 48:
                return value, offset + 1 + width
    return 0, len(data)


@njit
def _read_big_endian(data: Bytes, offset: int, width: int) -> int:
    value = 0
    for index in range(offset, offset + width):
        value = value << 8 | int(data[index])
    return value


@njit
def _write_big_endian(data: Bytes, offset: int, width: int, value: int) -> None:
    for index in range(width):
        data[offset + index] = value >> 8 * (width - 1 - index) & 255


@njit
def _copy_bytes(source: Bytes, target: Bytes) -> None:
    for index in range(len(source)):
        target[index] = source[index]
