"""A real coordinator, holder and aggregators in virtual time, with receivers that follow a script.

A scripted receiver answers from seeded noise and one active channel, so 800 cost little.
"""

import math
from collections import Counter, deque
from functools import cache, lru_cache
from random import Random

from msgspec.structs import replace

from spectrum_watch.aggregator.machine import Aggregator
from spectrum_watch.configuration import Band, NodeId, ReceiverSite, Role, Timing
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.control import Change, ChangeResult, CoordinatorStatus
from spectrum_watch.protocol.fusion import (
    PROVISIONAL_OUTCOMES,
    Answer,
    Health,
    Outcome,
    Request,
    Sums,
)
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import Segment, Subscribe
from spectrum_watch.protocol.records import FRAME_LIMIT, decode_record
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.solver.machine import Solver
from tests.peers import COORDINATOR, generate_matrix, generate_values
from tests.simulator.clients import get_first_frame
from tests.simulator.cluster import create_configuration
from tests.simulator.disks import HolderProcess
from tests.simulator.world import START_TIME, UNIX_OFFSET_S, Process, World

BAND = Band(channel_count=128, projection_count=16, frame_period_ms=50)
TIMING = Timing(tick_period_ms=25)
ACTIVE_CHANNEL = 17
HOLDER = NodeId(Role.HOLDER, 0)
SOLVERS = NodeId(Role.SOLVER, 0), NodeId(Role.SOLVER, 1)


@cache
def get_pursuit_and_values(number, channel):
    matrix = generate_matrix(number)
    return LocalPursuit(matrix), (generate_values(number) + 2 * matrix[:, channel]).tobytes()


@lru_cache(maxsize=1 << 14)
def compute_payload(number, channel, query):
    pursuit, values = get_pursuit_and_values(number, channel)
    return pursuit.answer_query(query, values)


class AggregatorWithReceivers(Aggregator):
    """Answers its own requests in order, each after its receiver's delay."""

    def __init__(self, configuration, cluster):
        super().__init__(configuration)
        self._cluster = cluster
        self.link_delay_s, self.link_delays_s = 0, Counter()
        self.absent = set()
        """The receivers that have no link to this aggregator."""
        self._healths, self._requests, self._held = {}, {}, {}

    def advance(self, now):
        self._follow_script(now)
        super().advance(now)
        for peer, message in self.outbox:
            if type(message) is Request and peer.number in self._healths:
                self._requests[peer.number].append((now, message))
        self.outbox[:] = [item for item in self.outbox if item[0].role is not Role.RECEIVER]
        deadline = math.inf
        for number in self._healths:
            requests = self._requests[number]
            delay_s = self.link_delay_s + self._cluster.delays_s.get(number, 0)
            delay_s += self.link_delays_s[number]
            while requests and requests[0][0] + delay_s <= now:
                answer = self._create_answer(number, requests.popleft()[1])
                self.handle_message(NodeId(Role.RECEIVER, number), answer, now)
            if requests:
                deadline = min(deadline, requests[0][0] + delay_s)
        deadline = min(deadline, super().advance(now))
        self.outbox[:] = [
            (peer, self._cluster.alter_sums(message) if type(message) is Sums else message)
            for peer, message in self.outbox
        ]
        return deadline

    def _follow_script(self, now):
        healths = {key: x for key, x in self._cluster.healths.items() if key not in self.absent}
        if self._healths == healths:
            return
        for number in self._healths.keys() - healths.keys():
            self.handle_disconnect(NodeId(Role.RECEIVER, number), now)
        for number, health in healths.items():
            if number not in self._healths:
                self._requests[number], self._held[number] = deque(), []
            if health != self._healths.get(number):
                self.handle_message(NodeId(Role.RECEIVER, number), health, now)
        self._healths = healths

    def _create_answer(self, number, request):
        cluster, saved_end_frame = self._cluster, request.progress.saved_end_frame
        closed_end_frame = saved_end_frame - request.progress.unclosed_frame_count
        cluster.closed_end_frames[number] = max(cluster.closed_end_frames[number], closed_end_frame)
        held = [item for item in self._held[number] if item[0] >= saved_end_frame]
        new = [(saved_end_frame + task.frame_offset, task) for task in request.tasks]
        self._held[number], answer = [], Answer(request.sequence, {}, {})
        for index, (frame, task) in enumerate(held + new):
            first, last = (
                cluster.get_outcome(number, key)
                if key >= cluster.closed_end_frames[number]
                else Outcome.SKIPPED
                for key in (frame, frame + task.frame_count - 1)
            )
            outcome = first if first is last else Outcome.MIXED
            if outcome in PROVISIONAL_OUTCOMES and task.is_live:
                self._held[number].append((frame, task))
            is_usable = outcome is Outcome.UNPROVEN and task.accepts_unproven
            if (outcome is Outcome.STORED or is_usable) and task.query:
                channel = cluster.get_channel(frame)
                answer.payloads[task.id] = compute_payload(number, channel, task.query)
            elif index >= len(held) or outcome not in PROVISIONAL_OUTCOMES:
                answer.outcomes[task.id] = outcome
        return answer


