"""A holder's rule for pre-votes. It decides when an election may start, and affects no promise."""

import math

from spectrum_watch.configuration import NodeId
from spectrum_watch.protocol.replication import NO_EPOCH, Prepare, Probe
from spectrum_watch.replication.responsiveness import is_much_slower


class Lease:
    def __init__(self, election_timeout_s: float) -> None:
        self._election_timeout_s = election_timeout_s
        self._owner: NodeId | None = None
        self._renewal = Prepare(NO_EPOCH, 0, 0, 0, False, 0)
        self._expires_at = self._active_at = -math.inf

    def renew(self, peer: NodeId, prepare: Prepare, now: float) -> None:
        previous = self._renewal
        if (prepare.epoch, prepare.confirmed_round) > (previous.epoch, previous.confirmed_round):
            self._owner, self._renewal, self._expires_at = peer, prepare, now + prepare.lease_s

    def release(self, peer: NodeId, now: float) -> None:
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
        leader = self._renewal
        extension_s = max(probe.min_lease_s - leader.lease_s, 0) if self._owner else 0
        if peer == self._owner or now >= self._expires_at + extension_s:
            return True
        is_better = leader.yields or is_much_slower(leader.responsiveness, probe.responsiveness)
        return (probe.preempts and is_better) or (probe.has_aggregator and leader.is_isolated)
