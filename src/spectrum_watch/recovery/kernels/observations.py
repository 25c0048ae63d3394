"""Builds the planner's `Model` of a frame from its latest exact terms and votes."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Columns,
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import count_flags, find_value, list_flagged
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.model import (
    CHANNEL_TYPE,
    HISTORY_LENGTH,
    Model,
    Observations,
    fit_model,
)
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.kernels.votes import (
    SCAN_TYPE,
    Scan,
    compute_deviation,
    compute_noise_variance,
    compute_vote,
    estimate_term,
    remove_skew,
)

_MAX_OPTIONAL_COUNT = 128
"""Of the candidates that no modelled query has ordered. A plan's work grows with the square of the
model's size, and a whole sub-band can stand out."""
_BISECTION_COUNT = 24
_MAX_SHARE = 0.9
_MIN_TERM_FRACTION = 0.42  # Of the threshold's excess over 1.
_NEW_CHANNEL_ODDS = 0.7
"""Times exp(sigma^2 / 2) / N, the odds that a channel that stands out by sigma is occupied."""
_MIN_WEAK_WEIGHT = 0.03
"""The least factor on those odds, for a channel that is weaker than any in the recent maps."""
_VOTE_EFFICIENCY = 0.75
"""The sigma of a vote over that of the exact score, with the gain of the local steps."""
_RECENT_CHANNEL_ODDS = 0.002
"""The same, without the division by N, for a channel of recent frames whose power has changed."""
_ODDS_EXPONENT = 0.7
_OWN_TURNOVER_FRACTION = 0.4
"""The part of the turnover that also separates the observed iterations from one another."""
_RECENT_TERM_VARIANCE = 6.0
"""Of one receiver's term near the threshold, between two frames."""


class Priors(NamedTuple):
    """What recent frames say about the first iteration's ordered candidates, and the noise."""

    odds: Floats
    """That the channel is still occupied, at the same power."""
    scores: Floats
    """In standard deviations above an idle channel."""
    noise_share: float
    """Of the first iteration's residual, or 0 if it is unknown."""
    min_score: float
    """The lowest in the recent maps. A new channel is rarely weaker."""


@compile_entry_point
def build_model(
    criterion: Criterion,
    counts: tuple[int, ...],
    tables: tuple[TermTable, ...],
    scan_records: tuple[bytes, ...],
    length: int,
    channel_count: int,
    turnover: float,
    priors: Priors,
    min_vote_sigma: float,
) -> Model:
    """Model the first `length` of HISTORY_LENGTH iterations, each with `counts` contributors.

    A fraction `turnover` of the contributors is assumed to change.
    """
    strengths, row_count = np.zeros(channel_count, np.float32), 1  # One row is for `priors`.
    for index in range(length):
        table, scans = tables[index], np.frombuffer(scan_records[index], SCAN_TYPE)
        _rate_candidates(criterion, table, scans, min_vote_sigma, strengths)
        row_count += len(table.reports) + len(table.prefix_terms) + len(scans)
    channels = _select_candidates(strengths, criterion.projection_count)
    candidates, size = np.zeros(len(channels), CHANNEL_TYPE), (row_count, len(channels))
    observations = Observations(
        np.zeros(size, np.bool_), np.full(size, np.nan), np.zeros(row_count),
        np.empty(row_count, np.int64), np.empty(HISTORY_LENGTH),
    )  # fmt: skip
    for column, candidate in enumerate(candidates):
        candidate["channel"] = channels[column]
    row = 0
    for index in range(length):
        table, scans = tables[index], np.frombuffer(scan_records[index], SCAN_TYPE)
        missing_fraction = abs(1 - counts[index] / criterion.contributor_count)
        observations.changed_fractions[index] = _OWN_TURNOVER_FRACTION * turnover + missing_fraction
        for later in range(row, row_count):
            observations.iterations[later] = index
        # Later observations replace the powers, and the scan that fitted most comes first.
        for scan_index in range(len(scans) - 1, -1, -1):
            scan = scans[scan_index]
            _add_votes(criterion, candidates, observations, channels, row, scan, min_vote_sigma)
            row += 1
        columns = np.empty((2, len(table.channels)), np.int64)
        for column, channel in enumerate(table.channels):
            columns[0, column], columns[1, column] = find_value(channels, channel), -1
        row = _add_table(criterion, candidates, observations, row, table, columns, counts[index])
    excesses = _apply_priors(criterion, candidates, priors, tables[0], counts[0], channel_count)
    _estimate_powers(candidates, priors.noise_share)
    _add_recent_terms(criterion, candidates, observations, row, excesses)
    _estimate_sites(candidates)
    model: Model = fit_model(criterion, candidates, observations, turnover)
    return model


