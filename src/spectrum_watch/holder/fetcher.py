"""Reads saved records from other holders, to catch up and to repair damaged blocks."""

import logging
import math

from spectrum_watch.configuration import NodeId
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.reads import Read
from spectrum_watch.replication.blocks import Block, encode_block
from spectrum_watch.replication.reader import RotatingReader

logger = logging.getLogger(__name__)


class Fetcher:
    """A segment is used only if it continues a chain hash that this holder has, so a late or
    repeated one is harmless. Catching up takes priority over a repair.

    The exception is a holder behind a peer's cut, which continues where that peer's log starts.
    """

    def __init__(self, log: HolderLog, peers: list[NodeId]) -> None:
        self.target_frame = 0
        """Every earlier frame is saved in the cluster."""
        self.peer_first_frame = 0
        """From the latest `Truncated`."""
        self._damaged_block: Block | None = None
        self._log = log
        self._reader = RotatingReader(peers)
        self._repair = LogWindow(log.window.start)

    @property
    def damaged_block(self) -> Block | None:
        block = self._damaged_block
        return block if block and block.start.frame >= self._log.first_frame else None

    def start_repair(self, block: Block) -> None:
        if self.damaged_block is None:
            self._damaged_block, self._repair = block, LogWindow(block.start)

    def get_deadline(self) -> float:
        return math.inf if self._get_missing_frame() is None else self._reader.request_time

    def create_request(self, connected: list[NodeId], now: float) -> tuple[NodeId, Read] | None:
        frame = self._get_missing_frame()
        return None if frame is None else self._reader.create_request(frame, connected, now)

    def handle_reply(self, peer: NodeId, source: LogWindow | None, now: float) -> None:
        """`source` has the records of a segment, and is None for an empty one."""
        steps = self._log.add_saved, self._skip_removed_records, self._continue_repair
        is_useful = bool(source and any(step(source) for step in steps))
        self._reader.note_reply(peer, now, is_useful=is_useful)

    def _get_missing_frame(self) -> int | None:
        if (frame := self._log.window.saved.frame) < self.target_frame:
            return max(frame, self.peer_first_frame)
        return self._repair.end.frame if self.damaged_block else None

    def _skip_removed_records(self, source: LogWindow) -> bool:
        if not self._log.window.saved.frame < source.start.frame <= self.peer_first_frame:
            return False
        logger.info("continuing at frame %d, where a cut has the log start", source.start.frame)
        self._log.restart_at(source)
        return True

    def _continue_repair(self, source: LogWindow) -> bool:
        block, repair = self.damaged_block, self._repair
        if block is None or source.end == repair.end or not repair.replace_unsaved(source):
            return False
        repair.commit(repair.end)
        if (count := repair.find_position(block.end)) is not None:
            self._log.add_block(encode_block(block.start, block.end, repair.records[:count]))
            self._damaged_block = None
            logger.info("repaired the block at frame %d", block.start.frame)
        return True
