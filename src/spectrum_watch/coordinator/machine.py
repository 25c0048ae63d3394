"""A coordinator's state machine. It has no durable state.

Every coordinator tracks the fleet and takes part in elections. The elected one runs a `Scheduler`
from the end of the log that it adopted, and appends the solvers' maps through its `Proposer`.
"""

import math
from collections.abc import Callable
from random import Random

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.coordinator.health import FleetHealth
from spectrum_watch.coordinator.levels import LevelCollector
from spectrum_watch.coordinator.outage_policy import OutageTimer
from spectrum_watch.coordinator.pending_changes import PendingChanges
from spectrum_watch.coordinator.roster_reader import RosterReader
from spectrum_watch.coordinator.routing import Routing
from spectrum_watch.coordinator.scheduler import Scheduler
from spectrum_watch.coordinator.solver_pool import SolverPool
from spectrum_watch.coordinator.tracing import Tracer
from spectrum_watch.protocol.bitmaps import convert_to_ranges, encode_bitmap
from spectrum_watch.protocol.clock_median import ClockMedian
from spectrum_watch.protocol.control import PAGE_SIZE, Change, CoordinatorStatus
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Assignment, ClockProbe, ClockReply, Membership, Poll
from spectrum_watch.protocol.levels import LevelSummary
from spectrum_watch.protocol.machine import ProcessTimes, StateMachine
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import MapRecord
from spectrum_watch.protocol.replication import Accepted, Epoch, PreVote
from spectrum_watch.protocol.solving import NoQuorum, Planned, Solved, SolverPoll, SolverState, View
from spectrum_watch.protocol.traces import TraceQuery
from spectrum_watch.replication.proposer import Proposer
from spectrum_watch.replication.responsiveness import read_idle_times

POLLS_PER_TIMEOUT = 6
STANDBY_POLL_FACTOR = 3
"""A standby polls less often. In a small fleet it still finds a silent peer within an election
timeout, and a new leader polls at once."""
FULL_RATE_AGGREGATOR_COUNT, MAX_POLL_SCALE = 20, 3
"""Polls are most of a leader's cost, so their intervals grow with the aggregators beyond this
count. A silent peer is then found later by as much."""
STATUS_PERIOD_S = 0.25
MIN_POLL_INTERVAL_S = 0.005
"""New routes are announced by a poll, at once unless the last one is this recent."""
MAX_LEAD_BUDGET_FRACTION = 0.25
"""A frame opens half a round trip before its end, so that its first query is there in time."""


