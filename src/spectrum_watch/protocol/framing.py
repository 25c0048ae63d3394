"""The wire format: a 4-byte big-endian length, then a MessagePack array `[tag, fields...]`.

A length of zero is a heartbeat.
"""

import struct
from collections.abc import Callable

import msgspec

from spectrum_watch.errors import ProtocolError

HEADER_BYTES = 4
HEARTBEAT = bytes(HEADER_BYTES)
DECODE_ERRORS = msgspec.DecodeError, UnicodeDecodeError, RecursionError

_pack_header, _unpack_header = struct.Struct(">I").pack, struct.Struct(">I").unpack_from
_encode = msgspec.msgpack.Encoder().encode


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base of every message. Each subclass sets a `tag` that is unique on its link."""


def encode_message(message: Message) -> bytes:
    body = _encode(message)
    return _pack_header(len(body)) + body


class MessageReader:
    """Splits a byte stream into messages of the types that `decode` accepts."""

    __slots__ = ("buffer", "decode", "is_opening", "limit_bytes")

    def __init__(self, decode: Callable[[bytes | bytearray], Message], limit_bytes: int) -> None:
        self.decode = decode
        self.limit_bytes = limit_bytes
        self.is_opening = True
        """While set, a call returns at most one message, since it may change `decode`."""
        self.buffer = bytearray()

    def read_messages(self, data: bytes) -> list[Message]:
        """Return the messages that `data` completes, and buffer the rest."""
        try:
            if not self.buffer and len(data) > HEADER_BYTES:
                (size,) = _unpack_header(data)
                if size == len(data) - HEADER_BYTES <= self.limit_bytes:
                    return [self.decode(data[HEADER_BYTES:])]
            self.buffer += data
            return self._split_buffer()
        except DECODE_ERRORS as error:
            raise ProtocolError(f"malformed message: {error}") from None

    def _split_buffer(self) -> list[Message]:
        buffer = self.buffer
        messages: list[Message] = []
        while len(buffer) >= HEADER_BYTES and not (messages and self.is_opening):
            (size,) = _unpack_header(buffer)
            if size > self.limit_bytes:
                raise ProtocolError(f"message of {size} bytes exceeds limit of {self.limit_bytes}")
            if len(buffer) < HEADER_BYTES + size:
                break
            if size:
                messages.append(self.decode(buffer[HEADER_BYTES : HEADER_BYTES + size]))
            del buffer[: HEADER_BYTES + size]
        return messages
