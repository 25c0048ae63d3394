# The rate of maps falls during a lasting overload (open)

**Found by** the simulator's `overload` mode. With a half or a quarter of the CPU time, 6 of 32 seeds saved fewer maps in the last 5 s than 85% of those in the first. One also moved 13 receivers.
At 800 receivers, `chaos --fault half-cpu` kept its leader and its rate, but bypassed three aggregators (one run).

**Cause, in the two seeds that were read.** The solver, not the fleet, was the bottleneck. Answers did not queue, so the window stayed at 512, and hundreds of attempts waited at the solver. Their hints are fixed when the
coordinator assigns them, so they were seconds old, which probably costs iterations. That last step was not measured.

**Tried.** Adding the solvers' delay to the window's signal gained nothing. Untried: let a solver refresh the hints of an attempt that it has not started.

**Test.** `test_rate_of_maps_holds_while_the_solver_has_a_quarter_of_its_cpu_time` in `tests/simulator/test_simulator.py` is an expected failure.

A related miss: `python -m tests.simulator solver --replay 22` has a p99 of 350 ms with one slow solver, against a limit of 200. The other 47 of 48 seeds pass.
