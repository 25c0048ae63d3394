"""The coordinator's fusion rule: reproduce centralized SOMP in a few round trips.

Speculative iterations fit every channel that votes or earlier scores suggest, and verify the guess
with leave-one-out scores. SOMP's order matters only for contenders, the channels near the
threshold; they form the draft, and SOMP is replayed through a tree of states over them. With too
many contenders, stepwise iterations replay a few SOMP steps each and pin them. Once a frame is
certainly saturated, it ends with the channels that pass, even if SOMP would list others.

Invariants: every published channel passed an exact test, a Fusion is immutable, and a frame ends
within REVISION_ITERATION_LIMIT + 3M/4 + 1 iterations whatever the sums contain. See
docs/algorithm.md.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

from spectrum_watch.recovery.crowding import compute_evidence
from spectrum_watch.recovery.query import MAX_QUERY_CHANNEL_COUNT, Query
from spectrum_watch.recovery.scores import Occupancy, Scores
from spectrum_watch.recovery.statistics import Shape, Spread
from spectrum_watch.recovery.tree import build_tree
from spectrum_watch.recovery.votes import (
    FLOOR_SIGMA,
    MAX_GAIN,
    ProposalWidth,
    Votes,
    choose_width,
    compute_gain,
    get_first_width,
    get_widest_width,
)

if TYPE_CHECKING:
    from spectrum_watch.recovery.sums import ScoreSum

__all__ = ["Fusion", "Occupancy", "choose_hint", "start_fusion"]

SATURATED_ITERATION_LIMIT = 4
"""Following SOMP through a saturated band costs up to 100 times the bytes of a normal frame, and
would build a backlog for as long as the band stays saturated. See journal/saturated-frames.md."""

REVISION_ITERATION_LIMIT = 40
"""From here on, each iteration is one irrevocable SOMP step. Only contributors that keep changing
under channels at the threshold get this far."""

_SPECULATION_ITERATION_LIMIT = 8
_UNTESTED = -1  # As `pinned_contributors`, it equals no fleet, so the base gets tested.

# Margins, as multiples of the scale that `Scores` gives for each effect.
_ORDER_MARGIN = 3.0
_STEP_MARGIN = 2.5
_MASKING_MARGIN = 0.7
_ROUNDING_MARGIN = 4.5
_CLEARED_MARGIN = 12.0
# Plans use wider margins than tests, so that the next iteration passes although scores move.
_PLANNING_SCALE = 1.3
_PLANNING_FLOOR_SIGMA = FLOOR_SIGMA + 0.25

# Votes this many sigma above idle are turned into score estimates. The first scan is narrow and
# misses weak channels; after a later one, fitting an idle channel is the likelier error.
_FIRST_VOTE_SIGNIFICANCE = 4.2
_VOTE_SIGNIFICANCE = 5.0
_CLEARED_SHARE = 0.45  # A channel under this share of the threshold's excess is not measured again.
_MAX_SHORTLIST_COUNT = 112  # Beyond it, new proposals and their shortlist cost fewer bytes.
_MAX_ORDERING_GAIN = 1.5  # Beyond it, estimates are too rough to identify contenders.
_MAX_CONTENDER_COUNT = 12
_SPECULATIVE_TERM_BUDGET = 400
_STEPWISE_DRAFT_COUNT = 48
_STEPWISE_TERM_BUDGET = 1200
_STEPWISE_DEPTH_COST = 1.0

# Votes show about 0.45 of the scores' crowding at the usual width, and 0.85 at the widest.
_SUSPECT_CROWDING = 0.5
_CERTAIN_CROWDING = 0.85


def choose_hint(recent: Sequence[Occupancy]) -> tuple[int, ...]:
    """Return the channels that are probably still active, from solved frames (newest last)."""
    if not recent or recent[-1].saturated:
        return ()
    return tuple(sorted(set(recent[-1].channels).intersection(*[o.channels for o in recent[-2:]])))


def start_fusion(shape: Shape, hint: Sequence[int]) -> Fusion:
    """Return a frame's first iteration. A wrong `hint` costs iterations, never a channel."""
    base = list(dict.fromkeys(hint))[: shape.max_support_size]
    width = get_first_width(shape, has_hint=bool(base))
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
    """Channels measured far below the threshold since `votes` were cast, by every voter."""
    pinned_contributors: int = 0
    """In a stepwise iteration, the contributors for which SOMP selects the whole base."""
    result: Occupancy | None = None
    """If set, the frame is decided, and `query` fits its channels only to give them scores."""
    always_scans: bool = False
    """Set once a receiver has contributed without voting, which may well happen again."""

    @property
    def is_stepwise(self) -> bool:
        """Pinned steps are lost if the contributors change, so wait for stragglers."""
        return self.pinned_contributors != 0

    def evaluate(self, total: ScoreSum) -> Fusion | Occupancy:
        """Return the result over `total`'s contributors, or the next iteration. Pure."""
        if result := self.result:
            scores = Scores(self.shape, self.query, total)
            return scores.build_occupancy(
                result.channels, result.saturated, result.crowding_evidence
            )
        evaluation = _Evaluation(self, total)
        outcome = evaluation.decide()
        if isinstance(outcome, Fusion) or not outcome.channels:
            return outcome
        if evaluation.scores.fitted in (set(), set(outcome.channels)):
            return outcome
        # A saturated frame can end at any fit, whose scores nobody could interpret or recompute.
        query = _build_query(list(outcome.channels), [], 0, (), [], None)
        return Fusion(self.shape, query, self.iteration + 1, None, result=outcome)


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
        drift = scores.get_drift(scores.threshold, len(scores.fitted))
        limit = 1 + _CLEARED_SHARE * (scores.threshold - 1)
        limit = min(limit, scores.threshold - _CLEARED_MARGIN * drift)
        self.estimates = {channel: term for channel, term in scores.terms.items() if term >= limit}
        self.cleared = cleared
        lacks_voters = self.votes.contributors & ~scores.contributors
        if not (lacks_voters or scores.can_hide_others(self.estimates.keys() - scores.fitted)):
            self.cleared = cleared.union(scores.terms.keys() - self.estimates.keys())
        self.needs_widest = False
        self.always_scans = fusion.always_scans or self.votes.lack_contributors(scores)

    def decide(self) -> Fusion | Occupancy:
        fusion = self.fusion
        support = self.base + [channel for channel, _ in self.replay.steps]
        if fusion.is_stepwise and self._is_base_valid():
            outcome = self._pin_steps()
        elif not self._is_draft_sufficient(support):
            outcome = self._speculate()
        elif not self.replay.is_complete:
            outcome = self._pin_steps()
        else:
            outcome = self._verify(support) or self._speculate()
        if isinstance(outcome, Occupancy):
            return outcome
        is_costly = outcome.is_stepwise or fusion.iteration >= SATURATED_ITERATION_LIMIT
        if is_costly and (occupancy := self._finish_if_saturated()):
            return occupancy
        return self._force_progress() if fusion.iteration >= REVISION_ITERATION_LIMIT else outcome

    # Speculative iterations

    def _is_draft_sufficient(self, support: list[int]) -> bool:
        """Return whether SOMP selects the whole base and none of the shortlist, in any order."""
        scores, query = self.scores, self.fusion.query
        level = self._find_level(self.estimates)
        draft_end = query.base_count + query.draft_count
        if any(scores.terms[channel] < level for channel in self.base):
            return False
        if any(scores.terms[channel] >= level for channel in query.channels[draft_end:]):
            return False
        # A wrongly predicted draft channel puts every coarse term one step from the true state.
        mispredicted = dict.fromkeys(scores.fitted.symmetric_difference(support), level)
        contenders = self._find_contenders(self.estimates | mispredicted, level, 1)
        return contenders.issubset(query.channels[query.base_count : draft_end])

    def _verify(self, support: list[int]) -> Occupancy | None:
        """Return `support` as the result if no unmeasured channel can belong to it."""
        if self.scores.fitted != set(support):
            return None
        if not self._rules_out_others(self._find_level(self.estimates), support):
            return None
        return self._finish(support)

    def _find_level(self, estimates: dict[int, float]) -> float:
        """Return the mean term that separates members from outsiders in a full support."""
        limit = self.shape.max_support_size
        if len(estimates) <= limit:
            return self.scores.threshold
        terms = sorted(estimates.values(), reverse=True)
        return max(self.scores.threshold, (terms[limit - 1] + terms[limit]) / 2 + 1e-12)

    def _find_contenders(self, estimates: dict[int, float], level: float, scale: float) -> set[int]:
        """Return the channels whose membership may depend on SOMP's order or on rounding.

        Each step between two states moves a score by one drift, so the margin grows with the
        number of members inside it. With no member or one channel inside, order has no effect.
        """
        scores = self.scores
        member_count = sum(term >= level for term in estimates.values())
        unit = scale * _ORDER_MARGIN * scores.get_drift(level, member_count)
        rounding = scale * _ROUNDING_MARGIN * scores.get_rounding_error(level)
        distances = {
            channel: term - level - scale * _MASKING_MARGIN * scores.get_masking(channel)
            if level < term < 2 * level - 1
            else abs(term - level)
            for channel, term in estimates.items()
        }
        near_member_count = 1
        while True:
            margin = unit * near_member_count**0.4
            near = {channel for channel, distance in distances.items() if distance < margin}
            previous_count = near_member_count
            near_member_count = sum(estimates[channel] > level - rounding for channel in near)
            if near_member_count <= previous_count:
                break
        if near_member_count and len(near) > 1:
            return near
        return {channel for channel in near if abs(estimates[channel] - level) < rounding}

    def _rules_out_others(self, level: float, support: Collection[int]) -> bool:
        """Return whether the votes show that no unmeasured channel reaches `level`."""
        terms = self.scores.terms
        candidates = self.votes.find_candidates(self.scores, level, support, terms)
        return candidates is not None and all(c in terms or c in self.cleared for c in candidates)

    def _finish(self, support: list[int]) -> Occupancy | None:
        """Return the result, unless wider proposals must first tell if the band is crowded."""
        spread = self.votes.measure_spread(support)
        if (
            _SUSPECT_CROWDING <= spread.crowding < _CERTAIN_CROWDING
            and self.votes.width is not get_widest_width(self.shape)
            and len(support) < self.shape.max_support_size
        ):
            self.needs_widest = True
            return None
        return self._build_occupancy(support, spread, spread.crowding >= _CERTAIN_CROWDING)

    def _finish_if_saturated(self) -> Occupancy | None:
        """Return the best channels that pass the exact test, if more are certainly occupied."""
        passed = self._list_passing_channels(self.scores.terms)
        limit = self.shape.max_support_size
        # SOMP might still select the best-voted channels, so at first they do not count as excess.
        is_late = self.fusion.iteration >= _SPECULATION_ITERATION_LIMIT
        selected = passed if is_late else passed + self.votes.ranking[:limit]
        spread = self.votes.measure_spread(selected)
        if len(passed) > limit or spread.crowding >= _CERTAIN_CROWDING:
            return self._build_occupancy(passed[:limit], spread, is_crowded=True)
        return None

    def _build_occupancy(self, support: list[int], spread: Spread, is_crowded: bool) -> Occupancy:
        evidence = compute_evidence(self.shape, self.scores.contributor_count, spread)
        return self.scores.build_occupancy(support, is_crowded, evidence)

    def _list_passing_channels(self, channels: Collection[int]) -> list[int]:
        """Return the measured `channels` that reach the threshold, best first."""
        terms = self.scores.terms
        passed = [channel for channel in channels if terms[channel] >= self.scores.threshold]
        return sorted(passed, key=terms.__getitem__, reverse=True)

    def _speculate(self) -> Fusion:
        """Plan an iteration that fits the predicted result."""
        scores = self.scores
        estimates = self._estimate_terms()
        level = self._find_level(estimates)
        ranking = sorted(estimates, key=estimates.__getitem__, reverse=True)
        members = [channel for channel in ranking if estimates[channel] >= level]
        limit = self.shape.max_support_size
        members = members[:limit]
        contenders = self._find_contenders(estimates, level, _PLANNING_SCALE)
        base = [channel for channel in members if channel not in contenders]
        is_late = self.fusion.iteration >= _SPECULATION_ITERATION_LIMIT
        if is_late or len(contenders) > _MAX_CONTENDER_COUNT:
            base = [channel for channel in base if scores.terms.get(channel, 0) >= level]
            if is_late or contenders <= scores.terms.keys():
                return replace(self._plan_stepwise(base, estimates), pinned_contributors=_UNTESTED)
            if len(estimates) > limit:  # Probably saturated, which measuring alone can show.
                return self._build_next(_build_query(base, [], 0, (), ranking, None), None, 0)
            base, contenders = members, set()

        candidates, width = self._plan_proposals(level, members, estimates)
        gain = compute_gain(self.shape, self.votes.fitted, members, estimates)
        if gain > _MAX_ORDERING_GAIN:
            base, contenders = members, set()
        draft = [channel for channel in ranking if channel in contenders]
        drift = scores.get_drift(level, len(members))
        terms = [estimates[channel] for channel in draft]
        pushes = build_tree(terms, level, drift, 0.0, _SPECULATIVE_TERM_BUDGET)
        shortlist = ranking + candidates
        query = _build_query(base, draft, len(members) - len(base), pushes, shortlist, width)
        return self._build_next(query, width, 0)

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
        significance = _VOTE_SIGNIFICANCE if self.fusion.iteration > 1 else _FIRST_VOTE_SIGNIFICANCE
        estimates = self.votes.estimate_terms(significance) | {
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
        self, level: float, support: list[int], estimates: dict[int, float]
    ) -> tuple[list[int], ProposalWidth | None]:
        """Return further channels to shortlist, and the width of new proposals if any are due."""
        if self.votes.lack_contributors(self.scores):
            return list(self.scores.terms), self.votes.width
        candidates, width = self._plan_search(level, support, estimates)
        if self.always_scans:  # The new votes will name the measured channels again.
            return [*candidates, *self.scores.terms], width or self.votes.width
        return candidates, width

    def _plan_search(
        self, level: float, support: list[int], estimates: dict[int, float]
    ) -> tuple[list[int], ProposalWidth | None]:
        """Return the unmeasured channels to shortlist, or else the width of new proposals."""
        scores, votes = self.scores, self.votes
        widest = get_widest_width(self.shape)
        if self.needs_widest:
            return [], widest
        width = choose_width(
            self.shape, scores.contributor_count, is_rescan=self.fusion.iteration > 1
        )
        if compute_gain(self.shape, votes.fitted, support, estimates) > MAX_GAIN:
            return [], width
        candidates = votes.find_candidates(scores, level, support, estimates, _PLANNING_FLOOR_SIGMA)
        if candidates is not None:
            candidates = [c for c in candidates if c not in self.cleared and c not in estimates]
            if len(candidates) <= _MAX_SHORTLIST_COUNT:
                return candidates, None
        is_repeat = votes.fitted == set(support) and votes.width.share >= width.share
        if not is_repeat and votes.measure_spread(support).crowding < _SUSPECT_CROWDING:
            return [], width
        # Many channels are just under the threshold, so new proposals would name as many.
        if candidates is not None:
            return candidates, None
        return (votes.ranking, None) if is_repeat and votes.width is widest else ([], widest)

    # Stepwise iterations

    def _is_base_valid(self) -> bool:
        """Return whether SOMP over this iteration's contributors also selects the whole base."""
        if self.fusion.pinned_contributors == self.scores.contributors:
            return True
        level = self._find_level(self.estimates)
        is_selected = all(self.scores.terms[channel] >= level for channel in self.base)
        return is_selected and self._find_contenders(self.estimates, level, 1).isdisjoint(self.base)

    def _pin_steps(self) -> Fusion | Occupancy:
        """Pin each replayed step that no channel outside the draft can have won."""
        scores, query = self.scores, self.fusion.query
        shortlist = query.channels[query.base_count + query.draft_count :]
        runner_up = max(map(scores.terms.__getitem__, shortlist), default=0.0)
        support = list(self.base)

        def is_best(level: float) -> bool:
            distance = len(scores.fitted.symmetric_difference(support))
            drift = scores.get_drift(level, len(support)) * math.sqrt(distance)
            margin = _STEP_MARGIN * math.hypot(drift, scores.get_rounding_error(level))
            gain = compute_gain(self.shape, scores.fitted, support, scores.terms)
            return 1 + (runner_up - 1) * gain + margin < level and self._rules_out_others(
                level, support
            )

        for channel, term in self.replay.steps:
            if not is_best(term):
                return self._plan_stepwise(support, self._estimate_stepwise_terms())
            support.append(channel)
        is_full = len(support) == self.shape.max_support_size
        if self.replay.is_complete and (is_full or is_best(scores.threshold)):
            occupancy = self._finish(support)
            # Scores are leave-one-out only at the fitted state.
            if occupancy and (occupancy.saturated or scores.fitted == set(support)):
                return occupancy
        return self._plan_stepwise(support, self._estimate_stepwise_terms())

    def _estimate_stepwise_terms(self) -> dict[int, float]:
        voted = self.votes.estimate_terms(_VOTE_SIGNIFICANCE) if self.fusion.width else {}
        unmeasured = {c: term for c, term in voted.items() if c not in self.scores.terms}
        return unmeasured | self.estimates | self.replay.remaining

    def _force_progress(self) -> Fusion | Occupancy:
        """Take one irrevocable SOMP step."""
        passed = self._list_passing_channels(self.fusion.query.channels[len(self.base) :])
        support = (self.base + passed[:1])[: self.shape.max_support_size]
        if not passed or len(support) == self.shape.max_support_size:
            spread = self.votes.measure_spread(support)
            return self._build_occupancy(support, spread, is_crowded=False)
        return self._plan_stepwise(support, self._estimate_stepwise_terms())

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
        candidates, width = self._plan_proposals(level, base, estimates)
        drift = scores.get_drift(max(terms, default=level), len(base))
        max_depth = self.shape.max_support_size - len(base) - 1
        if not scores.terms.keys() >= set(draft[:2]):
            max_depth = 0  # Votes are too rough to predict an order.
        pushes = build_tree(
            terms, scores.threshold, drift, _STEPWISE_DEPTH_COST, _STEPWISE_TERM_BUDGET, max_depth
        )
        query = _build_query(base, draft, 0, pushes, ranking + candidates, width)
        return self._build_next(query, width, scores.contributors)

    def _build_next(self, query: Query, width: ProposalWidth | None, pinned: int) -> Fusion:
        return Fusion(
            self.shape,
            query,
            self.fusion.iteration + 1,
            width,
            self.votes,
            self.cleared,
            pinned,
            always_scans=self.always_scans,
        )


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
