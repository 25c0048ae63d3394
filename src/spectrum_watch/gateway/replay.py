"""Encoded events of the maps before the tail, shared by the subscribers that are catching up.

Chunks are aligned, so subscribers at nearby frames need the same ones and each is read once.
"""

import asyncio

from cachetools import LRUCache

from spectrum_watch.gateway.errors import ArchiveReadError, MalformedRecordError, TruncatedError
from spectrum_watch.gateway.maps import read_events
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.tasks import start_detached

CHUNK_FRAME_COUNT = 500
CACHE_BYTES = 64 * 2**20
MAX_JOB_COUNT = 2
"""Below the stream pool's size, which leaves a worker for pages and alerts."""


class ReplayCache:
    def __init__(self, pool: WorkerPool, first_frame: int) -> None:
        self._pool = pool
        self._first_frame = first_frame
        self._chunks: LRUCache[range, bytes] = LRUCache(CACHE_BYTES, getsizeof=len)
        self._jobs: dict[range, asyncio.Future[bytes]] = {}
        self._job_slots = asyncio.Semaphore(MAX_JOB_COUNT)

    async def read_chunk(
        self, frame: int, saved_end_frame: int, oldest_frame: int = 0
    ) -> tuple[bytes, int]:
        """Return the events from `frame` to the end of its chunk, and that end."""
        start = frame - (frame - self._first_frame) % CHUNK_FRAME_COUNT
        end_frame = min(start + CHUNK_FRAME_COUNT, saved_end_frame)
        frames = range(start if start >= oldest_frame else frame, end_frame)
        while True:
            try:
                events = await self._get_events(frames)
                return events[events.index(b"id: %d\n" % frame) :], frames.stop
            except MalformedRecordError as error:
                if frame in error.frames:
                    raise
                is_earlier = error.frames.stop <= frame
                frames = range(frame, frames.stop if is_earlier else error.frames.start)
            except (TruncatedError, ArchiveReadError) as error:
                if error.frame == frame:
                    raise
                frames = range(frame, frames.stop if error.frame < frame else error.frame)

    async def _get_events(self, frames: range) -> bytes:
        """A cancelled caller starts no job. A started job finishes, which keeps its worker."""
        if not self._is_requested(frames):
            await self._job_slots.acquire()
            if self._is_requested(frames):
                self._job_slots.release()
            else:
                self._jobs[frames] = start_detached(self._run_job(frames))
        return self._chunks.get(frames) or await asyncio.shield(self._jobs[frames])

    def _is_requested(self, frames: range) -> bool:
        return frames in self._chunks or frames in self._jobs

    async def _run_job(self, frames: range) -> bytes:
        try:
            events = await self._pool.call(read_events, frames.start, frames.stop)
            if len(events) <= CACHE_BYTES:
                self._chunks[frames] = events
            return events
        finally:
            del self._jobs[frames]
            self._job_slots.release()
