# A partition behind a backlog keeps maps late at 800 receivers (open)

**Found by** a developer (a model), in one run of `chaos --fault backlog-partition` on 0.6.0. Sixty seconds after the cut had healed, maps were still seconds late and
none was recovered. Recovery then ran at 0.36 times real time. The checker counted 481 `offline` exclusions outside any cut and its 5 s allowance.
Every due frame got its map. On 0.2.0, it had recovered at real time.

**Cause.** Not traced. The machine has almost no spare CPU at that size, and its host took about one core, which can also delay a reconnection or break a link.

**Why it is open.** No fix was tried.

**Test.** `test_cluster_recovers_from_a_partition_behind_a_backlog` in `tests/test_full_size_latency.py` is an expected failure, and needs the whole machine.
