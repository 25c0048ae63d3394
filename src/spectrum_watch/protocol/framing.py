"""The wire format: a 4-byte big-endian length, then a MessagePack array `[tag, fields...]`.

A length of zero is a heartbeat.
"""

from typing import Any

import msgspec

from spectrum_watch.errors import ProtocolError

HEADER_BYTES = 4
HEARTBEAT = bytes(HEADER_BYTES)

_encode = msgspec.msgpack.Encoder().encode


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base of every message. Each subclass sets a `tag` that is unique on its link."""


def encode_message(message: Message) -> bytes:
    body = _encode(message)
    return len(body).to_bytes(HEADER_BYTES) + body


class MessageReader:
    """Splits a byte stream into messages of the types that `decoder` accepts."""

    def __init__(self, decoder: msgspec.msgpack.Decoder[Any], limit_bytes: int) -> None:
        self.decoder = decoder
        self.limit_bytes = limit_bytes
        self.buffer = bytearray()

    def read_message(self) -> Message | None:
        """Remove and return the next complete message of `buffer`, if there is one."""
        buffer = self.buffer
        while len(buffer) >= HEADER_BYTES:
            size = int.from_bytes(buffer[:HEADER_BYTES])
            if size > self.limit_bytes:
                raise ProtocolError(f"message of {size} bytes exceeds limit of {self.limit_bytes}")
            end = HEADER_BYTES + size
            if len(buffer) < end:
                break
            body = buffer[HEADER_BYTES:end]
            del buffer[:end]
            if size:
                try:
                    message: Message = self.decoder.decode(body)
                except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                    raise ProtocolError(f"malformed message: {error}") from None
                return message
        return None
