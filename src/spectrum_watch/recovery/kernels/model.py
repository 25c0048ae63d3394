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
    Columns,
    Flags,
    Floats,
    Integers,
    compile_inline,
    compile_leaf,
    compile_subroutine,
)
from spectrum_watch.recovery.kernels.arrays import count_flags, take_items
from spectrum_watch.recovery.kernels.bounds import Criterion
from spectrum_watch.recovery.kernels.simd import (
    fill_vector,
    keep_loops_compact,
    load_vector,
    store_vector,
    sum_lanes,
)

HISTORY_LENGTH = 3
"""The latest iterations that a model uses."""

# A feature's weight has a standard normal prior, so its scale is the prior's deviation. The first
# features are one offset per iteration, for that iteration's own contributors.
_INTERCEPT, _SHARED_MASKING, _CARRIER_MASKING, _FIXED_FEATURE_COUNT = range(
    HISTORY_LENGTH, HISTORY_LENGTH + 4
)
_MAX_OBSERVATION_COUNT = 256
"""Per channel; the latest are kept. The last iteration can have 100 states and lack the slow
receivers, so the earlier, complete ones must fit too."""
_MAX_LOGARITHM = 20.0
_BLOCK_SIZE = 16  # The observations in one vector.
_MIN_VARIANCE_FRACTION = 1e-6  # Of the prior variance. Below it, float32 rounding dominates.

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
        ("first_block", np.int64),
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
    corrections: Columns
    """[(block, feature), observation in the block]: with a channel's blocks side by side as U, its
    posterior covariance is I - U Uᵀ. A block is padded with zeros."""
    power_offset: float
    """Is added to a power before its logarithm is taken."""
    turnover: float
    """The fraction of the next query's contributors that no observation predicts."""


_FEATURE_TYPE = np.dtype(
    [
        ("index", np.int64),
        ("carrier", np.int64),
        # 1 for an unfitted channel that is probably occupied, -1 for a fitted, probably idle one.
        ("sign", np.float32),
        ("drift", np.float32),  # The share of the residual that fitting the channel changes.
        # The logarithm of the factor by which it would mask a co-sited channel.
        ("masking", np.float32),
        ("value", np.float32),  # For the latest channel.
    ]
)


class Workspace(NamedTuple):
    """The description of one state, and scratch space."""

    carrier_powers: Floats
    """By a carrier's first column: the sum of its unfitted channels' local powers."""
    features: NDArray[np.void]
    """Records of _FEATURE_TYPE for the features that are not 0 at the state."""
    projections: Columns
    gains: Columns


class _Totals(NamedTuple):
    """Over a state's unfitted channels."""

    power: float
    wide_area_power: float


