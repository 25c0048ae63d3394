"""Records when each node of a local cluster handles each frame, for `benchmarks.time_table`.

Servers get wrapped methods after their fork. A receiver's loop is compiled, so its calls of OpenSSL
and `send` are linked to wrappers. All times are by the machine's monotonic clock.
"""

import ctypes
import marshal
import mmap
import os
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
from llvmlite.binding import add_symbol, address_of_symbol
from numba import carray, cfunc, njit, types
from numba.extending import intrinsic

from spectrum_watch.aggregator.credits import CreditTable
from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.protocol.compiled_framing import read_big_endian
from spectrum_watch.protocol.framing import HEADER_BYTES
from spectrum_watch.protocol.fusion import Answer, Request
from spectrum_watch.simulation.batched_radio import BatchedRadio
from spectrum_watch.solver.attempt import Attempt
from spectrum_watch.solver.machine import Solver
from spectrum_watch.transport.compiled_link import read_monotonic_time
from spectrum_watch.transport.server import Server

TIME, CPU_TIME, CORE_WAIT, SEQUENCE, SENT_AT, LOSS_COUNT = range(COLUMN_COUNT := 6)
"""The columns of a receiver's events. CPU_TIME, CORE_WAIT and LOSS_COUNT are totals so far. A
request has a SEQUENCE, and an answer has the last two."""
MAX_EVENTS_PER_FRAME = 5
FRAME_MARGIN = 1000
"""Covers the receivers' events before the first frame."""

_REQUEST_TAG, _ANSWER_TAG = Request.__struct_config__.tag, Answer.__struct_config__.tag
_ADDRESS, _CAPACITY, _COUNT, _SCHEDSTAT, _IS_SENDING = range(5)
_STATE_SIZE, _TCP_INFO_BYTES = 8, 232
_TOTAL_RETRANS_INDEX, _RCV_OOOPACK_INDEX = 25, 56
"""In a `struct tcp_info` as uint32: retransmissions, and packets that arrived behind a gap."""
_CLOCK_ID, _TCP, _TCP_INFO = time.CLOCK_MONOTONIC, socket.IPPROTO_TCP, socket.TCP_INFO
_CPU_CLOCK_ID = time.CLOCK_THREAD_CPUTIME_ID
_INT, _WORD = types.intc, types.intp
_TLS_SIGNATURE, _SEND_SIGNATURE = _INT(_WORD, _WORD, _INT), _WORD(_INT, _WORD, _WORD, _INT)

_state = np.zeros(_STATE_SIZE + 64, np.int64)
"""Each forked process has its own copy at this address. A scratch buffer follows the fields."""
_STATE_ADDRESS = _state.ctypes.data
_pread = types.ExternalFunction("pread", _WORD(_INT, _WORD, _WORD, _WORD))
_getsockopt = types.ExternalFunction("getsockopt", _INT(_INT, _INT, _INT, _WORD, _WORD))
_ssl_read = types.ExternalFunction("unwrapped_SSL_read", _TLS_SIGNATURE)
_ssl_write = types.ExternalFunction("unwrapped_SSL_write", _TLS_SIGNATURE)
_send = types.ExternalFunction("unwrapped_send", _SEND_SIGNATURE)


@intrinsic
def _to_pointer(_, address):
    def generate(context, builder, signature, arguments):
        return builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))

    return types.voidptr(address), generate


@njit
def _get_buffers():
    state = carray(_to_pointer(_STATE_ADDRESS), _STATE_SIZE, np.int64)
    events = carray(_to_pointer(state[_ADDRESS]), (state[_CAPACITY], COLUMN_COUNT), np.float64)
    return state, events, carray(_to_pointer(_STATE_ADDRESS + 8 * _STATE_SIZE), 512, np.uint8)


@njit
def _record_message(address, size, tag):
    """Add an event if the plaintext starts with a message of `tag`."""
    state, events, scratch = _get_buffers()
    data, offset = carray(_to_pointer(address), max(size, 0), np.uint8), HEADER_BYTES + 2
    if state[_COUNT] == len(events) or size <= offset or data[offset - 1] != tag:
        return
    event, field_index, wait_ns = events[state[_COUNT]], 0, 0
    for character in scratch[: _pread(state[_SCHEDSTAT], scratch.ctypes.data, 64, 0)]:
        if character == ord(" "):
            field_index += 1
        elif field_index == 1:
            wait_ns = 10 * wait_ns + character - ord("0")
    event[TIME], event[CORE_WAIT] = read_monotonic_time(_CLOCK_ID, scratch), wait_ns / 1e9
    event[CPU_TIME] = read_monotonic_time(_CPU_CLOCK_ID, scratch)
    if tag == _ANSWER_TAG:
        state[_IS_SENDING] = 1
    elif data[offset] < 0x80:  # A MessagePack integer.
        event[SEQUENCE] = data[offset]
    else:
        event[SEQUENCE] = read_big_endian(data, offset + 1, 1 << (data[offset] - 0xCC))[0]
    state[_COUNT] += 1


def _read_tls(connection, address, size):
    size = _ssl_read(connection, address, size)
    _record_message(address, size, _REQUEST_TAG)
    return size


def _write_tls(connection, address, size):
    _record_message(address, size, _ANSWER_TAG)
    return _ssl_write(connection, address, size)


def _send_data(descriptor, address, size, flags):
    size = _send(descriptor, address, size, flags)
    state, events, scratch = _get_buffers()
    if state[_IS_SENDING]:
        state[_IS_SENDING], event, words = 0, events[state[_COUNT] - 1], scratch.view(np.uint32)
        event[SENT_AT], words[-1] = read_monotonic_time(_CLOCK_ID, scratch), _TCP_INFO_BYTES
        _getsockopt(descriptor, _TCP, _TCP_INFO, words.ctypes.data, words[-1:].ctypes.data)
        event[LOSS_COUNT] = words[_TOTAL_RETRANS_INDEX] + words[_RCV_OOOPACK_INDEX]
    return size


