"""Checkpoints as the API shows them, and their verification."""

from collections import deque
from collections.abc import Iterable
from datetime import UTC, datetime

from spectrum_watch import api
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.formats.log_range import Entry
from spectrum_watch.protocol.checkpoints import (
    MAX_CHECKPOINT_DISTANCE,
    Checkpoint,
    HolderSignature,
    decode_checkpoint,
    format_statement,
)
from spectrum_watch.protocol.redactions import RedactionSignature, format_redaction_statement
from spectrum_watch.signatures import Authority


def describe_checkpoint(
    band: Band, genesis_hash: bytes, checkpoint: Checkpoint, log_frame: int
) -> api.Checkpoint:
    signatures = [
        api.CheckpointSignature(
            _get_statement(genesis_hash, checkpoint, item), item.signature, item.certificate
        )
        for item in checkpoint.signatures
    ]
    frame = checkpoint.to_frame - 1
    time, chain_hash = band.format_time(frame), checkpoint.hash.hex()
    return api.Checkpoint(frame, time, chain_hash, checkpoint.from_frame, log_frame, signatures)


def verify_checkpoint(authority: Authority, genesis_hash: bytes, checkpoint: Checkpoint) -> None:
    """Raise `InputError` unless a majority of the holders has signed `checkpoint`."""
    signed = [
        (_get_statement(genesis_hash, checkpoint, item), item) for item in checkpoint.signatures
    ]
    _verify_majority(authority, signed, f"the checkpoint before frame {checkpoint.to_frame}")


def _verify_majority(
    authority: Authority,
    signed: Iterable[tuple[str, HolderSignature | RedactionSignature]],
    subject: str,
) -> None:
    holder_counts = {}
    for text, item in signed:
        signed_at = datetime.fromtimestamp(item.unix_time, UTC)
        name, count = authority.identify_signer(text, item.signature, item.certificate, signed_at)
        if count is None:
            raise InputError(f"the certificate of {name} does not permit signing checkpoints")
        holder_counts[name] = count
    if 2 * len(holder_counts) <= (holder_count := max(holder_counts.values())):
        raise InputError(f"only {len(holder_counts)} of {holder_count} holders signed {subject}")


class CheckpointAudit:
    """Finds which of a run of consecutive records are covered by valid checkpoints."""

    def __init__(self, authority: Authority | None, genesis_hash: bytes, from_frame: int) -> None:
        self._authority = authority
        self._genesis_hash = genesis_hash
        self._audited_end_frame = from_frame
        self._positions: deque[tuple[int, bytes]] = deque(maxlen=MAX_CHECKPOINT_DISTANCE)
        self._gaps: list[range] = []

    def add_entry(self, entry: Entry, redaction: list[RedactionSignature] | None = None) -> bool:
        """Return whether its `hash` follows from it, by computation or by a signed `redaction`.

        Otherwise no checkpoint of that hash or a later one covers it, or the records before it.
        That includes the checkpoint that it carries, so the redaction is judged first.
        """
        is_linked = redaction is None or self._check_redaction(entry, redaction)
        self._positions.appendleft((entry.record.end_frame, entry.hash))
        self.add_checkpoint(entry.record.checkpoint, is_required=False)
        return is_linked

    def _check_redaction(self, entry: Entry, signatures: list[RedactionSignature]) -> bool:
        if self._authority is None or not signatures:
            self._gaps.append(range(self._audited_end_frame, entry.record.end_frame))
            self._audited_end_frame = entry.record.end_frame
            return False
        hashed = entry.previous_hash, entry.data, entry.hash
        signed = [
            (format_redaction_statement(*hashed, item.unix_time), item) for item in signatures
        ]
        _verify_majority(self._authority, signed, f"the redaction of frame {entry.record.frame}")
        return True

    def add_checkpoint(self, data: bytes, *, is_required: bool = True) -> None:
        """Unless it `is_required`, one with invalid signatures merely covers no frame."""
        if not data or self._authority is None:
            return
        checkpoint = decode_checkpoint(data)
        if checkpoint.to_frame <= self._audited_end_frame:
            return
        try:
            verify_checkpoint(self._authority, self._genesis_hash, checkpoint)
        except InputError:
            if is_required:
                raise
            return
        if (checkpoint.to_frame, checkpoint.hash) not in self._positions:
            raise InputError(
                f"the records before frame {checkpoint.to_frame} are not those that were signed"
            )
        if gap := range(self._audited_end_frame, checkpoint.from_frame):
            self._gaps.append(gap)
        self._audited_end_frame = checkpoint.to_frame

    def list_unsigned_frames(self, to_frame: int) -> list[range]:
        return list(filter(None, [*self._gaps, range(self._audited_end_frame, to_frame)]))


def _get_statement(genesis_hash: bytes, checkpoint: Checkpoint, item: HolderSignature) -> str:
    frames = range(item.from_frame, checkpoint.to_frame)
    return format_statement(genesis_hash, frames, checkpoint.hash, item.unix_time)
