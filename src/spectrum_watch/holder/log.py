"""A holder's copy of the map log: recent records in memory, older ones in blocks."""

from collections.abc import Iterable
from itertools import pairwise

from spectrum_watch.holder.store import Store, StoredState
from spectrum_watch.protocol.cuts import find_cut
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.replication import Epoch, Position
from spectrum_watch.replication.blocks import (
    BLOCK_RECORD_COUNT,
    Block,
    DamagedBlockError,
    count_block_records,
    decode_block,
    encode_block,
)


class HolderLog:
    """Changes apply in memory at once, and reach the disk in one transaction at `flush`.

    The commit index is written along with the next change, never by itself. The last saved
    record always stays in `window`.
    """

    def __init__(self, store: Store, block_record_count: int = BLOCK_RECORD_COUNT) -> None:
        state, self.window = store.load()
        self.promise, self.log_epoch = state.promise, state.log_epoch
        self.holder_count, self.loaded_seal = state.holder_count, state.seal
        self.first, self.cut = state.first, state.cut
        self.is_dirty = False
        self._scanned_frame = state.saved.frame
        """`cut` includes the records before this frame."""
        self._applied_frame = 0
        """`first` is the start of the block with this frame."""
        self._store = store
        self._block_record_count = block_record_count
        self._stored_start_frame = state.start.frame
        self._unwritten_frame = state.end.frame
        self._unwritten_blocks: list[Block] = []

    @property
    def has_unwritten_block(self) -> bool:
        return bool(self._unwritten_blocks)

    @property
    def first_frame(self) -> int:
        """Zero if the log starts at its genesis."""
        return self.first.frame if self.first else 0

    @property
    def has_unconfirmed_start(self) -> bool:
        """Whether it has skipped records, and has yet to save the cut that removed them."""
        return self.first_frame > self.cut.start_frame

    def restart_at(self, source: LogWindow) -> None:
        """Skip to the saved records of `source`, which start after the commit index."""
        if self.window.commit(source.start):
            self.add_saved(source)
            return
        self._scan_cuts()
        source.commit(source.end)
        self.window, self.first, self._unwritten_frame = source, source.start, source.start.frame
        self._unwritten_blocks, self.is_dirty = [], True

    def is_cut_pending(self, genesis_frame: int) -> bool:
        return self._get_kept_frame() > max(self._applied_frame, self.first_frame, genesis_frame)

    def apply_cut(self) -> None:
        """Give up the stored blocks that end before the cut."""
        frame = self._get_kept_frame()
        self.first = self._store.read_block(frame).start
        self._applied_frame, self.is_dirty = frame, True

    def _get_kept_frame(self) -> int:
        return min(self.cut.start_frame, self._stored_start_frame - 1)

    def _scan_cuts(self) -> None:
        window = self.window
        first = max(window.find_record(self._scanned_frame), 0)
        self.cut = max(self.cut, find_cut(window.records[first : window.saved_count]))
        self._scanned_frame = window.saved.frame

    def raise_promise(self, epoch: Epoch) -> None:
        if epoch > self.promise:
            self.promise, self.is_dirty = epoch, True

    def append(self, records: Iterable[bytes]) -> None:
        self.is_dirty = True
        self.window.extend(records)

    def replace_unsaved(self, source: LogWindow, log_epoch: Epoch) -> bool:
        """Continue from the commit index as `source` does, if `source` passes through it."""
        if not self.window.replace_unsaved(source):
            return False
        self._unwritten_frame = min(self._unwritten_frame, self.window.saved.frame)
        self.log_epoch, self.is_dirty = log_epoch, True
        return True

    def add_saved(self, source: LogWindow) -> bool:
        """Take saved records from `source`, and return whether the commit index moved.

        Unsaved records stay if they continue `source`: their acknowledgements may still count.
        """
        if source.end.frame <= self.window.saved.frame:
            return False
        return self.window.commit(source.end) or (
            self.replace_unsaved(source, self.log_epoch) and self.window.commit(source.end)
        )

    def add_stored_blocks(self, blocks: list[Block]) -> bool:
        """Continue after `blocks`, if they pass through the commit index and replace the window.

        The last one becomes the window. Only it and the first can have the sender's cut.
        """
        window, (*copied, last) = self.window, blocks
        is_chain = all(first.end == second.start for first, second in pairwise(blocks))
        if not (copied and is_chain and copied[0].start == window.start):
            return False
        if last.start.frame < window.end.frame:
            return False
        block = next(item for item in blocks if window.saved.frame < item.end.frame)
        is_covered = block.start == window.saved and block is not copied[0]
        try:
            current = LogWindow(block.start, () if is_covered else decode_block(block))
            source = LogWindow(last.start, decode_block(last))
        except DamagedBlockError:
            return False
        if current.find_position(window.saved) is None:
            return False
        self._scan_cuts()
        self.cut = max(self.cut, find_cut(current.records))
        source.commit(source.end)
        self.window, self._unwritten_frame, self.is_dirty = source, source.start.frame, True
        self._unwritten_blocks += copied
        return True

    def read_stored_blocks(self, frame: int, max_bytes: int) -> list[Block]:
        """Return the blocks from `frame` for `add_stored_blocks`. One with the cut is the last."""
        blocks: list[Block] = []
        while max_bytes > 0 and self.is_in_block(frame):
            blocks.append(block := self._store.read_block(frame))
            frame, max_bytes = block.end.frame, max_bytes - len(block.data)
            if len(blocks) > 1 and block.start.frame <= self.cut.log_frame < frame:
                break
        return blocks

    def compact(self, retained_count: int = 1) -> bool:
        """Turn the oldest records into a block if `retained_count` saved ones remain after it."""
        window = self.window
        if window.saved_count < self._block_record_count + retained_count:
            return False
        self._scan_cuts()
        count = count_block_records(window.records[: self._block_record_count])
        self.add_block(encode_block(window.start, window.positions[count], window.records[:count]))
        window.drop_saved(count)
        return True

    def add_block(self, block: Block) -> None:
        self._unwritten_blocks.append(block)
        self.is_dirty = True

    def flush(self, seal: bytes = b"") -> None:
        self._scan_cuts()
        window = self.window
        first = max(window.find_record(self._unwritten_frame), 0)
        records = [
            (position.frame, record)
            for position, record in zip(
                window.positions[first:], window.records[first:], strict=False
            )
        ]
        positions = window.start, window.saved, window.end
        state = StoredState(
            self.promise, self.log_epoch, *positions, self.holder_count, self.first, self.cut, seal
        )
        self._store.write(state, self._unwritten_blocks, records)
        self._stored_start_frame, self._unwritten_frame = window.start.frame, window.end.frame
        self._unwritten_blocks, self.is_dirty = [], False

    def get_block_ends(self, frames: range) -> set[Position]:
        """Return the ends of the blocks that start in `frames`, including the unwritten ones."""
        unwritten = {block.end for block in self._unwritten_blocks if block.start.frame in frames}
        return unwritten.union(self._store.list_block_ends(frames))

    def is_in_block(self, frame: int) -> bool:
        return frame < self._stored_start_frame

    def match_position(self, position: Position) -> bool | None:
        """Return whether the saved log passes through `position`, or None if it cannot tell."""
        window = self.window
        if self.is_in_block(position.frame):
            block = self._store.read_block(position.frame)
            if block.start == position:  # The usual case, since all holders cut the same blocks.
                return True
            return not LogWindow(block.start, decode_block(block)).contradicts(position)
        if window.start.frame <= position.frame <= window.saved.frame:
            return not window.contradicts(position)
        return None

    def read_saved(self, frame: int) -> tuple[bytes, list[bytes]]:
        """Return a previous hash and saved records, one of which holds `frame`, or no records."""
        window = self.window
        if self.is_in_block(frame):
            block = self._store.read_block(frame)
            return block.start.hash, decode_block(block)
        if not window.start.frame <= frame < window.saved.frame:
            return b"", []
        index = window.find_record(frame)
        records = window.records[index : min(index + self._block_record_count, window.saved_count)]
        return window.positions[index].hash, records[: count_block_records(records)]
