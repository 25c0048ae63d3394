# Idle radios made every frame wait for `insufficient_timeout_ms`

**Found by** an independent tester (a model), who reviewed [an earlier fix](../operations/demo-started-in-an-outage.md). With a timeout of 15 s and 16 of
32 radios connected but idle, records stayed 15 to 28 s late. Roster changes and licence loads got 503, and live maps did not
resume with the radios. Before that fix, only the first frames waited, and later records took 0.15 s.

**Cause.** Every frame waited the whole timeout for a connected radio, which can stay idle indefinitely.

**Fix.** An idle radio counts only until the frame has waited four latency budgets, after which it has no latency to protect.
The default timeout is shorter than that, so nothing changes there. In the same case records now take 0.8 s, and both changes succeed.

**Cost.** The first frames after an outage wait at most 0.8 s for their radios, however long the timeout is.

**Test.** `test_idle_radios_cause_only_one_long_timeout` in `tests/coordinator/test_lasting_defects.py`.
