"""Deadlines exclude no more than the allowed mean, however often receivers are missing."""

from random import Random

import pytest

from spectrum_watch.solver.exclusion_budget import ExclusionBudget


@pytest.mark.parametrize("seed", range(5))
def test_affordable_costs_stay_within_the_mean(seed):
    budget, random, costs = ExclusionBudget(0.01, 0.02), Random(seed), []
    for _ in range(1000):
        cost = random.uniform(0, 0.04)
        costs.append(cost * budget.can_afford(cost))
        budget.record_map(costs[-1])
    assert 0.5 * 0.01 * len(costs) < sum(costs) <= 0.01 * len(costs) + 0.02
    assert 0.02 < max(costs) <= 0.03


@pytest.mark.parametrize("seed", range(5))
def test_reserve_adds_only_its_own_size_to_the_total_cost(seed):
    budget, random, costs = ExclusionBudget(0.01, 0.02, reserve=0.4), Random(seed), []
    for _ in range(1000):
        uses_reserve = random.random() < 0.05
        cost = 0.1 if uses_reserve else random.uniform(0, 0.04)
        costs.append(cost * budget.can_afford(cost, uses_reserve=uses_reserve))
        budget.record_map(costs[-1])
    assert sum(costs) <= 0.01 * len(costs) + 0.02 + 0.2
    assert costs.count(0.1) > 30
