# Remembering which frames await recovery

**Problem.** A coordinator stores nothing, so each record listed the `insufficient` frames without a
map, in at most 256 ranges. Beyond that the oldest range was abandoned. A fleet that hovers at 60%
makes a new range with every short outage, so acknowledged frames were lost.

| Option | Objection |
|---|---|
| A longer list | An hour can hold 180,000 ranges, and every record repeats the list |
| Merge ranges, and let readers ignore a second map | The log itself would break "one map a frame" |
| Spill ranges to earlier records, as a linked list | Ranges that stay undecided fill the listed page and block the others, so the pages must rotate |
| Merge the newest ranges in the record, keep the exact set in memory, and let a new coordinator subtract the maps that the log holds | Chosen. The others were not built |

The log is the truth, so there is no second structure to keep right. The cost is one `Read` a tick, of
up to 512 records, after a failover with over 32 ranges: by calculation 7 s for an hour. Live maps
continue meanwhile, and recovery waits. A record now lists at most 32 ranges, and the exact frame count.
The simulator draws that limit from 1, 2 and 32, and catches a coordinator that skips the reading in
4 of 56 `outage` seeds.

## The rate of recovery

Recovery opened 2.5 jobs per frame period and measured 1.6 to 2.0 times real time. The first guess
was a lack of CPU. The cause was that range queries count as jobs: 1,034 frames split into ranges of
65 and then 5, so one job in five produced no map, and one in three for 700 frames. Single runs of
`chaos --receivers 64` on a busy machine, as multiples of real time:

| | `partition` | `clocks-ahead` |
|---|---|---|
| 3 jobs per period | 2.32, 2.25, 2.28 | 2.04, 2.02 |
| 2.75 jobs, and parts whose sizes are powers of 16 (kept) | 2.45 | 2.36 |

## Its cost to live maps

At 3 jobs per period, recovery added 60 to 71 ms to the live p99. An iteration took 13 ms instead of
4.5 and missed its tick. Single runs of `partition`:

| Change | Added p99, ms |
|---|---|
| One recovery evaluation per step, and none before a tick is sent | 27 |
| The same, with recovery's tasks in a second request, 4 ms after the live one | 30, 34 |

## At 800 receivers

On one 32-core machine without spare CPU, recovery ran at 0.8 to 1.0 times real time and raised the live
p99 from about 250 ms to 712 and 944. Recovery paused when live frames took over four round trips, but it
inflated that round trip itself, from 30 to 200 ms. Single runs on hosts that lost 0 to 7 cores:

| Signal for a window of recovery jobs | Result |
|---|---|
| Live latency over the 90th percentile of 256 frames without recovery, plus 15 ms | At 800 the window stayed full. The returning fleet's own backlog had just filled the baseline |
| Live latency over 0.85 of the budget (kept) | See `docs/guarantees.md`. It cannot hold the added p99 to 20 ms where CPU is short |

The window also closes when live frames are late for another reason: 0.26 and 0.36 times real time at 200
receivers with 7 cores stolen. A recovery slower than real time lets the measurement logs grow, so their
occupancy raises the minimum window.

With eight aggregators and CPU to spare for the receivers (200), the coordinator is the limit: 0.85 of its
core at 1.7 to 2.0 times real time. Holding partial sums of recovery frames back for 140 ms in the aggregators
made no difference beyond the noise of one pair of runs, and was dropped.

A backlog on `field` links was limited by its 96 frames in flight, with half of the coordinator's core idle.
With 192, `holder-majority` at 400 receivers drained at 2.3 and 2.7 times real time instead of 2.2 and 2.2, and
the receivers' CPU became the limit.
