"""Carries out the log's retention setting and truncation orders. docs/retention.md has the steps.

Each step is saved in the log before the next starts, so any gateway can continue after a failure.
Gateways that take the same step at once only repeat work. The cut is the exception: it is saved
only in answer to a verification of the archive, which can fail in the hours that a snapshot takes.
"""

import asyncio
import hashlib
import logging
import shutil
from contextlib import aclosing, suppress
from pathlib import Path

from spectrum_watch import api
from spectrum_watch.errors import InputError
from spectrum_watch.gateway import retention_jobs
from spectrum_watch.gateway.change_requests import ChangeRequest
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.pool import WorkerContext, WorkerPool
from spectrum_watch.protocol import cuts
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import MapRecord
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.archive import SUPERSEDED_LOG_ADVICE, ArchiveBusyError

POLL_INTERVAL_S = 0.5
MAX_RETRY_DELAY_S = 60.0
PART_BYTES = 256 << 10
STEPS_PER_DURATION = 32
"""The log is cut this often per retention period, and so holds as many snapshots."""
MAX_CUT_OVERLAP_MS = 1_200_000
"""Twice the age of the last table of quiet levels, which every cut keeps."""
AUTHOR = "retention"

logger = logging.getLogger(__name__)


class RetentionKeeper:
    def __init__(self, context: WorkerContext, index: Index, migration: Migration | None) -> None:
        self.problem: str | None = None
        self._log, self._index, self._migration = context.log, index, migration
        self._work_directory = context.data_directory / retention_jobs.WORK_DIRECTORY_NAME
        self._pool = WorkerPool(context, size=1)
        self._archived_frame = self._snapshot_frame = 0
        self._prepared_cut: cuts.Cut | None = None

    def describe_retention(self) -> api.Retention:
        state, log = self._index.retention, self._log
        return api.Retention(
            state.duration_s,
            max(state.ordered_frame, log.oldest_frame),
            log.oldest_frame,
            max(log.follower.cut.start_frame, log.configuration.first_frame),
            log.archive is not None,
            self.problem,
            self._get_prepared_cut() is not None,
        )

    def describe_delay(self) -> str | None:
        """Return a problem if maps outlast the retention period, whatever the cause."""
        log, duration_s = self._log, self._index.retention.duration_s
        if duration_s is None or not log.tail.entries:
            return None
        band, (due_frame, step) = log.configuration.band, self._get_schedule(duration_s)
        if log.oldest_frame < due_frame - 2 * step:
            return (
                f"the maps from {band.format_time(log.oldest_frame)} to "
                f"{band.format_time(due_frame)} are past the retention period, but not yet removed"
            )
        stored_frame = max(log.follower.cut.start_frame, log.configuration.first_frame)
        if stored_frame < log.oldest_frame - step - MAX_CUT_OVERLAP_MS // band.frame_period_ms:
            return (
                f"the holders still store the maps from {band.format_time(stored_frame)} on, "
                f"although those before {band.format_time(log.oldest_frame)} are archived"
            )
        return None

    async def save_order(
        self, order: api.TruncationOrder, author: str, client: ChangeRequest | None = None
    ) -> None:
        """Refuse `order` unless its archive has every frame that it removes, as the log has it.

        The sender has just verified that archive, so repeating the order saves its prepared cut.
        """
        log, frame = self._log, order.before_frame
        log.require_holder()
        if order.archive_from_frame > log.oldest_frame or order.archive_to_frame < frame:
            raise InputError(
                f"the archive has frames {order.archive_from_frame} to {order.archive_to_frame}, "
                f"but the order removes frames {log.oldest_frame} to {frame}"
            )
        if frame <= log.oldest_frame:
            return
        if order.archive_to_frame > log.follower.saved_end_frame:
            raise InputError(f"the archive ends after the log, at frame {order.archive_to_frame}")
        if frame > (max_frame := self._get_removable_frame()):
            raise InputError(
                f"frame {max_frame} awaits recovery or is the latest, so before_frame cannot be "
                f"{frame}"
            )
        segment = await log.read_segment(order.archive_to_frame - 1)
        end = Position(order.archive_to_frame, bytes.fromhex(order.archive_hash))
        if LogWindow.from_records(segment.previous_hash, segment.records).contradicts(end):
            raise InputError(
                f"the archive's records before frame {end.frame} are not the log's: "
                + SUPERSEDED_LOG_ADVICE
            )
        if (cut := self._get_prepared_cut()) and cut.oldest_frame == frame:
            if client:
                client.note_submission()
            await self._save_cut(cut)
            return
        attachment = encode_attachment(
            client.id if client else b"", truncation=order, author=author
        )
        await self._index.wait_for_end(await log.save_change(attachment, client) + 1)

    async def run_forever(self) -> None:
        delay_s = POLL_INTERVAL_S
        while True:
            state = self._index.retention
            try:
                await self._take_next_step()
                self.problem, delay_s = None, POLL_INTERVAL_S
            except ArchiveBusyError as error:  # This is normal while another gateway archives.
                self.problem = str(error) if self.describe_delay() else None
                delay_s = POLL_INTERVAL_S
            except (InputError, UnavailableError, OSError) as error:
                if str(error) != self.problem:
                    logger.warning("cannot truncate the log: %s", error)
                self.problem, delay_s = str(error), min(2 * delay_s, MAX_RETRY_DELAY_S)
            finally:
                self._pool.close()
            with suppress(TimeoutError):
                async with asyncio.timeout(delay_s):
                    while self._index.retention == state:
                        await self._index.changed.wait()

    async def _take_next_step(self) -> None:
        state = self._index.retention
        is_pending, cut = self._is_pending(state.ordered_frame), self._get_prepared_cut()
        if is_pending and not cut:
            await self._prepare_cut(state.ordered_frame)
        elif cut and self._log.archive:
            frames = range(self._log.oldest_frame, cut.oldest_frame)
            await self._pool.call(retention_jobs.extend_archive, frames)
            await self.save_order(
                await self._pool.call(retention_jobs.create_order, frames), AUTHOR
            )
        elif not is_pending and self._index.end_frame and self._work_directory.exists():
            await asyncio.to_thread(shutil.rmtree, self._work_directory)
        elif state.duration_s is not None and self._log.tail.entries:
            await self._apply_setting(state.duration_s)

    def _is_pending(self, frame: int) -> bool:
        cut = max(self._log.follower.cut, self._index.retention.cut)
        return frame > max(cut.oldest_frame, self._log.configuration.first_frame)

    def _get_prepared_cut(self) -> cuts.Cut | None:
        """Return the latest order's cut, if its snapshot is saved and it is not."""
        cut, frame = self._prepared_cut, self._index.retention.ordered_frame
        return cut if cut and cut.oldest_frame == frame and self._is_pending(frame) else None

    def _get_last_record(self) -> MapRecord:
        if (record := self._log.tail.get_last_record()) is None:
            raise UnavailableError("this gateway has not received a saved map yet")
        return record

    def _get_removable_frame(self) -> int:
        record = self._get_last_record()
        return record.unrecovered[0][0] if record.unrecovered else record.end_frame - 1

    def _get_schedule(self, duration_s: float) -> tuple[int, int]:
        """Return the oldest frame within the period, and the frame count between two cuts.

        Ages are counted from the log's end, so a wrong clock here removes nothing.
        """
        frame_count = round(1000 * duration_s / self._log.configuration.band.frame_period_ms)
        return self._log.tail.end_frame - frame_count, max(frame_count // STEPS_PER_DURATION, 1)

    async def _apply_setting(self, duration_s: float) -> None:
        log, end_frame = self._log, self._log.tail.end_frame
        due_frame, step = self._get_schedule(duration_s)
        removable_frame = self._get_removable_frame()
        if log.archive is None:
            if log.oldest_frame < min(due_frame - 2 * step, removable_frame - step):
                raise InputError(
                    f"frame {log.oldest_frame} is past the retention period, but this gateway has "
                    "no archive_directory in its cluster.toml, and no other has archived it yet"
                )
            return
        # Every gateway's archive runs ahead, so that another gateway's order leaves it no gap.
        if (archive_frame := end_frame // step * step) > self._archived_frame:
            frames = range(log.oldest_frame, archive_frame)
            await self._pool.call(retention_jobs.extend_archive, frames)
            self._archived_frame = archive_frame
        frame = min(due_frame, removable_frame) // step * step
        if frames := range(log.oldest_frame, frame):
            self._archived_frame = 0  # After a failure, look for missing files again.
            order = await self._pool.call(retention_jobs.create_order, frames)
            self._archived_frame = archive_frame
            await self._index.wait_for_end(log.follower.saved_end_frame)
            state = self._index.retention
            if state.duration_s == duration_s and frame > state.ordered_frame:
                await self.save_order(order, AUTHOR)
        elif removable_frame < due_frame - step:
            raise InputError(
                f"frame {removable_frame} is past the retention period, but awaits recovery; "
                "reconnect its receivers, or retire and discard them"
            )

    async def _prepare_cut(self, frame: int) -> None:
        required_frame = cuts.get_required_frame(self._get_last_record())
        job = self._pool.iterate(
            retention_jobs.create_snapshot, frame, required_frame, self._migration
        )
        async with aclosing(job) as steps:
            async for snapshot in steps:
                if not self._is_pending(frame):
                    return
                if not isinstance(snapshot, int):
                    await self._save_snapshot(snapshot, frame)
                elif snapshot > self._snapshot_frame:  # It has passed every earlier failure.
                    self._snapshot_frame, self.problem = snapshot, None

    async def _save_snapshot(self, snapshot: retention_jobs.Snapshot, frame: int) -> None:
        part_frames = []
        for number in range(-(-snapshot.path.stat().st_size // PART_BYTES)):
            data = await asyncio.to_thread(_read_part, snapshot.path, number)
            part_frames.append(
                await self._save_item(cuts.SnapshotPart(snapshot.hash, number, data))
            )
            if not self._is_pending(frame):
                return
        self._prepared_cut = cuts.Cut(
            snapshot.start_frame, frame, snapshot.hash, tuple(part_frames)
        )

    async def _save_cut(self, cut: cuts.Cut) -> None:
        await self._index.wait_for_end(await self._save_item(cut) + 1)
        if await self._log.wait_for_tail() and self._get_prepared_cut() is cut:
            await asyncio.to_thread(shutil.rmtree, self._work_directory, ignore_errors=True)
            self._prepared_cut = None
            raise UnavailableError(f"the log did not accept a cut at frame {cut.start_frame}")

    async def _save_item(self, item: cuts.Cut | cuts.SnapshotPart) -> int:
        """Equal items of several gateways have one id, so a coordinator saves them once."""
        attachment = cuts.encode_truncation_item(item)
        return await self._log.save_change(attachment, id=hashlib.sha256(attachment).digest()[:16])


def _read_part(path: Path, number: int) -> bytes:
    with path.open("rb") as file:
        file.seek(number * PART_BYTES)
        return file.read(PART_BYTES)
