"""The fusion rule with one part removed or changed at a time. The journal quotes these rows.

python -m experiments.fusion_variants --frame-count 480 mixed limit-20
"""

import argparse
import sys
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray

from benchmarks import fusion as benchmark
from benchmarks.fusion import Fleet, Solution, Solver, create_fleet, run_benchmark
from spectrum_watch.recovery import planner


def change_budgets(**changes: float) -> list[tuple[object, str, object]]:
    names = [name for name in vars(planner) if name.endswith("_BUDGET")]
    return [(planner, name, replace(getattr(planner, name), **changes)) for name in names]


NEVER = {False: sys.maxsize, True: sys.maxsize}
VARIANTS = {
    "as shipped": [],
    "without hints": [(benchmark, name, NEVER) for name in ("RESULT_LAG", "PREDICTION_LAG")],
    "without predictions": [(benchmark, "PREDICTION_LAG", NEVER)],
    **{f"at {n} B an iteration": change_budgets(iteration_price=n) for n in (300, 3000, 30000)},
    **{f"with a first scan of N/{n}": change_budgets(first_fraction=1 / n) for n in (8, 32, 128)},
}


def solve_patched(
    fleet: Fleet, patches: list[tuple[object, str, object]], frames: NDArray[np.float32]
) -> list[Solution]:
    with ExitStack() as stack:
        for target, name, value in patches:
            stack.enter_context(patch.object(target, name, value))
        return fleet.solve_stream(frames)


def create_solvers(matrices: NDArray[np.float32], options: argparse.Namespace) -> dict[str, Solver]:
    fleet = create_fleet(matrices, options)
    solvers = {label: partial(solve_patched, fleet, patches) for label, patches in VARIANTS.items()}
    single_step = Fleet(matrices, 1, options.schedule, options.costly_round_trips)
    return solvers | {"with 1 local step": single_step.solve_stream}


if __name__ == "__main__":
    run_benchmark(__doc__, create_solvers)
