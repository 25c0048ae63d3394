# Receivers that paused in turns built a backlog (partly open)

**Found by** an independent tester (a model). One of 48 receivers at a time was paused for 1.8 s, with `co-sited` traffic and 35 ms links. Maps were up to
12 s late, against 1.2 s without pauses.

**Cause.** A frame past its fifth iteration waits for a contributor as long as it has taken so far. That time included earlier waits, so it soon covered a
whole pause, in every iteration. The frames behind it were treated as a backlog, which awaits stalled receivers too.

**Fix.** Waits for overdue answers no longer count as work. Frames that opened in time do not wait for lagging receivers, even behind a slow frame. The
first change alone left 5 to 7 s. With both, the latest map took 0.8 and 1.2 s; with pauses of 1 s, 0.9 s instead of 5.6.

**Cost.** Frames behind a slow one exclude a stalled receiver as `late`, as other live frames do.

**Still open.** If a frame needs its contributors for longer than the interval between pauses, it can neither drop them all nor finish without
waiting. Pauses of 0.5 s gave a latest map of 2.4 s. Another tester's (a model) two runs with 1.8 s pauses gave 4.6 and 1.2 s. A second tester (a model) still saw 4.6 s in one of two runs with pauses of 1.8 s on four
cores, and 11 s in one run on two cores.

**No waiting rule passes the test (calculated).** Its frames need 12 iterations of 50 ms over fixed contributors, and another receiver pauses every 0.5 s. Dropping that one allows at most 9 or 10
iterations, and each later one then waits a whole pause. Sending late queries without a tick's wait would fit, at the cost of a wake-up for each.

**Test.** `test_hard_frames_keep_pace_although_receivers_pause_in_turns` in `tests/coordinator/test_lasting_defects.py`. Its short pauses are an expected failure.
