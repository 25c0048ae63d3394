"""Turns a frame's iterations into the states that SOMP probably visits, for the planner."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.iteration import Evidence, create_criterion
from spectrum_watch.recovery.kernels.algebra import Floats, Integers
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.forecast import (
    Model,
    Paths,
    plan_trunk,
    predict_order,
    sample_paths,
)
from spectrum_watch.recovery.kernels.model import Observations, add_table, add_votes, fit_model
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import Scan, compute_noise_variance, remove_skew

_MIN_VOTE_SIGMA = 3.1
_MIN_TERM_FRACTION = 0.42  # Of the threshold's excess over 1.
_NEW_CHANNEL_ODDS = 0.5
"""Times exp(sigma^2 / 2) / N, the odds that a channel that stands out by sigma is occupied."""
_RECENT_CHANNEL_ODDS = 0.001
"""The same, without the division by N, for a channel of recent frames."""

# Common random numbers make a plan a pure function of the iterations.
_NORMALS = np.random.default_rng(0).standard_normal(16381)


class Forecast(NamedTuple):
    channels: Integers
    """In the predicted order of selection. They are the columns of the other arrays."""
    presences: Floats
    peak_terms: Floats
    """The largest that was measured, or estimated from votes."""
    paths: Paths


def forecast_paths(
    shape: Shape,
    criterion: Criterion,
    history: Sequence[Evidence],
    turnover: float,
    base_sigma: float,
    sampling_work: int,
) -> Forecast:
    """Sample SOMP's paths over `criterion.contributor_count` contributors.

    A fraction `turnover` of them is assumed to change.
    """
    voted = [[_list_voted_channels(shape, scan) for scan in item.scans] for item in history]
    is_candidate = np.zeros(shape.channel_count, np.bool_)
    min_term = 1 + _MIN_TERM_FRACTION * (criterion.threshold - 1)
    for item, groups in zip(history, voted, strict=True):
        table = item.table
        ordered = table.channels[: len(table.prefix_terms)]
        for group in (ordered, table.channels[table.peak_terms > min_term], *groups):
            is_candidate[group] = True
    channels = is_candidate.nonzero()[0]
    observations = _collect_observations(criterion, history, voted, channels, turnover)
    prior_odds = np.full(len(channels), _NEW_CHANNEL_ODDS / shape.channel_count)
    if len(history) == 1:
        prior_odds[channels.searchsorted(ordered)] = _RECENT_CHANNEL_ODDS
    model = fit_model(criterion, observations, prior_odds)

    order, selected_count, terms, deviations = predict_order(criterion, model)
    model = Model(*[array.take(order, axis=-1) for array in model])
    terms, deviations = terms.take(order, axis=1), deviations.take(order, axis=1)
    maskings = observations.maskings[order]
    # If the first skip fails, the query measures nothing of the path, so it keeps full margins.
    base_criterion = create_criterion(shape, criterion.contributor_count)
    trunk = plan_trunk(
        criterion,
        base_criterion,
        terms[: selected_count + 1],
        deviations,
        model.presences,
        maskings,
        base_sigma,
    )
    paths = sample_paths(criterion, model, trunk, maskings, _NORMALS, sampling_work)
    return Forecast(channels[order], model.presences, observations.peak_terms[order], paths)


def _list_voted_channels(shape: Shape, scan: Scan) -> Integers:
    """Return the channels whose vote stands out, at most M of them."""
    skewness = scan.width.idle_skewness / math.sqrt(scan.voter_count)
    deviation = _MIN_VOTE_SIGMA + skewness * (_MIN_VOTE_SIGMA**2 - 1) / 6  # Cornish-Fisher.
    channels = scan.flag_votes(deviation).nonzero()[0]
    if len(channels) > shape.projection_count:
        return channels[scan.votes[channels].argsort(kind="stable")[-shape.projection_count :]]
    return channels


def _collect_observations(
    criterion: Criterion,
    history: Sequence[Evidence],
    voted: list[list[Integers]],
    channels: Integers,
    turnover: float,
) -> Observations:
    row_count = sum(
        len(e.table.reports) + len(e.table.prefix_terms) + len(e.scans) for e in history
    )
    size = row_count, len(channels)
    observations = Observations(
        channels, np.zeros(size, np.float32), np.zeros(size), np.full(size, np.inf, np.float32),
        *np.zeros((5, len(channels))),
    )  # fmt: skip
    row = 0
    for item, groups in zip(history, voted, strict=True):
        count = item.contributor_count
        changed = turnover + abs(1 - count / criterion.contributor_count)
        # The scan that fitted most goes last, because later observations replace the powers.
        for scan, group in sorted(zip(item.scans, groups, strict=True), key=_count_fitted):
            skewness = scan.width.idle_skewness / math.sqrt(count)
            sigmas = remove_skew(scan.compute_deviations(group), skewness)
            variance = compute_noise_variance(scan.width, criterion, count)
            votes = scan.fitted, group, scan.estimate_terms(group), sigmas
            row = add_votes(criterion, observations, row, *votes, variance, changed)
        row = add_table(criterion, observations, row, item.table, count, changed)
    return observations


def _count_fitted(pair: tuple[Scan, Integers]) -> int:
    return len(pair[0].fitted)
