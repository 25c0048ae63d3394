"""Chooses each query of a frame. A poor choice costs bytes or iterations, not a channel.

The planner puts a price, in answer bytes, on one more iteration. It requests a state, a term or a
wider scan if the probability of needing it, times that price, exceeds its size. Its one decision
that can affect a map is to mark a query as the last; the map may then be flagged unverified.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from itertools import compress

import numpy as np

from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Flags, Integers
from spectrum_watch.recovery.kernels.forecast import Effort, forecast_paths
from spectrum_watch.recovery.kernels.observations import HISTORY_LENGTH, Priors, build_model
from spectrum_watch.recovery.kernels.path import REPORT_ORDERED, verify_path
from spectrum_watch.recovery.kernels.queries import assemble_query
from spectrum_watch.recovery.kernels.terms import TermTable
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import (
    REPORT_MEMBERS,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    Query,
    State,
)
from spectrum_watch.recovery.search import choose_width, find_width, get_widths
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import (
    is_overfull,
    join_usable_scans,
    list_confirmed_channels,
)
from spectrum_watch.recovery.votes import ProposalWidth

MAX_ITERATION_COUNT = 16
_STATE_BYTE_COUNT = 25
"""About the least that one more state adds to an answer."""
_MIN_CONTESTED_COUNT = 8
"""With this many recent channels outside the base, terms at the full fit do not predict a path."""
_FALLBACK_STATE = State(0, REPORT_MEMBERS)
"""Lets a last iteration end the frame even if late answers undo a channel's confirmation."""
_MIN_FIRST_PROPOSALS_PER_CHANNEL = 6
_MAX_EARLY_PLAN_COUNT = 2
"""Later plans must predict close contests, which a partial sum cannot."""
_RETURN_ODDS = 0.2
"""That a recurring channel which the newest map lacks is occupied again at its earlier power."""
_FADING_GAIN = 1.1
"""The mean ratio of noise to residual power, over the ratio of their mean levels in dB."""
_NO_PRIORS = Priors(np.zeros(0), np.zeros(0), 0.0, 0.0)
_BINARY_DIGITS = bytes.maketrans(b"\0\1", b"01")
# Common random numbers make a plan a pure function of the iterations.
_NORMALS = np.random.default_rng(0).standard_normal(2039)


@dataclass(frozen=True, slots=True)
class Budget:
    iteration_price: float
    """The answer bytes that avoiding a third iteration is worth. It triples for each later one."""
    max_state_byte_count: int
    first_fraction: float
    """The fraction of the channels that the first scan proposes."""
    min_vote_sigma: float
    """A channel whose vote stands out by this much is a candidate."""
    turnover: float
    """The fraction of the contributors that is assumed to change between iterations."""
    effort: Effort


CHEAP_ROUND_TRIP_BUDGET = Budget(400, 600, 1 / 128, 3.1, 0.005, Effort(2.5, 24, 200, 32))
COSTLY_ROUND_TRIP_BUDGET = Budget(4000, 1000, 1 / 11, 3.0, 0.01, Effort(3.0, 128, 800, 96))


@dataclass(frozen=True, slots=True)
class Policy:
    expected_count: int
    """The number of receivers that will probably answer the query."""
    is_round_trip_costly: bool

    @property
    def budget(self) -> Budget:
        return COSTLY_ROUND_TRIP_BUDGET if self.is_round_trip_costly else CHEAP_ROUND_TRIP_BUDGET


@dataclass(frozen=True)
class _FirstQuery(Query):
    """Carries what the recent frames showed to the frame's second plan. It is not encoded."""

    odds: tuple[float, ...] = field(default=(), compare=False)
    scores: tuple[float, ...] = field(default=(), compare=False)
    min_score: float = field(default=0.0, compare=False)
    noise_level_db: float | None = field(default=None, compare=False)


def plan_first_query(shape: Shape, recent: Sequence[Occupancy], policy: Policy) -> Query:
    """Fit the channels that recur in the `recent` frames (newest last), and scan for others."""
    counts = Counter([channel for occupancy in recent for channel in occupancy.channels])
    scores: dict[int, float] = {}
    for occupancy in recent:
        scores.update(zip(occupancy.channels, occupancy.scores, strict=True))
    hint = [channel for channel, count in counts.items() if count >= min(len(recent), 2)]
    hint = sorted(hint, key=scores.__getitem__, reverse=True)[: shape.max_support_size]
    min_fraction = min(_MIN_FIRST_PROPOSALS_PER_CHANNEL / max(policy.expected_count, 1), 1 / 16)
    fraction = max(policy.budget.first_fraction, min_fraction, 0 if hint else 1 / 45)
    width = find_width(shape.projection_count, fraction)
    if len(recent) > 1 and all(count == len(recent) for count in counts.values()):
        # A band that does not change can be verified by this query alone.
        width = choose_width(shape, max(policy.expected_count, 1), policy.budget.iteration_price)
    states = [State((1 << len(hint)) - 1, REPORT_ORDERED | REPORT_SCAN)]
    base = set(hint).intersection(recent[-1].base_channels if recent else ())
    if (
        base
        and len(set(hint) - base) >= _MIN_CONTESTED_COUNT
        and any(
            len(occupancy.channels) - len(occupancy.base_channels) >= _MIN_CONTESTED_COUNT
            for occupancy in recent
        )
    ):
        hint.sort(key=base.__contains__, reverse=True)
        states.append(State((1 << len(base)) - 1, REPORT_NON_MEMBERS))
    latest = set(recent[-1].channels if recent else ())
    return _FirstQuery(
        tuple(hint), (), tuple(states), width.threshold_code, width.rice_bits,
        odds=tuple([counts[c] / 2 if c in latest else _RETURN_ODDS for c in hint]),
        scores=tuple([scores[channel] for channel in hint]),
        min_score=max(min(scores.values(), default=0.0), 0.0),
        noise_level_db=recent[-1].residual_level_db if recent else None,
    )  # fmt: skip


