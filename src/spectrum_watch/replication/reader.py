"""Chooses the holder from which to read saved records. No I/O."""

import math
from collections.abc import Container

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.reads import Read

READ_TIMEOUT_S = 0.25
MAX_READ_TIMEOUT_S = 30.0
RETRY_DELAY_S = 0.02


class RotatingReader:
    """Keeps one `Read` in flight, and turns to the next holder when it brings nothing.

    Each timeout doubles the next, so that repeated reads cannot saturate a slow link.
    """

    def __init__(self, holders: list[NodeId]) -> None:
        self.request_time = -math.inf
        """When the next `Read` is due."""
        self._holders = holders
        self._index = 0
        self._timeout_s = READ_TIMEOUT_S
        self._sent_at: float | None = None
        """When the latest `Read` was sent, until it is answered."""

    def create_request(
        self, frame: int, connected: Container[NodeId], now: float
    ) -> tuple[NodeId, Read] | None:
        if self._sent_at is not None and self._holders[self._index] not in connected:
            self._sent_at, self.request_time = None, now
        if now < self.request_time:
            return None
        if self._sent_at is not None:
            self._timeout_s = min(2 * self._timeout_s, MAX_READ_TIMEOUT_S)
        for _ in self._holders:
            self._index = (self._index + 1) % len(self._holders)
            if (holder := self._holders[self._index]) in connected:
                self._sent_at, self.request_time = now, now + self._timeout_s
                return holder, Read(0, frame)
        self.request_time = now + RETRY_DELAY_S
        return None

    def note_reply(self, holder: NodeId, now: float, *, is_useful: bool) -> None:
        is_latest = holder == self._holders[self._index]
        if is_useful:
            if is_latest and self._sent_at is not None:
                self._timeout_s = max(
                    READ_TIMEOUT_S, self._timeout_s / 2, 2 * (now - self._sent_at)
                )
            self._index, self.request_time = self._holders.index(holder) - 1, now
        elif is_latest:
            self.request_time = min(self.request_time, now + RETRY_DELAY_S)
        if is_useful or is_latest:
            self._sent_at = None
