# A machine that booted with its clock ahead put false channels into maps

**Fixed in 0.7.0**, which [replaced the mechanism](../../decisions/receiver/time-labels.md) and the tests below.

**Found by.** An independent tester (a model). With six radios and their receivers 4 s ahead, 114 of
400 live maps listed a false channel.

**Cause.** Before its first request a receiver admitted frames by its own wall clock. It undid that
only beyond 5 s, only for frames still in the future, and only in memory.

**Fix.** `receiver/arrivals.py` records the monotonic arrival times of unconfirmed measurements, and
the state file stores them before the measurements. They are judged when a probe has bounded the
cluster's time; tasks wait for that. A backlog that runs into future frames is invalid as a whole,
since one clock labelled it. Applying that rule to every burst was tried and dropped: a radio near
the tolerance invalidated frames that were being solved.

A reboot before the first probe restarts the monotonic clock. The state file therefore also has the wall clock's
offset, and the next boot converts the arrival times through the wall clock, allowing 2 s for the hardware clock. A
wall clock that was over 60 s behind the radio's is ignored, since it may never have been set.

**Cost.** One more small write per commit while the time is unconfirmed. Correct, unconfirmed measurements become
`invalid` if the reboot sets a correct wall clock over 2 s ahead, since that looks like a clock that was ahead in both
boots (see also `reboot-invalidated-correct-frames.md`). A backlog's frames can be used in the moment before its future
frames arrive.

**No fix exists if the reboot also corrects the clock.** Take a machine 4 s ahead that is down for 300 s, and a
correct one that started 4 s later and is down for 296 s. They label, store and later observe exactly the same, and
no other node saw either. Excluding both would lose the frames of every outage with a second power failure.

The same holds for a reboot that sets the clock ahead: a correct machine then stores and observes what one does that was ahead in both
boots. A radio with its own clock is no proof either, since a step of its clock explains the same observations as a step of the wall clock.

Storing the confirmed offset would spare a process that restarts within one boot. It was not built: it changes the state file, the
monotonic clock may have been suspended meanwhile, and two reboots, the usual form of a repeated power failure, would remain.

**Tests.** `test_frames_admitted_by_a_wrong_wall_clock_are_invalid_and_skip_nothing`,
`test_backlog_of_a_radio_that_is_ahead_is_invalid_too`, `test_wall_clock_times_the_frames_of_another_boot`,
`test_unconfirmed_early_frames_are_invalid_after_a_reboot_that_outlasts_the_offset`. Expected to fail:
`test_early_frames_are_invalid_if_the_reboot_corrects_the_clock` and
`test_correct_frames_stay_valid_if_the_reboot_sets_the_clock_ahead`.
