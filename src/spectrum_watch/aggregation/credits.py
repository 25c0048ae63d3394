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

SAMPLE_COUNT = 64
TYPICAL_RANK = 48
"""The typical round trip is this rank among the samples. It is above most jitter, and below the
few samples that one retransmission delays."""
CHANGE_PERIOD_S = 0.05
"""A link has changed if its answers take twice the typical time for this long. Those behind a
retransmission or a pause arrive together."""
QUEUEING_SAMPLE_COUNT = 256

_LINK_TYPE = np.dtype(
    [
        ("sent_count", np.int64),
        ("answered_count", np.int64),
        ("sample_count", np.int64),
        ("round_trip_s", np.float64),
        ("path_delay_s", np.float64),  # The minimum since the previous batch of samples began.
        ("slow_since", np.float64),
        ("is_updated", np.bool_),  # Whether `round_trip_s` is unreported.
        ("requests", [("sequence", np.int64), ("sent_at", np.float64)], CREDIT_COUNT),  # A ring.
        ("samples_s", np.float64, SAMPLE_COUNT),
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
        self._links["path_delay_s"][receiver_id] = self._links["slow_since"][receiver_id] = math.inf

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

    def discard_samples(self, ids: Integers) -> None:
        """Forget the slow period that may have preceded an idle one."""
        round_trips_s = self._links["round_trip_s"]
        round_trips_s[ids] = np.minimum(round_trips_s[ids], self._links["path_delay_s"][ids])
        self._links["sample_count"][ids] = 0

    def get_round_trips_s(self, ids: Integers) -> dict[int, float]:
        """A link without an answer has 0."""
        return dict(zip(ids.tolist(), self._links["round_trip_s"][ids].tolist(), strict=True))

    def find_measured_ids(self, ids: Integers) -> Integers:
        return ids.compress(self._links["round_trip_s"][ids] > 0)

    def take_updated_ids(self, ids: Integers) -> Integers:
        """Return those of `ids` whose round trips have changed since they were last returned."""
        flags = self._links["is_updated"]
        updated_ids: Integers = ids[flags[ids]]
        flags[updated_ids] = False
        return updated_ids

    def find_stalled_ids(self, ids: Integers, limit_time: float) -> list[int]:
        """Return those of `ids` with a missing answer that was expected before `limit_time`."""
        links = self._links
        counts = links["answered_count"][ids]
        due_times = links["requests"]["sent_at"][ids, counts % CREDIT_COUNT]
        due_times += links["round_trip_s"][ids]
        return list(ids[(counts < links["sent_count"][ids]) & (due_times < limit_time)].tolist())

    def compute_path_delay_s(self, ids: Integers) -> float:
        """Return the median of the links' shortest recent round trips, or 0."""
        delays_s = self._links["path_delay_s"][ids]
        return _compute_low_median(delays_s[delays_s < math.inf]) or 0.0

    def compute_queueing_s(self) -> float | None:
        """Return by how much the median recent answer exceeded its link's shortest round trip."""
        return _compute_low_median(self._queueing_samples_s[: self._queueing_count])


def _compute_low_median(values: Floats) -> float | None:
    return float(np.sort(values)[(len(values) - 1) // 2]) if len(values) else None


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
            # One sample, so that one pause does not make a link look slow.
            sample_s = now - link.requests[(link.answered_count - 1) % CREDIT_COUNT].sent_at
            _add_sample(link, sample_s, now)
            queueing_s = sample_s - link.path_delay_s
            queueing_samples_s[queueing_count % QUEUEING_SAMPLE_COUNT] = queueing_s
            queueing_count += 1
    return queueing_count


@compile_entry_point
def _add_sample(link: Any, sample_s: float, now: float) -> None:
    samples_s, index = link.samples_s, link.sample_count
    while index and samples_s[index - 1] > sample_s:  # The samples are kept in ascending order.
        samples_s[index] = samples_s[index - 1]
        index -= 1
    samples_s[index] = sample_s
    link.sample_count += 1
    link.path_delay_s = min(link.path_delay_s, sample_s)
    if link.sample_count == SAMPLE_COUNT:
        link.round_trip_s, link.path_delay_s = samples_s[TYPICAL_RANK], samples_s[0]
        link.is_updated, link.sample_count = True, 0
    if sample_s <= 2 * link.round_trip_s:
        link.slow_since = math.inf
    elif now >= link.slow_since + CHANGE_PERIOD_S:
        link.round_trip_s = link.path_delay_s = sample_s
        link.is_updated, link.sample_count, link.slow_since = True, 0, math.inf
    else:
        link.slow_since = min(link.slow_since, now)


def compile_credit_kernels() -> None:
    table, ids = CreditTable(), np.zeros(0, np.int64)
    table.take_credits(0, 0, 0.0)
    table.return_credits(ids, ids, 0.0)
