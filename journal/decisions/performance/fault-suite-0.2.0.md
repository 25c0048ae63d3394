# The fault suite on version 0.2.0

**The suite does not pass at 800 receivers on one machine.** Promises 1 to 4 and 7 held in the last complete run
of every schedule, and every sampled map equalled SOMP (30 to 300 a schedule). Most limits on latency and rate
were missed, including the 200 ms of promise 5 at 800.

Each cell is that one run, with mutual TLS and `mixed` traffic, on commits from a2e6c83 to 53c2bff. Those precede
the scheduling changes behind [Performance](../../../docs/performance.md). The machine had 32 virtual AMD EPYC cores, of which its host
took 0 to 9 from second to second; † marks an Intel Xeon that lost none. Figures are the worst phase's p99 in
milliseconds, unless named. **Bold** marks a failed schedule.

| `--fault` | 800 receivers, `loopback` | 400 receivers, `field` |
|---|---|---|
| `none` | **384; 62% with every receiver** | 188; participation 99.05% |
| `pauses` | **343** | 179 |
| `receivers` | **852** | **206** |
| `servers` | **442**; frozen aggregator **296** | **357** |
| `coordinator`, latest map: killed, frozen, cut off twice | **247, 633, 525, 533** | **341, 408, 442, 838** |
| `quorum`, latest map | 5,258 | 1,102 ‡ |
| `region` | 713 | 457 |
| `holder-majority`, drain | **1.5 times** | 2.3 times |
| `power-loss`, measurements used | All † | All |
| `full-disk` | Passed | Passed |
| `clocks`, latest map | 250 | 245 |
| `gateway` | **307** | **296** |
| `bad-peers` | **All refused, but the original was in 97.6% of the maps, not 99%** | Passed |
| `holder-disks` | 162 | **505** |
| `receiver-restart` | 0.24 s | 0.41 s |
| `pauses-and-churn` | **248** | **525** |
| `co-sited` | **836** | **3,770** |
| `slow-nodes` | **244 to 1,687** | **328 for the coordinator, 402 for a server**; others 148 to 160 |
| `overload` | Passed | **One aggregator lost its receivers** |
| `server-loss`, latest map | 376 | **607** |
| `mass-restart`, latest map | **640** | **727** |
| `partition`: recovery rate, added p99 | **0.6 times, 226** † | **0.7 times, 82** ‡ |
| `backlog-partition` | **1.0 times, 457** | **1.0 times, 120** ‡ |
| `late-receivers` | **0.9 times, 963** † | **0.9 times, 116** ‡ |
| `clocks-ahead` | **0.2 times, 703** | **0.2 times, 1,517** ‡ |
| `long-stall`, drain | **1.8 times** | **2.1 times** |
| `random`, 40 s | Passed | Passed |

‡ With `--duration 7`.

- Three other runs at 800 failed because the backlog had not drained after 60 s, while the host took 6 to 16 cores:
  `late-receivers` (1,982 frames still awaited recovery), `power-loss`, and a frozen coordinator on `field`. Two
  earlier runs of `power-loss` left 0.8% and 0.02% of the acknowledged measurements out as `late`.
- The suite has not completed at 800 on `field`. `none` passed there with 196 ms, and a killed coordinator gave 546.
  A later run of six schedules was stopped before its verdict; its recovery ran at 0.12 times real time.
- With `surge` on `field`, 320 receivers and eight aggregators, the latest map took 400 ms for a killed coordinator, and
  997 to 1,306 for the other failovers. Without a fault it took 583.
- With 64 receivers on 84826c4 †, `partition` passed at 2.6 times real time and 12 ms added. `clocks-ahead` reached
  2.3 times, and failed with 73 ms added.
- With 40 receivers and 512 channels, a 630 s `long-stall` passed at 5.3 times real time. A 120 s `partition` recovered
  all 12,005 frames at 2.4 times, and added 153 ms.

At 800, the receivers' shared cores limit recovery and drain. With 200 receivers and eight aggregators, the
coordinator does: it uses 0.85 of its core to recover at twice real time.

| [Simulator](../../../docs/simulator.md) | Commit | Seeds | Records saved | Failed |
|---|---|---|---|---|
| `log` | d78d09a | 100,000 | 3,578,900 | 0 |
| `full` | d78d09a | 1,000 | 192,262 | 0 |
| `outage` | d78d09a | 600 | 150,413 | 0 |

All 16 mutants were caught on d78d09a. The [journal](../testing/fault-checks.md) has the two seeds that failed before.
