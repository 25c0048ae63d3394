"""The coordinator's half of the map log: election, replication and the commit index.

A proposer is a standby (no `_term`), a candidate (`_term`, no `_log`) or the leader. It stores
nothing. Safety rests on the rounds of `Prepare` alone; pre-votes and leases only decide when to
start an election. docs/map-log.md gives the rules and the reason for each.
"""

import logging
import math
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.machine import ProcessTimes, StateMachine
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord, decode_record, encode_record
from spectrum_watch.protocol.replication import (
    NO_EPOCH,
    Accepted,
    Append,
    Commit,
    Epoch,
    Position,
    Prepare,
    PreVote,
    Probe,
    Promise,
    Refused,
    Responsiveness,
    SignedPosition,
    Synchronize,
)
from spectrum_watch.replication.adoption import list_saved_positions, select_log
from spectrum_watch.replication.checkpoints import CheckpointCollector
from spectrum_watch.replication.cluster_clock import ClusterClock
from spectrum_watch.replication.quorum import compute_majority, is_quorum
from spectrum_watch.replication.responsiveness import (
    TIMEOUT_PER_DELAY,
    ResponsivenessMonitor,
    read_idle_times,
)

HEARTBEATS_PER_TIMEOUT = 6
RESIGNATION_TIMEOUTS = 4
"""A term ends after this many election timeouts without a successful round."""
PREEMPTION_TIMEOUTS = 3
"""A standby replaces a yielding leader after it has been eligible for this many timeouts."""
STABLE_TIMEOUTS = 12
"""A term shorter than this doubles the election timeout; as long without one halves it."""
MAX_BACKOFF = 16
LAST_TERM_MEMORY_S = 120.0
"""For this long a former leader reports its last term's figures: leading may have caused them."""
RETAINED_COUNT = 512
"""Saved records kept for `Synchronize`. A holder further behind reads from its peers."""
MAX_UNSAVED_COUNT = 2048
MAX_UNSAVED_BYTES = 4 << 20
MAX_PUSHED_BYTES = 64 << 10
"""A larger commit reaches the gateways only through the holders, so it delays no status."""

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Follower:
    """What a term knows of one holder under one nonce, while `is_writable` is unchanged."""

    promise: Promise
    """The latest reply."""
    known_round: int
    """The last round sent before the first reply arrived. Only later rounds count."""
    synchronized_round: int | None = None
    """The last round sent before `Synchronize`. None while the holder gets no `Append`."""
    accepted: Position | None = None


@dataclass(slots=True)
class Term:
    epoch: Epoch
    started_at: float
    confirmed_at: float
    computed_from_frame: int = 0
    round: int = 0
    confirmed_round: int = 0
    followers: dict[NodeId, Follower] = field(default_factory=dict)


class _ConditionTimer:
    """When a condition was last true, and when it was last false or unknown."""

    def __init__(self) -> None:
        self.true_at, self.false_at = -math.inf, math.inf

    def add_sample(self, is_true: bool, now: float) -> None:
        if is_true:
            self.true_at, self.false_at = now, min(self.false_at, now)
        else:
            self.false_at = now


