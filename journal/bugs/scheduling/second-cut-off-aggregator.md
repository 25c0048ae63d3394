# A healed aggregator's demotion blocked the next one

**Found by** an independent tester (a model). One of two aggregators lost its path to the receivers for 1 s. When the other lost
its path 2 s later, about 90 frames of 20 ms were `insufficient`, and recovered later.

**Cause.** At most a quarter of the aggregators are demoted at once, and the healed one stayed demoted for 5 s. Having no receivers,
it was also no peer against which the other could be judged.

**Fix.** A demoted aggregator that is responsive and no longer slow counts as a peer, and a cut-off one replaces it. The case now has no
`insufficient` frame.

**Cost.** An aggregator with a recurring fault can get its receivers back before 5 s, but only from one that reaches under 60% of them.

**Tests.** `test_cut_off_aggregator_hands_over_to_one_that_has_just_healed` in `tests/coordinator/test_lasting_defects.py`, and the one after it.
