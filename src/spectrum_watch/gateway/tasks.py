"""Helpers for the work on the gateway's event loop."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Iterable
from itertools import islice
from typing import TypeVar

from spectrum_watch.gateway.errors import UnavailableError

T = TypeVar("T")
BATCH_SIZE = 512

logger = logging.getLogger(__name__)


async def iterate_batches(items: Iterable[T]) -> AsyncIterator[list[T]]:
    """Yield `items` in lists of BATCH_SIZE, and let the streams run between those."""
    iterator = iter(items)
    while batch := list(islice(iterator, BATCH_SIZE)):
        yield batch
        if len(batch) == BATCH_SIZE:
            await asyncio.sleep(0)


def start_detached(job: Awaitable[T]) -> asyncio.Future[T]:
    """Start `job`. asyncio does not report its cancellation or `UnavailableError` as a defect."""
    future = asyncio.ensure_future(job)
    future.add_done_callback(_log_unexpected_error)
    return future


def _log_unexpected_error(future: asyncio.Future[T]) -> None:
    error = None if future.cancelled() else future.exception()
    if error and not isinstance(error, UnavailableError | asyncio.CancelledError):
        logger.error("a background task failed", exc_info=error)
