"""Flow control and round-trip measurement on the links to receivers.

The state is one array, because an object per link costs several cache misses per answer.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.recovery.kernels.algebra import Floats, Integers, compile_entry_point

CREDIT_COUNT = 32
"""The most requests that may be unanswered. It bounds what queues at a slow receiver or link."""

PATH_SAMPLE_COUNT = 64
"""A link's path delay is its shortest round trip in the last one to two batches of this size."""
QUEUEING_SAMPLE_COUNT = 256

_LINK_TYPE = np.dtype(
    [
        ("sent_count", np.int64),
        ("answered_count", np.int64),
        ("sample_count", np.int64),
        ("sample_s", np.float64),  # Of the oldest request that the latest answer covers.
        ("path_delay_s", np.float64),
        ("batch_minimum_s", np.float64),
        ("requests", [("sequence", np.int64), ("sent_at", np.float64)], CREDIT_COUNT),  # A ring.
    ],
    align=True,
)


class CreditTable:
    """Sets of receivers are bitmaps, or arrays of ids. Each must have been added."""

    def __init__(self) -> None:
        self._links = np.zeros(0, _LINK_TYPE)
        """By receiver id."""
        self._queueing_samples_s = np.zeros(QUEUEING_SAMPLE_COUNT)
        self._queueing_count = 0

    def add_link(self, receiver_id: int) -> None:
        if receiver_id >= len(self._links):
            links, self._links = self._links, np.zeros(2 * receiver_id + 1, _LINK_TYPE)
            self._links[: len(links)] = links
        self._links[receiver_id] = 0
        for name in "path_delay_s", "batch_minimum_s":
            self._links[name][receiver_id] = math.inf

    def take_credits(self, receivers: int, sequence: int, now: float) -> int:
        """Record a request to those of `receivers` that have a credit, and return them."""
        bitmap = np.frombuffer(bytearray(encode_bitmap(receivers)), np.uint8)
        _take_credits(self._links, bitmap, sequence, now)
        return decode_bitmap(bitmap.tobytes())

    def return_credits(self, ids: Integers, sequences: Integers, now: float) -> None:
        """Record answers to the requests up to `sequences`. Unknown ids are ignored."""
        self._queueing_count = _return_credits(
            self._links, ids, sequences, now, self._queueing_samples_s, self._queueing_count
        )

    def get_path_delays_s(self, ids: Integers) -> Floats:
        """A link without an answer has infinity."""
        return self._links["path_delay_s"][ids]

    def get_samples_s(self, ids: Integers) -> Floats:
        return self._links["sample_s"][ids]

    def measure_delays_s(self, ids: Integers, now: float) -> tuple[Floats, Floats]:
        """Return each link's latest round trip, and the age of its oldest unanswered request."""
        links = self._links
        counts = links["answered_count"][ids]
        ages_s = now - links["requests"]["sent_at"][ids, counts % CREDIT_COUNT]
        return self.get_samples_s(ids), ages_s * (counts < links["sent_count"][ids])

    def compute_queueing_s(self) -> float:
        """Return by how much the median recent answer exceeded its link's path delay."""
        samples_s = self._queueing_samples_s[: self._queueing_count]
        return float(np.sort(samples_s)[len(samples_s) // 2]) if len(samples_s) else 0.0


@compile_entry_point
def _take_credits(
    links: NDArray[np.void], bitmap: NDArray[np.uint8], sequence: int, now: float
) -> None:
    for receiver_id in range(min(len(links), 8 * len(bitmap))):
        index, mask = receiver_id >> 3, 1 << (receiver_id & 7)
        if bitmap[index] & mask:
            link: Any = links[receiver_id]
            if link.sent_count - link.answered_count < CREDIT_COUNT:
                request = link.requests[link.sent_count % CREDIT_COUNT]
                request.sequence, request.sent_at = sequence, now
                link.sent_count += 1
            else:
                bitmap[index] ^= mask


@compile_entry_point
def _return_credits(
    links: NDArray[np.void],
    ids: Integers,
    sequences: Integers,
    now: float,
    queueing_samples_s: Floats,
    queueing_count: int,
) -> int:
    """Append to the ring `queueing_samples_s`, and return the new `queueing_count`."""
    for index, receiver_id in enumerate(ids):
        if receiver_id >= len(links):
            continue
        link: Any = links[receiver_id]
        previous_count = link.answered_count
        while (
            link.answered_count < link.sent_count
            and link.requests[link.answered_count % CREDIT_COUNT].sequence <= sequences[index]
        ):
            link.answered_count += 1
        if link.answered_count > previous_count:
            link.sample_s = now - link.requests[previous_count % CREDIT_COUNT].sent_at
            shortest_s = now - link.requests[(link.answered_count - 1) % CREDIT_COUNT].sent_at
            link.batch_minimum_s = min(link.batch_minimum_s, shortest_s)
            link.path_delay_s = min(link.path_delay_s, shortest_s)
            link.sample_count += 1
            if link.sample_count % PATH_SAMPLE_COUNT == 0:
                link.path_delay_s, link.batch_minimum_s = link.batch_minimum_s, math.inf
            queueing_s = link.sample_s - link.path_delay_s
            queueing_samples_s[queueing_count % QUEUEING_SAMPLE_COUNT] = queueing_s
            queueing_count += 1
    return queueing_count


def compile_credit_kernels() -> None:
    table, ids = CreditTable(), np.zeros(0, np.int64)
    table.take_credits(0, 0, 0.0)
    table.return_credits(ids, ids, 0.0)
