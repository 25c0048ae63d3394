# `Radio` raised after a clock step, and for NumPy integers

**Found by.** An independent tester (a model). `send` raised when a backward clock step repeated an
unacknowledged frame, and `skip_to` for a NumPy integer.

**Cause.** The client treated the conflict as a caller's error, and converted only the frame of
`send`.

**Fix.** The repeated frame counts as `conflict`, as it does once the first is acknowledged. Both
methods convert their frame.

**Cost.** None.

**Tests.** `test_frame_that_recurs_after_a_clock_step_is_a_conflict_and_keeps_the_first_values`,
`test_backlog_of_many_bursts_is_resent_in_order`.

Another tester found two more by reading. The client kept a reference to a float32 matrix, which the
caller could change; it now copies it (`test_caller_may_reuse_the_matrix_array`). Polls over a second
apart were taken for pauses, so a silent link never timed out; `poll` now checks the timeout after
reading (`test_radio_that_is_rarely_polled_detects_a_silent_link`).
