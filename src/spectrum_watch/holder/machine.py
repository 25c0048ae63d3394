"""The holder: an acceptor of the map log, and the source of saved records for readers.

Invariants (docs/map-log.md gives the reasons):

- `Promise` and `Accepted` wait in `_replies` until the state that they report is on disk. After a
  write error, a `Promise` leaves at once, and says that it is not stored.
- While the acceptor is recovering, the holder serves no gateway.
- Records before the commit index never change, and no others are served.
- Until a leader has confirmed the chain that was on its disk, the holder serves no peer either.
- That confirms only the records in memory. Clients get a block only through `BlockChecks`.
- A holder that has skipped records accepts no `Synchronize` until it has saved their cut.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.block_checks import REPLY_TIMEOUT_S, BlockChecks, HeldSegment
from spectrum_watch.holder.block_copier import MAX_COPY_BYTES, BlockCopier, create_reply
from spectrum_watch.holder.checked_reader import CheckedReader
from spectrum_watch.holder.fetcher import Fetcher
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.holder.store import CorruptStoreError, Store, StoreError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import (
    EndQuery,
    EndReport,
    HolderStatus,
    Read,
    ReadForm,
    RedactionQuery,
    RedactionReply,
    Segment,
    Subscribe,
)
from spectrum_watch.protocol.replication import (
    MAX_WRITE_DURATION_S,
    NO_EPOCH,
    Append,
    ChainQuery,
    ChainReply,
    Commit,
    Position,
    Prepare,
    PreVote,
    Probe,
    Refused,
    StoredBlocks,
    Synchronize,
    Truncated,
)
from spectrum_watch.replication.acceptor import Acceptor
from spectrum_watch.replication.blocks import BLOCK_RECORD_COUNT, compute_bounds
from spectrum_watch.replication.checkpoints import CheckpointSigner
from spectrum_watch.replication.lease import Lease
from spectrum_watch.signatures import Signer

STATUS_INTERVAL_S = 0.25
WRITE_RETRY_INTERVAL_S = 0.1
MAX_QUEUED_READ_COUNT = 256
"""A further `Read` gets an empty segment, and a further `ChainQuery` no result."""
MAX_BACKGROUND_DELAY_S = 0.02
"""With a slow fsync a write is always due, and must not starve reads, compaction and scrubbing."""
OVERDUE_STEP_COUNT = 4
MAX_DEFERRAL_COUNT = 2
"""A write waits one step for newly saved records to leave, and one for the results of reads."""

logger = logging.getLogger(__name__)


def _is_part_of_read(message: Message) -> bool:
    """Return whether a gateway's `Read` waits for `message`."""
    if type(message) is Segment:
        return message.request_id != 0
    return type(message) in (ChainQuery, ChainReply)


