# The search ended unverified at iteration 16

**Found by** the project's own expected failure, and reproduced with paused aggregators by an independent tester (a
model). Such maps were `ok`, and up to 13 channels wrong.

**Cause.** Each iteration had to verify the whole path alone, nothing guaranteed that a plan ever would, and the limit
then published the nearest measured state.

**Fix.** There is no limit. Progress carries over while the contributors stay the same, which the coordinator ensures
by pinning them. After two iterations without progress, `recovery/elimination.py` decides a step without predictions.

**Cost.** A hard frame is late. A change of contributors restarts its path.

**Tests.** `test_search_ends_verified_without_any_useful_plan` in `tests/recovery/test_worlds.py`;
`test_frame_verifies_if_awaited_receivers_miss_deadlines` and `test_terminates_whatever_the_sums_contain` in
`tests/recovery/test_fusion.py`.
