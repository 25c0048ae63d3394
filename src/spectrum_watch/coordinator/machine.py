"""A coordinator's state machine. It has no durable state.

Every coordinator tracks the fleet and takes part in elections. The elected one runs a `Pipeline`
from the end of the log that it adopted, and appends the finished maps through its `Proposer`.
"""

from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Configuration, NodeId, Role
from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.coordinator.fleet import Fleet
from spectrum_watch.coordinator.pipeline import Pipeline
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.protocol.bitmaps import convert_to_ranges, encode_bitmap
from spectrum_watch.protocol.control import Change, CoordinatorStatus
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.fusion import Epoch, Membership, Poll, Sums, Tick
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.records import MapRecord
from spectrum_watch.replication.proposer import Proposer

POLL_PERIOD_S = 0.04
WINDOW_RETRY_S = 0.005
STATUS_PERIOD_S = 0.25


class Coordinator(StateMachine):
    def __init__(self, configuration: Configuration, node: NodeId, random: Random) -> None:
        super().__init__()
        self._configuration = configuration
        self._proposer = Proposer(configuration, node, random)
        self._proposer.outbox, self._proposer.counters = self.outbox, self.counters
        self._fleet = Fleet(configuration)
        self._roster = Roster.from_configuration(configuration)
        self._epoch: Epoch | None = None
        self._pipeline: Pipeline | None = None
        self._tick_number = 0
        self._tick_time = self._poll_time = self._status_time = 0.0
        self._gateways: list[NodeId] = []
        self._changes = ChangeSchedule(configuration, None)

    def handle_connect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self._proposer.handle_connect(peer, now)
        elif peer.role is Role.AGGREGATOR:
            self._fleet.add_aggregator(peer)
        else:
            self._gateways.append(peer)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        if peer.role is Role.HOLDER:
            self._proposer.handle_disconnect(peer, now)
        elif peer.role is Role.AGGREGATOR:
            self._fleet.remove_aggregator(peer)
        else:
            self._gateways.remove(peer)

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if type(message) is Sums:
            self._fleet.note_answer(peer)
            if self._pipeline and message.epoch == self._epoch:
                self._pipeline.add_sums(message, now)
        elif type(message) is Membership:
            self._fleet.apply_membership(peer, message)
        elif type(message) is Change:
            self._accept_change(peer, message, now)
        else:
            self._proposer.handle_message(peer, message, now)

    def advance(self, now: float) -> float:
        self._follow_election(now)
        if now >= self._poll_time:
            self._poll_time = now + POLL_PERIOD_S
            poll = Poll()
            self.outbox += [(aggregator, poll) for aggregator in self._fleet.start_poll(now)]
        rerouted = self._fleet.update_assignments(self._roster)
        self._proposer.eligible = self._fleet.usable.bit_count() >= self._roster.quorum
        if self._proposer.eligible and not self._fleet.has_gathered:
            self._wait_for_fleet(now)
        elif self._pipeline:
            if rerouted:
                self._pipeline.forget_routes(rerouted, now)
            self._run_pipeline(self._pipeline, now)
        deadline = self._proposer.advance(now)
        self._follow_election(now)
        if now >= self._status_time:
            self._status_time = now + STATUS_PERIOD_S
            self._report_status()
        if self._pipeline is None:
            return min(deadline, self._poll_time)
        tick_time = self._tick_time if self._tick_time > now else now + WINDOW_RETRY_S
        return min(deadline, self._poll_time, tick_time)

    def _wait_for_fleet(self, now: float) -> None:
        """After a power loss, the backlog must not close with the first 60% that reconnect."""
        self._tick_time = now + POLL_PERIOD_S
        self._fleet.update_gathering(self._roster, now)
        if self._fleet.has_gathered and self._pipeline:
            self._start_pipeline(now)

    def _follow_election(self, now: float) -> None:
        if self._proposer.epoch == self._epoch:
            return
        self._epoch, self._pipeline = self._proposer.epoch, None
        if self._epoch is not None:
            self._changes = ChangeSchedule(self._configuration, self._proposer.last_record)
            self._start_pipeline(now)

    def _get_end_frame(self) -> int:
        record = self._proposer.last_record
        return record.end_frame if record else self._configuration.first_frame

    def _start_pipeline(self, now: float) -> None:
        first_frame = self._get_end_frame()
        roster = self._changes.get_roster(first_frame)
        self._roster, self._tick_time = roster, now
        self._fleet.update_assignments(roster)
        self._pipeline = Pipeline(
            self._configuration, self._fleet, roster, first_frame, self.counters, now
        )

    def _run_pipeline(self, pipeline: Pipeline, now: float) -> None:
        if now >= self._tick_time and pipeline.window.is_open(now):
            self._send_tick(pipeline, now)
        else:
            pipeline.settle_jobs(now)
        if self._proposer.has_capacity:
            self._append_records(pipeline.take_records(now), now)
        self.outbox += self._changes.confirm_changes(self._proposer.saved_end_frame)

    def _append_records(self, records: list[MapRecord], now: float) -> None:
        for record in records:
            while (frame := self._get_end_frame()) < record.end_frame:
                if self._changes.get_roster(frame) != self._roster:
                    self._start_pipeline(now)  # Frames in flight start again under the new roster.
                    return
                end_frame = min(record.end_frame, self._changes.get_next_change_frame(frame))
                part = replace(record, frame=frame, frame_count=end_frame - frame)
                self._proposer.append([self._changes.annotate_record(part)])

    def _send_tick(self, pipeline: Pipeline, now: float) -> None:
        """Ticks are aligned to frame ends, `ingest_delay_ms` later, by the cluster's clock."""
        timing = self._configuration.timing
        period_s = timing.tick_period_ms / 1000
        cluster_time = self._proposer.get_cluster_time(now)
        if cluster_time is None or self._epoch is None:
            self._tick_time = now + period_s
            return
        cluster_time += pipeline.window.get_lead_time() - timing.ingest_delay_ms / 1000
        # The margin keeps a correction of the clock estimate from landing just before a frame end.
        self._tick_time = now + period_s - (cluster_time + period_s / 10) % period_s + period_s / 10
        clock_frame = self._configuration.band.get_frame(cluster_time + period_s / 10)
        number = self._tick_number + 1
        work = pipeline.start_tick(number, clock_frame, self._proposer.saved_end_frame, now)
        if work is not None:
            self._tick_number = number
            for aggregator, assigned in self._fleet.assignments.items():
                if assigned:
                    lagging = encode_bitmap(assigned & pipeline.stragglers.lagging)
                    tick = Tick(self._epoch, number, encode_bitmap(assigned), work, lagging)
                    self.send(aggregator, tick)

    def _accept_change(self, gateway: NodeId, change: Change, now: float) -> None:
        self._follow_election(now)
        if self._pipeline and (cluster_time := self._proposer.get_cluster_time(now)) is not None:
            frame = self._configuration.band.get_frame(cluster_time) + 1
            self._changes.accept(gateway, change, max(frame, self._get_end_frame()))

    def _report_status(self) -> None:
        problems, counters = self._fleet.collect_health()
        counters.update({f"coordinator_{name}": count for name, count in self.counters.items()})
        lagging = self._pipeline.stragglers.lagging & self._fleet.usable if self._pipeline else 0
        status = CoordinatorStatus(
            active=self._pipeline is not None,
            aggregators=sorted(node.number for node in self._fleet.assignments),
            connected=convert_to_ranges(self._fleet.connected),
            lagging=convert_to_ranges(lagging),
            problems=problems,
            counters=dict(counters),
        )
        self.outbox += [(gateway, status) for gateway in self._gateways]
