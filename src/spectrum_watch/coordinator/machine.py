"""A coordinator's state machine. It has no durable state.

Every coordinator tracks the fleet and takes part in elections. The elected one runs a `Scheduler`
from the end of the log that it adopted, and appends the finished maps through its `Proposer`.
"""

import math
from collections.abc import Callable
from random import Random

from spectrum_watch.aggregation.clocks import ClockMedian
from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.levels import LevelCollector
from spectrum_watch.coordinator.outage_policy import OutageTimer
from spectrum_watch.coordinator.roster_reader import RosterReader
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.scheduler import Scheduler
from spectrum_watch.coordinator.tracing import Tracer
from spectrum_watch.protocol.bitmaps import convert_to_ranges, encode_bitmap
from spectrum_watch.protocol.control import Change, CoordinatorStatus
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import (
    MAX_TASK_COUNT,
    ClockProbe,
    ClockReply,
    Membership,
    Poll,
    Progress,
    Sums,
    Task,
    Tick,
)
from spectrum_watch.protocol.levels import LevelSummary
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.replication import Epoch, PreVote
from spectrum_watch.protocol.traces import TraceQuery
from spectrum_watch.replication.proposer import Proposer

POLLS_PER_TIMEOUT = 6
STATUS_PERIOD_S = 0.25
OVERFLOW_PERIOD_S = 0.02
"""The tasks that do not fit in a `Tick` follow at this interval, unless the next tick is sooner."""


