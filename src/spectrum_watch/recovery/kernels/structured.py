"""The compiled terms of a matrix for which the plain term's null law fails.

`recovery/structure.py` finds the causes, and each has one correction:

- *Orthogonal rows* fix the sum of all N terms, so fitting k channels raises the others' mean to
  N / (N - k). Every term is divided by that.
- In *sub-bands*, an idle term follows the residual's power in its column's rows. The residual is
  *equalized* to the same power in each. Such a term cannot exceed the sub-band's free dimensions,
  so disjoint sub-bands confirm their members by a *logarithmic* term, which can.
- A column's *partners* are correlated with it. Its term uses the unit part outside the fitted ones.
  A member is *confirmed* by its term with all of its chain's partners fitted.
- A *sparse* column's term varies more if the residual lies in few rows. A confirming term is
  scaled to the null law's variance.

A *cosine* is the square root of a term over M. Vectors have the padded length.
"""

import math
from typing import NamedTuple

import numpy as np
from numba.extending import register_jitable

from spectrum_watch.recovery.kernels.algebra import (
    Columns,
    Floats,
    Integers,
    compile_inline,
    compile_leaf,
    invert_norm,
)
from spectrum_watch.recovery.kernels.arrays import find_value
from spectrum_watch.recovery.kernels.fit import add_scaled_row, copy_row, multiply_rows
from spectrum_watch.recovery.kernels.simd import keep_loops_compact
from spectrum_watch.recovery.statistics import DEPENDENT_COLUMN_ENERGY

MAX_PARTNER_COUNT = 8
_MAX_LOGARITHMIC_TERM = 16.0
"""Two columns of a small sub-band with ±1 entries can be equal by chance."""
# The rows of `Structure.scratch`.
EQUALIZED_ROW, CHANGE_ROW, FREEDOM_ROW, WEIGHT_ROW, SQUARE_ROW, ZERO_ROW = range(6)
_OMITTED_ROW, _ENERGY_ROW, _GAIN_ROW, _CHAIN_ROW, _PARTNER_ROW = range(6, 11)
SCRATCH_ROW_COUNT = _PARTNER_ROW + 1
"""A matrix with partners needs M more."""


class Structure(NamedTuple):
    orthogonality: float
    """1 for orthogonal rows, and 0 for independent ones."""
    profiles: Floats
    """[band, row]: the energies of a column in that band, which sum to 1. A matrix without bands
    has one profile if it is sparse or has partners, and otherwise none: it is not *structured*."""
    bands: Integers
    """Each row's band: a set of rows that are equalized together."""
    band_weights: Floats
    """[band, row]: averages over the band's rows."""
    band_energies: Floats
    """By band: a row's energy over all columns."""
    band_size: float
    """The effective number of rows in the narrowest profile."""
    has_sub_bands: bool
    """Whether that is far under M."""
    is_disjoint: bool
    """Whether there are several bands, and no column uses two."""
    concentration: float
    """The mean sum of a column's fourth powers if the matrix is sparse, and otherwise 0."""
    partners: Integers
    """[slot, channel]: a partner, or the channel itself in an unused slot."""
    partner_share: float
    """A typical column's energy outside the span of its partners."""
    fitted: Integers
    """Space for the fitted channels."""
    basis: Floats
    """Space for an orthonormal basis of their columns. A dependent column has a row of zeros."""
    scratch: Floats


@register_jitable
def compute_term_gain(orthogonality: float, fitted_fraction: float) -> float:
    """Return the inverse of an idle term's mean, with `fitted_fraction` of the columns fitted."""
    free_fraction = max(1 - fitted_fraction, 1e-9)
    return free_fraction / (free_fraction + orthogonality * fitted_fraction)


