"""The queue for a pool's workers.

In a long first-in, first-out queue every job starts just before its client gives up, so none is
answered. See journal/decisions/gateway/overload-and-failover.md.
"""

import asyncio
import time

from spectrum_watch.gateway.errors import UnavailableError

QUEUE_TIMEOUT_S = 10.0
MAX_OVERDUE_LENGTH = 128


class JobQueue:
    """A semaphore. While its oldest job has waited over `max_delay_s`, the newest goes first."""

    def __init__(self, slot_count: int, max_delay_s: float) -> None:
        self._free_count, self._max_delay_s = slot_count, max_delay_s
        self._arrival_times: dict[asyncio.Future[bool], float] = {}
        """The oldest first. A future's result is whether its job has a slot."""

    async def acquire_slot(self) -> None:
        if self._free_count:
            self._free_count -= 1
            return
        while len(self._arrival_times) >= MAX_OVERDUE_LENGTH and self._is_overdue():
            self._wake_job(next(iter(self._arrival_times)), has_slot=False)
        future: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._arrival_times[future] = time.monotonic()
        try:
            await asyncio.wait([future], timeout=QUEUE_TIMEOUT_S)
        except asyncio.CancelledError:
            if future.done() and future.result():
                self.release_slot()
            raise
        finally:
            self._arrival_times.pop(future, None)
        if not (future.done() and future.result()):
            raise UnavailableError("every worker for this kind of request is busy")

    def release_slot(self) -> None:
        if not self._arrival_times:
            self._free_count += 1
            return
        futures = reversed(self._arrival_times) if self._is_overdue() else iter(self._arrival_times)
        self._wake_job(next(futures), has_slot=True)

    def _is_overdue(self) -> bool:
        return time.monotonic() - next(iter(self._arrival_times.values())) > self._max_delay_s

    def _wake_job(self, future: asyncio.Future[bool], *, has_slot: bool) -> None:
        del self._arrival_times[future]
        future.set_result(has_slot)
