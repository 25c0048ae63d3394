# A leader that was cut off from its aggregators stayed for 30 s

**Found by** rerunning an earlier tester's scripts, before the release. No map was saved for 30 s after the cut.

**Cause.** The link timeout that grows in an overload followed the typical aggregator's delay, which includes a silence that is still going on. With every aggregator silent, it outran the silence up to its limit.

**Fix.** Only answered polls count as round trips.

**Test.** `tests/coordinator/test_peer_round_trip.py`.