class Holder(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        node: NodeId,
        store: Store,
        read_wall_clock: Callable[[], float],
        random: Random,
        signer: Signer | None = None,
    ) -> None:
        super().__init__()
        self._configuration = configuration
        self._signer = CheckpointSigner(configuration, signer) if signer else None
        self._node = node
        self._store = store
        self._read_wall_clock = read_wall_clock
        self._random = random
        self._first_frame = configuration.first_frame
        self._holders = configuration.list_nodes(Role.HOLDER)
        self._peers = [peer for peer in self._holders if peer != node]
        # Holders compact at different times, so that a majority is always free to commit.
        self._retained_count = 1 + node.number * BLOCK_RECORD_COUNT // len(self._holders)
        self._connected: list[NodeId] = []
        self._subscribers: list[NodeId] = []
        self._reads: deque[tuple[NodeId, Read | ChainQuery]] = deque()
        self._lease = Lease(configuration.timing.election_timeout_ms / 1000)
        self._wrong_holder_counts: dict[NodeId, int] = {}
        self._status_time = self._retry_time = self._background_deadline = -math.inf
        self._deferral_count = 0
        self._write_duration_s = 0.0
        self.has_quarantined_database = False
        """The driver also sets it if an earlier process did so."""
        try:
            self._load()
        except CorruptStoreError as error:
            self._replace_store(error)

    def _load(self) -> None:
        self.log = HolderLog(self._store, BLOCK_RECORD_COUNT)
        is_count_confirmed = self.log.promise != NO_EPOCH  # By a coordinator with the same count.
        if is_count_confirmed and self.log.holder_count not in (None, len(self._holders)):
            raise InputError(
                f"cluster.toml lists {len(self._holders)} holders, but the map log of {self._node} "
                f"was created with {self.log.holder_count}; the number of holders cannot change"
            )
        self.log.holder_count = len(self._holders)
        self.acceptor = Acceptor(self.log, self._create_nonce())
        if self._signer:
            from_frame = self._signer.verify_seal(self.log.loaded_seal, self.log.window.end)
            self.acceptor.computed_from_frame = from_frame
        self._is_chain_confirmed = False
        self._contradictions: dict[Position, bool] = {}
        """The results for a candidate's `saved_positions`, which it repeats in every round."""
        self._conflicts: tuple[int, ...] = ()
        self._write_error: str | None = None
        self._replies: list[tuple[NodeId, Message]] = []
        self._published_frame = self.log.window.saved.frame
        self._checks = BlockChecks(len(self._holders), self.send)
        self._fetcher = Fetcher(self.log, self._peers)
        self._copier = BlockCopier(self.log, self._peers, BLOCK_RECORD_COUNT)
        self._reader = CheckedReader(self.log, self._fetcher, self._first_frame, self.counters)

    @property
    def recovering(self) -> bool:
        return self.acceptor.recovering

    @property
    def _has_lost_log(self) -> bool:
        """A refill is complete only at the first `Synchronize`, which sets the log epoch."""
        return self.has_quarantined_database and self.log.log_epoch == NO_EPOCH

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
        self._store.quarantine_database()
        self.has_quarantined_database = True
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
        self._checks.handle_disconnect(peer)
        self._lease.release(peer, now)
        self._wrong_holder_counts.pop(peer, None)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        self._lease.discount_stall(now)
        try:
            self._dispatch_message(peer, message, now)
        except CorruptStoreError as error:
            self._replace_store(error)

    def _dispatch_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Probe:
            self._handle_probe(peer, message, now)
        elif type(message) is Commit:
            self._handle_commit(peer, message)
        elif type(message) is Append:
            is_writable = self._write_error is None
            if accepted := self.acceptor.handle_append(message, is_writable=is_writable):
                self._replies.append((peer, accepted))
        elif type(message) is Read:
            self._queue_read(peer, message, Segment(message.request_id, b"", []))
        elif type(message) is ChainQuery:
            self._queue_read(peer, message, ChainReply(message.position, None))
        elif type(message) is ChainReply:
            self._checks.handle_reply(peer, message)
        elif type(message) is Truncated:
            self._fetcher.peer_first_frame = message.first_frame
        elif type(message) is Subscribe:
            self._handle_subscribe(peer)
        elif type(message) is EndQuery:
            self._handle_end_query(peer, message, now)
        elif type(message) is RedactionQuery:
            self._handle_redaction_query(peer, message)
        elif type(message) is Prepare:
            self._handle_prepare(peer, message, now)
        elif self._write_error is not None:
            return  # The remaining messages need the disk.
        elif type(message) is Synchronize:
            self._handle_synchronize(peer, message)
        elif type(message) is Segment and peer in self._peers:
            self._handle_segment(peer, message, now)
        elif type(message) is StoredBlocks and self._copier.handle_reply(peer, message):
            self.acceptor.computed_from_frame = None

    def _handle_segment(self, peer: NodeId, segment: Segment, now: float) -> None:
        source, end, first = None, self.log.window.end, self.log.first
        if segment.records:
            source = LogWindow.from_records(segment.previous_hash, segment.records)
            positions = [] if self._is_chain_confirmed else [self.log.window.saved]
            if block := self._fetcher.damaged_block:  # An edited header makes it irreparable.
                positions += block.start, block.end
            for position in filter(source.contradicts, positions):  # Either log may be wrong.
                self._check_position(position)
        self._fetcher.handle_reply(peer, source, now)
        if self.log.window.end != end:
            self.acceptor.computed_from_frame = None
        if self.log.first != first:
            self._is_chain_confirmed = False
            self._reader.follow_log_start()
        self._publish()
        while self._compact_log():
            pass  # Before the write, so that fetched records are written only once.

    def advance(self, now: float) -> float:
        """Do few slow steps, because the outbox is released only after this call."""
        self._lease.discount_stall(now)
        if now >= self._status_time:
            self._status_time = now + STATUS_INTERVAL_S
            self._send_status()
            if self._checks.disputed:
                self._check_position(self._checks.disputed)
        self._checks.expire_checks(now)
        has_published = self._publish()
        try:
            if self.log.is_dirty and now >= self._retry_time:
                self._write_or_defer(has_published, now)
            elif not (has_published or self._replies):
                self._do_background_step(now)
        except CorruptStoreError as error:
            self._replace_store(error)
        deadline = now if self._reads else min(self._status_time, self._checks.get_deadline())
        if self.log.is_dirty:
            return min(deadline, max(now, self._retry_time))
        self.outbox += self._replies
        self._replies.clear()
        target_frame = self._fetcher.target_frame if self.recovering else 0
        self.outbox += self._copier.create_requests(target_frame, self._connected, now)
        if self._copier.is_copying:
            return min(deadline, self._copier.deadline)
        if request := self._fetcher.create_request(self._connected, now):
            self.send(*request)
        return min(deadline, self._fetcher.get_deadline())

    def _write_or_defer(self, has_published: bool, now: float) -> None:
        """Let readers' messages leave first, or each hop of a read would wait for two fsyncs."""
        is_deferred = has_published and not self._deferral_count
        if not is_deferred:
            self._do_overdue_steps(now)
            is_deferred = any(_is_part_of_read(message) for _, message in self.outbox)
        if is_deferred and self._deferral_count < MAX_DEFERRAL_COUNT:
            self._deferral_count += 1
        else:
            self._deferral_count = 0
            self._write(now)

    def _write(self, now: float) -> None:
        seal, from_frame = b"", self.acceptor.computed_from_frame
        if self._signer and from_frame is not None:
            seal = self._signer.create_seal(from_frame, self.log.window.end)
        started_at = self._read_wall_clock()
        try:
            self.log.flush(seal)
        except StoreError as error:
            if self._write_error is None:
                logger.error("cannot write, so acknowledgements stop: %s", error)
            self.counters["write_errors"] += 1
            self._write_error, self._retry_time = str(error), now + WRITE_RETRY_INTERVAL_S
            self._replies.clear()
        else:
            if self._write_error is not None:
                logger.info("writing again")
            self._write_error, duration_s = None, self._read_wall_clock() - started_at
            self._write_duration_s = min(max(duration_s, 0), MAX_WRITE_DURATION_S)

    def _do_overdue_steps(self, now: float) -> None:
        for _ in range(OVERDUE_STEP_COUNT if now >= self._background_deadline else 0):
            if not self.log.has_unwritten_block:  # It is readable only after the write.
                self._do_background_step(now)

    def _do_background_step(self, now: float) -> None:
        self._background_deadline = now + MAX_BACKGROUND_DELAY_S
        if self._write_error is None and self._compact_log():
            return
        if not self.recovering:
            self._reader.apply_cut()
        if self._reads:
            self._answer_read(*self._reads[0], now)
            self._reads.popleft()
        elif not self.recovering:
            self._reader.scrub_due_block(now)

    def _compact_log(self) -> bool:
        start = self.log.window.start
        if is_compacted := self.log.compact(self._retained_count):
            self._reader.add_verified_block(start, self.log.window.start)
        return is_compacted

    # Coordinators.

    def _check_holder_count(self, peer: NodeId, holder_count: int) -> bool:
        if holder_count == len(self._holders):
            return True
        if peer not in self._wrong_holder_counts:
            self._wrong_holder_counts[peer] = holder_count
            logger.error(self._describe_wrong_holder_count(peer))
        return False

    def _describe_wrong_holder_count(self, peer: NodeId) -> str:
        return (
            f"ignoring {peer}, whose cluster.toml lists {self._wrong_holder_counts[peer]} holders "
            f"instead of {len(self._holders)}"
        )

    def _handle_probe(self, peer: NodeId, probe: Probe, now: float) -> None:
        if not self._check_holder_count(peer, probe.holder_count):
            return
        granted = self._lease.evaluate_probe(peer, probe, now)
        is_writable = self._write_error is None
        unix_time = self._read_wall_clock()
        saved_frame = 0 if self.recovering else self.log.window.saved.frame
        state = self.recovering, self.log.promise, saved_frame, self._write_duration_s
        self.send(peer, PreVote(probe.sent_at, unix_time, granted, *state, is_writable))

    def _handle_prepare(self, peer: NodeId, prepare: Prepare, now: float) -> None:
        if not self._check_holder_count(peer, prepare.holder_count):
            return
        if prepare.epoch >= self.log.promise:
            self._update_conflicts(prepare.saved_positions)
        reply = self.acceptor.handle_prepare(prepare, self._conflicts, self._has_lost_log)
        if isinstance(reply, Refused):
            self.send(peer, reply)
            return
        self._lease.renew(peer, prepare, now)
        if self._write_error is None:
            self._replies.append((peer, reply))
        else:
            self.send(peer, replace(reply, recovering=True, synchronized=False, is_writable=False))

    def _update_conflicts(self, positions: dict[int, Position]) -> None:
        known = self._contradictions
        self._contradictions = known = {
            position: known[position] if position in known else self._contradicts(position)
            for position in set(positions.values())
            if position.frame <= self.log.window.saved.frame
        }
        self._conflicts = tuple(sorted(key for key, item in positions.items() if known.get(item)))

    def _contradicts(self, position: Position) -> bool:
        return self._reader.match_position(position) is False

    def _handle_synchronize(self, peer: NodeId, message: Synchronize) -> None:
        if self.log.has_unconfirmed_start:
            return
        was_recovering = self.recovering
        if accepted := self.acceptor.handle_synchronize(message):
            self._replies.append((peer, accepted))
            if was_recovering:
                self._published_frame = max(self.log.window.saved.frame - 1, self._first_frame)
                self._is_chain_confirmed = True

    def _handle_commit(self, peer: NodeId, commit: Commit) -> None:
        window, from_frame = self.log.window, self.acceptor.computed_from_frame
        if not window.commit(commit.saved):
            self._fetcher.target_frame = max(self._fetcher.target_frame, commit.saved.frame)
        if not self._is_chain_confirmed and self._contradicts(commit.saved):
            raise CorruptStoreError(f"its saved records differ from those of {peer}")
        if window.saved != commit.saved:
            return
        self._is_chain_confirmed = True
        if self._signer is None or from_frame is None or self.recovering:
            return
        if message := self._signer.sign_due_position(window, from_frame, self._read_wall_clock()):
            self.send(peer, message)

    # Readers.

    def _queue_read(self, peer: NodeId, request: Read | ChainQuery, refusal: Message) -> None:
        if len(self._reads) + self._checks.segment_count < MAX_QUEUED_READ_COUNT:
            self._reads.append((peer, request))
        else:
            self.send(peer, refusal)

    def _answer_read(self, peer: NodeId, request: Read | ChainQuery, now: float) -> None:
        reader, is_holder = self._reader, peer.role is Role.HOLDER
        # After a cold start every holder is recovering, and those that are behind must catch up.
        is_allowed = self._is_chain_confirmed if is_holder else not self.recovering
        if isinstance(request, ChainQuery):
            is_match = reader.match_position(request.position) if is_allowed else None
            self.send(peer, ChainReply(request.position, is_match))
            return
        if is_holder and request.form is not ReadForm.RECORDS:
            max_bytes = 0 if self.recovering else MAX_COPY_BYTES  # It may have passed over a cut.
            blocks = reader.read_stored_blocks(request.frame, max_bytes)
            self.send(peer, create_reply(request, blocks))
            return
        if is_holder and is_allowed and request.frame < self.log.first_frame:
            self.send(peer, Truncated(self.log.first_frame))
        previous_hash, records = reader.read_saved(request.frame) if is_allowed else (b"", [])
        segment = Segment(request.request_id, previous_hash, records)
        # A holder uses only records that continue its chain, whose end a leader must confirm.
        if is_holder or not (records and self.log.is_in_block(request.frame)):
            self.send(peer, segment)
            return
        start, end = compute_bounds(previous_hash, records)
        is_verified = partial(reader.is_verified_block, start, end)
        self._check_position(end, HeldSegment(peer, segment, is_verified, now + REPLY_TIMEOUT_S))

    def _check_position(self, position: Position, held: HeldSegment | None = None) -> None:
        peers = [peer for peer in self._peers if peer in self._connected]
        self._checks.check_position(position, peers, held)

    def _handle_subscribe(self, peer: NodeId) -> None:
        self._publish()
        if peer not in self._subscribers:
            self._subscribers.append(peer)
        window = self.log.window
        if window.saved_count and not self.recovering:
            self.send(peer, Segment(0, *self.log.read_saved(window.saved.frame - 1)))

    def _handle_end_query(self, peer: NodeId, query: EndQuery, now: float) -> None:
        if self.recovering:
            return
        saved_frame = self.log.window.saved.frame
        is_confirmed = (
            self._lease.has_leader(now)
            and self._write_error is None
            and saved_frame >= self._fetcher.target_frame
        )
        self.send(peer, EndReport(query.sent_at, saved_frame, is_confirmed))

    def _handle_redaction_query(self, peer: NodeId, query: RedactionQuery) -> None:
        arguments = query.previous_hash, query.record, self._read_wall_clock()
        if self._signer and (signature := self._signer.sign_redaction(*arguments)):
            self.send(peer, RedactionReply(query.request_id, signature))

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

    def _send_status(self) -> None:
        gateways = [peer for peer in self._connected if peer.role is Role.GATEWAY]
        if not gateways:
            return
        problem = None
        if self._write_error is not None:
            problem = f"cannot write: {self._write_error}"
        elif block := self._fetcher.damaged_block:
            problem = f"the block at frame {block.start.frame} is damaged"
        elif disputed := self._checks.disputed:
            problem = (
                f"its records before frame {disputed.frame} differ from another holder's; "
                "start every holder, so that a majority decides"
            )
        elif read_error := self._reader.error:
            problem = f"cannot read: {read_error}"
        elif self._has_lost_log:
            problem = "its database was corrupt, and no other holder has supplied the whole log yet"
        elif self.log.has_unconfirmed_start:
            problem = f"it is copying the log from frame {self.log.first_frame}, after a truncation"
        elif self._conflicts:
            names = ", ".join(f"holder-{number}" for number in self._conflicts)
            problem = (
                f"its saved records differ from those of {names}; stop the holder that got the "
                "wrong backup, and move its database away"
            )
        elif self._wrong_holder_counts:
            problem = "; ".join(map(self._describe_wrong_holder_count, self._wrong_holder_counts))
        try:
            usage = self._store.get_usage()
        except StoreError as error:
            usage, problem = (0, 0), f"cannot read the data directory: {error}"
        saved_frame = self.log.window.saved.frame
        status = HolderStatus(
            self.recovering,
            saved_frame,
            *usage,
            problem,
            dict(self.counters),
            len(self._holders),
            self._read_wall_clock(),
            self._signer is not None,
            self.log.cut,
            signs_redactions=self._signer is not None,
        )
        for gateway in gateways:
            self.send(gateway, status)
