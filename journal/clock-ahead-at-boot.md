# A machine that booted with its clock ahead put false channels into maps

**Found by.** An independent tester (a model). With six radios and their receivers 4 s ahead, 114 of
400 live maps listed a false channel.

**Cause.** Before its first request a receiver admitted frames by its own wall clock. It undid that
only beyond 5 s, only for frames still in the future, and only in memory.

**Fix.** `receiver/arrivals.py` records the monotonic arrival times of unconfirmed measurements, and
the state file stores them before the measurements. They are judged when a probe has bounded the
cluster's time; tasks wait for that. A backlog that runs into future frames is invalid as a whole,
since one clock labelled it. Applying that rule to every burst was tried and dropped: a radio near
the tolerance invalidated frames that were being solved.

**Cost.** One more small write per commit while the time is unconfirmed. Still open: a reboot before
the first probe loses the arrival times. Using the wall clock across it would invalidate correct
measurements whenever only the second boot's clock is ahead. A backlog's frames can also be used in
the moment before its future frames arrive.

**Tests.** `test_frames_admitted_by_a_wrong_wall_clock_are_invalid_and_skip_nothing`,
`test_backlog_of_a_radio_that_is_ahead_is_invalid_too`. Expected to fail:
`test_unconfirmed_early_frames_are_invalid_after_a_reboot_that_outlasts_the_offset`.
