"""The coordinator's fusion rule: reproduce centralized SOMP in a few round trips.

Speculative iterations fit every channel that votes or earlier scores suggest, and verify the guess
with leave-one-out scores. SOMP's order matters only for contenders, the channels near the
threshold; they form the draft, and SOMP is replayed through a tree of states over them. With too
many contenders, stepwise iterations replay a few SOMP steps each and pin them.

Invariants: every published channel passed an exact test, a Fusion is immutable, and a frame ends
within ITERATION_BUDGET + 3M/4 iterations whatever the sums contain. See docs/algorithm.md.
"""

from __future__ import annotations

import heapq
import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from spectrum_watch.recovery.query import MAX_PUSH_COUNT, MAX_QUERY_CHANNEL_COUNT, Query
from spectrum_watch.recovery.scores import Occupancy, Replay, Scores
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.votes import (
    FLOOR_SIGMA,
    ProposalWidth,
    Votes,
    choose_width,
    get_first_width,
    get_widest_width,
)

if TYPE_CHECKING:
    from spectrum_watch.recovery.sums import ScoreSum

__all__ = ["Fusion", "Occupancy", "choose_hint", "start_fusion"]

ITERATION_BUDGET = 14
"""From this iteration on, a crowded frame ends and any other takes plain SOMP steps."""

_SPECULATION_BUDGET = 8
_NEARBY_FIT_ITERATION = 4
_ORDER_MARGIN = 3.0
_STEP_MARGIN = 2.5
_PLANNING_FACTOR = 1.3
_ROUNDING_MARGIN = 4.5
_VOTE_SIGNIFICANCE = 4.5
_SHORTLIST_SIGMA = FLOOR_SIGMA + 0.25
_CLEARED_SHARE = 0.45
_MAX_SHORTLIST_COUNT = 64
_MAX_CONTENDER_COUNT = 12
_STEPWISE_DRAFT_COUNT = 24
_SPECULATIVE_TERM_BUDGET = 400
_STEPWISE_TERM_BUDGET = 1200
_MAX_STATE_COST = 9.0
_SUSPECT_CROWDING = 0.4
_WIDEST_CROWDING = 0.85


def choose_hint(recent: Sequence[Occupancy]) -> tuple[int, ...]:
    """Return the channels that are probably still active, from solved frames (newest last)."""
    if not recent or recent[-1].saturated:
        return ()
    return tuple(sorted(set(recent[-1].channels).intersection(*[o.channels for o in recent[-2:]])))


def start_fusion(shape: Shape, hint: Sequence[int]) -> Fusion:
    """Return a frame's first iteration. A wrong `hint` costs iterations, never a channel."""
    base = list(dict.fromkeys(hint))[: shape.max_support_size]
    width = get_first_width(shape)
    return Fusion(shape, _build_query(base, [], 0, (), [], width), 1, width)


@dataclass(frozen=True, slots=True)
class Fusion:
    """One iteration of one frame."""

    shape: Shape
    query: Query
    iteration: int
    width: ProposalWidth | None
    """The width of the proposals that `query` requests."""
    votes: Votes | None = None
    cleared: frozenset[int] = frozenset()
    """Channels measured far below the threshold since `votes` were cast."""
    pinned_contributors: int = 0
    """In a stepwise iteration, the contributors whose SOMP steps led to the base. Otherwise 0."""

    def evaluate(self, total: ScoreSum) -> Fusion | Occupancy:
        """Return the result over `total`'s contributors, or the next iteration. Pure."""
        return _Evaluation(self, total).decide()


