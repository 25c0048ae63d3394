# The performance of 1.0.0

[The manual](../../../docs/performance.md) has the current table. These are the other runs, all of 800 receivers on `field` links with `mixed` traffic, on 32 virtual cores. Each pair of rows alternated.

| Harness; duration | Version | Steal, cores | p50, ms | p99, ms | Participation, % |
|---|---|---|---|---|---|
| `bench`; 60 s | 052bf6d | 7.8; 9.8; 5.8 | 17,922; 31,795; 22,043 | 24,933; 34,789; 26,922 | 95.9; 96.4; 93.3 |
| | 0.6.0 | 9.9; 7.4; 7.4 | 47,140; 31,080; 39,803 | 69,960; 48,411; 60,585 | 99.3; 99.7; 99.6 |
| Another link emulator and plain `Radio`s; 10 s | 60696a7 | 1.5; 0.5; 1.8 | 147; 110; 228 | 378; 258; 490 | 98.9; 98.8; 99.1 |
| | 0.1.0 | 0.2; 0.1; 0.2 | 346; 436; 420 | 905; 674; 647 | 100.0 |
| The same; 20 s | 5ec09eb | 3.6; 1.6; 1.3 | 865; 220; 196 | 3,136; 526; 465 | 96.1; 98.5; 98.5 |
| | 0.9.0 | 2.7; 4.7; 1.4 | 142; 3,895; 200 | 1,483; 7,691; 442 | 98.6; 94.3; 99.0 |

Every sampled map equalled SOMP. One further `bench` of 40 s gave no result within the 75 s that its script allowed, including its start and its comparison.

- **1.0.0 is not measurably faster than 0.9.0.** The hosts were busy for most of these runs, and steal decides the result.
- **0.1.0 takes less of the machine** (537 against 765 CPU seconds per run), and had less steal in every pair. It also uses every receiver. Its median is three times as high.
- **Behind a backlog, 0.6.0 keeps more receivers** than 1.0.0 does: over 99% against 93 to 96%.
- `co-sited` took 6.1 s here and 1.1 s on 0.9.0, each with one seed of its own. Its cost depends on how close the seed puts its emitters' powers, so that is no comparison.

The [time table](where-the-time-goes.md) was not repeated, since the steady path has not changed.

## Memory over 30 minutes

Commit 052bf6d, 48 receivers with 20 ms frames on four cores, and 90,088 frames. The figures are each role's sum of anonymous resident memory in MB, which counts shared pages repeatedly.

| Minute | Receivers | Aggregators | Solvers | Coordinators | Holders | Gateways |
|---|---|---|---|---|---|---|
| 1 | 6,898 | 249 | 370 | 268 | 411 | 211 |
| 13 | 6,905 | 251 | 383 | 270 | 425 | 237 |
| 17 | 6,959 | 290 | 420 | 274 | 425 | 245 |
| 30 | 6,960 | 290 | 417 | 276 | 427 | 266 |

Other tests took those cores from minute 14, and maps were up to 42 s late. That backlog caused the one step. **The two gateways were still growing,** by about 0.8 MB a minute each.
Their traces and replay cache may take 80 MB each, so that need not be a leak, but this run does not exclude one.

## The table of 0.9.0

The receivers, their radios, the servers and the link emulator share 32 virtual cores of an AMD EPYC, as root, with mutual TLS,
`mixed` traffic and a fresh seed per run. The first two rows alternated. The others are single runs of 10 to 40 s.

| Receivers; links; traffic | Steal, cores | p50, ms | p99, ms | Participation |
|---|---|---|---|---|
| 800; `field` | 0.1; 0.0; 0.0 | 103; 100; 99 | 187; 157; 177 | 98.8% |
| The same on 0.8.0 | 0.4; 0.0; 0.0 | 99; 96; 95 | 200; 155; 153 | 99.1 to 99.2% |
| The same for 40 s | 0.5 | 104 | 229 | 98.8% |
| 400; `field`, without the first 4 s | 0.2 | 89 | 147 | 98.8% |
| 800; loopback, on a busy machine | 0.0 | 57 | 181 | 100.0% |
| 800; `field`; `overlapping` | 0.1 | 135 | 383 | 98.8% |
| `surge` | 0.1 | 445 | 938 | 98.4% |
| `limit-20` | 0.3 | 355 | 645 | 99.3% |
| `co-sited` | 0.1 | 223 | 1,060 | 98.9% |
| `dense`, with its cold start | 0.0 | 262 | 1,940 | 98.6% |

Every sampled map (5 to 30 per run; none in the 400-receiver and `dense` runs) equalled SOMP over the whole roster. The `bench` runs had no false channel and no `insufficient` map.
`mast-surge` backlogs for minutes: SOMP takes 27 ms of a solver for each of its frames with about 45 channels.

The machine has little slack, and hard traffic exceeds it. The first second, in which every radio starts, takes 200 to 500 ms.
