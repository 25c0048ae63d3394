"""The planner's model: it predicts each channel's term, and its deviation, at any state.

An error here costs bytes or iterations, never a channel. The model gives each channel a power in
units of the noise. Its share of the residual is its power over the sum of the noise and all
unfitted powers. The power that a measured term implies still varies with the state: by drift, and
by masking between channels of one site. So its logarithm is a Bayesian linear regression on
features of the state, one regression per channel. `observations.py` builds the model.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.recovery.kernels.algebra import (
    Flags,
    Floats,
    Integers,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import count_flags, take_items
from spectrum_watch.recovery.kernels.bounds import Criterion

HISTORY_LENGTH = 3
"""The latest iterations that a model uses."""

# A feature's weight has a standard normal prior, so its scale is the prior's deviation. The first
# features are one offset per iteration, for that iteration's own contributors.
_INTERCEPT, _SHARED_MASKING, _CARRIER_MASKING, _FIXED_FEATURE_COUNT = range(
    HISTORY_LENGTH, HISTORY_LENGTH + 4
)
_MAX_OBSERVATION_COUNT = 96  # Per channel.
_MAX_LOGARITHM = 20.0

# These maximise the likelihood of the next iteration's terms (journal/decisions/fusion/planner.md).
_POWER_OFFSET = 0.8  # Of the power at the threshold.
_INTERCEPT_DEVIATION = 0.4
_SHARED_MASKING_DEVIATION = 0.2
_CARRIER_MASKING_DEVIATION = 0.62
_OTHER_SITE_DEVIATIONS = (0.04, 0.24)  # Of masking by another carrier, at a coverage of 1 and of 0.
_DRIFT_FACTOR = 1.2
_CARRIER_DRIFT_FACTOR = 0.2
_LOCAL_SPREAD_FACTOR = 0.4  # Of the variance over the receivers that masking implies.
_STATE_NOISE_FRACTION = 0.4  # An iteration's offset varies between states by this of its variance.
_MIN_NOISE_FRACTION = 0.002  # Of a mean term's variance over the receivers.
_ESTIMATE_DEVIATION = 0.2  # Of the logarithm, for a term from votes or from recent frames.

CHANNEL_TYPE = np.dtype(
    [
        ("channel", np.int64),
        ("carrier", np.int64),  # Equal for adjacent channels, which probably share receivers.
        ("presence", np.float64),  # The probability that the channel is occupied.
        ("power", np.float64),  # Times `presence`.
        ("coverage", np.float64),  # Roughly, the fraction of the receivers that hear it.
        ("local_power", np.float64),  # What it adds to the interference within its carrier.
        ("masking", np.float64),
        ("peak_term", np.float64),  # The largest that was measured, or estimated from votes.
        ("sigma", np.float64),  # How far it stood out from an idle channel.
        ("prior_odds", np.float64),
        # From the latest observation with most fitted, in units of its residual. One is 0.
        ("fitted_power", np.float64),
        ("unfitted_power", np.float64),
        ("reference_power", np.float64),  # The regression is linearised at this power.
        ("feature", np.int64),  # The index of the feature for fitting it, or 0 if it has none.
        ("carrier_feature", np.int64),  # The same for fitting its carrier.
        ("weight_row", np.int64),
        ("first_correction", np.int64),
        ("correction_count", np.int64),
    ]
)


class Observations(NamedTuple):
    """The matrices are indexed [row, column]: by measured state, then by candidate channel."""

    members: Flags
    shares: Floats
    """Of the residual. NaN if the term was not measured."""
    estimate_variances: Floats
    """By row: that of a term from votes or from recent frames, or 0 for exact terms."""
    iterations: Integers
    """By row: the index in the history."""
    changed_fractions: Floats
    """By iteration: the fraction by which its contributors differ from the next query's."""


