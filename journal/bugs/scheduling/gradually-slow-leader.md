# A leader that slowed down gradually was never replaced

**Found by** an independent tester (a model). After pauses that grew from 60 to 400 ms, a leader was stopped for
500 ms of every 520. There was no election, and maps were 37 s late.

**Cause.** The lease grew with the pauses, so only the stall fraction could end the term, and it was too low.
A pause counted as 50 ms of stall, and the rest of it as healthy time. Also, a suspension during a step
lowered that step's reading of the runnable time, so the next sample took the suspension for the process's own work.

**Fix.** The uncounted part of a pause is left out of the average. A second average, over 3 s, counts pauses of up
to 500 ms, which covers rarer and longer ones. The runnable time never decreases.

The same mistake kept a leader that other processes deprived of its CPU. Such a leader now yields to a standby with
under a third of its slowdown (runnable time per CPU time). With 12 busy loops on the leader's core for 12 s, the
latest map was 8.2 s late before, with no election, and 2.5 s late afterwards, with a handover after 4 s (one run each).

**Cost.** A standby that was stalled needs a few seconds longer until it may preempt.

**Tests.** `tests/replication/test_slow_leader.py`: `test_leader_whose_pauses_grow_gradually_is_replaced`,
`test_suspension_during_a_step_is_a_stall` and `test_leader_without_enough_cpu_yields_to_an_uncontended_standby`.
