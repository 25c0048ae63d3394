"""Holders sign saved positions, and the leader stores a majority's signatures in a later record.

No commit waits for a signature.
"""

import hmac
from typing import TYPE_CHECKING

import msgspec

from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.protocol.checkpoints import (
    CHECKPOINT_PERIOD_MS,
    Checkpoint,
    HolderSignature,
    format_statement,
)
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.records import compute_genesis_hash, decode_frames, extend_hash
from spectrum_watch.protocol.redactions import (
    RedactionSignature,
    format_redaction_statement,
    redact_record,
)
from spectrum_watch.protocol.replication import Position, SignedPosition

if TYPE_CHECKING:
    from spectrum_watch.signatures import Signer

_FRAME_BYTES = 8


class CheckpointSigner:
    """Vouches for the records from a `from_frame` on, which running leaders have computed.

    A seal carries `from_frame` over a restart: it is that frame and an HMAC of it and of the log's
    end, so it is invalid for an edited log.
    """

    def __init__(self, configuration: Configuration, signer: "Signer") -> None:
        self._signer = signer
        self._band = configuration.band
        self._genesis_hash = compute_genesis_hash(configuration)
        self._period_frames = max(CHECKPOINT_PERIOD_MS // configuration.band.frame_period_ms, 1)
        self._next_frame = 0

    def create_seal(self, from_frame: int, end: Position) -> bytes:
        prefix = from_frame.to_bytes(_FRAME_BYTES)
        return prefix + self._signer.compute_mac(prefix + self._genesis_hash + end.hash)

    def verify_seal(self, seal: bytes, end: Position) -> int | None:
        """Return the `from_frame` of `seal`, if this holder created it for a log with `end`."""
        from_frame = int.from_bytes(seal[:_FRAME_BYTES])
        return from_frame if hmac.compare_digest(seal, self.create_seal(from_frame, end)) else None

    def sign_due_position(
        self, window: LogWindow, from_frame: int, unix_time: float
    ) -> SignedPosition | None:
        """Sign the first record boundary from the last multiple of the period, once."""
        frame = window.saved.frame - window.saved.frame % self._period_frames
        if frame < self._next_frame or frame <= max(window.start.frame, from_frame):
            return None
        position = window.positions[window.find_record(frame - 1) + 1]
        self._next_frame = position.frame + 1
        frames, signer = range(from_frame, position.frame), self._signer
        if (seconds := self._choose_valid_time(unix_time, position.frame)) is None:
            return None  # An invalid signature would displace a valid one from the checkpoint.
        text = format_statement(self._genesis_hash, frames, position.hash, seconds)
        signature = HolderSignature(
            frames.start, seconds, signer.certificate, signer.sign_text(text)
        )
        return SignedPosition(position, signature)

    def sign_redaction(
        self, previous_hash: bytes, record: bytes, unix_time: float
    ) -> RedactionSignature | None:
        """Return None if the certificate is not valid."""
        if (seconds := self._choose_valid_time(unix_time, decode_frames(record).stop)) is None:
            return None
        redacted, record_hash = redact_record(record), extend_hash(previous_hash, record)
        text = format_redaction_statement(previous_hash, redacted, record_hash, seconds)
        return RedactionSignature(seconds, self._signer.certificate, self._signer.sign_text(text))

    def _choose_valid_time(self, unix_time: float, frame: int) -> int | None:
        """The time of `frame` does not depend on this holder's clock."""
        candidates = int(unix_time), int(self._band.get_start_time(frame))
        return next((item for item in candidates if item in self._signer.valid_times), None)


class CheckpointCollector:
    def __init__(self, majority: int) -> None:
        self._majority = majority
        self._latest: dict[NodeId, SignedPosition] = {}
        self._collected_frame = 0
        self._checkpoint = b""

    def add_signature(self, holder: NodeId, message: SignedPosition) -> None:
        self._latest[holder], position = message, message.position
        signatures = [item.signature for item in self._latest.values() if item.position == position]
        if len(signatures) >= self._majority and position.frame > self._collected_frame:
            self._collected_frame = position.frame
            self._checkpoint = msgspec.msgpack.encode(Checkpoint(*position, tuple(signatures)))

    def take_checkpoint(self) -> bytes:
        """Return the latest encoded checkpoint once, and otherwise no bytes."""
        checkpoint, self._checkpoint = self._checkpoint, b""
        return checkpoint