class Model(NamedTuple):
    candidates: NDArray[np.void]
    """Records of CHANNEL_TYPE."""
    weights: Floats
    """[weight row, feature]: the posterior means."""
    corrections: Floats
    """[feature, observation]: with a channel's columns as U, its posterior covariance is
    I - U Uᵀ."""
    power_offset: float
    """Is added to a power before its logarithm is taken."""
    turnover: float
    """The fraction of the next query's contributors that no observation predicts."""


class Workspace(NamedTuple):
    """The description of one state, and scratch space."""

    shared_powers: Floats
    """By column: the other unfitted channels' power at the channel's receivers."""
    local_powers: Floats
    """By column: what its own carrier adds to that, as a factor less 1."""
    carrier_powers: Floats
    signs: Floats
    """By feature: 1 for an unfitted channel that is probably occupied, -1 for a fitted one that is
    probably idle, and otherwise 0."""
    drifts: Floats
    """By feature: the share of the residual that fitting the channel changes."""
    maskings: Floats
    """By feature: the logarithm of the factor by which it would mask a co-sited channel."""
    carriers: Floats
    """By feature."""
    features: Floats
    projections: Floats


@compile_subroutine
def create_workspace(model: Model) -> Workspace:
    columns, features = np.zeros((3, len(model.candidates))), np.zeros((5, len(model.corrections)))
    return Workspace(
        columns[0], columns[1], columns[2], features[0], features[1], features[2], features[3],
        features[4], np.empty(_MAX_OBSERVATION_COUNT),
    )  # fmt: skip


@compile_subroutine
def reorder_model(model: Model, order: Integers) -> Model:
    candidates = take_items(model.candidates, order)
    return Model(candidates, model.weights, model.corrections, model.power_offset, model.turnover)


@compile_subroutine
def fit_model(
    criterion: Criterion,
    candidates: NDArray[np.void],
    observations: Observations,
    turnover: float,
) -> Model:
    """Return the model of `candidates`, whose powers and sites are filled in."""
    feature_count, correction_count = _assign_indices(candidates, observations)
    occupied_count = 0.0
    for candidate in candidates:
        occupied_count += candidate["presence"]
    dimension = criterion.projection_count - min(occupied_count, criterion.max_support_size)
    threshold_power = (criterion.threshold - 1) / dimension
    model = Model(
        candidates, np.zeros((len(candidates), feature_count)),
        np.empty((feature_count, correction_count)), _POWER_OFFSET * threshold_power, turnover,
    )  # fmt: skip
    workspace, min_interferences = create_workspace(model), np.full(len(candidates), np.inf)
    for row in range(len(observations.members) - 1, -1, -1):
        _compute_interference(model, workspace, observations.members[row])
        for column, share in enumerate(observations.shares[row]):
            interference = _get_interference(workspace, column)
            if share >= 0 and interference < min_interferences[column]:
                min_interferences[column] = interference
                power = max(interference * share / (1 - share), threshold_power)
                candidates[column]["reference_power"] = power
    for row in range(len(observations.members) - 1, -1, -1):  # The latest are kept.
        _observe_row(criterion, model, workspace, observations, row)
    return model


@compile_leaf
def _assign_indices(candidates: NDArray[np.void], observations: Observations) -> tuple[int, int]:
    """Return the number of features, and of corrections. `candidates` are in channel order."""
    feature_count, correction_count = _FIXED_FEATURE_COUNT, 0
    for column, candidate in enumerate(candidates):
        count, is_fitted = 0, False
        for row in range(len(observations.members)):
            count += observations.shares[row, column] >= 0
            is_fitted |= observations.members[row, column]
        candidate["weight_row"], candidate["first_correction"] = column, correction_count
        correction_count += min(count, _MAX_OBSERVATION_COUNT)
        if is_fitted or candidate["presence"] > 0.5:
            candidate["feature"], feature_count = feature_count, feature_count + 1
        if candidate["carrier"] == column - 1:
            candidates[column - 1]["carrier_feature"] = feature_count
            feature_count += 1
        candidate["carrier_feature"] = candidates[candidate["carrier"]]["carrier_feature"]
    return feature_count, correction_count


