# With round trips over 30 ms, a leader without enough CPU is not replaced (open)

**Found by** an independent tester (a model). All coordinators had an added round trip of 32 ms, and 16 busy loops of
the leader's priority shared its core. Beside two idle standbys, maps were 10 to 12 s old after 25 s, and the backlog
still grew. Without the added round trip, the leader handed over within 5 s. In one more run, a leader at 100 ms handed
over to a near standby without enough CPU, which kept leading.

**Cause.** `lease._should_yield` rejects a much more distant standby before it compares slowdowns. It compares the
standby's longest round trip with the leader's shortest, less twice the leader's lateness and contention delay. A
contended leader thus reports 0, and every standby over 30 ms is rejected, although the links are equal. Separately,
round trips outrank contention, though distance adds a fixed latency and a lack of CPU a growing backlog.

**Proposed fix**, not attempted, because no time was left to validate a change to elections on a real cluster. Compare
contention before round trips, in both directions: a saturated leader yields to a much less contended standby, and a much
more contended standby cannot win by its round trip. The risk to test is two coordinators that replace each other
repeatedly. Sending the leader's undeducted round trip in `Prepare` for the rejection would fix only the first case.

**Tests**, expected to fail, in `tests/replication/test_slow_leader.py`:
`test_leader_without_enough_cpu_yields_to_an_equally_distant_standby` at 40 ms (it passes at 20 ms), and
`test_near_standby_without_enough_cpu_does_not_keep_the_leadership`.