class Coordinator(StateMachine):
    def __init__(
        self,
        configuration: Configuration,
        node: NodeId,
        random: Random,
        read_process_times: Callable[[float], ProcessTimes] = read_idle_times,
        read_wall_clock: Callable[[], float] | None = None,
        read_monotonic_clock: Callable[[], float] | None = None,
    ) -> None:
        super().__init__()
        self._configuration = configuration
        self._tick_period_s = configuration.timing.tick_period_ms / 1000
        self._poll_period_s = configuration.timing.election_timeout_ms / 1000 / POLLS_PER_TIMEOUT
        self._proposer = Proposer(configuration, node, random, read_process_times)
        self._proposer.outbox, self._proposer.counters = self.outbox, self.counters
        self._budget_s = configuration.timing.latency_budget_ms / 1000
        self._routing = Routing(configuration)
        self._pool = SolverPool(self._budget_s, self.send)
        self._levels = LevelCollector(
            configuration.band, self.send, lambda: self._routing.assignments
        )
        self._health = FleetHealth(configuration)
        self._pending = PendingChanges()
        self._clocks = ClockMedian(read_wall_clock)
        self._tracer = Tracer(configuration.band, read_monotonic_clock)
        self._outage_timer = OutageTimer(configuration, self._get_min_time)
        self._changes = ChangeSchedule(configuration, None)
        first_frame = configuration.first_frame
        self._saved_roster = RosterReader(self._changes.get_roster(first_frame), first_frame)
        self._epoch: Epoch | None = None
        self._scheduler: Scheduler | None = None
        self._tick_time = self._poll_time = self._polled_at = self._status_time = 0.0
        self._page_index = 0
        self._deadline = -math.inf
        """Until then `advance` has no work, unless an event resets it."""
        self._gateways: list[NodeId] = []
        self._proposer.gateways = self._gateways
        self._aggregator_refusals: dict[NodeId, str | None] = {}

    def handle_configuration(self, configuration: Configuration) -> None:
        self._routing.configuration, self._deadline = configuration, -math.inf

    def handle_connect(self, peer: NodeId, now: float) -> None:
        self._deadline = -math.inf
        if peer.role is Role.HOLDER:
            self._proposer.handle_connect(peer, now)
        elif peer.role is Role.AGGREGATOR:
            self._routing.add_aggregator(peer.number)
        elif peer.role is Role.SOLVER:
            self._pool.add_solver(peer.number)
        elif peer.role is Role.GATEWAY:
            self._gateways.append(peer)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self._deadline = -math.inf
        if peer.role is Role.HOLDER:
            self._proposer.handle_disconnect(peer, now)
            self._saved_roster.handle_disconnect(peer)
        elif peer.role is Role.AGGREGATOR:
            self._routing.remove_aggregator(peer.number, now)
            self._health.remove_aggregator(peer)
            self._pending.remove_aggregator(peer)
            self._clocks.remove_peer(peer)
        elif peer.role is Role.SOLVER:
            self._pool.remove_solver(peer.number)
        elif peer.role is Role.GATEWAY:
            self._gateways.remove(peer)
            self._tracer.remove_gateway(peer)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if not self._can_await_deadline(peer, message):
            self._deadline = -math.inf
        if isinstance(message, Planned | Solved | NoQuorum):
            self._pool.silence.record_answer(peer.number, now)
            if self._scheduler:
                self._scheduler.dispatcher.handle_report(peer.number, message, now)
        elif type(message) is SolverState:
            self._pool.apply_state(peer.number, message, now)
        elif type(message) is Membership:
            self._routing.apply_delays(peer.number, message, now)
            self._pending.add_changes(peer, message.changes)
            self._health.aggregator_counters[peer] = message.counters
            self._aggregator_refusals[peer] = message.refusal
            self._clocks.add_reading(peer, message.clock, now)
        elif type(message) is ClockProbe:
            if (cluster_time := self._proposer.get_cluster_time(now)) is not None:
                is_disputed = self._is_time_disputed(cluster_time, now)
                self.send(peer, ClockReply(message, round(1000 * cluster_time), is_disputed))
        elif type(message) is LevelSummary:
            self._levels.handle_summary(peer, message)
        elif type(message) is Segment:
            self._handle_segment(peer, message, now)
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
        if now >= self._deadline:
            self._deadline = self._run_step(now)
        return self._deadline

    def get_peer_round_trip_s(self) -> float:
        return self._routing.silence.get_usual_round_trip_s()

    def _handle_segment(self, holder: NodeId, segment: Segment, now: float) -> None:
        self._saved_roster.handle_segment(holder, segment, now)
        if self._scheduler:
            self._scheduler.backfill.handle_segment(holder, segment, now)
            self._scheduler.quiet_levels.handle_segment(holder, segment, now)

    def _can_await_deadline(self, peer: NodeId, message: Message) -> bool:
        """Most of a large fleet's messages change nothing that a step would act on."""
        if type(message) is Membership:
            return not message.changes and peer.number in self._routing.silence.responsive
        if type(message) is Accepted:
            return message.end.frame <= self._proposer.saved_end_frame
        return type(message) in (ClockProbe, LevelSummary)

    def _run_step(self, now: float) -> float:
        self._follow_election(now)
        self._follow_fleet(now)
        if self._scheduler:
            self._run_scheduler(self._scheduler, now)
        deadline = min(self._proposer.advance(now), self._poll_time)
        self.outbox += self._changes.confirm_changes(self._proposer.saved_end_frame)
        self._follow_election(now)
        self._tracer.complete_traces(self._proposer.saved_end_frame, now)
        if now >= self._status_time:
            self._status_time = now + STATUS_PERIOD_S
            self._report_status(now)
        if self._pending:
            return now
        return min(deadline, self._tick_time) if self._scheduler else deadline

    def _is_time_disputed(self, cluster_time: float, now: float) -> bool:
        """Return whether half of the other nodes' clocks are ahead of the holders'."""
        reading = self._clocks.compute_reading(now)
        tolerance_s = self._configuration.timing.clock_tolerance_ms / 1000
        return reading is not None and reading.unix_time > cluster_time + tolerance_s

    def _get_min_time(self, now: float) -> float | None:
        """Return a time that both the holders' clocks and half of the other nodes' have reached."""
        time, reading = self._proposer.get_min_cluster_time(now), self._clocks.compute_reading(now)
        return time if time is None or reading is None else min(time, reading.unix_time)

    def _follow_fleet(self, now: float) -> None:
        routing, health, roster = self._routing, self._health, self._saved_roster.roster
        if self._scheduler:
            roster = self._changes.get_roster(self._scheduler.next_frame)
        for aggregator, changes in self._pending.take_changes():
            health.apply_changes(aggregator, changes)
            routing.apply_changes(aggregator.number, changes)
        routing.silence.judge_peers(now, routing.queueing_s)
        self._pool.silence.judge_peers(now, routing.queueing_s)
        if now >= self._poll_time:
            routing.judge_links(roster, now)
        unreachable = self._pool.update_usable_solvers(routing.silence)
        scale = min(max(routing.aggregator_count / FULL_RATE_AGGREGATOR_COUNT, 1), MAX_POLL_SCALE)
        if routing.update_assignments(unreachable, now):
            self._poll_time = min(self._poll_time, self._polled_at + scale * MIN_POLL_INTERVAL_S)
        health.follow_assignments(routing.assignments)
        health.update_state(routing.connected, roster, now)
        usable = routing.stably_connected & health.sending_valid & ~health.duplicates
        self._proposer.eligible = roster.has_quorum(usable) and bool(self._pool.usable)
        self._proposer.has_aggregator = bool(routing.assignments)
        if now >= self._poll_time:
            period_s = self._poll_period_s * (1 if self._scheduler else STANDBY_POLL_FACTOR)
            self._polled_at, self._poll_time = now, now + scale * period_s
            self._poll_aggregators(now)
            poll = SolverPoll(self._create_view(now))
            for number in self._pool.silence.start_poll(now):
                self.send(NodeId(Role.SOLVER, number), poll)

    def _poll_aggregators(self, now: float) -> None:
        routing, saved_end_frame = self._routing, self._proposer.saved_end_frame
        clock_time = self._proposer.get_cluster_time(now)
        numbers = routing.silence.start_poll(now)
        for rank, number in enumerate(sorted(numbers)):
            node, assignment = NodeId(Role.AGGREGATOR, number), None
            if self._scheduler and self._epoch and clock_time is not None:
                closed_end_frame = self._scheduler.backfill.get_closed_end_frame(saved_end_frame)
                assigned = routing.assignments.get(node, 0)
                assignment = Assignment(
                    self._epoch,
                    clock_time,
                    saved_end_frame,
                    closed_end_frame,
                    encode_bitmap(assigned),
                    encode_bitmap(routing.get_probed(number)),
                    encode_bitmap(assigned & routing.suspects),
                    rank / len(numbers),
                )
            self.send(node, Poll(now, self._pending.get_applied_count(node), assignment))

    def _create_view(self, now: float) -> View | None:
        routing = self._routing
        pace = routing.delays.update_pace(routing.connected, self._health.sending, now)
        if self._scheduler is None or self._epoch is None:
            return None
        return View(
            self._epoch,
            self._proposer.saved_end_frame,
            {node.number: encode_bitmap(item) for node, item in routing.assignments.items()},
            list(map(encode_bitmap, routing.delays.suspects.values())),
            pace,
            routing.delays.round_trip_s,
            routing.path_delay_s,
            routing.is_congested,
            self._scheduler.is_behind(now),
        )

    def _follow_election(self, now: float) -> None:
        if self._proposer.epoch == self._epoch:
            return
        self._epoch, self._scheduler = self._proposer.epoch, None
        self._levels.reset_state()
        self._tracer.start_term(now)
        record = self._proposer.last_record
        self._changes = ChangeSchedule(self._configuration, record, self._epoch)
        self._pool.end_term()
        self._tick_time = self._poll_time = now
        if self._epoch is not None:
            self._start_scheduler(record)

    def _start_scheduler(self, last_record: MapRecord | None) -> None:
        self._scheduler = Scheduler(
            self._configuration,
            self._pool,
            self._routing,
            self._health,
            self._outage_timer,
            self._changes,
            Backfill(last_record, self._configuration.list_nodes(Role.HOLDER), self.counters),
            last_record,
            self.counters,
            self._tracer,
        )

    def _run_scheduler(self, scheduler: Scheduler, now: float) -> None:
        cluster_time = self._proposer.get_cluster_time(now)
        if now >= self._tick_time:
            self._tick_time = now + self._tick_period_s
            if cluster_time is not None:
                self._run_tick(scheduler, cluster_time, now)
            for reader in scheduler.quiet_levels, scheduler.backfill:
                if read := reader.create_read(self._proposer.followers, now):
                    self.send(*read)
        scheduler.dispatcher.start_attempts(now)
        if cluster_time is None or not self._proposer.has_capacity:
            return
        if records := scheduler.take_records(cluster_time, now):
            self._health.count_late_receivers(records)
            self._proposer.append([self._levels.process_record(item, now) for item in records])

    def _run_tick(self, scheduler: Scheduler, cluster_time: float, now: float) -> None:
        """Ticks lie halfway between the aggregators', which leaves time for the solver's hop."""
        period_s, routing = self._tick_period_s, self._routing
        next_time = cluster_time - self._configuration.timing.ingest_delay_ms / 1000 + period_s / 2
        # The margin keeps a correction of the clock estimate from landing just before a frame end.
        margin_s = period_s / 10
        self._tick_time = now + period_s - (next_time + margin_s) % period_s + margin_s
        saved_end_frame = self._proposer.saved_end_frame
        if page := scheduler.backfill.take_announcement(saved_end_frame, now):
            self.outbox += [(aggregator, page) for aggregator in routing.assignments]
        if not self._health.is_starting:
            lead_s = min(routing.delays.round_trip_s / 2, MAX_LEAD_BUDGET_FRACTION * self._budget_s)
            end_frame = self._configuration.band.get_frame(next_time + margin_s + lead_s)
            scheduler.run_tick(cluster_time, end_frame, saved_end_frame, now)

    def _accept_change(self, gateway: NodeId, change: Change, now: float) -> None:
        self._follow_election(now)
        cluster_time = self._proposer.get_cluster_time(now)
        if self._scheduler and cluster_time is not None:  # Otherwise the gateway repeats it.
            next_frame = self._scheduler.get_change_frame(cluster_time)
            counts = self._scheduler.backfill.list_frame_counts()
            self._changes.accept(gateway, change, next_frame, counts)

    def _report_status(self, now: float) -> None:
        routing = self._routing
        keeper = self._scheduler.quiet_levels if self._scheduler else None
        quiet_levels = keeper.levels if keeper and keeper.is_loaded else None
        receiver_count = max(len(self._configuration.receivers), routing.linked.bit_length())
        page_index = (self._page_index + 1) % math.ceil(receiver_count / PAGE_SIZE)
        self._page_index, page = page_index, (1 << PAGE_SIZE) - 1 << page_index * PAGE_SIZE
        status = CoordinatorStatus(
            active=self._scheduler is not None,
            aggregators=sorted(node.number for node in routing.assignments),
            connected=convert_to_ranges(routing.linked),
            lagging=convert_to_ranges(routing.suspects | routing.linked & ~routing.connected),
            problems={},
            counters={f"coordinator_{name}": count for name, count in self.counters.items()},
            slow_aggregators=routing.list_slow_aggregators(),
            fleet_counters=self._health.list_counters(
                routing.linked & page, self._pool.list_counters(), self.peer_instances
            ),
            round_trips_ms=routing.list_round_trips_ms(page) if self._scheduler else {},
            quiet_level_db=quiet_levels.level_db if quiet_levels else None,
            is_quiet_level_fixed=quiet_levels.is_fixed if quiet_levels else False,
            has_traces=self._tracer.has_traces,
            solvers=sorted(self._pool.usable),
            slow_solvers=sorted(set(self._pool.connected) - self._pool.usable),
            page_index=page_index,
            refusals=[
                *self.list_link_problems(),
                *filter(None, map(self._aggregator_refusals.get, routing.assignments)),
            ],
        )
        status = self._health.add_reports(status, routing.linked, self.peer_versions)
        traces = self._tracer.answer_queries(now)
        for gateway in self._gateways:  # Both messages take one write, and one wake-up.
            self.outbox += [(gateway, item) for item in (traces.get(gateway), status) if item]