class Proposer(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        node: NodeId,
        random: Random,
        read_process_times: Callable[[float], ProcessTimes] = read_idle_times,
    ) -> None:
        super().__init__()
        self.eligible = False
        """Set by the coordinator: it reaches 60% of the receivers."""
        self.has_aggregator = True
        """Set by the coordinator: an aggregator answers it. Otherwise it can close no frame."""
        self.gateways: Sequence[NodeId] = ()
        """Set by the coordinator: they get newly saved records a hop before the holders' copies."""
        self.last_record: MapRecord | None = None
        """The end of the adopted and proposed log. Valid while `epoch` is not None."""
        self.adopted_record: bytes | None = None
        """The encoding of the last record at the election."""
        self.saved_end_frame = self._first_frame = configuration.first_frame
        self._node = node
        self._random = random
        self._holders = configuration.list_nodes(Role.HOLDER)
        self._majority = compute_majority(len(self._holders))
        self._checkpoints = CheckpointCollector(self._majority)
        self._monitor = ResponsivenessMonitor(read_process_times)
        self._last_term = -math.inf, Responsiveness()
        self._clock = ClusterClock(len(self._holders))
        self._base_timeout_s = configuration.timing.election_timeout_ms / 1000
        self._backoff = 1
        self._backoff_changed_at = self._resigned_at = self._heartbeat_time = -math.inf
        self._eligibility, self._aggregator_link = _ConditionTimer(), _ConditionTimer()
        self._round_trip_s = 0.0
        self._pre_votes: dict[NodeId, PreVote] = {}
        self._write_durations_s: dict[NodeId, float] = {}
        self._highest_epoch = NO_EPOCH
        self._term: Term | None = None
        self._log: LogWindow | None = None
        self._retained_bytes = 0
        """The size of the saved records in `_log`."""
        self._unsent: list[bytes] = []

    @property
    def epoch(self) -> Epoch | None:
        """The epoch in which this coordinator leads."""
        return self._term.epoch if self._term and self._log else None

    @property
    def followers(self) -> Container[NodeId]:
        return self._term.followers if self._term else ()

    @property
    def has_capacity(self) -> bool:
        if self._log is None:
            return False
        unsaved = self._log.records[self._log.saved_count :] + self._unsent
        return len(unsaved) < MAX_UNSAVED_COUNT and sum(map(len, unsaved)) < MAX_UNSAVED_BYTES

    def get_cluster_time(self, now: float) -> float | None:
        return self._clock.get_time(now)

    def get_min_cluster_time(self, now: float) -> float | None:
        return self._clock.get_min_time(now)

    def append(self, records: Sequence[MapRecord]) -> None:
        """Propose `records`, which continue from `last_record`, at the next `advance`."""
        assert self.epoch is not None
        if records:
            if checkpoint := self._checkpoints.take_checkpoint():
                records = [replace(records[0], checkpoint=checkpoint), *records[1:]]
            self._unsent += map(encode_record, records)
            self.last_record = records[-1]

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self._heartbeat_time = now
        self._monitor.cancel_probe(now)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._pre_votes.pop(peer, None)
        self._write_durations_s.pop(peer, None)
        if self._term:
            self._term.followers.pop(peer, None)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        term = self._term
        if type(message) is PreVote:
            if message.sent_at > now:
                raise ProtocolError(f"a pre-vote has sent_at {message.sent_at}, later than {now}")
            self._clock.add_sample(peer.number, message.sent_at, message.unix_time, now)
            if message.promise > self._highest_epoch:  # Earlier votes predate that candidacy.
                self._highest_epoch = message.promise
                self._pre_votes.clear()
            self._pre_votes[peer] = message
            self._write_durations_s[peer] = message.write_duration_s
            sent_at = self._monitor.probe_sent_at
            if sum(vote.sent_at >= sent_at for vote in self._pre_votes.values()) >= self._majority:
                self._monitor.complete_probe(now)
        elif type(message) is SignedPosition:
            self._checkpoints.add_signature(peer, message)
        elif term is None:
            return
        elif type(message) is Accepted:
            if message.epoch == term.epoch and peer in term.followers:
                term.followers[peer].accepted = message.end
        elif type(message) is Promise:
            if message.epoch == term.epoch:
                self._handle_promise(term, peer, message, now)
        elif type(message) is Refused and message.promise > term.epoch:
            self._highest_epoch = max(self._highest_epoch, message.promise)
            self._resign(term, f"{peer} has promised epoch {message.promise}", now)

    def advance(self, now: float) -> float:
        self._update_timers(now)
        if (term := self._term) is None:
            self._check_pre_votes(now)
        else:
            if self._log is not None:
                self._commit(term, self._log)
                self._replicate(term, self._log)
            timeout_s = (now - term.confirmed_at) / RESIGNATION_TIMEOUTS
            if timeout_s > self._base_timeout_s and timeout_s > self._get_lease_s(now):
                self._resign(term, "no quorum of holders answers", now)
        self._monitor.note_step(self._heartbeat_time, now)
        if now >= self._heartbeat_time:
            self._heartbeat_time = now + self._base_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._send_heartbeat(now)
        return self._heartbeat_time

    def _broadcast(self, message: Message) -> None:
        for holder in self._holders:
            self.send(holder, message)

    # Deciding when to start an election.

    def _get_lease_s(self, now: float) -> float:
        """Return the election timeout. A candidate adds the round trips of its election."""
        timeout_s = max(self._backoff * self._base_timeout_s, self._get_min_lease_s(now))
        return timeout_s + (0 if self._log else 3 * self._round_trip_s)

    def _get_min_lease_s(self, now: float) -> float:
        is_standby = self._term is None
        timeout_s = self._monitor.compute_timeout(self._base_timeout_s, now, is_standby=is_standby)
        return max(timeout_s, TIMEOUT_PER_DELAY * self._get_quorum_write_s())

    def _get_quorum_write_s(self) -> float:
        """Return the latest write's duration at the slowest holder that a quorum needs."""
        durations_s = sorted(self._write_durations_s.values())
        votes = self._pre_votes.values()
        if sum(vote.is_writable and not vote.recovering for vote in votes) >= self._majority:
            del durations_s[self._majority :]
        return max(durations_s, default=0.0)

    def _update_timers(self, now: float) -> None:
        self._eligibility.add_sample(self.eligible, now)
        self._aggregator_link.add_sample(self.has_aggregator, now)
        stable_s = STABLE_TIMEOUTS * self._backoff * self._base_timeout_s
        if self._backoff > 1 and now - self._backoff_changed_at > stable_s:
            self._backoff, self._backoff_changed_at = self._backoff // 2, now

    def _send_heartbeat(self, now: float) -> None:
        if self._log is not None:
            self._broadcast(Commit(self._log.saved))
        if term := self._term:
            term.round += 1
            yield_time = now - self._backoff * self._base_timeout_s
            prepare = Prepare(
                epoch=term.epoch,
                round=term.round,
                confirmed_round=term.confirmed_round,
                lease_s=self._get_lease_s(now),
                yields=self._eligibility.true_at < yield_time,
                holder_count=len(self._holders),
                responsiveness=self._monitor.best,
                saved_positions=self._get_unchecked_positions(term),
                is_isolated=self._aggregator_link.true_at < yield_time,
            )
            self._broadcast(prepare)
        preemption_time = now - PREEMPTION_TIMEOUTS * self._base_timeout_s
        probe = Probe(
            sent_at=now,
            preempts=self._eligibility.false_at < preemption_time,
            holder_count=len(self._holders),
            responsiveness=self._predict_responsiveness(now),
            min_lease_s=self._get_min_lease_s(now),
            has_aggregator=self._aggregator_link.false_at < preemption_time,
        )
        self._broadcast(probe)

    def _predict_responsiveness(self, now: float) -> Responsiveness:
        """Return the figures to expect if this coordinator took over."""
        worst, (ended_at, as_leader) = self._monitor.worst, self._last_term
        if now - ended_at > LAST_TERM_MEMORY_S:
            return worst
        return Responsiveness(*map(max, worst, as_leader))

    def _get_unchecked_positions(self, term: Term) -> dict[int, Position]:
        followers = term.followers
        if self._log is not None or not any(item.promise.recovering for item in followers.values()):
            return {}
        saved = list_saved_positions((item.promise for item in followers.values()), self._majority)
        return {holder.number: position for holder, position in zip(followers, saved, strict=True)}

    def _check_pre_votes(self, now: float) -> None:
        oldest = max(self._resigned_at, now - MAX_BACKOFF * self._base_timeout_s)
        votes = [v for v in self._pre_votes.values() if v.granted and v.sent_at >= oldest]
        if is_quorum(votes, len(self._holders)):
            send_times = sorted((vote.sent_at for vote in votes), reverse=True)
            self._round_trip_s = now - send_times[self._majority - 1]
            self._highest_epoch = self._create_epoch()
            self._term = Term(self._highest_epoch, now, now)
            self._heartbeat_time = now
            self.counters["candidacies"] += 1

    def _create_epoch(self) -> Epoch:
        return self._highest_epoch[0] + 1, self._random.getrandbits(63)

    def _resign(self, term: Term, reason: str, now: float) -> None:
        if self._log is not None:
            self._last_term = now, self._monitor.best
            logger.warning(
                "%s resigns epoch %s: %s "
                "(delay %.3f s, slowdown %.1f, pause %.3f s, lease %.2f s, eligible %s)",
                self._node,
                term.epoch,
                reason,
                *self._monitor.best,
                self._get_lease_s(now),
                self.eligible,
            )
        if now - term.started_at < STABLE_TIMEOUTS * self._base_timeout_s:
            self._backoff, self._backoff_changed_at = min(2 * self._backoff, MAX_BACKOFF), now
        self._term = self._log = None
        self._unsent = []
        self._resigned_at = self._heartbeat_time = now

    # Rounds.

    def _handle_promise(self, term: Term, peer: NodeId, promise: Promise, now: float) -> None:
        if self._log is None:
            self._check_promised_log(promise)
        follower = term.followers.get(peer)
        if (
            follower is None
            or follower.promise.nonce != promise.nonce
            or follower.promise.is_writable != promise.is_writable
        ):
            follower = term.followers[peer] = Follower(promise, term.round)
        follower.promise = promise
        if promise.round > term.confirmed_round:
            replies = self._get_counted_replies(term, promise.round)
            if is_quorum(replies, len(self._holders)):
                if self._log is not None or self._adopt_log(term, replies, now):
                    term.confirmed_round, term.confirmed_at = promise.round, now
            elif term.round == 1 and is_quorum(
                (item.promise for item in term.followers.values()), len(self._holders)
            ):
                self._heartbeat_time = now  # The second round can elect.
        if follower.synchronized_round is not None and promise.round > follower.synchronized_round:
            if promise.synchronized:
                follower.accepted = promise.end
            else:
                follower.synchronized_round = None

    def _check_promised_log(self, promise: Promise) -> None:
        """Refuse a log that could not be adopted, while its sender is still known."""
        record = promise.last_saved_record
        saved_frame = self._first_frame if record is None else decode_record(record).end_frame
        end = LogWindow(promise.saved, promise.records).end
        if saved_frame != promise.saved.frame or end != promise.end:
            raise ProtocolError(
                f"a promise's records do not lead to saved frame {promise.saved.frame} "
                f"and end frame {promise.end.frame}"
            )

    def _get_counted_replies(self, term: Term, round_number: int) -> list[Promise]:
        """Return the replies that prove a promise held, under one nonce, when the round was sent.

        The reply to a later round proves the same.
        """
        return [
            follower.promise
            for follower in term.followers.values()
            if follower.known_round < round_number <= follower.promise.round
        ]

    def _adopt_log(self, term: Term, replies: list[Promise], now: float) -> bool:
        """Become the leader, unless the holders' saved records conflict."""
        replies_by_holder = {
            holder.number: follower.promise
            for holder, follower in term.followers.items()
            if follower.promise in replies
        }
        if (best := select_log(replies_by_holder, self._majority)) is None:
            return False
        self._log = log = LogWindow(best.saved, best.records)
        self._retained_bytes = 0
        frames = [reply.computed_from_frame for reply in replies if reply.end == log.end]
        term.computed_from_frame = min(
            (frame for frame in frames if frame is not None), default=log.end.frame
        )
        last_record = best.records[-1] if best.records else best.last_saved_record
        self.adopted_record = last_record
        self.last_record = None if last_record is None else decode_record(last_record)
        self.saved_end_frame = max(self.saved_end_frame, log.saved.frame)
        self._heartbeat_time = now
        self.counters["elections"] += 1
        logger.info("%s leads epoch %s from frame %d", self._node, term.epoch, log.end.frame)
        return True

    # Replication.

    def _replicate(self, term: Term, log: LogWindow) -> None:
        if self._unsent:
            append = Append(term.epoch, log.end, self._unsent)
            log.extend(self._unsent)
            self._unsent = []
            for holder, follower in term.followers.items():
                if follower.synchronized_round is not None:
                    self.send(holder, append)
        for holder, follower in term.followers.items():
            if follower.synchronized_round is None and self._may_synchronize(term, follower):
                self._synchronize(term, log, holder, follower)

    def _may_synchronize(self, term: Term, follower: Follower) -> bool:
        """A holder may be recovered only after a successful round that began after its start."""
        promise = follower.promise
        is_known = not promise.recovering or term.confirmed_round > follower.known_round
        return is_known and promise.is_writable

    def _synchronize(self, term: Term, log: LogWindow, holder: NodeId, follower: Follower) -> None:
        promise = follower.promise
        index = log.find_position(promise.saved)
        if index is not None:
            follower.synchronized_round = term.round
            records = log.records[index:]
            message = Synchronize(
                term.epoch, promise.nonce, promise.saved, records, term.computed_from_frame
            )
            self.send(holder, message)

    def _commit(self, term: Term, log: LogWindow) -> None:
        positions = [follower.accepted for follower in term.followers.values()]
        accepted = sorted(
            position
            for position in positions
            if position and position.frame > log.saved.frame and log.find_position(position)
        )
        if len(accepted) < self._majority:
            return
        previous, first = log.saved, log.saved_count
        log.commit(accepted[-self._majority])
        segment = Segment(0, previous.hash, log.records[first : log.saved_count])
        size = sum(map(len, segment.records))
        self._retained_bytes += size
        if size <= MAX_PUSHED_BYTES:
            self.outbox += [(gateway, segment) for gateway in self.gateways]
        self._broadcast(Commit(log.saved))
        self.saved_end_frame = max(self.saved_end_frame, log.saved.frame)
        while log.saved_count > RETAINED_COUNT or self._retained_bytes > 2 * MAX_UNSAVED_BYTES:
            self._retained_bytes -= len(log.records[0])
            log.drop_saved(1)
