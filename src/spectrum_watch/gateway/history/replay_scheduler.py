"""Puts recovered maps, which the log has in any order, into frame order for `OutageReplay`.

A replay starts from the live detector's state at the start of an outage. It blocks at a frame that
awaits recovery, and ends once it agrees with the pass that first saw the following maps. If it
stays blocked for `REORDER_TIMEOUT_S`, it skips the frames, and leaves a copy to wait for them.
All times are log positions, so the result is the same on every gateway.
"""

import sqlite3
from bisect import bisect_right
from collections.abc import Iterator
from math import ceil
from operator import itemgetter

import msgspec
from msgspec.structs import replace

from spectrum_watch.gateway.history.database import decode_blob, encode_blob
from spectrum_watch.gateway.history.outage_replay import OutageReplay, ReplayContext, ReplayState
from spectrum_watch.gateway.history.recovered import read_maps
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord, Status

REORDER_TIMEOUT_S = 10.0
MAX_REPEATED_COUNT, PAUSE_FRAME_COUNT = 2000, 100
"""A replay pauses after that many records that are not new, so that live alerts keep up."""


class _Task(msgspec.Struct, array_like=True):
    state: ReplayState
    min_end_frame: int = 0
    """One past the last map that was queued for it."""
    timeout_frame: int | None = None
    """When it stops waiting. None if it knows nothing that the passes ahead of it lack."""
    is_skipping: bool = False
    follows_live_map: bool = False


class ReplayScheduler:
    def __init__(self, reader: LogReader, context: ReplayContext) -> None:
        self._reader, self._context, self._database = reader, context, context.database
        self._timeout_frames = ceil(1000 * REORDER_TIMEOUT_S / context.band.frame_period_ms)
        self._has_tasks = bool(self._database.execute("SELECT 1 FROM replays").fetchone())

    def start_outage(self, frame: int, state: ReplayState) -> None:
        row = frame, FRAME_LIMIT, encode_blob(_Task(state))
        self._database.execute("INSERT INTO outages VALUES (?, ?, ?)", row)

    def end_outage(self, end_frame: int) -> None:
        statement = (
            "UPDATE outages SET end_frame = ? WHERE frame = (SELECT max(frame) FROM outages)"
        )
        self._database.execute(statement, (end_frame,))

    def find_alerted_channels(self, from_frame: int, log_frame: int) -> set[int]:
        """Return the channels with an open, alerted run in the last replay past `from_frame`.

        That replay is scheduled to go on, since it must alert if such a run turns out to end.
        """
        query = "SELECT max(frame) FROM replays WHERE frame > ?"
        (frame,) = self._database.execute(query, (from_frame,)).fetchone()
        if frame is None or not (task := self._remove_task(frame)):
            return set()
        self._extend_task(frame, task, log_frame, log_frame)
        return OutageReplay(self._context, task.state).get_alerted_channels()

    def find_open_runs(self, from_frames: dict[int, int], log_frame: int) -> set[int]:
        """Return the channels with an open, alerted run in any replay past their `from_frames`.

        Those replays are scheduled to go on, like that of `find_alerted_channels`.
        """
        found: set[int] = set()
        query = "SELECT frame, task FROM replays WHERE frame > ? ORDER BY frame"
        from_frame = min(from_frames.values(), default=FRAME_LIMIT)
        for frame, data in self._database.execute(query, (from_frame,)).fetchall():
            if (task := decode_blob(data, _Task)).timeout_frame is None:
                continue
            alerted = OutageReplay(self._context, task.state).get_alerted_channels()
            if channels := {item for item in alerted if from_frames.get(item, frame) < frame}:
                self._remove_task(frame)
                self._extend_task(frame, task, log_frame, log_frame)
                found |= channels
        return found

    def run_due(self, record: MapRecord) -> None:
        """Run the replays that are due at the log's latest record."""
        if not self._has_tasks:
            return
        first, end = record.unrecovered[-1] if record.unrecovered else (0, 0)
        rows = self._database.execute(
            "SELECT frame, 1 FROM replays WHERE due_frame <= ? UNION ALL "
            "SELECT frame, 0 FROM replays WHERE is_blocked AND frame < ? UNION ALL "
            "SELECT frame, 0 FROM replays WHERE is_blocked AND frame >= ?",
            (record.frame, first, end),
        )
        for frame in sorted({row[0] for row in rows if row[1] or not _is_listed(record, row[0])}):
            if task := self._remove_task(frame):
                self._run_task(task, record)

    def lacks_map(self, frame: int) -> bool:
        """Return whether `frame` is in an outage, and has no recovered map."""
        query = (
            "SELECT end_frame > :frame AND NOT EXISTS (SELECT 1 FROM recovered_maps WHERE frame = "
            ":frame) FROM outages WHERE frame <= :frame ORDER BY frame DESC LIMIT 1"
        )
        return bool(self._database.execute(query, {"frame": frame}).fetchone() == (1,))

    def queue_map(self, frame: int, log_frame: int) -> None:
        """Schedule a replay through the recovered map of `frame`, which the index must have."""
        database = self._database
        database.execute("INSERT INTO queued_maps VALUES (?, ?)", (frame, log_frame))
        query = "SELECT * FROM outages WHERE frame <= ? ORDER BY frame DESC LIMIT 1"
        outage_frame, _, data = database.execute(query, (frame,)).fetchone()
        query = "SELECT max(frame) FROM replays WHERE frame BETWEEN ? AND ?"
        task_frame = database.execute(query, (outage_frame, frame)).fetchone()[0] or outage_frame
        task = self._remove_task(task_frame) or decode_blob(data, _Task)
        self._extend_task(task_frame, task, frame, log_frame)

    def _extend_task(self, task_frame: int, task: _Task, frame: int, log_frame: int) -> None:
        """Schedule `task` at once, and have it replay at least through `frame`."""
        task.min_end_frame = max(task.min_end_frame, frame + 1)
        task.timeout_frame = task.timeout_frame or log_frame + self._timeout_frames
        self._store_task(task_frame, task, log_frame)

    def _run_task(self, task: _Task, head: MapRecord) -> None:
        """Replay until `task` ends or must wait. `head` is the latest record of the log."""
        replay, repeated_count = OutageReplay(self._context, task.state), 0
        cursor = _LogCursor(self._reader, head)
        while True:
            frame = replay.detector.end_frame
            if frame == head.end_frame or repeated_count == MAX_REPEATED_COUNT:
                pause_count = 0 if frame == head.end_frame else PAUSE_FRAME_COUNT
                task.state = replay.get_state()
                self._store_task(frame, task, head.end_frame + pause_count)
                return
            saved = next(read_maps(self._database, range(frame, FRAME_LIMIT), 1), None)
            next_map_frame = saved.record.frame if saved else FRAME_LIMIT
            is_awaited = next_map_frame != frame and self._is_awaited(head, frame)
            if is_awaited and not task.is_skipping:
                if task.timeout_frame is None or task.timeout_frame > head.frame:
                    task.state = replay.get_state()
                    self._store_task(frame, task, task.timeout_frame, is_blocked=True)
                    return
                self._store_task(frame, _Task(replay.get_state()), None, is_blocked=True)
                task.is_skipping = True
            if saved and next_map_frame == frame:
                record = saved.record
            else:
                query = "SELECT coalesce(min(frame), ?) FROM replays WHERE frame > ?"
                (next_task_frame,) = self._database.execute(query, (FRAME_LIMIT, frame)).fetchone()
                record = cursor.read_record(frame, min(next_map_frame, next_task_frame))
            is_new, is_map = (
                self._dequeue_map(task, frame),
                record.status is not Status.INSUFFICIENT,
            )
            is_live = is_map and next_map_frame != frame
            is_certain = task.follows_live_map and replay.detector.covered_end_frame == frame
            replay.add_record(record, is_decided=is_live and is_certain)
            task.follows_live_map, task.is_skipping = is_live, task.is_skipping and not is_map
            repeated_count += not is_new
            if other := self._remove_task(record.end_frame):
                task.min_end_frame = max(task.min_end_frame, other.min_end_frame)
                task.timeout_frame = other.timeout_frame or task.timeout_frame
            elif not is_new and replay.is_settled and record.end_frame >= task.min_end_frame:
                return

    def _dequeue_map(self, task: _Task, frame: int) -> bool:
        """Return whether `frame` has a new map, and if so restart the timeout from its arrival."""
        query = "SELECT log_frame FROM queued_maps WHERE frame = ?"
        if row := self._database.execute(query, (frame,)).fetchone():
            self._database.execute("DELETE FROM queued_maps WHERE frame = ?", (frame,))
            task.timeout_frame = row[0] + self._timeout_frames
        return bool(row)

    def _is_awaited(self, head: MapRecord, frame: int) -> bool:
        """The last range of `head.unrecovered` can also span live maps."""
        query = "SELECT end_frame FROM outages WHERE frame <= ? ORDER BY frame DESC LIMIT 1"
        rows = self._database.execute(query, (frame,))
        return _is_listed(head, frame) and any(frame < end_frame for (end_frame,) in rows)

    def _store_task(
        self, frame: int, task: _Task, due_frame: int | None, *, is_blocked: bool = False
    ) -> None:
        row = frame, due_frame, is_blocked, encode_blob(task)
        self._database.execute("INSERT INTO replays VALUES (?, ?, ?, ?)", row)
        self._has_tasks = True

    def _remove_task(self, frame: int) -> _Task | None:
        query = "SELECT task FROM replays WHERE frame = ?"
        if not (row := self._database.execute(query, (frame,)).fetchone()):
            return None
        self._database.execute("DELETE FROM replays WHERE frame = ?", (frame,))
        return decode_blob(row[0], _Task)


