# Connected receivers were listed as offline

**Found by** an independent tester (a model). When an aggregator died, its receivers were `offline` in the
frames in flight, although their backup links were up.

**Cause.** The reason came from who was still asked, and a lost route erased that.

**Fix.** A missing receiver is `offline` only if it is not connected when the frame ends. A final outcome
from any iteration comes first.

**Cost.** None. Such a receiver is `late` in those frames.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_receivers_of_a_lost_aggregator_are_never_offline`.