@compile_subroutine
def create_workspace(model: Model) -> Workspace:
    feature_count = model.weights.shape[1]
    features = np.zeros(feature_count, _FEATURE_TYPE)
    for index in range(_FIXED_FEATURE_COUNT):
        features[index]["index"] = index
    return Workspace(
        np.empty(len(model.candidates)), features, np.empty(_MAX_OBSERVATION_COUNT, np.float32),
        np.empty(feature_count, np.float32),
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
    feature_count, block_count = _assign_indices(candidates, observations)
    occupied_count = 0.0
    for candidate in candidates:
        occupied_count += candidate["presence"]
    dimension = criterion.projection_count - min(occupied_count, criterion.max_support_size)
    threshold_power = (criterion.threshold - 1) / dimension
    size = block_count * feature_count * _BLOCK_SIZE
    storage = np.zeros(size + _BLOCK_SIZE, np.float32)
    offset = -np.int64(storage.ctypes.data // 4) % _BLOCK_SIZE  # Aligns blocks with cache lines.
    model = Model(
        candidates, np.zeros((len(candidates), feature_count)),
        storage[offset : offset + size].reshape((-1, _BLOCK_SIZE)),
        _POWER_OFFSET * threshold_power, turnover,
    )  # fmt: skip
    workspace, min_interferences = create_workspace(model), np.full(len(candidates), np.inf)
    _set_reference_powers(model, workspace, observations, threshold_power, min_interferences)
    for row in range(len(observations.members) - 1, -1, -1):  # The latest are kept.
        _observe_row(criterion, model, workspace, observations, row)
    return model


@compile_leaf
def _set_reference_powers(
    model: Model,
    workspace: Workspace,
    observations: Observations,
    min_power: float,
    min_interferences: Floats,
) -> None:
    """Take each channel's reference power from its observation with the least interference."""
    for row in range(len(observations.members) - 1, -1, -1):
        state = observations.members[row]
        totals = _sum_powers(model, workspace, state)
        for column, share in enumerate(observations.shares[row]):
            if not share >= 0:
                continue
            shared, local = _compute_interference(model, workspace, totals, column, state[column])
            if shared * local < min_interferences[column]:
                min_interferences[column] = shared * local
                power = max(shared * local * share / (1 - share), min_power)
                model.candidates[column]["reference_power"] = power


@compile_leaf
def _assign_indices(candidates: NDArray[np.void], observations: Observations) -> tuple[int, int]:
    """Return the number of features, and of blocks. `candidates` are in channel order."""
    feature_count, block_count = _FIXED_FEATURE_COUNT, 0
    for column, candidate in enumerate(candidates):
        count, is_fitted = 0, False
        for row in range(len(observations.members)):
            count += observations.shares[row, column] >= 0
            is_fitted |= observations.members[row, column]
        candidate["weight_row"], candidate["first_block"] = column, block_count
        block_count += _count_blocks(min(count, _MAX_OBSERVATION_COUNT))
        if is_fitted or candidate["presence"] > 0.5:
            candidate["feature"], feature_count = feature_count, feature_count + 1
        if candidate["carrier"] == column - 1:
            candidates[column - 1]["carrier_feature"] = feature_count
            feature_count += 1
        candidate["carrier_feature"] = candidates[candidate["carrier"]]["carrier_feature"]
    return feature_count, block_count


@compile_inline
def _count_blocks(observation_count: int) -> int:
    return (observation_count + _BLOCK_SIZE - 1) // _BLOCK_SIZE


@compile_inline
def _sum_powers(model: Model, workspace: Workspace, state: Flags) -> _Totals:
    """Write the carriers' powers at `state`, and return its totals."""
    carrier_powers, total, wide_area = workspace.carrier_powers, 0.0, 0.0
    for column in range(len(state)):
        carrier_powers[column] = 0
    for column, candidate in enumerate(model.candidates):
        if not state[column]:
            total += candidate["power"]
            wide_area += candidate["power"] * candidate["coverage"]
            carrier_powers[candidate["carrier"]] += candidate["local_power"]
    return _Totals(total, wide_area)


@compile_inline
def _compute_interference(
    model: Model, workspace: Workspace, totals: _Totals, column: int, is_member: bool
) -> tuple[float, float]:
    """Return the power of the noise and the other unfitted channels at a channel's receivers, and
    the factor that its own carrier adds to that."""
    candidate = model.candidates[column]
    coverage, own = candidate["coverage"], (not is_member) * candidate["power"]
    wide_area = totals.wide_area_power - coverage * own
    shared = coverage * (totals.power - own) + (1 - coverage) * wide_area
    own = (not is_member) * candidate["local_power"]
    return 1 + shared, 1 + (workspace.carrier_powers[candidate["carrier"]] - own)


@compile_leaf
def _describe_state(
    criterion: Criterion, model: Model, workspace: Workspace, state: Flags
) -> tuple[_Totals, int, int]:
    """Fill `workspace` for `state`. Return its totals, the dimension of a non-member's share, and
    the number of features."""
    totals, count = _sum_powers(model, workspace, state), _FIXED_FEATURE_COUNT
    dimension: int = max(criterion.projection_count - 1 - count_flags(state), 1)
    for column, candidate in enumerate(model.candidates):
        carrier = candidate["carrier"]
        if candidate["feature"] and (candidate["presence"] > 0.5) != state[column]:
            feature, count = workspace.features[count], count + 1
            feature["index"], feature["carrier"] = candidate["feature"], carrier
            feature["sign"] = -1 if state[column] else 1
            feature["drift"] = candidate["power"] / (1 + totals.power) + 1 / (dimension + 1)
            _, local = _compute_interference(model, workspace, totals, column, state[column])
            feature["masking"] = candidate["local_power"] / local
        is_first = candidate["weight_row"] == carrier  # Once per carrier, in any order of columns.
        if is_first and candidate["carrier_feature"] and workspace.carrier_powers[carrier]:
            feature, count = workspace.features[count], count + 1
            feature["index"], feature["carrier"] = candidate["carrier_feature"], carrier
            feature["sign"], feature["drift"] = 1, 0
            feature["masking"] = math.log(1 + workspace.carrier_powers[carrier])
    return totals, dimension, count


@compile_inline
def _write_features(
    criterion: Criterion,
    model: Model,
    features: NDArray[np.void],
    column: int,
    dimension: int,
    shared: float,
    local: float,
) -> tuple[float, float]:
    """Write one channel's values of `features`, given `_compute_interference`'s result.

    Return the derivative of its term by the logarithm, and its term's variance over the receivers.
    """
    candidate, interference = model.candidates[column], shared * local
    power = candidate["reference_power"]
    excess = dimension * power / (power + interference)
    slope = dimension * interference * (power + model.power_offset) / (power + interference) ** 2
    drift_unit = 4 * (1 + excess) / (criterion.contributor_count * slope * slope)
    wide_area_deviation, local_deviation = _OTHER_SITE_DEVIATIONS
    deviation = local_deviation + (wide_area_deviation - local_deviation) * candidate["coverage"]
    other_unit, own_unit = np.float32(deviation**2), np.float32(_CARRIER_DRIFT_FACTOR * drift_unit)
    drift_factor, carrier = np.float32(_DRIFT_FACTOR * drift_unit), candidate["carrier"]
    own_index, carrier_index = candidate["feature"], candidate["carrier_feature"]
    for feature in features[_FIXED_FEATURE_COUNT:]:
        masking = feature["masking"]
        unit = own_unit if feature["carrier"] == carrier else other_unit * masking
        value = feature["sign"] * np.sqrt(unit * masking + drift_factor * feature["drift"])
        is_own = (feature["index"] == own_index) | (feature["index"] == carrier_index)
        feature["value"] = np.float32(0) if is_own else value
    features[_INTERCEPT]["value"] = _INTERCEPT_DEVIATION
    features[_SHARED_MASKING]["value"] = _SHARED_MASKING_DEVIATION * math.log(shared)
    features[_CARRIER_MASKING]["value"] = _CARRIER_MASKING_DEVIATION * math.log(local)
    local_excess = max(candidate["masking"] / math.sqrt(local) * dimension - excess, 0)
    return slope, 2 + excess * (4 + _LOCAL_SPREAD_FACTOR * local_excess)


@compile_inline
def _project_features(
    model: Model, features: NDArray[np.void], column: int, projections: Columns
) -> tuple[float, float]:
    """Write the features' products with the corrections. Return the posterior's mean, relative to
    the reference power, and its variance."""
    candidate, feature_count = model.candidates[column], model.weights.shape[1]
    weights, mean, variance = model.weights[candidate["weight_row"]], 0.0, 0.0
    for feature in features:
        value = np.float64(feature["value"])
        mean, variance = mean + value * weights[feature["index"]], variance + value * value
    squares = zeros = fill_vector(np.float32(0), _BLOCK_SIZE)
    for block in range(_count_blocks(candidate["correction_count"])):
        start, products = (candidate["first_block"] + block) * feature_count, zeros
        for feature in features:
            index = start + feature["index"], 0
            products += load_vector(model.corrections, index, _BLOCK_SIZE) * feature["value"]
        store_vector(projections, block * _BLOCK_SIZE, products)
        squares += products * products
    return mean, max(variance - sum_lanes(squares), _MIN_VARIANCE_FRACTION * variance)


@compile_leaf
def _observe_row(
    criterion: Criterion, model: Model, workspace: Workspace, observations: Observations, row: int
) -> None:
    """Condition each channel's regression on its share in `row`."""
    keep_loops_compact()
    state, iteration = observations.members[row], observations.iterations[row]
    totals, dimension, feature_count = _describe_state(criterion, model, workspace, state)
    features = workspace.features[:feature_count]
    for column, share in enumerate(observations.shares[row]):
        candidate = model.candidates[column]
        if not share >= 0 or candidate["correction_count"] == _MAX_OBSERVATION_COUNT:
            continue
        shared, local = _compute_interference(model, workspace, totals, column, state[column])
        slope, spread = _write_features(
            criterion, model, features, column, dimension + state[column], shared, local
        )
        unit = spread / (criterion.contributor_count * slope * slope)
        offset_variance = unit * observations.changed_fractions[iteration]
        features[iteration]["value"] = math.sqrt(offset_variance)
        noise = _STATE_NOISE_FRACTION * offset_variance + _MIN_NOISE_FRACTION * unit
        if observations.estimate_variances[row]:
            noise += observations.estimate_variances[row] / (slope * slope) + _ESTIMATE_DEVIATION**2
        mean, variance = _project_features(model, features, column, workspace.projections)
        power = shared * local * share / (1 - share) + model.power_offset
        error = math.log(power / (candidate["reference_power"] + model.power_offset)) - mean
        _add_correction(model, workspace, features, column, error, 1 / math.sqrt(variance + noise))
    features[iteration]["value"] = 0


@compile_inline
def _add_correction(
    model: Model,
    workspace: Workspace,
    features: NDArray[np.void],
    column: int,
    error: float,
    scale: float,
) -> None:
    """Update a channel's posterior after `_project_features`. `scale` is the reciprocal of the
    deviation that it expected of `error`."""
    candidate, gains = model.candidates[column], workspace.gains
    count, start = candidate["correction_count"], candidate["first_block"] * len(gains)
    for index in range(len(gains)):
        products = fill_vector(np.float32(0), _BLOCK_SIZE)
        for block in range(_count_blocks(count)):
            row = start + block * len(gains) + index, 0
            projections = load_vector(workspace.projections, block * _BLOCK_SIZE, _BLOCK_SIZE)
            products += load_vector(model.corrections, row, _BLOCK_SIZE) * projections
        gains[index] = -sum_lanes(products)
    for feature in features:
        gains[feature["index"]] += feature["value"]
    corrections = model.corrections[
        start + count // _BLOCK_SIZE * len(gains) :, count % _BLOCK_SIZE
    ]
    for index in range(len(gains)):
        corrections[index] = gains[index] * np.float32(scale)
    for index in range(len(gains)):
        model.weights[column, index] += gains[index] * (scale * scale * error)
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
    totals, state_dimension, feature_count = _describe_state(criterion, model, workspace, state)
    features = workspace.features[:feature_count]
    for column in columns:
        candidate, dimension = model.candidates[column], state_dimension + state[column]
        shared, local = _compute_interference(model, workspace, totals, column, state[column])
        _, spread = _write_features(criterion, model, features, column, dimension, shared, local)
        mean, variance = _project_features(
            model, features[_INTERCEPT:], column, workspace.projections
        )
        factor = math.exp(min(mean, _MAX_LOGARITHM))
        shifted = (candidate["reference_power"] + model.power_offset) * factor
        power, interference = shifted - model.power_offset, shared * local
        slope = dimension * interference * shifted / (power + interference) ** 2
        noise = spread * (model.turnover + _MIN_NOISE_FRACTION) / criterion.contributor_count
        terms[column] = 1 + dimension * max(power, 0) / (power + interference)
        deviations[column] = math.sqrt(variance * slope * slope + noise)
