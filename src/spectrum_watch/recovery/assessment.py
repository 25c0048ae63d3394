"""Applies the crowding test of `crowding.py` to the state where a frame's path ends.

That test needs idle scores that are uncorrelated and have one mean and a known variance. With
Gaussian matrices they do. If the answers show dependent terms (`dependence.py`), the variance is
measured instead: receivers are independent, so it is the sum of their own weights' variances.

A structure that the matrices share, such as sub-bands, also moves idle scores together. So before
such a frame counts as crowded, an *audit* repeats the test with scans that allow for any structure
(`kernels/audit.py`). Studentized terms show emitters within a sub-band. The difference from a scan
of noise shows a sub-band with excess power. The audit also measures the best-voted channels' terms,
which their votes overstate. An audit is an iteration that changes only the status. Receivers with
sub-bands equalize them, which hides an excess from the other scans, so they always need one.

Votes also overstate spurs: after a local step the next spur is weighted as if it were alone, and
the votes' variance omits receivers with an exact fit. They understate weak emitters. If either
leaves the status in doubt, a *score audit* measures every channel's score, and the reference's test
decides. A state that has only a narrow scan is first scanned again.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from operator import itemgetter
from typing import cast

import numpy as np

from spectrum_watch.recovery.crowding import (
    MAX_UNEXPLAINED_SHARE,
    VOTE_SENSITIVITY,
    Crowding,
    Spread,
    assess_crowding,
    assess_dependent_crowding,
    compute_max_variance_ratio,
    estimate_unexplained_share,
    measure_imbalance,
    measure_spread,
)
from spectrum_watch.recovery.iteration import Iteration
from spectrum_watch.recovery.kernels.algebra import Floats
from spectrum_watch.recovery.kernels.results import describe_others
from spectrum_watch.recovery.kernels.spread import CLIP_SIGMA
from spectrum_watch.recovery.kernels.votes import SCAN_TYPE, Law, Votes
from spectrum_watch.recovery.query import (
    MAX_SKETCH_COUNT,
    MAX_UNORDERED_COUNT,
    MAX_WEIGHT,
    MIN_WEIGHT,
    REPORT_SCAN,
    REPORT_UNCORRECTED,
    REPORT_UNORDERED,
    SCAN_OF_NOISE,
    SCAN_STUDENTIZED,
    SCAN_WITHOUT_STEPS,
    THRESHOLD_CODES_PER_TERM,
    Query,
    State,
)
from spectrum_watch.recovery.search import find_width, get_widths
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import build_width

_PROBE_COUNT = 8
_AUDIT_FRACTION = 1 / 4
_AUDIT_SCANS = (
    SCAN_STUDENTIZED, SCAN_WITHOUT_STEPS | REPORT_UNORDERED, SCAN_WITHOUT_STEPS | SCAN_OF_NOISE
)  # fmt: skip
_MEASURED_PER_PROJECTION = 2
"""The audit measures this many unlisted channels per projection."""
_LOWERED_PER_FITTED_COUNT = 2
_PLAIN_AUDIT_SCANS = (SCAN_WITHOUT_STEPS,)
_SCORE_AUDIT_SCANS = (SCAN_WITHOUT_STEPS | REPORT_UNORDERED,)
_MIN_VOTE_SENSITIVITY = 0.5
"""Votes can show this little of the scores' dispersion."""
_MIN_UNDERSTATED_DISPERSION = 3.0
"""In standard errors. A lower limit would audit many frames that are not crowded."""
_SIGNIFICANT_DISPERSION = 2.0
"""In standard errors."""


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
        else:
            width, states = (
                get_widths(shape, count)[0][0],
                _create_audit_states(channels, _PLAIN_AUDIT_SCANS),
            )
            query = Query(
                tuple(channels), (), states, width.threshold_code, width.rice_bits, is_audit=True
            )
            if (audit := _find_audit(iterations, query)) is None:
                return query
            scanned, index = audit, 0
    record = scanned.decode_evidence(shape).scans[index * SCAN_TYPE.itemsize :]
    votes = scanned.total.votes.reshape(-1, shape.channel_count)[index]
    terms, deviations = describe_others(table, row, record[: SCAN_TYPE.itemsize], votes)
    if not evidence.has_dependent_terms or size == shape.max_support_size:
        share = estimate_unexplained_share(shape, count, size, terms)
        spread = measure_spread(deviations)
        crowding = assess_crowding(shape, count, spread, share, VOTE_SENSITIVITY)
        share = estimate_unexplained_share(shape, count, size, terms[: len(table.channels) - size])
        if size == shape.max_support_size or share >= MAX_UNEXPLAINED_SHARE:  # By exact terms.
            return crowding
        if not (
            _may_overstate(shape, scanned, index)
            if crowding.is_suspected
            else _may_understate(shape, count, spread)
        ):
            return crowding
        query = _create_score_audit_query(shape, channels, votes)
        audit = _find_audit(iterations, query)
        return _assess_scores(shape, audit) if audit else query

    def assess_scan(
        iteration: Iteration,
        index: int,
        terms: Floats,
        max_variance: float,
        imbalance: float = 0.0,
        bias: float = 0.0,
    ) -> Crowding:
        # Votes show the variance of the terms, except for the heavy tail of sparse matrices.
        sparsity = max(item.decode_evidence(shape).sparsity for item in searches)
        min_variance = compute_max_variance_ratio(shape, size, sparsity)
        variance = max(min(float(deviations.var()), max_variance), min_variance)
        share = estimate_unexplained_share(shape, math.ceil(count / variance), size, terms)
        spread = measure_spread(_standardize_votes(shape, iteration, index), is_correlated=True)
        spread = replace(spread, dispersion=spread.dispersion - bias)
        result = assess_dependent_crowding(shape, count, size, spread, share, imbalance)
        # Wider idle terms hide emitters, so finding none says less.
        return result._replace(evidence=max(result.evidence, result.evidence / min_variance))

    max_variance = compute_max_variance_ratio(shape, size)
    crowding = assess_scan(scanned, index, terms, max_variance)
    if not (crowding.is_suspected or evidence.has_sub_bands):
        return crowding
    query = _create_audit_query(shape, channels, votes)
    if (audit := _find_audit(iterations, query)) is None:
        return query
    audit_evidence = audit.decode_evidence(shape)
    terms = audit_evidence.table.terms[1, len(audit.query.ordered_candidates) :]
    if evidence.has_sub_bands:  # Unlike the search's, those terms vary between the sub-bands.
        record = audit_evidence.scans[SCAN_TYPE.itemsize : 2 * SCAN_TYPE.itemsize]
        votes = audit.total.votes.reshape(-1, shape.channel_count)[1]
        deviations = describe_others(audit_evidence.table, 1, record, votes)[1]
    if not audit_evidence.has_common_structure:
        # A studentized term of a sparse column shows little of an emitter.
        return assess_scan(audit, 1, terms, max_variance)
    imbalance = measure_imbalance(shape, size, _subtract_noise(audit))
    return assess_scan(audit, 0, terms, math.inf, imbalance, _measure_bias(audit))


