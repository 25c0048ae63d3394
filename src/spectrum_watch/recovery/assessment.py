"""Applies the crowding test of `crowding.py` to the state where a frame's path ends.

That test needs idle scores that are uncorrelated and have one mean and a known variance. With
Gaussian matrices they do. If the answers show dependent terms (`dependence.py`), the variance is
measured instead: receivers are independent, so it is the sum of their own weights' variances.

A structure that the matrices share, such as sub-bands, also moves idle scores together. So before
such a frame counts as crowded, an *audit* repeats the test with scans that allow for any structure
(`kernels/audit.py`). Studentized terms show emitters within a sub-band. The difference from a scan
of noise shows a sub-band with excess power. The audit also measures the best-voted channels' terms,
which their votes overstate. An audit is an iteration that changes only the status.

Votes also overstate spurs: after a local step the next spur is weighted as if it were alone, and
the votes' variance omits receivers with an exact fit. If there are such receivers, and only single
receivers' weights make a frame look crowded, its audit is one scan without steps. So is the
audit of a state that has only a narrow scan.
"""

import math
from collections.abc import Sequence
from operator import itemgetter

import numpy as np

from spectrum_watch.recovery.crowding import (
    VOTE_SENSITIVITY,
    Crowding,
    Spread,
    assess_crowding,
    assess_dependent_crowding,
    compute_evidence,
    compute_max_variance_ratio,
    estimate_unexplained_share,
    measure_imbalance,
    measure_spread,
)
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.results import describe_others
from spectrum_watch.recovery.kernels.spread import CLIP_SIGMA
from spectrum_watch.recovery.kernels.votes import SCAN_TYPE, Votes
from spectrum_watch.recovery.query import (
    MAX_SKETCH_COUNT,
    REPORT_SCAN,
    REPORT_UNORDERED,
    SCAN_OF_NOISE,
    SCAN_STUDENTIZED,
    SCAN_WITHOUT_STEPS,
    Query,
    State,
)
from spectrum_watch.recovery.search import find_width, get_widths
from spectrum_watch.recovery.statistics import Shape

_PROBE_COUNT = 8
_AUDIT_FRACTION = 1 / 4
_AUDIT_SCANS = (
    SCAN_STUDENTIZED, SCAN_WITHOUT_STEPS | REPORT_UNORDERED, SCAN_WITHOUT_STEPS | SCAN_OF_NOISE
)  # fmt: skip
_MEASURED_PER_PROJECTION = 2
"""The audit measures this many unlisted channels per projection."""
_LOWERED_PER_FITTED_COUNT = 2
_SPUR_AUDIT_SCANS = (SCAN_WITHOUT_STEPS,)
_MIN_SPUR_RATIO = 2.0
"""The variance of the voters' own weights over an idle band's. Lower limits lose crowded bands."""


def exclude_audits(iterations: Sequence[Iteration]) -> list[Iteration]:
    return [item for item in iterations if not item.query.is_audit]