class Observer(StateMachine):
    """Takes a gateway's position: follows the saved log and hears the coordinator."""

    def __init__(self):
        super().__init__()
        self.records, self.saved_times, self.results, self.status = [], {}, [], None

    def handle_connect(self, peer, now):
        if peer == HOLDER:
            self.send(peer, Subscribe())

    def handle_message(self, peer, message, now):
        if type(message) is Segment and peer == HOLDER:
            for record in map(decode_record, message.records):
                assert not self.records or record.frame == self.records[-1].end_frame
                self.records.append(record)
                self.saved_times[record.frame] = UNIX_OFFSET_S + now
        elif type(message) is ChangeResult:
            self.results.append(message)
        elif type(message) is CoordinatorStatus:
            self.status = message

    def advance(self, now):
        return now + 0.01


class ScriptedCluster:
    """Tests set `healths` (by connected id), `delays_s`, `alter_sums` and the `get_` functions."""

    def __init__(self, receiver_count=40, timing=TIMING, band=BAND, solvers=SOLVERS):
        self.band = band
        self.delays_s, self.closed_end_frames = {}, Counter()
        self.get_outcome = lambda number, frame: Outcome.STORED
        self.get_channel = lambda frame: ACTIVE_CHANNEL
        self.alter_sums = lambda sums: sums
        self.set_connected(range(receiver_count))
        self.world = world = World(Random(0))
        configuration = replace(
            create_configuration(1, 1),
            band=band,
            timing=timing,
            first_frame=get_first_frame(band, START_TIME + 0.5),
            receivers=tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(receiver_count)),
        )
        aggregators = configuration.list_nodes(Role.AGGREGATOR)
        self.configuration, self.observer = configuration, Observer()

        def create_holder(process):
            return Holder(configuration, HOLDER, process.store, process.read_wall_clock, Random(0))

        def create_coordinator(_):
            return Coordinator(configuration, COORDINATOR, world.random)

        HolderProcess(world, HOLDER, create_holder, [], get_genesis(configuration))
        Process(world, COORDINATOR, create_coordinator, [HOLDER, *aggregators])
        Process(world, NodeId(Role.GATEWAY, 0), lambda _: self.observer, [HOLDER, COORDINATOR])
        for node in solvers:
            Process(world, node, lambda _: Solver(configuration), [COORDINATOR, *aggregators])
        for node in aggregators:
            Process(world, node, lambda _: AggregatorWithReceivers(configuration, self))
        for process in world.processes.values():
            process.start()
        self.run_for(1)

    @property
    def current_frame(self):
        return self.band.get_frame(UNIX_OFFSET_S + self.world.now)

    def set_connected(self, numbers):
        self.healths = {
            number: Health(Random(number).randbytes(64), None, {}, True) for number in numbers
        }

    def run_for(self, duration_s):
        """Return the records that were saved meanwhile for frames that had not yet begun."""
        frame = self.current_frame
        self.world.run_for(duration_s)
        return [record for record in self.observer.records if record.frame > frame]

    def stall_aggregator(self, number, duration_s):
        for peer in COORDINATOR, *SOLVERS:
            self.world.stall(NodeId(Role.AGGREGATOR, number), peer, duration_s)

    def get_latency_s(self, record):
        return self.observer.saved_times[record.frame] - self.band.get_start_time(record.frame + 1)

    def change_roster(self, action, *numbers):
        change = Change(len(self.observer.results), b"why", FRAME_LIMIT, action, numbers)
        self.observer.send(COORDINATOR, replace(change, max_frame_count=FRAME_LIMIT))
        self.run_for(0.5)
        return self.observer.results[-1]
