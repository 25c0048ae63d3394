"""The attachments that truncate the map log (version 8): a snapshot's parts, and then a cut.

The snapshot is in the log that remains, so replication, repair and backups include it. Holders
interpret only the cut. Every other attachment is a zstd frame, which never starts with `PREFIX`.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

import msgspec

from spectrum_watch.protocol.records import Frame, MapRecord, QuietLevelReference, decode_record

PREFIX = b"\0spectrum-watch truncation 8\0"


class SnapshotPart(msgspec.Struct, array_like=True, frozen=True, tag=0):
    snapshot_hash: bytes
    number: int
    data: bytes


class Cut(msgspec.Struct, array_like=True, frozen=True, tag=1):
    start_frame: Frame
    """Holders keep the records from this frame on. They and the snapshot determine the index."""
    oldest_frame: Frame
    """Clients get earlier frames only from an archive. It is not before `start_frame`."""
    snapshot_hash: bytes
    """SHA-256 of the parts' joined data."""
    part_frames: tuple[Frame, ...]
    """The record that carries each part."""


class SavedCut(NamedTuple):
    """The greatest one in the log is in force."""

    start_frame: Frame = 0
    oldest_frame: Frame = 0
    log_frame: Frame = 0
    """Of the record that carries the `Cut`."""


NO_CUT = SavedCut()

_decode = msgspec.msgpack.Decoder(Cut | SnapshotPart).decode


def encode_truncation_item(item: Cut | SnapshotPart) -> bytes:
    return PREFIX + msgspec.msgpack.encode(item)


def iterate_truncation_items(record: MapRecord) -> Iterator[Cut | SnapshotPart]:
    for data in record.attachments:
        if data.startswith(PREFIX):
            with suppress(msgspec.DecodeError):
                yield _decode(data[len(PREFIX) :])


def get_required_frame(record: MapRecord) -> int:
    """Return the first frame that a coordinator can read once `record` is saved."""
    frames = [record.frame, *(start for start, _ in record.unrecovered[:1])]
    if isinstance(record.quiet_levels, QuietLevelReference):
        frames.append(record.quiet_levels.frame)
    return min(frames)


def list_cuts(record: MapRecord) -> list[tuple[SavedCut, Cut]]:
    """Omit a cut that would remove its own snapshot, or a record that a coordinator needs."""
    return [
        (SavedCut(item.start_frame, item.oldest_frame, record.frame), item)
        for item in iterate_truncation_items(record)
        if isinstance(item, Cut)
        and item.start_frame
        <= min(get_required_frame(record), item.oldest_frame, *item.part_frames)
    ]


def find_cut(records: Iterable[bytes]) -> SavedCut:
    """Return the greatest cut in the encoded `records`, or `NO_CUT`."""
    candidates = (decode_record(data) for data in records if PREFIX in data)
    return max((saved for item in candidates for saved, _ in list_cuts(item)), default=NO_CUT)
