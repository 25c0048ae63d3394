"""Compiled reads and writes continue the streams of a `Link`."""

import select
import socket
from random import Random

import numpy as np
import pytest
from numba import njit

from spectrum_watch.transport import compiled_link, tls
from spectrum_watch.transport.compiled_link import BUFFER_BYTES, CLOSED, CORRUPT, get_handle
from spectrum_watch.transport.link import Link, TlsLink
from tests.peers import AGGREGATOR, RECEIVER, TIMEOUT_S, create_tiny_cluster

DATA = Random(0).randbytes(40_000)
read_link = njit(lambda handle, buffer: compiled_link.read_link(handle, buffer))
write_link = njit(lambda handle, buffer, size: compiled_link.write_link(handle, buffer, size))


def read_compiled(link):
    assert select.select([link.socket], [], [], TIMEOUT_S)[0]
    buffer = np.empty(BUFFER_BYTES, np.uint8)
    size = read_link(get_handle(link), buffer)
    link.record_external_reads(0)
    return size if size < 0 else buffer[:size].tobytes()


@pytest.fixture(params=["plain", "tls"])
def links(request, tmp_path):
    cluster = create_tiny_cluster(tmp_path, tls=True)

    def create_link(connection, node, dialed):
        if request.param == "plain":
            return Link(connection, 0, dialed)
        paths = cluster.authority_path, cluster.get_certificate_path(node)
        return TlsLink(connection, 0, dialed, tls.create_context(*paths, server=not dialed))

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
    ):
        link, peer = (
            create_link(client, RECEIVER, AGGREGATOR),
            create_link(server, AGGREGATOR, None),
        )
        link.write(b"hello")
        while not peer.read():
            link.read()
        if get_handle(link) is None:
            pytest.skip("this Python hides its OpenSSL")
        yield link, peer


def capture_stream(link, data):
    """Return the bytes that `link` would send for `data`."""
    if type(link) is Link:
        return data
    link.tls.write(data)
    return link._outgoing.read()


def test_interpreter_completes_a_record_that_compiled_code_started(links):
    link, peer = links
    stream = capture_stream(peer, DATA[:1000])
    peer.socket.send(stream[:-3])
    data = read_compiled(link)
    peer.socket.send(stream[-3:])
    select.select([link.socket], [], [], TIMEOUT_S)
    assert data + link.read() == DATA[:1000]


def test_earlier_openssl_error_does_not_make_a_partial_record_corrupt(links):
    link, peer = links
    link.socket.sendall(capture_stream(link, b"measurement")[:8])
    assert not compiled_link._openssl.BIO_new_file(b"/nonexistent", b"r")
    assert read_compiled(peer) in (b"", b"measurem")


def test_data_of_several_records_precedes_the_end_of_the_stream(links):
    link, peer = links
    peer.write(DATA)
    peer.socket.shutdown(socket.SHUT_WR)
    assert b"".join(iter(lambda: read_compiled(link), CLOSED)) == DATA


def test_bytes_that_a_full_socket_refuses_continue_the_stream(links):
    link, peer = links
    buffer, expected, received = np.empty(BUFFER_BYTES, np.uint8), b"", b""
    while not link.unsent:
        buffer[: len(DATA)] = np.frombuffer(DATA, np.uint8)
        link.unsent += buffer.data[slice(*write_link(get_handle(link), buffer, len(DATA)))]
        expected += DATA
    while len(received) < len(expected):
        link.flush()
        received += peer.read()
    assert received == expected


@pytest.mark.parametrize("links", ["tls"], indirect=True)
def test_modified_record_is_refused(links):
    link, peer = links
    stream = bytearray(capture_stream(peer, DATA[:100]))
    stream[50] ^= 1
    peer.socket.send(stream)
    assert read_compiled(link) == CORRUPT


def test_error_of_a_modified_record_has_a_plain_message():
    message = str(compiled_link.create_error(CORRUPT))
    assert message == "received an invalid TLS record or an alert"
