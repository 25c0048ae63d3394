import asyncio
from unittest.mock import Mock

from spectrum_watch.gateway.index_feed import IndexFeed
from spectrum_watch.gateway.stream import HEARTBEAT


def test_stream_sends_heartbeats_during_a_slow_query():
    async def read_chunks():
        is_finished = asyncio.Event()

        async def run_query(*_):
            await is_finished.wait()
            return b"events", (9, 0)

        chunks = IndexFeed(Mock(end_frame=9, query=run_query), None, None).generate_events((0, 0))
        async with asyncio.timeout(10):
            assert [await anext(chunks), await anext(chunks)] == [HEARTBEAT] * 2
        is_finished.set()
        assert await anext(chunk async for chunk in chunks if chunk != HEARTBEAT) == b"events"

    asyncio.run(read_chunks())


def test_stream_takes_recent_events_ahead_of_the_index_without_a_query():
    async def read_chunks():
        recent = {(9, 0): (b"", (10, 0)), (10, 0): (b"a", (12, 0)), (12, 0): (b"b", (13, 0))}
        chunks = IndexFeed(Mock(end_frame=9), None, None, recent).generate_events((9, 0))
        return [await anext(chunks), await anext(chunks)]

    assert asyncio.run(read_chunks()) == [b"a", b"b"]
