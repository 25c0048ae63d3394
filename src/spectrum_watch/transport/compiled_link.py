"""`Link.read` and `Link.write` for compiled code, on a link whose handshake is complete.

The functions call the C library, and the OpenSSL that Python's `ssl` module has loaded, on that
module's own connection. Python does not publish the connection's address, so `get_handle` checks
the layout that it relies on. See journal/decisions/receiver/compiled-links.md.
"""

import _ssl
import ctypes
import platform
import select
import socket
import ssl
from typing import Any, NamedTuple

import numpy as np
from llvmlite.binding import add_symbol
from numba import njit, types
from numpy.typing import NDArray

from spectrum_watch.transport.link import MAX_RECORD_BYTES, READ_BYTES, Link, TlsLink

Bytes = NDArray[np.uint8]

BUFFER_BYTES = READ_BYTES + MAX_RECORD_BYTES
"""The most that one read returns: OpenSSL may hold the start of a record."""
CLOSED, CORRUPT = -1, -2
"""Results of a read or write in place of a size."""
LINK_FIELDS = (
    ("descriptor", np.int64),
    ("connection", np.int64),
    ("received_at", np.float64),
    ("sent_at", np.float64),
)
"""The first fields of a link's row in compiled code: its `Handle`, and its times as in `Link`."""

_INT, _WORD = types.intc, types.intp
_recv, _send = (
    types.ExternalFunction(name, _WORD(_INT, _WORD, _WORD, _INT)) for name in ("recv", "send")
)
_poll = types.ExternalFunction("poll", _INT(_WORD, _WORD, _INT))
_epoll_wait = types.ExternalFunction("epoll_wait", _INT(_INT, _WORD, _INT, _INT))
_clock_gettime = types.ExternalFunction("clock_gettime", _INT(_INT, _WORD))
_DONT_WAIT, _NO_SIGNAL, _READABLE = map(
    int, (socket.MSG_DONTWAIT, socket.MSG_NOSIGNAL, select.POLLIN)
)
_SSL_READING = 3
_EVENT_DESCRIPTOR_INDEX = 1 if platform.machine() == "x86_64" else 2
"""Of `data.fd` in a `struct epoll_event` as int32. Only x86-64 packs that structure."""

_openssl = ctypes.CDLL(getattr(_ssl, "__file__", None))
_IS_OPENSSL_VISIBLE = hasattr(_openssl, "SSL_read")  # A static build of Python may hide it.


def _import_openssl_function(name: str, signature: Any) -> Any:
    function = _openssl[name if _IS_OPENSSL_VISIBLE else "abort"]
    add_symbol(name, ctypes.cast(function, ctypes.c_void_p).value)
    return types.ExternalFunction(name, signature)


_ssl_read, _ssl_write, _bio_read, _bio_write = (
    _import_openssl_function(name, _INT(_WORD, _WORD, _INT))
    for name in ("SSL_read", "SSL_write", "BIO_read", "BIO_write")
)
_get_incoming, _get_outgoing, _count_pending = (
    _import_openssl_function(name, _WORD(_WORD))
    for name in ("SSL_get_rbio", "SSL_get_wbio", "BIO_ctrl_pending")
)
# Unlike `SSL_get_error`, this needs no `ERR_clear_error` before each read.
_get_blocked_operation = _import_openssl_function("SSL_want", _INT(_WORD))
_clear_errors = _import_openssl_function("ERR_clear_error", types.void())

_compile = njit(no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)


class Handle(NamedTuple):
    descriptor: int
    connection: int
    """The address of OpenSSL's `SSL`, or 0 without TLS."""


class _SslSocket(ctypes.Structure):
    """The start of CPython's `PySSLSocket`."""

    _fields_ = (
        ("header", ctypes.c_char * object.__basicsize__),
        ("socket", ctypes.c_size_t),
        ("connection", ctypes.c_size_t),
        ("context", ctypes.c_size_t),
    )


def get_handle(link: Link) -> Handle | None:
    """Return a handle that is valid while `link` is open, or None if this Python allows none."""
    if not isinstance(link, TlsLink):
        return Handle(link.descriptor, 0)
    fields = _SslSocket.from_address(id(vars(link.tls)["_sslobj"]))
    if not _IS_OPENSSL_VISIBLE or fields.socket or fields.context != id(link.tls.context):
        return None
    return Handle(link.descriptor, fields.connection)


def create_error(result: int) -> OSError:
    if result == CORRUPT:
        return ssl.SSLError(ssl.SSL_ERROR_SSL, "received an invalid TLS record or an alert")
    return ConnectionResetError("closed by the peer")


@_compile
def read_link(handle: Handle, buffer: Bytes) -> int:
    """Put the data of one system call in `buffer`, which has BUFFER_BYTES, and return its size.

    A socket error returns 0, and the next read finds the link closed.
    """
    address, connection = buffer.ctypes.data, handle.connection
    size = _recv(handle.descriptor, address, READ_BYTES, 0)
    if size <= 0 or not connection:
        return int(max(size, 0)) if size else CLOSED
    incoming = _get_incoming(connection)
    _bio_write(incoming, address, size)
    size = 0
    while _count_pending(incoming):
        result = _ssl_read(connection, buffer[size:].ctypes.data, len(buffer) - size)
        if result <= 0:
            is_partial = _get_blocked_operation(connection) == _SSL_READING
            _clear_errors()
            if is_partial or (size and not result):
                break
            return CORRUPT if result else CLOSED
        size += result
    return int(size)


@_compile
def write_link(handle: Handle, buffer: Bytes, size: int) -> tuple[int, int]:
    """Send `size` bytes of `buffer`, which they are encrypted in, so it needs 1% more room.

    Return the range of `buffer` that the socket did not take. Its end is CLOSED if TLS has ended.
    """
    address, connection = buffer.ctypes.data, handle.connection
    if connection:
        offset = 0
        while offset < size:
            result = _ssl_write(connection, buffer[offset:].ctypes.data, size - offset)
            if result <= 0:
                _clear_errors()
                return 0, CLOSED
            offset += result
        size = _bio_read(_get_outgoing(connection), address, len(buffer))
    return max(_send(handle.descriptor, address, size, _DONT_WAIT | _NO_SIGNAL), 0), size


@_compile
def poll_descriptors(first: int, second: int, timeout_s: float, scratch: Bytes) -> None:
    """Wait until either is readable."""
    entries = scratch[:16].view(np.int32)
    entries[0], entries[2] = first, second
    entries[1] = entries[3] = _READABLE
    _poll(entries.ctypes.data, 2, int(1000 * timeout_s))


@_compile
def wait_for_event(epoll_descriptor: int, timeout_s: float, scratch: Bytes) -> int:
    """Return one ready descriptor of a `select.epoll`, or -1. Successive calls take turns."""
    event = scratch[:16].view(np.int32)
    count = _epoll_wait(epoll_descriptor, event.ctypes.data, 1, int(1000 * timeout_s))
    return int(event[_EVENT_DESCRIPTOR_INDEX]) if count > 0 else -1


@_compile
def read_monotonic_time(clock_id: int, scratch: Bytes) -> float:
    parts = scratch[:16].view(np.int64)
    _clock_gettime(clock_id, parts.ctypes.data)
    return float(parts[0] + parts[1] / 1e9)
