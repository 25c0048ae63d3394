"""Pools of worker processes. A failed or stopped job ends its worker; the next job starts one."""

import asyncio
import math
import os
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.gateway.child import ChildProcess
from spectrum_watch.gateway.errors import ArchiveReadError, JobCancelledError, UnavailableError
from spectrum_watch.gateway.job_queue import JobQueue
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.gateway.worker import LogReader, Reply, import_job_module, serve_jobs
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import decode_frames

CANCELLED_JOB_TIMEOUT_S = 5.0
"""A cancelled call's job ends at its next read. Without one, its worker is killed after this."""

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class WorkerContext:
    """What the gateway serves to a job's `LogReader`."""

    log: MapLog
    data_directory: Path
    load_receivers: Callable[[], Awaitable[tuple[ReceiverSite, ...]]]
    reads_archive: bool = False
    """Whether removed frames come from the archive. No index may depend on that."""


class _Worker(ChildProcess):
    def __init__(self, context: WorkerContext) -> None:
        super().__init__(serve_jobs)
        # Its imports precede its own `os.nice`, and must not have the gateway's raised priority.
        os.setpriority(os.PRIO_PROCESS, self._process.pid, max(os.nice(0), 0))
        self._context, self._log = context, context.log
        self._read_ahead: dict[int, asyncio.Future[Segment]] = {}

    async def submit_job(self, job: Callable[..., Any], arguments: tuple[Any, ...]) -> None:
        if self._writer is None:
            await self.connect()
            log = self._log
            self.send_message((log.configuration, self._context.data_directory, log.archive))
        self.send_message((job, arguments))

    async def receive_reply(self, is_cancelled: Callable[[], bool] = bool) -> tuple[Reply, Any]:
        """Serve the job's reads until it produces a chunk or returns."""
        while True:
            try:
                kind, value = await self.receive_message()
            except (EOFError, ConnectionError):
                raise UnavailableError("a worker process failed; see the gateway's log") from None
            if kind is Reply.GET_END:
                self.send_message(self._log.follower.saved_end_frame)
            elif kind is Reply.GET_CUT:
                self.send_message(self._log.follower.cut)
            elif kind is Reply.GET_ADDED_RECEIVERS:
                known_count = len(self._log.configuration.receivers)
                self.send_message((await self._context.load_receivers())[known_count:])
            elif kind is Reply.SIGN_REDACTION:
                try:
                    self.send_message(await self._log.sign_redaction(*value))
                except UnavailableError as error:
                    self.send_message(error)
            elif kind is Reply.READ and is_cancelled():
                self._cancel_read_ahead()
                self.send_message(JobCancelledError())
            elif kind in (Reply.READ, Reply.FIND_ARCHIVE_FILE):
                serve = self._serve_read if kind is Reply.READ else self._serve_archive_file
                try:
                    await serve(*value)
                except UnavailableError as error:
                    self.send_message(error)
            else:
                if isinstance(value, ArchiveReadError) and self._log.archive_files:
                    self._log.archive_files.add_read_error(value)
                return kind, value

    async def _serve_archive_file(self, frame: int) -> None:
        files = self._log.archive_files if self._context.reads_archive else None
        self.send_message(await files.find_file(frame) if files else None)

    async def _serve_read(self, frame: int, to_frame: int) -> None:
        """Send a segment, then fetch the next one while the worker processes it."""
        ahead = self._read_ahead.pop(frame, None)
        self._cancel_read_ahead()
        segment = await (ahead or self._log.read_segment(frame))
        self.send_message(segment)
        if (end_frame := decode_frames(segment.records[-1]).stop) < to_frame:
            self._read_ahead[end_frame] = start_detached(self._log.read_segment(end_frame))

    def _cancel_read_ahead(self) -> None:
        while self._read_ahead:
            self._read_ahead.popitem()[1].cancel()

    def kill(self) -> None:
        self._cancel_read_ahead()
        super().kill()


class WorkerPool:
    def __init__(self, context: WorkerContext, size: int, max_delay_s: float = math.inf) -> None:
        """`max_delay_s` is that of `JobQueue`."""
        self._context = context
        self._queue = JobQueue(size, max_delay_s)
        self._idle: list[_Worker] = []

    async def call(
        self, job: Callable[Concatenate[LogReader, P], T], *arguments: P.args, **_: P.kwargs
    ) -> T:
        """Return `job(reader, *arguments)`, computed in a worker."""

        async def run_job() -> tuple[Reply, Any]:
            with self._use_slot() as worker:
                await worker.submit_job(job, arguments)
                return await worker.receive_reply(result_future.cancelled)

        await self._queue.acquire_slot()
        task = start_detached(run_job())
        result_future = asyncio.shield(task)
        try:
            kind, value = await result_future
        except asyncio.CancelledError:
            asyncio.get_running_loop().call_later(CANCELLED_JOB_TIMEOUT_S, task.cancel)
            raise
        if kind is Reply.RAISE:
            raise value
        result: T = value
        return result

    async def iterate(
        self,
        job: Callable[Concatenate[LogReader, P], Iterator[T]],
        *arguments: P.args,
        **_: P.kwargs,
    ) -> AsyncGenerator[T]:
        """Yield the items of a generator function. A slow consumer blocks the worker."""
        await self._queue.acquire_slot()
        with self._use_slot() as worker:
            await worker.submit_job(job, arguments)
            while (reply := await worker.receive_reply())[0] is Reply.CHUNK:
                yield reply[1]
        if reply[0] is Reply.RAISE:
            raise reply[1]

    async def preload(self, module_name: str) -> None:
        """Start a worker, so that the first request does not wait for its imports."""
        with suppress(UnavailableError):
            await self.call(import_job_module, module_name)

    def close(self) -> None:
        while self._idle:
            self._idle.pop().kill()

    @contextmanager
    def _use_slot(self) -> Iterator[_Worker]:
        worker = None
        try:
            while self._idle and not self._idle[-1].is_running:
                self._idle.pop().kill()
            worker = self._idle.pop() if self._idle else _Worker(self._context)
            yield worker
        except BaseException:
            if worker is not None:
                worker.kill()
            raise
        else:
            self._idle.append(worker)
        finally:
            self._queue.release_slot()
