"""Chooses between SOMP and the covariance method within one frame. No I/O.

A frame starts with the method that the preceding frames needed. The covariance method ends it only
if the frame's own terms show more channels than SOMP can list; otherwise SOMP does. SOMP hands over
when its terms show that, unless the matrices are coherent: an idle channel has the covariance
method's null law only if its column is unrelated to the others. So a frame changes its method at
most twice.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from spectrum_watch.recovery import planner
from spectrum_watch.recovery.assessment import exclude_audits
from spectrum_watch.recovery.covariance.fusion import (
    CovarianceIteration,
    build_covariance_map,
    create_query,
    encode_evidence,
    has_unmeasured_channel,
    is_band_dense,
    may_be_dense,
    plan_measurement,
    plan_scan,
)
from spectrum_watch.recovery.covariance.query import MAX_QUERIED_COUNT, AnyQuery, CovarianceQuery
from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Integers
from spectrum_watch.recovery.kernels.terms import list_decisive_terms
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.planner import Policy
from spectrum_watch.recovery.query import Query
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.sums import ScoreSum
from spectrum_watch.recovery.verifier import USED_ITERATION_COUNT, is_coherent, verify_frame

AnyIteration = Iteration | CovarianceIteration

_OCCUPIED_FRACTION = 0.55  # About 4 standard deviations, which an idle channel rarely reaches.


def create_iteration(shape: Shape, query: AnyQuery, total: ScoreSum) -> AnyIteration:
    if isinstance(query, CovarianceQuery):
        return CovarianceIteration(shape, query, total)
    return Iteration(query, total)


@dataclass(frozen=True, slots=True)
class FrameSearch:
    """Its methods extend those of `planner` and `verifier` to iterations of both kinds."""

    shape: Shape
    hints: Sequence[Occupancy] = ()
    profile: bytes | None = None
    """That of `ProfileLearner`, if the frame starts with the covariance method."""
    frame: int = 0
    is_recovery: bool = False

    def plan_first_query(self, policy: Policy) -> AnyQuery:
        if self.profile is None:
            return planner.plan_first_query(self.shape, self.hints, policy)
        return plan_scan(self.shape, self._create_query(self.profile), policy.expected_count)

    def is_final_query(self, query: AnyQuery) -> bool:
        """Return whether a first `query` may end the frame alone."""
        return isinstance(query, CovarianceQuery) or planner.is_final_query(query)

    def get_prediction(self, query: AnyQuery) -> Occupancy | None:
        return planner.get_prediction(query) if isinstance(query, Query) else None

    def verify_frame(self, iterations: Sequence[AnyIteration]) -> Occupancy | None:
        """Return the map over the last iteration's contributors, or None if it is not known."""
        somp, covariance = _split_iterations(iterations)
        if isinstance(iterations[-1], Iteration):
            result = verify_frame(self.shape, somp)
            if result is None or not (
                covariance or result.saturated or result.crowding_evidence > 0
            ):
                return result
            is_allowed = not is_coherent(self.shape, somp)
        elif self._needs_measurement(covariance) or not self._is_dense(somp, covariance):
            return None
        else:
            result, is_allowed = build_covariance_map(covariance[0], covariance[-1]), True
        evidence = encode_evidence(covariance) if covariance else b""
        return replace(result, allows_covariance=is_allowed, channel_evidence=evidence)

    def requires_all_replies(self, iterations: Sequence[AnyIteration], policy: Policy) -> bool:
        """Return whether the last iteration should be complete before another query is planned."""
        somp, covariance = _split_iterations(iterations)
        if isinstance(iterations[-1], Iteration):
            return planner.requires_all_replies(self.shape, somp, policy)
        return not self._needs_measurement(covariance)  # More answers may show a dense band.

    def requires_fixed_contributors(
        self, iterations: Sequence[AnyIteration], policy: Policy
    ) -> bool:
        """Return whether no receiver may miss a deadline or rejoin in the next iterations."""
        somp, _ = _split_iterations(iterations)
        return len(iterations) >= planner.count_unpinned_iterations(self.shape, somp, policy)

    def plan_query(self, iterations: Sequence[AnyIteration], policy: Policy) -> AnyQuery:
        """Return the query that follows `iterations`, which did not verify."""
        somp, covariance = _split_iterations(iterations)
        if isinstance(iterations[-1], CovarianceIteration):
            if self._needs_measurement(covariance) and (somp or may_be_dense(covariance[0])):
                return plan_measurement(covariance[-1])
            if not somp:
                hint = build_covariance_map(covariance[0], covariance[-1])
                return planner.plan_first_query(self.shape, [hint], policy)
        elif not _has_handed_over(iterations) and is_overfull(self.shape, somp):
            return self._plan_handover(somp, covariance, policy)
        return planner.plan_query(self.shape, somp, policy)

    def _plan_handover(
        self, somp: list[Iteration], covariance: list[CovarianceIteration], policy: Policy
    ) -> CovarianceQuery:
        """Measure all of SOMP's candidates, and any channel of an earlier covariance query."""
        searches, confirmed = exclude_audits(somp)[-USED_ITERATION_COUNT:], []
        candidates = [item.query.channels for item in covariance[-1:]]
        for iteration in searches:
            if not iteration.query.is_elimination:
                count, table, *_ = iteration.decode_evidence(self.shape)
                threshold = create_criterion(self.shape, count).threshold
                candidates.append(table.channels)
                confirmed.append(table.channels[table.peak_terms >= threshold])
        listed = np.unique(np.concatenate(confirmed))
        channels = _select_channels(np.concatenate([listed, *candidates]))
        query = create_query(self._create_query(b""), channels, listed)
        return query if covariance else plan_scan(self.shape, query, policy.expected_count)

    def _create_query(self, profile: bytes) -> CovarianceQuery:
        return CovarianceQuery(profile, self.frame, int(self.is_recovery))

    def _needs_measurement(self, covariance: list[CovarianceIteration]) -> bool:
        return len(covariance) == 1 and has_unmeasured_channel(covariance[0])

    def _is_dense(self, somp: list[Iteration], covariance: list[CovarianceIteration]) -> bool:
        """Repeat SOMP's test, since late answers may have changed the sums that it read."""
        if covariance[-1].has_strong_dependence:
            return False
        return is_overfull(self.shape, somp) or is_band_dense(covariance[0], covariance[-1])


