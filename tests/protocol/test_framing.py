"""Framing and decoding: any split of a stream, and any damage to it."""

import itertools
import struct
import tracemalloc
from contextlib import suppress
from random import Random

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from spectrum_watch.configuration import Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import bitmaps, control, fusion, ingest, reads, replication, session
from spectrum_watch.protocol.framing import HEARTBEAT, Message, encode_message
from spectrum_watch.protocol.records import MapRecord, Status, decode_record, encode_record
from spectrum_watch.recovery.query import (
    Query,
    State,
    decode_query,
)
from tests.protocol.fuzzing import mutate_bytes

MESSAGE_TYPES = [
    value
    for module in (control, fusion, ingest, reads, replication)
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, Message) and value is not Message
]


def open_reader(sender=Role.RADIO, recipient=Role.RECEIVER):
    reader = session.create_reader()
    hellos = [session.Hello(1, "cluster", role, 0, 0) for role in (sender, recipient)]
    session.accept_hello(reader, *hellos, None)
    return reader


def list_channels():
    for pair in itertools.product(Role, Role):
        with suppress(ProtocolError):
            open_reader(*pair)
            yield pair


def add_header(body):
    return struct.pack(">I", len(body)) + body


def generate_value(random, depth=0):
    """Return a random MessagePack value that favours the limits of each type."""
    kind = random.randrange(7 if depth < 3 else 5)
    if kind >= 5:
        items = [generate_value(random, depth + 1) for _ in range(random.randrange(4))]
        return items if kind == 5 else dict(enumerate(items))
    integer = random.choice([0, 1, -1, 2**48, 2**64 - 1, -(2**63)])
    return [integer, integer, random.randbytes(3), "text", random.choice([None, True, 1e308])][kind]


@given(st.lists(st.tuples(st.integers(0, 2**48 - 1), st.binary(max_size=300))), st.data())
def test_every_split_of_a_stream_gives_the_same_messages(fields, data):
    messages = [ingest.Measurement(*item) for item in fields]
    stream = b"".join(
        HEARTBEAT * data.draw(st.integers(0, 2)) + encode_message(item) for item in messages
    )
    cuts = sorted(data.draw(st.lists(st.integers(0, len(stream)))))
    reader, received = open_reader(), []
    for start, end in itertools.pairwise([0, *cuts, len(stream)]):
        received += reader.read_messages(stream[start:end])
    assert received == messages


@pytest.mark.parametrize("channel", list(list_channels()), ids="-".join)
def test_oversized_message_is_refused_from_its_header(channel):
    with pytest.raises(ProtocolError, match="exceeds limit"):
        open_reader(*channel).read_messages(struct.pack(">I", 34 << 20))


def test_unauthenticated_peer_may_send_only_a_small_hello():
    for data in (struct.pack(">I", 1025), encode_message(ingest.Measurement(1, b""))):
        with pytest.raises(ProtocolError):
            session.create_reader().read_messages(data)


def test_message_of_another_channel_is_refused():
    with pytest.raises(ProtocolError, match="malformed"):
        open_reader(Role.RECEIVER, Role.AGGREGATOR).read_messages(encode_message(fusion.Poll(0.0)))


def test_unknown_trailing_fields_are_ignored():
    data = add_header(msgspec.msgpack.encode([12, 7, b"values", "a later field"]))
    assert open_reader().read_messages(data) == [ingest.Measurement(7, b"values")]


@pytest.mark.parametrize("channel", list(list_channels()), ids="-".join)
def test_fuzzed_messages_decode_or_raise_protocol_error_in_bounded_memory(channel):
    random, decoded_count = Random(0), 0
    tags = sorted({item.__struct_config__.tag for item in MESSAGE_TYPES} | {1})
    huge_lengths = [b"\xdd\xff\xff\xff\xff", b"\xdf\xff\xff\xff\xff", b"\xc6\xff\xff\xff\xff"]
    bodies = [b"\x91" * 100_000]
    for tag, index in itertools.product(tags, range(5)):
        for value in (*huge_lengths, b"\x91" * 900):
            bodies.append(bytes([0x99, tag, *[0] * index]) + value)
    for _ in range(3000):
        fields = [generate_value(random) for _ in range(random.randrange(6))]
        body = msgspec.msgpack.encode([random.choice(tags), *fields])
        bodies += [body, mutate_bytes(random, body)]
    tracemalloc.start()
    try:
        for body in bodies:
            with suppress(ProtocolError):
                decoded_count += len(open_reader(*channel).read_messages(add_header(body)))
        assert tracemalloc.get_traced_memory()[1] < 8 << 20
    finally:
        tracemalloc.stop()
    assert 0 < decoded_count < len(bodies)


@pytest.mark.parametrize(
    ("decode", "data"),
    [
        (decode_record, encode_record(MapRecord(9, 1, Status.OK, ((0, 5),), (), (3,), (70,)))),
        (decode_query, Query((1, 2), (3,), (State(0b10, 0b1111),), 900, 3).encoded),
    ],
    ids=["record", "queries"],
)
def test_damaged_payload_decodes_or_raises_protocol_error(decode, data):
    random, refused_count = Random(0), 0
    assert decode(data)
    for _ in range(5000):
        try:
            decode(mutate_bytes(random, data))
        except ProtocolError:
            refused_count += 1
    assert refused_count > 1000


@given(st.sets(st.integers(0, 1000)))
def test_bitmap_conversions_preserve_the_set(ids):
    bitmap = sum(1 << number for number in ids)
    ranges = bitmaps.convert_to_ranges(bitmap)
    assert [number for first, last in ranges for number in range(first, last + 1)] == sorted(ids)
    assert all(left[1] + 1 < right[0] for left, right in itertools.pairwise(ranges))
    assert bitmaps.convert_to_bitmap(ranges) == bitmap
    assert bitmaps.decode_bitmap(bitmaps.encode_bitmap(bitmap)) == bitmap