class _Evaluation:
    """The evidence of one iteration, and the decision that follows from it."""

    def __init__(self, fusion: Fusion, total: ScoreSum) -> None:
        self.fusion = fusion
        self.shape = fusion.shape
        self.scores = scores = Scores(fusion.shape, fusion.query, total)
        self.replay = scores.replay_somp()
        self.base = list(fusion.query.channels[: fusion.query.base_count])
        if fusion.width is not None:
            self.votes = Votes.rank(fusion.width, scores, total.votes)
            cleared: frozenset[int] = frozenset()
        else:
            assert fusion.votes is not None
            self.votes, cleared = fusion.votes, fusion.cleared
        limit = 1 + _CLEARED_SHARE * (scores.threshold - 1)
        self.estimates = {channel: term for channel, term in scores.terms.items() if term >= limit}
        self.cleared = cleared.union(scores.terms.keys() - self.estimates.keys())
        self.needs_widest = False

    def decide(self) -> Fusion | Occupancy:
        fusion = self.fusion
        if fusion.iteration >= ITERATION_BUDGET and fusion.pinned_contributors:
            return self._force_step()
        if fusion.pinned_contributors == self.scores.contributors:
            return self._continue_stepwise()
        support = self.base + [channel for channel, _ in self.replay.steps]
        if self._is_verified(support) and (occupancy := self._finish(support)):
            return occupancy
        return self._speculate()

    # Speculative iterations

    def _is_verified(self, support: list[int]) -> bool:
        """Return whether SOMP, started from an empty support, would end at `support`."""
        scores, query = self.scores, self.fusion.query
        if not self.replay.is_complete:
            return False
        distance = len(scores.fitted.symmetric_difference(support))
        if distance and self.fusion.iteration < _NEARBY_FIT_ITERATION:
            return False
        level = self._find_level(self.estimates)
        draft_end = query.base_count + query.draft_count
        if any(scores.terms[channel] < level for channel in self.base):
            return False
        if any(scores.terms[channel] >= level for channel in query.channels[draft_end:]):
            return False
        draft = query.channels[query.base_count : draft_end]
        if not set(self._find_contenders(self.estimates, level, 1)).issubset(draft):
            return False
        return self._rules_out_others(level, support)

    def _find_level(self, estimates: dict[int, float]) -> float:
        """Return the mean term that separates members from outsiders in a full support."""
        limit = self.shape.max_support_size
        if len(estimates) <= limit:
            return self.scores.threshold
        terms = sorted(estimates.values(), reverse=True)
        return max(self.scores.threshold, (terms[limit - 1] + terms[limit]) / 2 + 1e-12)

    def _find_contenders(
        self, estimates: dict[int, float], level: float, factor: float
    ) -> list[int]:
        """Return the channels whose membership may depend on SOMP's order or on rounding.

        Each step between two states moves a score by one drift, so the margin grows with the number
        of members that it contains. Without a member in it, or with a single channel, order is moot.
        """
        scores = self.scores
        member_count = sum(term >= level for term in estimates.values())
        unit = factor * _ORDER_MARGIN * scores.get_drift(level, member_count)
        near_count = 1
        while True:
            margin = unit * near_count**0.4
            near = [channel for channel, term in estimates.items() if abs(term - level) < margin]
            previous, near_count = near_count, sum(estimates[channel] >= level for channel in near)
            if near_count <= previous:
                break
        if near_count and len(near) > 1:
            return near
        margin = factor * _ROUNDING_MARGIN * scores.get_rounding_error(level)
        return [channel for channel in near if abs(estimates[channel] - level) < margin]

    def _rules_out_others(self, level: float, support: Collection[int]) -> bool:
        """Return whether the votes show that no unmeasured channel reaches `level`."""
        terms = self.scores.terms
        candidates = self.votes.find_candidates(self.scores, level, support, terms)
        return candidates is not None and all(c in terms or c in self.cleared for c in candidates)

    def _finish(self, support: list[int]) -> Occupancy | None:
        """Return the result, unless wider proposals must first tell if the band is crowded."""
        crowding = self.votes.measure_crowding(support)
        is_crowded = crowding >= _WIDEST_CROWDING
        if (
            _SUSPECT_CROWDING <= crowding < _WIDEST_CROWDING
            and self.votes.width is not get_widest_width(self.shape)
            and len(support) < self.shape.max_support_size
        ):
            self.needs_widest = True
            return None
        return self.scores.build_occupancy(support, is_crowded)

    def _speculate(self) -> Fusion:
        """Plan an iteration that fits the predicted result."""
        scores = self.scores
        estimates = self._estimate_terms()
        level = self._find_level(estimates)
        ranking = sorted(estimates, key=estimates.__getitem__, reverse=True)
        members = [channel for channel in ranking if estimates[channel] >= level]
        members = members[: self.shape.max_support_size]
        contenders = set(self._find_contenders(estimates, level, _PLANNING_FACTOR))
        base = [channel for channel in members if channel not in contenders]
        is_late = self.fusion.iteration >= _SPECULATION_BUDGET
        if is_late or len(contenders) > _MAX_CONTENDER_COUNT:
            base = [channel for channel in base if channel in scores.terms]
            if is_late or self._is_crowded(members, contenders):
                return self._plan_stepwise(base, estimates)
            base, contenders = members, set()

        candidates, width = self._plan_proposals(level, members, estimates, _MAX_SHORTLIST_COUNT)
        if width is not None and self.votes.compute_gain(self.shape, members, estimates) > 1.5:
            base, contenders = members, set()  # The estimates are too rough to order.
        draft = [channel for channel in ranking if channel in contenders]
        drift = scores.get_drift(level, len(members))
        terms = [estimates[channel] for channel in draft]
        pushes = _build_tree(terms, level, drift, 0.0, _SPECULATIVE_TERM_BUDGET)
        shortlist = ranking + candidates
        query = _build_query(base, draft, len(members) - len(base), pushes, shortlist, width)
        return self._build_next(query, width, 0)

    def _is_crowded(self, members: list[int], contenders: set[int]) -> bool:
        """Return whether another speculative iteration would leave too many contenders."""
        return len(members) == self.shape.max_support_size or all(
            channel in self.scores.terms for channel in contenders
        )

    def _estimate_terms(self) -> dict[int, float]:
        """Predict the leave-one-out mean terms at the result, from exact scores and new votes."""
        scores, threshold = self.scores, self.scores.threshold
        estimates = dict(self.estimates)
        if self.replay.is_complete and len(estimates) <= self.shape.max_support_size:
            estimates |= self.replay.remaining
            for channel, _ in self.replay.steps:
                estimates[channel] = max(scores.terms[channel], threshold)
        if self.fusion.width is None:
            return estimates
        estimates = self.votes.estimate_terms(_VOTE_SIGNIFICANCE) | {
            channel: estimates.get(channel, 1.0) for channel in scores.terms
        }
        # Fitting the new channels removes their share of the residual, which raises all others.
        dimension = self.shape.projection_count - len(scores.fitted)
        added = [t for c, t in estimates.items() if t >= threshold and c not in scores.fitted]
        if len(added) + len(scores.fitted) <= self.shape.max_support_size:
            share = sum(added) / dimension
            gain = (1 - len(added) / dimension) ** 2 / max(1 - share, 0.1)
            if gain > 1:
                estimates = {channel: 1 + (term - 1) * gain for channel, term in estimates.items()}
        return {channel: term for channel, term in estimates.items() if term > 1}

    def _plan_proposals(
        self, level: float, support: list[int], estimates: dict[int, float], max_count: int
    ) -> tuple[list[int], ProposalWidth | None]:
        """Return the unmeasured channels to shortlist, or else the width of new proposals."""
        scores, votes = self.scores, self.votes
        widest = get_widest_width(self.shape)
        if self.needs_widest:
            return [], widest
        for floor_sigma in (_SHORTLIST_SIGMA, FLOOR_SIGMA):
            candidates = votes.find_candidates(scores, level, support, estimates, floor_sigma)
            if candidates is not None:
                candidates = [c for c in candidates if c not in self.cleared and c not in estimates]
                if len(candidates) <= max_count:
                    return candidates, None
        width = choose_width(self.shape, scores.contributor_count)
        if votes.fitted == set(support) and votes.width.share >= width.share:
            # The same proposals again would not help: many channels are just under the threshold.
            if votes.width is widest and votes.contributors == scores.contributors:
                return candidates or votes.ranking, None
            width = widest
        return [], width

    # Stepwise iterations

    def _continue_stepwise(self) -> Fusion | Occupancy:
        """Pin each replayed step that no channel outside the draft can have won."""
        scores, query = self.scores, self.fusion.query
        shortlist = query.channels[query.base_count + query.draft_count :]
        runner_up = max(map(scores.terms.__getitem__, shortlist), default=0.0)
        support = list(self.base)

        def is_unrivalled(level: float) -> bool:
            drift = scores.get_drift(level, len(support)) * math.sqrt(len(support) - len(self.base))
            margin = _STEP_MARGIN * math.hypot(drift, scores.get_rounding_error(level))
            return runner_up + margin < level and self._rules_out_others(level, support)

        for channel, term in self.replay.steps:
            if not is_unrivalled(term):
                return self._plan_stepwise(support, self._estimate_stepwise_terms())
            support.append(channel)
        is_full = len(support) == self.shape.max_support_size
        if self.replay.is_complete and (is_full or is_unrivalled(scores.threshold)):
            occupancy = self._finish(support)
            if occupancy is not None:
                return occupancy
        return self._plan_stepwise(support, self._estimate_stepwise_terms())

    def _estimate_stepwise_terms(self) -> dict[int, float]:
        voted = self.votes.estimate_terms(_VOTE_SIGNIFICANCE) if self.fusion.width else {}
        unmeasured = {c: term for c, term in voted.items() if c not in self.scores.terms}
        return unmeasured | self.estimates | self.replay.remaining

    def _force_step(self) -> Fusion | Occupancy:
        """End a crowded frame with what has passed the test, or pin the best measured channel."""
        scores = self.scores
        limit = self.shape.max_support_size
        outsiders = self.fusion.query.channels[len(self.base) :]
        passed = [channel for channel in outsiders if scores.terms[channel] >= scores.threshold]
        passed.sort(key=scores.terms.__getitem__, reverse=True)
        is_crowded = self.votes.measure_crowding(self.base) >= _WIDEST_CROWDING
        if is_crowded or not passed or len(self.base) + len(passed) >= limit:
            return scores.build_occupancy((self.base + passed)[:limit], is_crowded)
        return self._plan_stepwise([*self.base, passed[0]], self._estimate_stepwise_terms())

    def _plan_stepwise(self, base: list[int], estimates: dict[int, float]) -> Fusion:
        """Plan an iteration that fits `base` and explores the likeliest next steps."""
        scores = self.scores
        estimates = scores.terms | estimates
        pinned = set(base)
        ranking = sorted(estimates, key=estimates.__getitem__, reverse=True)
        ranking = [c for c in ranking if c not in pinned and c not in self.cleared]
        draft = ranking[:_STEPWISE_DRAFT_COUNT]
        terms = [estimates[channel] for channel in draft]
        level = max(scores.threshold, terms[-1]) if terms else scores.threshold
        candidates, width = self._plan_proposals(level, base, estimates, 4 * _MAX_SHORTLIST_COUNT)
        drift = scores.get_drift(max(terms, default=level), len(base))
        max_depth = self.shape.max_support_size - len(base) - 1
        pushes = _build_tree(terms, scores.threshold, drift, 1.0, _STEPWISE_TERM_BUDGET, max_depth)
        query = _build_query(base, draft, 0, pushes, ranking + candidates, width)
        return self._build_next(query, width, scores.contributors)

    def _build_next(self, query: Query, width: ProposalWidth | None, pinned: int) -> Fusion:
        iteration = self.fusion.iteration + 1
        return Fusion(self.shape, query, iteration, width, self.votes, self.cleared, pinned)


