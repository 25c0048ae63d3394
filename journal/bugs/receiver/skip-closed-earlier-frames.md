# One omitted frame closed every earlier `log_full` frame

**Found by** an independent tester (a model): 420 resends got `frame_closed` while their frames awaited recovery.

**Cause.** The frames that had been reported as skipped were one maximum.

**Fix.** They are a set. A report also covers the unsaved frames since the last measurement, so that the kernels and the state machine still agree. Recording only the asked frames failed their comparison test.

At first the set was not stored, so after a restart a resend could be acknowledged against a record with `no_measurement`. It is now [in the state file](../../decisions/receiver/absent-frames.md#skips).

**Test.** `test_omitted_frame_closes_no_earlier_one_that_was_refused_as_log_full` and `test_reported_skip_survives_a_restart`.
