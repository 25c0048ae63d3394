# Blocked frames missed a radio's return

**Found by** an independent tester (a model), in the fix of [the repeated queries](open-frames-are-queried-in-every-pass.md), before its
release. 250 open frames awaited twelve absent radios. When those returned and sent only `Skip`, or uploaded their backlog while their
receivers' links stalled for 1.2 s, half of the frames were still open 25 s later. They were decided at five a second, and none was lost.

**Cause.** Only `is_radio_sending` unblocked the frames. A `Skip` never sets it, and an aggregator reports only the latest `Health`.

**Fix.** While a radio is not sending, `Health` has the first frame that it has neither sent nor skipped. Any change of that value
unblocks the frames. Unlike the flag, it does not return to its old value.

**Cost.** A radio that only skips causes one `Health` per group commit.

**Tests.** `test_blocked_frames_are_recovered_once_a_radio_advances_without_being_seen_sending` and
`test_health_reports_the_end_frame_only_of_a_radio_that_is_not_sending`.
