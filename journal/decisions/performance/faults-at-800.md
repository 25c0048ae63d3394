# Faults that one machine cannot absorb at 800 receivers

docs/guarantees.md has the results of 0.9.0. Most remaining misses are bursts of CPU time on a machine with about three usable spare cores.

## A third of the receivers restart

`perf` over the whole machine, in bins of 100 ms: the 266 exits take 5 core-seconds of the kernel, the monitors' forks 4, and the new processes 13 (65 ms each). Meanwhile the other receivers get a third of their usual time.

| Priority of a receiver until it contributes | Latest map, ms |
|---|---|
| Unchanged | 1,033; 2,034 |
| Niceness 10 | 1,731 |
| `SCHED_IDLE` | 1,114; 1,880 |

Neither helped beyond the noise, and both could starve a start on a busy site, so neither is kept. Staggering the restarts would change the fault.

## Throttled receivers

Forty receivers that run for 40 ms of every 240 drain a backlog at 0.5 times real time on four cores, and recover almost nothing. On 28 cores they drain at 3.4 times and recover at 1.3.
The window held 200 to 500 frames throughout, so on four cores the limit is the quota itself: two thirds of a core for three iterations of every frame.

## Not judged

One run of `half-cpu`, `late-receivers`, `clocks-ahead`, `long-stall`, `backlog-partition` and `quorum` injected all faults, but was stopped after 480 s, during its checks. It has no verdict.
Its log shows that `backlog-partition` returned to health within 52 s of its start, and that the last phase of `quorum` took 60 s, which may be its timeout.

## A lead

While 800 receivers join one by one, each join adds a task to every frame that awaits a quorum. Aggregators then exceed their 4,096 open tasks, and drop their oldest attempt without telling its solver.
That was seen only before the radios had started. After an outage it could exclude healthy receivers from the oldest frames.
