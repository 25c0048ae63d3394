# Recovered maps took the status of other frames

**Found by** an independent tester (a model), on a running cluster of 40 receivers with a jammer in 23 of every 71 frames.
After two outages, 9 of 267 recovered maps of the ordinary band were `saturated`, up to 29 frames from the jammer.
Version 0.3.0 had 8 of 253. Without an outage there were none.

**Cause.** Recovery pooled its crowding evidence in the order in which frames finished, and crowded frames finish later.
Live frames and recovery also kept their sums across any gap. And in a backlog, an undecided frame timed out while the next
one awaited its key frame, so the first crowded frames were `ok`. The last showed only in virtual time.

**Fix.** `StatusDecider` pools each run of nearby frames in frame order, with its own sum. A recovered map waits for the
unfinished frames before it. An undecided frame does not time out while a backlog or a recovery solves the next one. After a
gap the sum starts at the latest one, but at most at the alarm level: a single recovered frame of a small roster has too little
evidence of its own. The same run now has 0 of 255.

**Cost.** Recovered maps leave in bursts. Those that wait count toward the 512 frames in flight, but not toward the window.

**Tests.** `test_old_frames_get_the_statuses_of_live_ones` and `test_saturation_does_not_continue_after_an_outage` in
`tests/coordinator/test_status_decider.py`.
