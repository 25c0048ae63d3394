# Hard traffic on separate machines

## Questions, written before each cluster was started

1. **Which control suits sites with their own processors?** One machine is saturated by `co-sited`, so there narrow queries and skipped ticks always win, and
   virtual time has no CPU limit, so there they always lose. On 34 machines, does pipelining shorten hard frames, does the pacing find level 0, and should queries still become narrow?
2. **What is the latency now?** One machine cannot run the hard scenarios in real time, and virtual time has no CPU limit. On the same kind of cluster, what are the p99, the participation and the match
   of all seven scenarios, alternating with 1.0.0 on the same traffic?

Both clusters had 126 cores: a subscriber, five servers and 20 sites of four cores, and a three-core machine per aggregator. The links had the `field` delays and losses, without the bandwidth cap. No machine was selected.
They took 41 and 85 core-hours. `RandomTraffic.get_emitters` was patched to repeat with the run's length, so that both versions saw the same emitters.

## The first question

One `co-sited` traffic, 12 s per run, on development builds.

| Variant | p50; p99, ms |
|---|---|
| 1.0.0 | 307; 1,007 |
| Pipelining, pacing by measured queueing | 202; 995 |
| And never narrow | 195; 870 |
| The same at level 0; at level 1 | 227; 741 and 225; 710 |
| Never narrow, and replaced queries verified at every late answer | 204; 646 |
| With urgent queries from the fourth; from the second | 272; 865 and 284; 970, with two machines losing 30% to steal |

The steal changed more between runs than the variants did. Level 0 gained nothing. In the slowest frames an iteration took 55 to 60 ms to its quorum, about 10 to its next plan and 14 to plan it.
The busiest aggregator went from 0.65 to 1.0 core in those bursts, and a solver from 0.3 to 0.75. TCP's window was not the limit.

## The second question

16 s per run, alternating. Cells are p99 in ms, 1.0.0 first. The development build paced by measured queueing, and was mostly at level 1 in the first cluster. The median machine lost 0 to 2% to steal, and the worst 16 to 62%.

| Traffic | Seed 1, development build | Seed 2, the same | Seed 3, 1.2.0 | Seed 1, 1.2.0 | Participation, %: 1.0.0; new |
|---|---|---|---|---|---|
| `co-sited` | 442; 354 | 451; 403 | 704; 653 | 799; 540 | 98.9 to 99.0; 98.9 to 99.2 |
| `mast-surge` | 514; 397 | 1,009; 521 | 492; 422 | 699; 517 | 98.7 to 99.1; 98.8 to 99.0 |
| `limit-20` | 719; 377 | 711; 390 | 321; 333 | | 97.2 to 98.9; 99.0 to 99.3 |
| `surge` | 271; 294 | 314; 266 | 272; 320 | | 97.7 to 98.2; 98.8 |
| `overlapping` | 309; 314 | 224; 224 | 213; 221 | | 97.2 to 98.9; 98.8 |
| `dense` | 205; 264 | 152; 212 | 150; 215 | | 97.7 to 98.7; 98.7 to 98.9 |
| `mixed` | 152; 233 | 180; 180 | 173; 189 | 154; 147 | 98.1 to 98.8; 98.8 |

One more run of 1.0.0, on `co-sited` seed 3, had 1,328 ms; its partner was stopped for the new build.

**`co-sited` and `mast-surge` gained 7 to 48%, `limit-20` gained in two of three pairs, and the others nothing.** `dense` is 60 ms slower in every pair, and `mixed` in one. The cause was not found, and 1.1.0 was not run. Its rule that a deadline may not exclude the receivers of a stalled
machine beyond a budget is the likeliest: 1.0.0 missed 98.5% in 9 of its 25 runs, and the new builds in none.
