"""An aggregator's state machine: forwards tasks within each link's credits. No durable state."""

import math
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec.structs import replace

from spectrum_watch.aggregation.credits import CREDIT_COUNT, CreditWindow
from spectrum_watch.aggregator.levels import LevelMerger
from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap, iterate_bits
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    Answer,
    Health,
    Membership,
    Poll,
    Progress,
    Request,
    Tick,
)
from spectrum_watch.protocol.levels import LevelAnswer, LevelQuery
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.replication import NO_EPOCH
from spectrum_watch.recovery.query import decode_query
from spectrum_watch.recovery.statistics import Shape

REPORT_PHASE = 0.75
"""Overdue answers are reported once per tick, this far into it: just in time for the next."""


@dataclass(slots=True, eq=False)
class _ReceiverLink:
    node: NodeId
    health: Health
    next_task_id: int
    """The tasks from this one on wait for a credit."""
    window: CreditWindow = field(default_factory=CreditWindow)


@dataclass(slots=True)
class _Unreported:
    """What one coordinator has not been told."""

    changes: dict[int, Health | None] = field(default_factory=dict)
    round_trips_ms: dict[int, int] = field(default_factory=dict)


@dataclass(slots=True)
class _Batch:
    """The ticks accepted since the last `advance`. They share one request."""

    first_task_id: int
    progress: Progress
    assigned: set[int]
    partly_asked: set[int] = field(default_factory=set)


@lru_cache(maxsize=32)
def _decode_ids(bitmap: bytes) -> set[int]:
    """The caller must not modify the result."""
    return set(iterate_bits(decode_bitmap(bitmap)))


