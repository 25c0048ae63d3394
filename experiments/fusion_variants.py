"""The fusion rule with one part removed or changed at a time. The journal quotes these rows.

python -m experiments.fusion_variants --frame-count 480 mixed limit-20
"""

from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray

from benchmarks import fusion as benchmark
from benchmarks.fusion import Fleet, Solution, Solver, run_benchmark
from spectrum_watch.recovery import fusion, votes

VARIANTS = {
    "as shipped": [],
    "without hints": [(benchmark, "choose_hint", lambda recent: ())],
    "without a draft": [(fusion._Evaluation, "_find_contenders", lambda *arguments: set())],
    "with 16 first proposals": [(votes, "_FIRST_SHARE", 1 / 256)],
    "with 16 hinted first proposals": [(votes, "_HINTED_FIRST_SHARE", 1 / 256)],
    "with wider scans": [
        (votes, "_HINTED_FIRST_SHARE", 1 / 90),
        (votes, "_IDLE_CANDIDATE_COUNT", 0.02),
    ],
    "without wider rescans": [(votes, "_RESCAN_IDLE_CANDIDATE_COUNT", 0.1)],
}


def solve_patched(
    fleet: Fleet, patches: list[tuple[object, str, object]], frames: NDArray[np.float32]
) -> list[Solution]:
    with ExitStack() as stack:
        for target, name, value in patches:
            stack.enter_context(patch.object(target, name, value))
        votes.choose_width.cache_clear()
        return fleet.solve_stream(frames)


def create_solvers(matrices: NDArray[np.float32]) -> dict[str, Solver]:
    fleet = Fleet(matrices)
    solvers = {label: partial(solve_patched, fleet, patches) for label, patches in VARIANTS.items()}
    return solvers | {"with 1 local step": Fleet(matrices, step_count=1).solve_stream}


if __name__ == "__main__":
    run_benchmark(__doc__, create_solvers)
