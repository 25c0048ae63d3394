# Exactly 40% of the receivers on slow links delayed every map

**Found by** an independent tester (a model). With 14 of 35 receivers behind a 1.2 s round trip, maps were 5 s old. With 13
they took 0.06 s.

**Cause.** A receiver is slow relative to the quorum's round trip. That was taken from the first receiver beyond the quorum if 60%
was a whole number. Retired and quarantined receivers that kept running also counted.

**Fix.** The rank is the quorum's size, among the enabled receivers. It has no cost.

**Tests.** `test_slow_links_of_all_but_a_quorum_delay_no_map` and `test_slow_links_of_retired_receivers_lengthen_no_deadline` in
`tests/coordinator/test_lasting_defects.py`.
