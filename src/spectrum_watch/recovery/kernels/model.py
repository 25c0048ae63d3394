"""The planner's model: it predicts the terms at any state from the nearest measured ones.

An error here costs bytes or iterations, never a channel. The model gives each channel a power in
units of the noise. Its share of the residual is its power over the sum of the noise and all
unfitted powers. `observations.py` builds it.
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
from spectrum_watch.recovery.kernels.arrays import count_flags, take_items, take_rows
from spectrum_watch.recovery.kernels.bounds import Criterion

Singles = NDArray[np.float32]

CHANNEL_TYPE = np.dtype(
    [
        ("channel", np.int64),
        ("carrier", np.int64),  # Equal for adjacent channels, which probably share receivers.
        ("presence", np.float64),  # The probability that the channel is occupied.
        ("power", np.float64),
        ("coverage", np.float64),  # Roughly, the fraction of the receivers that hear it.
        ("local_power", np.float64),  # What it adds to the interference within its carrier.
        ("distance", np.float64),  # The uncertainty that fitting it adds to the other terms.
        ("masking", np.float64),
        ("peak_term", np.float64),  # The largest that was measured, or estimated from votes.
        ("sigma", np.float64),  # How far it stood out from an idle channel.
        ("prior_odds", np.float64),
        # From the latest observation with most fitted, in units of its residual. One is 0.
        ("fitted_power", np.float64),
        ("unfitted_power", np.float64),
    ]
)


class Model(NamedTuple):
    """The matrices are indexed [column, row]: by candidate channel, then by measured state."""

    candidates: NDArray[np.void]
    """Records of CHANNEL_TYPE."""
    members: Singles
    """1 for a fitted channel, else 0."""
    row_powers: Singles
    """The power that each term implies."""
    uncertainties: Singles
    """Each term's variance, in units of 4 * term / L. Infinite if it was not measured."""


class Workspace(NamedTuple):
    """What `predict_terms` keeps from one state to the next."""

    state: Flags
    distances: Singles
    """From `state` to each row of the model."""
    interferences: Floats
    carrier_powers: Floats


@compile_subroutine
def create_workspace(model: Model) -> Workspace:
    column_count, row_count = model.members.shape
    distances = np.full(row_count, 1e-4, np.float32)
    for column in range(column_count):
        distance = np.float32(model.candidates[column]["distance"])
        for row in range(row_count):
            distances[row] += model.members[column, row] * distance
    state = np.zeros(column_count, np.bool_)
    return Workspace(state, distances, np.empty(column_count), np.empty(column_count))


@compile_subroutine
def reorder_model(model: Model, order: Integers) -> Model:
    return Model(
        take_items(model.candidates, order),
        take_rows(model.members, order),
        take_rows(model.row_powers, order),
        take_rows(model.uncertainties, order),
    )


@compile_leaf
def compute_interference(model: Model, workspace: Workspace) -> None:
    """Write the power of the noise and the other unfitted channels at each channel's receivers."""
    state, carrier_powers = workspace.state, workspace.carrier_powers
    total = wide_area = 0.0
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
        own = (not state[column]) * candidate["local_power"]
        local = carrier_powers[candidate["carrier"]] - own
        workspace.interferences[column] = (1 + shared) * (1 + local)


@compile_leaf
def predict_terms(
    criterion: Criterion,
    model: Model,
    workspace: Workspace,
    state: Flags,
    terms: Floats,
    deviations: Floats,
) -> None:
    """Write each channel's term at `state`, leave-one-out for a member, and its deviation."""
    distances, one = workspace.distances, np.float32(1)
    for column, is_member in enumerate(state):
        if is_member != workspace.state[column]:
            workspace.state[column] = is_member
            step = np.float32(model.candidates[column]["distance"] * (1 if is_member else -1))
            for row in range(len(distances)):
                distances[row] += step - (step + step) * model.members[column, row]
    compute_interference(model, workspace)
    dimension = criterion.projection_count - 1 - count_flags(state)
    for column, is_member in enumerate(state):
        member, distance = np.float32(is_member), np.float32(model.candidates[column]["distance"])
        cubes = weights = powers = np.float32(1e-30)
        for row in range(len(distances)):
            own = abs(model.members[column, row] - member) * distance
            precision = one / (model.uncertainties[column, row] + abs(distances[row] - own))
            cube = precision * precision * precision
            cubes += cube
            weights += cube * precision
            powers += cube * precision * model.row_powers[column, row]
        uncertainty, power = cubes / weights, powers / weights if weights > 1e-29 else 0.0
        excess = power / (power + workspace.interferences[column]) * (dimension + is_member)
        masking = model.candidates[column]["masking"]
        spread = 1 + excess + excess * max(masking * dimension - excess, 0) / (1 + excess)
        variance = 4 * spread * min(uncertainty, 1.5) / criterion.contributor_count
        terms[column] = 1 + excess
        deviations[column] = math.sqrt(variance + (excess * min(0.1 * uncertainty, 0.2)) ** 2)
