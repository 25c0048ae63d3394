"""A `Radio` that does the work of several `send` calls at once, except for the system calls.

A process that drives 50 radios finds each one's objects and TLS state outside the caches in every
frame. See journal/decisions/receiver/site-cost.md.
"""

import time
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from spectrum_watch.client.radio import Radio
from spectrum_watch.configuration import Cluster
from spectrum_watch.protocol.framing import encode_message
from spectrum_watch.protocol.ingest import Measurement
from spectrum_watch.transport.link import Link


class BatchedRadio(Radio):
    def __init__(self, cluster: Cluster, receiver_id: int, matrix: ArrayLike) -> None:
        self._prepared: deque[bytes | memoryview] = deque()
        self._link: Link | None = None
        """The link that `_prepared` is for, until it fails."""
        super().__init__(cluster, receiver_id, matrix)

    def prepare_measurements(
        self, frames: Sequence[int], rows: NDArray[np.float32], *, is_late: bool = False
    ) -> None:
        """Encode the next calls of `send`, unless the link has a backlog.

        If `is_late`, all of `frames` have ended, and the first call sends them together.
        """
        machine = self._machine
        if not machine.is_ready:
            self.poll()
        if machine.unsent or not machine.unacknowledged.keys().isdisjoint(frames):
            return
        data = rows.astype("<f4", copy=False).tobytes()
        size, records = len(data) // len(frames), self._prepared
        for index, frame in enumerate(frames):
            machine.submit(Measurement(frame, data[index * size : (index + 1) * size]))
        messages = list(map(encode_message, machine.unsent))
        machine.unsent.clear()
        self._link = link = self._server.peers.get(self._receiver)
        if link and messages:
            link.sent_at = time.monotonic()
            try:
                records.extend(map(link.encrypt, [b"".join(messages)] if is_late else messages))
            except OSError as error:
                self._close_link(link, error)
        records.extend([b""] * (len(frames) - len(records)))

    def send(self, frame: int, values: ArrayLike) -> None:
        if not self._prepared:
            super().send(frame, values)
            return
        data = self._prepared.popleft()
        if data and (link := self._link):
            try:
                had_unsent = bool(link.unsent)
                Link.write(link, data)
                if had_unsent or link.unsent:
                    self._server.update_interest(link)
            except OSError as error:
                self._close_link(link, error)

    def poll(self) -> None:
        """A heartbeat must not precede prepared records, nor a resend its frame's end."""
        if not self._prepared:
            super().poll()

    def _close_link(self, link: Link, error: OSError) -> None:
        self._link = None
        self._server.close_link(link, error, time.monotonic())