@compile_leaf
def equalize_residual(
    structure: Structure, columns: Columns, fitted: Integers, residual: Floats, floor: float
) -> None:
    """Set EQUALIZED_ROW, whose inner product with a column is that channel's cosine."""
    keep_loops_compact()
    size, scratch, bands = columns.shape[1], structure.scratch, structure.bands
    squares, energies, gains = scratch[SQUARE_ROW], scratch[_ENERGY_ROW], scratch[_GAIN_ROW]
    for row in range(size):
        squares[row], energies[row] = residual[row] ** 2, 0.0
    for index in range(len(fitted) if structure.orthogonality else 0):
        for row in range(size):
            energies[row] += columns[fitted[index], row] ** 2
    for band in range(len(structure.profiles)):
        weights = structure.band_weights[band]
        power = multiply_rows(squares, weights)
        fraction = multiply_rows(energies, weights) / structure.band_energies[band]
        gain = math.sqrt(compute_term_gain(structure.orthogonality, fraction))
        gains[band] = gain * invert_norm(size * power, floor)
    for row in range(size):
        scratch[EQUALIZED_ROW, row] = residual[row] * gains[bands[row]]


@compile_leaf
def _orthonormalize_column(column: Columns, basis: Floats, others: Floats, vector: Floats) -> float:
    """Set `vector` to the unit part of `column` outside both sets of orthonormal rows, or to 0.

    Return the inverse of that part's norm, or 0.
    """
    keep_loops_compact()
    copy_row(vector, column)
    for row in range(len(basis) + len(others)):
        unit = basis[row] if row < len(basis) else others[row - len(basis)]
        add_scaled_row(vector, -multiply_rows(vector, unit), unit)
    scale = invert_norm(multiply_rows(vector, vector), DEPENDENT_COLUMN_ENERGY)
    for row in range(len(vector)):
        vector[row] *= scale
    return float(scale)


@compile_leaf
def correlate_channel(
    structure: Structure, columns: Columns, channel: int, fitted: Integers
) -> float:
    """Return the cosine of `channel`, after `equalize_residual` for a fit without it."""
    keep_loops_compact()
    units, none, count = structure.scratch[_PARTNER_ROW:], structure.basis[:0], 0
    for slot in range(len(structure.partners)):
        partner = structure.partners[slot, channel]
        if partner != channel and find_value(fitted, partner) >= 0:
            count += _orthonormalize_column(columns[partner], none, units[:count], units[count]) > 0
    equalized = structure.scratch[EQUALIZED_ROW]
    if not count:
        return float(multiply_rows(equalized, columns[channel]))
    _orthonormalize_column(columns[channel], none, units[:count], units[count])
    freedom = max(1 - count / structure.band_size, 0.0)
    return float(math.sqrt(freedom) * multiply_rows(equalized, units[count]))


@compile_leaf
def compute_freedoms(structure: Structure, fitted_count: int) -> None:
    """Set FREEDOM_ROW to each row's share outside the span of `basis`: 1 less its leverage."""
    keep_loops_compact()
    freedoms = structure.scratch[FREEDOM_ROW]
    for row in range(len(freedoms)):
        freedoms[row] = 1.0
    for index in range(fitted_count):
        for row in range(len(freedoms)):
            freedoms[row] -= structure.basis[index, row] ** 2


@compile_leaf
def _list_chain(structure: Structure, channel: int, fitted: Integers, chain: Integers) -> int:
    """List `channel` and the members that partners link to it in `chain`. Return their count.

    A partner that is not fitted links two members too: idle channels on both of its sides can
    together fit its emitter.
    """
    keep_loops_compact()
    length, index = 1, 0
    chain[0] = channel
    while index < length:
        for slot in range(len(structure.partners)):
            partner = structure.partners[slot, chain[index]]
            for step in range(1 + len(structure.partners)):
                other = structure.partners[step - 1, partner] if step else partner
                if find_value(fitted, other) >= 0 and find_value(chain[:length], other) < 0:
                    chain[length], length = other, length + 1
        index += 1
    return length