def _list_priors(iterations: Sequence[Iteration], table: TermTable) -> Priors:
    """Return the priors for the next plan. Later iterations measure what they only suggest."""
    query = iterations[-1].query
    if not isinstance(query, _FirstQuery) or query.noise_level_db is None:
        return _NO_PRIORS
    share = _FADING_GAIN * 10 ** (min(query.noise_level_db - table.levels_db.item(0), 0) / 10)
    return Priors(
        np.array(query.odds, float),
        np.array(query.scores),
        min(max(share, 0.01), 1.0),
        query.min_score,
    )


def plan_query(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> Query:
    """Return the query that follows `iterations`, which did not verify."""
    if is_overfull(shape, iterations):
        support = list_confirmed_channels(shape, iterations)[: shape.max_support_size]
        state = State((1 << len(support)) - 1, REPORT_ORDERED)
        return Query(tuple(support), (), (state, _FALLBACK_STATE), is_last=True)
    budget, channel_count = policy.budget, shape.channel_count
    history = [iteration.decode_evidence(shape) for iteration in iterations[-HISTORY_LENGTH:]]
    count, length = max(policy.expected_count, history[-1].contributor_count), len(history)
    criterion = create_criterion(shape, count, len(iterations) + 1)
    history += history[-1:] * (HISTORY_LENGTH - length)  # A kernel has one signature.
    columns = zip(*history, strict=True)
    priors = _list_priors(iterations, history[-1].table)
    model = build_model(
        criterion, *columns, length, channel_count, budget.turnover, priors, budget.min_vote_sigma
    )
    price = float(budget.iteration_price * 3 ** min(len(iterations) - 1, 3))
    candidates, paths = forecast_paths(
        criterion, model, _NORMALS, budget.effort, _STATE_BYTE_COUNT / price
    )
    is_last = len(iterations) + 1 >= MAX_ITERATION_COUNT
    widths, width_table = get_widths(shape, count)
    channels, states, reports, width_index = assemble_query(
        criterion, candidates, paths, join_usable_scans(shape, iterations), width_table,
        channel_count, price, budget.max_state_byte_count, len(iterations) > 1 and not is_last,
    )  # fmt: skip
    query = _build_query(channels.tolist(), states, reports, widths[width_index])
    if not is_last:
        return query
    # The predicted result may hold a channel that no term confirms, which makes it ineligible.
    predicted = compress(query.ordered_candidates, states[0].tolist())
    safe = set(predicted).intersection(list_confirmed_channels(shape, iterations))
    members = sum((channel in safe) << i for i, channel in enumerate(query.ordered_candidates))
    last_states = (*query.states, State(members, REPORT_ORDERED), _FALLBACK_STATE)
    return replace(query, states=last_states, is_last=True)


def requires_all_replies(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> bool:
    """Return whether the last iteration should be complete before another query is planned."""
    if len(iterations) > _MAX_EARLY_PLAN_COUNT:
        return True
    evidence = iterations[-1].decode_evidence(shape)
    criterion = create_criterion(
        shape, max(policy.expected_count, evidence.contributor_count), len(iterations)
    )
    scans = join_usable_scans(shape, iterations)
    return len(verify_path(criterion, evidence.table, scans, shape.channel_count)) > 0


def _build_query(
    channels: list[int], members: Flags, flags: Integers, width: ProposalWidth
) -> Query:
    digits, count = members.tobytes().translate(_BINARY_DIGITS), members.shape[1]
    reports: defaultdict[bytes, int] = defaultdict(int)
    for row, flag in enumerate(flags.tolist()):
        reports[digits[row * count : (row + 1) * count]] |= flag
    # In this order, a state shares its longest prefix with the previous one.
    states = [State(int(b"0" + key[::-1], 2), reports[key]) for key in sorted(reports)[::-1]]
    ordered, unordered = tuple(channels[:count]), tuple(channels[count:])
    return Query(ordered, unordered, tuple(states), width.threshold_code, width.rice_bits)
