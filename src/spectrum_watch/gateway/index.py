"""The gateway's side of its index: supervises the indexer, and runs queries once it is current."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Concatenate, ParamSpec, TypeVar

from spectrum_watch.gateway.errors import (
    CorruptIndexError,
    IndexFailureError,
    LaggingIndexError,
    UnavailableError,
)
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.database import RetentionState, verify_index
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.history.indexer import NewAlerts, follow_log
from spectrum_watch.gateway.log import LAG_TIMEOUT_S, Signal
from spectrum_watch.gateway.pool import WorkerContext, WorkerPool
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.gateway.worker import LogEnd, LogReader, RequestJob, run_index_job
from spectrum_watch.protocol.records import FrameRanges

RESTART_DELAY_S = 1.0
MIN_SCRUB_INTERVAL_S = 10.0
SCRUB_TIME_SHARE = 0.01
MAX_ALERT_STEP_COUNT = 256

P = ParamSpec("P")
T = TypeVar("T")

logger = logging.getLogger(__name__)


class Index:
    def __init__(self, context: WorkerContext, migration: Migration | None = None) -> None:
        self.end_frame = 0
        """Zero until the indexer has checked the stored index against the log."""
        self.problem: str | None = None
        self.site_data = b""
        """The stored `SiteHistory`, from when the index last reached the log's end."""
        self.site_end_frame = 0
        self.retention = RetentionState()
        """Both as of the same moment."""
        self.recent_alerts: dict[Key, tuple[bytes, Key]] = {}
        """By cursor, events and the cursor after them. They can be ahead of `end_frame`."""
        self.changed = Signal()
        self._unrecovered: FrameRanges = ()
        self._log, self._migration = context.log, migration
        self._indexer_pool = WorkerPool(context, size=2)
        self._scrub_request = asyncio.Event()
        self._task: asyncio.Future[tuple[None, None]] | None = None

    def start(self, must_rebuild: bool = False) -> None:
        self.end_frame = 0
        jobs = self._run_indexer(must_rebuild), self._scrub_forever()
        self._task = start_detached(asyncio.gather(*jobs))

    def stop(self) -> None:
        if self._task is not None:
            self._task.cancel()
        self._indexer_pool.close()

    def get_log_end(self) -> LogEnd:
        follower = self._log.follower
        return LogEnd(follower.saved_end_frame, follower.is_serving(time.monotonic()))

    async def wait_for_end(self, end_frame: int) -> None:
        """Wait for the frames before `end_frame`, and for their recovered maps saved so far."""
        saved_end_frame = max(end_frame, self._log.follower.saved_end_frame)
        with suppress(TimeoutError):
            async with asyncio.timeout(LAG_TIMEOUT_S):
                while self.end_frame < end_frame or (
                    self.end_frame < saved_end_frame and self._awaits_recovery(end_frame)
                ):
                    await self.changed.wait()
                if self._awaits_recovery(end_frame):
                    self._log.require_holder()
                return
        missing_count = saved_end_frame - max(self.end_frame, self._log.configuration.first_frame)
        cause = self.problem or "it is catching up"
        raise UnavailableError(f"this gateway's index is {missing_count} frames short: {cause}")

    def has_unrecovered(self, frames: range) -> bool:
        return any(start < frames.stop and stop > frames.start for start, stop in self._unrecovered)

    def _awaits_recovery(self, end_frame: int) -> bool:
        return any(start < end_frame for start, _ in self._unrecovered)

    async def query(
        self,
        pool: WorkerPool,
        end_frame: int,
        job: Callable[Concatenate[LogReader, P], T],
        *arguments: P.args,
        **_: P.kwargs,
    ) -> T:
        """Run a job that needs the frames before `end_frame`. A failure starts a scrub."""
        await self.wait_for_end(end_frame)
        log_end = self.get_log_end()
        call: Callable[[], Awaitable[T]] = partial(
            pool.call, run_index_job, RequestJob(job, log_end), *arguments
        )
        try:
            try:
                return await call()
            except LaggingIndexError:
                await self.wait_for_end(log_end.frame)
                return await call()
        except IndexFailureError as error:
            logger.warning("verifying the index, since a query failed: %s", error)
            self._scrub_request.set()
            raise

    def _start_rebuild(self, error: CorruptIndexError) -> None:
        logger.warning("rebuilding the index: %s", error)
        self.stop()
        self.start(must_rebuild=True)

    async def _scrub_forever(self) -> None:
        duration_s = 0.0
        while True:
            with suppress(TimeoutError):
                interval_s = max(duration_s / SCRUB_TIME_SHARE, MIN_SCRUB_INTERVAL_S)
                await asyncio.wait_for(self._scrub_request.wait(), interval_s)
            start_time = time.monotonic()
            try:
                if self.end_frame:
                    await self._indexer_pool.call(verify_index)
            except CorruptIndexError as error:
                self._start_rebuild(error)
            except (UnavailableError, OSError) as error:
                logger.warning("cannot verify the index: %s", error)
            self._scrub_request.clear()
            duration_s = time.monotonic() - start_time

    def _add_alerts(self, log_frames: range, events: bytes) -> None:
        self.recent_alerts[log_frames.start, 0] = events, (log_frames.stop, 0)
        if len(self.recent_alerts) > MAX_ALERT_STEP_COUNT:
            del self.recent_alerts[next(iter(self.recent_alerts))]
        if events:
            self.changed.notify()

    async def _run_indexer(self, must_rebuild: bool) -> None:
        logged_problem = None
        while True:
            try:
                arguments = must_rebuild, not self.end_frame, self._migration
                has_written = must_rebuild
                async for progress in self._indexer_pool.iterate(follow_log, *arguments):
                    if isinstance(progress, NewAlerts):
                        self._add_alerts(*progress)
                        continue
                    self.end_frame, self._unrecovered, site_data, retention = progress
                    if site_data:
                        self.site_data, self.site_end_frame = site_data, self.end_frame
                        self.retention = retention
                    # The first item is the stored position, which even a full disk can supply.
                    if has_written or self.end_frame >= self._log.follower.saved_end_frame:
                        self.problem = None
                    has_written, must_rebuild = True, False
                    self.changed.notify()
            except (UnavailableError, OSError) as error:
                if str(error) != logged_problem:
                    logged_problem = str(error)
                    logger.warning("the indexer stopped: %s", error)
                self.problem = str(error)
                if isinstance(error, CorruptIndexError):
                    self.end_frame, must_rebuild = 0, True
            await asyncio.sleep(RESTART_DELAY_S)
