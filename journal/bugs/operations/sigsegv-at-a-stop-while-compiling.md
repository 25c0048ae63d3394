# A node that was stopped while it compiled could exit with SIGSEGV

**Found by** two models: 1 of 139 and 1 of 24 stops during a node's first start. The node had accepted no data.

**Cause.** Not traced. The signal raised `KeyboardInterrupt` within Numba or LLVM, which is known to have crashed a running coordinator.

**Fix.** While `node` loads its role, a stop signal ends the process without an exception. `up`, `demo` and `bench` still raise one, since they must clean up.
The crash was not seen there.

**Cost.** None.

**Test.** `test_signal_raises_no_exception_in_a_starting_nodes_compiler` in `tests/cli/test_interrupts.py`. The crash itself is too rare for a test.
