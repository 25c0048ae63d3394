"""Promise 5: maps equal centralized SOMP, and a healthy cluster saves them within 200 ms."""

from spectrum_watch.protocol.records import Method, Status
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.workloads import PROJECTION_COUNT
from tests.simulator.world import UNIX_OFFSET_S, ViolationError

MIN_MATCH_RATE = 0.95
MAX_LATENCY_S = 0.2


class AccuracyChecker:
    def __init__(self, cluster, saved_maps):
        self._cluster = cluster
        self._matches = []
        self.is_healthy = False
        """No fault has happened, so every map must be complete and on time."""
        self.latency_s = float("inf")
        saved_maps.record_observers.append(self._check_record)

    def check_match_rate(self):
        mismatch_count = self._matches.count(False)
        if mismatch_count > max(1, (1 - MIN_MATCH_RATE) * len(self._matches)):
            raise ViolationError(
                f"promise 5: {mismatch_count} of {len(self._matches)} maps differ from SOMP"
            )

    def _check_record(self, record):
        for item in (record, *record.recovered):
            if item.method is not Method.SOMP:
                self._check_covariance_map(item)
            elif item.status is not Status.INSUFFICIENT:
                expected = self._cluster.workload.run_somp(item.frame, list_contributors(item))
                self._matches.append(item.channels == expected)
        end_time = self._cluster.configuration.band.get_start_time(record.end_frame)
        self.latency_s = UNIX_OFFSET_S + self._cluster.world.now - end_time
        if self.is_healthy and not self._is_expected_without_faults(record):
            raise ViolationError(
                f"promise 5: without faults, frame {record.frame} took {self.latency_s:.3f} s "
                f"and has {len(list_contributors(record))} contributors"
            )

    def _check_covariance_map(self, item):
        occupied = self._cluster.workload.list_occupied_channels(item.frame)
        if len(occupied) < 3 * PROJECTION_COUNT // 4 or not set(item.channels) <= set(occupied):
            raise ViolationError(
                f"promise 5: frame {item.frame} has the channels {occupied}, "
                f"but a covariance map of {item.channels}"
            )

    def _is_expected_without_faults(self, record):
        """A lossy link can cost a retransmission timeout, and a hard frame many round trips."""
        if self._cluster.settings.link_profile not in ("loopback", "lan"):
            return record.status is not Status.INSUFFICIENT
        return self.latency_s <= MAX_LATENCY_S and not record.excluded
