# A leader behind a slow link keeps leading beside busy standbys (open)

**Found by** an independent tester (a model), who tested
[the fix for contended leaders](contended-leader-with-long-round-trips.md). The leader's round trip rose to 300 ms, and both
standbys shared one core with six busy loops of their priority. In two runs, maps stayed 1.4 to 1.8 s old. With three loops,
or with 0.3.0 (one run each), a standby took over and they were about 0.1 s old.

**Cause.** Contention outweighs any round trip. The slowdown does not show whether a coordinator keeps up: a leader with no
idle time handles larger batches.

**Attempt.** A standby lost only by the slowdown that it had shown as a leader with little idle time. Each standby then took
over, had no idle time, and yielded. Maps were up to 5.7 s old meanwhile, and the distant coordinator led again after 9 s.
The change was dropped.

The earlier fix stays, since this latency is bounded and the backlog that it prevents is not.

**Left to try.** Yield to a more distant standby only while the backlog grows.

**Test.** `test_distant_leader_yields_to_a_busier_standby_that_keeps_up`, expected to fail.
