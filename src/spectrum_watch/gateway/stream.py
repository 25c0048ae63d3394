"""The map stream: the last step of the critical path.

A subscriber is only a cursor into the log. It has no queue, so one that stops reading holds one
chunk of memory and delays nobody. Each live map is encoded once, for all subscribers.
"""

import asyncio
import time
from collections.abc import AsyncGenerator

from spectrum_watch.api import expand_record
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.maps import encode_events, read_events
from spectrum_watch.gateway.pool import WorkerPool

HEARTBEAT = b": heartbeat\n\n"
HEARTBEAT_INTERVAL_S = 10.0
TAIL_CHUNK_FRAMES = 64
"""Bounds the time for which one subscriber that is catching up holds the event loop."""
HISTORY_CHUNK_FRAMES = 1000


async def generate_map_events(log: MapLog, pool: WorkerPool, frame: int) -> AsyncGenerator[bytes]:
    """Yield the events of every map from `frame`. Ends when no holder can supply the next."""
    tail, sent_at = log.tail, time.monotonic()
    try:
        while True:
            if frame >= tail.end_frame:
                await log.changed.wait()
                if frame >= tail.end_frame:
                    log.require_holder()
                    if time.monotonic() - sent_at >= HEARTBEAT_INTERVAL_S:
                        sent_at = time.monotonic()
                        yield HEARTBEAT
                    continue
            if frame in tail:
                end_frame = min(frame + TAIL_CHUNK_FRAMES, tail.end_frame)
                yield _encode_tail(log, frame, end_frame)
            else:
                end_frame = min(frame + HISTORY_CHUNK_FRAMES, tail.end_frame)
                yield await pool.call(read_events, frame, end_frame)
            frame, sent_at = end_frame, time.monotonic()
            if frame < tail.end_frame:
                await asyncio.sleep(0)
    except UnavailableError:
        return


def _encode_tail(log: MapLog, from_frame: int, to_frame: int) -> bytes:
    chunks = []
    for entry in log.tail.get_entries(from_frame, to_frame - from_frame):
        if entry.frame >= to_frame:
            break
        chunk = entry.event
        if chunk is None:
            band, record = log.configuration.band, entry.record
            chunk = encode_events(expand_record(band, record, entry.hash, from_frame, to_frame))
            if record.frame_count == 1:
                entry.event = chunk
        chunks.append(chunk)
    return b"".join(chunks)
