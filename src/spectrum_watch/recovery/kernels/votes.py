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
from spectrum_watch.recovery.kernels.bounds import Criterion, compute_floor, measure_offset
from spectrum_watch.recovery.query import REPORT_SCAN
from spectrum_watch.recovery.statistics import MAX_PROJECTION_COUNT

LAW_POINT_COUNT = 48
_MAX_LISTED_COUNT = 384
_MIN_LISTED_DEVIATION = 2.0

LAW_TYPE = np.dtype(
    [
        ("idle_variance", np.float64),
        ("idle_skewness", np.float64),
        ("terms", np.float64, LAW_POINT_COUNT),  # Ascending from 1.
        ("means", np.float64, LAW_POINT_COUNT),
        ("variances", np.float64, LAW_POINT_COUNT),  # Conditional on the exact score.
    ]
)
"""One receiver's proposal weight as a function of the channel's mean term."""

SCAN_TYPE = np.dtype(
    [
        ("law", LAW_TYPE),
        ("voter_count", np.int64),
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
def compute_vote_floors(
    criterion: Criterion,
    scans: Scans,
    channels: Integers,
    states: Flags,
    ceilings: Floats,
    maskings: Floats,
    sigma: float,
) -> Floats:
    """Return floors[state, scan]: the least vote, in standard deviations above an idle one, of a
    channel that reaches the state's ceiling. The columns of `states` are `channels`.

    Voters that are not contributors are taken not to hear the channel.
    """
    count = criterion.contributor_count
    floors, is_fitted = np.empty((len(states), len(scans))), np.empty(len(channels), np.bool_)
    for index, scan in enumerate(scans):
        for column, channel in enumerate(channels):
            is_fitted[column] = False
            for member in range(scan.fitted_count):
                is_fitted[column] |= scan.fitted[member] == channel
        law = scan.law
        noise_variance = compute_noise_variance(law, criterion, scan.voter_count)
        for row, ceiling in enumerate(ceilings):
            offset = measure_offset(
                criterion, states[row], ceiling, maskings, is_fitted, scan.fitted_count
            )
            term = compute_floor(offset, noise_variance, sigma)
            excess = interpolate(term, law.terms, law.means) - law.means[0]
            deviation = excess * count / compute_idle_deviation(scan, count)
            floors[row, index] = deviation if term >= law.terms[0] else -math.inf
    return floors


@compile_leaf
def flag_suspects(scans: Scans, floors: Floats, contributor_count: int, flags: Flags) -> bool:
    """Set `flags` for the channels that are not ruled out, in some state, by the scan with its
    highest floor. Return False if there are more of them than the scans list.

    A scan says nothing about the channels that it fitted.
    """
    is_complete = True
    for index, scan in enumerate(scans):
        lowest = math.inf
        for row in range(len(floors)):
            best = 0
            for other in range(len(scans)):
                best = other if floors[row, other] > floors[row, best] else best
            lowest = min(lowest, floors[row, index]) if best == index else lowest
        if lowest < math.inf:
            min_vote = compute_vote(scan, lowest, contributor_count)
            is_complete &= min_vote >= scan.min_listed_vote
            for listed in range(scan.listed_count):
                flags[scan.channels[listed]] |= scan.votes[listed] >= min_vote
            for member in range(scan.fitted_count):
                flags[scan.fitted[member]] = True
    return is_complete
