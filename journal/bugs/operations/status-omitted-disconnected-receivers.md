# `status` listed no problem with 26 of 32 receivers connected

**Found** by an independent tester (a model).

**Cause.** Only connected receivers report problems.

**Fix.** `status` names the enabled receivers that the coordinator does not reach.

**Test.** `test_disconnected_receivers_are_a_problem_once_a_coordinator_reports`.
