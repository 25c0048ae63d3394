"""A checksum over all rows of the index, since SQLite has none for its pages.

It is the sum of each row's CRC-32, so triggers can update it in the transaction that changes a row.
"""

import sqlite3
import zlib

import msgspec

_encode = msgspec.msgpack.Encoder().encode


def install_triggers(database: sqlite3.Connection) -> None:
    """Keep the checksum current for every write on this connection."""
    database.create_function("compute_crc", -1, _compute_crc)
    database.execute("PRAGMA recursive_triggers = ON")  # REPLACE then fires the DELETE trigger.
    for table, columns in _list_tables(database):
        old, new = (_format_call(table, columns, row) for row in ("OLD", "NEW"))
        for event, change in ("INSERT", new), ("DELETE", f"-{old}"), ("UPDATE", f"{new} - {old}"):
            database.execute(
                f"CREATE TEMP TRIGGER {table}_{event} AFTER {event} ON main.{table} "
                f"BEGIN UPDATE checksum SET value = value + {change}; END"
            )


def find_damage(database: sqlite3.Connection) -> str | None:
    """Read the whole file, and return what is wrong with it, if anything."""
    (result,) = database.execute("PRAGMA integrity_check(1)").fetchone()
    if result != "ok":
        return str(result)
    database.create_function("compute_crc", -1, _compute_crc)
    total = 0
    for table, columns in _list_tables(database):
        query = f"SELECT coalesce(sum({_format_call(table, columns, table)}), 0) FROM {table}"
        total += database.execute(query).fetchone()[0]
    is_intact = database.execute("SELECT value FROM checksum").fetchall() == [(total,)]
    return None if is_intact else "its rows do not match their checksum"


def _list_tables(database: sqlite3.Connection) -> list[tuple[str, list[str]]]:
    query = "SELECT name FROM sqlite_master WHERE type = 'table' AND name != 'checksum'"
    column_query = "SELECT name FROM pragma_table_info(?)"
    return [
        (table, [column for (column,) in database.execute(column_query, (table,))])
        for (table,) in database.execute(query).fetchall()
    ]


def _format_call(table: str, columns: list[str], row: str) -> str:
    return f"compute_crc('{table}', {', '.join(f'{row}.{column}' for column in columns)})"


def _compute_crc(*values: object) -> int:
    return zlib.crc32(_encode(values))
