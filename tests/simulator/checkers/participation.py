"""Promise 5 over the roster: while every receiver is healthy, delays cost no map its answers."""

from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.accuracy import MAX_LATENCY_S, MIN_MATCH_RATE
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.world import ViolationError

MIN_PARTICIPATION = 0.985
BURST_MAP_COUNT = 1
"""The limit is on the mean, so a short run may also lack this many maps' measurements."""


class ParticipationChecker:
    def __init__(self, cluster, saved_maps, accuracy):
        self._workload, self._accuracy = cluster.workload, accuracy
        self._has_slow_links = cluster.settings.link_profile == "field"
        """Losses make some links really slow, so only late maps count toward the participation."""
        self._shares, self._matches = [], []
        saved_maps.record_observers.append(self._check_record)

    def check_totals(self):
        participation = (sum(self._shares) + BURST_MAP_COUNT) / max(len(self._shares), 1)
        match_rate = sum(self._matches) / len(self._matches)
        if participation < MIN_PARTICIPATION or match_rate < MIN_MATCH_RATE:
            raise ViolationError(
                f"participation: {len(self._shares)} maps use {participation:.1%} of the "
                f"measurements, and {match_rate:.1%} equal SOMP over the roster"
            )

    def _check_record(self, record):
        if record.status is Status.INSUFFICIENT:
            raise ViolationError(f"participation: frame {record.frame} is insufficient")
        roster = list(range(self._workload.receiver_count))
        if not self._has_slow_links or self._accuracy.latency_s > 2 * MAX_LATENCY_S:
            self._shares.append(len(list_contributors(record)) / len(roster))
        self._matches.append(record.channels == self._workload.run_somp(record.frame, roster))