class Aggregator(StateMachine):
    def __init__(self, configuration: Configuration) -> None:
        super().__init__()
        self._band = band = configuration.band
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._latency_budget_s = configuration.timing.latency_budget_ms / 1000
        self._table = TaskTable(Shape(band.projection_count, band.channel_count), self.counters)
        self._levels = LevelMerger(self.send)
        self._links: dict[int, _ReceiverLink] = {}
        self._unreported: dict[NodeId, _Unreported] = {}
        self._coordinator: NodeId | None = None
        self._epoch = NO_EPOCH
        self._sequence = 0
        self._batch: _Batch | None = None
        self._report_time = math.inf

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            self._unreported[peer] = _Unreported(
                {receiver_id: link.health for receiver_id, link in self._links.items()}
            )

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            del self._unreported[peer]
            if peer == self._coordinator:  # Holders restored from a backup may issue lower epochs.
                self._coordinator, self._epoch = None, NO_EPOCH
                self._table.close_all_tasks()
        elif self._links.pop(peer.number, None):
            self._table.remove_receiver(peer.number)
            self._record_change(peer.number, None)
            for coordinator in self._unreported:  # At once, so that no frame waits for it.
                self._report_membership(coordinator, None, now)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            if (link := self._links.get(peer.number)) is None:
                raise ProtocolError(f"{peer} sent an answer before its health")
            if link.window.return_credits(message.sequence, now):
                for unreported in self._unreported.values():
                    unreported.round_trips_ms[peer.number] = round(1000 * link.window.round_trip_s)
            self._table.add_answer(peer.number, message)
        elif type(message) is Tick:
            self._accept_tick(peer, message, now)
        elif type(message) is Poll:
            self._report_membership(peer, message.sent_at, now)
        elif type(message) is LevelAnswer:
            self._levels.handle_answer(peer.number, message)
        elif type(message) is LevelQuery:
            self._levels.handle_query(peer, message, now)
        elif type(message) is Health:
            message = replace(message, package_version=self.peer_versions.get(peer, ""))
            link = _ReceiverLink(peer, message, self._table.next_id)
            self._links.setdefault(peer.number, link).health = message
            self._record_change(peer.number, message)

    def advance(self, now: float) -> float:
        if batch := self._batch:
            self._batch = None
            self._forward_tasks(batch, now)
        if now >= self._report_time:
            self._report_time = now + self._tick_period_s if self._table.tasks else math.inf
            self._table.expire_deadlines(now + (1 - REPORT_PHASE) * self._tick_period_s)
        if self._coordinator and (sums := self._table.take_sums(self._epoch)):
            self.send(self._coordinator, sums)
        return min(self._report_time, self._levels.advance(now))

    def _accept_tick(self, coordinator: NodeId, tick: Tick, now: float) -> None:
        for task, _ in tick.tasks:
            if bool(task.query and decode_query(task.query)) != (task.frame_count == 1):
                raise ProtocolError(f"task {task.id} must have one frame and query, or neither")
        if tick.epoch < self._epoch:
            self.counters["stale_ticks"] += 1
            return
        if tick.epoch != self._epoch:
            self._table.close_all_tasks()
        self._coordinator, self._epoch = coordinator, tick.epoch
        self._table.close_saved_tasks(tick.progress.saved_end_frame)
        self._report_time = min(self._report_time, now + REPORT_PHASE * self._tick_period_s)
        self._open_tasks(tick, now)

    def _open_tasks(self, tick: Tick, now: float) -> None:
        progress = tick.progress
        assigned = _decode_ids(tick.assigned) & self._links.keys()
        lagging = _decode_ids(tick.lagging)
        self._batch = batch = self._batch or _Batch(self._table.next_id, progress, assigned)
        batch.partly_asked |= batch.assigned ^ assigned
        batch.progress, batch.assigned = progress, batch.assigned | assigned
        for task, bitmap in tick.tasks:
            frame, excluded = progress.saved_end_frame + task.frame_offset, _decode_ids(bitmap)
            lead_s = self._band.get_start_time(frame + 1) - progress.clock_time_ms / 1000
            deadline = now + max(lead_s, 0) + tick.deadline_s
            self._table.open_task(task, frame, assigned - excluded, lagging, deadline)
            batch.partly_asked |= excluded

    def _forward_tasks(self, batch: _Batch, now: float) -> None:
        """Send each assigned receiver one request. One with no task still learns the progress."""
        progress, first_id = batch.progress, batch.first_task_id
        assigned = batch.assigned & self._links.keys()
        entries = map(self._table.tasks.get, range(first_id, self._table.next_id))
        tasks = [entry.forward(progress.saved_end_frame) for entry in entries if entry]
        partly_asked = assigned if len(tasks) > MAX_TASK_COUNT else batch.partly_asked
        self._sequence += 1
        request, sent = Request(self._sequence, progress, tasks), (self._sequence, now)
        end_id = self._table.next_id
        for receiver_id in assigned:
            link = self._links[receiver_id]
            if len(unanswered := link.window.unanswered) >= CREDIT_COUNT:
                continue
            unanswered.append(sent)
            if link.next_task_id == first_id and receiver_id not in partly_asked:
                link.next_task_id = end_id
                self.outbox.append((link.node, request))
            else:
                self._send_own_request(link, progress)

    def _send_own_request(self, link: _ReceiverLink, progress: Progress) -> None:
        """Send the open tasks that `link` has not had, oldest first."""
        entries = [
            entry
            for entry in self._table.tasks.values()
            if entry.id >= link.next_task_id and link.node.number in entry.pending_receivers
        ]
        is_truncated = len(entries) > MAX_TASK_COUNT
        link.next_task_id = entries[MAX_TASK_COUNT].id if is_truncated else self._table.next_id
        tasks = [entry.forward(progress.saved_end_frame) for entry in entries[:MAX_TASK_COUNT]]
        self.send(link.node, Request(self._sequence, progress, tasks))

    def _record_change(self, receiver_id: int, health: Health | None) -> None:
        for unreported in self._unreported.values():
            unreported.changes[receiver_id] = health

    def _report_membership(self, coordinator: NodeId, sent_at: float | None, now: float) -> None:
        news, self._unreported[coordinator] = self._unreported[coordinator], _Unreported()
        stalled = sum(
            1 << receiver_id
            for receiver_id, link in self._links.items()
            if link.window.is_stalled(self._latency_budget_s, now)
        )
        membership = Membership(
            news.changes, dict(self.counters), news.round_trips_ms, encode_bitmap(stalled), sent_at
        )
        self.send(coordinator, membership)
