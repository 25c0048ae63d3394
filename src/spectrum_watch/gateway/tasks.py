"""Tasks that can outlive everything that awaits them."""

import asyncio
import logging
from collections.abc import Awaitable
from typing import TypeVar

from spectrum_watch.gateway.errors import UnavailableError

T = TypeVar("T")

logger = logging.getLogger(__name__)


def start_detached(job: Awaitable[T]) -> asyncio.Future[T]:
    """Start `job`. asyncio does not report its cancellation or `UnavailableError` as a defect."""
    future = asyncio.ensure_future(job)
    future.add_done_callback(_log_unexpected_error)
    return future


def _log_unexpected_error(future: asyncio.Future[T]) -> None:
    error = None if future.cancelled() else future.exception()
    if error and not isinstance(error, UnavailableError | asyncio.CancelledError):
        logger.error("a background task failed", exc_info=error)
