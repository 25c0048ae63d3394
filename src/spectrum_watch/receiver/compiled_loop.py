"""Runs `kernels.py` on a receiver's two busy links, without returning to the interpreter.

A receiver that shares a machine wakes with cold caches, where the interpreter costs more than the
sockets and the arithmetic together.
"""

from time import CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW
from typing import NamedTuple

from spectrum_watch.protocol.compiled_framing import split_message
from spectrum_watch.receiver.kernels import (
    IDLE,
    NEEDS_LOOKUP,
    OUTPUT_FULL,
    Queue,
    Ring,
    accept_measurements,
    accept_requests,
    answer_tasks,
)
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.kernels.algebra import compile_subroutine
from spectrum_watch.recovery.pursuit import KernelArguments
from spectrum_watch.transport.compiled_link import (
    BUFFER_BYTES,
    Bytes,
    Handle,
    poll_descriptors,
    read_link,
    read_monotonic_time,
    write_link,
)

REQUEST_TIMEOUT_S = 0.06
"""After this much silence, which exceeds the longest request period, the other links are polled."""
MAX_PARTIAL_BYTES = 32 << 10
"""The longest part of a message that the loop keeps between reads."""
INPUT_BYTES = MAX_PARTIAL_BYTES + BUFFER_BYTES


class LinkState(NamedTuple):
    """What the loop leaves to the interpreter."""

    received_at: float
    """0 if nothing has arrived."""
    unread_size: int
    """At the start of the link's buffer. Negative if the link has failed."""


class Output(NamedTuple):
    sent_at: float
    """0 if nothing was answered."""
    message_count: int
    byte_count: int
    unsent: tuple[int, int]
    """A range of the output buffer."""


@compile_cached(nogil=True)
def follow_requests(
    ring: Ring,
    queue: Queue,
    pursuit: KernelArguments,
    output: Bytes,
    handles: tuple[Handle, Handle],
    buffers: Bytes,
    unread_sizes: tuple[int, int],
    epoll_descriptor: int,
    deadline: float,
) -> tuple[int, tuple[float, int, int, tuple[int, int]], tuple[tuple[float, int], ...]]:
    """Block on the aggregator's link alone, until `deadline` or other work.

    `handles`, the rows of `buffers` and `unread_sizes` are the aggregator's and the radio's.
    Return the last status of `answer_tasks`, an `Output`, and each `LinkState`. These are plain
    tuples: Numba boxes a named tuple by running Python code, and crashes if a pending signal's
    handler raises there.
    """
    (aggregator, radio), (request_end, radio_end) = handles, unread_sizes
    requests, measurements = buffers[0], buffers[1]
    status, sent_at, request_time, radio_time, unsent = IDLE, 0.0, 0.0, 0.0, (0, 0)
    message_count = byte_count = 0
    while True:
        request_size, was_idle = 0, status == IDLE
        timeout_s = 0.0 if status == OUTPUT_FULL else REQUEST_TIMEOUT_S
        if was_idle or poll_descriptors(aggregator.descriptor, radio.descriptor, timeout_s, output):
            request_size = read_link(aggregator, requests[request_end:])
        radio_size = read_link(radio, measurements[radio_end:])
        now = read_monotonic_time(CLOCK_MONOTONIC, output)
        raw_time = read_monotonic_time(CLOCK_MONOTONIC_RAW, output)
        request_time = now if request_size else request_time
        radio_time = now if radio_size else radio_time

        data = measurements[: radio_end + max(radio_size, 0)]
        radio_end, is_radio_blocked = _keep_unread(data, accept_measurements(ring, data, raw_time))
        data = requests[: request_end + max(request_size, 0)]
        request_end, is_blocked = _keep_unread(data, accept_requests(ring, queue, data, raw_time))
        size, status = answer_tasks(ring, queue, pursuit, output)
        if size:
            unsent, sent_at = write_link(aggregator, output, size), now
            message_count, byte_count = message_count + 1, byte_count + size
            if unsent[1] < 0:
                unsent, request_size = (0, 0), unsent[1]

        is_blocked |= is_radio_blocked or status == NEEDS_LOOKUP
        is_link_ready = min(request_size, radio_size) >= 0 and unsent[0] == unsent[1]
        is_silent = not request_size and (was_idle or not radio_size)
        if (
            is_blocked
            or now >= deadline
            or not is_link_ready
            or (is_silent and poll_descriptors(epoll_descriptor, -1, 0.0, output))
        ):
            links = (
                (request_time, request_size if request_size < 0 else request_end),
                (radio_time, radio_size if radio_size < 0 else radio_end),
            )
            return status, (sent_at, message_count, byte_count, unsent), links


@compile_subroutine
def _keep_unread(data: Bytes, start: int) -> tuple[int, bool]:
    """Move the rest of `data` to its start. Return its size, and whether the decoder needs it."""
    size = len(data) - start
    for index in range(size if start else 0):
        data[index] = data[start + index]
    return size, size > MAX_PARTIAL_BYTES or split_message(data[:size])[1] > 0
