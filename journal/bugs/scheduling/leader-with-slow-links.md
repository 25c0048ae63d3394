# A leader with slow links is never replaced

**Found** by an independent tester (a model). The leader's round trips rose to 1.2 s beside two healthy
standbys. No election followed, and maps were 15 s old after 35 s.

**Cause.** A leader yields only if it is ineligible or its own timers are late. Nothing compares the
coordinators' round trips, and the lease grows with them.

**Open.** No fix was tried. It must also cause no election under general overload.

**Test.** `test_leader_whose_links_slow_down_is_replaced`, an expected failure.
