"""Chooses which SOMP states over a draft a query asks about."""

import heapq

from spectrum_watch.recovery.query import MAX_PUSH_COUNT

_MAX_STATE_COST = 9.0  # In drifts. A missing state costs one more iteration, never a channel.


def build_tree(
    terms: list[float],
    level: float,
    drift: float,
    depth_cost: float,
    term_budget: int,
    max_depth: int = MAX_PUSH_COUNT,
) -> tuple[tuple[int, int], ...]:
    """Return the pushes for the states that SOMP most likely visits, given descending `terms`.

    A state's cost is how many drifts its members fall short of the best channels, and of `level`.
    The cheapest states are taken until they need `term_budget` terms; `depth_cost` per member
    favours breadth. The state that holds the whole draft has no terms, so it is never included.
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
