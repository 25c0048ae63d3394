"""A `Server` for hundreds of busy links to the nodes of one role.

One compiled call reads all links that are ready, and one sends a message to all of its recipients.
Neither touches a `Link`, whose objects cost more in cache misses than the message's decryption.
Other message types, partial messages, congested links and a Python that hides its OpenSSL take the
paths of `Server`. See journal/decisions/transport/aggregator-cost.md.
"""

from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, Cluster, NodeId, Role
from spectrum_watch.protocol.bitmaps import encode_bitmap, iterate_bits
from spectrum_watch.protocol.compiled_framing import read_array_length, read_big_endian
from spectrum_watch.protocol.framing import (
    DECODE_ERRORS,
    HEADER_BYTES,
    HEARTBEAT,
    Message,
    encode_message,
)
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.recovery.kernel_cache import compile_cached
from spectrum_watch.transport.compiled_link import (
    BUFFER_BYTES,
    LINK_FIELDS,
    Bytes,
    Handle,
    create_error,
    get_handle,
    read_link,
    write_link,
)
from spectrum_watch.transport.link import READ_BYTES, Link
from spectrum_watch.transport.server import MAX_EVENT_COUNT, Server

Integers = NDArray[np.int64]
BatchedMessage = TypeVar("BatchedMessage", bound=Message)

BATCH_BYTES = 16 * BUFFER_BYTES
MAX_BATCH_SIZE = 4096
MAX_STEP_HEARTBEAT_COUNT = 32
"""Half of the links are idle backups. Writing to 300 at once would delay a request by 5 ms."""

_LINK_TYPE = np.dtype(
    [
        *LINK_FIELDS,
        ("is_enabled", np.bool_),  # The link has a handle, and no partial message either way.
    ],
    align=True,
)
_UNREAD = -(2**31)


class BatchServer(Server, Generic[BatchedMessage]):
    """Passes the messages of `message_type` from `role` to `handle_batch`, with their senders."""

    def __init__(
        self,
        cluster: Cluster,
        node: NodeId,
        machine: StateMachine,
        role: Role,
        message_type: type[BatchedMessage],
        handle_batch: Callable[[Integers, list[BatchedMessage], float], None],
    ) -> None:
        super().__init__(cluster, node, machine, listen=True)
        self._role, self._handle_batch = role, handle_batch
        self._tag = cast(int, message_type.__struct_config__.tag)
        self._decode = msgspec.msgpack.Decoder(message_type).decode
        self._table = np.zeros(MAX_RECEIVER_COUNT, _LINK_TYPE)
        """By node number."""
        self._numbers: dict[int, int] = {}
        """The node number of each descriptor that has a handle."""
        self._buffer = np.empty(BATCH_BYTES, np.uint8)
        self._spans = np.empty((3, MAX_BATCH_SIZE), np.int64)
        self._remainders = np.empty((MAX_EVENT_COUNT, 3), np.int64)
        self._multicasts: list[tuple[int, Message]] = []
        self._idle_numbers: set[int] = set()
        """The nodes whose heartbeats are due."""

    def multicast(self, numbers: int, message: Message) -> None:
        """Queue `message` for the nodes of the bitmap `numbers`. It precedes the outbox."""
        self._multicasts.append((numbers, message))

    def is_batch_allowed(self, number: int) -> bool:
        """Return whether the node's messages may bypass the checks of `handle_message`."""
        return True

    def handle_open(self, peer: NodeId, now: float) -> None:
        if peer.role is self._role and (handle := get_handle(link := self.peers[peer])):
            self._numbers[link.descriptor] = peer.number
            self._table[peer.number] = (*handle, now, now, False)
        super().handle_open(peer, now)

    def close_link(self, link: Link, error: Exception, now: float) -> None:
        if (number := self._numbers.pop(link.descriptor, None)) is not None:
            self._table[number] = 0
        super().close_link(link, error, now)

    def update_interest(self, link: Link) -> None:
        super().update_interest(link)
        self._update_table(link)

    def deliver_data(self, link: Link, data: bytes, now: float) -> bool:
        if is_open := super().deliver_data(link, data, now):
            self._update_table(link)
        return is_open

    def serve_link(self, link: Link, now: float) -> bool:
        link.record_external_reads(link.received_at)
        return super().serve_link(link, now)

    def maintain_links(self, now: float) -> None:
        rows = self._table[list(self._numbers.values())].tolist()
        for descriptor, _, received_at, sent_at, _ in rows:
            link = self.links[descriptor]
            link.received_at = max(link.received_at, received_at)
            link.sent_at = max(link.sent_at, sent_at)
        super().maintain_links(now)

    def send_heartbeat(self, link: Link, now: float) -> None:
        if (number := self._numbers.get(link.descriptor)) is None:
            super().send_heartbeat(link, now)
        else:
            self._idle_numbers.add(number)

    def advance(self, now: float) -> float:
        deadline, idle = super().advance(now), self._idle_numbers
        if count := min(len(idle), MAX_STEP_HEARTBEAT_COUNT):
            self._send_multicast(sum(1 << idle.pop() for _ in range(count)), HEARTBEAT, now)
        return now if idle else deadline

    def serve_events(
        self, events: list[tuple[int, int]], now: float, batched_count: int = 0
    ) -> None:
        numbers = self._numbers
        others = [event for event in events if event[0] not in numbers]
        if len(others) < len(events):
            ready = [numbers[descriptor] for descriptor, _ in events if descriptor in numbers]
            self._serve_batch(np.array(ready, np.int64), now)
        super().serve_events(others, now, batched_count + len(events) - len(others))

    def send_outbox(self, now: float) -> None:
        for numbers, message in self._multicasts:
            self._send_multicast(numbers, encode_message(message), now)
        self._multicasts.clear()
        super().send_outbox(now)

    def _update_table(self, link: Link) -> None:
        if (number := self._numbers.get(link.descriptor)) is not None:
            is_partial = link.unsent or link.reader.buffer
            self._table["is_enabled"][number] = not is_partial and self.is_batch_allowed(number)

    def _get_link(self, number: int) -> Link | None:
        return self.peers.get(NodeId(self._role, number))

    def _serve_batch(self, numbers: Integers, now: float) -> None:
        message_count, remainder_count = _read_links(
            self._table, numbers, self._tag, now, self._buffer, self._spans, self._remainders
        )
        if message_count:
            self._deliver_batch(self._spans[:, :message_count], now)
        for number, start, end in self._remainders[:remainder_count].tolist():
            if (link := self._get_link(number)) is None:
                continue
            if end == _UNREAD:
                self.serve_link(link, now)
            elif end < 0:
                self.close_link(link, create_error(end), now)
            else:
                self.deliver_data(link, self._buffer.data[start:end].tobytes(), now)

    def _deliver_batch(self, spans: Integers, now: float) -> None:
        data, decode = self._buffer.data, self._decode
        numbers, starts, ends = spans.tolist()
        try:
            messages = [decode(data[start:end]) for start, end in zip(starts, ends, strict=True)]
        except DECODE_ERRORS:  # `Server` closes only the link of the malformed message.
            for number, start, end in zip(numbers, starts, ends, strict=True):
                if link := self._get_link(number):
                    self.deliver_data(link, data[start - HEADER_BYTES : end].tobytes(), now)
        else:
            self._handle_batch(self._spans[0, : len(messages)], messages, now)

    def _send_multicast(self, numbers: int, data: bytes, now: float) -> None:
        unsent = np.frombuffer(bytearray(encode_bitmap(numbers)), np.uint8)
        count, number, start, end = _write_links(self._table, unsent, data, now, self._buffer)
        self.traffic[f"bytes_to_{self._role}"] += count * len(data)
        self.traffic[f"messages_to_{self._role}"] += count
        if start != end and (link := self._get_link(number)):
            if end < 0:
                self.close_link(link, create_error(end), now)
            else:
                link.unsent += self._buffer.data[start:end]
                self.update_interest(link)
        for number in iterate_bits(int.from_bytes(unsent.data, "little")):
            if link := self._get_link(number):
                self.send_data(link, data, now)


