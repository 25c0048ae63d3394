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
