# One strong hopper kept a dense band on SOMP

**Found by** an independent tester (a model): with 48 receivers and 100 carriers, a hopper 45 dB above them left 3 listed channels instead of 62.

**Cause.** The first query lacks the hopper's channel, so it gets no local step and masks the profile. The band did not look dense, and the second query was never asked.

**Fix.** A vote of twice the threshold always causes the second query.

**Cost.** One more iteration in the last frames of a dense episode, if they have a strong new channel.

**Test.** `test_strong_hopper_does_not_end_the_covariance_method` in `tests/recovery/test_ground_truth.py`.
