"""Builds the planner's model of a frame (`forecast.Model`) from exact terms and votes."""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.kernels.algebra import (
    Floats,
    Integers,
    compile_entry_point,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.forecast import Model, Singles, compute_interference
from spectrum_watch.recovery.kernels.terms import TermTable

_MAX_SHARE = 0.9


class Observations(NamedTuple):
    """A row is a state and a column is one of the ascending `channels`."""

    channels: Integers
    members: Singles
    shares: Floats
    uncertainties: Singles
    fitted_powers: Floats
    """From the latest observation with most fitted, in units of its residual, for its members."""
    unfitted_powers: Floats
    """The same for the other channels."""
    sigmas: Floats
    """How far the channel stood out from an idle one."""
    peak_terms: Floats
    maskings: Floats


@compile_entry_point
def add_votes(
    criterion: Criterion,
    observations: Observations,
    row: int,
    fitted: Integers,
    channels: Integers,
    terms: Floats,
    sigmas: Floats,
    variance: float,
    changed_fraction: float,
) -> int:
    """Write a scan's estimated `terms` of `channels` to `row`. Return the next row."""
    for column in np.searchsorted(observations.channels, fitted):
        observations.members[row, column] = 1
    dimension = criterion.projection_count - len(fitted) - 1
    uncertainty = variance * criterion.contributor_count / (4 * criterion.threshold)
    for index, column in enumerate(np.searchsorted(observations.channels, channels)):
        share = _add_term(observations, row, column, terms[index], dimension, changed_fraction)
        observations.uncertainties[row, column] += uncertainty
        observations.sigmas[column] = max(observations.sigmas[column], sigmas[index])
        _set_power(observations, column, share, False)
    return row + 1


@compile_entry_point
def add_table(
    criterion: Criterion,
    observations: Observations,
    row: int,
    table: TermTable,
    contributor_count: int,
    changed_fraction: float,
) -> int:
    """Write one iteration's exact terms from `row` on. Return the next row."""
    columns = np.searchsorted(observations.channels, table.channels)
    for index, column in enumerate(columns):
        channels = observations.channels
        if column == len(channels) or channels[column] != table.channels[index]:
            columns[index] = -1
            continue
        excess = table.peak_terms[index] - 1
        # The cube root makes the gamma law of an idle score normal.
        sigma = (max(1 + excess, 0.0) ** (1 / 3) - 1) * math.sqrt(4.65 * contributor_count)
        # Local steps can show a channel in the votes that is masked in every measured state.
        observations.sigmas[column] = max(sigma, observations.sigmas[column] - 1)
        observations.maskings[column] = max(table.maskings[index], 1e-9)
    for index, term in enumerate(table.prefix_terms):
        for column in columns[:index]:
            observations.members[row, column] = 1
        dimension = criterion.projection_count - index - 1
        _add_term(observations, row, columns[index], term, dimension, changed_fraction)
        row += 1
    power_sizes = np.full(len(columns), -1)
    for state in range(len(table.reports)):
        size = table.members[state].sum()
        for index, column in enumerate(columns):
            is_member, term = table.members[state, index], table.terms[state, index]
            if column >= 0:
                observations.members[row, column] = is_member
            if column >= 0 and not math.isnan(term):
                dimension = criterion.projection_count - size - 1 + is_member
                share = _add_term(observations, row, column, term, dimension, changed_fraction)
                if size > power_sizes[index]:
                    power_sizes[index] = size
                    _set_power(observations, column, share, is_member)
        row += 1
    return row


@compile_leaf
def _add_term(
    observations: Observations,
    row: int,
    column: int,
    term: float,
    dimension: int,
    changed_fraction: float,
) -> float:
    """Record one term, and return its share of the residual."""
    share = observations.shares[row, column] = min(max(term - 1, 0) / dimension, _MAX_SHARE)
    spread = 2 * term + observations.maskings[column] * dimension * max(term - 1, 0) / (
        2 * term + 1
    )
    observations.uncertainties[row, column] = changed_fraction * spread / 4
    observations.peak_terms[column] = max(observations.peak_terms[column], term)
    return float(share)


@compile_leaf
def _set_power(observations: Observations, column: int, share: float, is_member: bool) -> None:
    observations.fitted_powers[column] = share / (1 - share) if is_member else 0
    observations.unfitted_powers[column] = 0 if is_member else share


@compile_entry_point
def fit_model(criterion: Criterion, observations: Observations, prior_odds: Floats) -> Model:
    row_count, column_count = observations.members.shape
    presences, powers = np.empty(column_count), np.empty(column_count)
    distances = np.empty(column_count, np.float32)
    noise_share = 1.0
    for column, sigma in enumerate(observations.sigmas):
        presences[column] = 1 / (1 + math.exp(-(max(sigma, 0) ** 2) / 2) / prior_odds[column])
        noise_share -= presences[column] * observations.unfitted_powers[column]
    dimension = criterion.projection_count - min(presences.sum(), criterion.max_support_size)
    for column in range(column_count):
        power = observations.fitted_powers[column] + observations.unfitted_powers[column]
        power = powers[column] = presences[column] * power / max(noise_share, 1 - _MAX_SHARE)
        distances[column] = 1 / dimension + power / (1 + power)
    members, shares = observations.members, observations.shares
    model = Model(
        members, np.empty(members.shape, np.float32), observations.uncertainties, powers,
        np.empty(column_count), np.empty(column_count, np.int64), np.empty(column_count),
        distances, presences,
    )  # fmt: skip
    _estimate_sites(observations, model)
    for row in range(row_count):
        for column, power in enumerate(compute_interference(model, members[row])):
            model.row_powers[row, column] = power * shares[row, column] / (1 - shares[row, column])
    return model


@compile_leaf
def _estimate_sites(observations: Observations, model: Model) -> None:
    """Fill in how local each channel is. One that has only votes is as local as the others."""
    channels, maskings = observations.channels, observations.maskings
    masking_sum, share_sum = 0.06, 0.05
    for column, power in enumerate(model.powers):
        if maskings[column] and model.presences[column] > 0.5:
            masking_sum, share_sum = masking_sum + maskings[column], share_sum + power / (1 + power)
    for column, power in enumerate(model.powers):
        share = power / (1 + power)
        if not maskings[column]:
            maskings[column] = min(share * (masking_sum / share_sum) ** 1.5 + 0.01, 1.0)
        model.coverages[column] = min((2 * share + 0.1) / maskings[column], 1.0)
        is_adjacent = column > 0 and channels[column] == channels[column - 1] + 1
        model.carriers[column] = model.carriers[column - 1] if is_adjacent else column
        model.local_powers[column] = model.presences[column] * max(maskings[column] - share, 0)
