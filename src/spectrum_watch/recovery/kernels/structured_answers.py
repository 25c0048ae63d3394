"""The parts of a compiled answer that differ for a structured matrix (`structured.py`)."""

import math

from spectrum_watch.recovery.kernels.algebra import (
    Bytes,
    Columns,
    Floats,
    Integers,
    Words,
    compile_leaf,
)
from spectrum_watch.recovery.kernels.codes import encode_term, write_level, write_precise_term
from spectrum_watch.recovery.kernels.fit import Fit, add_scaled_row, multiply_rows, subtract_members
from spectrum_watch.recovery.kernels.proposals import (
    UNIT_MAGNITUDE,
    Nibbles,
    Shorts,
    correlate_residual,
)
from spectrum_watch.recovery.kernels.simd import keep_loops_compact
from spectrum_watch.recovery.kernels.structured import (
    CHANGE_ROW,
    EQUALIZED_ROW,
    FREEDOM_ROW,
    SQUARE_ROW,
    WEIGHT_ROW,
    ZERO_ROW,
    Structure,
    compute_freedoms,
    confirm_member,
    correlate_channel,
    equalize_residual,
    has_logarithmic_terms,
    measure_widening,
)
from spectrum_watch.recovery.query import (
    LOGARITHMIC_BIT,
    LOSS_UNIT,
    MAX_COARSE_CODE,
    MAX_LOSS_DB,
    MIN_SENSITIVITY_CODE,
    SUB_BAND_BIT,
)
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

_EQUALIZING_COST = math.pi / 2 - 1
"""In rows per band, if a column spans several. Bands of one row leave only the residual's signs."""


@compile_leaf
def equalize_state(
    structure: Structure,
    columns: Columns,
    ordered: Words,
    fit: Fit,
    depth: int,
    residual: Floats,
    floor: float,
) -> None:
    """Set `structure.fitted`, `residual` and its equalized form for the solved `fit`."""
    for index in range(depth):
        structure.fitted[index] = ordered[fit.members[index]]
    subtract_members(fit, fit.coefficients[:depth], fit.vectors[len(ordered)], residual)
    equalize_residual(structure, columns, structure.fitted[:depth], residual, floor)


@compile_leaf
def write_other_terms(
    structure: Structure,
    columns: Columns,
    channels: Words,
    fit: Fit,
    depth: int,
    is_ordered: bool,
    output: Bytes,
) -> None:
    """Write the precise terms of the ordered non-members, or the terms of unordered `channels`."""
    keep_loops_compact()
    member_count = 0
    for index in range(len(channels)):
        if is_ordered and member_count < depth and fit.members[member_count] == index:
            member_count += 1
            continue
        cosine = correlate_channel(
            structure, columns, channels[index] + 0, structure.fitted[:depth]
        )
        if is_ordered:
            write_precise_term(cosine, output[3 * (index - member_count) :])
        else:
            output[index] = encode_term(cosine, MAX_COARSE_CODE)


@compile_leaf
def write_member_terms(
    structure: Structure,
    columns: Columns,
    fit: Fit,
    depth: int,
    residual: Floats,
    floor: float,
    confirms: bool,
    output: Bytes,
) -> float:
    """Write the leave-one-out terms, after `equalize_state`. Return the least share in a chain."""
    keep_loops_compact()
    fitted, weights = structure.fitted[:depth], structure.scratch[WEIGHT_ROW, :depth]
    change, zeros, min_share = structure.scratch[CHANGE_ROW], structure.scratch[ZERO_ROW], 1.0
    for index in range(depth):
        subtract_members(fit, fit.inverse[index, :depth], zeros, structure.basis[index])
    compute_freedoms(structure, depth)
    for index in range(depth):
        # A member's part outside the others' span is its row of the inverse Gram matrix.
        is_spanned = _is_spanned(fit, depth, index)
        scale = 0.0 if is_spanned else fit.coefficients[index] / fit.variances[index]
        for other in range(depth):
            weights[other] = 0.0
        for row in range(index, depth):
            add_scaled_row(weights, -scale * fit.inverse[row, index], fit.inverse[row, : row + 1])
        subtract_members(fit, weights, zeros, change)
        if confirms:
            channel = fitted[index]
            cosine, share = confirm_member(structure, columns, channel, fitted, residual, floor)
            min_share = min(min_share, share)
        else:
            add_scaled_row(change, 1.0, residual)
            equalize_residual(structure, columns, fitted, change, floor)
            cosine = correlate_channel(structure, columns, fitted[index], fitted)
        output[index] = encode_term(cosine, MAX_COARSE_CODE)
    equalize_residual(structure, columns, fitted, residual, floor)
    return min_share


