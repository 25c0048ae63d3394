"""The solver's side of the covariance method: one or two queries, and the map that they prove.

The first query measures the profile and scans for other channels. If any stands out, the second
measures both. A channel is listed only if its exact score in the last one passes SOMP's threshold,
over all contributors or over those of `blocks.py`.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from spectrum_watch.recovery.covariance.blocks import Blocks, list_blocks, score_blocks
from spectrum_watch.recovery.covariance.query import (
    MAX_QUERIED_COUNT,
    CovarianceQuery,
    encode_channels,
)
from spectrum_watch.recovery.crowding import OVERFULL, measure_spread
from spectrum_watch.recovery.dependence import detect_strong_dependence
from spectrum_watch.recovery.kernels.algebra import Floats, Integers
from spectrum_watch.recovery.kernels.votes import LAW_TYPE
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB, LEVEL_OFFSET_DB, MAX_COARSE_CODE
from spectrum_watch.recovery.receiver_levels import decode_level_column
from spectrum_watch.recovery.search import find_width
from spectrum_watch.recovery.sensitivity import estimate_whitened_detection_limit
from spectrum_watch.recovery.statistics import Shape, compute_threshold
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.votes import build_width

EVIDENCE_CODES_PER_SIGMA = 16
"""`Occupancy.channel_evidence` has one int8 per channel."""

MIN_RESOLVED_SHARE = 0.2
"""Of the occupied channels. A map that lists fewer calls no channel idle."""

_MIN_SCAN_FRACTION, _MAX_SCAN_FRACTION = 1 / 22, 1 / 8
_PROPOSALS_PER_CHANNEL = 6
_REQUIRED_VOTE_FRACTION = 0.75
"""Of the threshold, in sigma. A channel with a lower vote causes no second query."""
_MASKING_VOTE_FACTOR = 2.0
"""Of the threshold, in sigma."""
_MIN_CANDIDATE_SIGMA = 3.2
_MAX_CANDIDATE_COUNT = 256
_COUNT_MARGIN_SIGMA = 3.0


@dataclass(eq=False)
class CovarianceIteration:
    shape: Shape
    query: CovarianceQuery
    total: ScoreSum

    @property
    def contributor_count(self) -> int:
        return self.total.contributors.bit_count()

    @property
    def threshold_sigma(self) -> float:
        return compute_threshold_sigma(self.shape, self.contributor_count)

    @property
    def has_strong_dependence(self) -> bool:
        square_sum = self.total.moments.item(len(self.query.channels))
        return detect_strong_dependence(square_sum, self.contributor_count)

    @cached_property
    def scores(self) -> Floats:
        """Those of the query's channels, in standard deviations above an idle channel."""
        count, unit = self.contributor_count, self.shape.projection_count / MAX_COARSE_CODE**2
        sums = self.total.moments[: len(self.query.channels)] * unit
        return (sums - count) / math.sqrt(count * self.shape.term_variance)

    @property
    def blocks(self) -> Blocks:
        """The channels with a second sum. A handover's many steps would bias that."""
        query = self.query
        is_summed = query.proposal_threshold and not query.confirmed
        channels = query.channels.tobytes() if is_summed else b""
        return list_blocks(channels, self.shape.projection_count)

    @cached_property
    def vote_deviations(self) -> Floats:
        """Every channel's vote in the same unit, or 0 for the query's channels."""
        width = build_width(self.shape.projection_count, self.query.proposal_threshold)
        law, count = np.frombuffer(width.law, LAW_TYPE)[0], self.contributor_count
        deviations = self.total.votes - count * law["means"][0]
        deviations[self.query.channels] = 0
        return np.asarray(deviations / math.sqrt(count * law["idle_variance"]))


def compute_threshold_sigma(shape: Shape, contributor_count: int) -> float:
    excess = compute_threshold(shape, contributor_count) - contributor_count
    return excess / math.sqrt(contributor_count * shape.term_variance)


def plan_scan(shape: Shape, query: CovarianceQuery, expected_count: int) -> CovarianceQuery:
    """Return `query` with a scan that suits `expected_count` contributors."""
    fraction = max(_PROPOSALS_PER_CHANNEL / max(expected_count, 1), _MIN_SCAN_FRACTION)
    width = find_width(shape.projection_count, min(fraction, _MAX_SCAN_FRACTION))
    return replace(query, proposal_threshold=width.threshold_code, rice_bits=width.rice_bits)


def has_unmeasured_channel(scanned: CovarianceIteration) -> bool:
    """Return whether a channel outside the profile may pass the threshold."""
    return bool(scanned.vote_deviations.max() >= _REQUIRED_VOTE_FRACTION * scanned.threshold_sigma)


def plan_measurement(scanned: CovarianceIteration) -> CovarianceQuery:
    """Return the query for the profile and the best-voted other channels."""
    deviations, query = scanned.vote_deviations, scanned.query
    candidates = np.flatnonzero(deviations >= _MIN_CANDIDATE_SIGMA)
    ranking = np.argsort(-deviations[candidates], kind="stable")
    count = min(_MAX_CANDIDATE_COUNT, MAX_QUERIED_COUNT - len(query.channels))
    channels = np.union1d(query.channels, candidates[ranking[:count]])
    if len(scanned.blocks.indices):  # Only a scan carries the second sums.
        return replace(query, encoded_channels=encode_channels(channels))
    return create_query(query, channels, query.channels[list(query.confirmed)])


