"""A peer's well-typed but wrong message may close its link, and must never stop a node.

A simulated cluster runs while one field in some messages of one type is changed. The maps may then
be wrong, since nodes are not Byzantine-tolerant, so the simulator's checkers do not run.
"""

from contextlib import suppress
from random import Random

import msgspec
import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import control, fusion, ingest, reads, replication, solving
from spectrum_watch.protocol.framing import HEADER_BYTES, encode_message
from tests.protocol.fuzzing import mutate_value
from tests.simulator.cluster import READER, Settings, SimulatedCluster
from tests.simulator.faults import FaultInjector
from tests.simulator.world import get_decoder

SEED_COUNT = 4
MESSAGE_TYPES = [
    *(ingest.Matrix, ingest.Measurement, control.CoordinatorStatus),
    *(fusion.Orders, fusion.Request, fusion.Answer, fusion.Sums, fusion.Health, fusion.Membership),
    *(fusion.Poll, solving.SolverPoll, solving.SolverState, solving.Solve, solving.Planned),
    *(solving.NoQuorum, solving.Solved),
    *(replication.Probe, replication.PreVote, replication.Prepare, replication.Promise),
    *(replication.Synchronize, replication.Append, replication.Accepted, replication.Commit),
    *(reads.Segment, reads.HolderStatus),
]


def damage_messages(world, message_type, random):
    """Return a list that collects the damaged messages that pass their decoder."""
    transmit, probability, damaged = world.transmit, random.choice((0.1, 0.5)), []

    def transmit_damaged(end, message):
        is_target = type(message) is message_type and end.process.node != READER
        if is_target and random.random() < probability:
            fields = msgspec.msgpack.decode(encode_message(message)[HEADER_BYTES:])
            index = random.randrange(1, len(fields))
            fields[index] = mutate_value(random, fields[index])
            decode = get_decoder(end.peer.role, end.process.node.role)
            with suppress(msgspec.DecodeError, OverflowError):
                message = decode(msgspec.msgpack.encode(fields))
                damaged.append(message)
        transmit(end, message)

    world.transmit = transmit_damaged
    return damaged


def close_links_on_protocol_error(process):
    """Do as the real server does. The simulator treats the error as a failure."""
    create_machine = process.create_machine

    def create_guarded_machine(_):
        machine = create_machine(process)
        handle_message = machine.handle_message

        def handle_guarded(peer, message, now):
            try:
                handle_message(peer, message, now)
            except ProtocolError:
                process.cut_link(peer, 0)

        machine.handle_message = handle_guarded
        return machine

    process.create_machine = create_guarded_machine


def run_seed(message_type, seed):
    """Return the number of damaged messages. Odd seeds add crashes and partitions."""
    cluster = SimulatedCluster(seed, Settings(is_full=True, holder_count=3, coordinator_count=2))
    world = cluster.world
    damaged = damage_messages(world, message_type, Random(seed))
    for process in world.processes.values():
        close_links_on_protocol_error(process)
    world.wire_observers.append(lambda *_: None)  # What a node then sends must still decode.
    cluster.start_processes()
    world.run_for(0.7)
    if seed % 2:
        FaultInjector(cluster).start()
    if message_type is solving.NoQuorum:
        for process in cluster.list_processes(Role.RECEIVER)[::2]:
            process.pause(0.6)
    world.run_for(0.8)
    return len(damaged)


@pytest.mark.filterwarnings("ignore:invalid value encountered in cast")
@pytest.mark.parametrize("message_type", MESSAGE_TYPES, ids=lambda item: item.__name__)
def test_no_node_stops(message_type):
    assert sum(run_seed(message_type, seed) for seed in range(SEED_COUNT)) > 0
