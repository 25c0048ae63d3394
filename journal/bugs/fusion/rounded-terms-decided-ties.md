# Rounded terms decided close contests

**Found by** a CI run: 1 of 68 maps of a fault-free cluster with 36 radios differed from SOMP.

**Cause.** One of that run's frames had a mean term 2e-5 from the threshold, which is the rounding error of 36
16-bit codes. Offline, 2 of 24,000 frames of that world differed, both for the same reason.

**Fix.** The terms that decide a step have 24 bits, about the precision of the reference itself. Afterwards none of
16,000 frames differed, most with contributors that changed between iterations.

**Cost.** One more byte for each such term.

**Test.** `test_score_within_a_millionth_of_the_threshold_equals_the_reference` in `tests/recovery/test_fusion.py`.