@compile_subroutine
def _apply_priors(
    criterion: Criterion,
    candidates: NDArray[np.void],
    priors: Priors,
    table: TermTable,
    contributor_count: int,
    channel_count: int,
) -> Floats:
    """Set the prior odds. `table` is the first iteration's, with `contributor_count` answers.

    Return each candidate's recent term less 1, or NaN if it has none or its power has changed.
    """
    excesses, unit = np.full(len(candidates), np.nan), math.sqrt(2 / criterion.contributor_count)
    min_term = 1 + priors.min_score * unit * priors.noise_share
    weakest = _VOTE_EFFICIENCY * _convert_to_sigma(min_term, contributor_count)
    for column, candidate in enumerate(candidates):
        weight = math.erfc((weakest - candidate["sigma"]) / math.sqrt(2)) / 2
        candidate["prior_odds"] = _NEW_CHANNEL_ODDS * max(weight, _MIN_WEAK_WEIGHT) / channel_count
        index = find_value(table.channels[: len(priors.odds)], candidate["channel"])
        if index < 0:
            continue
        excess = max(priors.scores[index], 0) * unit
        expected = _convert_to_sigma(1 + excess * priors.noise_share, contributor_count)
        variance = 1 + (0.2 * expected) ** 2
        density = math.exp(-((candidate["sigma"] - expected) ** 2) / (2 * variance))
        unchanged_odds = priors.odds[index] * density / math.sqrt(variance)
        candidate["prior_odds"] = _RECENT_CHANNEL_ODDS + unchanged_odds
        if unchanged_odds > _RECENT_CHANNEL_ODDS:
            excesses[column] = excess
    return excesses


@compile_leaf
def _add_recent_terms(
    criterion: Criterion,
    candidates: NDArray[np.void],
    observations: Observations,
    row: int,
    excesses: Floats,
) -> None:
    """Write `_apply_priors`' result to `row`, as terms with every likely channel fitted."""
    for column, candidate in enumerate(candidates):
        observations.members[row, column] = candidate["presence"] > 0.5
    size = min(count_flags(observations.members[row]), criterion.max_support_size)
    for column, excess in enumerate(excesses):
        share = excess / (criterion.projection_count - size)
        observations.shares[row, column] = _MAX_SHARE if share > _MAX_SHARE else share
    observations.estimate_variances[row] = _RECENT_TERM_VARIANCE / criterion.contributor_count


@compile_leaf
def _convert_to_sigma(term: float, contributor_count: int) -> float:
    """The cube root makes the gamma law of an idle score normal."""
    return float((term ** (1 / 3) - 1) * math.sqrt(4.65 * contributor_count))


@compile_leaf
def _rate_candidates(
    criterion: Criterion,
    table: TermTable,
    scans: NDArray[Any],
    min_vote_sigma: float,
    strengths: Columns,
) -> None:
    """Set each candidate's strength: its latest term, or infinity if it was ordered."""
    min_term = 1 + _MIN_TERM_FRACTION * (criterion.threshold - 1)
    for scan in scans:
        min_vote = _choose_min_vote(criterion, scan, min_vote_sigma)
        for index in range(scan.listed_count):
            if scan.votes[index] >= min_vote and strengths[scan.channels[index]] < math.inf:
                strengths[scan.channels[index]] = estimate_term(scan, index)
    for column, channel in enumerate(table.channels):
        if column < len(table.prefix_terms):
            strengths[channel] = math.inf
        elif table.peak_terms[column] > min_term and strengths[channel] < math.inf:
            strengths[channel] = table.peak_terms[column]


