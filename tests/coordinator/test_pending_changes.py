"""A coordinator that learns a large fleet at once."""

from random import Random

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, ReceiverSite, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.coordinator.pending_changes import MAX_STEP_CHANGE_COUNT, PendingChanges
from spectrum_watch.coordinator.similarity import SimilarityIndex
from spectrum_watch.protocol.control import CoordinatorStatus
from spectrum_watch.protocol.fusion import Health, Membership, Poll
from tests.peers import AGGREGATOR, COORDINATOR
from tests.simulator.cluster import create_configuration

RECEIVER_COUNT = 1000


def create_health(seed):
    return Health(Random(seed).randbytes(96) + b"\0\x10", None, {}, True)


def test_matrices_are_compared_in_bounded_steps_and_confirmed_only_afterwards(monkeypatch):
    compared, add_fingerprint = set(), SimilarityIndex.add_fingerprint
    monkeypatch.setattr(
        SimilarityIndex,
        "add_fingerprint",
        lambda self, key, data: (compared.add(key), add_fingerprint(self, key, data)),
    )
    sites = tuple(ReceiverSite("127.0.0.1", 20_000 + n) for n in range(RECEIVER_COUNT))
    machine = Coordinator(
        replace(create_configuration(1, 1), receivers=sites), COORDINATOR, Random(0)
    )
    for peer in AGGREGATOR, NodeId(Role.GATEWAY, 0):
        machine.handle_connect(peer, 0)
    changes = {key: create_health(key % (RECEIVER_COUNT - 1)) for key in range(RECEIVER_COUNT)}
    machine.handle_message(AGGREGATOR, Membership(changes, {}, None), 0)
    read_count = 1
    for now in range(1, 20):
        machine.handle_message(AGGREGATOR, Membership({}, {}, None), now)
        read_count, previous_count = read_count + 1, len(compared)
        deadline = machine.advance(now)
        messages = {type(message): message for _, message in machine.outbox}
        is_complete = len(compared) == RECEIVER_COUNT
        assert len(compared) - previous_count <= MAX_STEP_CHANGE_COUNT
        assert messages[Poll].membership_count == (read_count if is_complete else 0)
        assert is_complete or deadline == now
    assert messages[CoordinatorStatus].radio_faults == {RECEIVER_COUNT - 1: "duplicate_matrix"}


def test_later_report_replaces_a_pending_one_and_a_closed_link_leaves_none():
    pending, other = PendingChanges(), NodeId(Role.AGGREGATOR, 1)
    pending.add_changes(AGGREGATOR, {0: create_health(0), 1: None})
    pending.add_changes(other, {2: create_health(2)})
    pending.add_changes(AGGREGATOR, {0: None, 1: create_health(1)})
    pending.remove_aggregator(other)
    assert list(pending.take_changes()) == [(AGGREGATOR, {0: None, 1: create_health(1)})]
    assert [pending.get_applied_count(node) for node in (AGGREGATOR, other)] == [2, 0]


@pytest.mark.parametrize(("aggregator_count", "scale"), [(8, 1), (20, 1), (40, 2), (100, 3)])
def test_many_aggregators_are_polled_less_often(aggregator_count, scale):
    configuration = create_configuration(1, 1)
    machine = Coordinator(configuration, COORDINATOR, Random(0))
    for number in range(aggregator_count):
        machine.handle_connect(NodeId(Role.AGGREGATOR, number), 0)
    now = 0.0
    while now < 2:
        now = machine.advance(now)
    times = [x.sent_at for peer, x in machine.outbox if peer == AGGREGATOR]
    standby_period_s = configuration.timing.election_timeout_ms / 2000
    assert times[-1] - times[-2] == pytest.approx(scale * standby_period_s)
