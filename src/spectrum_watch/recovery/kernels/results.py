"""Reads a solved frame, and the inputs of its crowding test, from the last iteration."""

import math

import numpy as np

from spectrum_watch.recovery.kernels.algebra import Floats, Integers, compile_entry_point
from spectrum_watch.recovery.kernels.arrays import count_flags
from spectrum_watch.recovery.kernels.bounds import VOTE_SIGMA, Criterion
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Votes,
    compute_deviation,
    estimate_term,
    remove_skew,
)


@compile_entry_point
def describe_members(
    criterion: Criterion, table: TermTable, rows: Integers, term_variance: float
) -> tuple[Integers, Floats, float]:
    """Describe the last state of the path `rows`.

    Return its ascending channels and their supporter counts, their scores, and its residual level.
    """
    count, last = criterion.contributor_count, rows[-1]
    members = table.members[last]
    details, scores = np.empty((2, count_flags(members)), np.int64), np.empty(count_flags(members))
    for column, channel in enumerate(table.channels):
        excess = table.terms[last, column] - 1
        if not members[column]:
            continue
        index = 0
        for other in range(len(table.prefix_terms)):
            index += members[other] and (table.channels[other], other) < (channel, column)
        # (sum of (t - 1))^2 / (sum of (t - 1)^2 - L v), clipped to 1..L.
        square = excess * excess + 1e-30
        spread = table.mean_squares[last, column] - 2 * excess - (1 + term_variance)
        details[0, index] = channel
        details[1, index] = max(count * square / max(spread, square) + 0.5, 1.0)
        scores[index] = excess * math.sqrt(count / term_variance)
    return details, scores, table.levels_db[last]


@compile_entry_point
def list_margins(criterion: Criterion, table: TermTable, rows: Integers) -> Floats:
    """Return an `occupancy.Margin` for each channel whose best term on the path is near the
    threshold."""
    threshold, first = criterion.threshold, table.members[rows[0]]
    dimension = criterion.projection_count - count_flags(first)
    margins, count = np.empty((len(first), 3)), 0
    for column, masking in enumerate(table.maskings):
        term = 0.0
        for row in rows:
            if table.members[row, column] == first[column] and table.terms[row, column] > term:
                term = table.terms[row, column]
        if term and abs(term - threshold) < (threshold - 1) / 2:
            sign = 1 if table.members[rows[-1], column] else -1
            margins[count, 0] = criterion.contributor_count * abs(term - threshold) * sign
            margins[count, 1] = term - (1 + threshold) / 2
            margins[count, 2] = 2 * term * term + masking * dimension * (term - 1) / 2
            count += 1
    return margins[:count]


@compile_entry_point
def describe_others(
    table: TermTable, row: int, scan_record: bytes, votes: Votes
) -> tuple[Floats, Floats]:
    """Describe the channels outside state `row`, with one scan and its `votes`.

    Return the terms of those that stand out, and all votes in standard deviations of an idle one.
    """
    channel_count, scan = len(votes), np.frombuffer(scan_record, SCAN_TYPE)[0]
    is_listed, is_fitted = np.zeros(channel_count, np.bool_), np.zeros(channel_count, np.bool_)
    terms, count = np.empty(len(table.channels) + scan.listed_count), 0
    for column, channel in enumerate(table.channels):
        is_listed[channel], is_fitted[channel] = True, table.members[row, column]
        term = table.terms[row, column]
        if math.isnan(term):
            term = table.peak_terms[column]
            for other in table.terms[:, column]:
                term = other if other < term else term
        if not table.members[row, column]:
            terms[count], count = term, count + 1
    # An idle channel with a high vote has a far lower term than the vote implies.
    logarithm = math.log(channel_count)
    idle_peak_sigma = math.sqrt(2 * logarithm - math.log(4 * math.pi * logarithm))
    for index in range(scan.listed_count):
        sigma = remove_skew(compute_deviation(scan, index), scan.law, scan.voter_count)
        if sigma >= max(idle_peak_sigma, VOTE_SIGMA) and not is_listed[scan.channels[index]]:
            terms[count], count = estimate_term(scan, index), count + 1
    for index in range(scan.fitted_count):
        is_fitted[scan.fitted[index]] = True

    deviations, other_count, total = np.empty(channel_count), 0, 0
    for channel in range(channel_count):
        if not is_fitted[channel]:
            deviations[other_count], other_count = votes[channel], other_count + 1
            total += votes[channel]
    variance = total / max(other_count, 1) * scan.law.idle_variance / scan.law.means[0]
    for index in range(other_count if variance else 0):
        deviations[index] *= 1 / math.sqrt(variance)
    return terms[:count], deviations[:other_count]