def assess_state(shape: Shape, iterations: Sequence[Iteration], row: int) -> Crowding | Query:
    """Test the channels outside state `row` of the last iteration that is not an audit.

    Return the audit's query if the result needs one that `iterations` lack.
    """
    searches = exclude_audits(iterations)
    evidence = searches[-1].decode_evidence(shape)
    count, table = evidence.contributor_count, evidence.table
    channels = sorted(table.channels[table.members[row]].tolist())
    size = len(channels)
    scanned, index = _find_nearest_scan(searches, set(channels))
    if scanned.query.is_narrow:
        if wide_scan := find_wide_scan(searches, set(channels)):
            scanned, index = wide_scan
        elif audit := _find_audit(iterations, channels, _SPUR_AUDIT_SCANS):
            scanned, index = audit, 0
        else:
            width = get_widths(shape, count)[0][0]
            return _create_spur_audit_query(channels, width.threshold_code, width.rice_bits)
    record = scanned.decode_evidence(shape).scans[index * SCAN_TYPE.itemsize :]
    votes = scanned.total.votes.reshape(-1, shape.channel_count)[index]
    terms, deviations = describe_others(table, row, record[: SCAN_TYPE.itemsize], votes)
    if not evidence.has_dependent_terms or size == shape.max_support_size:
        share = estimate_unexplained_share(shape, count, size, terms)
        spread = measure_spread(deviations)
        if size < shape.max_support_size and _has_local_spread(shape, spread, scanned, index):
            if (audit := _find_audit(iterations, channels, _SPUR_AUDIT_SCANS)) is None:
                query = scanned.query
                return _create_spur_audit_query(channels, query.proposal_threshold, query.rice_bits)
            spread = _measure_audited_spread(shape, audit)
        return assess_crowding(shape, count, spread, share, VOTE_SENSITIVITY)

    def assess_scan(
        iteration: Iteration, index: int, terms: Floats, max_variance: float, imbalance: float = 0.0
    ) -> Crowding:
        # Votes show the variance of the terms, except for the heavy tail of sparse matrices.
        sparsity = max(item.decode_evidence(shape).sparsity for item in searches)
        min_variance = compute_max_variance_ratio(shape, size, sparsity)
        variance = max(min(float(deviations.var()), max_variance), min_variance)
        share = estimate_unexplained_share(shape, math.ceil(count / variance), size, terms)
        spread = measure_spread(_standardize_votes(shape, iteration, index), is_correlated=True)
        result = assess_dependent_crowding(shape, count, size, spread, share, imbalance)
        # Wider idle terms hide emitters, so finding none says less.
        return result._replace(evidence=max(result.evidence, result.evidence / min_variance))

    max_variance = compute_max_variance_ratio(shape, size)
    crowding = assess_scan(scanned, index, terms, max_variance)
    if not crowding.is_saturated and crowding.evidence <= 0:
        return crowding
    if (audit := _find_audit(iterations, channels, _AUDIT_SCANS)) is None:
        return _create_audit_query(shape, channels, votes)
    audit_evidence = audit.decode_evidence(shape)
    terms = audit_evidence.table.terms[1, len(audit.query.ordered_candidates) :]
    if not audit_evidence.has_common_structure:
        # A studentized term of a sparse column shows little of an emitter.
        return assess_scan(audit, 1, terms, max_variance)
    imbalance = measure_imbalance(shape, size, _subtract_noise(audit))
    return assess_scan(audit, 0, terms, math.inf, imbalance)


def find_wide_scan(searches: Sequence[Iteration], state: set[int]) -> tuple[Iteration, int] | None:
    """Return the iteration and the index of a scan of exactly `state` that is not narrow, and in
    which all of the last iteration's contributors voted."""
    contributors = searches[-1].total.contributors
    for iteration in reversed(searches):
        is_usable = not (iteration.query.is_narrow or contributors & ~iteration.total.contributors)
        if is_usable and state in (fitted_sets := _list_fitted_channels(iteration.query)):
            return iteration, fitted_sets.index(state)
    return None


def _has_local_spread(shape: Shape, spread: Spread, iteration: Iteration, index: int) -> bool:
    """Return whether scan `index`'s `spread` shows crowding only because of large single weights.

    The variance of the voters' own weights includes those, but not what several voters share.
    Without an exact fit the result is False, since the audit also clears regional crowding.
    """
    count = iteration.total.contributors.bit_count()

    def shows_crowding(spread: Spread) -> bool:
        return spread.crowding >= VOTE_SENSITIVITY or compute_evidence(shape, count, spread) > 0

    if not iteration.decode_evidence(shape).exact_fit_loss or not shows_crowding(spread):
        return False
    votes, own_variance = _measure_votes(iteration, index)
    if own_variance <= _MIN_SPUR_RATIO * _compute_idle_variances(shape, iteration, votes)[0]:
        return False
    return not shows_crowding(measure_spread(votes / math.sqrt(own_variance)))


def _compute_idle_variances(
    shape: Shape, iteration: Iteration, votes: Floats
) -> tuple[float, float]:
    """Return an idle vote's variance for the voters that the mean of `votes` implies, and for all
    contributors. A receiver with an exact fit casts no vote."""
    law = np.frombuffer(iteration.decode_evidence(shape).scans, SCAN_TYPE)[0]["law"]
    voter_count, variance = float(votes.mean() / law["means"][0]), float(law["idle_variance"])
    return voter_count * variance, iteration.total.contributors.bit_count() * variance


def _create_spur_audit_query(channels: list[int], threshold_code: int, rice_bits: int) -> Query:
    """Fit `channels`, and scan without local steps."""
    states = _create_audit_states(channels, _SPUR_AUDIT_SCANS)
    return Query(tuple(channels), (), states, threshold_code, rice_bits, is_audit=True)


