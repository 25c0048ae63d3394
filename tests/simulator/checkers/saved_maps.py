"""Promise 1: a map is saved once a majority has it on disk, never changes, and is unseen before.

The checker keeps the tree of every proposed record. A record is saved when a majority has
acknowledged it in one epoch, whether or not the leader hears of it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, decode_record, extend_hash
from spectrum_watch.protocol.replication import Accepted, Append, Commit, Promise, Synchronize
from tests.simulator.world import ViolationError


@dataclass(eq=False)
class Entry:
    hash: bytes
    end_frame: int
    record: MapRecord | None = None
    parent: "Entry | None" = None
    index: int = 0
    saved_epoch: tuple = (math.inf,)
    """The lowest epoch in which the record was saved."""
    acknowledgements: dict = field(default_factory=lambda: defaultdict(set))

    def includes(self, other):
        entry = self
        while entry.index > other.index:
            entry = entry.parent
        return entry is other


def _check_proposal(leader_epoch, previous, saved):
    if not previous.includes(saved):
        raise ViolationError(
            f"promise 1: frame {saved.record.frame} was saved in epoch {saved.saved_epoch}, "
            f"but the leader of epoch {leader_epoch} proposes on a log without it"
        )


class SavedMapChecker:
    def __init__(self, cluster):
        self._world = world = cluster.world
        self._majority = len(cluster.configuration.holders) // 2 + 1
        genesis = get_genesis(cluster.configuration)
        self.saved = [Entry(genesis.hash, genesis.frame, saved_epoch=())]
        self.record_observers = []
        """Functions that are called with each record when it becomes saved."""
        self._entries = {genesis.hash: self.saved[0]}
        self._adopted = {}
        """By epoch: the log on top of which its leader first proposed."""
        self._last_saved = {}
        for message_type, observe in (
            (Append, self._observe_append),
            (Synchronize, self._add_entries),
            (Accepted, self._observe_acknowledgement),
            (Promise, self._observe_acknowledgement),
            (Commit, self._observe_commit),
            (Segment, self._observe_segment),
        ):
            world.send_observers[message_type].append(observe)

    @property
    def end_frame(self):
        return self.saved[-1].end_frame

    def is_saved(self, chain_hash):
        entry = self._entries.get(chain_hash)
        return entry and entry.index < len(self.saved) and self.saved[entry.index] is entry

    def _add_entries(self, sender, recipient, message):
        parent = self._entries[message.previous.hash]
        for data in message.records:
            chain_hash = extend_hash(parent.hash, data)
            if chain_hash not in self._entries:
                record = decode_record(data)
                entry = Entry(chain_hash, record.end_frame, record, parent, parent.index + 1)
                self._entries[chain_hash] = entry
            parent = self._entries[chain_hash]

    def _observe_append(self, sender, recipient, append):
        if append.previous.hash not in self._entries:
            return  # No holder has been sent the previous record, so none can accept this one.
        self._add_entries(sender, recipient, append)
        previous = self._entries[append.previous.hash]
        is_first = self._adopted.setdefault(append.epoch, previous) is previous
        for epoch, entry in self._last_saved.items():
            if epoch == append.epoch or (is_first and epoch < append.epoch):
                _check_proposal(append.epoch, previous, entry)

    def _observe_acknowledgement(self, sender, recipient, message):
        if type(message) is Promise and not message.synchronized:
            return
        entry, epoch = self._entries[message.end.hash], message.epoch
        state = self._world.processes[sender].store.image.state
        stored_end, stored_saved = self._entries[state.end.hash], self._entries[state.saved.hash]
        # In the same transaction, a conflicting saved record may have replaced the record.
        if not stored_end.includes(entry) and entry.includes(stored_saved):
            raise ViolationError(f"promise 1: {sender} acknowledged a record before its fsync")
        newly_saved = []
        while entry.saved_epoch > epoch and sender not in entry.acknowledgements[epoch]:
            entry.acknowledgements[epoch].add(sender)
            if len(entry.acknowledgements[epoch]) == self._majority:
                newly_saved.append(entry)
            entry = entry.parent
        for entry in reversed(newly_saved):
            self._save(entry, epoch)

    def _save(self, entry, epoch):
        entry.saved_epoch, self._last_saved[epoch] = epoch, entry
        if not self.is_saved(entry.hash):
            if entry.parent is not self.saved[-1]:
                raise ViolationError(
                    f"promise 1: epoch {epoch} saved a different map for frame {entry.record.frame}"
                )
            self.saved.append(entry)
            self._world.log_event(f"SAVED in epoch {epoch[0]}: {entry.record}")
            for observe in self.record_observers:
                observe(entry.record)
        for leader_epoch, adopted in self._adopted.items():
            if leader_epoch > epoch:
                _check_proposal(leader_epoch, adopted, entry)

    def _observe_commit(self, sender, recipient, commit):
        if not self.is_saved(commit.saved.hash):
            raise ViolationError(
                f"promise 1: {sender} committed unsaved frame {commit.saved.frame}"
            )

    def _observe_segment(self, sender, recipient, segment):
        chain_hash = segment.previous_hash
        for data in segment.records:
            chain_hash = extend_hash(chain_hash, data)
        if segment.records and not self.is_saved(chain_hash):
            raise ViolationError(f"promise 1: {sender} served an unsaved record to {recipient}")