class _LogCursor:
    """Reads records at ascending frames, up to `head`."""

    def __init__(self, reader: LogReader, head: MapRecord) -> None:
        self._reader, self._head, self._record = reader, head, head
        self._records: Iterator[MapRecord] = iter(())

    def read_record(self, frame: int, end_frame: int) -> MapRecord:
        """Return the record from `frame`, cut at `end_frame` and at unrecovered ranges' bounds."""
        if frame >= self._head.frame:
            self._record = self._head
        elif not self._record.frame <= frame < self._record.end_frame:
            if frame != self._record.end_frame:
                self._records = self._reader.iterate_records(frame, self._head.frame)
            self._record = next(self._records)
        bounds = [bound for item in self._head.unrecovered for bound in item if bound > frame]
        end_frame = min(end_frame, self._record.end_frame, *bounds)
        return replace(self._record, frame=frame, frame_count=end_frame - frame)


def skip_maps(database: sqlite3.Connection, frame: int, map_count: int) -> int:
    """Go back by `map_count` live maps. A replay starts where its outage does."""
    query = "SELECT frame, end_frame FROM outages WHERE frame <= ? ORDER BY frame DESC"
    for start_frame, end_frame in database.execute(query, (frame,)):
        if frame - end_frame >= map_count:
            break
        frame, map_count = start_frame, map_count - max(frame - end_frame, 0)
    return frame - map_count


def _is_listed(head: MapRecord, frame: int) -> bool:
    index = bisect_right(head.unrecovered, frame, key=itemgetter(0))
    return index > 0 and frame < head.unrecovered[index - 1][1]
