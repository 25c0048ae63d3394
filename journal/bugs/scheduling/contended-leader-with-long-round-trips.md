# With round trips over 30 ms, a leader without enough CPU was not replaced

**Found by** an independent tester (a model). All coordinators had an added round trip of 32 ms, and 16 busy loops of
the leader's priority shared its core. Beside two idle standbys, maps were 10 to 12 s old after 25 s, and the backlog
still grew. In one more run, a leader at 100 ms handed over to a near standby without enough CPU, which kept leading.

**Cause.** `lease._should_yield` rejected a much more distant standby before it compared slowdowns. A contended leader
deducts its contention delay from its round trip and reported 0, so every standby over 30 ms was rejected.

**Fix.** Contention is compared first, because distance adds a fixed latency and a lack of CPU a growing backlog. A
saturated leader yields to a standby with under a third of its slowdown. A standby with over twice the leader's slowdown
cannot win by its round trip; the gap between the two ratios keeps them from alternating. `Prepare` now carries the
leader's slowdown also while it has idle time, so that a distant leader still yields on equally loaded hosts.

The runnable time is read twice per heartbeat instead of up to four times, from a descriptor that stays open: 1.2 µs a
read instead of 13 µs.

**Cost.** A leader that was contended for a few seconds does not take the leadership back from a distant successor for
two to three minutes.

**Tests**, in `tests/replication/test_slow_leader.py`: `test_leader_without_enough_cpu_yields_to_an_equally_distant_standby`,
`test_near_standby_without_enough_cpu_does_not_keep_the_leadership`, `test_contended_and_distant_coordinators_do_not_alternate`.