@compile_subroutine
def _select_candidates(strengths: Columns, max_term: int) -> Integers:
    """Return the ordered channels and up to _MAX_OPTIONAL_COUNT of the strongest others."""
    low, high = np.float32(0), np.float32(max_term + 1)
    if _count_between(strengths, low) <= _MAX_OPTIONAL_COUNT:
        high = low
    for _ in range(_BISECTION_COUNT if high else 0):
        middle = np.float32((low + high) / 2)
        is_enough = _count_between(strengths, middle) <= _MAX_OPTIONAL_COUNT
        low, high = (low, middle) if is_enough else (middle, high)
    is_candidate = np.empty(len(strengths), np.bool_)
    for channel in range(len(strengths)):
        is_candidate[channel] = strengths[channel] > high
    channels: Integers = list_flagged(is_candidate)
    return channels


@compile_leaf
def _count_between(strengths: Columns, limit: np.float32) -> int:
    """Return how many finite `strengths` exceed `limit`."""
    count = 0
    for channel in range(len(strengths)):
        count += (strengths[channel] > limit) & (strengths[channel] < math.inf)
    return count


@compile_leaf
def _choose_min_vote(criterion: Criterion, scan: Scan, min_vote_sigma: float) -> int:
    """Return the lowest vote that stands out, such that at most M channels have it."""
    skewness = scan.law.idle_skewness / math.sqrt(scan.voter_count)
    deviation = min_vote_sigma + skewness * (min_vote_sigma**2 - 1) / 6  # Cornish-Fisher.
    min_vote: int = compute_vote(scan, deviation, scan.voter_count)
    while True:
        count, lowest = 0, 1 << 32
        for vote in scan.votes[: scan.listed_count]:
            if vote >= min_vote:
                count, lowest = count + 1, min(lowest, vote + 0)
        if count <= criterion.projection_count:
            return min_vote
        min_vote = lowest + 1


@compile_leaf
def _add_votes(
    criterion: Criterion,
    candidates: NDArray[np.void],
    observations: Observations,
    channels: Integers,
    row: int,
    scan: Scan,
    min_vote_sigma: float,
) -> None:
    """Write the terms that a scan's highest votes imply to `row`."""
    for channel in scan.fitted[: scan.fitted_count]:
        observations.members[row, find_value(channels, channel + 0)] = True
    dimension = criterion.projection_count - scan.fitted_count - 1
    observations.estimate_variances[row] = compute_noise_variance(
        scan.law, criterion, scan.voter_count
    )
    min_vote = _choose_min_vote(criterion, scan, min_vote_sigma)
    for index in range(scan.listed_count):
        if scan.votes[index] < min_vote:
            continue
        column = find_value(channels, scan.channels[index] + 0)
        if column < 0:
            continue
        term = estimate_term(scan, index)
        share = _add_term(candidates, observations, row, column, term, dimension)
        candidate = candidates[column]
        sigma = remove_skew(compute_deviation(scan, index), scan.law, scan.voter_count)
        candidate["sigma"] = max(candidate["sigma"], sigma)
        candidate["fitted_power"], candidate["unfitted_power"] = 0, share


