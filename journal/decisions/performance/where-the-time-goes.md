# Where the time goes at 800 receivers

`python -m benchmarks.time_table --receivers 800 --links field --duration 20`, on 32 virtual cores of an AMD EPYC that also run the radios and the link emulator. [time-table.md](../testing/time-table.md) has the method.
The table is of commit 5074cca: solvers and wide queries. Its probes add to the receivers' CPU time. Before the solvers, `bench` had only the frames' stages: 128 ms at the median, of which the first quorum took 43,
the second 49 and stragglers 15, with a p99 of 340.

**Reading.** Up to the 90%, machines compute for 2% of the time. The rest is the links (40 to 50%), and waits that exist to save CPU: a receiver that sleeps until its next request (32% of the first answers) and the
aggregator's tick (24% of the second). The tail of each phase is a retransmission, which the deadline excludes. The slowest frames are a third iteration and the frames behind it.

**What it changed.** 11 ms of planning for 1.4 ms of work, and 14 to 25% of "link excess", pointed at the aggregators and the number of packets. So aggregators now step every millisecond and report a second iteration
only when it is due, and a large fleet narrows its queries at the first sign of queueing ([request-timing.md](../scheduling/request-timing.md)). `bench` then had 105 / 182 ms on this machine.

**A second table, of adf986c, was worse:** a median of 217 ms and a p99 of 425, with the same limit. Receivers took 13.1 cores, although with narrow queries they had taken 11.4 ten minutes earlier, and aggregators waited for a core
33% of the time instead of 16%. A plain `bench` directly afterwards had 125 / 235 with 12.3 cores. The host reported no steal, so its cores had probably become slower, and the probes then used the last slack.

**What stands in the way of twice the limit (115 ms at p99).**

1. The machine. The cluster, radios and links take 23 to 25 cores, and the guest kernel leaves the other 7 to 9 idle even while tasks queue; pinning did not change that. A tenth more CPU time per frame doubles the latency.
   Without skipped ticks, 400 receivers have a median of 88 ms, but 800 cannot afford that here.
2. Third iterations. Each adds 55 ms and delays five frames, so p99 includes one unless they are under 0.2%. Wide queries reach 0.1 to 0.5%, and narrow ones about 1%. What remains is a weak new channel that the first votes do not show.
3. The cellular round trip. 98.5% participation needs most of those links, so the last iteration takes over 50 ms.

## The table

