"""Checkpoints (version 1): a position of the map log, signed by a majority of the holders."""

from typing import Annotated

import msgspec
from msgspec import Meta

from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.records import Frame

CHECKPOINT_PERIOD_MS = 2000
MAX_CHECKPOINT_DISTANCE = 5000
"""In records: one period of the shortest frames, and the most that a leader leaves unsaved."""


class HolderSignature(msgspec.Struct, array_like=True, frozen=True):
    from_frame: Frame
    """The holder does not vouch for earlier records, which may come from an edited disk."""
    unix_time: Annotated[int, Meta(ge=0, le=10**11)]
    certificate: Annotated[bytes, Meta(max_length=4096)]
    signature: Annotated[bytes, Meta(max_length=256)]


class Checkpoint(msgspec.Struct, array_like=True, frozen=True):
    to_frame: Frame
    hash: bytes
    """The chain hash before `to_frame`."""
    signatures: Annotated[tuple[HolderSignature, ...], Meta(min_length=1)]

    @property
    def from_frame(self) -> int:
        return max(item.from_frame for item in self.signatures)


def format_statement(genesis_hash: bytes, frames: range, chain_hash: bytes, unix_time: int) -> str:
    """Return the text that a holder signs."""
    return (
        f"spectrum-watch checkpoint 1 {genesis_hash.hex()} {frames.start} {frames.stop} "
        f"{chain_hash.hex()} {unix_time}"
    )


def decode_checkpoint(data: bytes) -> Checkpoint:
    try:
        return msgspec.msgpack.decode(data, type=Checkpoint)
    except msgspec.DecodeError as error:
        raise ProtocolError(f"malformed checkpoint: {error}") from None
