# The servers' memory grew in steps

**Found by** an earlier long run: 9% in 11 minutes, at backlogs and elections.

**Result.** No leak was found. With 32 receivers, nine rounds of a 5 s holder stall and a 3 s outage took each
coordinator from about 187 to 196 MiB, most of it in one step, as expected of its first backlog. Aggregators and
holders grew 2 MiB, and gateways 8 MiB. No process grew by more than 1 MiB in the last two rounds. A run of three
minutes cannot exclude a slow leak.

**Test.** `test_backlogs_outages_and_elections_leave_no_state_behind` in
`tests/coordinator/test_lasting_defects.py` counts the jobs, tasks and records that coordinators and
aggregators still reference.