def _measure_audited_spread(shape: Shape, audit: Iteration) -> Spread:
    """Return the spread of a spur audit's votes.

    Counting exact fits in the idle variance, as the reference does, hides a crowded band at the
    other receivers. So they count only if large single weights dominate without local steps too.
    """
    votes, own_variance = _measure_votes(audit, 0)
    variance, full_variance = _compute_idle_variances(shape, audit, votes)
    if own_variance > _MIN_SPUR_RATIO * variance:
        variance = max(variance, full_variance)
    return measure_spread(votes / math.sqrt(variance))


def _find_audit(
    iterations: Sequence[Iteration], channels: list[int], scans: Sequence[int]
) -> Iteration | None:
    """Return an audit with `scans` at `channels`. Other contributors can need the other kind."""
    states = _create_audit_states(channels, scans)
    audits = (item for item in iterations if item.query.is_audit and item.query.states == states)
    return next((a for a in audits if _list_fitted_channels(a.query)[0] == set(channels)), None)


def _create_audit_states(channels: list[int], scans: Sequence[int]) -> tuple[State, ...]:
    return tuple(State((1 << len(channels)) - 1, REPORT_SCAN | flags) for flags in scans)


def _create_audit_query(shape: Shape, channels: list[int], votes: Votes) -> Query:
    """Fit `channels`, and measure the others with the highest `votes`.

    The other ordered candidates only add sketches, which an empty band would lack.
    """
    ranking = np.argsort(votes, kind="stable")[::-1]
    count = min(_MEASURED_PER_PROJECTION * shape.projection_count, shape.channel_count // 4)
    measured = ranking[~np.isin(ranking, channels)][:count].tolist()
    others = np.delete(np.arange(shape.channel_count), [*channels, *measured])
    probes = others[:: len(others) // _PROBE_COUNT + 1].tolist()
    candidates = [*channels, *probes][: shape.projection_count - 1]
    states = _create_audit_states(channels, _AUDIT_SCANS)
    width = find_width(shape.projection_count, _AUDIT_FRACTION)
    return Query(
        tuple(candidates), tuple(measured), states, width.threshold_code, width.rice_bits,
        MAX_SKETCH_COUNT, is_audit=True,
    )  # fmt: skip


def _measure_votes(iteration: Iteration, index: int) -> tuple[Floats, float]:
    """Return scan `index`'s unfitted votes, and their variance if the voters are independent."""
    fitted_sets, total = _list_fitted_channels(iteration.query), iteration.total
    votes = total.votes.reshape(len(fitted_sets), -1)[index]
    votes = np.delete(votes, list(fitted_sets[index])).astype(np.float64)
    mean_square = total.moments.item(index - len(fitted_sets)) / len(votes)
    return votes, max(mean_square - votes.mean() ** 2 / total.contributors.bit_count(), 1e-12)


def _standardize_votes(shape: Shape, iteration: Iteration, index: int) -> Floats:
    """Return scan `index`'s unfitted votes in standard deviations, without the lowest outliers.

    Those are the few channels that are correlated with a fitted one, which the fit lowers.
    """
    votes, variance = _measure_votes(iteration, index)
    rank = min(_LOWERED_PER_FITTED_COUNT * (shape.channel_count - len(votes)), len(votes) // 4)
    floor = max(np.partition(votes, rank)[rank], votes.mean() - CLIP_SIGMA * math.sqrt(variance))
    return np.asarray(votes.clip(floor) / math.sqrt(variance))


def _subtract_noise(audit: Iteration) -> Floats:
    """Return the differences between the votes and those for noise, in standard deviations."""
    (votes, variance), (noise, noise_variance) = _measure_votes(audit, 1), _measure_votes(audit, 2)
    return (votes - noise) / math.sqrt(variance + noise_variance)


def _list_fitted_channels(query: Query) -> list[set[int]]:
    """Return the channels that each scan of `query` fits."""
    return [
        {channel for bit, channel in enumerate(query.ordered_candidates) if members >> bit & 1}
        for members, reports in query.states
        if reports & REPORT_SCAN
    ]


def _find_nearest_scan(iterations: Sequence[Iteration], state: set[int]) -> tuple[Iteration, int]:
    """Return the iteration and the index of the latest and smallest scan that fitted `state`, or
    else the most of it. An unfitted channel would raise those that are correlated with it."""
    scans = []
    for iteration in reversed(iterations):
        fitted_sets = enumerate(_list_fitted_channels(iteration.query))
        scans += [((len(state - item), len(item)), iteration, index) for index, item in fitted_sets]
        if scans and not (nearest := min(scans, key=itemgetter(0)))[0][0]:
            break
    return nearest[1:]