@compile_leaf
def _add_table(
    criterion: Criterion,
    candidates: NDArray[np.void],
    observations: Observations,
    row: int,
    table: TermTable,
    scratch: Integers,
    contributor_count: int,
) -> int:
    """Write one iteration's exact terms from `row` on. Return the next row.

    `scratch[0]` holds the model's column for each of the table's, and `scratch[1]` holds -1.
    """
    columns, power_sizes = scratch[0], scratch[1]
    for index, column in enumerate(columns):
        if column >= 0:
            candidate = candidates[column]
            sigma = _convert_to_sigma(table.peak_terms[index], contributor_count)
            # Local steps can show a channel in the votes that is masked in every measured state.
            earlier_sigma = -math.inf if criterion.is_coherent else candidate["sigma"] - 1
            candidate["sigma"] = max(sigma, earlier_sigma)
            candidate["masking"] = max(table.maskings[index], 1e-9)
    prefix_count = len(table.prefix_terms)
    for index, term in enumerate(table.prefix_terms):
        for later in range(row + index + 1, row + prefix_count):
            observations.members[later, columns[index]] = True
        dimension = criterion.projection_count - index - 1
        _add_term(candidates, observations, row + index, columns[index], term, dimension)
    row += prefix_count
    for state in range(len(table.reports)):
        size = count_flags(table.members[state])
        for index, column in enumerate(columns):
            is_member, term = table.members[state, index], table.terms[state, index]
            if column >= 0:
                observations.members[row, column] = is_member
            if column >= 0 and not math.isnan(term):
                dimension = criterion.projection_count - size - 1 + is_member
                share = _add_term(candidates, observations, row, column, term, dimension)
                if size > power_sizes[index]:
                    power_sizes[index], candidate = size, candidates[column]
                    candidate["fitted_power"] = share / (1 - share) if is_member else 0
                    candidate["unfitted_power"] = 0 if is_member else share
        row += 1
    return row


@compile_leaf
def _add_term(
    candidates: NDArray[np.void],
    observations: Observations,
    row: int,
    column: int,
    term: float,
    dimension: int,
) -> float:
    """Record one term, and return its share of the residual."""
    candidate = candidates[column]
    share = observations.shares[row, column] = min(max(term - 1, 0) / dimension, _MAX_SHARE)
    candidate["peak_term"] = max(candidate["peak_term"], term)
    return share


@compile_leaf
def _estimate_powers(candidates: NDArray[np.void], known_noise_share: float) -> None:
    """Fill in each candidate's presence and power."""
    noise_share = 1.0
    for candidate in candidates:
        likelihood = math.exp(-(max(candidate["sigma"], 0) ** 2) / 2)
        odds = candidate["prior_odds"] / max(likelihood, 1e-30)
        # Large odds rest on tails that the priors only approximate.
        presence = candidate["presence"] = 1 - 1 / (1 + min(odds, odds**_ODDS_EXPONENT))
        noise_share -= presence * candidate["unfitted_power"]
    noise_share = known_noise_share or max(noise_share, 1 - _MAX_SHARE)
    for candidate in candidates:
        power = candidate["fitted_power"] + candidate["unfitted_power"]
        candidate["power"] = power * candidate["presence"] / noise_share


@compile_leaf
def _estimate_sites(candidates: NDArray[np.void]) -> None:
    """Fill in how local each channel is. One that has only votes is as local as the others."""
    masking_sum, share_sum = 0.06, 0.05
    for candidate in candidates:
        if candidate["masking"] and candidate["presence"] > 0.5:
            masking_sum += candidate["masking"]
            share_sum += candidate["power"] / (1 + candidate["power"])
    locality, carrier, previous_channel = (masking_sum / share_sum) ** 1.5, 0, -2
    for column, candidate in enumerate(candidates):
        share = candidate["power"] / (1 + candidate["power"])
        masking = candidate["masking"] = candidate["masking"] or min(share * locality + 0.01, 1.0)
        candidate["coverage"] = min((2 * share + 0.1) / masking, 1.0)
        carrier = carrier if candidate["channel"] == previous_channel + 1 else column
        candidate["carrier"], previous_channel = carrier, candidate["channel"]
        candidate["local_power"] = candidate["presence"] * max(masking - share, 0)
