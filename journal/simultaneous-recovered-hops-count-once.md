# Simultaneous hops in a recovered map count once (open)

**Found by.** An independent tester (a model).

**Symptom.** A hopping incident's `active_frame_count` is the sum over its hops. Two hoppers on a real cluster had 800 listings, and their
incidents counted all. With an outage of 3 s, they counted 679 and 683, and 683 with release 0.5.0. All 200 alerts were counted.

**Cause.** A span counts its live maps, but keeps its recovered maps as a bitmap, so that two replays do not count one twice.
Merging two hops unites their bitmaps.

**Why it is open.** Telling a second hop from a second replay of the first needs a bitmap per channel, and so another index format.
It was not tried.

**Test.** `test_hopping_incident_counts_each_of_two_simultaneous_hops` in `tests/gateway/test_recovery_equivalence.py` is expected to fail.
