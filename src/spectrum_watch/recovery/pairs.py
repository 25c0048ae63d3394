"""Finds the partners that follow no rule, by comparing all pairs of columns.

A pair can correlate by chance, so the pairs count only if there are significantly many of some
strength. Then the doubtful ones count too: a false partner costs sensitivity, and nothing else.
"""

import math
from typing import NamedTuple

import numpy as np

from spectrum_watch.recovery.band_rotation import randomize_signs
from spectrum_watch.recovery.kernels.algebra import Columns, Floats, Integers
from spectrum_watch.recovery.kernels.structured import MAX_PARTNER_COUNT

_BLOCK_SIZE = 128
_FALSE_PARTNER_COUNT = 0.3
"""Per column: the number of independent columns that correlate enough to be its partners."""
_MAX_TRANSFORM_CHANCE = 1e-3
"""The same for the test of a transform's rows, where each correlation recurs in N pairs."""
_MIN_SURPRISE = 22.0
"""The negative logarithm of the probability that independent columns have so many such pairs."""
_MIN_SURROGATE_RATIO = 4
_ROWS_PER_RECURRENCE = 8
"""A circulant matrix repeats a chance correlation in about M / 8 consecutive pairs."""
_MAX_MISSED_CORRELATION, _MAX_INCOMPLETE_REDUNDANCY, _MIN_MARGINAL_RATIO = 0.5, 1.5, 1.3
"""Partners are incomplete above the first two, if the weakest pairs exceed chance by the third."""
_MIN_SIGN_SIGMA, _MIN_SIGN_MEAN = 5.0, 0.5
_TOLERANCE = 1e-4


class Pairs(NamedTuple):
    channels: Integers
    """Shape [pair, 2], the strongest first. The last ones can be correlated by chance."""
    certain_channels: Integers
    """The channels of the pairs that exceed chance the most."""
    redundancy: float
    """The number of columns that vary as one independent column does."""
    is_complete: bool
    """False if many more pairs correlate by over 0.5, but no more than chance gives. An idle column
    can then be the best fit for two of its partners."""


def _tabulate_null_laws(size: int) -> tuple[Floats, Floats, Floats]:
    """Return ascending correlations of two independent columns in `size` rows, and the probability
    of reaching each: with Gaussian entries, and with either those or ±1 in any basis."""
    angles = np.linspace(0, math.pi / 2, 2048)
    correlations, tails = np.cos(angles)[::-1], np.cumsum(np.sin(angles) ** (size - 2))[::-1]
    binomial = np.cumsum([math.comb(size, count) / 2 ** (size - 1) for count in range(size)])
    # Whitening moves a correlation of ±1 columns off its level, so a level counts up to the next.
    opposed_counts = np.ceil(size * (1 - correlations) / 2).astype(np.int64)
    return correlations, tails / tails[0], np.maximum(tails / tails[0], binomial[opposed_counts])


def _measure_surprises(tails: Floats, channel_count: int, size: int) -> Floats:
    """Return Chernoff's bound of a Poisson law, for the number of pairs up to each of `tails`."""
    ranks = np.arange(1, len(tails) + 1)
    ratios = np.clip(channel_count * (channel_count - 1) / 2 * tails / ranks, 1e-300, 1)
    return np.asarray(
        np.ceil(ranks / (1 + size / _ROWS_PER_RECURRENCE)) * (ratios - 1 - np.log(ratios))
    )


