# A leader with a slow network was never replaced

**Found by** an independent tester (a model). The round trip of the leader's links rose to 1.2 s over 6 s. Beside two
healthy standbys, maps were 15 s old after 35 s.

**Cause.** The lease grew with the round trip, and nothing compared the coordinators' round trips.

**Fix.** Each coordinator reports its round trip to the holders or aggregators, whichever is longer. A leader yields
if its shortest of the last second exceeds twice a standby's longest, plus 30 ms. Stalls outrank round trips:
otherwise a stalled coordinator and a distant one would replace each other forever.

**Cost.** New fields in `Probe` and `Prepare`. A leader at a distant site now hands over, which takes one election.

**Tests.** `test_leader_whose_links_slow_down_is_replaced` in `tests/replication/test_proposer.py`, and
`test_distant_leader_yields_to_the_near_standby` in `test_slow_leader.py`.