class Coordinator(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        node: NodeId,
        random: Random,
        read_runnable_time: Callable[[float], float] = lambda _: 0.0,
        read_cpu_time: Callable[[], float] = lambda: 0.0,
        read_wall_clock: Callable[[], float] | None = None,
        read_monotonic_clock: Callable[[], float] | None = None,
    ) -> None:
        super().__init__()
        self._configuration = configuration
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._poll_period_s = configuration.timing.election_timeout_ms / 1000 / POLLS_PER_TIMEOUT
        self._proposer = Proposer(configuration, node, random, read_runnable_time, read_cpu_time)
        self._proposer.outbox, self._proposer.counters = self.outbox, self.counters
        self._routing = Routing(configuration)
        self._levels = LevelCollector(
            configuration.band, self.send, lambda: self._routing.assignments
        )
        self._health = FleetHealth(configuration)
        self._clocks = ClockMedian(read_wall_clock)
        self._tracer = Tracer(configuration.band, read_monotonic_clock)
        self._outage_timer = OutageTimer(configuration, self._get_min_time)
        self._changes = ChangeSchedule(configuration, None)
        first_frame = configuration.first_frame
        self._saved_roster = RosterReader(self._changes.get_roster(first_frame), first_frame)
        self._epoch: Epoch | None = None
        self._scheduler: Scheduler | None = None
        self._tick_time = self._poll_time = self._status_time = self._idle_tick_time = 0.0
        self._overflow_time = math.inf
        self._gateways: list[NodeId] = []
        self._aggregator_refusals: dict[NodeId, str | None] = {}

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self._proposer.handle_connect(peer, now)
        elif peer.role is Role.AGGREGATOR:
            self._routing.add_aggregator(peer)
        elif peer.role is Role.GATEWAY:
            self._gateways.append(peer)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self._proposer.handle_disconnect(peer, now)
            self._saved_roster.handle_disconnect(peer)
        elif peer.role is Role.AGGREGATOR:
            self._routing.remove_aggregator(peer, now)
            self._health.remove_aggregator(peer)
            self._clocks.remove_peer(peer)
            self._proposer.round_trips.remove_peer(peer)
        elif peer.role is Role.GATEWAY:
            self._gateways.remove(peer)
            self._tracer.remove_gateway(peer)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Sums:
            self._routing.note_answer(peer)
            if self._scheduler and message.epoch == self._epoch:
                self._scheduler.solver.add_sums(message, now)
        elif type(message) is Membership:
            self._routing.apply_membership(peer, message, now)
            self._health.apply_membership(peer, message)
            self._aggregator_refusals[peer] = message.refusal
            self._clocks.add_reading(peer, message.clock, now)
            if message.poll_sent_at is not None:
                self._proposer.round_trips.add_sample(peer, message.poll_sent_at, now)
        elif type(message) is ClockProbe:
            if (cluster_time := self._proposer.get_cluster_time(now)) is not None:
                self.send(peer, ClockReply(message, round(1000 * cluster_time)))
        elif type(message) is LevelSummary:
            self._levels.handle_summary(peer, message)
        elif type(message) is Segment:
            self._saved_roster.handle_segment(peer, message, now)
            if self._scheduler:
                self._scheduler.backfill.handle_segment(peer, message, now)
                self._scheduler.quiet_levels.handle_segment(peer, message, now)
        elif type(message) is TraceQuery:
            self._tracer.add_query(peer, message, now)
        elif type(message) is Change:
            self._accept_change(peer, message, now)
        else:
            self._proposer.handle_message(peer, message, now)
            if (
                type(message) is PreVote
                and not self._scheduler
                and (read := self._saved_roster.create_read(peer, message.saved_end_frame, now))
            ):
                self.send(peer, read)

    def advance(self, now: float) -> float:
        self._follow_election(now)
        self._follow_fleet(now)
        deadline = self._run_scheduler(self._scheduler, now) if self._scheduler else math.inf
        deadline = min(deadline, self._proposer.advance(now), self._poll_time)
        self.outbox += self._changes.confirm_changes(self._proposer.saved_end_frame)
        self._follow_election(now)
        self._tracer.complete_traces(self._proposer.saved_end_frame, now)
        if now >= self._status_time:
            self._status_time = now + STATUS_PERIOD_S
            self._report_status(now)
        return min(deadline, self._tick_time, self._overflow_time) if self._scheduler else deadline

    def _get_min_time(self, now: float) -> float | None:
        """Return a time that both the holders' clocks and half of the other nodes' have reached."""
        time, reading = self._proposer.get_min_cluster_time(now), self._clocks.compute_reading(now)
        return time if time is None or reading is None else min(time, reading.unix_time)

    def _follow_fleet(self, now: float) -> None:
        routing, health, roster = self._routing, self._health, self._saved_roster.roster
        if self._scheduler:
            roster = self._changes.get_roster(self._scheduler.next_frame)
        if now >= self._poll_time:
            self._poll_time, poll = now + self._poll_period_s, Poll(now)
            aggregators = routing.start_poll(roster.enabled, self._proposer.contention_delay_s, now)
            self.outbox += [(aggregator, poll) for aggregator in aggregators]
        lost_routes = routing.update_assignments(now)
        if self._scheduler:
            for aggregator, receivers in lost_routes.items():
                self._scheduler.solver.forget_routes(aggregator, receivers)
        health.follow_assignments(routing.assignments)
        health.update_state(routing.connected, roster, now)
        usable = routing.stably_connected & health.sending_valid & ~health.duplicates
        self._proposer.eligible = roster.has_quorum(usable)
        self._proposer.has_aggregator = bool(routing.assignments)

    def _follow_election(self, now: float) -> None:
        if self._proposer.epoch == self._epoch:
            return
        self._epoch, self._scheduler = self._proposer.epoch, None
        self._levels.reset_state()
        self._tracer.start_term(now)
        record = self._proposer.last_record
        self._changes = ChangeSchedule(self._configuration, record, self._epoch)
        self._tick_time, self._overflow_time = now, math.inf
        if self._epoch is not None:
            backfill = Backfill(
                self._proposer.adopted_record,
                self._configuration.first_frame,
                self._configuration.list_nodes(Role.HOLDER),
                self.counters,
            )
            self._scheduler = Scheduler(
                self._configuration,
                self._routing,
                self._health,
                self._outage_timer,
                self._changes,
                backfill,
                record,
                self.counters,
                self._tracer,
            )

    def _run_scheduler(self, scheduler: Scheduler, now: float) -> float:
        """Return `now` if there is more to do at once."""
        is_tick = now >= self._tick_time
        has_work = not self._health.is_starting and scheduler.evaluate_jobs(now, is_tick)
        if is_tick:
            self._overflow_time = math.inf
            self._send_tick(scheduler, now)
            for reader in scheduler.quiet_levels, scheduler.backfill:
                if read := reader.create_read(self._proposer.followers, now):
                    self.send(*read)
        elif now >= self._overflow_time:
            self._overflow_time = math.inf
            if (cluster_time := self._proposer.get_cluster_time(now)) is not None:
                tasks = scheduler.create_tasks(self._proposer.saved_end_frame, now)
                self._send_tasks(scheduler, tasks, cluster_time, now)
        may_append = self._proposer.has_capacity and scheduler.backfill.can_annotate
        cluster_time = self._proposer.get_cluster_time(now) if may_append else None
        if cluster_time is not None and (records := scheduler.take_records(cluster_time, now)):
            self._health.count_late_receivers(records)
            self._proposer.append([self._levels.process_record(item, now) for item in records])
        return now if has_work else math.inf

    def _send_tick(self, scheduler: Scheduler, now: float) -> None:
        """Ticks are aligned to frame ends, `ingest_delay_ms` later, by the cluster's clock."""
        period_s, routing = self._tick_period_s, self._routing
        cluster_time = self._proposer.get_cluster_time(now)
        if cluster_time is None or self._epoch is None:
            self._tick_time = now + period_s
            return
        # The margin keeps a correction of the clock estimate from landing just before a frame end.
        margin_s = period_s / 10
        phase_time = cluster_time - self._configuration.timing.ingest_delay_ms / 1000 + margin_s
        self._tick_time = now + period_s - phase_time % period_s + margin_s
        saved_end_frame = self._proposer.saved_end_frame
        if page := scheduler.backfill.take_announcement(saved_end_frame, now):
            self.outbox += [(aggregator, page) for aggregator in routing.assignments]
        tasks: list[tuple[Task, bytes]] = []
        if not self._health.is_starting:
            end_frame = self._configuration.band.get_frame(phase_time + routing.deadlines.lead_s)
            scheduler.open_frames(cluster_time, end_frame, saved_end_frame, now)
            tasks = scheduler.create_tasks(saved_end_frame, now)
        if tasks or scheduler.has_live_jobs or now >= self._idle_tick_time:
            self._send_tasks(scheduler, tasks, cluster_time, now)

    def _send_tasks(
        self, scheduler: Scheduler, tasks: list[tuple[Task, bytes]], cluster_time: float, now: float
    ) -> None:
        assert self._epoch is not None
        routing, saved_end_frame = self._routing, self._proposer.saved_end_frame
        self._idle_tick_time = now + STATUS_PERIOD_S
        if len(tasks) == MAX_TASK_COUNT:
            self._overflow_time = now + OVERFLOW_PERIOD_S
        unclosed_count = saved_end_frame - scheduler.backfill.get_closed_end_frame(saved_end_frame)
        progress = Progress(round(1000 * cluster_time), saved_end_frame, unclosed_count)
        for aggregator, assigned in routing.assignments.items():
            bitmaps = encode_bitmap(assigned), encode_bitmap(assigned & routing.lagging)
            timing = routing.deadlines.iteration_s, routing.pacing.period
            self.send(aggregator, Tick(self._epoch, progress, tasks, *bitmaps, *timing))

    def _accept_change(self, gateway: NodeId, change: Change, now: float) -> None:
        self._follow_election(now)
        cluster_time = self._proposer.get_cluster_time(now)
        if self._scheduler and cluster_time is not None:  # Otherwise the gateway repeats it.
            next_frame = self._configuration.band.get_frame(cluster_time) + 1
            next_frame = max(self._scheduler.next_frame, next_frame)
            counts = self._scheduler.backfill.list_frame_counts()
            self._changes.accept(gateway, change, next_frame, counts)

    def _report_status(self, now: float) -> None:
        routing = self._routing
        keeper = self._scheduler.quiet_levels if self._scheduler else None
        quiet_levels = keeper.levels if keeper and keeper.is_loaded else None
        status = CoordinatorStatus(
            active=self._scheduler is not None,
            aggregators=sorted(node.number for node in routing.assignments),
            connected=convert_to_ranges(routing.linked),
            lagging=convert_to_ranges(routing.lagging | routing.linked & ~routing.connected),
            problems={},
            counters={f"coordinator_{name}": count for name, count in self.counters.items()},
            slow_aggregators=[node.number for node in routing.list_slow_aggregators()],
            fleet_counters=self._health.list_counters(routing.linked, self.peer_instances),
            round_trips_ms=dict(routing.round_trips_ms) if self._scheduler else {},
            quiet_level_db=quiet_levels.level_db if quiet_levels else None,
            is_quiet_level_fixed=quiet_levels.is_fixed if quiet_levels else False,
            has_traces=self._tracer.has_traces,
            solvers=sorted(peer.number for peer in self.peer_instances if peer.role is Role.SOLVER),
            refusals=[
                *(f"no link to {peer}: {cause}" for peer, cause in self.peer_refusals.items()),
                *self.node_list_problems,
                *filter(None, map(self._aggregator_refusals.get, routing.assignments)),
            ],
        )
        status = self._health.add_reports(status, routing.linked, self.peer_versions)
        traces = self._tracer.answer_queries(now)
        for gateway in self._gateways:  # Both messages take one write, and one wake-up.
            self.outbox += [(gateway, item) for item in (traces.get(gateway), status) if item]
