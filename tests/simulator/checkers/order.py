"""Promise 3: maps arrive in frame order without gaps, and `insufficient` means under 60%."""

from spectrum_watch.protocol.records import Status
from tests.simulator.checkers.contributors import list_contributors
from tests.simulator.cluster import GATEWAY
from tests.simulator.world import UNIX_OFFSET_S, ViolationError

CLOCK_ERROR_S = 0.01


class OrderChecker:
    def __init__(self, cluster, saved_maps):
        self._cluster = cluster
        self._saved_maps = saved_maps
        self._end_frame = cluster.configuration.first_frame
        saved_maps.record_observers.append(self._check_record)

    def check_gateway(self):
        """Compare the production gateway's stream with the saved log, and return its end."""
        follower = self._cluster.world.processes[GATEWAY].machine
        if follower is None:
            return 0
        expected = [entry.record for entry in self._saved_maps.saved[1:]]
        actual = [entry.record for entry in follower.tail.entries]
        if actual != expected[: len(actual)]:
            raise ViolationError("promise 3: the gateway's stream is no prefix of the saved log")
        return follower.tail.end_frame

    def _check_record(self, record):
        if record.frame != self._end_frame:
            raise ViolationError(f"promise 3: frame {record.frame} follows {self._end_frame - 1}")
        self._end_frame = record.end_frame
        count, roster_size = len(list_contributors(record)), record.get_roster().bit_count()
        is_insufficient = record.status is Status.INSUFFICIENT
        if is_insufficient != (5 * count < 3 * roster_size) or (
            is_insufficient and record.channels
        ):
            raise ViolationError(
                f"promise 3: frame {record.frame} is {record.status.name} "
                f"with {count} of {roster_size} receivers"
            )
        end_time = self._cluster.configuration.band.get_start_time(record.end_frame)
        if end_time > UNIX_OFFSET_S + self._cluster.world.now + CLOCK_ERROR_S:
            raise ViolationError(f"promise 3: future frame {record.end_frame - 1} was closed")
