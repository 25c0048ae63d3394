# The servers' memory grew in steps

**Found by** an earlier long run: 9% in 11 minutes, at backlogs and elections.

**Result.** No leak was found. With 32 receivers, nine rounds of a 5 s holder stall and a 3 s outage took each
coordinator from about 187 to 196 MiB, most of it in one step, as expected of its first backlog. Aggregators and
holders grew 2 MiB, and gateways 8 MiB. No process grew by more than 1 MiB in the last two rounds. A run of three
minutes cannot exclude a slow leak.

**Holders and gateways.** A later run took 36 minutes, with 32 receivers and 40 ms frames. Each of its 83 rounds had a killed
leader, a 4 s stall of three holders, queries and a stream. Anonymous resident memory, in thousands of KiB:

| Minute | 0.5 | 9 | 18 | 26 | 36 |
|---|---|---|---|---|---|
| Mean of five holders | 26.7 | 30.2 | 31.7 | 32.0 | 32.0 |
| Mean of two gateways' main processes | 66.9 | 76.5 | 77.5 | 78.0 | 78.8 |

The holders stopped growing at about the time that their databases exceeded SQLite's page cache of 2 MB. A gateway's tail
of 4,096 records fills in the first three minutes. After that its main process gained about 80 KiB a minute. The number of
descriptors stayed constant.

**The gateways' growth** was traced by an independent tester (a model), in 71 such rounds with 20 ms frames. In minutes 24 to 27,
one gateway also answered 5,600 requests and 940 streams on overloaded cores:

| Minute | 2 | 10 | 17 | 23 | 27 | 31 |
|---|---|---|---|---|---|---|
| Anonymous resident memory, in thousands of KiB | 75.2 | 78.6 | 79.8 | 79.9 | 88.7 | 89.0 |
| Allocated Python blocks, in thousands | 538 | 561 | 565 | 548 | 698 | 539 |
| In use from `malloc`, in thousands of KiB | 23.3 | 23.3 | 23.3 | 23.3 | 23.3 | 23.4 |

Nothing accumulated. `tracemalloc` in the other gateway, which had the same peak, attributed the changes to decoded records.
The tail holds a fixed number of them, but their sizes vary, and the allocators keep the memory of each peak.

**Tests.** `test_elections_stalls_and_reads_leave_no_state_behind` counts a holder's references. `test_backlogs_outages_and_elections_leave_no_state_behind` in
`tests/coordinator/test_lasting_defects.py` counts the jobs, tasks and records that coordinators and
aggregators still reference.
