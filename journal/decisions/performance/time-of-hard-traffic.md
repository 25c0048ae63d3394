# Where the time goes on hard traffic

The tables of `python -m benchmarks.time_table --receivers 800 --links field --duration 10 --scenario SCENARIO`, on one machine of 32 cores.
[The first such table](where-the-time-goes.md) explains the columns.

## Before: 1.1.0

### `co-sited`

800 receivers, `field` links, `co-sited`, mutual TLS, 1000 frames, seed 1541977578. Participation 99.55%. Of 32 cores, 6.93 were idle and 0.01 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 456.6 | 63.4 | 7.21 |
| p99 | 1117.9 | 64.2 | 17.41 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 57.1 ms (p99 57.9): the first query is already at the receivers, 80% of the first answers (251 B) travel one way, and then 98.5% of the receivers make a round trip (210 B down, 1359 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.11 ms, the solver's 6.06 ms (with 200 receivers), and one fsync 0.09 ms.

#### Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.5 | 1.2 | 2.9 | 1.6 | 0.0 |
| Measurement at the receiver | slowest 1% (10) | 0.5 | 1.1 | 2.7 | 1.6 | 0.0 |
| First answers | typical (51) | 39.6 | 62.2 | 147.5 | 85.3 | 0.0 |
| First answers | slowest 1% (10) | 32.8 | 50.7 | 142.4 | 91.7 | 0.0 |
| Second query planned | typical (51) |  |  | 112.1 |  | 0.0 |
| Second query planned | slowest 1% (10) |  |  | 64.6 |  | 0.0 |
| Second answers | typical (51) | 169.8 | 190.4 | 271.0 | 80.6 | 0.0 |
| Second answers | slowest 1% (10) | 130.8 | 154.4 | 234.4 | 80.0 | 0.0 |
| Last query planned, if later | typical (31) |  |  | 260.6 |  | 0.0 |
| Last query planned, if later | slowest 1% (10) |  |  | 456.5 |  | 0.0 |
| Solved | typical (51) |  |  | 342.0 |  | 0.0 |
| Solved | slowest 1% (10) |  |  | 650.2 |  | 0.0 |
| Holders' fsyncs | typical (51) | 449.4 | 454.4 | 454.4 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (10) | 1156.4 | 1159.6 | 1159.6 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 457.1 |  | 0.0 |
| Map at the subscriber | slowest 1% (10) |  |  | 1162.8 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 54.1 | 58.0 | 223.5 | 6.5 | 96.1 | 11.2 | 7.8 |
| slowest 1% | 43.0 | 21.6 | 576.8 | 8.8 | 485.4 | 20.8 | 6.4 |

#### Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.5 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 0.5 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 37.9 | 2% | 1% |  | 28% | 1% | 33% | 1% | 6% | 1% | 27% |  |  |
| First answers | slowest 1% | 31.1 | 2% | 2% |  | 32% | 1% | 23% |  | 5% | 2% | 33% |  |  |
| Second query planned | typical | 58.0 | 36% |  |  |  |  |  |  | 35% |  |  | 29% |  |
| Second query planned | slowest 1% | 21.6 | 37% |  |  |  |  |  |  | 36% |  |  | 26% |  |
| Second answers | typical | 55.6 |  | 3% |  | 36% | 1% | 29% | 22% | 2% |  |  | 6% |  |
| Second answers | slowest 1% | 64.2 |  | 4% |  | 31% | 1% | 33% | 20% | 3% |  |  | 7% |  |
| Solved | typical | 6.5 | 46% |  |  |  |  |  |  | 14% |  |  | 40% |  |
| Solved | slowest 1% | 8.8 | 45% |  |  |  |  |  |  | 40% |  |  | 15% |  |
| Holders' fsyncs | typical | 108.3 | 1% |  |  |  |  |  |  | 1% |  |  | 9% | 89% |
| Holders' fsyncs | slowest 1% | 506.2 |  |  |  |  |  |  |  |  |  |  | 4% | 96% |
| Map at the subscriber | typical | 7.8 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 6.4 |  |  |  |  |  |  |  |  |  |  | 100% |  |

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.10 | 5% | 4.9% | 3.8% | 91.4% |
| holder | 5 | 0.32 | 7% | 6.5% | 8.1% | 85.4% |
| coordinator | 3 | 0.49 | 31% | 16.2% | 6.2% | 77.6% |
| solver | 6 | 1.60 | 28% | 26.6% | 24.0% | 49.4% |
| aggregator | 8 | 4.00 | 51% | 50.0% | 24.0% | 26.0% |
| receiver | 800 | 13.23 | 2% | 1.7% | 6.3% | 92.1% |
| link emulator | 17 | 3.10 | 27% | 18.2% | 11.0% | 70.7% |
| radios | 17 | 2.10 | 13% | 12.4% | 3.4% | 84.2% |

#### Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | wake-up 37%, link excess 36%, retransmission 15%, core 6%, cellular link 2%, untraced 1%, dsl link 1% | link excess 55%, retransmission 35%, wake-up 8%, untraced 2% |
| First answers | slowest 1% | wake-up 44%, link excess 37%, retransmission 15%, cellular link 2%, core 2% | link excess 80%, retransmission 20% |
| Second answers | typical | tick 57%, link excess 17%, retransmission 15%, cellular link 6%, server 3%, core 2% | retransmission 59%, link excess 41% |
| Second answers | slowest 1% | tick 51%, link excess 27%, retransmission 18%, core 1%, cellular link 1% | link excess 60%, retransmission 40% |
| Holders' fsyncs | typical | earlier frame 51%, core 18%, server 16%, computing 12%, disk 4% | earlier frame 51%, core 18%, server 16%, computing 12%, disk 4% |
| Holders' fsyncs | slowest 1% | earlier frame 70%, core 20%, server 10% | earlier frame 70%, core 20%, server 10% |

The slowest 1% of the frames lost the most in: an earlier frame (its cause: more iterations) 70%, more iterations 30%.

Iterations of all frames: 2 42%, 3 36%, 4 16%, 5 4%, 6 1%.

### `mast-surge`

800 receivers, `field` links, `mast-surge`, mutual TLS, 1000 frames, seed 819902342. Participation 99.63%. Of 32 cores, 6.38 were idle and 0.01 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 452.4 | 56.6 | 8.00 |
| p99 | 1462.5 | 57.4 | 25.46 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 55.5 ms (p99 56.4): the first query is already at the receivers, 80% of the first answers (278 B) travel one way, and then 98.5% of the receivers make a round trip (134 B down, 419 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.03 ms, the solver's 0.94 ms (with 200 receivers), and one fsync 0.08 ms.

#### Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.5 | 1.2 | 2.6 | 1.4 | 0.0 |
| Measurement at the receiver | slowest 1% (10) | 0.5 | 2.2 | 4.9 | 2.7 | 0.0 |
| First answers | typical (51) | 37.5 | 60.2 | 113.3 | 53.1 | 0.0 |
| First answers | slowest 1% (10) | 45.2 | 70.8 | 144.2 | 73.3 | 0.0 |
| Second query planned | typical (51) |  |  | 92.6 |  | 0.0 |
| Second query planned | slowest 1% (10) |  |  | 104.0 |  | 0.0 |
| Second answers | typical (51) | 148.1 | 175.5 | 233.0 | 57.5 | 0.0 |
| Second answers | slowest 1% (10) | 168.1 | 190.6 | 283.1 | 92.4 | 0.0 |
| Last query planned, if later | typical (30) |  |  | 315.4 |  | 0.0 |
| Last query planned, if later | slowest 1% (10) |  |  | 510.4 |  | 0.0 |
| Solved | typical (51) |  |  | 348.0 |  | 0.0 |
| Solved | slowest 1% (10) |  |  | 709.1 |  | 0.0 |
| Holders' fsyncs | typical (51) | 439.3 | 440.6 | 440.6 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (10) | 1512.7 | 1513.8 | 1513.8 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 451.1 |  | 0.0 |
| Map at the subscriber | slowest 1% (10) |  |  | 1517.0 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 51.5 | 41.1 | 249.3 | 6.1 | 83.2 | 8.1 | 11.8 |
| slowest 1% | 59.6 | 44.4 | 599.5 | 5.6 | 789.4 | 14.1 | 4.3 |

#### Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.5 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 0.6 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 33.8 | 2% | 2% |  | 36% | 1% | 26% | 4% | 7% | 1% | 21% | 2% |  |
| First answers | slowest 1% | 40.5 | 1% | 2% |  | 30% | 1% | 32% | 3% | 5% | 1% | 23% | 1% |  |
| Second query planned | typical | 41.1 | 26% |  |  |  |  |  |  | 37% |  |  | 37% |  |
| Second query planned | slowest 1% | 44.4 | 42% |  |  |  |  |  |  | 50% |  |  | 9% |  |
| Second answers | typical | 53.7 | 1% | 2% |  | 37% |  | 22% | 20% | 5% |  |  | 13% |  |
| Second answers | slowest 1% | 62.2 | 1% | 4% |  | 32% | 1% | 33% | 20% | 3% |  |  | 6% |  |
| Solved | typical | 6.1 | 32% |  |  |  |  |  |  | 25% |  |  | 42% |  |
| Solved | slowest 1% | 5.6 | 42% |  |  |  |  |  |  | 23% |  |  | 35% |  |
| Holders' fsyncs | typical | 91.4 | 1% |  |  |  |  |  |  | 1% |  |  | 7% | 91% |
| Holders' fsyncs | slowest 1% | 803.8 |  |  |  |  |  |  |  |  |  |  | 2% | 98% |
| Map at the subscriber | typical | 11.8 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 4.3 |  |  |  |  |  |  |  |  |  |  | 100% |  |

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.10 | 5% | 5.0% | 4.4% | 90.5% |
| holder | 5 | 0.34 | 7% | 6.7% | 10.3% | 83.0% |
| coordinator | 3 | 0.48 | 31% | 16.0% | 7.1% | 76.9% |
| solver | 6 | 1.41 | 25% | 23.5% | 26.2% | 50.3% |
| aggregator | 8 | 3.58 | 45% | 44.8% | 29.6% | 25.6% |
| receiver | 800 | 14.69 | 2% | 1.8% | 10.9% | 87.3% |
| link emulator | 17 | 2.63 | 23% | 15.5% | 13.2% | 71.4% |
| radios | 17 | 2.16 | 14% | 12.7% | 4.1% | 83.1% |

#### Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | wake-up 47%, link excess 24%, retransmission 9%, core 6%, cellular link 6%, tick 5%, server 2%, dsl link 1% | retransmission 63%, link excess 20%, untraced 6%, wake-up 4%, core 4%, server 2%, tick 2% |
| First answers | slowest 1% | link excess 35%, wake-up 23%, tick 10%, core 10%, retransmission 9%, untraced 8%, cellular link 5% | link excess 40%, untraced 40%, retransmission 10%, core 10% |
| Second answers | typical | tick 40%, link excess 15%, server 15%, cellular link 12%, core 10%, retransmission 8% | retransmission 73%, server 8%, sending 6%, core 4%, tick 4%, link excess 4%, untraced 2% |
| Second answers | slowest 1% | tick 53%, link excess 22%, retransmission 19%, cellular link 3%, server 2% | retransmission 60%, link excess 40% |
| Holders' fsyncs | typical | earlier frame 41%, core 33%, server 12%, disk 8%, computing 6% | earlier frame 41%, core 33%, server 12%, disk 8%, computing 6% |
| Holders' fsyncs | slowest 1% | earlier frame 70%, disk 30% | earlier frame 70%, disk 30% |

The slowest 1% of the frames lost the most in: an earlier frame (its cause: more iterations) 70%, more iterations 30%.

Iterations of all frames: 2 52%, 4 31%, 3 12%, 5 4%.

## After: 1.2.0

With [pipelining](../scheduling/pipelining.md). The seeds differ from those above, and the traffic's difficulty varies more than the versions do: on equal traffic, `co-sited` is [as fast as 1.0.0](../../../docs/performance.md#latency) on one machine.
The machine is saturated in the hard seconds, so shorter waits for links gain nothing there. A first run of `mast-surge` printed no table, and its error was not kept.

### `co-sited`

800 receivers, `field` links, `co-sited`, mutual TLS, 1000 frames, seed 855945387. Participation 99.67%. Of 32 cores, 5.5 were idle and 0.01 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 624.0 | 60.5 | 10.31 |
| p99 | 2240.9 | 61.4 | 36.50 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 57.1 ms (p99 58.0): the first query is already at the receivers, 80% of the first answers (254 B) travel one way, and then 98.5% of the receivers make a round trip (231 B down, 1352 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.10 ms, the solver's 3.18 ms (with 200 receivers), and one fsync 0.13 ms.

#### Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.6 | 1.9 | 4.0 | 2.1 | 0.0 |
| Measurement at the receiver | slowest 1% (10) | 0.6 | 2.2 | 4.0 | 1.7 | 0.0 |
| First answers | typical (51) | 49.1 | 84.8 | 192.7 | 107.9 | 0.0 |
| First answers | slowest 1% (10) | 44.9 | 87.1 | 140.9 | 53.8 | 0.0 |
| Second query planned | typical (51) |  |  | 156.3 |  | 0.0 |
| Second query planned | slowest 1% (10) |  |  | 117.5 |  | 0.0 |
| Second answers | typical (51) | 239.1 | 285.2 | 382.1 | 96.9 | 0.0 |
| Second answers | slowest 1% (10) | 222.9 | 290.8 | 434.2 | 143.4 | 0.0 |
| Last query planned, if later | typical (37) |  |  | 361.9 |  | 0.0 |
| Last query planned, if later | slowest 1% (10) |  |  | 1406.5 |  | 0.0 |
| Solved | typical (51) |  |  | 509.4 |  | 0.0 |
| Solved | slowest 1% (10) |  |  | 1775.1 |  | 0.0 |
| Holders' fsyncs | typical (51) | 617.0 | 622.6 | 622.6 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (10) | 2253.8 | 2264.5 | 2264.5 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 625.6 |  | 0.0 |
| Map at the subscriber | slowest 1% (10) |  |  | 2285.6 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 70.0 | 86.3 | 337.9 | 15.2 | 97.9 | 9.8 | 8.5 |
| slowest 1% | 71.9 | 45.7 | 1621.6 | 36.0 | 439.7 | 39.0 | 31.7 |

#### Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.7 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 0.7 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 46.8 | 1% | 1% |  | 26% | 1% | 36% | 3% | 6% | 1% | 22% | 3% |  |
| First answers | slowest 1% | 45.0 | 1% | 1% |  | 25% | 1% | 39% | 1% | 7% | 1% | 23% |  |  |
| Second query planned | typical | 86.3 | 30% |  |  |  |  |  |  | 36% |  |  | 33% |  |
| Second query planned | slowest 1% | 45.7 | 29% |  |  |  |  |  |  | 53% |  |  | 18% |  |
| Second answers | typical | 81.6 |  | 3% |  | 24% | 1% | 35% | 16% | 5% |  |  | 14% |  |
| Second answers | slowest 1% | 104.4 |  | 3% |  | 19% | 3% | 44% | 11% | 7% |  |  | 13% |  |
| Solved | typical | 15.2 | 39% |  |  |  |  |  |  | 43% |  |  | 18% |  |
| Solved | slowest 1% | 36.0 | 29% |  |  |  |  |  |  | 35% |  |  | 36% |  |
| Holders' fsyncs | typical | 108.4 | 1% |  |  |  |  |  |  | 2% |  |  | 7% | 90% |
| Holders' fsyncs | slowest 1% | 476.3 |  |  |  |  |  |  |  | 2% |  |  | 5% | 92% |
| Map at the subscriber | typical | 8.5 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 31.7 |  |  |  |  |  |  |  |  |  |  | 100% |  |

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.10 | 5% | 4.9% | 5.9% | 89.2% |
| holder | 5 | 0.33 | 7% | 6.7% | 15.6% | 77.8% |
| coordinator | 3 | 0.57 | 34% | 18.8% | 10.3% | 70.9% |
| solver | 6 | 1.58 | 30% | 26.4% | 35.3% | 38.3% |
| aggregator | 8 | 4.16 | 53% | 52.0% | 36.6% | 11.4% |
| receiver | 800 | 13.93 | 2% | 1.7% | 13.4% | 84.8% |
| link emulator | 17 | 3.23 | 25% | 19.0% | 17.2% | 63.8% |
| radios | 17 | 2.59 | 17% | 15.3% | 6.0% | 78.7% |

#### Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | link excess 41%, wake-up 29%, retransmission 10%, tick 7%, core 7%, untraced 3%, server 1%, cellular link 1% | retransmission 43%, link excess 35%, untraced 14%, core 4%, wake-up 4% |
| First answers | slowest 1% | link excess 57%, wake-up 29%, retransmission 6%, core 4%, untraced 2%, cellular link 2% | link excess 80%, core 20% |
| Second answers | typical | tick 34%, link excess 27%, server 15%, retransmission 10%, core 6%, untraced 4%, cellular link 3% | retransmission 53%, link excess 25%, untraced 12%, tick 10% |
| Second answers | slowest 1% | link excess 40%, core 15%, untraced 12%, tick 11%, retransmission 11%, server 6%, cellular link 3%, sending 2% | core 50%, untraced 30%, link excess 20% |
| Holders' fsyncs | typical | earlier frame 43%, core 24%, server 22%, disk 12% | earlier frame 43%, core 24%, server 22%, disk 12% |
| Holders' fsyncs | slowest 1% | server 50%, earlier frame 50% | server 50%, earlier frame 50% |

The slowest 1% of the frames lost the most in: more iterations 90%, an earlier frame (its cause: more iterations) 10%.

Iterations of all frames: 3 54%, 2 33%, 4 9%, 5 2%, 6 2%.

### `mast-surge`

800 receivers, `field` links, `mast-surge`, mutual TLS, 1000 frames, seed 969242048. Participation 99.41%. Of 32 cores, 6.7 were idle and 0.0 stolen.

| Frame end to subscriber | Measured, ms | Limit, ms | Ratio |
| --- | --- | --- | --- |
| Median | 692.7 | 56.4 | 12.28 |
| p99 | 1433.6 | 57.3 | 25.03 |

The limit counts two iterations, with no tick, queue or hop between servers. Links take 55.5 ms (p99 56.3): the first query is already at the receivers, 80% of the first answers (286 B) travel one way, and then 98.5% of the receivers make a round trip (140 B down, 369 B up). These are order statistics of 2000 draws from the link classes, at 5 Mbit/s, where a loss costs one round trip. On the idle machine, a receiver's kernels take 0.03 ms, the solver's 0.83 ms (with 200 receivers), and one fsync 0.11 ms.

#### Phases

Mean ms after the frame's end. Typical frames are the middle tenth by latency. Answers count when an aggregator reads them, and 50% of the holders is their majority.

| Phase | Frames | 50% | 90% | Last | Tail | Not awaited |
| --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical (51) | 0.5 | 1.5 | 2.9 | 1.4 | 0.0 |
| Measurement at the receiver | slowest 1% (10) | 0.4 | 1.0 | 2.3 | 1.3 | 0.0 |
| First answers | typical (51) | 48.9 | 91.2 | 194.7 | 103.6 | 0.0 |
| First answers | slowest 1% (10) | 68.6 | 127.7 | 320.5 | 192.8 | 0.0 |
| Second query planned | typical (51) |  |  | 152.3 |  | 0.0 |
| Second query planned | slowest 1% (10) |  |  | 190.7 |  | 0.0 |
| Second answers | typical (51) | 227.8 | 267.8 | 360.6 | 92.8 | 0.0 |
| Second answers | slowest 1% (10) | 314.1 | 382.4 | 592.2 | 209.9 | 0.0 |
| Last query planned, if later | typical (47) |  |  | 484.1 |  | 0.0 |
| Last query planned, if later | slowest 1% (10) |  |  | 772.2 |  | 0.0 |
| Solved | typical (51) |  |  | 625.2 |  | 0.0 |
| Solved | slowest 1% (10) |  |  | 1084.5 |  | 0.0 |
| Holders' fsyncs | typical (51) | 686.0 | 689.8 | 689.8 | 0.0 | 0.0 |
| Holders' fsyncs | slowest 1% (10) | 1483.8 | 1483.8 | 1483.8 | 0.0 | 0.0 |
| Map at the subscriber | typical (51) |  |  | 696.0 |  | 0.0 |
| Map at the subscriber | slowest 1% (10) |  |  | 1486.8 |  | 0.0 |

| Ms spent on | first answers | planning | later answers | verification | an earlier frame | the save | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 75.2 | 77.1 | 463.6 | 9.3 | 53.9 | 6.9 | 9.9 |
| slowest 1% | 103.9 | 86.8 | 876.4 | 17.5 | 391.3 | 8.0 | 3.0 |

#### Up to the 90%

| Phase | Frames | Mean ms | Computing | Sending | Disk | Link | Retransmission | Link excess | Tick | Core | Radio | Wake-up | Server | Earlier frame |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measurement at the receiver | typical | 0.5 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| Measurement at the receiver | slowest 1% | 0.4 |  |  |  |  |  |  |  |  | 100% |  |  |  |
| First answers | typical | 47.7 | 2% | 1% |  | 24% | 1% | 35% | 3% | 13% | 1% | 18% | 2% |  |
| First answers | slowest 1% | 67.9 | 1% | 1% |  | 20% | 2% | 50% | 5% | 4% |  | 12% | 4% |  |
| Second query planned | typical | 77.1 | 26% |  |  |  |  |  |  | 32% |  |  | 42% |  |
| Second query planned | slowest 1% | 86.8 | 31% |  |  |  |  |  |  | 65% |  |  | 5% |  |
| Second answers | typical | 72.2 | 1% | 1% |  | 28% | 1% | 29% | 20% | 9% |  |  | 11% |  |
| Second answers | slowest 1% | 122.3 | 1% | 2% |  | 16% | 4% | 45% | 14% | 8% |  |  | 11% |  |
| Solved | typical | 9.3 | 32% |  |  |  |  |  |  | 53% |  |  | 15% |  |
| Solved | slowest 1% | 17.5 | 32% |  |  |  |  |  |  | 51% |  |  | 18% |  |
| Holders' fsyncs | typical | 61.3 | 1% |  |  |  |  |  |  | 2% |  |  | 9% | 88% |
| Holders' fsyncs | slowest 1% | 399.2 |  |  |  |  |  |  |  |  |  |  | 2% | 98% |
| Map at the subscriber | typical | 9.9 |  |  |  |  |  |  |  |  |  |  | 100% |  |
| Map at the subscriber | slowest 1% | 3.0 |  |  |  |  |  |  |  |  |  |  | 100% |  |

| Whole run | Processes | Cores | Busiest | Running | Awaiting a core | Asleep |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 2 | 0.09 | 5% | 4.6% | 4.9% | 90.4% |
| holder | 5 | 0.28 | 6% | 5.7% | 10.9% | 83.5% |
| coordinator | 3 | 0.46 | 29% | 15.4% | 7.3% | 77.3% |
| solver | 6 | 1.41 | 26% | 23.5% | 30.7% | 45.8% |
| aggregator | 8 | 3.45 | 44% | 43.1% | 34.5% | 22.4% |
| receiver | 800 | 15.13 | 2% | 1.9% | 14.9% | 83.2% |
| link emulator | 17 | 2.37 | 19% | 13.9% | 15.2% | 70.9% |
| radios | 17 | 1.99 | 13% | 11.7% | 4.3% | 84.0% |

#### Why the last ones were last

The activity in which each exceeded the first 90% the most. A receiver is untraced when its interpreter, not its compiled loop, served the request.

| Phase | Frames | Those after the 90% | The last one |
| --- | --- | --- | --- |
| First answers | typical | link excess 32%, core 25%, wake-up 21%, retransmission 7%, untraced 4%, tick 3%, cellular link 2%, sending 2%, dsl link 2% | link excess 29%, retransmission 24%, core 22%, untraced 14%, sending 8%, wake-up 4% |
| First answers | slowest 1% | link excess 59%, tick 16%, retransmission 14%, wake-up 4%, cellular link 2%, core 1%, untraced 1%, server 1% | retransmission 90%, link excess 10% |
| Second answers | typical | tick 32%, link excess 17%, core 14%, server 13%, retransmission 8%, untraced 7%, cellular link 5%, sending 2% | retransmission 31%, link excess 31%, untraced 18%, core 18%, sending 2% |
| Second answers | slowest 1% | link excess 41%, tick 19%, retransmission 19%, core 12%, untraced 8% | untraced 80%, retransmission 20% |
| Holders' fsyncs | typical | server 33%, earlier frame 25%, core 24%, disk 16%, computing 2% | server 33%, earlier frame 25%, core 24%, disk 16%, computing 2% |
| Holders' fsyncs | slowest 1% | earlier frame 50%, disk 50% | earlier frame 50%, disk 50% |

The slowest 1% of the frames lost the most in: an earlier frame (its cause: more iterations) 50%, more iterations 50%.

Iterations of all frames: 4 44%, 2 31%, 5 13%, 3 11%.
