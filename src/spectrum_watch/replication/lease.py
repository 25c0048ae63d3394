"""A holder's rule for pre-votes. It decides when an election may start, and affects no promise."""

import math

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.replication import NO_EPOCH, Prepare, Probe
from spectrum_watch.replication.contention import is_more_contended, is_much_more_contended
from spectrum_watch.replication.round_trips import ROUND_TRIPS_PER_MAP, is_much_longer
from spectrum_watch.replication.stalls import is_much_slower


def _should_yield(leader: Prepare, standby: Probe) -> bool:
    """The criteria have a fixed order, so that no two coordinators each yield to the other.

    Between a near, contended coordinator and a distant one, the former's measured backlog decides.
    """
    if leader.yields or is_much_slower(leader.stall_fraction, standby.stall_fraction):
        return True
    if is_much_slower(standby.stall_fraction, leader.stall_fraction):
        return False
    if leader.is_saturated and is_more_contended(leader.slowdown, standby.slowdown):
        if is_much_longer(standby.round_trip_s, leader.round_trip_s):
            return leader.backlog_s > ROUND_TRIPS_PER_MAP * standby.round_trip_s
        if is_much_more_contended(leader.slowdown, standby.slowdown):
            return True
    # Half of the limit above, so that a leader that yielded stays a standby.
    if standby.backlog_s > ROUND_TRIPS_PER_MAP * leader.round_trip_s / 2:
        return False
    return is_much_longer(leader.round_trip_s, standby.round_trip_s)


class Lease:
    def __init__(self, election_timeout_s: float) -> None:
        self._election_timeout_s = election_timeout_s
        self._owner: NodeId | None = None
        self._renewal = Prepare(NO_EPOCH, 0, 0, 0, False, 0)
        self._expires_at = self._active_at = -math.inf
        self._probes: dict[NodeId, tuple[float, Probe]] = {}

    def renew(self, peer: NodeId, prepare: Prepare, now: float) -> None:
        previous = self._renewal
        if (prepare.epoch, prepare.confirmed_round) > (previous.epoch, previous.confirmed_round):
            self._owner, self._renewal, self._expires_at = peer, prepare, now + prepare.lease_s

    def release(self, peer: NodeId, now: float) -> None:
        self._probes.pop(peer, None)
        if peer == self._owner:
            self._owner, self._expires_at = None, min(self._expires_at, now)

    def has_leader(self, now: float) -> bool:
        """Return whether an elected leader holds an unexpired lease."""
        return self._renewal.confirmed_round > 0 and now < self._expires_at

    def discount_stall(self, now: float) -> None:
        """Limit how much of the lease one gap between this holder's events uses up.

        A slow fsync here is no fault of the leader. When only the leader is silent, a standby's
        probes keep the gaps short.
        """
        if self._owner is not None:
            self._expires_at += max(now - self._active_at - self._election_timeout_s / 3, 0)
        self._active_at = now

    def evaluate_probe(self, peer: NodeId, probe: Probe, now: float) -> bool:
        """Return whether `peer` gets a pre-vote."""
        self._probes[peer] = now, probe
        leader = self._renewal
        extension_s = max(probe.min_lease_s - leader.lease_s, 0) if self._owner else 0
        if now < self._expires_at + extension_s:
            if leader.is_isolated and probe.has_aggregator:
                return True
            return peer == self._owner or (probe.preempts and _should_yield(leader, probe))
        # A healthier standby has priority for one timeout only: it may be unable to win.
        oldest_time = now - self._election_timeout_s
        return self._expires_at + extension_s < oldest_time or not any(
            other.preempts and is_much_slower(probe.stall_fraction, other.stall_fraction)
            for received_at, other in self._probes.values()
            if received_at > oldest_time
        )