def find_irregular_pairs(
    columns: Columns, partners: Integers, band_size: float, is_transform: bool, is_whitened: bool
) -> Pairs | None:
    """Return the correlated pairs that are not in `partners`.

    Return None if the unit `columns` have no more than independent ones.
    """
    count, size = columns.shape
    grid, gaussian_tails, general_tails = _tabulate_null_laws(max(round(band_size), 2))
    min_correlation = float(grid[gaussian_tails <= _FALSE_PARTNER_COUNT / count].min(initial=1.0))
    channels, correlations = _list_pairs(columns, min_correlation)
    is_new = (partners[:, channels[:, 0]] != channels[:, 1]).all(axis=0)
    channels, correlations = channels[is_new], correlations[is_new]
    # Whatever the entries' tails, chance correlates as many pairs negatively. A filter does not.
    ranks, signs = np.arange(1, len(channels) + 1), np.sign(np.vecdot(*columns[channels.T]))
    codes = channels @ [count, 1]
    signs[np.isin(codes - count - 1, codes)] = 0  # A circulant matrix repeats the preceding pair.
    is_one_sided = np.abs(np.cumsum(signs)) > _MIN_SIGN_SIGMA * np.sqrt(np.cumsum(signs**2))
    tails = np.interp(correlations, grid, general_tails)
    if not is_whitened:  # Non-negative entries are whitened, and their pairs stay one-sided.
        tails[is_one_sided] = np.interp(correlations[is_one_sided], grid, gaussian_tails)
    surprises = _measure_surprises(tails, count, size)
    is_significant = surprises > _MIN_SURPRISE
    if is_transform:
        is_significant &= count * tails < _MAX_TRANSFORM_CHANCE
    if not is_significant.any():
        return None
    # Heavy tails give as many pairs with random signs. So do correlated rows, in their eigenbasis.
    principal = columns @ np.linalg.eigh(columns.T @ columns)[1]
    surrogates = [
        _list_pairs(randomize_signs(item), min_correlation)[1] for item in (columns, principal)
    ]
    chance_counts = [np.searchsorted(-item, _TOLERANCE - correlations) for item in surrogates]
    is_significant &= ranks > _MIN_SURROGATE_RATIO * np.maximum(*chance_counts)
    if not is_significant.any():
        return None
    certain = channels[: np.argmax(surprises * is_significant) + 1]
    redundancy = 1 + 2 * float(correlations @ correlations) / count
    # If the pairs reach down to `min_correlation`, they continue below it.
    marginal_count = np.sum(correlations < min_correlation + (1 - min_correlation**2) / size**0.5)
    chance_count = max(_FALSE_PARTNER_COUNT * count / 2, size)  # N near M gives more.
    is_complete = (
        not is_one_sided[-1]
        or abs(signs.mean()) < _MIN_SIGN_MEAN
        or min_correlation < _MAX_MISSED_CORRELATION
        or redundancy < _MAX_INCOMPLETE_REDUNDANCY
        or len(channels) < _MIN_MARGINAL_RATIO * max(map(len, surrogates))
        or marginal_count < _MIN_MARGINAL_RATIO * chance_count + 3 * math.sqrt(chance_count)
    )
    return Pairs(channels, np.unique(certain), redundancy, bool(is_complete))


def _list_pairs(columns: Columns, min_correlation: float) -> tuple[Integers, Floats]:
    """List each column's strongest pairs with later columns, up to `MAX_PARTNER_COUNT`."""
    channels, correlations = [np.zeros((0, 2), np.int64)], [np.zeros(0)]
    for start in range(0, len(columns), _BLOCK_SIZE):
        products = columns[start : start + _BLOCK_SIZE] @ columns[start:].T
        np.abs(products, out=products)
        products[np.tril_indices(len(products))] = 0
        firsts = start + np.arange(len(products))
        for _ in range(MAX_PARTNER_COUNT):
            cells = np.arange(len(products)), products.argmax(axis=1)
            is_found = products[cells] >= min_correlation
            channels.append(np.column_stack([firsts, start + cells[1]])[is_found])
            correlations.append(products[cells][is_found])
            products[cells] = 0
            products, firsts = products[is_found], firsts[is_found]
            if not len(firsts):
                break
    magnitudes = np.concatenate(correlations)
    order = np.argsort(-magnitudes, kind="stable")
    return np.concatenate(channels)[order], magnitudes[order]


def add_partners(partners: Integers, pairs: Pairs) -> Integers:
    """Return `partners[slot, channel]` with each of `pairs` for which both channels have room."""
    table: list[list[int]] = partners.T.tolist()
    for first, second in pairs.channels.tolist():
        if max(len(table[first]), len(table[second])) < MAX_PARTNER_COUNT:
            table[first].append(second)
            table[second].append(first)
    width = max(map(len, table))
    rows = [row + [channel] * (width - len(row)) for channel, row in enumerate(table)]
    return np.array(rows, np.int64).T.copy()
