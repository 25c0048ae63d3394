# Receivers stay on a slow link although their backup link is fast

**Found by** two independent testers (models). One of two aggregators had round trips of 1 s to 6 of its 18 receivers. Those were `late` in every map.
When 10 other radios fell silent, every live frame was `insufficient` (2 of 2 runs). Without the slow links, they were `ok`.

**Cause.** `Routing` moves receivers only by demoting a whole aggregator, which takes a slow median receiver, or over 40% of them stalled.

**Why it stayed open.** No fix was tried. Only the assigned link carries requests, so the backup's round trip is unknown. A fix must move single receivers on
trial, and must not keep moving those whose own uplink is slow. There was no time left to test that at full size.

**Test.** `test_receivers_with_slow_primary_links_move_to_their_backup` in `tests/coordinator/test_lasting_defects.py` failed until the fix.

**Fix.** Each receiver now moves by itself, and returns on the evidence of probes ([solvers.md](../../decisions/scheduling/solvers.md)).
