# A leader with slow links to half of the aggregators kept leading

**Found by** an independent tester (a model). The leader had round trips of 1 s to two of four aggregators, and 4 of 36 radios were silent.
Every live frame was `insufficient`, although the standbys' links were fast.

**Cause.** Its round trip was the lower median over the aggregators, which was a fast one, but only a quarter of them can be bypassed.

**Fix.** The round trip is that to the slowest aggregator that cannot be bypassed. With up to three aggregators that is the same one.

**Cost.** None measured.

**Test.** `test_round_trip_is_to_the_aggregators_that_cannot_be_demoted` in `tests/replication/test_slow_leader.py`.
