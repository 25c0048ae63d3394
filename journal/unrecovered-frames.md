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
