"""Chooses each query of a frame. A poor choice costs bytes or iterations, not a channel.

The planner puts a price, in answer bytes, on one more iteration. It requests a state, a term or a
wider scan if the probability of needing it, times that price, exceeds its size.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from spectrum_watch.recovery.forecast import Forecast, forecast_paths
from spectrum_watch.recovery.iteration import Iteration, create_criterion
from spectrum_watch.recovery.kernels.algebra import Flags, Integers
from spectrum_watch.recovery.kernels.path import REPORT_ORDERED
from spectrum_watch.recovery.occupancy import Occupancy
from spectrum_watch.recovery.query import (
    MAX_TERM_BYTE_COUNT,
    REPORT_NON_MEMBERS,
    REPORT_SCAN,
    REPORT_UNORDERED,
    Query,
    State,
)
from spectrum_watch.recovery.search import Requirements, Search, choose_width, plan_search
from spectrum_watch.recovery.statistics import Shape
from spectrum_watch.recovery.verifier import (
    is_last_iteration,
    list_confirmed_channels,
    list_usable_scans,
    verify_path,
)
from spectrum_watch.recovery.votes import list_widths

_MIN_CONTESTED_COUNT = 8
"""With this many recent channels outside the base, terms at the full fit do not predict a path."""
_HISTORY_LENGTH = 3
_MAX_PLANNED_STATE_COUNT = 96


@dataclass(frozen=True, slots=True)
class Budget:
    iteration_price: float
    """The answer bytes that avoiding a third iteration is worth. It triples for each later one."""
    max_state_byte_count: int
    first_fraction: float
    """The fraction of the channels that the first scan proposes."""
    base_sigma: float
    """The prediction error that the first skip must tolerate."""
    turnover: float
    """The fraction of the contributors that is assumed to change between iterations."""


CHEAP_ROUND_TRIP_BUDGET = Budget(600, 600, 1 / 90, 2.5, 0.005)
COSTLY_ROUND_TRIP_BUDGET = Budget(10000, 1000, 1 / 11, 3.0, 0.01)


@dataclass(frozen=True, slots=True)
class Policy:
    expected_count: int
    """The number of receivers that will probably answer the query."""
    is_round_trip_costly: bool

    @property
    def budget(self) -> Budget:
        return COSTLY_ROUND_TRIP_BUDGET if self.is_round_trip_costly else CHEAP_ROUND_TRIP_BUDGET


def plan_first_query(shape: Shape, recent: Sequence[Occupancy], policy: Policy) -> Query:
    """Fit the channels that recur in the `recent` frames (newest last), and scan for others."""
    counts = Counter([channel for occupancy in recent for channel in occupancy.channels])
    scores: dict[int, float] = {}
    for occupancy in recent:
        scores.update(zip(occupancy.channels, occupancy.scores, strict=True))
    hint = [channel for channel, count in counts.items() if count >= min(len(recent), 2)]
    hint = sorted(hint, key=scores.__getitem__, reverse=True)[: shape.max_support_size]
    widths = list_widths(shape.projection_count)
    width = min(widths, key=lambda width: abs(width.fraction - policy.budget.first_fraction))
    if len(recent) > 1 and all(count == len(recent) for count in counts.values()):
        # A band that does not change can be verified by this query alone.
        criterion = create_criterion(shape, max(policy.expected_count, 1))
        width = choose_width(shape, criterion, policy.budget.iteration_price)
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
    return Query(tuple(hint), (), tuple(states), width.threshold_code, width.rice_bits)


def plan_query(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> Query:
    """Return the query that follows `iterations`, which did not verify."""
    budget = policy.budget
    history = [iteration.decode_evidence(shape) for iteration in iterations[-_HISTORY_LENGTH:]]
    criterion = create_criterion(
        shape, max(policy.expected_count, history[-1].contributor_count), len(iterations) + 1
    )
    is_last = is_last_iteration(shape, iterations, len(iterations) + 1)
    allowed = list_confirmed_channels(shape, iterations) if is_last else None
    forecast = forecast_paths(
        shape, criterion, history, budget.turnover, budget.base_sigma, allowed
    )
    price = budget.iteration_price * 3 ** min(len(iterations) - 1, 3)
    rows, reports = _select_states(
        shape, forecast, price, budget.max_state_byte_count, len(iterations) > 1
    )
    paths = forecast.paths
    requirements = Requirements(
        forecast.channels,
        forecast.maskings,
        paths.members[rows],
        paths.ceilings[rows],
        paths.visit_probabilities[rows],
        paths.terms[rows],
        paths.deviations[rows],
    )
    is_ordered = _select_ordered_candidates(shape, forecast, requirements, criterion.threshold)
    scans = list_usable_scans(shape, iterations)
    search = plan_search(shape, criterion, requirements, is_ordered, scans, price)
    query = _build_query(requirements, reports, is_ordered, search)
    # A channel can lose its confirmation when late answers arrive, but the empty state is safe.
    return replace(query, states=(*query.states, State(0, REPORT_ORDERED))) if is_last else query


def requires_all_replies(shape: Shape, iterations: Sequence[Iteration], policy: Policy) -> bool:
    """Return whether the last iteration will probably end the frame once its sum is complete."""
    evidence = iterations[-1].decode_evidence(shape)
    criterion = create_criterion(
        shape, max(policy.expected_count, evidence.contributor_count), len(iterations)
    )
    scans = [
        s.extrapolate(criterion.contributor_count) for s in list_usable_scans(shape, iterations)
    ]
    rows = verify_path(criterion, evidence.table, scans)
    return rows is not None or is_last_iteration(shape, iterations, len(iterations))


def _get_max_ordered_count(shape: Shape) -> int:
    return min(shape.projection_count * 7 // 8, shape.projection_count - 2)


def _select_states(
    shape: Shape, forecast: Forecast, price: float, max_byte_count: int, is_measured: bool
) -> tuple[Integers, Integers]:
    """Return the rows of the states that are worth their size, the likeliest first, and reports."""
    paths = forecast.paths
    visits, stops = paths.visit_probabilities.copy(), paths.stop_probabilities.copy()
    # Without its whole trunk a query cannot verify. With predictions from votes it rarely can.
    is_trunk = np.arange(len(visits)) <= paths.last_row
    visits[is_trunk & (visits > 0.3)] += 1
    visits[paths.last_row] = stops[paths.last_row] = 3  # The next plan needs it in any case.
    sizes = paths.members.sum(axis=1)
    byte_counts = 2 * (np.count_nonzero(paths.members.any(axis=0)) - sizes + 1)
    is_stop = stops * price >= sizes + 2
    byte_counts += is_stop * sizes
    rows = (-visits).argsort(kind="stable")[:_MAX_PLANNED_STATE_COUNT]
    rows = rows[visits[rows] * price >= byte_counts[rows]]
    ordered_counts = np.logical_or.accumulate(paths.members[rows]).sum(axis=1)
    if is_measured:
        max_byte_count += int(byte_counts[visits > 1].sum()) * 3 // 4
    is_affordable = byte_counts[rows].cumsum() <= min(max_byte_count, MAX_TERM_BYTE_COUNT // 4)
    rows = rows[is_affordable & (ordered_counts <= _get_max_ordered_count(shape))]
    return rows, np.where(is_stop[rows], REPORT_ORDERED, REPORT_NON_MEMBERS)


def _select_ordered_candidates(
    shape: Shape, forecast: Forecast, requirements: Requirements, threshold: float
) -> Flags:
    """Flag the members of the states, and the channels that may come close to being selected."""
    is_ordered: Flags = np.logical_or.reduce(requirements.states)
    upper_terms = requirements.terms + 3 * requirements.deviations + (threshold - 1) / 6
    is_close = (upper_terms >= requirements.ceilings[:, None]).any(axis=0)
    is_close |= forecast.peak_terms >= threshold
    columns = (is_close & ~is_ordered & (forecast.presences > 0.5)).nonzero()[0]
    is_ordered[columns[: _get_max_ordered_count(shape) - np.count_nonzero(is_ordered)]] = True
    return is_ordered


def _build_query(
    requirements: Requirements, reports: Integers, is_ordered: Flags, search: Search
) -> Query:
    states = np.concatenate([requirements.states, search.scan_states])[:, is_ordered]
    flags = reports.tolist() + [REPORT_SCAN] * len(search.scan_states)
    max_row_count = MAX_TERM_BYTE_COUNT // 16 // max(len(search.unordered_candidates), 1)
    for row in search.unordered_rows[:max_row_count]:
        flags[row] |= REPORT_UNORDERED
    merged: dict[bytes, int] = {}
    for state, flag in zip(states, flags, strict=True):
        key = state.tobytes()
        merged[key] = merged.get(key, 0) | flag
    # In this order, a state shares its longest prefix with the previous one.
    return Query(
        tuple(requirements.channels[is_ordered].tolist()),
        tuple(search.unordered_candidates.tolist()),
        tuple(State(_pack_members(key), merged[key]) for key in sorted(merged, reverse=True)),
        search.width.threshold_code,
        search.width.rice_bits,
    )


def _pack_members(flags: bytes) -> int:
    """Return the bitmap of one byte per member."""
    return int(b"0" + flags[::-1].replace(b"\0", b"0").replace(b"\1", b"1"), 2)
