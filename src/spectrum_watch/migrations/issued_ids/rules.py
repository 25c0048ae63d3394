"""Which release's rules a record has, and the keys that those rules issue.

The highest attachment version so far is a record's rule version: 1 for releases up to 0.2.0, and
2 to 5 for 0.3.0 to 0.6.0.
"""

import sqlite3

from spectrum_watch.gateway.history.blocks import Key

FIRST_ALLOCATED_NUMBER, KEY_STEP = 3_000_000, 100_000


class KeyAllocator:
    """Issues keys at the log position, above those of the record's live alerts."""

    def __init__(self, rule_version: int) -> None:
        self.rule_version = rule_version
        self.start_record(0)

    @property
    def is_legacy(self) -> bool:
        """Whether the record keeps the rules of release 0.2.0, under which no key is allocated."""
        return self.rule_version == 1

    def start_record(self, frame: int) -> None:
        self._frame, self._number = frame, FIRST_ALLOCATED_NUMBER

    def allocate_key(self, count: int = 1) -> Key:
        """Return the first of `count` consecutive keys."""
        self._number += count
        return self._frame, self._number - count


def read_rule_version(database: sqlite3.Connection, frame: int) -> int:
    query = "SELECT coalesce(max(version), 1) FROM attachment_versions WHERE first_frame <= ?"
    return int(database.execute(query, (frame,)).fetchone()[0])


def is_legacy_frame(database: sqlite3.Connection, frame: int) -> bool:
    return read_rule_version(database, frame) == 1
