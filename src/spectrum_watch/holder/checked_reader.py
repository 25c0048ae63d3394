"""Reads a holder's own log: starts the repair of damaged blocks, and scrubs the others. No I/O."""

import logging
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from spectrum_watch.holder.block_digests import BlockDigests
from spectrum_watch.holder.fetcher import Fetcher
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import CorruptStoreError, StoreError
from spectrum_watch.protocol.replication import Position
from spectrum_watch.replication.blocks import (
    BLOCK_RECORD_COUNT,
    Block,
    DamagedBlockError,
    compute_bounds,
)

SCRUB_BLOCK_INTERVAL_S = 0.02
SCRUB_PASS_INTERVAL_S = 86_400
SCRUB_RETRY_INTERVAL_S = 60

logger = logging.getLogger(__name__)


class CheckedReader:
    """Its methods raise only `CorruptStoreError`."""

    def __init__(
        self, log: HolderLog, fetcher: Fetcher, first_frame: int, counters: Counter[str]
    ) -> None:
        self._log = log
        self._fetcher = fetcher
        self._genesis_frame = first_frame
        self._counters = counters
        self._read_error: str | None = None
        self._scrub_error: str | None = None
        """The latest read error of the current or last pass."""
        self._scrub_frame: int
        self._restart_verification()

    @property
    def _first_frame(self) -> int:
        return max(self._genesis_frame, self._log.first_frame)

    def apply_cut(self) -> None:
        if self._log.is_cut_pending(self._genesis_frame):
            with self._handle_errors():
                self._log.apply_cut()
            self.follow_log_start()

    def follow_log_start(self) -> None:
        """The scrub continues if it can: a pass can take longer than the time between cuts."""
        if self._digests.end_frame < self._first_frame:
            self._restart_verification()
        self._scrub_frame = max(self._scrub_frame, self._first_frame)

    def _restart_verification(self) -> None:
        self._digests = BlockDigests(self._first_frame)
        self._scrub_frame, self._scrub_time = self._first_frame, -math.inf

    @property
    def error(self) -> str | None:
        return self._read_error or self._scrub_error

    def read_saved(self, frame: int) -> tuple[bytes, list[bytes]]:
        if frame >= self._first_frame:
            with self._handle_errors():
                return self._log.read_saved(frame)
        return b"", []

    def read_stored_blocks(self, frame: int, max_bytes: int) -> list[Block]:
        if frame >= self._first_frame:
            with self._handle_errors():
                return self._log.read_stored_blocks(frame, max_bytes)
        return []

    def match_position(self, position: Position) -> bool | None:
        if position.frame >= self._first_frame:
            with self._handle_errors():
                return self._log.match_position(position)
        return None

    def scrub_due_block(self, now: float) -> None:
        """Verify the next block. Damage that nobody reads would pile up until every copy has it."""
        if now < self._scrub_time or self._fetcher.damaged_block:
            return
        self._scrub_time = now + SCRUB_BLOCK_INTERVAL_S
        if self._scrub_frame >= self._log.window.start.frame:
            self._counters["completed_scrubs"] += self._scrub_error is None
            interval_s = SCRUB_RETRY_INTERVAL_S if self._scrub_error else SCRUB_PASS_INTERVAL_S
            self._scrub_frame, self._scrub_time = self._first_frame, now + interval_s
            return
        if self._scrub_frame == self._first_frame:
            self._scrub_error = None
        previous_hash, records = self.read_saved(self._scrub_frame)
        if records:
            start, end = compute_bounds(previous_hash, records)
            self.add_verified_block(start, end)
            self._scrub_frame = end.frame
        elif self._read_error:  # The block's end is unknown.
            self._scrub_error = self._read_error
            self._scrub_frame += BLOCK_RECORD_COUNT

    def add_verified_block(self, start: Position, end: Position) -> None:
        self._digests.add_block(start, end)

    def is_verified_block(self, start: Position, end: Position) -> bool:
        """Return whether this is a verified block, and those lead to the records in memory.

        It raises nothing, and restarts the scrub if the file has changed since it was verified.
        """
        if self._digests.end != self._log.window.start:
            return False
        frames = self._digests.get_group_frames(start.frame)
        if frames.start < self._first_frame:
            return False  # The group's digest includes deleted blocks.
        try:
            ends = self._log.get_block_ends(frames)
        except (StoreError, CorruptStoreError):
            return False  # The next read or scrub of that header reports the fault.
        if end in ends and self._digests.match_group(start.frame, ends):
            return True
        logger.warning("a block near frame %d has changed; verifying every block", start.frame)
        self._restart_verification()
        return False

    @contextmanager
    def _handle_errors(self) -> Iterator[None]:
        self._read_error = None
        try:
            yield
        except DamagedBlockError as error:
            if self._fetcher.damaged_block is None:
                logger.error("repairing from the other holders: %s", error)
                self._counters["damaged_blocks"] += 1
                self._fetcher.start_repair(error.block)
        except StoreError as error:
            self._counters["read_errors"] += 1
            self._read_error = str(error)
