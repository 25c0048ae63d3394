"""What a scan's votes say about the channels that no query has listed. See `recovery/votes.py`.

A scan is reduced once to a fixed-size record of its highest votes. Records cross between Python and
the kernels as bytes, so that those of several iterations can be joined.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import interpolate
from spectrum_watch.recovery.kernels.bounds import (
    Criterion,
    compute_floor,
    compute_term_floor,
    measure_offset,
)
from spectrum_watch.recovery.query import REPORT_SCAN, SCAN_WITHOUT_STEPS
from spectrum_watch.recovery.statistics import MAX_PROJECTION_COUNT

LAW_POINT_COUNT = 48
_MAX_LISTED_COUNT = 384
_MIN_LISTED_DEVIATION = 2.0
_MAX_IDLE_DEVIATION = 5.0
_MAX_EXTRA_MARGIN = 4.0
"""Half of a floor's excess over the idle votes, up to this, covers terms that follow no tabulated
law. It costs little, since the planner lists channels with such votes anyway."""

LAW_TYPE = np.dtype(
    [
        ("idle_variance", np.float64),
        ("idle_skewness", np.float64),
        ("terms", np.float64, LAW_POINT_COUNT),  # Ascending from 1.
        ("means", np.float64, LAW_POINT_COUNT),
        ("min_means", np.float64, LAW_POINT_COUNT),  # With or without fading.
        ("variances", np.float64, LAW_POINT_COUNT),  # Conditional on the exact score.
    ]
)
"""One receiver's proposal weight as a function of the channel's mean term."""

SCAN_TYPE = np.dtype(
    [
        ("law", LAW_TYPE),
        ("voter_count", np.int64),
        ("has_local_steps", np.int64),
        ("fitted_count", np.int64),
        ("listed_count", np.int64),
        ("min_listed_vote", np.int64),  # Every channel with at least this vote is listed.
        ("fitted", np.int16, MAX_PROJECTION_COUNT),
        ("channels", np.int16, _MAX_LISTED_COUNT + 4),
        ("votes", np.uint32, _MAX_LISTED_COUNT + 4),
    ]
)

Law = Any
Scan = Any
Scans = NDArray[Any]
Votes = NDArray[np.uint32]


@compile_entry_point
def summarize_scans(
    channels: Integers, reports: Integers, members: Flags, law: bytes, votes: Votes, count: int
) -> NDArray[np.uint8]:
    """Return a record for each state of a `TermTable` that reports a scan, from `count` voters."""
    scan_count = index = 0
    for flags in reports:
        scan_count += bool(flags & REPORT_SCAN)
    scans = np.empty(scan_count, SCAN_TYPE)
    channel_count = len(votes) // max(scan_count, 1)
    for row, flags in enumerate(reports):
        if flags & REPORT_SCAN:
            scan = scans[index]
            scan.law = np.frombuffer(law, LAW_TYPE)[0]
            scan.voter_count, scan.fitted_count = count, 0
            scan.has_local_steps = not flags & SCAN_WITHOUT_STEPS
            for column, channel in enumerate(channels):
                if members[row, column]:
                    scan.fitted[scan.fitted_count] = channel
                    scan.fitted_count += 1
            _list_highest_votes(scan, votes[index * channel_count : (index + 1) * channel_count])
            index += 1
    return scans.view(np.uint8)


@compile_leaf
def _list_highest_votes(scan: Scan, votes: Votes) -> None:
    min_vote = 0
    if len(votes) > _MAX_LISTED_COUNT:
        min_vote = compute_vote(scan, _MIN_LISTED_DEVIATION, scan.voter_count)
    channels, step = scan.channels, int(compute_idle_deviation(scan, scan.voter_count) / 4) + 1
    while True:
        count = 0
        for channel in range(len(votes)):
            channels[min(count, _MAX_LISTED_COUNT)] = channel
            count += votes[channel] >= min_vote
        if count <= _MAX_LISTED_COUNT:
            break
        min_vote, step = min_vote + step, step + step // 2 + 1
    scan.listed_count, scan.min_listed_vote = count, min_vote
    for index in range(count):
        scan.votes[index] = votes[channels[index]]


@compile_leaf
def compute_idle_deviation(scan: Scan, contributor_count: int) -> float:
    """Return the standard deviation of an idle channel's vote. Here and below, a scan with fewer
    voters than `contributor_count` is extrapolated: the others add an idle channel's weight."""
    return math.sqrt(max(scan.voter_count, contributor_count) * scan.law.idle_variance)


@compile_leaf
def compute_vote(scan: Scan, deviation: float, contributor_count: int) -> int:
    """Return the lowest vote that is `deviation` standard deviations above an idle channel's."""
    mean = scan.voter_count * scan.law.means[0]
    return math.ceil(max(mean + deviation * compute_idle_deviation(scan, contributor_count), 0.0))


