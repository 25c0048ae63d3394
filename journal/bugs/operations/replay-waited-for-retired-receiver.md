# `replay` waited for a receiver outside the roster

**Found by** an independent tester (a model). In a reused cluster with a retired receiver, `replay` showed 39 of 40 for 300 s, and failed without a map.

**Cause.** An earlier fix made `status` count only the roster's members, but the wait still compared that with every configured receiver.

**Fix.** It compares with the roster's size. No other caller made that comparison.

**Cost.** None.

**Test.** `test_replay_does_not_wait_for_a_receiver_outside_the_roster` in `tests/cli/test_temporary_clusters.py`.
