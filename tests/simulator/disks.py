"""Processes with simulated disks, which lose unsynced writes, fill up, roll back and corrupt."""

import math
from dataclasses import dataclass, field, replace

from spectrum_watch.holder.store import CorruptStoreError, StoredState, StoreError
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.replication import NO_EPOCH
from spectrum_watch.receiver.data_files import MANIFEST_FILE
from tests.simulator.world import Process


@dataclass(frozen=True)
class DiskImage:
    """Never modified, so an old disk is an earlier image."""

    state: StoredState
    blocks: dict = field(default_factory=dict)
    records: tuple = ()
    start_count: int = 0
    """Only the mutant with an incarnation counter reads it."""


class MemoryStore:
    """A `Store` whose transaction becomes durable at `sync`."""

    def __init__(self, genesis):
        self.empty_image = DiskImage(StoredState(NO_EPOCH, NO_EPOCH, genesis, genesis, genesis))
        self.image = self.empty_image
        self.unsynced_image = None
        self.is_full = False
        self.is_corrupt = False

    def load(self):
        self._check_integrity()
        state = self.image.state
        log = LogWindow(state.start, [record for _, record in self.image.records])
        assert log.end == state.end
        assert log.commit(state.saved)
        return state, log

    def write(self, state, blocks, records):
        self._check_integrity()
        if self.is_full:
            raise StoreError("database or disk is full")
        image = self.image
        end_frame = records[0][0] if records else state.end.frame
        kept = [row for row in image.records if state.start.frame <= row[0] < end_frame]
        all_blocks = image.blocks
        if blocks:
            all_blocks = all_blocks | {block.start.frame: block for block in blocks}
        if deleted := [key for key in all_blocks if key < state.deletion_end_frame]:
            all_blocks = {key: all_blocks[key] for key in all_blocks if key != min(deleted)}
        self.unsynced_image = DiskImage(state, all_blocks, (*kept, *records), image.start_count)

    def sync(self):
        self.image, self.unsynced_image = self.unsynced_image, None

    def read_block(self, frame):
        self._check_integrity()
        return self.image.blocks[max(key for key in self.image.blocks if key <= frame)]

    def list_block_ends(self, frames):
        self._check_integrity()
        return [block.end for key, block in self.image.blocks.items() if key in frames]

    def quarantine_database(self):
        self.image, self.is_corrupt = self.empty_image, False

    def get_usage(self):
        return 0, 0

    def damage_block(self, random):
        block = random.choice(list(self.image.blocks.values()))
        data = bytearray(block.data)
        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        blocks = self.image.blocks | {block.start.frame: block._replace(data=bytes(data))}
        self.image = replace(self.image, blocks=blocks)

    def _check_integrity(self):
        if self.is_corrupt:
            raise CorruptStoreError("database disk image is malformed")


class HolderProcess(Process):
    """Blocks for the fsync inside `advance`, as the real holder does."""

    def __init__(self, world, node, create_machine, dial, genesis):
        super().__init__(world, node, create_machine, dial)
        self.store = MemoryStore(genesis)
        self.old_images = [self.store.empty_image]
        self.sync_s = 0.001
        self._is_syncing = False

    def step(self):
        if not self._is_syncing:
            super().step()

    def finish_step(self, deadline):
        if self.store.unsynced_image is None:
            super().finish_step(deadline)
            return
        self._is_syncing = True
        time = self.world.now + self.sync_s * self.world.random.uniform(0.5, 1.5)
        self.world.schedule(time, self._finish_sync, self.machine)

    def stop(self, *, is_power_loss=False):
        if self.store.unsynced_image and not is_power_loss:
            self.store.sync()
        self.store.unsynced_image, self._is_syncing = None, False
        self.old_images.append(self.store.image)
        super().stop(is_power_loss=is_power_loss)

    def _finish_sync(self, machine):
        if machine is self.machine:
            self.store.sync()
            self._is_syncing = False
            if self.world.random.random() < 0.1:
                self.old_images.append(self.store.image)
            super().finish_step(math.inf)
            self.step()


class ReceiverProcess(Process):
    """Performs group commits in the background. A power loss tears the one in progress."""

    def __init__(self, world, node, create_machine, dial):
        super().__init__(world, node, create_machine, dial)
        self.files = {}
        self.is_full = False
        self.sync_s = 0.02
        self.boot_count = 0
        self._stopped_s = 0.0
        """How far the monotonic clock is behind `World.now`, through reboots and suspensions."""
        self._writes = []

    def start(self):
        super().start()
        self.machine.slew_s = self._stopped_s

    def suspend(self, duration_s):
        """Like `pause`, but the clock that times the measurements stands still too."""
        self.pause(duration_s)
        self.machine.slew_s = self._stopped_s = self._stopped_s + duration_s

    def finish_step(self, deadline):
        machine = self.machine
        if machine.writes:
            self._writes, machine.writes = machine.writes, []
            time = self.world.now + self.sync_s * self.world.random.uniform(0.5, 1.5)
            self.world.schedule(time, self._finish_commit, machine)
        super().finish_step(deadline)

    def stop(self, *, is_power_loss=False):
        self._apply_writes(is_torn=is_power_loss)
        if is_power_loss:
            self.boot_count, self._stopped_s = self.boot_count + 1, self.world.now
        super().stop(is_power_loss=is_power_loss)

    def _finish_commit(self, machine):
        if machine is self.machine:
            writes = self._apply_writes(is_torn=self.is_full)
            machine.finish_commit(writes, "No space left on device" if self.is_full else None)
            self.step()

    def _apply_writes(self, *, is_torn):
        """A torn write stores a random part of its bytes."""
        writes, self._writes = self._writes, []
        for name, offset, data in writes:
            if is_torn and name.startswith(MANIFEST_FILE):  # It is written after its log's sync.
                continue
            if is_torn:
                first, end = sorted(self.world.random.choices(range(len(data) + 1), k=2))
                offset, data = offset + first, data[first:end]
            content = self.files.get(name, b"").ljust(offset, b"\0")
            self.files[name] = content[:offset] + data + content[offset + len(data) :]
        return writes