@compile_leaf
def confirm_member(
    structure: Structure,
    columns: Columns,
    channel: int,
    fitted: Integers,
    residual: Floats,
    floor: float,
) -> tuple[float, float]:
    """Return the cosine that confirms a fitted `channel`, after `compute_freedoms`, and the energy
    that its column keeps in a chain of three or more members, or 1.

    CHANGE_ROW must hold what `residual` gains if the channel is left out.
    """
    keep_loops_compact()
    size, scratch, column = columns.shape[1], structure.scratch, columns[channel]
    change, omitted, units = scratch[CHANGE_ROW], scratch[_OMITTED_ROW], scratch[_PARTNER_ROW:]
    energy = product = multiply_rows(change, change)  # The latter is that with the measurement.
    if not energy:
        return 0.0, 1.0
    copy_row(omitted, residual)
    count, slot_count, basis = 0, len(structure.partners), structure.basis[: len(fitted)]
    chain = scratch[_CHAIN_ROW].view(np.int64)
    length = _list_chain(structure, channel, fitted, chain)
    for index in range(length * slot_count):  # Fit the chain's other partners too.
        partner = structure.partners[index % slot_count, chain[index // slot_count]]
        if find_value(fitted, partner) < 0 and count < size:
            unit = units[count]
            scale = _orthonormalize_column(columns[partner], basis, units[:count], unit)
            weight = multiply_rows(change, columns[partner])
            if not scale and weight**2 > DEPENDENT_COLUMN_ENERGY * energy:
                return 0.0, 0.0  # The partner can replace the channel.
            weight, overlap = scale * weight, multiply_rows(unit, omitted)
            add_scaled_row(change, -weight, unit)
            add_scaled_row(omitted, -overlap, unit)
            energy, product = energy + weight**2, product - weight * overlap
            count += scale > 0
    chain_share = multiply_rows(change, column) ** 2 / energy if length > 2 else 1.0
    add_scaled_row(omitted, product / energy, change)
    peak = 0
    for row in range(size):
        peak = row if abs(column[row]) > abs(column[peak]) else peak
    profile = structure.profiles[structure.bands[peak]]
    row_weight = multiply_rows(profile, profile)
    freedom = max(multiply_rows(scratch[FREEDOM_ROW], profile) + (1 - count) * row_weight, 0.0)
    equalize_residual(structure, columns, fitted, omitted, floor)
    if has_logarithmic_terms(structure):
        power = multiply_rows(scratch[SQUARE_ROW], profile)
        share = product**2 / energy * row_weight / power if size * power > floor else 0.0
        return math.sqrt(
            compute_logarithmic_term(share, freedom / row_weight, size) / size
        ), chain_share
    term = size * multiply_rows(scratch[EQUALIZED_ROW], column) ** 2
    if len(structure.partners):  # The partners leave less of the column than chance would.
        term = size * freedom * multiply_rows(scratch[EQUALIZED_ROW], change) ** 2 / energy
    return math.sqrt(
        min(term, 1 + (term - 1) / measure_widening(structure, size)) / size
    ), chain_share


@compile_inline
def has_logarithmic_terms(structure: Structure) -> bool:
    return structure.is_disjoint and not structure.concentration


@register_jitable
def compute_logarithmic_term(share: float, dimension: float, size: int) -> float:
    """Return the term of a channel that has `share` of the energy in `dimension` dimensions.

    It is the likelihood ratio with Bartlett's correction, scaled to the null law's tail.
    """
    ratio = -max(dimension - 1.5, 0.0) * math.log(max(1 - share, 1e-12))
    return min(max(ratio, 0.0) * (size - 1) / (size + 2), _MAX_LOGARITHMIC_TERM, size)


@compile_leaf
def measure_widening(structure: Structure, size: int) -> float:
    """Return an idle term's standard deviation for EQUALIZED_ROW, over that of the null law."""
    keep_loops_compact()
    kurtosis = 0.0
    for row in range(size):
        kurtosis += size * structure.scratch[EQUALIZED_ROW, row] ** 4
    return math.sqrt(max(1 + structure.concentration * (kurtosis - 3) / 2, 1.0))
