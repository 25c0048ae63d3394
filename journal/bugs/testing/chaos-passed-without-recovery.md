# `chaos` passed a cluster that never recovered

**Found by** an independent tester (a model). Every node of an external cluster was killed, no receiver returned, and
`chaos --fault none` printed PASSED.

**Cause.** That mode awaited only records, and `insufficient` ones kept coming.

**Fix.** It ends with the recovery check of the other schedules, without the limit on latency. Each recorder judges the
servers and the receivers that it feeds, since the other recorders may have finished.

**Cost.** A receiver that was already down fails the run, unless it is quarantined or retired.

**Test.** `test_external_cluster_must_recover` in `tests/chaos/test_testbed.py`.
