# Clients that left caused tracebacks in the gateway's log

**Found by.** An independent tester (a model).

**Symptom.** `ClientDisconnect` and "Task exception was never retrieved", with no fault in the gateway.

**Cause.** An interrupted upload had no exception handler. Jobs that subscribers share can fail after the last has left.

**Fix.** The first is handled like bad input. `start_detached` runs the jobs, and logs only unexpected errors.

**Cost.** None.

**Tests.** The last two of `tests/gateway/test_unusual_clients.py`.
