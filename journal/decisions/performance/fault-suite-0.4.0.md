# The fault suite on versions 0.4.0 and 0.5.0

Twelve schedules ran on 0.4.0, once each, with 800 receivers
on one 32-core machine, loopback, mutual TLS, `mixed` traffic and 30 sampled maps. They broke none of promises 1 to 5 and 7, but most missed
a limit on latency or rate (**bold**). The host took up to 4 cores during the first five, and none during the others. With 12 cores taken, 0.5.0 did not become healthy.

| `--fault` | Result, in ms unless named |
|---|---|
| `none` | **p99 598; 45% of maps with every receiver** |
| `pauses` | p99 **299** for receivers, 187 for the other roles |
| `coordinator` | Latest map 277 to 496; **under 200 after 3.3 to 3.5 s** |
| `holder-majority` | Drain at **1.97** and 2.00 times real time |
| `power-loss` | Every acknowledged measurement used; healthy after 30 s |
| `partition` | **Recovery at 0.87 times real time, with p99 973.** A first run **stayed unhealthy**, because [its simulated radios starved](../../bugs/testing/simulated-radios-starved.md); this and the following rows have that fix |
| `overload` | No election; **one aggregator lost its receivers** |
| `mass-restart` | **Latest map 2,206** |
| `servers` | p99 138 to 165 |
| `late-receivers` | **Recovery at 0.95 times real time, with p99 2,227** |
| `server-loss` | Latest map 492 |
| `receivers` | p99 **248** with 25% paused, 142 under churn |

On 0.5.0 and a host that took no cores, `none` (p99 70), `pauses` (89) and two runs of `overload` passed. `partition` recovered at
**1.55 times real time with p99 670**, and the latest map of `mass-restart` took **1,269**.