@compile_leaf
def compute_deviation(scan: Scan, index: int) -> float:
    """Return the listed vote `index` in standard deviations above an idle channel's."""
    excess = scan.votes[index] - scan.voter_count * scan.law.means[0]
    return float(excess / compute_idle_deviation(scan, scan.voter_count))


@compile_leaf
def estimate_term(scan: Scan, index: int) -> float:
    """Return the mean term over the voters at which the listed vote `index` is expected."""
    return float(interpolate(scan.votes[index] / scan.voter_count, scan.law.means, scan.law.terms))


@compile_leaf
def compute_noise_variance(law: Law, criterion: Criterion, voter_count: int) -> float:
    """Return the variance of a mean term near the threshold, when it is estimated from votes."""
    count, term = criterion.contributor_count, criterion.threshold
    step = (term - 1) / 3
    rise = interpolate(term, law.terms, law.means) - interpolate(term - step, law.terms, law.means)
    variance = count * interpolate(term, law.terms, law.variances)
    variance += max(voter_count - count, 0) * law.idle_variance
    return float(variance / (max(rise, 1e-9) / step * count) ** 2)


@compile_leaf
def remove_skew(deviation: float, law: Law, voter_count: int) -> float:
    """Return the normal deviation with the same tail probability (Wilson-Hilferty)."""
    skewness = law.idle_skewness / math.sqrt(voter_count)
    root = max(1 + deviation * skewness / 2, 0.0) ** (1 / 3)
    return float(6 / skewness * (root - 1) + skewness / 6)


@compile_subroutine
def flag_fitted_columns(scans: Scans, channels: Integers) -> Flags:
    """Return [scan, column]: whether the scan fitted `channels[column]`."""
    is_fitted = np.zeros((len(scans), len(channels)), np.bool_)
    for index, scan in enumerate(scans):
        for column, channel in enumerate(channels):
            is_found = False
            for member in range(scan.fitted_count):
                is_found |= scan.fitted[member] == channel
            is_fitted[index, column] = is_found
    return is_fitted


@compile_leaf
def compute_vote_floor(
    criterion: Criterion, scan: Scan, fitted: Flags, state: Flags, ceiling: float, sigma: float
) -> float:
    """Return the least vote, in standard deviations above an idle one, of a channel that reaches
    `ceiling` at `state`. It is -inf if `scan`, which fitted `fitted`, says nothing about `state`.

    Voters that are not contributors are taken not to hear the channel.
    """
    count, law = criterion.contributor_count, scan.law
    offset = measure_offset(criterion, state, ceiling, fitted, scan.fitted_count)
    if not offset[0] or (criterion.is_coherent and scan.has_local_steps):
        return -math.inf
    term = compute_floor(offset, compute_noise_variance(law, criterion, scan.voter_count), sigma)
    term -= (offset[0] - term) * (compute_noise_factor(criterion, offset[0]) - 1)
    if term < law.terms[0]:
        return -math.inf
    excess = (interpolate(term, law.terms, law.min_means) - law.means[0]) * count
    if criterion.is_coherent:  # The other voters' terms may be under an idle channel's.
        excess -= max(scan.voter_count - count, 0) * law.means[0]
    floor = excess / compute_idle_deviation(scan, count)
    return float(floor - min(max(floor - _MAX_IDLE_DEVIATION, 0) / 2, _MAX_EXTRA_MARGIN))


@compile_leaf
def compute_noise_factor(criterion: Criterion, term: float) -> float:
    """Return a vote's deviation at mean term `term`, at most, over that at the threshold."""
    return math.sqrt(max(term / criterion.threshold, 1.0))


@compile_entry_point
def compute_own_floors(
    criterion: Criterion, scan_records: bytes, state: Flags, ceiling: float, sigma: float
) -> tuple[float, int]:
    """Return the least 8-bit term and the least vote at `state` of a channel that reaches `ceiling`
    there. `scan_records` holds the scan at `state`, if there is one."""
    min_vote = 0
    for scan in np.frombuffer(scan_records, SCAN_TYPE):
        floor = compute_vote_floor(criterion, scan, state, state, ceiling, sigma)
        min_vote = compute_vote(scan, floor, criterion.contributor_count)
    return compute_term_floor(criterion, state, ceiling, state), min_vote


@compile_leaf
def flag_suspects(scans: Scans, floors: Floats, contributor_count: int, flags: Flags) -> None:
    """Set `flags` for the channels that are not ruled out, in some state, by the scan with its
    highest floor.

    A scan says nothing about the channels that it fitted.
    """
    for index, scan in enumerate(scans):
        lowest = math.inf
        for row in range(len(floors)):
            best = 0
            for other in range(len(scans)):
                best = other if floors[row, other] > floors[row, best] else best
            lowest = min(lowest, floors[row, index]) if best == index else lowest
        if lowest < math.inf:
            min_vote = compute_vote(scan, lowest, contributor_count)
            for listed in range(scan.listed_count):
                flags[scan.channels[listed]] |= scan.votes[listed] >= min_vote
            for member in range(scan.fitted_count):
                flags[scan.fitted[member]] = True
