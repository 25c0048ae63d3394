# Clients that left caused tracebacks in the gateway's log

**Found by.** An independent tester (a model).

**Symptom.** `ClientDisconnect` and "Task exception was never retrieved", with no fault in the gateway.

**Cause.** An interrupted upload had no exception handler. Jobs that subscribers share can fail after the last has left.

**Fix.** The first is handled like bad input. `start_detached` runs the jobs, and logs only unexpected errors.

**Cost.** None.

**Tests.** `tests/gateway/test_unusual_clients.py`.

**A later case.** In a rolling restart under reconnecting subscribers, a TLS handshake ended after the shutdown had aborted
the other connections. Its stream delayed the exit by 1 s, and was then cancelled with a traceback. A connection that opens
after the stop signal is now aborted at once (`test_handshake_that_ends_during_the_shutdown_gets_no_stream`).