def is_overfull(shape: Shape, iterations: Sequence[Iteration]) -> bool:
    """Return whether exact terms show more occupied channels than SOMP can list."""
    searches = exclude_audits(iterations)
    return (
        len(searches) >= 2
        and len(_list_occupied_channels(shape, searches)) > shape.max_support_size
        and not is_coherent(shape, searches)
    )


def _list_occupied_channels(shape: Shape, iterations: Sequence[Iteration]) -> list[int]:
    """Return the channels that stand out in the largest state of their latest planned query.

    In a smaller state, the leakage of an unfitted channel can make an idle one stand out.
    """
    is_occupied: dict[int, bool] = {}
    for iteration in exclude_audits(iterations)[-USED_ITERATION_COUNT:]:
        if not iteration.query.is_elimination:
            count, table, *_ = iteration.decode_evidence(shape)
            min_term = 1 + (create_criterion(shape, count).threshold - 1) * _OCCUPIED_FRACTION
            flags = list_decisive_terms(table, 1.0) >= min_term
            is_occupied.update(zip(table.channels.tolist(), flags.tolist(), strict=True))
    return [channel for channel, flag in is_occupied.items() if flag]


def _select_channels(channels: Integers) -> Integers:
    """Return the first distinct `channels` that a query can hold, in ascending order."""
    distinct, first_indices = np.unique(channels, return_index=True)
    return np.sort(distinct[np.argsort(first_indices)[:MAX_QUERIED_COUNT]]).astype(np.int64)


def _split_iterations(
    iterations: Sequence[AnyIteration],
) -> tuple[list[Iteration], list[CovarianceIteration]]:
    somp = [item for item in iterations if isinstance(item, Iteration)]
    return somp, [item for item in iterations if isinstance(item, CovarianceIteration)]


def _has_handed_over(iterations: Sequence[AnyIteration]) -> bool:
    return any(
        isinstance(earlier, Iteration) and isinstance(later, CovarianceIteration)
        for earlier, later in pairwise(iterations)
    )
