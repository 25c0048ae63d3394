"""An aggregator's state machine: forwards tasks within each link's credits. No durable state."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from spectrum_watch.aggregation.clocks import ClockMedian
from spectrum_watch.aggregation.credits import CreditTable
from spectrum_watch.aggregation.deadline import is_bulk_frame
from spectrum_watch.aggregation.pacing import LinkPacing
from spectrum_watch.aggregator.levels import LevelMerger
from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap, iterate_bits
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    Answer,
    ClockProbe,
    ClockReading,
    ClockReply,
    Health,
    Membership,
    OpenFrames,
    Poll,
    Progress,
    Request,
    Tick,
)
from spectrum_watch.protocol.levels import LevelAnswer, LevelQuery
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.replication import NO_EPOCH
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.query import decode_query
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.replication.contention import ContentionMonitor

REPORT_PHASE = 0.75
"""Overdue answers are reported once per tick, this far into it: just in time for the next."""


@dataclass(slots=True)
class _Unreported:
    """What one coordinator has not been told."""

    changes: dict[int, Health | None] = field(default_factory=dict)
    round_trips_ms: dict[int, int] = field(default_factory=dict)


@lru_cache(maxsize=32)
def _list_ids(receivers: int) -> Integers:
    """The caller must not modify the result."""
    return np.fromiter(iterate_bits(receivers), np.int64)


class Aggregator(StateMachine):
    """Sets of receivers are bitmaps.

    A driver may deliver answers in batches, with `handle_answers`, and may pass `multicast`, which
    then takes each request with its recipients in place of `outbox`.
    """

    def __init__(
        self,
        configuration: Configuration,
        read_wall_clock: Callable[[], float] | None = None,
        read_runnable_time: Callable[[float], float] = lambda _: 0.0,
        read_cpu_time: Callable[[], float] = lambda: 0.0,
        multicast: Callable[[int, Message], None] | None = None,
    ) -> None:
        super().__init__()
        self._multicast = multicast or self._send_to_receivers
        self._read_runnable_time, self._read_cpu_time = read_runnable_time, read_cpu_time
        self._contention = ContentionMonitor()
        self._clocks = ClockMedian(read_wall_clock)
        self._band = band = configuration.band
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._latency_budget_s = configuration.timing.latency_budget_ms / 1000
        self._table = TaskTable(Shape(band.projection_count, band.channel_count), self.counters)
        self._levels = LevelMerger(self.send)
        self._credits = CreditTable()
        self._healths: dict[int, Health] = {}
        self._linked = 0
        """The keys of `_healths`."""
        self._unreported: dict[NodeId, _Unreported] = {}
        self._coordinator: NodeId | None = None
        self._epoch = NO_EPOCH
        self._sequence = self._forwarded_tick = 0
        self._pacing = LinkPacing(self._tick_period_s)
        self._request_period, self._deadline_s = 1, 0.0
        """Those of the last tick."""
        self._has_new_round_trips = False
        self._progress: Progress | None = None
        """That of the last tick, until it is forwarded. The ticks of one step share a request."""
        self._assigned = 0
        """A subset of `_linked`."""
        self._due = 0
        """The receivers that are due a request, whatever their period."""
        self._report_time = math.inf
        self._open_frames: OpenFrames | None = None

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            self._unreported[peer] = _Unreported(dict(self._healths))

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            del self._unreported[peer]
            if peer == self._coordinator:  # Holders restored from a backup may issue lower epochs.
                self._coordinator, self._epoch, self._open_frames = None, NO_EPOCH, None
                self._table.close_all_tasks()
        elif peer.role is Role.RECEIVER and peer.number in self._healths:
            del self._healths[peer.number]
            self._linked &= ~(1 << peer.number)
            self._assigned &= self._linked
            self._table.remove_receiver(peer.number)
            self._clocks.remove_peer(peer)
            self._record_change(peer.number, None)
            for coordinator in self._unreported:  # At once, so that no frame waits for it.
                self._report_membership(coordinator, None, now)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            if not self.has_health(peer.number):
                raise ProtocolError(f"{peer} sent an answer before its health")
            self.handle_answers(np.array([peer.number], np.int64), [message], now)
        elif type(message) is Tick:
            self._accept_tick(peer, message, now)
        elif type(message) is Poll:
            if peer == self._coordinator:
                times_s = self._read_runnable_time(now), self._read_cpu_time()
                self._contention.add_sample(*times_s, now, is_leader=False)
                self._record_round_trips(self._credits.take_updated_ids(_list_ids(self._assigned)))
                self._update_pacing()
            self._report_membership(peer, message.sent_at, now)
        elif type(message) is OpenFrames:
            self._open_frames = message
            self._multicast(self._assigned, message)
        elif type(message) is ClockProbe:
            if self._coordinator:
                self.send(self._coordinator, replace(message, receiver_id=peer.number))
        elif type(message) is ClockReply:
            self._multicast(self._linked & 1 << message.probe.receiver_id, message)
        elif type(message) is LevelAnswer:
            self._levels.handle_answer(peer.number, message)
        elif type(message) is LevelQuery:
            self._levels.handle_query(peer, message, now)
        elif type(message) is Health:
            self._handle_health(peer, message, now)

    def has_health(self, receiver_id: int) -> bool:
        return receiver_id in self._healths

    def handle_answers(self, ids: Integers, answers: list[Answer], now: float) -> None:
        """Handle the answers of the receivers `ids`, in order. Each must satisfy `has_health`."""
        sequences = np.array([answer.sequence for answer in answers], np.int64)
        self._credits.return_credits(ids, sequences, now)
        self._table.add_answers(zip(ids.tolist(), answers, strict=True))

    def _handle_health(self, peer: NodeId, health: Health, now: float) -> None:
        if health.unix_time is not None:
            self._clocks.add_reading(peer, ClockReading(health.unix_time), now)
        version, instance = self.peer_versions.get(peer, ""), self.peer_instances.get(peer, 0)
        health = replace(health, package_version=version, instance=instance, unix_time=None)
        if (previous := self._healths.get(peer.number)) is None:
            self._linked |= 1 << peer.number
            self._credits.add_link(peer.number)
        elif previous == health:
            return
        self._healths[peer.number] = health
        self._record_change(peer.number, health)
        if self._coordinator and previous and previous.fingerprint != health.fingerprint:
            self._report_membership(self._coordinator, None, now)  # Before any sum that uses it.

    def advance(self, now: float) -> float:
        if progress := self._progress:
            self._progress = None
            self._forward_tasks(progress, now)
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
        self._progress = progress = tick.progress
        self._deadline_s = tick.deadline_s
        if tick.request_period != self._request_period:
            self._request_period = tick.request_period
            self._record_round_trips(self._credits.find_measured_ids(_list_ids(self._assigned)))
        assigned, lagging = decode_bitmap(tick.assigned) & self._linked, decode_bitmap(tick.lagging)
        if changed := self._assigned ^ assigned:
            self._due |= changed
            if self._open_frames:
                self._multicast(changed & assigned, self._open_frames)
            self._credits.discard_samples(_list_ids(changed & assigned))
            self._assigned, self._has_new_round_trips = assigned, True
            self._update_pacing()
        for task, excluded in tick.tasks:
            frame = progress.saved_end_frame + task.frame_offset
            lead_s = self._band.get_start_time(frame + 1) - progress.clock_time_ms / 1000
            deadline = now + max(lead_s, 0) + tick.deadline_s
            is_bulk = is_bulk_frame(-lead_s, self._latency_budget_s) or task.frame_offset < 0
            slow = None if is_bulk else self._pacing.slow
            receivers = assigned & ~decode_bitmap(excluded)
            self._table.open_task(task, frame, receivers, lagging, slow, deadline)

    def _forward_tasks(self, progress: Progress, now: float) -> None:
        """Send a request on each link that is due. One with no task still carries the progress."""
        self._sequence += 1
        tick = int(progress.clock_time_ms / (1000 * self._tick_period_s))
        skipping = self._pacing.get_skipping(self._request_period, self._forwarded_tick, tick)
        self._forwarded_tick = tick
        due = self._due & self._linked | self._assigned & ~skipping
        if self._linked and not self._assigned:  # Measure the links, to regain their receivers.
            due |= 1 << list(self._healths)[self._sequence % len(self._healths)]
        recipients = self._credits.take_credits(due, self._sequence, now)
        groups, overflowing = self._table.take_unsent_tasks(recipients)
        self._due = due & ~recipients | overflowing
        # The slowest links go first. They skip the fewest ticks, so they have the fewest tasks.
        for receivers, entries in sorted(groups.items(), key=lambda group: len(group[1])):
            tasks = [entry.forward(progress.saved_end_frame) for entry in entries]
            self._multicast(receivers, Request(self._sequence, progress, tasks))

    def _send_to_receivers(self, receivers: int, message: Message) -> None:
        self.outbox += [(NodeId(Role.RECEIVER, key), message) for key in iterate_bits(receivers)]

    def _record_round_trips(self, ids: Integers) -> None:
        """Coordinators get the time from a tick to its answer, which includes skipped ticks."""
        for receiver_id, round_trip_s in self._credits.get_round_trips_s(ids).items():
            self._has_new_round_trips = True
            period = self._pacing.get_period(receiver_id, self._request_period)
            delay_ms = round(1000 * (round_trip_s + (period - 1) * self._tick_period_s))
            for unreported in self._unreported.values():
                unreported.round_trips_ms[receiver_id] = delay_ms

    def _update_pacing(self) -> None:
        if self._has_new_round_trips:
            self._has_new_round_trips = False
            round_trips_s = self._credits.get_round_trips_s(_list_ids(self._assigned))
            self._pacing.set_round_trips(round_trips_s, self._deadline_s)

    def _record_change(self, receiver_id: int, health: Health | None) -> None:
        for unreported in self._unreported.values():
            unreported.changes[receiver_id] = health

    def _report_membership(self, coordinator: NodeId, sent_at: float | None, now: float) -> None:
        news, self._unreported[coordinator] = self._unreported[coordinator], _Unreported()
        stalled, queueing_s, path_delay_s = 0, None, 0.0
        if coordinator == self._coordinator:
            limit_time = now - self._latency_budget_s
            for receiver_id in self._credits.find_stalled_ids(_list_ids(self._linked), limit_time):
                stalled |= 1 << receiver_id
            queueing_s = self._credits.compute_queueing_s() if self._assigned else None
            measured_ids = _list_ids(self._assigned or self._linked)
            path_delay_s = self._credits.compute_path_delay_s(measured_ids)
        membership = Membership(
            news.changes,
            dict(self.counters),
            news.round_trips_ms,
            encode_bitmap(stalled),
            sent_at,
            queueing_s,
            min(self.peer_refusals.values() or self.node_list_problems, default=None),
            path_delay_s,
            self._clocks.compute_reading(now),
            self._contention.timeout_factor,
        )
        self.send(coordinator, membership)