@compile_leaf
def _compute_interference(model: Model, workspace: Workspace, state: Flags) -> float:
    """Write the shared and local powers at `state`. Return the total unfitted power."""
    carrier_powers, total, wide_area = workspace.carrier_powers, 0.0, 0.0
    for column in range(len(state)):
        carrier_powers[column] = 0
    for column, candidate in enumerate(model.candidates):
        if not state[column]:
            total += candidate["power"]
            wide_area += candidate["power"] * candidate["coverage"]
            carrier_powers[candidate["carrier"]] += candidate["local_power"]
    for column, candidate in enumerate(model.candidates):
        coverage, own = candidate["coverage"], (not state[column]) * candidate["power"]
        shared = coverage * (total - own) + (1 - coverage) * (wide_area - coverage * own)
        workspace.shared_powers[column] = shared
        own = (not state[column]) * candidate["local_power"]
        workspace.local_powers[column] = carrier_powers[candidate["carrier"]] - own
    return total


@compile_leaf
def _get_interference(workspace: Workspace, column: int) -> float:
    """Return the power of the noise and the other unfitted channels at a channel's receivers."""
    return float((1 + workspace.shared_powers[column]) * (1 + workspace.local_powers[column]))


@compile_leaf
def _describe_state(criterion: Criterion, model: Model, workspace: Workspace, state: Flags) -> int:
    """Fill `workspace` for `state`. Return the dimension of a non-member's share."""
    total = _compute_interference(model, workspace, state)
    dimension: int = max(criterion.projection_count - 1 - count_flags(state), 1)
    for column, candidate in enumerate(model.candidates):
        index, carrier_index = candidate["feature"], candidate["carrier_feature"]
        carrier, local_power = candidate["carrier"], candidate["local_power"]
        if index:
            workspace.signs[index] = (candidate["presence"] > 0.5) - np.float64(state[column])
            workspace.drifts[index] = candidate["power"] / (1 + total) + 1 / (dimension + 1)
            workspace.maskings[index] = local_power / (1 + workspace.local_powers[column])
            workspace.carriers[index] = carrier
        if carrier_index:
            workspace.signs[carrier_index], workspace.carriers[carrier_index] = 1, carrier
            workspace.maskings[carrier_index] = math.log1p(workspace.carrier_powers[carrier])
    return dimension


@compile_leaf
def _write_features(
    criterion: Criterion, model: Model, workspace: Workspace, column: int, dimension: int
) -> tuple[float, float]:
    """Write one channel's features at the described state.

    Return the derivative of its term by the logarithm, and its term's variance over the receivers.
    """
    candidate, features = model.candidates[column], workspace.features
    power, interference = candidate["reference_power"], _get_interference(workspace, column)
    excess = dimension * power / (power + interference)
    slope = dimension * interference * (power + model.power_offset) / (power + interference) ** 2
    drift_unit = 4 * (1 + excess) / (criterion.contributor_count * slope * slope)
    (wide_area, local), carrier = _OTHER_SITE_DEVIATIONS, candidate["carrier"]
    other_unit = (local + (wide_area - local) * candidate["coverage"]) ** 2
    for index in range(_FIXED_FEATURE_COUNT, len(features)):
        masking = workspace.maskings[index]
        own = _CARRIER_DRIFT_FACTOR * drift_unit * masking
        variance = own if workspace.carriers[index] == carrier else other_unit * masking * masking
        variance += _DRIFT_FACTOR * drift_unit * workspace.drifts[index]
        features[index] = workspace.signs[index] * math.sqrt(variance)
    features[candidate["feature"]] = 0
    features[candidate["carrier_feature"]] = 0
    for index in range(HISTORY_LENGTH):
        features[index] = 0
    features[_INTERCEPT] = _INTERCEPT_DEVIATION
    shared_power, local_power = workspace.shared_powers[column], workspace.local_powers[column]
    features[_SHARED_MASKING] = _SHARED_MASKING_DEVIATION * math.log1p(shared_power)
    features[_CARRIER_MASKING] = _CARRIER_MASKING_DEVIATION * math.log1p(local_power)
    local_excess = max(candidate["masking"] / math.sqrt(1 + local_power) * dimension - excess, 0)
    return slope, 2 + excess * (4 + _LOCAL_SPREAD_FACTOR * local_excess)