def find_wide_scan(searches: Sequence[Iteration], state: set[int]) -> tuple[Iteration, int] | None:
    """Return the iteration and the index of a scan of exactly `state` that is not narrow, and in
    which all of the last iteration's contributors voted."""
    contributors = searches[-1].total.contributors
    for iteration in reversed(searches):
        is_usable = not (iteration.query.is_narrow or contributors & ~iteration.total.contributors)
        if is_usable and state in (fitted_sets := _list_fitted_channels(iteration.query)):
            return iteration, fitted_sets.index(state)
    return None


def _may_understate(shape: Shape, contributor_count: int, spread: Spread) -> bool:
    """Return whether the scores may show crowding, although the votes' `spread` does not."""
    upper_spread = replace(spread, dispersion=spread.dispersion / _MIN_VOTE_SENSITIVITY)
    is_suspected = assess_crowding(shape, contributor_count, upper_spread, 0.0).is_suspected
    return is_suspected and spread.dispersion > _MIN_UNDERSTATED_DISPERSION


def _may_overstate(shape: Shape, iteration: Iteration, index: int) -> bool:
    """Return whether scan `index` may show crowding only because of single receivers' weights.

    The variance of the voters' own weights includes those, but not what several voters share.
    """
    votes, own_variance = _measure_votes(iteration, index)
    if measure_spread(votes / math.sqrt(own_variance)).crowding >= 1:
        return False
    law, evidence = _get_law(shape, iteration), iteration.decode_evidence(shape)
    idle_variance = votes.mean() / law["means"][0] * law["idle_variance"]
    min_ratio = 1 + _SIGNIFICANT_DISPERSION * math.sqrt(2 / len(votes))
    return bool(evidence.exact_fit_loss or own_variance > min_ratio * idle_variance)


def _get_law(shape: Shape, iteration: Iteration) -> Law:
    return np.frombuffer(iteration.decode_evidence(shape).scans, SCAN_TYPE)[0]["law"]


def _create_score_audit_query(shape: Shape, channels: list[int], votes: Votes) -> Query:
    """Fit `channels`, and measure the others with the highest `votes`. The scan covers the rest,
    at the finest width at which no term exceeds MAX_WEIGHT."""
    threshold = MIN_WEIGHT * shape.projection_count / (MAX_WEIGHT + 1)
    width = build_width(shape.projection_count, round(threshold * THRESHOLD_CODES_PER_TERM))
    return Query(
        tuple(channels), tuple(_rank_others(channels, votes)[:MAX_UNORDERED_COUNT]),
        _create_audit_states(channels, _SCORE_AUDIT_SCANS), width.threshold_code, width.rice_bits,
        is_audit=True,
    )  # fmt: skip