def create_query(base: CovarianceQuery, channels: Integers, confirmed: Integers) -> CovarianceQuery:
    """Return a query for the frame of `base`, without a scan. `channels` include `confirmed`."""
    indices = tuple(np.searchsorted(channels, confirmed).tolist())
    return CovarianceQuery(
        encode_channels(channels), base.frame, base.model_index, confirmed=indices
    )


def is_band_dense(scanned: CovarianceIteration, last: CovarianceIteration) -> bool:
    """Return whether the frame has more occupied channels than SOMP can list."""
    is_full = _count_occupied_channels(scanned, last) >= last.shape.max_support_size
    return is_full or _is_rest_crowded(scanned, last.query.channels)


def may_be_dense(scanned: CovarianceIteration) -> bool:
    """Return whether measuring the best-voted channels can show that the band is dense."""
    candidates = np.flatnonzero(scanned.vote_deviations >= _MIN_CANDIDATE_SIGMA)
    count = _count_occupied_channels(scanned, scanned) + len(candidates)
    is_full = count >= scanned.shape.max_support_size
    # Until it is queried, a strong new channel gets no local step, and masks all the others.
    is_masked = scanned.vote_deviations.max() >= _MASKING_VOTE_FACTOR * scanned.threshold_sigma
    return is_full or is_masked or _is_rest_crowded(scanned, scanned.query.channels)


def _count_occupied_channels(scanned: CovarianceIteration, last: CovarianceIteration) -> float:
    """Return a lower bound: the listed channels, and those that show only together."""
    is_listed = last.scores >= last.threshold_sigma
    # This frame's noise chose the channels outside the profile, so their scores are biased.
    is_weak = ~is_listed & np.isin(last.query.channels, scanned.query.channels, kind="table")
    return int(np.count_nonzero(is_listed)) + _bound_occupied_count(last.scores[is_weak])


def _bound_occupied_count(scores: Floats) -> float:
    """Return a lower bound on how many `scores` have a positive mean: (Σ mean)² / Σ mean²."""
    count = len(scores)
    total = max(float(scores.sum()) - _COUNT_MARGIN_SIGMA * math.sqrt(count), 0.0)
    square_sum = max(float(scores @ scores) - count, 0.0)
    square_sum += _COUNT_MARGIN_SIGMA * math.sqrt(2 * count + 4 * square_sum)
    return total**2 / square_sum if total else 0.0


def _is_rest_crowded(scanned: CovarianceIteration, measured: Integers) -> bool:
    """Test the channels that are neither `measured` nor stand out, as a few alone can.

    The variance is that of the voters' own weights, which includes single radios' spurs.
    """
    total, candidates = (
        scanned.total,
        np.flatnonzero(scanned.vote_deviations >= _MIN_CANDIDATE_SIGMA),
    )
    votes = np.delete(total.votes, np.union1d(measured, candidates)).astype(np.float64)
    if len(votes) < scanned.shape.projection_count:
        return False
    variance = total.moments.item(-1) / len(votes) - votes.mean() ** 2 / scanned.contributor_count
    return variance > 0 and measure_spread(votes / math.sqrt(variance)).crowding >= 1


def encode_evidence(iterations: Sequence[CovarianceIteration]) -> bytes:
    """Return every channel's score or vote. The first of `iterations` has the scan."""
    deviations = iterations[0].vote_deviations.copy()
    deviations[iterations[-1].query.channels] = iterations[-1].scores
    codes = np.rint(deviations * EVIDENCE_CODES_PER_SIGMA).clip(-127, 127)
    return codes.astype(np.int8).tobytes()


def build_covariance_map(scanned: CovarianceIteration, last: CovarianceIteration) -> Occupancy:
    shape, count, moments = last.shape, last.contributor_count, last.total.moments
    scores = np.where(last.scores >= last.threshold_sigma, last.scores, 0.0)
    counts = np.full(len(scores), count)
    if len((blocks := last.blocks).indices):
        votes = last.total.votes[last.query.channels]
        block_scores, block_counts = score_blocks(shape, blocks, votes, count)
        is_new = scores[blocks.indices] == 0
        indices = blocks.indices[is_new]
        scores[indices], counts[indices] = block_scores[is_new], block_counts[is_new]
    rows, coarse_count = np.flatnonzero(scores), len(scores) + 1
    scores, counts, unit = scores[rows], counts[rows], shape.projection_count / MAX_COARSE_CODE**2
    excesses = scores * np.sqrt(counts * shape.term_variance)
    spreads = moments[coarse_count + rows] * unit**2 - 2 * excesses
    spreads -= count * (1 + shape.term_variance)
    supporter_counts = np.rint(excesses**2 / np.maximum(spreads, excesses**2 / counts)).clip(1)
    levels = decode_level_column(last.total.levels, last.query.layout, 1)
    level_code = moments.item(2 * coarse_count) / count
    occupied_count = max(_count_occupied_channels(scanned, last), shape.max_support_size)
    limit_db = estimate_whitened_detection_limit(shape, levels)
    return Occupancy(
        saturated=True,
        channels=tuple(last.query.channels[rows].tolist()),
        scores=tuple(scores.tolist()),
        supporter_counts=tuple(supporter_counts.astype(np.int64).tolist()),
        residual_level_db=level_code / LEVEL_CODES_PER_DB - LEVEL_OFFSET_DB,
        crowding_evidence=OVERFULL.evidence,
        detection_limit_db=limit_db,
        levels=levels,
        is_covariance=True,
        is_unresolved=limit_db is None or len(rows) < MIN_RESOLVED_SHARE * occupied_count,
    )
