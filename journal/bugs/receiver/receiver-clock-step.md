# A backward step of a receiver's clock invalidated its log

**Found by.** An independent tester (a model). After a power loss, one receiver's wall clock stepped
back by an hour for 3 s, and every frame that needed it closed without a map.

**Cause.** Before the first request, the wall clock stood in for the cluster's, and what it
invalidated stayed invalid.

**Fix.** Only the cluster's time invalidates a measurement, compared with its monotonic arrival time
(`clock-ahead-at-boot.md`). The result is revised if the cluster's clock was behind.

**Cost.** None beyond that fix.

**Tests.** `test_wall_clock_that_steps_back_refuses_and_invalidates_nothing`,
`test_cluster_clock_that_starts_behind_invalidates_nothing_for_good`.
