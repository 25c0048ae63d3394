"""Copies stored blocks to a recovering holder that is far behind, without decoding them. No I/O.

Decoding and encoding take over ten times as long as the copy. Instead of checking the hash chain,
it requires equal bytes from a majority. The scrub then verifies them, as after any start.
Where that fails, the `Fetcher` goes on. See journal/decisions/map-log/new-nodes.md.
"""

import hashlib
import math

import msgspec

from spectrum_watch.configuration import NodeId
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.protocol.reads import Read, ReadForm
from spectrum_watch.protocol.replication import StoredBlocks
from spectrum_watch.replication.blocks import Block
from spectrum_watch.replication.quorum import compute_majority

MAX_COPY_BYTES = 2 << 20
"""Each peer's commits wait while it reads this much."""
MIN_LAG_BLOCK_COUNT = 32
REPLY_TIMEOUT_S = 1.0


def create_reply(request: Read, blocks: list[Block]) -> StoredBlocks:
    if request.form is ReadForm.BLOCKS:
        return StoredBlocks(request.frame, list(blocks), b"")
    return StoredBlocks(request.frame, [], _compute_digest(blocks) if blocks else b"")


def _compute_digest(blocks: list[Block]) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(blocks)).digest()


class BlockCopier:
    """One peer sends the blocks, and the others their digest."""

    def __init__(self, log: HolderLog, peers: list[NodeId], block_record_count: int) -> None:
        self.deadline = math.inf
        """Of the requests in flight, if there are any."""
        self._log, self._peers = log, peers
        self._majority = compute_majority(len(peers) + 1)
        self._min_lag = self._pause_frame_count = MIN_LAG_BLOCK_COUNT * block_record_count
        self._resume_frame = self._frame = self._source_index = 0
        self._awaited: set[NodeId] = set()
        self._blocks: list[Block] = []
        self._digest = b""
        self._digests: list[bytes] = []

    @property
    def is_copying(self) -> bool:
        return self.deadline < math.inf

    def create_requests(
        self, target_frame: int, connected: list[NodeId], now: float
    ) -> list[tuple[NodeId, Read]]:
        if now >= self.deadline:
            self._finish_copy(is_copied=False)
        window, peers = self._log.window, [peer for peer in self._peers if peer in connected]
        is_due = self._resume_frame <= window.saved.frame < target_frame - self._min_lag
        if self.is_copying or not is_due or len(peers) < self._majority:
            return []
        self._frame, self._awaited = window.start.frame, set(peers)
        self.deadline, source = now + REPLY_TIMEOUT_S, peers[self._source_index % len(peers)]
        forms = dict.fromkeys(peers, ReadForm.DIGEST) | {source: ReadForm.BLOCKS}
        return [(peer, Read(0, self._frame, form)) for peer, form in forms.items()]

    def handle_reply(self, peer: NodeId, reply: StoredBlocks) -> bool:
        """Return whether the log has grown."""
        if reply.frame != self._frame or peer not in self._awaited:
            return False
        self._awaited.remove(peer)
        if reply.blocks:
            self._blocks = [Block(*item) for item in reply.blocks]
            self._digest = _compute_digest(self._blocks)
        self._digests.append(self._digest if reply.blocks else reply.digest)
        is_confirmed = bool(self._blocks) and self._digests.count(self._digest) >= self._majority
        is_copied = is_confirmed and self._log.add_stored_blocks(self._blocks)
        if is_confirmed or not self._awaited:
            self._finish_copy(is_copied=is_copied)
        return is_copied

    def _finish_copy(self, *, is_copied: bool) -> None:
        """Consecutive failures leave ever more frames to the `Fetcher`, so they cost little."""
        self.deadline, self._awaited, self._blocks, self._digests = math.inf, set(), [], []
        if is_copied:
            self._pause_frame_count = self._min_lag
        else:
            self._resume_frame = self._log.window.saved.frame + self._pause_frame_count
            self._pause_frame_count *= 2
            self._source_index += 1
