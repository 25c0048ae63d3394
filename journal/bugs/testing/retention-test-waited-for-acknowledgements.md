# The retention test failed under load

**Found by** its author (a model), twice, on a busy machine. Another model traced it.

**Cause.** The test restarted five receivers without their aggregators, and waited for their acknowledgements. If their state files still listed
absences for the test's frames, they withheld those acknowledgements, as they must until the cluster answers. Restarting them before the frames
had closed reproduced it: exactly the frames of the stored absences stayed unacknowledged.

**Fix.** Those receivers are cut off from their start, so they have no absences. The cluster's frames also last 200 ms instead of 40 ms, which leaves CPU
for their start. With two runs on two busy cores, the longest wait had been 74 s of its 120 s. No assertion or timeout changed.

**Test.** `tests/cli/test_retention.py`.