@compile_leaf
def _is_spanned(fit: Fit, depth: int, index: int) -> bool:
    """Return whether the other members span member `index`, so that omitting it changes nothing."""
    keep_loops_compact()
    is_spanned = not fit.variances[index]
    for other in range(index + 1, depth):
        weight = 0.0  # Of this member in a later, dependent one.
        for row in range(0 if fit.variances[other] else other):
            weight += fit.inverse[row, index] * fit.factor[row, fit.members[other]]
        is_spanned |= weight * weight > DEPENDENT_COLUMN_ENERGY
    return is_spanned


@compile_leaf
def write_worst_channel(
    structure: Structure,
    depth: int,
    residual: Floats,
    floor: float,
    confirms: bool,
    chain_share: float,
    output: Bytes,
) -> None:
    """Write the level of the noisiest sub-band, after `write_member_terms`.

    If the state `confirms` its members, write instead the least share of an emitter's power that
    a term shows, and the least maximum of a term.
    """
    keep_loops_compact()
    scratch, size = structure.scratch, structure.profiles.shape[1]
    freedoms, squares = scratch[FREEDOM_ROW], scratch[SQUARE_ROW]
    for row in range(size):
        squares[row] = residual[row] ** 2
    min_power = floor / (size - depth)
    power, share, max_term = min_power, 1.0, float(size)
    for band in range(len(structure.profiles)):
        profile = structure.profiles[band]
        freedom = multiply_rows(freedoms, profile)
        dimension = freedom / multiply_rows(profile, profile)
        if dimension > 0.5:
            power = max(power, multiply_rows(squares, profile) / freedom)
        share, max_term = min(share, freedom), min(max_term, dimension)
    if not confirms:
        write_level(power, power <= min_power, output)
        return
    efficiency = size / (size + _EQUALIZING_COST * len(structure.profiles))
    if structure.is_disjoint or len(structure.profiles) == 1:
        efficiency = 1.0
    max_term = efficiency * (max_term - len(structure.partners))
    # A chain leaves less of a column than its own partners do, for which selecting terms allow.
    ratio = min(chain_share / max(share * structure.partner_share, 1e-9), 1.0)
    max_term, efficiency = max_term * ratio, efficiency * ratio
    # A sparse emitter widens its own term, and is lost where its rows are fitted.
    max_term /= math.sqrt(1 + (structure.concentration * max_term) ** 2 / (2 * size))
    max_term *= 1 - structure.concentration * (1 - share)
    share *= efficiency * structure.partner_share / measure_widening(structure, size)
    loss_db = int(0.75 - 10 * math.log10(max(share, 1e-9)))
    code = min(int(max(max_term + 0.25, 0.0)), SUB_BAND_BIT - 1) if loss_db <= MAX_LOSS_DB else 0
    code += SUB_BAND_BIT * structure.has_sub_bands + LOSS_UNIT * min(loss_db, MAX_LOSS_DB)
    code += LOGARITHMIC_BIT * has_logarithmic_terms(structure)
    output[0], output[1] = code & 255, MIN_SENSITIVITY_CODE + code >> 8


@compile_leaf
def scan_residual(
    structure: Structure,
    columns: Columns,
    packed: Nibbles,
    fitted: Integers,
    residual: Floats,
    floor: float,
    workspace: Shorts,
) -> None:
    """Like `proposals.pursue_residual`, without local steps."""
    keep_loops_compact()
    channel_count, size = columns.shape
    equalize_residual(structure, columns, fitted, residual, floor)
    equalized, unit = structure.scratch[EQUALIZED_ROW], UNIT_MAGNITUDE * math.sqrt(size)
    if not multiply_rows(equalized, equalized):
        for channel in range(channel_count):
            workspace[channel] = 0
        return
    correlate_residual(equalized, unit, packed, -1, workspace)
    for member in fitted:
        for slot in range(len(structure.partners)):
            partner = structure.partners[slot, member]
            cosine = correlate_channel(structure, columns, partner, fitted)
            workspace[partner] = int(unit * abs(cosine))
    for member in fitted:
        workspace[member] = 0
