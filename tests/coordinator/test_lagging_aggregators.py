"""Receivers leave an aggregator that is slower than the others, but has no link that stays slow."""

import numpy as np
import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import Endpoint, NodeId, ReceiverSite, Role, Timing
from spectrum_watch.coordinator.roster import Roster
from spectrum_watch.coordinator.routing import MAX_BACKOFF_S, Routing
from spectrum_watch.protocol.bitmap_arrays import unpack_ids
from spectrum_watch.protocol.fusion import Health, Membership
from tests.simulator.cluster import create_configuration

AGGREGATOR_COUNT, RECEIVER_COUNT, POLL_PERIOD_S, USUAL_DELAY_MS = 20, 200, 0.025, 40
ROSTER = Roster((1 << RECEIVER_COUNT) - 1)


class Fleet:
    def __init__(self):
        configuration = replace(
            create_configuration(1, 1),
            timing=Timing(),
            aggregators=tuple(Endpoint("127.0.0.1", 500 + n) for n in range(AGGREGATOR_COUNT)),
            receivers=tuple(ReceiverSite("127.0.0.1", 1000 + n) for n in range(RECEIVER_COUNT)),
        )
        self.routing, self.now = Routing(configuration), 100.0
        for number in range(AGGREGATOR_COUNT):
            self.routing.add_aggregator(number)
        for key in range(RECEIVER_COUNT):
            for node in configuration.get_aggregators(key):
                self.routing.apply_changes(node.number, {key: Health(b"", None, {})})
        self.run_for(2, {})

    def run_for(self, duration_s, delays_ms):
        """`delays_ms` has the unusual aggregators. Return the vacated ones at each poll."""
        routing, history = self.routing, []
        for _ in range(round(duration_s / POLL_PERIOD_S)):
            self.now += POLL_PERIOD_S
            for number in range(AGGREGATOR_COUNT):
                assigned = routing.assignments.get(NodeId(Role.AGGREGATOR, number), 0)
                ids = unpack_ids(assigned | routing.get_probed(number))
                rows = np.full((len(ids), 3), delays_ms.get(number, USUAL_DELAY_MS), "<u2")
                rows[:, 0] = ids
                routing.apply_delays(number, Membership({}, {}, self.now, rows.tobytes()), self.now)
            routing.judge_links(ROSTER, self.now)
            routing.update_assignments(frozenset(), self.now)
            assert routing.connected == ROSTER.members
            history.append(routing.list_slow_aggregators())
        return history


def test_receivers_leave_a_lagging_aggregator_until_it_has_recovered():
    fleet = Fleet()
    history = fleet.run_for(20, {3: 90})
    assert history[round(0.5 / POLL_PERIOD_S) :] == [[3]] * round(19.5 / POLL_PERIOD_S)
    assert fleet.routing.delays.round_trip_s == USUAL_DELAY_MS / 1000
    assert fleet.run_for(1, {})[-1] == []


def test_aggregator_that_lags_only_under_load_is_rarely_tried():
    fleet, history = Fleet(), [[]]
    for _ in range(round(6 * MAX_BACKOFF_S / POLL_PERIOD_S)):
        history += fleet.run_for(POLL_PERIOD_S, {} if history[-1] else {3: 90})
    recent = history[len(history) // 2 :]
    assert 0.9 < recent.count([3]) / len(recent) < 1


def test_only_a_few_aggregators_are_vacated_however_many_lag():
    history = Fleet().run_for(5, {1: 70, 2: 95, 3: 75, 4: 90, 5: 70})
    assert max(map(len, history)) == 2
    assert history[-1] == [2, 4]


@pytest.mark.parametrize("delays_ms", [{3: 55}, dict.fromkeys(range(AGGREGATOR_COUNT), 95)])
def test_small_or_shared_delay_moves_nobody(delays_ms):
    assert not any(Fleet().run_for(5, delays_ms))


def test_one_short_stall_moves_nobody():
    fleet = Fleet()
    assert not any(fleet.run_for(0.1, {3: 95}) + fleet.run_for(1, {}))
