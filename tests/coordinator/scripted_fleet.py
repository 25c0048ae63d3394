"""A real coordinator and holder in virtual time, with aggregators that follow a script.

The scripted aggregators run no receivers. They compute each id's answer from seeded noise and one
active channel, so a roster of 800 costs little.
"""

import math
from collections import Counter
from functools import cache
from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import Band, NodeId, ReceiverSite, Role, Timing
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import get_genesis
from spectrum_watch.protocol.bitmaps import decode_bitmap, encode_bitmap, iterate_bits
from spectrum_watch.protocol.control import Change, ChangeResult, CoordinatorStatus
from spectrum_watch.protocol.fusion import Health, Membership, Outcome, Sums, Tick
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.reads import Segment, Subscribe
from spectrum_watch.protocol.records import FRAME_LIMIT, decode_record
from spectrum_watch.recovery.pursuit import LocalPursuit
from spectrum_watch.recovery.sums import sum_answers
from tests.peers import COORDINATOR, generate_matrix, generate_values
from tests.receiver.driver import SHAPE
from tests.simulator.clients import get_first_frame
from tests.simulator.cluster import create_configuration
from tests.simulator.disks import HolderProcess
from tests.simulator.world import START_TIME, UNIX_OFFSET_S, Process, World

BAND = Band(channel_count=128, projection_count=16, frame_period_ms=50)
TIMING = Timing(tick_period_ms=25)
ACTIVE_CHANNEL = 17
HOLDER = NodeId(Role.HOLDER, 0)


@cache
def get_pursuit_and_values(number):
    matrix = generate_matrix(number)
    return LocalPursuit(matrix), (generate_values(number) + 2 * matrix[:, ACTIVE_CHANNEL]).tobytes()


class ScriptedAggregator(StateMachine):
    def __init__(self, cluster):
        super().__init__()
        self._cluster = cluster
        self._reported = {}
        self._delayed = []

    def handle_connect(self, peer, now):
        self._reported = {}

    def handle_message(self, peer, message, now):
        cluster = self._cluster
        if type(message) is Tick:
            groups = {}
            for number in iterate_bits(decode_bitmap(message.assigned)):
                if number in cluster.fingerprints:
                    groups.setdefault(cluster.delays_s.get(number, 0), []).append(number)
            for delay_s, numbers in groups.items():
                sums = self._create_sums(message, numbers)
                self._delayed += [(now + delay_s, item) for item in cluster.alter_sums(sums)]
            return
        changes = dict.fromkeys(self._reported.keys() - cluster.fingerprints.keys())
        for number, fingerprint in cluster.fingerprints.items() - self._reported.items():
            changes[number] = Health(fingerprint, None, {})
        self._reported = dict(cluster.fingerprints)
        self.send(peer, Membership(changes, {}))

    def advance(self, now):
        self.outbox += [(COORDINATOR, sums) for time, sums in self._delayed if time <= now]
        self._delayed = [item for item in self._delayed if now < item[0] < math.inf]
        return min((time for time, _ in self._delayed), default=math.inf)

    def _create_sums(self, tick, numbers):
        work, answers, outcomes = tick.work, [], Counter()
        for number in numbers:
            answered = 0
            for index, (start, end) in enumerate(work.spans):
                first, last = (self._cluster.get_outcome(number, key) for key in (start, end - 1))
                outcome = first if first is last else Outcome.MIXED
                if outcome is Outcome.STORED and index < len(work.frames):
                    answered |= 1 << index
                else:
                    outcomes[index, outcome] += 1 << number
            if answered:
                pursuit, values = get_pursuit_and_values(number)
                payload = pursuit.answer(work.queries, answered, values * answered.bit_count())
                answers.append((number, answered, payload))
        sums, _ = sum_answers(SHAPE, work.queries, answers)
        return Sums(
            tick.epoch,
            tick.number,
            [(key, encode_bitmap(item.contributors), item.encode()) for key, item in sums.items()],
            [(*key, encode_bitmap(bitmap)) for key, bitmap in outcomes.items()],
        )


class Observer(StateMachine):
    """Takes a gateway's position: follows the saved log and hears the coordinator."""

    def __init__(self):
        super().__init__()
        self.records, self.saved_times, self.results, self.status = [], {}, [], None

    def handle_connect(self, peer, now):
        if peer == HOLDER:
            self.send(peer, Subscribe())

    def handle_message(self, peer, message, now):
        if type(message) is Segment:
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
    """Tests set `fingerprints` (the connected ids), `delays_s`, `get_outcome` and `alter_sums`."""

    def __init__(self, receiver_count=40, timing=TIMING):
        self.fingerprints, self.delays_s = {}, {}
        self.get_outcome = lambda number, frame: Outcome.STORED
        self.alter_sums = lambda sums: [sums]
        self.set_connected(range(receiver_count))
        self.world = world = World(Random(0))
        configuration = replace(
            create_configuration(1, 1),
            band=BAND,
            timing=timing,
            first_frame=get_first_frame(BAND, START_TIME + 0.5),
            receivers=tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(receiver_count)),
        )
        aggregators = configuration.list_nodes(Role.AGGREGATOR)
        self.observer = Observer()

        def create_holder(process):
            return Holder(configuration, HOLDER, process.store, process.read_wall_clock, Random(0))

        def create_coordinator(_):
            return Coordinator(configuration, COORDINATOR, world.random)

        HolderProcess(world, HOLDER, create_holder, [], get_genesis(configuration))
        Process(world, COORDINATOR, create_coordinator, [HOLDER, *aggregators])
        Process(world, NodeId(Role.GATEWAY, 0), lambda _: self.observer, [HOLDER, COORDINATOR])
        for node in aggregators:
            Process(world, node, lambda _: ScriptedAggregator(self))
        for process in world.processes.values():
            process.start()
        self.run_for(1)

    @property
    def current_frame(self):
        return BAND.get_frame(UNIX_OFFSET_S + self.world.now)

    def set_connected(self, numbers):
        self.fingerprints = {number: str(number).encode() for number in numbers}

    def run_for(self, duration_s):
        """Return the records that were saved meanwhile for frames that had not yet begun."""
        frame = self.current_frame
        self.world.run_for(duration_s)
        return [record for record in self.observer.records if record.frame > frame]

    def get_latency_s(self, record):
        return self.observer.saved_times[record.frame] - BAND.get_start_time(record.frame + 1)

    def change_roster(self, action, *numbers):
        self.observer.send(
            COORDINATOR, Change(len(self.observer.results), b"why", FRAME_LIMIT, action, numbers)
        )
        self.run_for(0.5)
        return self.observer.results[-1]
