"""Forwards level requests to receivers, and keeps the strongest of their answers."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.configuration import MAX_RECEIVER_COUNT, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmap_arrays import pack_ids, unpack_ids
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.levels import (
    STRONGEST_COUNT,
    LevelAnswer,
    LevelQuery,
    LevelRequest,
    LevelSummary,
)

FORWARDING_DURATION_S = 0.8
"""Requests are spread over this time, so that the receivers' fits do not delay the same frame."""
FORWARDING_PERIOD_S = 0.02
ANSWER_TIMEOUT_S = 0.4
MAX_OPEN_QUERY_COUNT = 4


@dataclass(slots=True)
class _OpenQuery:
    coordinator: NodeId
    request: LevelRequest
    unsent: list[int]
    batch_size: int
    due_time: float
    pending: set[int] = field(default_factory=set)
    codes: dict[int, NDArray[np.float64]] = field(default_factory=dict)
    """By receiver id. NaN is below the noise."""

    @property
    def segment_count(self) -> int:
        return len(self.request.segments) // 4

    def create_summary(self) -> LevelSummary:
        ids = np.fromiter(self.codes, np.int64)
        codes = np.array(list(self.codes.values())).reshape(len(ids), self.segment_count)
        keys = -np.sort(-(codes.T * MAX_RECEIVER_COUNT + ids))  # Descending, and then NaN.
        strongest = [
            [divmod(int(key), MAX_RECEIVER_COUNT) for key in row if not math.isnan(key)]
            for row in keys[:, :STRONGEST_COUNT].tolist()
        ]
        responders = pack_ids(ids)
        return LevelSummary(self.request.first_frame, encode_bitmap(responders), strongest)


class LevelMerger:
    def __init__(self, send: Callable[[NodeId, Message], None]) -> None:
        self._send = send
        self._queries: dict[int, _OpenQuery] = {}

    def handle_query(self, coordinator: NodeId, query: LevelQuery, now: float) -> None:
        """Start `query`, unless too many are open. The coordinator then gets no summary."""
        request, receivers = query.request, unpack_ids(decode_bitmap(query.assigned)).tolist()
        if len(self._queries) < MAX_OPEN_QUERY_COUNT and request.first_frame not in self._queries:
            batch_size = math.ceil(len(receivers) * FORWARDING_PERIOD_S / FORWARDING_DURATION_S)
            self._queries[request.first_frame] = _OpenQuery(
                coordinator, request, receivers, batch_size, now
            )

    def handle_answer(self, receiver_id: int, answer: LevelAnswer) -> None:
        query = self._queries.get(answer.first_frame)
        if query is None or receiver_id not in query.pending:
            return
        query.pending.remove(receiver_id)
        if not answer.codes:
            return
        if len(answer.codes) != query.segment_count:
            raise ProtocolError(f"{len(answer.codes)} levels for {query.segment_count} segments")
        query.codes[receiver_id] = np.array(answer.codes, np.float64)

    def advance(self, now: float) -> float:
        """Do the work that is due, and return the time of the next."""
        due_time = math.inf
        for first_frame, query in list(self._queries.items()):
            if query.unsent and now >= query.due_time:
                self._forward_batch(query, now)
            if query.unsent or (query.pending and now < query.due_time):
                due_time = min(due_time, query.due_time)
            else:
                del self._queries[first_frame]
                self._send(query.coordinator, query.create_summary())
        return due_time

    def _forward_batch(self, query: _OpenQuery, now: float) -> None:
        for receiver_id in query.unsent[: query.batch_size]:
            self._send(NodeId(Role.RECEIVER, receiver_id), query.request)
            query.pending.add(receiver_id)
        del query.unsent[: query.batch_size]
        query.due_time = (
            query.due_time + FORWARDING_PERIOD_S if query.unsent else now + ANSWER_TIMEOUT_S
        )
