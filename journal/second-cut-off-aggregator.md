# A healed aggregator's demotion blocks the next one (open)

**Found by** an independent tester (a model). One of two aggregators lost its path to the receivers for 1 s. When the other lost
its path 2 s later, 76 frames of 20 ms were `insufficient`; 0.4.0 had 93. Such frames are recovered later.

**Cause.** At most a quarter of the aggregators are demoted at once, and the healed one stays demoted for 5 s.

**Not attempted.** A cut-off aggregator should replace a demoted one that is no longer slow.

**Test.** The expected failure `test_cut_off_aggregator_hands_over_to_one_that_has_just_healed` in
`tests/coordinator/test_lasting_defects.py`.
