# The fault suite on 0.6.0 and 0.8.0

**The suite does not pass at 800 receivers on one machine.** Eleven schedules ran once on a development build of 0.8.0, with 32 cores, loopback, mutual TLS and 20 sampled maps,
and the first four with faults of 8 s. No map was lost, changed or reordered, and every sampled one equalled SOMP. Coordinators crashed in the runs of `coordinator`, which is fixed.

| `--fault` | Result, in ms unless named; **bold** misses its limit |
|---|---|
| `none`; `receivers`; `servers` | p99 116, with **97.8%** complete maps; **442**; **491**. The host took about one core |
| `slow-nodes` | p99 **357** with a slow server, otherwise up to 187. Participation **94.4%** there, and **98.4%** with a slow aggregator |
| `coordinator`; `server-loss` | Latest map 396; 278. On `field` links **505**; **501** |
| `mass-restart` | Latest map **1,032** |
| `holder-majority`; `power-loss` | Drain at 3.2 times real time; passed |
| `partition` | Recovery at **1.1** times real time, with p99 **323** |
| `half-cpu` | No election, and no standing queue; **three aggregators bypassed** |

On 0.6.0, 17 of the 27 schedules passed. Each ran once, with 32 cores,
loopback, mutual TLS and at least 30 sampled maps. The host took one core on average during `co-sited`, `backlog-partition`, `long-stall`, `quorum` and `random`,
and none otherwise. No schedule lost, changed or reordered a map or left a due frame without one, and every sampled map
equalled SOMP. The journal has the runs of [0.2.0](fault-suite-0.2.0.md), and of [0.4.0 and 0.5.0](fault-suite-0.4.0.md).

| `--fault` | Result, in ms unless named; **bold** misses its limit |
|---|---|
| `pauses`; `pauses-and-churn` | p99 141; 120 |
| `region`, `full-disk`, `clocks`, `gateway`, `bad-peers`, `holder-disks`, `receiver-restart`, `overload`, `random` | Passed |
| `co-sited` | p99 236, and **1,844** with slow receivers |
| `quorum` | Latest map **9,053** after the receivers' return |
| `long-stall` | Drain at **2.7** times real time |
| `late-receivers`; `clocks-ahead` | Recovery at **1.3; 0.4** times real time, with p99 **1,947; 3,766** |
| `backlog-partition` | **The backlog lasted over 60 s**, and recovery ran at **0.4** times real time, with p99 **13,825**. **481 exclusions were `offline`** outside any cut and its 5 s allowance |
