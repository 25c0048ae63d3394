"""Chooses the holder from which to read saved records. No I/O."""

import math
from collections.abc import Container

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.reads import Read

READ_TIMEOUT_S = 0.25
RETRY_DELAY_S = 0.02


class RotatingReader:
    """Keeps one `Read` in flight, and turns to the next holder when it brings nothing."""

    def __init__(self, holders: list[NodeId]) -> None:
        self.request_time = -math.inf
        """When the next `Read` is due."""
        self._holders = holders
        self._index = 0

    def create_request(
        self, frame: int, connected: Container[NodeId], now: float
    ) -> tuple[NodeId, Read] | None:
        if now < self.request_time:
            return None
        for _ in self._holders:
            self._index = (self._index + 1) % len(self._holders)
            if (holder := self._holders[self._index]) in connected:
                self.request_time = now + READ_TIMEOUT_S
                return holder, Read(0, frame)
        self.request_time = now + RETRY_DELAY_S
        return None

    def note_reply(self, holder: NodeId, now: float, *, is_useful: bool) -> None:
        if is_useful:
            self._index, self.request_time = self._holders.index(holder) - 1, now
        elif holder == self._holders[self._index]:
            self.request_time = min(self.request_time, now + RETRY_DELAY_S)
