"""Compares blocks with the other holders' logs before a holder serves them. No I/O.

A block that agrees with its neighbours can still be one of an edited run, and only reading every
later block would show that. Its end position identifies all of its records, so the peers need to
compare only that.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from spectrum_watch.configuration import NodeId
from spectrum_watch.holder.store import CorruptStoreError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.replication import ChainQuery, ChainReply, Position
from spectrum_watch.replication.quorum import compute_majority

REPLY_TIMEOUT_S = 1.0
"""A peer that is blocked on its disk keeps its link open. This is half of a gateway's timeout."""


class HeldSegment(NamedTuple):
    reader: NodeId
    segment: Segment
    is_verified: Callable[[], bool]
    """Decides whether the segment is sent if it has neither a majority nor a contradiction."""
    deadline: float
    """From then on, a peer that has not replied counts as one that cannot tell."""


@dataclass(slots=True)
class _Check:
    awaited: set[NodeId]
    segments: list[HeldSegment] = field(default_factory=list)
    match_count: int = 0
    mismatch_count: int = 0


class BlockChecks:
    """A check ends when a majority agrees, every connected peer has replied, or at a deadline."""

    def __init__(self, holder_count: int, send: Callable[[NodeId, Message], None]) -> None:
        self.disputed: Position | None = None
        """A position that some peers contradict, until a later check of it decides."""
        self._majority = compute_majority(holder_count)
        self._send = send
        self._checks: dict[Position, _Check] = {}

    @property
    def segment_count(self) -> int:
        return sum(len(check.segments) for check in self._checks.values())

    def get_deadline(self) -> float:
        deadlines = (held.deadline for check in self._checks.values() for held in check.segments)
        return min(deadlines, default=math.inf)

    def expire_checks(self, now: float) -> None:
        for position, check in list(self._checks.items()):
            if any(now >= held.deadline for held in check.segments):
                check.awaited.clear()
                self._evaluate_check(position, check)

    def check_position(
        self, position: Position, peers: list[NodeId], held: HeldSegment | None = None
    ) -> None:
        """Ask `peers`. `held` ends at `position`; its reader gets it or an empty segment."""
        if (check := self._checks.get(position)) is None:
            check = self._checks[position] = _Check(set(peers))
            for peer in peers:
                self._send(peer, ChainQuery(position))
        if held:
            check.segments.append(held)
        self._evaluate_check(position, check)

    def handle_reply(self, peer: NodeId, reply: ChainReply) -> None:
        """Raise `CorruptStoreError` if a majority contradicts this holder."""
        check = self._checks.get(reply.position)
        if check is None or peer not in check.awaited:
            return
        check.awaited.remove(peer)
        check.match_count += reply.is_match is True
        check.mismatch_count += reply.is_match is False
        if check.mismatch_count >= self._majority:
            raise CorruptStoreError(
                f"its records before frame {reply.position.frame} differ from a majority's"
            )
        self._evaluate_check(reply.position, check)

    def handle_disconnect(self, peer: NodeId) -> None:
        for position, check in list(self._checks.items()):
            check.segments = [held for held in check.segments if held.reader != peer]
            check.awaited.discard(peer)
            self._evaluate_check(position, check)

    def _evaluate_check(self, position: Position, check: _Check) -> None:
        has_majority = 1 + check.match_count >= self._majority
        if check.awaited and not has_majority:
            return
        del self._checks[position]
        is_disputed = check.mismatch_count > 0 and not has_majority
        if is_disputed:
            self.disputed = position
        elif has_majority and self.disputed == position:
            self.disputed = None
        for reader, segment, is_verified, _ in check.segments:
            is_declined = is_disputed or not (has_majority or is_verified())
            self._send(reader, Segment(segment.request_id, b"", []) if is_declined else segment)
