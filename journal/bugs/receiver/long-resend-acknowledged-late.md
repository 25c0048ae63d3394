# A long resend was acknowledged late

**Found by** the developers (models), by reading. A tester (a model) then resent 60,000 frames, and waited up to 2.6 s
for an acknowledgement instead of at most 2 s.

**Cause.** A commit takes at most 16,384 measurements, and the next one waited for a whole period.

**Fix.** A full commit is followed by the next as soon as it is on disk, unless the disk is failing.

**Cost.** None.

**Test.** `test_resend_that_exceeds_one_commit_is_acknowledged_within_the_period` in `tests/receiver/test_answers.py`.
