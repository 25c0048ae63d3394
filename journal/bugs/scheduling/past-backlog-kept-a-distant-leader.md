# A past backlog kept a distant leader

**Found by** an independent tester (a model), who tested
[the handover by measured backlog](distant-leader-beside-busy-standbys.md). Two coordinators shared a core with two busy loops,
for a slowdown of about 3. The radios were 0.4 s late for 9 s. Later, the near leader was cut off for 3 s, and the standby with a round
trip of 360 ms took over. It kept leading, and maps stayed 1.6 to 2.3 s old. With 0.4.0, or without the late radios, the near
coordinator led again within 2 s.

**Cause.** A contended leader remembered any backlog as evidence that it could not keep up, even if it had idle time.

**Fix.** Only the backlog of a leader that is idle under 25% of the time counts. No other leader yields for its backlog, so one
that yielded still stays a standby. In the same case, the near coordinator led again within 2 s (one run of each variant).

**Cost.** None measured. A leader without idle time still remembers a backlog that late radios caused.

**Test.** `test_backlog_with_idle_time_does_not_keep_a_distant_leader` in `tests/replication/test_slow_leader.py`.
