# A restarted receiver acknowledged measurements that saved maps list as `no_measurement`

**Found by** a tester (a model) of the fix in `acknowledged-after-map.md`, in a run with random faults. A radio was silent
for 6 s, its receiver restarted without the cluster, and 146 resent measurements were acknowledged against their maps.

**Cause.** An absence left the state file when its frame closed, but a new process does not know which frames are closed.

**Fix.** The state file also lists the closed frames up to the last such absence. After a restart their measurements wait
for the cluster, and are then refused.

**Cost.** After such a restart, resends of closed frames get no answer while the cluster is unreachable.

**Test.** `test_measurement_that_missed_a_saved_map_is_not_acknowledged_after_a_restart` in `tests/receiver/test_answers.py`.
