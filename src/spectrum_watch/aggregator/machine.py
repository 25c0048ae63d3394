"""An aggregator's state machine: joins the solvers' tasks into requests. No durable state."""

import math
from collections import deque
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from spectrum_watch.aggregator.credits import CreditTable
from spectrum_watch.aggregator.levels import LevelMerger
from spectrum_watch.aggregator.membership import MembershipLog
from spectrum_watch.aggregator.pacing import Pacing
from spectrum_watch.aggregator.tasks import TaskTable
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol.bitmap_arrays import unpack_ids
from spectrum_watch.protocol.bitmaps import decode_bitmap, iterate_bits
from spectrum_watch.protocol.clock_median import ClockMedian
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    ACKNOWLEDGEMENT_BUDGET_FRACTION,
    DELAY_FIELDS,
    Answer,
    Assignment,
    ClockProbe,
    ClockReading,
    ClockReply,
    Health,
    Membership,
    OpenFrames,
    Orders,
    Poll,
    Progress,
    Request,
    Sums,
)
from spectrum_watch.protocol.levels import LevelAnswer, LevelQuery
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.replication import NO_EPOCH
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import describe_answer

IDLE_REQUEST_PERIOD_S = 0.25
"""A link without tasks gets a request this often, which carries the progress and measures it."""
CLOCK_SAMPLE_COUNT = 8
_ROUNDING_TICKS = 0.01
_MAX_DELAY_MS = 2**16 - 1