800 receivers, `field` links, `mixed`, mutual TLS, 2000 frames, seed 103288717. Participation 98.94%. Of 32 cores, 7.76 were idle and 0.01 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 131.9 | 57.4 | 2.30 |
| p99 | 202.9 | 58.3 | 3.48 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 55.9 ms (p99 56.8): the first query is already at the receivers, 80% of the first answers (380 B) travel one way, and then 98.5% of the receivers make a round trip (90 B down, 574 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.04 ms, the solver's 1.38 ms (with 200 receivers), and one fsync 0.13 ms.

### Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.7 | 1.5 | 2.9 | 1.3 | 0.0 |
| Measurement at the receiver | slowest 1% (20) | 0.9 | 2.3 | 4.0 | 1.7 | 0.0 |
| First answers | typical (51) | 27.9 | 39.9 | 92.4 | 52.4 | 0.0 |
| First answers | slowest 1% (20) | 44.9 | 71.9 | 128.7 | 56.8 | 0.0 |
| Second query planned | typical (51) |  |  | 47.0 |  | 0.0 |
| Second query planned | slowest 1% (20) |  |  | 77.9 |  | 0.0 |
| Second answers | typical (51) | 86.9 | 101.5 | 146.8 | 45.2 | 1.0 |
| Second answers | slowest 1% (20) | 131.3 | 152.7 | 204.0 | 51.3 | 0.0 |
| Last query planned, if later | slowest 1% (3) |  |  | 143.9 |  | 0.0 |
| Solved | typical (51) |  |  | 125.5 |  | 0.0 |
| Solved | slowest 1% (20) |  |  | 198.3 |  | 0.0 |
| Holders' fsyncs | typical (51) | 129.2 | 130.6 | 130.6 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (20) | 234.9 | 236.0 | 236.0 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 132.0 |  | 0.0 |
| Map at the subscriber | slowest 1% (20) |  |  | 237.4 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 35.6 | 11.4 | 74.8 | 3.7 | 0.1 | 3.7 | 2.7 |
| slowest 1% | 62.7 | 15.1 | 115.7 | 4.7 | 30.0 | 6.6 | 2.4 |

### Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.7 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 1.0 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 26.4 | 2% | 2% |  | 39% |  | 19% |  | 2% | 2% | 32% |  |  |
| First answers | slowest 1% | 43.1 | 1% | 1% |  | 35% | 1% | 25% | 7% | 15% | 1% | 7% | 8% |  |
| Second query planned | typical | 11.4 | 32% |  |  |  |  |  |  | 16% |  |  | 52% |  |
| Second query planned | slowest 1% | 15.1 | 34% |  |  |  |  |  |  | 30% |  |  | 36% |  |
| Second answers | typical | 38.3 |  | 3% |  | 51% |  | 14% | 24% | 1% |  |  | 6% |  |
| Second answers | slowest 1% | 51.6 |  | 4% |  | 38% |  | 24% | 19% | 2% |  |  | 11% |  |
| Solved | typical | 3.7 | 36% |  |  |  |  |  |  | 15% |  |  | 49% |  |
| Solved | slowest 1% | 4.7 | 36% |  |  |  |  |  |  | 22% |  |  | 42% |  |
| Holders' fsyncs | typical | 4.0 | 12% |  | 11% |  |  |  |  | 12% |  |  | 63% | 1% |
| Holders' fsyncs | slowest 1% | 36.7 | 2% |  | 1% |  |  |  |  | 1% |  |  | 14% | 82% |
| Map at the subscriber | typical | 2.7 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 2.4 |  |  |  |  |  |  |  |  |  |  | 100% |  |

A phase starts at the frame's end or when its query was planned; the solver's at the answer that it
needed last; and the holders' when the frame was solved. **Sending** is TLS, the system call and the
bytes at the link's rate. The waits: **link** is the class's delay and jitter; **retransmission** is
time beyond that while TCP counted a loss; **link excess** is any other time beyond it, in the link
emulator or until the aggregator's write or read; **tick** is the aggregator's pacing; **core** is
the kernel's run queue; **radio** is the simulated radio; **wake-up** is a receiver that has both
the query and the measurement, but is neither running nor runnable; **server** is another server's
work, its wait for more answers, and the hop from it. Computing includes other frames' work.

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.20 | 11% | 10.1% | 5.9% | 84.0% |
| holder | 5 | 0.75 | 15% | 14.9% | 12.6% | 72.4% |
| coordinator | 3 | 0.66 | 45% | 21.9% | 5.5% | 72.6% |
| solver | 6 | 1.25 | 21% | 20.8% | 13.7% | 65.5% |
| aggregator | 8 | 4.07 | 52% | 50.9% | 16.0% | 33.2% |
| receiver | 800 | 11.74 | 2% | 1.5% | 3.2% | 95.3% |
| link emulator | 17 | 3.29 | 29% | 19.3% | 10.2% | 70.4% |
| radios | 17 | 2.76 | 17% | 16.3% | 3.7% | 80.0% |

### Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | wake-up 73%, retransmission 9%, cellular link 8%, link excess 5%, dsl link 2%, core 2% | retransmission 86%, wake-up 12%, link excess 2% |
| First answers | slowest 1% | core 25%, wake-up 19%, tick 15%, retransmission 10%, link excess 10%, cellular link 9%, server 7%, untraced 3%, dsl link 1% | retransmission 75%, core 15%, tick 10% |
| Second answers | typical | tick 66%, cellular link 15%, retransmission 7%, link excess 5%, server 3%, dsl link 2%, core 2% | retransmission 96%, link excess 4% |
| Second answers | slowest 1% | tick 53%, cellular link 13%, core 9%, retransmission 9%, link excess 8%, server 7% | retransmission 85%, link excess 10%, tick 5% |
| Holders' fsyncs | typical | core 37%, server 29%, disk 24%, computing 8%, earlier frame 2% | core 37%, server 29%, disk 24%, computing 8%, earlier frame 2% |
| Holders' fsyncs | slowest 1% | server 40%, earlier frame 35%, core 10%, disk 10%, computing 5% | server 40%, earlier frame 35%, core 10%, disk 10%, computing 5% |

The slowest 1% of the frames lost the most in: an earlier frame (its cause: more iterations) 35%, later answers 30%, first answers 20%, more iterations 15%.

Iterations of all frames: 2 100%.

## The table of 0.9.0

Commit b03a501, with previews and the cutoff. A run of 15 s just before it had 129 / 436 ms. Both include the first second, and the probes use the machine's last slack.
The obstacles are unchanged. On [separate machines](solvers-on-separate-machines.md) the median is also 102 ms, of which the cellular round trip takes 55, so the machine explains only the tail.
Alternating runs of 60 s showed no gain over 0.8.0 on `mixed`: p99 187, 157 and 177 against 200, 155 and 153. The first second probably fills the slowest 1% of both.

800 receivers, `field` links, `mixed`, mutual TLS, 2000 frames, seed 130721626. Participation 98.79%. Of 32 cores, 7.8 were idle and 0.02 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 119.6 | 56.9 | 2.10 |
| p99 | 280.6 | 57.8 | 4.85 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 55.4 ms (p99 56.3): the first query is already at the receivers, 80% of the first answers (188 B) travel one way, and then 98.5% of the receivers make a round trip (84 B down, 470 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.04 ms, the solver's 1.37 ms (with 200 receivers), and one fsync 0.13 ms.

## Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.7 | 1.7 | 2.9 | 1.3 | 0.0 |
| Measurement at the receiver | slowest 1% (20) | 0.9 | 2.1 | 4.5 | 2.4 | 0.0 |
| First answers | typical (51) | 25.3 | 35.0 | 87.1 | 52.2 | 0.0 |
| First answers | slowest 1% (20) | 42.1 | 77.9 | 145.0 | 67.2 | 0.0 |
| Second query planned | typical (51) |  |  | 41.6 |  | 0.0 |
| Second query planned | slowest 1% (20) |  |  | 85.6 |  | 0.0 |
| Second answers | typical (51) | 77.2 | 90.3 | 138.5 | 48.3 | 0.4 |
| Second answers | slowest 1% (20) | 137.0 | 164.1 | 228.5 | 64.5 | 0.1 |
| Last query planned, if later | slowest 1% (6) |  |  | 182.0 |  | 0.0 |
| Solved | typical (51) |  |  | 111.7 |  | 0.0 |
| Solved | slowest 1% (20) |  |  | 231.9 |  | 0.0 |
| Holders' fsyncs | typical (51) | 116.7 | 118.3 | 118.3 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (20) | 304.6 | 307.4 | 307.4 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 119.8 |  | 0.0 |
| Map at the subscriber | slowest 1% (20) |  |  | 308.7 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 30.8 | 10.8 | 66.5 | 3.6 | 0.6 | 4.3 | 3.1 |
| slowest 1% | 61.9 | 23.7 | 137.9 | 8.4 | 61.7 | 11.0 | 4.1 |

## Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.7 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 0.9 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 23.3 | 2% | 2% |  | 46% |  | 15% |  | 3% | 2% | 30% |  |  |
| First answers | slowest 1% | 40.8 | 1% | 1% |  | 28% | 1% | 26% | 2% | 25% | 1% | 15% | 1% |  |
| Second query planned | typical | 10.8 | 37% |  |  |  |  |  |  | 17% |  |  | 45% |  |
| Second query planned | slowest 1% | 23.7 | 20% |  |  |  |  |  |  | 50% |  |  | 30% |  |
| Second answers | typical | 34.7 |  | 3% |  | 54% |  | 11% | 23% | 1% |  |  | 7% |  |
| Second answers | slowest 1% | 49.7 |  | 2% |  | 39% |  | 18% | 19% | 5% |  |  | 15% |  |
| Solved | typical | 3.6 | 41% |  |  |  |  |  |  | 20% |  |  | 39% |  |
| Solved | slowest 1% | 8.4 | 28% |  |  |  |  |  |  | 47% |  |  | 25% |  |
| Holders' fsyncs | typical | 5.2 | 10% |  | 9% |  |  |  |  | 11% |  |  | 59% | 12% |
| Holders' fsyncs | slowest 1% | 72.1 | 1% |  |  |  |  |  |  | 3% |  |  | 10% | 86% |
| Map at the subscriber | typical | 3.1 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 4.1 |  |  |  |  |  |  |  |  |  |  | 100% |  |

A phase starts at the frame's end or when its query was planned; the solver's at the answer that it
needed last; and the holders' when the frame was solved. **Sending** is TLS, the system call and the
bytes at the link's rate. The waits: **link** is the class's delay and jitter; **retransmission** is
time beyond that while TCP counted a loss; **link excess** is any other time beyond it, in the link
emulator or until the aggregator's write or read; **tick** is the aggregator's pacing; **core** is
the kernel's run queue; **radio** is the simulated radio; **wake-up** is a receiver that has both
the query and the measurement, but is neither running nor runnable; **server** is another server's
work, its wait for more answers, and the hop from it. Computing includes other frames' work.

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.20 | 10% | 10.0% | 6.2% | 83.7% |
| holder | 5 | 0.74 | 15% | 14.9% | 13.5% | 71.6% |
| coordinator | 3 | 0.65 | 44% | 21.8% | 6.0% | 72.2% |
| solver | 6 | 1.23 | 21% | 20.6% | 15.2% | 64.2% |
| aggregator | 8 | 4.13 | 53% | 51.6% | 18.4% | 29.9% |
| receiver | 800 | 11.82 | 2% | 1.5% | 4.1% | 94.4% |
| link emulator | 17 | 3.21 | 29% | 18.9% | 10.4% | 70.8% |
| radios | 17 | 2.76 | 18% | 16.2% | 4.0% | 79.8% |

## Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | wake-up 55%, cellular link 24%, retransmission 8%, link excess 7%, core 3%, dsl link 3% | retransmission 88%, wake-up 12% |
| First answers | slowest 1% | core 43%, wake-up 31%, link excess 15%, retransmission 4%, untraced 2%, tick 2%, cellular link 1%, dsl link 1% | core 40%, retransmission 35%, sending 15%, link excess 10% |
| Second answers | typical | cellular link 40%, tick 38%, dsl link 6%, retransmission 6%, link excess 5%, server 3%, core 2% | retransmission 98%, cellular link 2% |
| Second answers | slowest 1% | tick 36%, link excess 16%, core 14%, server 13%, cellular link 11%, retransmission 5%, untraced 4% | retransmission 75%, core 5%, tick 5%, server 5%, untraced 5%, link excess 5% |
| Holders' fsyncs | typical | server 41%, core 22%, disk 20%, computing 14%, earlier frame 4% | server 41%, core 22%, disk 20%, computing 14%, earlier frame 4% |
| Holders' fsyncs | slowest 1% | earlier frame 60%, core 25%, server 15% | earlier frame 60%, core 25%, server 15% |

The slowest 1% of the frames lost the most in: an earlier frame (its cause: more iterations) 65%, more iterations 30%, planning 5%.

Iterations of all frames: 2 98%, 3 2%.
