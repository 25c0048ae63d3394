"""Online backup and restore of a holder's database. Both verify the whole chain of their copy.

A restored database is an old disk, which a holder treats like any other start.
"""

import shutil
import sqlite3
import tempfile
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from spectrum_watch.durability import sync_path, write_file
from spectrum_watch.errors import InputError
from spectrum_watch.holder.store import (
    DATABASE_NAME,
    CorruptStoreError,
    SqliteStore,
    StoreError,
)
from spectrum_watch.protocol.cuts import NO_CUT, find_cut
from spectrum_watch.protocol.records import MapRecord, decode_record
from spectrum_watch.protocol.replication import Position
from spectrum_watch.protocol.settings import FILE_NAME, SettingList
from spectrum_watch.replication.blocks import DamagedBlockError, decode_block
from spectrum_watch.transport.settings import encode_setting_file, read_setting_file

_PARTIAL_PREFIX = ".partial-"

ReportProgress = Callable[[int, int], None]
"""Called with the verified and the total frame count."""


class DamagedSourceError(InputError):
    """The database that was copied fails verification."""


class LogEnd(NamedTuple):
    saved: Position
    last_saved_record: MapRecord | None
    first_frame: int
    """Later than the genesis if the log is truncated."""


def create_backup(
    genesis: Position, data_directory: Path, backup_path: Path, report_progress: ReportProgress
) -> LogEnd:
    """Copy a running or stopped holder's database, and return the copy's commit index.

    The copy also gets the holder's signed settings, so that a restored cluster starts with them.
    """
    source, settings_path = data_directory / DATABASE_NAME, data_directory / FILE_NAME
    return _copy_database(genesis, source, backup_path, report_progress, settings_path)


def restore_backup(
    genesis: Position, backup_path: Path, data_directory: Path, report_progress: ReportProgress
) -> LogEnd:
    """Copy a backup into a data directory without a database, and return its commit index.

    The caller holds the directory's lock.
    """
    for directory in data_directory.glob(f"{_PARTIAL_PREFIX}*"):  # From a killed restore.
        shutil.rmtree(directory)
    log_end = _copy_database(genesis, backup_path, data_directory / DATABASE_NAME, report_progress)
    _restore_settings(backup_path, data_directory / FILE_NAME)
    return log_end


def _add_settings(backup: sqlite3.Connection, path: Path) -> None:
    with suppress(FileNotFoundError), backup:
        content = path.read_bytes()
        backup.execute("CREATE TABLE signed_settings (content BLOB NOT NULL)")
        backup.execute("INSERT INTO signed_settings VALUES (?)", (content,))


def _restore_settings(backup_path: Path, path: Path) -> None:
    """Append the backup's settings to the holder's file. The holder verifies and merges them."""
    uri = f"{backup_path.resolve().as_uri()}?mode=ro"
    # A holder's own database and an earlier release's backup have none. The log has them too.
    with (
        closing(sqlite3.connect(uri, uri=True)) as backup,
        suppress(sqlite3.Error, ValueError),
    ):
        for (content,) in backup.execute("SELECT content FROM signed_settings").fetchall():
            settings = msgspec.json.decode(content, type=SettingList).settings
            write_file(
                path, encode_setting_file([*read_setting_file(path), *settings]), private=True
            )


def _copy_database(
    genesis: Position,
    source: Path,
    target: Path,
    report_progress: ReportProgress,
    settings_path: Path | None = None,
) -> LogEnd:
    if not source.is_file() or not source.stat().st_size:
        raise InputError(f"{source} does not exist or is empty")
    for path in (target, target.with_name(f"{target.name}-wal")):
        if path.exists() and (path == target or path.stat().st_size):
            raise InputError(f"{path} already exists; move it away first")
    target.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=_PARTIAL_PREFIX, dir=target.parent) as directory:
        copy = Path(directory) / DATABASE_NAME
        try:
            saved = _create_verified_copy(genesis, source, copy, report_progress)
            with closing(sqlite3.connect(copy)) as writer:
                writer.execute("PRAGMA journal_mode = DELETE")  # One file, readable on any medium.
                if settings_path:
                    _add_settings(writer, settings_path)
        except (CorruptStoreError, DamagedBlockError) as error:
            raise DamagedSourceError(f"cannot copy {source}: {error}") from None
        except (sqlite3.Error, StoreError) as error:
            raise InputError(f"cannot copy {source}: {error}") from None
        except InputError as error:
            raise InputError(str(error).replace(str(copy), str(source))) from None
        sync_path(copy)
        target.touch(exist_ok=False)  # Another process may have created it during the copy.
        copy.rename(target)
    sync_path(target.parent)
    return saved


def _create_verified_copy(
    genesis: Position, source: Path, copy: Path, report_progress: ReportProgress
) -> LogEnd:
    def copy_rows(is_single_scan: bool) -> LogEnd:
        with closing(SqliteStore(copy, genesis)) as store:
            store.import_database(source, is_single_scan=is_single_scan)
        return _verify_database(genesis, copy, report_progress)

    try:
        return copy_rows(is_single_scan=False)
    except CorruptStoreError:
        for path in copy.parent.iterdir():
            path.unlink()
        return copy_rows(is_single_scan=True)


def _verify_database(genesis: Position, path: Path, report_progress: ReportProgress) -> LogEnd:
    with closing(SqliteStore(path, genesis)) as store:
        state, window = store.load()
        first = position = state.first or genesis
        unverified_count, cut = store.count_blocks(), NO_CUT
        while position.frame < state.start.frame:
            block = store.read_block(position.frame)
            if block.start != position:
                break
            cut = max(cut, find_cut(decode_block(block)))
            position, unverified_count = block.end, unverified_count - 1
            report_progress(position.frame - first.frame, state.start.frame - first.frame)
    if position != state.start:
        raise CorruptStoreError(f"the hash chain breaks at frame {position.frame}")
    records = window.records[: window.saved_count]
    cut = max(cut, find_cut(records))
    if cut != state.cut or (first != genesis and first.frame > cut.start_frame):
        raise CorruptStoreError(f"its records start at frame {first.frame}, without that cut")
    if unverified_count:
        raise CorruptStoreError(f"the hash chain omits {unverified_count} of its blocks")
    return LogEnd(state.saved, decode_record(records[-1]) if records else None, first.frame)
