# What the cheaper frame gained at 800 receivers

**Problem.** 0.6.0 had a p99 of seconds on `field` links. The goals were half of the product's cores, 450 B per receiver and frame, and 200 ms on 24 cores. All three were missed.

Each row is `bench --links field` with `mixed` traffic and shared cores, for 15 or 20 s, on a fresh 32-core EPYC. Hosts differ by about a quarter in speed, so
only rows of one group compare. Each change's own gain was measured at smaller sizes, in its own entry.

| Group | Code | Steal | p99, ms | Receivers | Aggregators | Radios; links |
|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 4.6; 5.2; 0.2 | 16,194; 15,225; 2,842 | 13.6 without steal | 2.8 | ; 4.0 |
| 1 | The fixes for lost data and wrong answers | 0.3; 0.7; 0.0 | 3,173; 3,886; 1,960 | 13.6 to 14.5 | 2.7 to 3.1 | ; 4.0 |
| 2 | Also the cheaper simulation, one answering path, batches and vector kernels | 0.1 or less | 499; 401; 325 | 12.8 to 12.9 | 3.3 | 3.4; 3.0 |
| 3 | 0.6.0 with the cheaper simulation | 3.2; 0.5; 0.1 | 2,964; 1,144; 806 | 14.1 to 14.9 | 3.0 to 4.1 | 3.5 to 4.2; 2.3 to 2.9 |
| 3 | Also fewer requests and a smaller second query (kept) | 1.6; 0.2; 0.0 | 490; 304; 488 | 11.7 to 12.3 | 3.1 to 3.4 | 3.4 to 3.7; 2.8 to 3.0 |

**Why the cores fell only from 19.5 to 16.8.** Pacing spends what is saved. 0.6.0 is overloaded and sends 380 to 420 requests per frame; the new code sends 500 to 550, and has a lower latency for it.
Gains in isolation also shrink among 800 processes: a receiver takes 110 µs among 160 and 150 among 800. A second machine of the same type gave receivers only 8.5 cores, with the run confined to 24.

**Wrong guess:** that idle cores beside a standing queue meant the kernel's scheduler, and that cores for the servers would help ([they did not](../testing/benchmark-harness.md)).
The coordinators take a whole core in every run at 800, and 0.7 at 400. The leader's profile is flat: socket writes 17%, `epoll` 7%, reads and TLS about 10%, decoding sums 4%, planning and verifying about 17%.

**What limits latency now.**

1. The two quorums take 43 and 49 ms where the links need about 13 and 25. They are no shorter at 400 receivers with 20 idle cores, so the cause is probably pacing, and a receiver that reads its radio only when a request arrives.
2. The start of a run is its tail. Drift is negative in all three runs.
3. An overload still changes leaders, and the election then takes seconds of the median frame.

**A check of recovery.** A tester (a model) saw `chaos --fault quorum` fall 26 s behind once, on an oversubscribed machine. With 40 receivers on four cores, before the speed work, the worst map after the return
took 1,499 to 3,386 ms on 0.6.0 (six runs) and 1,603 to 1,873 ms with the fixes (four runs; two more did not finish in 110 s). The limit is 1,500. That neither shows nor excludes a regression.

## The second attempt

With the solvers, [a cheaper site](../receiver/site-cost.md) and narrow queries under load, in three alternating runs of 60 s against 0.7.0: the product took 15.5 to 16.2 cores against 15.8 to 16.2, and a receiver sent 630 to 650 B against 880 to 960.
Receivers saved about one core, which the solvers' own processes and the aggregators' messages to them spent. Radios and links took 5.2 to 5.4. So the goals are still missed. The bottleneck is the wake-up: about 100 µs in a receiver before any
task, against about 32 for a frame's tasks, and fewer wake-ups cost 10 ms per iteration each.

`experiments/pacing_rules.py` and `sustained_pacing.patch`, which [pacing.md](../scheduling/pacing.md) cites, went with the scheduler that they patched. Commit 5fa92f2 has them.
