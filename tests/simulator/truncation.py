"""The map log under repeated truncation: each saved record is in a holder or in the archive.

An operator archives saved records. The leader then appends a snapshot's part, and once that is
saved and the archive is verified again the cut, as it does for a gateway.
"""

import math
from functools import partial
from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Role
from spectrum_watch.gateway.follower import Follower
from spectrum_watch.protocol import cuts
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.protocol.replication import Truncated
from spectrum_watch.replication.blocks import DamagedBlockError, decode_block
from tests.simulator.checkers.liveness import wait_until
from tests.simulator.cluster import GATEWAY, READER
from tests.simulator.world import Process, ViolationError

STEPS = (
    "archived",
    "part appended",
    "part saved",
    "cut appended",
    "cut saved",
    "start moved",
    "block deleted",
    "peer told",
    "records skipped",
)
POLL_PERIOD_S = 0.002
RETAINED_FRAME_COUNT = 10


class Truncation:
    def __init__(self, cluster, saved_maps):
        self._cluster, self._world, self._saved_maps = cluster, cluster.world, saved_maps
        self._holders = cluster.list_processes(Role.HOLDER)
        self._archive_end_frame = self._verified_frame = cluster.configuration.first_frame
        self._part_frames = {}
        """By the archive's end frame for which the part was saved."""
        self._images = {holder.node: holder.store.image for holder in self._holders}
        self.cut = cuts.NO_CUT
        self.is_active = True
        self.step_observers = []
        world, configuration = self._world, cluster.configuration
        holders = configuration.list_nodes(Role.HOLDER)
        Process(world, GATEWAY, lambda _: Follower(configuration, 1, Random(0)), holders)
        world.receive_observers[Segment].append(self._archive_segment)
        world.send_observers[Truncated].append(lambda *_: self._report_step("peer told"))
        saved_maps.record_observers.append(self._observe_saved_record)
        for process in cluster.list_processes(Role.COORDINATOR):
            process.create_machine = partial(self._create_writer, process.create_machine)
        world.schedule(world.now, self._poll_disks)

    def lose_archive(self):
        """Lose the records that no cut has been appended for. The operator archives them again."""
        self._archive_end_frame = self._verified_frame

    def is_archived(self, frame):
        return frame <= self._archive_end_frame

    def check_liveness(self):
        """Every holder has exactly the log from the cut, and the gateway follows that log."""
        world, saved_maps = self._world, self._saved_maps
        wait_until(world, lambda: self.cut != cuts.NO_CUT, "no cut was saved")
        self.is_active = False
        end_frame = saved_maps.end_frame
        wait_until(world, lambda: saved_maps.end_frame > end_frame + 20, "no record was saved")
        reader, gateway = world.processes[READER].machine, world.processes[GATEWAY]
        reader.start_audit(saved_maps.end_frame, self.cut.start_frame)
        wait_until(world, lambda: not reader.audit_frames, "a holder did not serve the log")
        wait_until(world, self._has_deleted_blocks, "a holder kept the blocks before the cut")
        wait_until(
            world,
            lambda: gateway.machine and gateway.machine.cut == self.cut,
            "the gateway did not learn the cut",
        )
        wait_until(world, lambda: gateway.machine.tail.end_frame > end_frame, "the gateway lagged")
        self._check_records()

    def _has_deleted_blocks(self):
        """The last block stays, so that the stored start has one."""
        return all(
            block.end.frame > self.cut.start_frame or block.end == holder.store.image.state.start
            for holder in self._holders
            for block in holder.store.image.blocks.values()
        )

    def _report_step(self, step):
        for observe in self.step_observers:
            observe(step)

    def _create_writer(self, create_machine, process):
        writer = create_machine(process)
        append = writer.proposer.append
        writer.proposer.append = lambda records: append(list(map(self._annotate_record, records)))
        return writer

    def _annotate_record(self, record):
        if not self.is_active:
            return record
        frame = max(self._part_frames, default=0)
        if frame > self.cut.start_frame:
            if not self.is_archived(frame):
                return record
            self._verified_frame = max(self._verified_frame, min(frame, self._archive_end_frame))
            item, step = cuts.Cut(frame, frame, b"", (self._part_frames[frame],)), "cut appended"
        elif (frame := self._archive_end_frame) > self._cluster.configuration.first_frame:
            item, step = cuts.SnapshotPart(b"", frame, b"state"), "part appended"
        else:
            return record
        self._report_step(step)
        return replace(record, attachments=(cuts.encode_truncation_item(item),))

    def _observe_saved_record(self, record):
        for item in cuts.iterate_truncation_items(record):
            if isinstance(item, cuts.SnapshotPart):
                self._part_frames.setdefault(item.number, record.frame)
                self._report_step("part saved")
        for saved, _ in cuts.list_cuts(record):
            self.cut = max(self.cut, saved)
            self._report_step("cut saved")

    def _archive_segment(self, sender, recipient, segment):
        if recipient != READER:
            return
        max_frame = self._saved_maps.end_frame - RETAINED_FRAME_COUNT
        for record in map(decode_record, segment.records):
            if record.frame == self._archive_end_frame and record.end_frame <= max_frame:
                self._archive_end_frame = record.end_frame
                self._report_step("archived")
        self._world.processes[READER].machine.archive_frame = self._archive_end_frame

    def _poll_disks(self):
        self._world.schedule(self._world.now + POLL_PERIOD_S, self._poll_disks)
        for holder in self._holders:
            old, new = self._images[holder.node], holder.store.image
            self._images[holder.node] = new
            if new.state.first and new.state.first != old.state.first:
                is_skip = new.state.first.frame > old.state.saved.frame
                self._report_step("records skipped" if is_skip else "start moved")
            if old.blocks.keys() - new.blocks.keys():
                self._report_step("block deleted")
            if new.state.first != old.state.first or old.blocks.keys() - new.blocks.keys():
                self._check_records()

    def _check_records(self):
        """Each record after the archive is intact on some disk, from which it can be served."""
        stored = set()
        for holder in self._holders:
            image = holder.store.image
            first_frame = image.state.first.frame if image.state.first else -math.inf
            if first_frame > self.cut.start_frame:
                raise ViolationError(f"promise 1: {holder.node} gave up records after the cut")
            stored.update(decode_record(data) for _, data in image.records)
            for key, block in image.blocks.items():
                try:
                    stored.update(map(decode_record, decode_block(block) * (key >= first_frame)))
                except DamagedBlockError:
                    continue
        for entry in self._saved_maps.saved[1:]:
            if entry.end_frame > self._archive_end_frame and entry.record not in stored:
                raise ViolationError(
                    f"promise 1: frame {entry.record.frame} is in no holder and not in the archive"
                )
