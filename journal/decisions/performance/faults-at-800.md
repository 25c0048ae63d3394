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

## The results of 0.9.0

**The suite does not pass at 800 receivers on one machine.** Of its 29 schedules, 20 have a result on development builds of 0.9.0, with 32 cores, mutual TLS, five sampled maps each, and
up to four cores of other work. No map was lost, changed or reordered, and every sampled one equalled SOMP. [Separate machines](../../../docs/separate-machines.md) have power losses and lost sites.

| `--fault` | Result on loopback, in ms unless named; **bold** misses its limit |
|---|---|
| `pauses`; `pauses-and-churn`; `servers` | p99 128; 97; 170 |
| `coordinator`; `server-loss` | Latest map 264; 230 |
| `region`, `power-loss`, `full-disk`, `clocks`, `gateway`, `bad-peers`, `holder-disks`, `receiver-restart` | Passed |
| `holder-majority` | Drain at 3.0 times real time |
| `none` | p99 181, with **98.8%** complete maps |
| `receivers` | p99 **422** when the paused quarter resumes |
| `mass-restart` | Latest map **1,033 to 2,034** |
| `slow-nodes` | p99 **270** and participation **94.1%** with a slow server; otherwise up to 178 |
| `partition` | Recovery at **1.4** times real time, with p99 **448** |
| `overload` | No election; **one aggregator bypassed** |
| `coordinator` on `field` links | Latest map 283 to 365, and **682** when cut off inbound. Maps over 200 ms continued for **up to 3.9 s** |
| `server-loss` on `field` links | Latest map 489 to **673** |

The journal has the runs of [0.2.0](fault-suite-0.2.0.md), of [0.4.0 and 0.5.0](fault-suite-0.4.0.md), and of
[0.6.0 and 0.8.0](fault-suite-0.8.0.md), which are the latest for the other schedules.

With 800 receivers on loopback and one radio's clock an hour behind, the backlog of a 10 s pause of three holders
drained within 9 s (one run of 0.3.0, 32 cores, no TLS).

| [Simulator](../../../docs/simulator.md), commit 4f6ef6e, seeds from 90,000 | Seeds | Records saved | Failed |
|---|---|---|---|
| `log` | 4,000 | 147,921 | 0 |
| `full` | 120 | 22,503 | 0 |
| `outage` | 70 | 19,297 | 0 |
| `defect` | 105 | 97,615 | 0 |
