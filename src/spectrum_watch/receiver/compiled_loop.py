"""Runs `kernels.py` on a receiver's links, without returning to the interpreter.

A receiver that shares a machine wakes with cold caches, where the interpreter costs more than the
sockets and the arithmetic together.
"""

from time import CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW
from typing import cast

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.compiled_framing import FIXED_ARRAY, split_message, write_big_endian
from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import NUMBER_LIMIT, OpenFrames
from spectrum_watch.receiver.kernels import (
    IDLE,
    NEEDS_LOOKUP,
    OUTPUT_FULL,
    WAITING_FOR_RADIO,
    Queue,
    Record,
    Ring,
    accept_measurements,
    accept_requests,
    answer_tasks,
)
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.kernels.algebra import compile_leaf
from spectrum_watch.recovery.pursuit import KernelArguments
from spectrum_watch.transport.compiled_link import (
    BUFFER_BYTES,
    LINK_FIELDS,
    Bytes,
    Handle,
    poll_descriptors,
    read_link,
    read_monotonic_time,
    wait_for_event,
    write_link,
)

REQUEST_TIMEOUT_S = 0.06
"""After this much silence, which exceeds the longest request period, the radio's link is read."""
MAX_PARTIAL_BYTES = 32 << 10
"""The most that the loop keeps between reads: deferred messages, and a part of the next one."""
INPUT_BYTES = MAX_PARTIAL_BYTES + BUFFER_BYTES
MAX_AGGREGATOR_COUNT = 2
_OPEN_FRAMES_TAG = cast(int, OpenFrames.__struct_config__.tag)

LINK_TYPE = np.dtype(
    [
        *LINK_FIELDS,
        ("unread_size", np.int64),  # At the start of the link's buffer. Negative after a failure.
        ("deferred_size", np.int64),  # The leading part of that which is whole `OpenFrames`.
        ("unsent_start", np.int64),  # In the output buffer. Only one link can have such a range.
        ("unsent_end", np.int64),
        ("message_count", np.int64),
        ("byte_count", np.int64),
        ("status", np.int64),  # The last of `answer_tasks`.
    ]
)


@compile_cached(nogil=True, _nrt=False)
def follow_requests(
    ring: Ring,
    queues: tuple[Queue, Queue],
    pursuit: KernelArguments,
    output: Bytes,
    links: NDArray[np.void],
    buffers: Bytes,
    epoll_descriptor: int,
    heartbeat_period_s: float,
    deadline: float,
) -> float:
    """Serve `links` until the first wake-up after `deadline`, or until there is other work.

    The last of `links` and of `buffers` is the radio's, and the others go with `queues`. Without a
    radio its descriptor is -1. Return when the last wait began.
    """
    radio: Record = links[-1]
    status, now = IDLE, read_monotonic_time(CLOCK_MONOTONIC, output)
    while True:
        waiting_since, timeout_s = now, REQUEST_TIMEOUT_S if status == IDLE else 0.0
        if status == WAITING_FOR_RADIO:
            poll_descriptors(epoll_descriptor, radio.descriptor, REQUEST_TIMEOUT_S, output)
        descriptor = wait_for_event(epoll_descriptor, timeout_s, output)
        requester = request_size = 0
        for index in range(len(links) - 1):
            if links[index].descriptor == descriptor:
                requester, descriptor = index, -1
                request_size = _read_input(links[index], buffers[index])
        radio_size = _read_input(radio, buffers[len(links) - 1])
        now = read_monotonic_time(CLOCK_MONOTONIC, output)
        raw_time = read_monotonic_time(CLOCK_MONOTONIC_RAW, output)

        has_other_work = min(request_size, radio_size) < 0 or now >= deadline
        has_other_work |= 0 <= descriptor != radio.descriptor
        if radio_size > 0:
            data = buffers[len(links) - 1, : radio.unread_size]
            size = accept_measurements(ring, data, raw_time)
            has_other_work |= _keep_unread(radio, data, size, now)
            if ring[0][0].gap_end_frame < NUMBER_LIMIT:
                deadline = min(deadline, now + ring[0][0].resumption_delay_s)
        is_first = False
        if request_size > 0:
            data = buffers[requester, : links[requester].unread_size]
            is_first = queues[requester][0][0].sequence < 0
            size = _accept_input(ring, queues[requester], links[requester], data, raw_time)
            is_first &= queues[requester][0][0].sequence >= 0
            has_other_work |= _keep_unread(links[requester], data, size, now)

        status = IDLE
        for index in range(len(links)):
            link: Record = links[index]
            size = 0
            if index < len(links) - 1 and link.unread_size >= 0:
                state: Record = queues[index][0][0]
                has_news = radio_size > 0 or link.status == OUTPUT_FULL
                if state.is_answer_due or (state.task_count and has_news):
                    size, link.status = answer_tasks(ring, queues[index], pursuit, output)
                if is_first and index == requester:  # A clock probe may await this link.
                    link.status = NEEDS_LOOKUP
                status = max(status, link.status)
            if not size and link.unread_size >= 0 and now >= link.sent_at + heartbeat_period_s:
                size = write_big_endian(output, 0, HEADER_BYTES, 0)
            if size and not _write_output(link, output, size, now):
                return waiting_since
        if has_other_work or status == NEEDS_LOOKUP:
            return waiting_since


@compile_leaf
def _read_input(link: Record, buffer: Bytes) -> int:
    size = read_link(Handle(link.descriptor, link.connection), buffer[link.unread_size :])
    link.unread_size = size if size < 0 else link.unread_size + size
    return int(size)


@compile_leaf
def _accept_input(ring: Ring, queue: Queue, link: Record, data: Bytes, now: float) -> int:
    """Queue an aggregator's requests, and defer its `OpenFrames`. Return the offset of the rest.

    Every receiver gets those at once, and needs them only for its next commit.
    """
    offset: int = link.deferred_size
    while True:
        offset += accept_requests(ring, queue, data[offset:], now)
        body, size = split_message(data[offset:])
        if len(body) < 2 or body[0] != FIXED_ARRAY + 4 or body[1] != _OPEN_FRAMES_TAG:
            return offset
        _move_bytes(data, offset, link.deferred_size, size)
        link.deferred_size += size
        offset += size


@compile_leaf
def _keep_unread(link: Record, data: Bytes, start: int, now: float) -> bool:
    """Append the rest of `data` to the deferred messages. Return whether the decoder needs it."""
    link.received_at, link.unread_size = now, link.deferred_size + len(data) - start
    _move_bytes(data, start, link.deferred_size, len(data) - start)
    rest = data[link.deferred_size : link.unread_size]
    return bool(link.unread_size > MAX_PARTIAL_BYTES or split_message(rest)[1] > 0)


@compile_leaf
def _move_bytes(data: Bytes, source: int, target: int, size: int) -> None:
    """`target` does not exceed `source`."""
    for index in range(size if target < source else 0):
        data[target + index] = data[source + index]


@compile_leaf
def _write_output(link: Record, output: Bytes, size: int, now: float) -> bool:
    """Return whether the socket has taken the whole message."""
    start, end = write_link(Handle(link.descriptor, link.connection), output, size)
    link.sent_at = now
    link.message_count += 1
    link.byte_count += size
    if end < 0:
        link.unread_size = end
    elif start < end:
        link.unsent_start, link.unsent_end = start, end
    return bool(start == end)