def _allocate_shared(*shape: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(-1, 8 * int(np.prod(shape))), np.float64).reshape(shape)


def _wrap_method(owner: type, name: str, observe: Callable[..., None]) -> None:
    """Call `observe` with the method's result and arguments after each call."""
    method = getattr(owner, name)

    def call_and_observe(*arguments):
        result = method(*arguments)
        observe(result, *arguments)
        return result

    setattr(owner, name, call_and_observe)


class Probes:
    """Create it before any kernel is loaded, and read the servers' events after they stop."""

    def __init__(self, directory: Path, receiver_count: int, frame_count: int) -> None:
        self._directory = directory
        capacity = MAX_EVENTS_PER_FRAME * (frame_count + FRAME_MARGIN)
        self.receiver_events = _allocate_shared(receiver_count, capacity, COLUMN_COUNT)
        self._measured_at = _allocate_shared(receiver_count, frame_count)
        self._wrappers = []
        add_symbol("send", ctypes.cast(ctypes.CDLL(None).send, ctypes.c_void_p).value)
        for name, function, signature in (
            ("SSL_read", _read_tls, _TLS_SIGNATURE),
            ("SSL_write", _write_tls, _TLS_SIGNATURE),
            ("send", _send_data, _SEND_SIGNATURE),
        ):
            add_symbol(f"unwrapped_{name}", address_of_symbol(name))
            self._wrappers.append(cfunc(signature)(function))
            add_symbol(name, self._wrappers[-1].address)

    def create_radio(self, cluster, receiver_id: int, matrix) -> BatchedRadio:
        radio = BatchedRadio(cluster, receiver_id, matrix)
        send, times = radio.send, self._measured_at[receiver_id].data

        def send_and_record(frame, values):
            send(frame, values)
            times[frame % len(times)] = time.monotonic()

        radio.send = send_and_record
        return radio

    def get_measurement_times(self, frame: int) -> np.ndarray:
        """Return when each radio had written the frame to its receiver's local socket."""
        return self._measured_at[:, frame % self._measured_at.shape[1]]

    def prepare_node(self, node: NodeId) -> None:
        schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        if node.role is Role.RECEIVER:
            events = self.receiver_events[node.number]
            _state[[_ADDRESS, _CAPACITY, _SCHEDSTAT]] = events.ctypes.data, len(events), schedstat
        elif node.role in (Role.AGGREGATOR, Role.SOLVER, Role.HOLDER):
            _instrument_server((self._directory / f"{node}.events").open("wb"), schedstat)

    def read_events(self, node: NodeId) -> dict[str, list[tuple]]:
        """Return a server's events by kind. Each starts with its time."""
        events = defaultdict(list)
        with (self._directory / f"{node}.events").open("rb") as file, suppress(EOFError):
            while True:
                for kind, *fields in marshal.load(file):
                    events[kind].append(fields)
        return events


def _instrument_server(file, schedstat: int) -> None:
    """Sets of receivers are bitmaps."""
    events, pending, sequences, flush = [], {}, [0], HolderLog.flush

    def record(kind, *fields):
        events.append((kind, time.monotonic(), *fields))

    def read_usage():
        return time.thread_time(), int(os.pread(schedstat, 64, 0).split()[1]) / 1e9

    def write_events(*_):
        marshal.dump(events, file)
        file.flush()
        events.clear()

    def record_order(_, table, solver, order, *__):
        if (key := table._next_id - 1) not in table.tasks:  # The table was full.
            return
        pending[key] = table.tasks[key].pending_receivers
        record("order", key, solver.number, order.task_id, pending[key], len(order.query))

    def record_requests(result, *_):
        for receivers, entries in result[0].items():
            if entries:
                record("request", [entry.id for entry in entries], receivers, sequences[0])

    def record_answers(_, aggregator, *__):
        for key, previous in list(pending.items()):
            if (entry := aggregator._table.tasks.get(key)) is None:
                del pending[key]
            elif answered := previous & ~entry.pending_receivers:
                pending[key] = entry.pending_receivers
                record("answers", key, answered, len(next(reversed(entry.payloads.values()), b"")))

    def record_query(_, attempt, *__):
        task_id = attempt.exchanges[-1].task_id
        record("query", attempt.order.frame, len(attempt.exchanges), task_id)

    def record_sequence(_, credits, receivers, sequence, now):
        sequences[0] = sequence

    def flush_and_record(log, *arguments):
        started_at, before = time.monotonic(), read_usage()
        flush(log, *arguments)
        record(
            "flush", log.window.end.frame, started_at, *np.subtract(read_usage(), before).tolist()
        )

    HolderLog.flush = flush_and_record
    _wrap_method(Server, "run", write_events)
    _wrap_method(Server, "maintain_links", write_events)
    _wrap_method(CreditTable, "take_credits", record_sequence)
    _wrap_method(TaskTable, "open_task", record_order)
    _wrap_method(TaskTable, "take_unsent_tasks", record_requests)
    _wrap_method(Aggregator, "handle_answers", record_answers)
    _wrap_method(Attempt, "_ask_query", record_query)
    _wrap_method(Attempt, "_report_result", lambda _, x, *__: record("result", x.order.frame))
    _wrap_method(Solver, "advance", lambda *_: record("usage", *read_usage()))
    _wrap_method(Solver, "_add_sums", lambda *_: record("usage", *read_usage()))
