"""Promise 5: maps equal centralized SOMP, and a healthy cluster saves them within 200 ms."""

from functools import cache

from scipy.stats import gamma

from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.contributors import compute_scores, list_contributors
from tests.simulator.clients import (
    CHANNEL_COUNT,
    DATASET_FRAME_COUNT,
    PROJECTION_COUNT,
    RECEIVER_COUNT,
)
from tests.simulator.world import UNIX_OFFSET_S, ViolationError

MIN_MATCH_RATE = 0.95
MAX_LATENCY_S = 0.2


@cache
def get_threshold(receiver_count):
    variance = 2 * (PROJECTION_COUNT - 1) / (PROJECTION_COUNT + 2)
    return gamma.isf(1e-9 / CHANNEL_COUNT, receiver_count / variance, scale=variance)


@cache
def run_somp(dataset_index, receivers):
    support = []
    while len(support) < 3 * PROJECTION_COUNT // 4:
        scores = compute_scores(dataset_index, list(receivers), support)
        if scores.max() < get_threshold(len(receivers)):
            break
        support.append(int(scores.argmax()))
    return tuple(sorted(support))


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
        receivers = tuple(list_contributors(record))
        if record.status is not Status.INSUFFICIENT:
            expected = run_somp(record.frame % DATASET_FRAME_COUNT, receivers)
            self._matches.append(record.channels == expected)
        end_time = self._cluster.configuration.band.get_start_time(record.end_frame)
        self.latency_s = UNIX_OFFSET_S + self._cluster.world.now - end_time
        if self.is_healthy and (self.latency_s > MAX_LATENCY_S or len(receivers) < RECEIVER_COUNT):
            raise ViolationError(
                f"promise 5: without faults, frame {record.frame} took {self.latency_s:.3f} s "
                f"and has {len(receivers)} contributors"
            )
