"""Finds the archive file that a gateway may serve for a removed frame, and reports the others."""

import asyncio
from contextlib import suppress

from spectrum_watch.gateway.errors import (
    ArchiveReadError,
    UnavailableError,
    UnchainedFrameError,
)
from spectrum_watch.gateway.history.archived import read_ordered_positions
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.pool import WorkerContext, WorkerPool
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.archive import Archive, ArchiveError
from spectrum_watch.replication.archive_chain import ArchiveChain, UnchainedFileError

POLL_INTERVAL_S = 1.0
RECHECK_INTERVAL_S = 10.0


class ArchiveCatalog:
    def __init__(self, archive: Archive, context: WorkerContext, index: Index) -> None:
        self._archive, self._chain = archive, ArchiveChain(archive)
        self._log, self._index = context.log, index
        self._pool = WorkerPool(context, size=1)
        self._update: asyncio.Future[None] | None = None
        self._listing_problem: str | None = None
        self._read_errors: dict[range, ArchiveReadError] = {}

    def describe_problem(self) -> str | None:
        """Name the newest gap or unusable file, since each can make earlier files unusable."""
        errors: dict[range, Exception] = {**self._chain.errors, **self._read_errors}
        if self._listing_problem:
            return self._listing_problem
        if gaps := self._chain.gaps:
            gap, format_time = gaps[-1], self._log.configuration.band.format_time
            return (
                f"{self._archive.directory} lacks frames {gap.start} to {gap[-1]} "
                f"({format_time(gap.start)} to {format_time(gap.stop)}); copy their files from "
                "another gateway's archive or a mirror"
            )
        if not errors:
            return None
        error = errors[max(errors, key=lambda file: file.stop)]
        return f"{error} ({len(errors)} files are affected)" if len(errors) > 1 else str(error)

    def add_read_error(self, error: ArchiveReadError) -> None:
        self._read_errors[error.file] = error

    async def find_file(self, frame: int) -> range | None:
        """Return a file with the log's record of `frame`, or None if no file has that frame."""
        if file := await asyncio.to_thread(self._chain.find_file, frame):
            return file
        try:
            file = await asyncio.to_thread(self._archive.find_file, frame)
        except ArchiveError as listing_error:
            raise UnavailableError(str(listing_error)) from None
        if file is None or frame >= self._log.follower.cut.start_frame:  # The holders supply it.
            return file
        for _ in range(2):  # An update that is running may have listed the files too early.
            await self._update_chain()
            if chained_file := await asyncio.to_thread(self._chain.find_file, frame):
                return chained_file
        error = self._chain.errors.get(file)
        if not isinstance(error, UnchainedFileError):
            raise ArchiveReadError(frame, file, str(error or "the archive changed during a read"))
        await self._index.wait_for_end(self._log.follower.saved_end_frame)  # It has the orders.
        raise UnchainedFrameError(frame, self._log.oldest_frame, str(error))

    async def check_forever(self) -> None:
        """Check the files after a cut or a change of the directory, and while any is unusable."""
        checked_state = None
        while True:
            has_problem, frame = self.describe_problem(), self._log.follower.cut.start_frame
            state = frame, await asyncio.to_thread(self._archive.read_directory_version)
            is_truncated = frame > self._log.configuration.first_frame
            if is_truncated and (has_problem or state != checked_state):
                with suppress(UnavailableError):
                    await self._update_chain()
                    checked_state = state
            await asyncio.sleep(RECHECK_INTERVAL_S if has_problem else POLL_INTERVAL_S)

    async def _update_chain(self) -> None:
        """Concurrent callers share one update, which outlasts a cancelled request."""
        if self._update is None or self._update.done():
            self._update = start_detached(self._run_update())
        await asyncio.shield(self._update)

    async def _run_update(self) -> None:
        frame = self._log.follower.cut.start_frame
        segment = await self._log.read_segment(frame)
        window = LogWindow.from_records(segment.previous_hash, segment.records)
        await self._chain_files([next(p for p in window.positions if p.frame >= frame)], frame)
        # The saved orders have positions too, which limits how far back a gap has an effect.
        if self._chain.errors and self._index.end_frame:
            try:
                positions = await self._index.query(self._pool, 0, read_ordered_positions)
            finally:
                self._pool.close()
            await self._chain_files(positions, frame)
        for error in list(self._read_errors.values()):
            with suppress(ArchiveError):
                if await asyncio.to_thread(self._archive.read_version, error.file):
                    await asyncio.to_thread(self._archive.read_block, error.file, error.frame)
                del self._read_errors[error.file]

    async def _chain_files(self, positions: list[Position], end_frame: int) -> None:
        try:
            await asyncio.to_thread(self._chain.update_files, positions, end_frame)
        except ArchiveError as error:
            self._listing_problem = str(error)
            raise UnavailableError(str(error)) from None
        self._listing_problem = None
