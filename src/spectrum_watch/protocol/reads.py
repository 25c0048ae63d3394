"""Messages by which a node reads saved records from a holder.

A holder serves only records below its commit index, and none while it is recovering.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from spectrum_watch.protocol.cuts import NO_CUT, SavedCut
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.records import Frame
from spectrum_watch.protocol.redactions import RedactionSignature


class Subscribe(Message, frozen=True, tag=40):
    """Ask for every record that is saved from now on, as `Segment`s with `request_id` 0.

    The holder first sends its last saved record. The subscriber fills any gap with `Read`.
    """


class ReadForm(IntEnum):
    RECORDS = 0
    BLOCKS = 1
    DIGEST = 2


class Read(Message, frozen=True, tag=41):
    """Ask for one `Segment` (at most one storage block) that holds `frame`."""

    request_id: int
    frame: Frame
    form: ReadForm = ReadForm.RECORDS
    """With another, a holder asks for `StoredBlocks` instead."""


class Segment(Message, frozen=True, tag=42):
    """Consecutive saved records. Empty if the holder cannot serve the requested frame now."""

    request_id: int
    previous_hash: bytes
    records: list[bytes]


class HolderStatus(Message, frozen=True, tag=43):
    """Sent to every connected gateway each 250 ms."""

    recovering: bool
    saved_end_frame: Frame
    """The first frame that this holder does not know to be saved."""
    used_bytes: int
    free_bytes: int
    problem: str | None
    counters: dict[str, int]
    holder_count: int | None = None
    unix_time: float | None = None
    signs_checkpoints: bool = True
    cut: SavedCut = NO_CUT
    signs_redactions: bool = False
    """Whether it answers a `RedactionQuery`. No holder of protocol 9 does."""


class EndQuery(Message, frozen=True, tag=44):
    """Ask where the saved log ends. A recovering holder does not answer."""

    sent_at: float


class EndReport(Message, frozen=True, tag=45):
    sent_at: float
    """Copied from the `EndQuery`, so that a report which waited in a buffer is known to be old."""
    saved_end_frame: Frame
    is_confirmed: bool
    """A leader holds this holder's lease, and has announced no later saved frame."""


class RedactionQuery(Message, frozen=True, tag=56):
    """Ask for a signature of the record's redaction. Protocol 10."""

    request_id: int
    previous_hash: Annotated[bytes, Meta(min_length=32, max_length=32)]
    """A longer one could hide a part of the record."""
    record: bytes


class RedactionReply(Message, frozen=True, tag=57):
    request_id: int
    signature: RedactionSignature


GatewayToHolder = Subscribe | Read | EndQuery | RedactionQuery
HolderToGateway = Segment | HolderStatus | EndReport | RedactionReply
