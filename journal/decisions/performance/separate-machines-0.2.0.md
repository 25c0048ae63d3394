# Results of version 0.2.0 on separate machines

The manual had these figures until [later runs](fleets-on-selected-machines.md) replaced them. [Separate machines](separate-machines.md) has their analysis.
Every run uses mutual TLS, default settings and the delays and losses of the
[`field` links](../../../docs/benchmarking.md#link-profiles), without their bandwidth cap. Receivers and their radios
run 80 to 84 to a 4-core machine unless a row says otherwise. Five 8-core servers run the other roles, and
the subscriber has its own machine. From 4,000 receivers, the aggregators have further servers of 3 or 8 cores.
[Benchmarking](../../../docs/benchmarking.md#separate-machines) has the commands.

The machines are virtual. Their processors differ by up to a factor of two, their hosts took up to 53%
of a machine's time, and their traffic passes through user-space tunnels that use their own cores.
Clocks were slewed to the subscriber's; no machine's median offset in a run exceeded 0.8 ms.

## Latency and participation

Latency is from frame end to subscriber, in ms. Rows of one setting are consecutive 60 s runs of `mixed`.
**Unloaded** counts only the receivers whose machine lost under 10% of its time. **Match** is against
SOMP over the whole roster, on a sample. No map was `insufficient`.

| Receivers; aggregators | Commit | p50 | p99 | Maximum | Participation | Unloaded | Cellular | Match |
|---|---|---|---|---|---|---|---|---|
| 100; 2, on ten 8-core receiver machines | 9b5f987 | 140 | 236 | 325 | 99.8% | 99.8% | 98.2% | 198 of 200 |
| 800; 8, on ten 8-core receiver machines | 9b5f987 | 135 | 210 | 293 | 95.8% | 99.8% | 89.0% | 200 of 200 |
| | | 146 | 208 | 270 | 93.3% | 99.96% | 33.6% | 200 of 200 |
| | | 131 | 171 | 247 | 93.2% | 99.98% | 32.9% | 200 of 200 |
| `surge`, 30 s | | 191 | 310 | 347 | 90.0% | 99.9% | 63.7% | 200 of 200 |
| `limit-20`, 30 s | | 211 | 360 | 440 | 99.6% | 99.99% | 96.0% | 195 of 200 |
| `co-sited`, 30 s | | 171 | 534 | 734 | 99.4% | 99.98% | 94.2% | 200 of 200 |
| 800; 8 | 086c64b | 139 | 238 | 302 | 91.6% | 93.8% | 94.2% | 200 of 200 |
| | | 112 | 169 | 214 | 98.3% | 99.0% | 93.3% | 200 of 200 |
| | | 124 | 191 | 224 | 99.0% | 99.0% | 93.5% | 200 of 200 |
| `surge`, 30 s | | 184 | 273 | 297 | 89.0% | 89.7% | 32.0% | 200 of 200 |
| `limit-20`, 30 s | | 204 | 319 | 424 | 92.5% | 89.4% | 94.5% | 161 of 200 |
| `co-sited`, 30 s | | 191 | 4,668 | 4,802 | 93.9% | 94.7% | 95.1% | 185 of 200 |
| 4,000; 20, each on its own server | 6b8f501 | 151 | 385 | 620 | 96.8% | 97.7% | 92.9% | 48 of 48 |
| | | 148 | 234 | 353 | 96.9% | 98.1% | 92.0% | 48 of 48 |
| | | 151 | 242 | 287 | 96.7% | 97.0% | 85.7% | |
| 4,000; 20 on four servers | 4393273 | 193 | 318 | 531 | 96.3% | 97.0% | 89.0% | 48 of 48 |
| | | 192 | 299 | 371 | 96.7% | 98.3% | 79.6% | 48 of 48 |
| | | 194 | 318 | 397 | 96.6% | 96.4% | 80.1% | 48 of 48 |
| 10,000; 32, each on its own server | 6b8f501 | 1,945 | 5,479 | 6,021 | 94.8% | 95.4% | 95.4% | |

Over a map's own contributors every sample matched, except 5 of 200 in `co-sited` at 086c64b. In that run,
a burst of hard frames caused a backlog, and 44 maps reached the limit of 16 iterations. No map had a false
channel against the simulation's ground truth.

- **800 receivers miss the target** of 170 ms with 98.5% participation in all six runs. At 9b5f987, the
  one machine with the cellular receivers lost 34 to 53% of its time.
- With 100 receivers, half of the frames take a third iteration.
- **4,000 receivers miss the target** of 200 ms with 98% participation. With five aggregators on a
  server, that server's tunnel is nearly saturated.
- **10,000 receivers are seconds late.** The active coordinator, a single process, is the bottleneck.
  Overloaded, it was also deposed six times in that minute.

## Load

Cores, and MB/s of TCP payload received, in the highest of the `mixed` runs above.

| Receivers | Active coordinator | Busiest aggregator | All aggregators | All receivers, cores | Bytes sent per receiver and frame |
|---|---|---|---|---|---|
| 100 | 0.43; 7 | 0.36; 8 | 0.7; 17 | 2 | 1,680 |
| 800 | 0.61; 21 | 0.55; 10 | 3.9; 76 | 13 | 870 |
| 4,000 | 0.76; 44 | 0.77; 17 | 13.0; 307 | 46 | 760 |
| 10,000 | 1.5; 92, over all three | 0.74; 28 | 21.4; 802 | 109 | 810 |

The target of 0.5 core for the busiest process at 4,000 is missed.

## The promises under faults

One 30-minute run of 800 receivers with `co-sited` traffic: 12 minutes at 68f7de4, then 18 at 9b5f987.
Four more machines each ran 200 radios and four subscribers with the recorder and checker of
[`chaos`](../../../docs/guarantees.md#on-separate-machines). Their records were then joined, since no quarter of the radios
can show that a frame is due a map. Together they cover 180,190 frames and 144 million measurements.

- **Power loss**, which drops unsynced writes: four times on all 15 machines, once on all servers, twice on
  40 or 50% of the receivers, and nine times on one machine. Two holders returned with empty disks.
- **Coordinators:** the active one was killed five times and frozen four times.
- **Network:** 14 cuts, in one or both directions, and 3% loss at one server.
- **Slow machines:** four suspended for 60% of the time, one capped disk, and freezes of a server and of half of the receivers.
- **Churn** for 11 minutes: about 2,900 processes killed and 6,000 paused.

| [Promise](../../../docs/guarantees.md#promises) | Result |
|---|---|
| 1. A saved map never changes, and none is seen before it is saved | Held. Every map was equal in 16 subscribers and 8 re-reads, and each holder's verified hash chain ended in the hash that clients get. None of 2,196 frames arrived during the three faults that left no majority of the holders connected |
| 2. Contributors are listed, and count once | Held. Scores were recomputed for a random 83,106 maps; the largest error was 0.35 terms (limit 1) |
| 3. Frame order, no gaps, `insufficient` exactly under 60% | Held |
| 4. An acknowledged measurement is used, or excluded with a true reason | Held. Live maps used 98.1% of them, and recovered maps 99.0%. Clients cannot check `late` and `offline` |
| 5. Maps equal SOMP | Held over their contributors, in all of 1,024 live and 256 recovered samples |
| 6. Measurements and matrices stay on their receiver | Not checked: clients cannot see it |
| 7. A frame with 60% acknowledged gets exactly one map | Held. All 8,598 `insufficient` frames were recovered |
| 8. A healthy cluster delivers within 200 ms | **Missed.** In 417 s without an injected fault, 46% of the maps reached every subscriber in time. Backlogs formed even then, of up to 7.2 s |

No node exited by itself. The other figures of that run miss their targets:

| Figure | Measured | Target |
|---|---|---|
| Latency over all frames: p50, p99, maximum | 210 ms, 8.9 s, 12.1 s | |
| Latest map when the active coordinator is killed; frozen; cut off with its server, ms | 355, 380, 489, 2,337, 3,259; 527, 897, 998, 1,106; 475, 504 | 500 |
| Latest map when one server loses power, ms | 556, 585; with a gateway, 2,186 and 4,148 for that gateway's subscribers | 500 |
| Drain of a 10 s backlog | 1.6 times real time | 4 |
| Recovery of a 10 s outage | 0.5 times real time. Under further faults, frames awaited recovery for five minutes | 2 |
| Growth of the servers' resident memory in 11 minutes without a restart | 9%, mostly in steps at backlogs and elections. The largest process had 205 MB | 2% |

The three coordinator faults above 1 s began in a backlog. `co-sited` traffic leaves these machines
little spare capacity: the coordinator needs 0.7 core without any fault. In an 85 s rehearsal at 086c64b with four
faults in 35 s, the backlog was still 15 s, and no map had been recovered, when the recording ended.
