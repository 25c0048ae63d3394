"""The schedule in which solvers fail. That may cost time, but no frame and no contributor."""

import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from typing import get_args

from spectrum_watch.chaos.injection import Direction
from spectrum_watch.chaos.outages import FAILOVER_LIMITS
from spectrum_watch.chaos.requirements import require_no_insufficient, require_participation
from spectrum_watch.chaos.testbed import Testbed
from spectrum_watch.configuration import NodeId, Role

Fault = Callable[[Sequence[NodeId]], AbstractContextManager[object]]


def run_solver_outages(testbed: Testbed) -> None:
    solver_count = len(testbed.list_nodes(Role.SOLVER))
    participation = partial(require_participation, testbed.network.links)
    for count in sorted({1, max(solver_count - 1, 1), solver_count}):
        limits = FAILOVER_LIMITS if count < solver_count else (require_no_insufficient,)
        for name, inject in list_solver_faults(testbed).items():
            with (
                testbed.record_phase(f"{count} of {solver_count} {name}", *limits, participation),
                inject(testbed.choose_nodes(Role.SOLVER, count)),
            ):
                time.sleep(testbed.get_duration(1.5))


def list_solver_faults(testbed: Testbed) -> dict[str, Fault]:
    injector = testbed.injector
    faults: dict[str, Fault] = {"killed": injector.keep_down, "frozen": injector.freeze}
    for name, peers in (
        ("coordinators", testbed.list_nodes(Role.COORDINATOR)),
        ("an aggregator", testbed.choose_nodes(Role.AGGREGATOR, 1)),
        ("all aggregators", testbed.list_nodes(Role.AGGREGATOR)),
    ):
        for direction in get_args(Direction):
            fault = partial(injector.cut_solver_links, peers=peers, direction=direction)
            faults[f"cut off {direction}, {name}"] = fault
    return faults