class Aggregator(StateMachine):
    """Sets of receivers are bitmaps.

    A driver may deliver answers in batches, with `handle_answers`, and may pass `multicast`, which
    then takes each request with its recipients in place of `outbox`.
    """

    def __init__(
        self,
        configuration: Configuration,
        read_wall_clock: Callable[[], float] | None = None,
        multicast: Callable[[int, Message], None] | None = None,
    ) -> None:
        super().__init__()
        self._multicast = multicast or self._send_to_receivers
        self._clocks = ClockMedian(read_wall_clock)
        band, timing = configuration.band, configuration.timing
        self._tick_period_s = timing.tick_period_ms / 1000
        self._ingest_delay_s = timing.ingest_delay_ms / 1000
        self._acknowledgement_s = ACKNOWLEDGEMENT_BUDGET_FRACTION * timing.latency_budget_ms / 1000
        self._table = TaskTable(Shape(band.projection_count, band.channel_count), self.counters)
        self._levels = LevelMerger(self.send)
        self._credits = CreditTable()
        self._pacing = Pacing(self._tick_period_s, len(configuration.receivers))
        self._healths: dict[int, Health] = {}
        self._linked = 0
        """The keys of `_healths`."""
        self._logs: dict[NodeId, MembershipLog] = {}
        self._poll_times: dict[NodeId, float] = {}
        """Of each coordinator's latest unanswered poll. One answer covers all of a step's."""
        self._leader: NodeId | None = None
        self._epoch = NO_EPOCH
        self._assignment: Assignment | None = None
        """Without one, no request is sent."""
        self._clock_offsets_s: deque[float] = deque(maxlen=CLOCK_SAMPLE_COUNT)
        """The cluster's time minus `now`. Transit makes each too low."""
        self._open_frames: OpenFrames | None = None
        self._assigned = self._suspects = 0
        self._due = 0
        """The receivers that get a request in the next tick, whatever their period."""
        self._prompt = 0
        """The receivers that get a request in this step."""
        self._was_urgent_sent = self._has_lost_link = False
        self._sequence = self._tick = 0
        self._idle_request_time = 0.0
        self._latest_orders: dict[NodeId, Orders] = {}
        self._acknowledgement_times: dict[NodeId, float] = {}

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.COORDINATOR:
            self._logs[peer] = MembershipLog(self._healths, self._linked)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.SOLVER:
            self._table.close_attempts(peer)
            self._acknowledgement_times.pop(peer, None)
            self._latest_orders.pop(peer, None)
        elif peer.role is Role.COORDINATOR:
            del self._logs[peer]
            self._poll_times.pop(peer, None)
            if peer == self._leader:  # Holders restored from a backup may issue lower epochs.
                self._leader = self._assignment = self._open_frames = None
                self._table.return_receivers(-1)
        elif self._healths.pop(peer.number, None):
            self._linked &= ~(1 << peer.number)
            self._assigned &= self._linked
            self._table.return_receivers(1 << peer.number)
            self._clocks.remove_peer(peer)
            self._has_lost_link = True
            for log in self._logs.values():
                log.add_change(peer.number, None, has_new_matrix=False)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Answer:
            if not self.has_health(peer.number):
                raise ProtocolError(f"{peer} sent an answer before its health")
            self.handle_answers(np.array([peer.number], np.int64), [message], now)
        elif type(message) is Orders:
            self._accept_orders(peer, message, now)
        elif type(message) is Poll:
            self._logs[peer].confirm_messages(message.membership_count)
            self._accept_assignment(peer, message.assignment, now)
            self._poll_times[peer] = message.sent_at
        elif type(message) is OpenFrames:
            self._open_frames = message
            self._multicast(self._assigned, message)
        elif type(message) is ClockProbe:
            if self._leader:
                self.send(self._leader, replace(message, receiver_id=peer.number))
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

    def advance(self, now: float) -> float:
        for coordinator in self._logs:  # A lost link is reported at once, so that no frame waits.
            if self._has_lost_link or coordinator in self._poll_times:
                self._report_membership(coordinator, self._poll_times.pop(coordinator, None), now)
        self._has_lost_link = False
        tick_time = self._run_tick(self._assignment, now) if self._assignment else math.inf
        messages = self._table.take_sums(now)
        for solver, time in list(self._acknowledgement_times.items()):
            if solver in messages or now >= time:
                del self._acknowledgement_times[solver]
                messages.setdefault(solver, Sums([], [], []))
        for solver, sums in messages.items():
            orders = self._latest_orders[solver]
            sums = replace(sums, generation=orders.generation, orders_sent_at=orders.sent_at)
            self.send(solver, sums)
        times = self._table.report_time, *self._acknowledgement_times.values()
        return min(tick_time, self._levels.advance(now), *times)

    def get_peer_round_trip_s(self) -> float:
        samples_s = np.sort(self._credits.get_samples_s(unpack_ids(self._assigned)))
        return samples_s.item((len(samples_s) - 1) // 2) if len(samples_s) else 0.0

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
        has_new_matrix = previous is None or previous.fingerprint != health.fingerprint
        for log in self._logs.values():
            log.add_change(peer.number, health, has_new_matrix=has_new_matrix)
        if has_new_matrix and previous:
            self._table.return_receivers(1 << peer.number)

    def _accept_assignment(self, sender: NodeId, assignment: Assignment | None, now: float) -> None:
        if assignment is None:
            self._assignment = None if sender == self._leader else self._assignment
            return
        if self._leader and assignment.epoch < self._epoch:
            self.counters["stale_assignments"] += 1
            return
        if assignment.epoch != self._epoch:
            self._table.return_receivers(-1)
            self._clock_offsets_s.clear()
        self._leader, self._epoch, self._assignment = sender, assignment.epoch, assignment
        self._clock_offsets_s.append(assignment.clock_time - now)
        assigned = decode_bitmap(assignment.assigned) & self._linked
        if added := assigned & ~self._assigned:
            self._due |= added
            if self._open_frames:
                self._multicast(added, self._open_frames)
        self._assigned, self._suspects = assigned, decode_bitmap(assignment.suspects)

    def _accept_orders(self, solver: NodeId, message: Orders, now: float) -> None:
        for order in message.orders:
            if bool(order.query and describe_answer(order.query)) != (order.frame_count == 1):
                raise ProtocolError(f"task {order.task_id} needs one frame and a query, or neither")
        self._acknowledgement_times.setdefault(solver, now + self._acknowledgement_s)
        if self._latest_orders.get(solver, message).generation != message.generation:
            self._table.close_attempts(solver)
        self._latest_orders[solver] = message
        if message.withdrawn:
            self._table.return_receivers(decode_bitmap(message.withdrawn), solver)
        usable = 0
        if self._leader and message.epoch == self._epoch:
            usable = self._linked & ~self._logs[self._leader].unconfirmed
        for order in message.orders:
            receivers = decode_bitmap(order.receivers)
            self._table.open_task(solver, order, receivers, usable, self._suspects, now)
            self._due |= receivers & ~self._assigned
            if order.is_hurried and order.task_id != order.first_task_id:
                self._prompt |= self._pacing.urgent
            self._prompt |= self._pacing.critical * order.is_urgent
        for first_task_id in message.closed:
            self._table.close_attempt(solver, first_task_id)

    def _run_tick(self, assignment: Assignment, now: float) -> float:
        """Requests arrive at least `ingest_delay_ms` after a frame's end. Return the next tick."""
        clock_time, pacing = now + max(self._clock_offsets_s), self._pacing
        ticks = (
            clock_time + pacing.get_lead_s(assignment.phase) - self._ingest_delay_s
        ) / self._tick_period_s
        tick, due = int(ticks + _ROUNDING_TICKS), 0
        if tick > self._tick or tick < self._tick - 1:  # A new lead can repeat one.
            if self._table.tasks:
                skipping = pacing.get_skipping(self._tick, tick)
                due = self._assigned & ~skipping & ~(pacing.urgent * self._was_urgent_sent)
            if now >= self._idle_request_time:
                self._idle_request_time = now + IDLE_REQUEST_PERIOD_S
                due |= decode_bitmap(assignment.probed) | self._assigned * (not self._table.tasks)
            due, self._due = due | self._due, 0
            self._tick, self._was_urgent_sent = tick, False
        if self._prompt:
            due, self._prompt, self._was_urgent_sent = due | self._prompt, 0, True
        self._send_requests(due & self._linked, assignment, clock_time, now)
        return now + (tick + 1 - ticks) * self._tick_period_s

    def _send_requests(
        self, due: int, assignment: Assignment, clock_time: float, now: float
    ) -> None:
        """A request without a task still carries the progress, and wakes a receiver's held ones."""
        while due:
            saved_end_frame = assignment.saved_end_frame
            unclosed_count = max(saved_end_frame - assignment.closed_end_frame, 0)
            progress = Progress(round(1000 * clock_time), saved_end_frame, unclosed_count)
            self._sequence += 1
            recipients = self._credits.take_credits(due, self._sequence, now)
            self._due |= due & ~recipients
            groups, due = self._table.take_unsent_tasks(recipients, saved_end_frame)
            # The slowest links go first. They skip the fewest ticks, so they have the fewest tasks.
            for receivers, entries in sorted(groups.items(), key=lambda group: len(group[1])):
                tasks = [entry.forward(saved_end_frame) for entry in entries]
                self._multicast(receivers, Request(self._sequence, progress, tasks))

    def _send_to_receivers(self, receivers: int, message: Message) -> None:
        self.outbox += [(NodeId(Role.RECEIVER, key), message) for key in iterate_bits(receivers)]

    def _report_membership(self, coordinator: NodeId, sent_at: float | None, now: float) -> None:
        delays, path_delay_s, wait_s = b"", 0.0, 0.0
        if coordinator == self._leader and self._assignment and sent_at is not None:
            delays, path_delay_s, wait_s = self._measure_links(self._assignment, now)
        membership = Membership(
            self._logs[coordinator].take_changes(),
            dict(self.counters),
            sent_at,
            delays,
            self._pacing.is_congested,
            min(self.peer_refusals.values(), default=None),
            path_delay_s,
            self._clocks.compute_reading(now),
            wait_s,
        )
        self.send(coordinator, membership)

    def _measure_links(self, assignment: Assignment, now: float) -> tuple[bytes, float, float]:
        """Update the pacing, and return a `Membership`'s delays, path delay and pacing wait."""
        credits, ids = self._credits, unpack_ids(self._assigned)
        awaited_s = credits.get_path_delays_s(unpack_ids(self._assigned & ~self._suspects))
        awaited_s = np.sort(awaited_s[awaited_s < math.inf])
        self._pacing.add_queueing_sample(credits.compute_queueing_s() * bool(self._assigned), now)
        waits_s = self._pacing.assign_periods(ids, credits.get_path_delays_s(ids), awaited_s)
        self._table.slow_receivers = self._pacing.slow
        probed = decode_bitmap(assignment.probed) & self._linked & ~self._assigned
        ids = np.concatenate((ids, unpack_ids(probed)))
        samples_s, ages_s = credits.measure_delays_s(ids, now)
        delays_s = np.stack((samples_s, np.maximum(samples_s, ages_s)))
        delays_s[:, : len(waits_s)] += waits_s
        delays = np.empty(len(ids), DELAY_FIELDS)
        delays["id"] = ids
        delays["sample_ms"], delays["delay_ms"] = np.minimum(1000 * delays_s, _MAX_DELAY_MS)
        path_delay_s = awaited_s.item(len(awaited_s) // 2) if len(awaited_s) else 0.0
        wait_s = np.sort(waits_s).item(len(waits_s) // 2) if len(waits_s) else 0.0
        return delays.tobytes(), path_delay_s, wait_s
