# One full holder disk blocks a cold start (open)

**Found by** reading the code, and confirmed in the simulator only. After a power loss of every node, no map is
saved while one holder cannot write. Nothing saved is lost.

**Cause.** An election among recovering holders needs all of them, and a holder that cannot write neither grants a
pre-vote nor promises.

**Not attempted.** The election needs every holder's log, but probably only a majority's stored promise. So the full
holder could send a `Promise` marked as unstored, which counts toward "every holder" while a majority has stored its
own. That changes the rule that protects saved maps, whose weaker variants fail on a few simulator seeds in 10,000.
There was no time for a campaign of that size and an independent test.

**Test** (expected to fail): `test_cold_start_tolerates_a_minority_of_full_disks` in `tests/replication/test_proposer.py`.
