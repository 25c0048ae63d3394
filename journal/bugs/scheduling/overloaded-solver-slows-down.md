# The rate of maps falls during a lasting overload (partly open)

**Found by** the simulator's `overload` mode. With a half or a quarter of the CPU time, 6 of 32 seeds saved fewer maps in the last 5 s than 85% of those in the first. One also moved 13 receivers.
At 800 receivers, `chaos --fault half-cpu` kept its leader and its rate, but bypassed three aggregators (one run).

**Cause.** The solver planned hundreds of queued first queries in one step. The first guess, old hints, was wrong, and adding the solvers' delay to the window's signal gained nothing.

**Fix.** A step starts or evaluates [at most eight attempts](../../decisions/scheduling/old-frames.md#a-solvers-steps).

**Test.** `test_rate_of_maps_holds_while_the_solver_has_a_quarter_of_its_cpu_time` in `tests/simulator/test_simulator.py`.

**Still open.** Of 24 seeds, `overload --replay 20` (48 receivers, a quarter of the CPU time) saves 69, 62, 58 and 46 maps per period. Before the fix it saved 47, 37, 1 and 18, and moved 15 receivers.
