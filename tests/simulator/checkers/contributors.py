"""Promise 2: a map lists its contributors, and each one counts once.

The checker recomputes the map's scores from the measurements of exactly the
listed contributors. A sum with one receiver more or fewer does not match them. A covariance
map's scores depend on what the receivers have learned, so only `sums.py` checks those.
"""

import math

from spectrum_watch.protocol.bitmaps import convert_to_bitmap, iterate_bits
from spectrum_watch.protocol.records import Method, Status
from tests.simulator.workloads import TERM_VARIANCE
from tests.simulator.world import ViolationError

SCORE_TOLERANCE = 0.02
"""Rounding stays under 1%. One receiver in ten is about 10%."""


def list_contributors(record):
    return list(iterate_bits(convert_to_bitmap(record.contributors)))


def check_contributors(workload, record):
    for recovered in record.recovered:
        check_contributors(workload, recovered)
    groups = [record.contributors, *(ranges for _, ranges in record.excluded)]
    if sum(map(convert_to_bitmap, groups)) != record.get_roster():
        raise ViolationError(f"promise 2: frame {record.frame} lists a receiver twice")
    if record.status is Status.INSUFFICIENT or record.method is not Method.SOMP:
        return
    receivers = list_contributors(record)
    sigma = math.sqrt(len(receivers) * TERM_VARIANCE)
    for channel, tenths in zip(record.channels, record.score_tenths, strict=True):
        others = [other for other in record.channels if other != channel]
        expected = workload.compute_scores(record.frame, receivers, others)[channel]
        actual = len(receivers) + sigma * tenths / 10
        if abs(actual / expected - 1) > SCORE_TOLERANCE:
            raise ViolationError(
                f"promise 2: frame {record.frame}, channel {channel} has score {actual:.1f}, "
                f"but contributors {receivers} give {expected:.1f}"
            )
