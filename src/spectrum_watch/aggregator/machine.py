"""An aggregator's state machine: forwards tasks within each link's credits. No durable state."""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from statistics import median_low

from msgspec.structs import replace

from spectrum_watch.aggregation.clocks import ClockMedian
from spectrum_watch.aggregation.credits import CREDIT_COUNT, CreditWindow
from spectrum_watch.aggregation.deadline import is_bulk_frame
from spectrum_watch.aggregation.pacing import LinkPacing
from spectrum_watch.aggregator.levels import LevelMerger
from spectrum_watch.aggregator.tasks import OpenTask, TaskTable
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap, iterate_bits
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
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
from spectrum_watch.recovery.query import decode_query
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.replication.contention import ContentionMonitor

REPORT_PHASE = 0.75
"""Overdue answers are reported once per tick, this far into it: just in time for the next."""
QUEUEING_SAMPLE_COUNT = 256


@dataclass(slots=True, eq=False)
class _ReceiverLink:
    node: NodeId
    health: Health
    next_task_id: int
    """The tasks from this one on have not been sent."""
    window: CreditWindow = field(default_factory=CreditWindow)


@dataclass(slots=True)
class _Unreported:
    """What one coordinator has not been told."""

    changes: dict[int, Health | None] = field(default_factory=dict)
    round_trips_ms: dict[int, int] = field(default_factory=dict)


@lru_cache(maxsize=32)
def _decode_ids(bitmap: bytes) -> set[int]:
    """The caller must not modify the result."""
    return set(iterate_bits(decode_bitmap(bitmap)))


