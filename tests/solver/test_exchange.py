"""Aggregators know an attempt by its first task, wherever audits have moved that exchange."""

from itertools import permutations

from spectrum_watch.solver.exchange import Exchange, find_first_exchange


def test_first_exchange_is_found_behind_any_number_of_audits():
    exchanges = [Exchange(task_id, None, True, 0.0) for task_id in range(7, 11)]
    for order in permutations(exchanges):
        assert find_first_exchange(list(order)) is exchanges[0]