@compile_cached()
def _read_links(
    table: NDArray[np.void],
    numbers: Integers,
    tag: int,
    now: float,
    buffer: Bytes,
    spans: Integers,
    remainders: Integers,
) -> tuple[int, int]:
    """Read the links of `numbers` into `buffer`. Return the counts of spans and of remainders.

    Both are (number, start, end). A column of `spans` is the body of a message with `tag`. A row of
    `remainders` is a link's data from the first other message on. Its end may instead be an error
    of `read_link`, or _UNREAD.
    """
    offset = span_count = remainder_count = 0
    for number in numbers:
        link: Any = table[number]
        size = _UNREAD
        if link.is_enabled and offset + BUFFER_BYTES <= len(buffer):
            size = read_link(Handle(link.descriptor, link.connection), buffer[offset:])
        if size > 0:
            link.received_at = now
        data = buffer[: offset + max(size, 0)]
        while offset < len(data) and span_count < MAX_BATCH_SIZE:
            body_size, start = read_big_endian(data, offset, HEADER_BYTES)
            end = start + body_size
            if end > len(data):
                break
            if body_size:  # Otherwise a heartbeat.
                _, tag_offset = read_array_length(data, start)
                if tag_offset >= end or data[tag_offset] != tag:
                    break
                span = spans[:, span_count]
                span[0], span[1], span[2] = number, start, end
                span_count += 1
            offset = end
        if size < 0 or offset < len(data):
            row = remainders[remainder_count]
            row[0], row[1], row[2] = number, offset, size if size < 0 else len(data)
            remainder_count += 1
        offset = len(data)
    return span_count, remainder_count


@compile_cached()
def _write_links(
    table: NDArray[np.void], unsent: Bytes, data: bytes, now: float, buffer: Bytes
) -> tuple[int, int, int, int]:
    """Send `data` on the enabled links of the bitmap `unsent`, and clear their bits.

    Stop after one that does not take it all. Return the number of links written, and that one's
    number and result of `write_link`.
    """
    plaintext, count = np.frombuffer(data, np.uint8), 0
    for number in range(min(8 * len(unsent), len(table)) if len(data) <= READ_BYTES else 0):
        index, mask = number >> 3, 1 << (number & 7)
        link: Any = table[number]
        if unsent[index] & mask and link.is_enabled:
            unsent[index] ^= mask
            link.sent_at, count = now, count + 1
            for offset in range(len(plaintext)):
                buffer[offset] = plaintext[offset]
            start, end = write_link(Handle(link.descriptor, link.connection), buffer, len(data))
            if start != end:
                return count, number, start, end
    return count, 0, 0, 0


def compile_batch_kernels() -> None:
    table, buffer, rows = np.zeros(0, _LINK_TYPE), np.zeros(0, np.uint8), np.zeros((3, 3), np.int64)
    _read_links(table, np.zeros(0, np.int64), 0, 0.0, buffer, rows, rows)
    _write_links(table, buffer, b"", 0.0, buffer)
