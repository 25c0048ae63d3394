"""The map stream: the last step of the critical path.

A subscriber is only a cursor into the log. It has no queue, so one that stops reading holds one
chunk of memory and delays nobody. Each live map is encoded once, and written to the connections of
all current subscribers in one loop, since waking a task for each would double the delay.
"""

import asyncio
import time
from collections.abc import AsyncGenerator
from contextlib import suppress
from typing import Any

from spectrum_watch.api import ErrorBody, TruncatedErrorBody, expand_record
from spectrum_watch.gateway.connection import Stream, write_streams
from spectrum_watch.gateway.errors import MalformedRecordError, TruncatedError, UnavailableError
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.maps import encode_events, encode_json
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.record_checks import check_record
from spectrum_watch.gateway.replay import ReplayCache

HEARTBEAT = b": heartbeat\n\n"
HEARTBEAT_INTERVAL_S = 10.0
TAIL_CHUNK_FRAMES = 64
"""Bounds the time for which one subscriber that is catching up holds the event loop."""
REPLAY_HEARTBEAT_INTERVAL_S = 0.1
"""Below the Python client's stall timeout, after which it would load a second gateway too."""


class MapFeed:
    def __init__(self, log: MapLog, pool: WorkerPool) -> None:
        self._log = log
        self._replay = ReplayCache(pool, log.configuration.first_frame)
        self._catch_up_lock = asyncio.Lock()
        self._end_frame = log.tail.end_frame
        self._live: dict[Stream, asyncio.Future[int]] = {}
        """The subscribers whose cursor is `_end_frame`."""
        log.handle_change = self._broadcast

    async def generate_events(self, frame: int, stream: Stream) -> AsyncGenerator[bytes]:
        """Yield or write the event of every map from `frame`, until no holder has the next."""
        log, tail, sent_at = self._log, self._log.tail, time.monotonic()
        try:
            while True:
                if frame in tail:
                    events, end_frame = _encode_tail(log, frame)
                    yield events
                    if end_frame < tail.end_frame:  # Otherwise waiting would put it behind again.
                        await self._yield_to_live_stream()
                elif frame < tail.end_frame:
                    read = asyncio.create_task(
                        self._replay.read_chunk(frame, tail.end_frame, log.oldest_frame)
                    )
                    try:
                        async for heartbeat in generate_heartbeats(read):
                            yield heartbeat
                    finally:
                        read.cancel()
                    events, end_frame = read.result()
                    await self._yield_to_live_stream()
                    yield events
                else:
                    end_frame = await self._follow_live(frame, stream)
                if end_frame > frame:
                    frame, sent_at = end_frame, time.monotonic()
                elif frame >= tail.end_frame:
                    try:
                        await log.wait_for_holder()
                    except UnavailableError:
                        return
                    if time.monotonic() - sent_at >= HEARTBEAT_INTERVAL_S:
                        sent_at = time.monotonic()
                        yield HEARTBEAT
        except TruncatedError as error:
            yield b": 410 %b\n\n" % encode_json(TruncatedErrorBody(str(error), error.oldest_frame))
        except UnavailableError as error:
            yield b": 503 %b\n\n" % encode_json(ErrorBody(str(error)))

    async def _yield_to_live_stream(self) -> None:
        """Let one subscriber that is catching up continue per iteration of the event loop."""
        async with self._catch_up_lock:
            await asyncio.sleep(0)

    async def _follow_live(self, frame: int, stream: Stream) -> int:
        """Return the subscriber's cursor once it falls behind, or the log is idle."""
        if frame > self._end_frame:
            await self._log.changed.wait()
            return frame
        self._live[stream] = asyncio.get_running_loop().create_future()
        try:
            return await self._live[stream]
        finally:
            self._live.pop(stream, None)

    def _broadcast(self) -> None:
        tail, frame = self._log.tail, self._end_frame
        self._end_frame = tail.end_frame
        events, end_frame = b"", None
        if self._live and frame in tail and tail.end_frame - frame <= TAIL_CHUNK_FRAMES:
            with suppress(MalformedRecordError):  # Each subscriber's own task reports it.
                events, end_frame = _encode_tail(self._log, frame)
        is_complete = end_frame == tail.end_frame
        skipped = write_streams(self._live, events) if is_complete else list(self._live)
        for cursor in map(self._live.pop, skipped):
            if not cursor.cancelled():
                cursor.set_result(frame)


async def generate_heartbeats(task: asyncio.Future[Any]) -> AsyncGenerator[bytes]:
    """Yield heartbeats until `task` is done."""
    while (await asyncio.wait([task], timeout=REPLAY_HEARTBEAT_INTERVAL_S))[1]:
        yield HEARTBEAT


def _encode_tail(log: MapLog, from_frame: int) -> tuple[bytes, int]:
    """Return the next chunk of events and its end frame. It ends before a malformed record."""
    chunks: list[bytes] = []
    to_frame = min(from_frame + TAIL_CHUNK_FRAMES, log.tail.end_frame)
    for entry in log.tail.get_entries(from_frame, to_frame - from_frame):
        if entry.frame >= to_frame:
            break
        chunk = entry.event
        if chunk is None:
            band, record = log.configuration.band, entry.record
            try:
                check_record(log.configuration, record)
            except MalformedRecordError:
                if not chunks:
                    raise
                return b"".join(chunks), entry.frame
            chunk = encode_events(expand_record(band, record, entry.hash, from_frame, to_frame))
            if record.frame_count == 1:
                entry.event = chunk
        chunks.append(chunk)
    return b"".join(chunks), to_frame
