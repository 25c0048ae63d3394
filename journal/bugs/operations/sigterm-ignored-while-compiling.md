# SIGTERM was sometimes ignored while the kernels compiled

**Found by** a model, from clusters that failed tests had left running. Of 35 receivers that got SIGTERM during their first start, two kept running.

**Cause.** The signal's `KeyboardInterrupt` was raised in a callback from LLVM. Python discards exceptions there, as it does in finalizers.

**Fix.** Every command repeats the signal 10 ms after its exception was discarded. It has no cost. Then all of 139 stopped,
one of them [with SIGSEGV](sigsegv-at-a-stop-while-compiling.md).

**Test.** `test_signal_during_a_callback_from_c_stops_the_command`.
