"""A client's request for an administrative change, and how to recognize it in the log."""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec
import zstandard

from spectrum_watch.gateway.history.changes import decode_attachment
from spectrum_watch.gateway.history.database import open_snapshot
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.records import MapRecord

ABANDONED_REASON = "the client's connection or token ended before the change was confirmed"


class ChangeRequest(NamedTuple):
    is_abandoned: Callable[[], bool]
    """Returns whether the client has closed its connection, or may no longer make the change."""
    id: bytes = b""
    """The attachment's id, if the client can repeat the request with the same one."""
    from_frame: int = 0
    """No earlier record carries `id`."""
    removed_frame: int | None = None
    """Of the record that carried `id`, if a cut has removed it."""
    note_submission: Callable[[], object] = bool
    """Called before this attempt can save anything."""


def find_indexed_change(reader: LogReader, end_frame: int, change_id: bytes) -> int | None:
    """Return the frame of a change. Unlike the log, the index keeps those before a cut."""
    with open_snapshot(reader, end_frame) as database:
        row = database.execute("SELECT frame FROM changes WHERE id = ?", (change_id,)).fetchone()
    return row[0] if row else None


def has_change(record: MapRecord, change_id: bytes) -> bool:
    for data in record.attachments if change_id else ():
        with suppress(zstandard.ZstdError, msgspec.DecodeError):
            if decode_attachment(data).id == change_id:
                return True
    return False
