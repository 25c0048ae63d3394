import subprocess
import sys

import pytest

from tests.simulator.bottlenecks import BOTTLENECK_SCRIPTS
from tests.simulator.defects import COMBINATIONS
from tests.simulator.mutants import MUTANTS, MUTANTS_BY_MODE, apply_mutant
from tests.simulator.outages import OUTAGES
from tests.simulator.simulation import run_seed
from tests.simulator.solver_faults import SOLVER_SCRIPTS
from tests.simulator.transcript import Transcript
from tests.simulator.world import ViolationError

# A change to the protocol or the fault generator changes what a seed does. To find new seeds:
# python -m tests.simulator log --mutant NAME --seed-count 20000
CATCHING_SEEDS = {
    "plain-paxos": ("promise 1", range(100)),
    "first-round-counts": ("promise 1", [533, 2590]),
    "stored-incarnation": ("promise 1", [198, 3242, 9530]),
    "dropped-promise": ("promise 1", range(100)),
    "recovery-without-round": ("promise 1", [1931, 2740]),
    "saved-records-only": ("promise 1", range(500)),
    "reused-epoch": ("promise 1", [3958]),
    "skipped-fsync": ("promise 1", range(10)),
    "no-duplicate-check": ("promise 2", range(50)),
    "guessed-map": ("promise 3", range(50)),
    "early-acknowledgement": ("promise 4", range(50)),
    "dropped-channels": ("promise 5", range(10)),
    "leaked-measurement": ("promise 6", range(10)),
    "no-recovery": ("promise 7", range(6)),
    "repeated-recovery": ("promise 7", range(6)),
    "unread-log": ("promise 7", [13, 41]),
    "stale-route": ("promise 2", range(4, 50, len(SOLVER_SCRIPTS))),
    "no-second-attempt": ("solvers|liveness", range(1, 10)),
    "unconfirmed-rounds": ("participation", range(14, 100, len(BOTTLENECK_SCRIPTS))),
    "expiry-by-time": ("participation", range(18, 100, len(BOTTLENECK_SCRIPTS))),
    "unbounded-window": ("window", range(5, 100, len(BOTTLENECK_SCRIPTS))),
    "unbounded-deadlines": ("participation", range(14, 100, len(BOTTLENECK_SCRIPTS))),
    "awaited-minority": ("pace", range(17, 100, len(BOTTLENECK_SCRIPTS))),
    "holders-confirm-clock": ("promise 3", range(15, 100, len(BOTTLENECK_SCRIPTS))),
}


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_map_log_keeps_its_promise(first_seed):
    for seed in range(first_seed, first_seed + 50):
        try:
            run_seed("log", seed)
        except Exception as error:
            error.add_note(f"python -m tests.simulator log --replay {seed}")
            raise


@pytest.mark.parametrize("seed", range(16))
def test_every_role_keeps_its_promises(seed):
    assert len(run_seed("full", seed).saved) > 10


@pytest.mark.parametrize("seed", range(len(OUTAGES)))
def test_outage_loses_no_acknowledged_frame(seed):
    assert len(run_seed("outage", seed).saved) > 10


@pytest.mark.parametrize("seed", range(len(COMBINATIONS)))
def test_cluster_recovers_from_a_passing_fault_despite_a_lasting_defect(seed):
    assert len(run_seed("defect", seed).saved) > 10


@pytest.mark.parametrize("seed", range(2 * len(SOLVER_SCRIPTS)))
def test_faults_of_solvers_cost_time_only(seed):
    assert len(run_seed("solver", seed).saved) > 10


@pytest.mark.parametrize("seed", [1, 2])
def test_overload_is_stable(seed):
    assert len(run_seed("overload", seed).saved) > 10


@pytest.mark.parametrize("seed", [0, 1, 2, 3])
def test_bottleneck_with_a_tenth_of_its_capacity_costs_time_only(seed):
    """The mutants' tests run the other scripts."""
    assert len(run_seed("bottleneck", seed).saved) > 10


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_is_caught_on_a_seed_that_production_passes(name):
    promise, seeds = CATCHING_SEEDS[name]
    (mode,) = [key for key, mutants in MUTANTS_BY_MODE.items() if name in mutants]
    with apply_mutant(name), pytest.raises(ViolationError, match=promise):
        for seed in seeds:
            run_seed(mode, seed)
    run_seed(mode, seed)


@pytest.mark.parametrize("mode", ["log", "full"])
def test_seed_replays_identically_in_another_process(mode):
    lines = []
    run_seed(mode, 5, Transcript(lines.append, includes_messages=True))
    command = [sys.executable, "-m", "tests.simulator", mode, "--replay", "5", "--messages"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    printed = output.splitlines()[:-1]
    assert [line for line in printed if not line.lstrip().startswith("log: ")] == lines
    assert any("FAULT" in line for line in lines)


def test_rate_of_maps_holds_while_the_solver_has_a_quarter_of_its_cpu_time():
    run_seed("overload", 25)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="p99 is 287 ms")
def test_hard_frames_are_timely_while_one_of_two_solvers_is_throttled():
    run_seed("solver", 200007)
