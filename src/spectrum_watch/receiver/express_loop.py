"""Runs `express_kernel.respond` on the two busy links, without returning to the interpreter."""

from time import CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.receiver.express_kernel import IDLE, INTERRUPTED, respond
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.recovery.pursuit import KernelArguments
from spectrum_watch.transport.compiled_link import (
    Bytes,
    Handle,
    poll_links,
    read_link,
    read_monotonic_time,
    write_link,
)

REQUEST_TIMEOUT_S = 0.06
"""After this much silence, which exceeds the longest request period, the other links are read."""


class LinkState(NamedTuple):
    """What the loop leaves to the interpreter."""

    received_at: float
    """0 if nothing has arrived."""
    unread_start: int
    unread_end: int
    """In the link's buffer. Negative if the link has failed."""


class Output(NamedTuple):
    sent_at: float
    """0 if nothing was answered."""
    message_count: int
    byte_count: int
    unsent: tuple[int, int]
    """A range of the output buffer."""


@compile_cached(nogil=True)
def follow_requests(
    states: NDArray[np.void],
    measurements: Bytes,
    pursuit: KernelArguments,
    output: Bytes,
    aggregator: Handle,
    radio: Handle,
    buffers: Bytes,
    deadline: float,
) -> tuple[int, tuple[float, int, int, tuple[int, int]], tuple[tuple[float, int, int], ...]]:
    """Block on the aggregator's link alone, until `deadline`, silence or other work.

    Return the last status of `respond`, an `Output`, and the `LinkState` of the aggregator's and
    the radio's link, which have a row of `buffers` each. These are plain tuples: Numba boxes a
    named tuple by running Python code, and crashes if a pending signal's handler raises there.
    """
    status, sent_at, request_time, radio_time = IDLE, 0.0, 0.0, 0.0
    message_count = byte_count = 0
    while True:
        request_size, was_idle, unsent = 0, status == IDLE, (0, 0)
        if was_idle or poll_links(aggregator, radio, REQUEST_TIMEOUT_S, output):
            request_size = read_link(aggregator, buffers[0])
        radio_size, now = read_link(radio, buffers[1]), read_monotonic_time(CLOCK_MONOTONIC, output)
        raw_time = read_monotonic_time(CLOCK_MONOTONIC_RAW, output)
        inputs = buffers[1, : max(radio_size, 0)], buffers[0, : max(request_size, 0)]
        size, status = respond(states, measurements, pursuit, output, *inputs, raw_time)
        if size:
            unsent, sent_at = write_link(aggregator, output, size), now
            message_count, byte_count = message_count + 1, byte_count + size
            if unsent[1] < 0:
                unsent, request_size = (0, 0), unsent[1]
        request_time = now if request_size else request_time
        radio_time = now if radio_size else radio_time
        is_silent = not request_size and (was_idle or not radio_size)
        is_link_ready = min(request_size, radio_size) >= 0 and unsent[0] == unsent[1]
        if status == INTERRUPTED or now >= deadline or is_silent or not is_link_ready:
            links = (
                (request_time, states[0].request_offset, request_size),
                (radio_time, states[0].radio_offset, radio_size),
            )
            return status, (sent_at, message_count, byte_count, unsent), links
