# A frame restarted for ever beside receivers without a measurement

**Found by** an independent tester (a model). With 12 of 32 radios off and one receiver at 0.3 s, no record followed a stall. Once late frames became old, it needed no stall.

**Cause.** A later iteration needed a suspect for its quorum. The attempt restarted because unasked receivers seemed able to replace it, although they had just reported no measurement.

**Fix.** Only receivers that contributed to the first iteration, or were never asked, justify a restart. **Cost:** none.

**Test.** `test_maps_go_on_if_the_quorum_needs_slow_receivers_beside_absent_radios` in `tests/coordinator/test_overload.py`.
