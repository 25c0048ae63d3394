"""Writes a generated history straight into a stopped holder's data directory."""

from collections.abc import Iterable
from contextlib import closing
from itertools import islice
from pathlib import Path

from spectrum_watch.configuration import Configuration
from spectrum_watch.errors import InputError
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, get_genesis
from spectrum_watch.protocol.records import MapRecord, encode_record
from spectrum_watch.protocol.replication import NO_EPOCH, Position
from spectrum_watch.replication.blocks import BLOCK_RECORD_COUNT


def write_history(
    configuration: Configuration, data_directory: Path, records: Iterable[MapRecord]
) -> Position:
    """Append `records` as saved, in constant memory, and return the log's end.

    For tests and benchmarks. Other holders copy the directory, or start empty and catch up.
    """
    data_directory.mkdir(parents=True, exist_ok=True)
    with closing(SqliteStore(data_directory / DATABASE_NAME, get_genesis(configuration))) as store:
        log = HolderLog(store)
        if log.promise != NO_EPOCH:
            raise InputError(f"{data_directory} has been used by a running cluster")
        encoded = map(encode_record, records)
        while batch := list(islice(encoded, 32 * BLOCK_RECORD_COUNT)):
            log.append(batch)
            log.window.commit(log.window.end)
            while log.compact():
                pass
            log.flush()
        return log.window.end
