"""The express path: answers requests that arrive in step with the radio, without the interpreter.

A receiver that shares a core with 24 others wakes with cold caches, and then even a short Python
path costs more than its sockets and arithmetic together. So between timers a compiled loop reads
the two busy links and answers from the radio's raw bytes.

It decides nothing. When it stops, every byte from the radio and every unanswered request goes
through the state machine, which alone stores, refuses and acknowledges.
"""

import os
import socket
import ssl
import struct
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

import numpy as np

from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.fusion import Request, Work
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.receiver import express_kernel as kernel
from spectrum_watch.recovery.pursuit import KernelArguments, LocalPursuit
from spectrum_watch.recovery.query import Query, encode_queries

REQUEST_TIMEOUT_S = 0.05
RADIO_TIMEOUT_S = 0.004
"""After this, the state machine answers the older frames and holds the newest."""

MAX_FRAME_COUNT = 256
REQUEST_BUFFER_BYTES = 1 << 15
STEPS_PER_FRAME = 8
"""Ends a run whose requests do not consume measurements. A frame normally takes three steps."""


class Remainder(NamedTuple):
    """What a run leaves for the general path."""

    radio_bytes: bytes
    request_bytes: bytes
    unsent_bytes: bytes
    saved_end_frame: int
    answer_count: int
    answer_bytes: int


class ExpressPath:
    def __init__(self, projection_count: int) -> None:
        template = encode_message(Measurement(2**40, bytes(4 * projection_count)))
        self._template = np.frombuffer(bytearray(template), np.uint8)
        self._requests = np.empty(REQUEST_BUFFER_BYTES, np.uint8)
        self._measurements = np.empty(2 * MAX_FRAME_COUNT * len(template), np.uint8)

    def run(
        self,
        aggregator: socket.socket,
        radio: socket.socket,
        pursuit: LocalPursuit,
        recent: Sequence[Measurement],
        frame_count: int,
    ) -> Remainder:
        """Serve until `frame_count` measurements have followed `recent`, or something is unusual.

        `recent` holds the latest measurements, at least one, of consecutive frames.
        """
        frame_count = min(frame_count, MAX_FRAME_COUNT)
        known = b"".join(map(encode_message, recent))
        measurements = self._measurements[: len(known) + frame_count * len(self._template)]
        measurements.data[: len(known)] = known
        state = np.zeros(kernel.STATE_SIZE, np.int64)
        state[kernel.RADIO_END] = len(known)
        state[kernel.FIRST_FRAME] = state[kernel.END_FRAME] = recent[0].frame
        buffers = state, self._requests, measurements, self._template, pursuit.output
        step_limit = STEPS_PER_FRAME * frame_count
        with _block_reads(aggregator, REQUEST_TIMEOUT_S), _block_reads(radio, RADIO_TIMEOUT_S):
            if isinstance(aggregator, ssl.SSLSocket):
                _follow_tls(aggregator, radio, step_limit, *buffers, pursuit.kernel_arguments)
            else:
                descriptors = aggregator.fileno(), radio.fileno()
                kernel.follow_sockets(*descriptors, step_limit, *buffers, pursuit.kernel_arguments)
        values = state.tolist()
        radio_bytes = measurements[len(known) : values[kernel.RADIO_END]].tobytes()
        requests = self._requests[values[kernel.REQUESTS_START] : values[kernel.REQUESTS_END]]
        return Remainder(
            radio_bytes + _read_decrypted(radio),
            requests.tobytes() + _read_decrypted(aggregator),
            pursuit.output[values[kernel.ANSWER_START] : values[kernel.ANSWER_END]].tobytes(),
            values[kernel.SAVED_END_FRAME],
            values[kernel.ANSWER_COUNT],
            values[kernel.ANSWER_BYTES],
        )


def warm_up_express_path() -> None:
    """Answer one made-up request.

    Before a fork this loads the kernels. After one it takes the page faults that would otherwise
    delay the first frames of every receiver at once.
    """
    matrix = np.random.default_rng(0).standard_normal((64, 128), np.float32)
    pursuit, frame = LocalPursuit(matrix), 2**40
    query = Query(tuple(range(48)), 40, 4, 42, ((0, 0),), proposal_threshold=1000, rice_bits=4)
    work = Work(frame + 1, frame, [frame], encode_queries([query]), [])
    recent = [Measurement(frame, matrix[:, 64].tobytes())]
    own, peer = socket.socketpair()
    with own, peer:
        peer.sendall(encode_message(Request(0, work)))
        peer.shutdown(socket.SHUT_WR)
        ExpressPath(len(matrix)).run(own, own, pursuit, recent, 1)
    # With TLS the interpreter calls `advance` itself, which is another entry point to load.
    state, empty = np.zeros(kernel.STATE_SIZE, np.int64), np.empty(0, np.uint8)
    kernel.advance(state, empty, empty, empty, empty, pursuit.kernel_arguments)


def _follow_tls(
    aggregator: socket.socket,
    radio: socket.socket,
    step_limit: int,
    state: kernel.State,
    requests: kernel.Bytes,
    measurements: kernel.Bytes,
    template: kernel.Bytes,
    output: kernel.Bytes,
    arguments: KernelArguments,
) -> None:
    """`kernel.follow_sockets` for TLS, which only the interpreter can read and write."""
    counts, request_view, radio_view, output_view = (
        state.data,
        requests.data,
        measurements.data,
        output.data,
    )
    result = kernel.NEEDS_REQUEST
    with suppress(OSError):  # A timeout, or an error that the general path meets again.
        for _ in range(step_limit):
            if result == kernel.HAS_ANSWER:
                counts[kernel.ANSWER_START] = aggregator.send(
                    output_view[: counts[kernel.ANSWER_END]]
                )
                is_full = counts[kernel.RADIO_END] == len(radio_view)
                if counts[kernel.REQUESTS_START] == counts[kernel.REQUESTS_END] and not is_full:
                    counts[kernel.REQUESTS_START] = counts[kernel.REQUESTS_END] = 0
                    result = kernel.NEEDS_REQUEST
                    continue
            elif result == kernel.STOP:
                return
            else:
                source, view, end = aggregator, request_view, kernel.REQUESTS_END
                if result == kernel.NEEDS_MEASUREMENT:
                    source, view, end = radio, radio_view, kernel.RADIO_END
                if counts[end] == len(view) or not (size := source.recv_into(view[counts[end] :])):
                    return
                counts[end] += size
            result = kernel.advance(state, requests, measurements, template, output, arguments)


def _read_decrypted(connection: socket.socket) -> bytes:
    """Return the rest of a TLS record that did not fit, which would not wake the general path."""
    if isinstance(connection, ssl.SSLSocket) and connection.pending():
        return connection.recv(connection.pending())
    return b""


@contextmanager
def _block_reads(connection: socket.socket, timeout_s: float) -> Iterator[None]:
    """Let the kernel wait. Python still treats the socket as non-blocking, so a timeout raises."""
    interval = struct.pack("@ll", 0, round(timeout_s * 1e6))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, interval)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, interval)
    os.set_blocking(connection.fileno(), True)
    try:
        yield
    finally:
        os.set_blocking(connection.fileno(), False)
