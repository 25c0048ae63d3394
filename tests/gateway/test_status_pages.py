from random import Random

from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, ReceiverSite, Role
from spectrum_watch.coordinator.machine import Coordinator
from spectrum_watch.gateway.status_pages import StatusPages
from spectrum_watch.protocol.control import PAGE_SIZE, CoordinatorStatus
from spectrum_watch.protocol.fusion import Health, Membership
from tests.peers import AGGREGATOR, COORDINATOR
from tests.simulator.cluster import create_configuration

RECEIVER_COUNT = 2 * PAGE_SIZE + 5


def test_pages_of_a_large_fleet_add_up_to_its_latest_reports():
    sites = tuple(ReceiverSite("127.0.0.1", 20_000 + n) for n in range(RECEIVER_COUNT))
    configuration = replace(create_configuration(1, 1), receivers=sites)
    machine, pages, now = Coordinator(configuration, COORDINATOR, Random(0)), StatusPages(), 0

    def apply_changes(changes):
        nonlocal now
        for step in range(40):
            now += 1
            membership = Membership({} if step else changes, {"link_timeouts": now}, None)
            machine.handle_message(AGGREGATOR, membership, now)
            machine.advance(now)
            [status] = [item for _, item in machine.outbox if type(item) is CoordinatorStatus]
            machine.outbox.clear()
            assert len(status.clock_offsets_ms) <= PAGE_SIZE
            merged = pages.merge_status(status)
        return merged

    for peer in AGGREGATOR, NodeId(Role.GATEWAY, 0):
        machine.handle_connect(peer, 0)
    ids = range(RECEIVER_COUNT)
    status = apply_changes({key: Health(None, None, {"a": key}, True, key) for key in ids})
    assert status.clock_offsets_ms == dict(zip(ids, ids, strict=True))
    status = apply_changes(dict.fromkeys(ids[::2]))
    assert status.clock_offsets_ms == {key: key for key in ids[1::2]}
    assert {name: item.counts for name, item in status.fleet_counters.items()} == {
        "aggregator-0": {"link_timeouts": now},
        **{f"receiver-{key}": {"a": key} for key in ids[1::2]},
    }