class Aggregator(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        read_wall_clock: Callable[[], float] | None = None,
        read_runnable_time: Callable[[float], float] = lambda _: 0.0,
        read_cpu_time: Callable[[], float] = lambda: 0.0,
    ) -> None:
        super().__init__()
        self._read_runnable_time, self._read_cpu_time = read_runnable_time, read_cpu_time
        self._contention = ContentionMonitor()
        self._clocks = ClockMedian(read_wall_clock)
        self._band = band = configuration.band
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._latency_budget_s = configuration.timing.latency_budget_ms / 1000
        self._table = TaskTable(Shape(band.projection_count, band.channel_count), self.counters)
        self._levels = LevelMerger(self.send)
        self._links: dict[int, _ReceiverLink] = {}
        self._unreported: dict[NodeId, _Unreported] = {}
        self._coordinator: NodeId | None = None
        self._epoch = NO_EPOCH
        self._sequence = self._forwarded_tick = 0
        self._pacing = LinkPacing(self._tick_period_s)
        self._request_period = 1
        self._queueing_samples_s: deque[float] = deque(maxlen=QUEUEING_SAMPLE_COUNT)
        self._has_new_round_trips = False
        self._progress: Progress | None = None
        """That of the last tick, until it is forwarded. The ticks of one step share a request."""
        self._assigned: set[int] = set()
        self._unsent: set[int] = set()
        """The receivers that are due a request, whatever their period."""
        self._partly_asked: set[int] = set()
        """The receivers for which some task that they have not been sent is not meant."""
        self._report_time = math.inf
        self._open_frames: OpenFrames | None = None

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            self._unreported[peer] = _Unreported(
                {receiver_id: link.health for receiver_id, link in self._links.items()}
            )

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            del self._unreported[peer]
            if peer == self._coordinator:  # Holders restored from a backup may issue lower epochs.
                self._coordinator, self._epoch, self._open_frames = None, NO_EPOCH, None
                self._table.close_all_tasks()
        elif self._links.pop(peer.number, None):
            self._table.remove_receiver(peer.number)
            self._clocks.remove_peer(peer)
            self._record_change(peer.number, None)
            for coordinator in self._unreported:  # At once, so that no frame waits for it.
                self._report_membership(coordinator, None, now)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            if (link := self._links.get(peer.number)) is None:
                raise ProtocolError(f"{peer} sent an answer before its health")
            if (queueing_s := link.window.return_credits(message.sequence, now)) is not None:
                self._queueing_samples_s.append(queueing_s)
            if link.window.is_updated and peer.number in self._assigned:
                self._record_round_trip(link)
            self._table.add_answer(peer.number, message)
        elif type(message) is Tick:
            self._accept_tick(peer, message, now)
        elif type(message) is Poll:
            if peer == self._coordinator:
                times_s = self._read_runnable_time(now), self._read_cpu_time()
                self._contention.add_sample(*times_s, now, is_leader=False)
            self._report_membership(peer, message.sent_at, now)
            self._update_pacing()
        elif type(message) is OpenFrames:
            self._open_frames = message
            self._send_open_frames(self._assigned & self._links.keys())
        elif type(message) is ClockProbe:
            if self._coordinator:
                self.send(self._coordinator, replace(message, receiver_id=peer.number))
        elif type(message) is ClockReply:
            if link := self._links.get(message.probe.receiver_id):
                self.send(link.node, message)
        elif type(message) is LevelAnswer:
            self._levels.handle_answer(peer.number, message)
        elif type(message) is LevelQuery:
            self._levels.handle_query(peer, message, now)
        elif type(message) is Health:
            self._handle_health(peer, message, now)

    def _handle_health(self, peer: NodeId, health: Health, now: float) -> None:
        if health.unix_time is not None:
            self._clocks.add_reading(peer, ClockReading(health.unix_time), now)
        version, instance = self.peer_versions.get(peer, ""), self.peer_instances.get(peer, 0)
        health = replace(health, package_version=version, instance=instance, unix_time=None)
        if (link := self._links.get(peer.number)) is None:
            link = self._links[peer.number] = _ReceiverLink(peer, health, self._table.next_id)
        elif link.health == health:
            return
        previous, link.health = link.health.fingerprint, health
        self._record_change(peer.number, health)
        if self._coordinator and previous != health.fingerprint:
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
        if tick.request_period != self._request_period:
            self._request_period = tick.request_period
            for link in self._links.values():
                if link.node.number in self._assigned and link.window.round_trip_s:
                    self._record_round_trip(link)
        assigned = _decode_ids(tick.assigned) & self._links.keys()
        lagging = _decode_ids(tick.lagging)
        if changed := self._assigned ^ assigned:
            self._partly_asked |= changed
            self._unsent |= changed
            self._send_open_frames(changed & assigned)
            for receiver_id in changed & assigned:
                self._links[receiver_id].window.discard_samples()
            self._assigned, self._has_new_round_trips = assigned, True
            self._update_pacing()
        for task, bitmap in tick.tasks:
            frame, excluded = progress.saved_end_frame + task.frame_offset, _decode_ids(bitmap)
            lead_s = self._band.get_start_time(frame + 1) - progress.clock_time_ms / 1000
            deadline = now + max(lead_s, 0) + tick.deadline_s
            is_bulk = is_bulk_frame(-lead_s, self._latency_budget_s) or task.frame_offset < 0
            tardy = None if is_bulk else self._pacing.tardy
            self._table.open_task(task, frame, assigned - excluded, lagging, tardy, deadline)
            self._partly_asked |= excluded & assigned

    def _send_open_frames(self, receivers: set[int]) -> None:
        if self._open_frames:
            self.outbox += [(self._links[key].node, self._open_frames) for key in receivers]

    def _forward_tasks(self, progress: Progress, now: float) -> None:
        """Send a request on each link that is due. One with no task still carries the progress."""
        self._sequence += 1
        sent = self._sequence, now
        tick = int(progress.clock_time_ms / (1000 * self._tick_period_s))
        skipping = self._pacing.get_skipping(self._request_period, self._forwarded_tick, tick)
        self._unsent |= self._assigned - skipping
        if self._links and not self._assigned:  # Measure the links, to regain their receivers.
            probed = list(self._links)[self._sequence % len(self._links)]
            self._unsent.add(probed)
            self._partly_asked.add(probed)
        self._forwarded_tick = tick
        groups: defaultdict[int, list[_ReceiverLink]] = defaultdict(list)
        for receiver_id in self._unsent & self._links.keys():
            link = self._links[receiver_id]
            window = link.window
            if len(window.unanswered) >= CREDIT_COUNT:
                continue
            window.unanswered.append(sent)
            self._unsent.remove(receiver_id)
            if receiver_id in self._partly_asked:
                self._partly_asked.remove(receiver_id)
                entries = self._table.list_tasks(link.next_task_id)
                entries = [entry for entry in entries if receiver_id in entry.pending_receivers]
                self._send_request([link], entries, progress)
            else:
                groups[link.next_task_id].append(link)
        for first_id in sorted(groups, reverse=True):  # The slowest links skip the fewest ticks.
            self._send_request(groups[first_id], self._table.list_tasks(first_id), progress)

    def _send_request(
        self, links: list[_ReceiverLink], entries: list[OpenTask], progress: Progress
    ) -> None:
        next_id = self._table.next_id
        if len(entries) > MAX_TASK_COUNT:
            entries, next_id = entries[:MAX_TASK_COUNT], entries[MAX_TASK_COUNT].id
            receivers = {link.node.number for link in links}
            self._unsent |= receivers
            self._partly_asked |= receivers
        tasks = [entry.forward(progress.saved_end_frame) for entry in entries]
        request = Request(self._sequence, progress, tasks)
        for link in links:
            link.next_task_id = next_id
            self.outbox.append((link.node, request))

    def _record_round_trip(self, link: _ReceiverLink) -> None:
        """Coordinators get the time from a tick to its answer, which includes skipped ticks."""
        link.window.is_updated, self._has_new_round_trips = False, True
        period = self._pacing.get_period(link.node.number, self._request_period)
        round_trip_s = link.window.round_trip_s + (period - 1) * self._tick_period_s
        for unreported in self._unreported.values():
            unreported.round_trips_ms[link.node.number] = round(1000 * round_trip_s)

    def _update_pacing(self) -> None:
        if self._has_new_round_trips:
            self._has_new_round_trips = False
            receivers = self._assigned & self._links.keys()
            round_trips_s = {key: self._links[key].window.round_trip_s for key in receivers}
            self._pacing.set_round_trips(round_trips_s)

    def _record_change(self, receiver_id: int, health: Health | None) -> None:
        for unreported in self._unreported.values():
            unreported.changes[receiver_id] = health

    def _get_path_delay_s(self) -> float:
        receivers = (self._assigned & self._links.keys()) or self._links.keys()
        delays_s = [self._links[key].window.path_delay_s for key in receivers]
        return median_low([delay_s for delay_s in delays_s if delay_s < math.inf] or [0.0])

    def _report_membership(self, coordinator: NodeId, sent_at: float | None, now: float) -> None:
        news, self._unreported[coordinator] = self._unreported[coordinator], _Unreported()
        stalled, is_leader = 0, coordinator == self._coordinator
        limit_time = now - self._latency_budget_s
        for receiver_id, link in self._links.items() if is_leader else ():
            unanswered = link.window.unanswered
            if unanswered and unanswered[0][1] + link.window.round_trip_s < limit_time:
                stalled |= 1 << receiver_id
        samples_s = self._queueing_samples_s
        membership = Membership(
            news.changes,
            dict(self.counters),
            news.round_trips_ms,
            encode_bitmap(stalled),
            sent_at,
            median_low(samples_s) if is_leader and samples_s and self._assigned else None,
            min(self.peer_refusals.values() or self.node_list_problems, default=None),
            self._get_path_delay_s() if is_leader else 0.0,
            self._clocks.compute_reading(now),
            self._contention.timeout_factor,
        )
        self.send(coordinator, membership)
