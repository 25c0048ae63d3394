# A leader behind a slow link kept leading beside busy standbys

**Found by** an independent tester (a model), who tested
[the fix for contended leaders](contended-leader-with-long-round-trips.md). The leader's round trip rose to 300 ms, and both
standbys shared one core with six busy loops of their priority. In two runs, maps stayed 1.4 to 1.8 s old. With 0.3.0, a
standby took over and they were about 0.1 s old.

**Cause.** Contention outweighed any round trip. The slowdown does not show whether a coordinator keeps up: a leader with no
idle time handles larger batches.

**What failed.** Judging a standby only by the slowdown that it had shown as leader. Each one took over, had no idle time
while it drained the inherited backlog, and yielded.

**Fix.** The leader measures its backlog (`replication/backlog.py`), and ignores one that is draining. A distant leader
yields to any much nearer standby. A contended leader yields to a much more distant one only if its backlog exceeds the
latency of five round trips. It then stays a standby until its slowdown has halved. Between equally distant coordinators
nothing changed.

| Real processes, 32 receivers, one run each | Result |
|---|---|
| The tester's case | One handover within 3 s; maps 0.1 to 0.2 s old |
| 32 ms for all, and 12 busy loops beside the leader | One handover within 3 s; the backlog drained |

**Cost.** A near standby that cannot keep up finds that out by leading, once, for at least 6 s. `Probe` and `Prepare` have
a new field.

**Tests**, in `tests/replication/test_slow_leader.py`: `test_distant_leader_yields_to_a_busier_standby_that_keeps_up`,
`test_contended_leader_that_drains_an_inherited_backlog_keeps_leading` and
`test_standby_that_fell_behind_leads_again_only_after_its_contention`.
