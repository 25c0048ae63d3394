# SIGHUP together with SIGTERM printed tracebacks

**Found by** an independent tester (a model), who sent SIGHUP to the process group of `replay`. Receivers printed
"Signal 15 ignored due to race condition", and stopped normally.

**Cause.** The [handler](coordinator-crashed-at-sigterm.md) of SIGHUP set SIGTERM to be ignored while the supervisor's SIGTERM awaited its own handler.

**Fix.** The node ignores SIGTERM only after its last step.

**Cost.** None. A SIGTERM that arrives within that system call can still print the message.

**Test.** `test_simultaneous_signals_print_no_traceback`.