def _build_tree(
    terms: list[float],
    level: float,
    drift: float,
    depth_cost: float,
    term_budget: int,
    max_depth: int = MAX_PUSH_COUNT,
) -> tuple[tuple[int, int], ...]:
    """Return the pushes for the states that SOMP most likely visits, given descending `terms`.

    A state's cost is how many drifts its members fall short of the best channels, and of `level`.
    """
    heap: list[tuple[float, tuple[int, ...], float]] = []
    states: list[tuple[int, ...]] = []

    def add_state(parent: tuple[int, ...], parent_cost: float, index: int) -> None:
        if index < len(terms) and len(parent) < min(max_depth, len(terms) - 1):
            shortfall = terms[len(parent)] - terms[index] + max(level - terms[index], 0)
            cost = parent_cost + shortfall / drift + depth_cost
            heapq.heappush(heap, (cost, (*parent, index), parent_cost))

    add_state((), 0, 0)
    while heap and term_budget > 0 and len(states) < MAX_PUSH_COUNT:
        cost, state, parent_cost = heapq.heappop(heap)
        if cost - depth_cost * len(state) > _MAX_STATE_COST:
            continue
        states.append(state)
        term_budget -= len(terms) - len(state)
        add_state(state, cost, state[-1] + 1)
        add_state(state[:-1], parent_cost, state[-1] + 1)
    return tuple([(len(state) - 1, state[-1]) for state in sorted(states)])


def _build_query(
    base: list[int],
    draft: list[int],
    fitted_draft_count: int,
    pushes: tuple[tuple[int, int], ...],
    shortlist: list[int],
    width: ProposalWidth | None,
) -> Query:
    """Assemble a query. Channels of `shortlist` that are in the base or the draft are skipped."""
    return Query(
        channels=tuple(dict.fromkeys(base + draft + shortlist))[:MAX_QUERY_CHANNEL_COUNT],
        base_count=len(base),
        draft_count=len(draft),
        fitted_count=len(base) + fitted_draft_count,
        pushes=pushes,
        proposal_threshold=width.threshold_code if width else 0,
        rice_bits=width.rice_bits if width else 0,
    )
