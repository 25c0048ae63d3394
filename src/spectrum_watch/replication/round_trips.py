"""Measures a coordinator's round trip to the servers that a map needs, and compares coordinators.

The comparison favours the leader: its shortest recent round trip against a standby's longest.
"""

import math
from collections import deque

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.replication.stalls import LEADER_PEAK_DECAY_S

WINDOW_S = 1.0
MIN_ROUND_TRIP_RATIO = 2
ROUND_TRIPS_PER_MAP = 5
MIN_DIFFERENCE_S = 0.03
"""`ROUND_TRIPS_PER_MAP` times this much uses most of the latency budget."""
MAX_DEMOTED_FRACTION = 1 / 4
"""Moving more than this share of the aggregators' work would only make the others slow."""


def count_demotable_aggregators(aggregator_count: int) -> int:
    return math.ceil(MAX_DEMOTED_FRACTION * aggregator_count)


def is_much_longer(round_trip_s: float, other_round_trip_s: float) -> bool:
    return round_trip_s > MIN_ROUND_TRIP_RATIO * other_round_trip_s + MIN_DIFFERENCE_S


class RoundTripMonitor:
    def __init__(self, holder_majority: int) -> None:
        self.sustained_s = 0.0
        """The minimum over `WINDOW_S`, less what this coordinator's own lateness may have added."""
        self.peak_s = 0.0
        """The round trip to expect if this coordinator took over.

        A link may be slow only under a leader's traffic, so `sustained_s` as leader counts for
        minutes. That stops the leadership from circulating.
        """
        self._holder_majority = holder_majority
        self._latest_s: dict[Role, dict[NodeId, float]] = {Role.HOLDER: {}, Role.AGGREGATOR: {}}
        self._window: deque[tuple[float, float]] = deque([(-math.inf, 0.0)])
        self._leader_peak_s = 0.0

    def add_sample(self, peer: NodeId, sent_at: float, now: float) -> None:
        if 0 <= sent_at <= now:
            self._latest_s[peer.role][peer] = now - sent_at

    def remove_peer(self, peer: NodeId) -> None:
        self._latest_s[peer.role].pop(peer, None)

    def update_estimates(self, lateness_s: float, now: float, *, is_leader: bool) -> None:
        holders_s = sorted(self._latest_s[Role.HOLDER].values())[: self._holder_majority]
        aggregators_s = sorted(self._latest_s[Role.AGGREGATOR].values())
        needed_count = len(aggregators_s) - count_demotable_aggregators(len(aggregators_s))
        aggregator_s = max(aggregators_s[: max(needed_count, 1)], default=0.0)
        window = self._window
        self._leader_peak_s *= math.exp((window[-1][0] - now) / LEADER_PEAK_DECAY_S)
        window.append((now, max([aggregator_s, *holders_s])))
        while window[1][0] <= now - WINDOW_S:
            window.popleft()
        round_trips_s = [round_trip_s for _, round_trip_s in window]
        # A long step delays both the request's departure and the reading of the reply.
        self.sustained_s = max(min(round_trips_s) - 2 * lateness_s, 0)
        if is_leader:
            self._leader_peak_s = max(self._leader_peak_s, self.sustained_s)
        self.peak_s = max(self._leader_peak_s, *round_trips_s)
