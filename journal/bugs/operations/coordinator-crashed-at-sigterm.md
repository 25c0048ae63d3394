# The active coordinator crashed at SIGTERM

**Found by** an independent tester (a model). Of 119 stops of a busy leader, 16 ended with SIGSEGV and 7 with a traceback. No data was lost.

**Cause.** The signal raised `KeyboardInterrupt` anywhere, also while Numba converted a kernel's result. The
[receiver's fix](sigterm-crash.md) had changed only one kernel.

**Fix.** In every role that runs `Server.run`, the signal sets a flag and wakes the poll, and the node stops after its current step.

**Cost.** One descriptor per node. A step that never ends needs SIGKILL, which `up` and systemd send when they stop.

**Test.** `tests/transport/test_stop_signals.py`.