def _assess_scores(shape: Shape, audit: Iteration) -> Crowding:
    """Apply the reference's test to a score audit.

    Exact fits count in the reference's idle variance, which hides a crowded band at the other
    receivers. So they do not count if the voters share a dispersion that their own weights lack.
    """
    law, evidence = _get_law(shape, audit), audit.decode_evidence(shape)
    fitted, measured = audit.query.ordered_candidates, audit.query.unordered_candidates
    votes, count = _measure_votes(audit, 0)[0], evidence.contributor_count
    voter_count = max(votes.mean() / law["means"][0], 1.0)
    scale = math.sqrt(shape.term_variance / law["idle_variance"])
    scores = voter_count + (audit.total.votes - votes.mean()) * scale
    scores[list(measured)] = evidence.table.terms[0, len(fitted) :] * count
    scores = np.delete(scores, fitted)
    shared = measure_spread(votes / math.sqrt(_measure_votes(audit, 0, voter_count)[1]))
    omits_exact_fits = evidence.exact_fit_loss and shared.dispersion > _SIGNIFICANT_DISPERSION
    sigma = math.sqrt((voter_count if omits_exact_fits else count) * shape.term_variance)
    share = estimate_unexplained_share(shape, count, len(fitted), scores / count)
    return assess_crowding(shape, count, measure_spread(scores / sigma), share)


def _rank_others(channels: list[int], votes: Votes) -> list[int]:
    """Return the channels outside `channels`, those with the highest `votes` first."""
    ranking = np.argsort(votes, kind="stable")[::-1]
    return cast(list[int], ranking[~np.isin(ranking, channels)].tolist())


def _find_audit(iterations: Sequence[Iteration], query: Query) -> Iteration | None:
    """Return an audit with the scans of `query`. Other contributors can need another kind."""

    def describe_scans(query: Query) -> tuple[object, ...]:
        return query.states, _list_fitted_channels(query)

    audits = (item for item in iterations if item.query.is_audit)
    return next((a for a in audits if describe_scans(a.query) == describe_scans(query)), None)


def _create_audit_states(channels: list[int], scans: Sequence[int]) -> tuple[State, ...]:
    return tuple(State((1 << len(channels)) - 1, REPORT_SCAN | flags) for flags in scans)


def _create_audit_query(shape: Shape, channels: list[int], votes: Votes) -> Query:
    """Fit `channels`, and measure the others with the highest `votes`.

    The other ordered candidates only add sketches, which an empty band would lack.
    """
    count = min(_MEASURED_PER_PROJECTION * shape.projection_count, shape.channel_count // 4)
    measured = _rank_others(channels, votes)[:count]
    others = np.delete(np.arange(shape.channel_count), [*channels, *measured])
    probes = others[:: len(others) // _PROBE_COUNT + 1].tolist()
    candidates = [*channels, *probes][: shape.projection_count - 1]
    states = _create_audit_states(channels, [REPORT_UNCORRECTED | item for item in _AUDIT_SCANS])
    width = find_width(shape.projection_count, _AUDIT_FRACTION)
    return Query(
        tuple(candidates), tuple(measured), states, width.threshold_code, width.rice_bits,
        MAX_SKETCH_COUNT, is_audit=True,
    )  # fmt: skip


def _measure_votes(
    iteration: Iteration, index: int, voter_count: float | None = None
) -> tuple[Floats, float]:
    """Return scan `index`'s unfitted votes, and their variance if the voters are independent.

    By default, every contributor counts as a voter.
    """
    fitted_sets, total = _list_fitted_channels(iteration.query), iteration.total
    votes = total.votes.reshape(len(fitted_sets), -1)[index]
    votes = np.delete(votes, list(fitted_sets[index])).astype(np.float64)
    mean_square = total.moments.item(index - len(fitted_sets)) / len(votes)
    voter_count = voter_count or total.contributors.bit_count()
    return votes, max(mean_square - votes.mean() ** 2 / voter_count, 1e-12)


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


def _measure_bias(audit: Iteration) -> float:
    """Return the dispersion, in standard errors, that the studentized votes share with those of
    noise. Only the matrices can cause that, since the noise is independent of the measurements."""
    (votes, variance), (noise, noise_variance) = _measure_votes(audit, 0), _measure_votes(audit, 2)
    deviations = [
        ((values - values.mean()) / math.sqrt(unit)).clip(-CLIP_SIGMA, CLIP_SIGMA)
        for values, unit in ((votes, variance), (noise, noise_variance))
    ]
    return max(float(deviations[0] @ deviations[1]) / math.sqrt(2 * len(votes)), 0.0)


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
