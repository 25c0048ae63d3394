# An overload kept paying for low latency

**Found by** the developers (models). With `co-sited` traffic at 800 receivers, maps settled 9 s late.

**Cause.** A frame that opened in time was planned from partial answers and old hints, even behind seconds of unfinished
frames. That protects no latency, since maps leave in order. Its contributors also changed with every overdue answer, which
restarts the verifier. So the work per frame rose when CPU was short.

**Fix.** Frames that open behind one whose iterations have taken over four latency budgets are treated as a backlog.
Time spent waiting for a key frame does not count, or the backlog would sustain itself.

**Evidence.** On one seed of `co-sited` for 90 s, p50 fell from 8.9 to 2.0 s. On `field` links, in three alternating pairs of
20 s, it was 0.6, 0.8 and 1.4 s with the rule, and 1.6, 1.9 and 8.3 s without.

**Cost.** A fleet whose frames take over 0.8 s for another reason, such as a CPU quota, waits for key frames too. That
about doubles its latency.

**Test.** `test_frames_behind_a_slowly_solved_one_join_the_backlog_until_it_has_drained` in
`tests/coordinator/test_lasting_defects.py`.