@compile_leaf
def _project_features(model: Model, workspace: Workspace, column: int) -> tuple[float, float]:
    """Write the features' products with the corrections. Return the posterior's mean, relative to
    the reference power, and its variance."""
    candidate = model.candidates[column]
    start, count = candidate["first_correction"], candidate["correction_count"]
    projections, weights = workspace.projections[:count], model.weights[candidate["weight_row"]]
    for index in range(count):
        projections[index] = 0
    mean = variance = 0.0
    for feature, value in enumerate(workspace.features):
        if value:
            mean, variance = mean + value * weights[feature], variance + value * value
            corrections = model.corrections[feature, start : start + count]
            for index in range(count):
                projections[index] += value * corrections[index]
    for index in range(count):
        variance -= projections[index] * projections[index]
    return mean, max(variance, 0.0)


@compile_leaf
def _observe_row(
    criterion: Criterion, model: Model, workspace: Workspace, observations: Observations, row: int
) -> None:
    """Condition each channel's regression on its share in `row`."""
    state, iteration = observations.members[row], observations.iterations[row]
    dimension = _describe_state(criterion, model, workspace, state)
    for column, share in enumerate(observations.shares[row]):
        candidate = model.candidates[column]
        start, count = candidate["first_correction"], candidate["correction_count"]
        if not share >= 0 or count == _MAX_OBSERVATION_COUNT:
            continue
        slope, spread = _write_features(
            criterion, model, workspace, column, dimension + state[column]
        )
        unit = spread / (criterion.contributor_count * slope * slope)
        offset_variance = unit * observations.changed_fractions[iteration]
        workspace.features[iteration] = math.sqrt(offset_variance)
        noise = _STATE_NOISE_FRACTION * offset_variance + _MIN_NOISE_FRACTION * unit
        if observations.estimate_variances[row]:
            noise += observations.estimate_variances[row] / (slope * slope) + _ESTIMATE_DEVIATION**2
        mean, variance = _project_features(model, workspace, column)
        power = _get_interference(workspace, column) * share / (1 - share) + model.power_offset
        error = math.log(power / (candidate["reference_power"] + model.power_offset)) - mean
        scale = 1 / math.sqrt(variance + noise)
        for feature, value in enumerate(workspace.features):
            corrections = model.corrections[feature, start : start + count + 1]
            for index in range(count):
                value -= corrections[index] * workspace.projections[index]
            corrections[count] = value * scale
            model.weights[column, feature] += value * scale * scale * error
        candidate["correction_count"] = count + 1


@compile_leaf
def predict_terms(
    criterion: Criterion,
    model: Model,
    workspace: Workspace,
    state: Flags,
    columns: Integers,
    terms: Floats,
    deviations: Floats,
) -> None:
    """Write the terms of `columns` at `state`, leave-one-out for a member, and their deviations."""
    state_dimension = _describe_state(criterion, model, workspace, state)
    for column in columns:
        candidate, dimension = model.candidates[column], state_dimension + state[column]
        _, spread = _write_features(criterion, model, workspace, column, dimension)
        mean, variance = _project_features(model, workspace, column)
        factor = math.exp(min(mean, _MAX_LOGARITHM))
        shifted = (candidate["reference_power"] + model.power_offset) * factor
        power, interference = shifted - model.power_offset, _get_interference(workspace, column)
        slope = dimension * interference * shifted / (power + interference) ** 2
        noise = spread * (model.turnover + _MIN_NOISE_FRACTION) / criterion.contributor_count
        terms[column] = 1 + dimension * max(power, 0) / (power + interference)
        deviations[column] = math.sqrt(variance * slope * slope + noise)
