"""Streams read from the index. A subscriber is a log position; those at one share a job."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Mapping
from types import MappingProxyType

from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.stream import HEARTBEAT, generate_heartbeats
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.gateway.worker import LogReader

PROGRESS_TIMEOUT_S = 10.0
"""Longer than the default `insufficient_timeout_ms`, during which no frame is saved."""
POSITION_INTERVAL_S = 1.0

EventJob = Callable[[LogReader, Key, int], tuple[bytes, Key]]
"""Takes a cursor and an end frame, and returns events and the cursor after them."""


class IndexFeed:
    """`recent` has results of `read_events` by cursor, which the indexer has supplied."""

    def __init__(
        self,
        index: Index,
        pool: WorkerPool,
        read_events: EventJob,
        recent: Mapping[Key, tuple[bytes, Key]] = MappingProxyType({}),
    ) -> None:
        self._read_events, self._recent = read_events, recent
        self._index = index
        self._pool = pool
        self._jobs: dict[Key, asyncio.Future[tuple[bytes, Key]]] = {}

    async def generate_events(
        self, cursor: Key, encode_cursor: Callable[[Key], bytes] = lambda _: HEARTBEAT
    ) -> AsyncGenerator[bytes]:
        """Yield events from `cursor`, or a comment for progress. Ends if the index stalls.

        An idle stream repeats its position, since a cut can pass the id of its last event.
        """
        announced_at = time.monotonic()
        try:
            while True:
                async with asyncio.timeout(PROGRESS_TIMEOUT_S):
                    while self._index.end_frame <= cursor[0] and cursor not in self._recent:
                        await self._index.changed.wait()
                if cursor in self._recent:
                    events, cursor = self._recent[cursor]
                    while not events and cursor in self._recent:
                        events, cursor = self._recent[cursor]
                else:
                    job = self._get_job(cursor)
                    async for heartbeat in generate_heartbeats(job):
                        yield heartbeat
                    events, cursor = job.result()
                if events or time.monotonic() - announced_at >= POSITION_INTERVAL_S:
                    events, announced_at = events or encode_cursor(cursor), time.monotonic()
                yield events or HEARTBEAT
        except (UnavailableError, TimeoutError):
            yield encode_cursor(cursor)  # Resuming there gets the failure's status.

    def _get_job(self, cursor: Key) -> asyncio.Future[tuple[bytes, Key]]:
        if cursor not in self._jobs:
            end_frame = self._index.end_frame
            job = self._index.query(self._pool, end_frame, self._read_events, cursor, end_frame)
            self._jobs[cursor] = start_detached(job)
            self._jobs[cursor].add_done_callback(lambda _: self._jobs.pop(cursor))
        return self._jobs[cursor]
