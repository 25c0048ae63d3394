"""The holder: an acceptor of the map log, and the source of saved records for readers.

Invariants (docs/map-log.md gives the reasons):

- `Promise` and `Accepted` wait in `_replies` until the state that they report is on disk.
- Any start may be from an old or empty disk. Until a `Synchronize` names this start's nonce, the
  holder is recovering: it keeps its promise, but accepts no `Append` and serves no gateway.
- Records before the commit index never change, and no others are served.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.blocks import BLOCK_RECORD_COUNT, DamagedBlockError
from spectrum_watch.holder.fetcher import Fetcher
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import CorruptStoreError, Store, StoreError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import HolderStatus, Read, Segment, Subscribe
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.protocol.replication import (
    NO_EPOCH,
    Accepted,
    Append,
    Commit,
    Epoch,
    Prepare,
    PreVote,
    Probe,
    Promise,
    Refused,
    Synchronize,
)

STATUS_INTERVAL_S = 0.25
WRITE_RETRY_INTERVAL_S = 0.1
MAX_QUEUED_READ_COUNT = 256
"""A further `Read` gets an empty segment."""
SCRUB_BLOCK_INTERVAL_S = 0.02
SCRUB_PASS_INTERVAL_S = 86_400

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Lease:
    """While it lasts, other coordinators get no pre-vote. It affects no promise."""

    owner: NodeId | None = None
    progress: tuple[Epoch, int] = (NO_EPOCH, 0)
    expires_at: float = -math.inf
    yields: bool = False


class Holder(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        node: NodeId,
        store: Store,
        read_wall_clock: Callable[[], float],
        random: Random,
    ) -> None:
        super().__init__()
        self._node = node
        self._store = store
        self._read_wall_clock = read_wall_clock
        self._random = random
        self._first_frame = configuration.first_frame
        self._holders = configuration.list_nodes(Role.HOLDER)
        self._max_gap_s = configuration.timing.election_timeout_ms / 1000 / 3
        # Holders compact at different times, so that a majority is always free to commit.
        self._retained_count = 1 + node.number * BLOCK_RECORD_COUNT // len(self._holders)
        self._connected: list[NodeId] = []
        self._subscribers: list[NodeId] = []
        self._reads: deque[tuple[NodeId, Read]] = deque()
        self._lease = Lease()
        self._active_at = self._status_time = self._retry_time = -math.inf
        self._has_deferred_write = False
        try:
            self._load()
        except CorruptStoreError as error:
            self._replace_store(error)

    def _load(self) -> None:
        self.log = HolderLog(self._store, BLOCK_RECORD_COUNT)
        self.nonce = self._create_nonce()
        self.recovering = True
        self._is_synchronized = False
        self._write_error: str | None = None
        self._replies: list[tuple[NodeId, Message]] = []
        self._published_frame = self.log.window.saved.frame
        self._scrub_frame, self._scrub_time = self._first_frame, -math.inf
        self._fetcher = Fetcher(self.log, [peer for peer in self._holders if peer != self._node])

    def _create_nonce(self) -> int:
        return self._random.getrandbits(63)

    def _replace_store(self, error: CorruptStoreError) -> None:
        if len(self._holders) < 3:
            raise InputError(
                f"the database of {self._node} is corrupt ({error}), and {len(self._holders)} "
                "holders tolerate no lost disk; restore it from a backup"
            )
        logger.error("the database is corrupt (%s); recovering from the other holders", error)
        self.counters["corrupt_databases"] += 1
        self._store.set_aside()
        self._load()

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self._connected.append(peer)
        if peer.role is Role.GATEWAY:
            self._status_time = now

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._connected.remove(peer)
        self._subscribers = [item for item in self._subscribers if item != peer]
        self._replies = [reply for reply in self._replies if reply[0] != peer]
        self._reads = deque(read for read in self._reads if read[0] != peer)
        if peer == self._lease.owner:
            self._lease.expires_at = -math.inf

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        self._discount_stall(now)
        if type(message) is Probe:
            self._handle_probe(peer, message, now)
        elif type(message) is Commit:
            if not self.log.window.commit(message.saved):
                self._fetcher.target_frame = max(self._fetcher.target_frame, message.saved.frame)
        elif type(message) is Append:
            self._handle_append(peer, message)
        elif type(message) is Read:
            if len(self._reads) < MAX_QUEUED_READ_COUNT:
                self._reads.append((peer, message))
            else:
                self.send(peer, Segment(message.request_id, b"", []))
        elif type(message) is Subscribe:
            self._handle_subscribe(peer)
        elif self._write_error is not None:
            return  # The remaining messages need the disk.
        elif type(message) is Prepare:
            self._handle_prepare(peer, message, now)
        elif type(message) is Synchronize:
            self._handle_synchronize(peer, message)
        elif type(message) is Segment and peer in self._holders and peer != self._node:
            self._fetcher.handle_segment(peer, message, now)
            self._publish()
            while self.log.compact(self._retained_count):
                pass  # Before the write, so that fetched records are written only once.

    def advance(self, now: float) -> float:
        """Do at most one slow step, because the outbox is released only after this call."""
        self._discount_stall(now)
        if now >= self._status_time:
            self._status_time = now + STATUS_INTERVAL_S
            self._send_status()
        has_published = self._publish()
        try:
            if self.log.is_dirty and now >= self._retry_time:
                self._has_deferred_write = has_published and not self._has_deferred_write
                if not self._has_deferred_write:
                    self._write(now)
            elif not (has_published or self._replies):
                self._do_background_step(now)
        except CorruptStoreError as error:
            self._replace_store(error)
        deadline = now if self._reads else self._status_time
        if self.log.is_dirty:
            return min(deadline, max(now, self._retry_time))
        self.outbox += self._replies
        self._replies.clear()
        if request := self._fetcher.create_request(self._connected, now):
            self.send(*request)
        return min(deadline, self._fetcher.get_deadline())

    def _write(self, now: float) -> None:
        try:
            self.log.flush()
        except StoreError as error:
            if self._write_error is None:
                logger.error("cannot write, so acknowledgements stop: %s", error)
            self.counters["write_errors"] += 1
            self._write_error, self._retry_time = str(error), now + WRITE_RETRY_INTERVAL_S
            self._replies.clear()
        else:
            if self._write_error is not None:
                logger.info("writing again")
            self._write_error = None

    def _do_background_step(self, now: float) -> None:
        if self._write_error is None and self.log.compact(self._retained_count):
            return
        if self._reads:
            peer, read = self._reads[0]
            segment = Segment(read.request_id, *self._read_saved(peer, read.frame))
            self._reads.popleft()
            self.send(peer, segment)
        elif now >= self._scrub_time and not (self.recovering or self._fetcher.damaged_block):
            self._scrub_block(now)

    def _scrub_block(self, now: float) -> None:
        """Verify the next block. Damage that nobody reads would pile up until every copy has it."""
        self._scrub_time = now + SCRUB_BLOCK_INTERVAL_S
        if self._scrub_frame >= self.log.window.start.frame:
            self.counters["completed_scrubs"] += 1
            self._scrub_frame, self._scrub_time = self._first_frame, now + SCRUB_PASS_INTERVAL_S
        elif records := self._read_saved(self._node, self._scrub_frame)[1]:
            self._scrub_frame = decode_record(records[-1]).end_frame

    # Elections.

    def _discount_stall(self, now: float) -> None:
        """Limit how much of the lease one gap between events uses up.

        A slow fsync here is no fault of the leader. When only the leader is silent, a standby's
        probes keep the gaps short.
        """
        if self._lease.owner is not None:
            self._lease.expires_at += max(now - self._active_at - self._max_gap_s, 0)
        self._active_at = now

    def _handle_probe(self, peer: NodeId, probe: Probe, now: float) -> None:
        lease = self._lease
        is_vacant = (
            now > lease.expires_at or peer == lease.owner or (lease.yields and probe.preempts)
        )
        granted = is_vacant and self._write_error is None
        unix_time = self._read_wall_clock()
        self.send(
            peer, PreVote(probe.sent_at, unix_time, granted, self.recovering, self.log.promise)
        )

    def _handle_prepare(self, peer: NodeId, prepare: Prepare, now: float) -> None:
        log, window = self.log, self.log.window
        if prepare.epoch < log.promise:
            self.send(peer, Refused(log.promise))
            return
        log.raise_promise(prepare.epoch)
        if (progress := (prepare.epoch, prepare.confirmed_round)) > self._lease.progress:
            self._lease = Lease(peer, progress, now + prepare.lease_s, prepare.yields)
        last_saved_record, records = None, []
        if prepare.confirmed_round == 0:
            records = window.records[window.saved_count :]
            if window.saved_count:
                last_saved_record = window.records[window.saved_count - 1]
        promise = Promise(
            epoch=prepare.epoch,
            round=prepare.round,
            nonce=self.nonce,
            recovering=self.recovering,
            synchronized=self._is_synchronized and log.log_epoch == prepare.epoch,
            log_epoch=log.log_epoch,
            saved=window.saved,
            end=window.end,
            last_saved_record=last_saved_record,
            records=records,
        )
        self._replies.append((peer, promise))

    # Replication.

    def _handle_synchronize(self, peer: NodeId, message: Synchronize) -> None:
        log = self.log
        if message.epoch != log.promise or message.nonce != self.nonce:
            return
        source = LogWindow(message.previous, message.records)
        self._is_synchronized = log.replace_unsaved(source, message.epoch)
        if self._is_synchronized:
            if self.recovering:
                logger.info("recovered at frame %d", log.window.end.frame)
                self._published_frame = max(log.window.saved.frame - 1, self._first_frame)
            self.recovering = False
            self._replies.append((peer, Accepted(message.epoch, log.window.end)))

    def _handle_append(self, peer: NodeId, append: Append) -> None:
        log = self.log
        if not (self._is_synchronized and append.epoch == log.promise == log.log_epoch):
            return
        if append.previous == log.window.end and self._write_error is None:
            log.append(append.records)
            self._replies.append((peer, Accepted(append.epoch, log.window.end)))
        else:
            self._is_synchronized = False

    # Readers.

    def _handle_subscribe(self, peer: NodeId) -> None:
        self._publish()
        if peer not in self._subscribers:
            self._subscribers.append(peer)
        window = self.log.window
        if window.saved_count and not self.recovering:
            self.send(peer, Segment(0, *self.log.read_saved(window.saved.frame - 1)))

    def _publish(self) -> bool:
        """Send newly saved records to the subscribers, and return whether any were sent."""
        window = self.log.window
        frame, self._published_frame = self._published_frame, window.saved.frame
        if frame == window.saved.frame or self.recovering or not self._subscribers:
            return False
        first = max(window.find_record(frame), 0)
        segment = Segment(
            0, window.positions[first].hash, window.records[first : window.saved_count]
        )
        for subscriber in self._subscribers:
            self.send(subscriber, segment)
        return True

    def _read_saved(self, peer: NodeId, frame: int) -> tuple[bytes, list[bytes]]:
        # Saved records on an old disk are still right, and a cold start needs them between holders.
        if frame < self._first_frame or (self.recovering and peer.role is not Role.HOLDER):
            return b"", []
        try:
            return self.log.read_saved(frame)
        except DamagedBlockError as error:
            if self._fetcher.damaged_block is None:
                logger.error("repairing from the other holders: %s", error)
                self.counters["damaged_blocks"] += 1
                self._fetcher.start_repair(error.block)
        except StoreError:
            self.counters["read_errors"] += 1
        return b"", []

    def _send_status(self) -> None:
        gateways = [peer for peer in self._connected if peer.role is Role.GATEWAY]
        if not gateways:
            return
        problem = None
        if self._write_error is not None:
            problem = f"cannot write: {self._write_error}"
        elif block := self._fetcher.damaged_block:
            problem = f"the block at frame {block.start.frame} is damaged"
        try:
            usage = self._store.get_usage()
        except StoreError as error:
            usage, problem = (0, 0), f"cannot read the data directory: {error}"
        saved_frame = self.log.window.saved.frame
        status = HolderStatus(self.recovering, saved_frame, *usage, problem, dict(self.counters))
        for gateway in gateways:
            self.send(gateway, status)
