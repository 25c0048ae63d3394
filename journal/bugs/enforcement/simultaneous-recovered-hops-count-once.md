# Simultaneous hops in a recovered map count once (open)

**Found by.** An independent tester (a model).

**Symptom.** A hopping incident's `active_frame_count` is the sum over its hops. Two hoppers on a real cluster had 800 listings, and their
incidents counted all. With an outage of 3 s, they counted 679 and 683, and 683 with release 0.5.0. All 200 alerts were counted.

**Cause.** A span counts its live maps, but keeps its recovered maps as a bitmap, so that two replays do not count one twice.
Merging two hops unites their bitmaps.

**Why it is open.** Telling a second hop from a second replay of the first needs a bitmap per channel. That attempt gave the right count
in the test. But for a 10 minute outage with 25 hops a second, the span grew from 20 kB to 2 MB, in a row that is rewritten whenever the incident
changes. It was not kept. A table of recovered hops would need another index format, and so a rebuild of every index.

**Test.** `test_hopping_incident_counts_each_of_two_simultaneous_hops` in `tests/gateway/test_recovery_equivalence.py` is expected to fail.

**Fixed in 0.7.0**, in which [incidents are recomputed](../../decisions/enforcement/incidents-are-recomputed.md). Its expected failures are ordinary tests.
