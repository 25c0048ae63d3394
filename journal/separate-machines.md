# Separate machines

**Problem.** Everything had run on one machine, where SIGKILL keeps unsynced writes, no packet is
lost, and a round trip is free.

**Machines.** Virtual machines of 2 to 8 AMD EPYC cores on shared hosts, with mutual TLS on every link.
Their traffic passes through user-space tunnels that use their own cores: the round trip is about
3 ms, and a real network would be faster. Processors differ by up to a factor of two, and hosts steal
time unevenly. Every holder, coordinator and gateway had its own machine. The clocks began up to
22 ms apart and drifted, so a UDP probe slewed them to one reference; the remaining offset was 0.1 ms
at the median and 1.6 ms at most. The scenario is `mixed` throughout.

## Following the guide

Nine machines, 40 receivers, an installed wheel. They had no systemd: both units pass
`systemd-analyze verify`, and their `ExecStart` ran as the service's user, but **their sandboxing has
never run**. One subscriber got 31,015 consecutive `ok` maps across a quarantine, a release, a
retirement, a new receiver, a rolling restart by node and by server, and the replacement of a destroyed
server at a new address from a backup. Restoring that backup to every holder kept each map in it.

| What failed | Fix |
|---|---|
| A hand copy of the keys missed the tokens; the gateway started silently and refused everyone | `package`, and a warning |
| `simulate --host 127.0.0.1` selected every site's radios | `simulate --radios` |
| Reissuing a certificate needed Python | `certify` |
| `provision` dropped comments and needed a gateway restart | It edits the file in place, and gateways reread it |
| Real locations meant editing 800 entries | `init --locations` |
| `status` never listed "no problem": a new holder was forecast full in 3 days | A steadier forecast; the guide names the problems to wait for |
| `backup` assumed holder 0; `restore` as root left a file that the service could not write | It finds the local holder; the guide names the user |
| A receiver's two aggregators could share a machine, so losing it took 3.6% offline | The backup is on another host |

## Faults, one at a time

800 receivers on 8 machines and 8 aggregators on 4, at da2d4a3. Four more machines each ran
`chaos --fault none --radios` for 200 radios. Healthy latency was about 100 ms. Cuts lasted 5 or 6 s.

| Fault | Latest map, ms |
|---|---|
| Active coordinator cut: both ways; outbound (twice); inbound | 405; **544**, 466; 472 (limit 500) |
| Two holders cut: both ways, outbound, inbound | Under 300 |
| Three holders cut for 10 s; outbound or inbound for 5 s | 10,597; 5,304, 4,897. The 10 s drained in about 6 s |
| An aggregator machine cut: both ways, outbound, inbound | 376, 330, 324 |
| A receiver machine cut: both ways, outbound, inbound | 388, **852**, **688** |
| A gateway cut | 2,138, until its subscribers failed over |
| Power loss: a holder, the active coordinator, a gateway | Under 250, 405, 1,129 |
| Power loss: an aggregator machine, a receiver machine | 286, 599 |
| Power loss on all 22 machines, three times, twice with 4 s unsaved | 9,659, 6,646, 9,567 |
| Clock +1 h, then −1 h, on each role's machine | Under 250 |
| A receiver machine restarted with its clock 1 h behind | 307 |

No fault made a map `insufficient`, and 800 of 800 sampled maps equalled the reference. After the two
total power losses with unsaved frames, every map had all 800 receivers. After the third, 58
measurements were excluded, none of which had been acknowledged promptly.

**One violation.** Just after a cut healed, three maps called a punctual measurement
`no_measurement`. It had queued behind 600 resent ones. A receiver now reports that its radio is
sending, and such a measurement is `late`. The slow maps around a cut receiver machine were
attributed to lagging receivers that held the tick window, which 1fcf3d4 changed; that row was not
remeasured alone.

## Thirty minutes of combined faults

The same layout at eb1a7b9, for 1,850 s. A seeded draw injected a fault about every 13 s: power loss on
one machine (restarted up to 30 s later, so that faults overlap), power loss on all 22 (nine times), an
emptied holder disk (seven times), two-way and one-way cuts of mixed roles, 3% packet loss, and 1 h clock
steps. These draws paused once, for 75 s. Throughout, each machine also disturbed its own nodes: 8,324
receivers and 182 other nodes were killed, and 16,252 and 391 were paused. There were 57 elections.

Each of the four recorders had four subscribers, reread the log through both gateways, and covered
about 185,200 frames. Together their radios sent 148 million measurements. **All four passed.**

| Promise | Result |
|---|---|
| A saved map never changes or disappears | No difference between any recorder's six readers. Each holder's hash chain verified afterwards |
| Every client gets every map once, in order, and none early | No violation |
| `contributors` and `excluded` partition the roster | No violation |
| `insufficient` exactly under 60% | No violation. Only 59 frames were, while the recorders started |
| Every contributor sent a valid measurement; only correctly stamped ones are acknowledged | No violation |
| An acknowledged measurement is used, or excluded with a true reason | No violation. Clients cannot test `late` and `offline` |
| A receiver counts at most once | The largest error of a sum was 0.35 terms (limit 1). Each recorder recomputed a quarter of the maps |
| Maps equal centralized SOMP over their contributors | 320 of 320 for each recorder |
| No map is seen before it is saved | Only indirectly: none that a client saw was lost in a power loss |
| Measurements and matrices stay on their receiver | Not visible to clients |

Latency was 134 ms at the median, 7.0 s at p99 and 12.1 s at most, since maps wait out a power loss. With
five receivers killed per second, 3.5% of the maps had all 800. No node exited by itself. A holder's
backup took 71 bytes per frame.

## Latency

One subscriber on its own machine, 60 s, every frame counted; radios ran beside their receivers.
**With the round trip, two of the last three runs met 200 ms. At 4,000 it was missed**, and that size was
not remeasured after most frames came to end in two iterations. No run had a growing backlog.

| Setting | Commit | p50 | p99 | Max | Maps with every receiver | Exact match |
|---|---|---|---|---|---|---|
| 800 receivers on 16 machines, 8 aggregators, 20 ms round trip and 5 ms jitter | 7a32771 | 166 | 216 | 313 | 100% | |
| | 77a0410 | 178 | 248 | 309 | 100% | 200 of 200 |
| | 77a0410 | 160 | 201 | 235 | 100% | 200 of 200 |
| The same with 2.2 iterations per map, three consecutive runs | 4b6e3f7 | 117 | 212 | 279 | 100% | 200 of 200 over the three |
| | 4b6e3f7 | 112 | 168 | 208 | 100% | |
| | 4b6e3f7 | 106 | 163 | 194 | 100% | |
| 4,000 on 64 machines, 20 aggregators | 93ca2c9 with A and B below | 177 | 374 | 446 | 15% of a sample | |
| The same without the two slowest machines (62 for receivers) | | 214 | 430 | 503 | 51% | 200 of 200 |
| The same, one receiver machine destroyed after 22 s | | 255 | 486 | 567 | 26% | 200 of 200 |

| Per second (TCP payload with TLS, and data segments) | 800, with the round trip | 4,000 |
|---|---|---|
| Radios to receivers | 23.7 MB, 80,000 | 118 MB, 400,000 |
| Receivers to aggregators | 20.2 MB, 51,000 | 107 MB, 186,000 |
| Aggregators to receivers and coordinators | 35.5 MB, 53,000 | 141 MB, 193,000 |
| Coordinators to aggregators | 0.25 MB, 690 | 0.96 MB, 1,400 |
| Coordinators to holders | 0.17 MB, 1,100 | 1.2 MB, 960 |
| Holders to all peers | 0.31 MB, 1,700 | 2.3 MB, 1,400 |
| Cores: receivers, aggregators, coordinators, holders | 13.9, 2.9, 0.5, 0.5 | 66, 9.0, 0.8, 0.6 |
| Cores: radios, tunnels | 4.9, 7.9 | 30, 24 |

These are the first run of each size. A receiver sends 253 B per frame at 800 and 266 B at 4,000.

**With the round trip**, a tick takes 45 ms: 24.5 ms to the receivers and back (measured), 3.3 ms to the
aggregators, and 17 ms in processes and tunnels. A map took three ticks, so the network alone cost
84 ms. Ending most frames in two iterations cut the median by 50 ms. The p99 is still set by the
frames that take three, so the goal of 120 ms is missed.

**At 4,000**, 90% of a tick's answers arrive within 42 ms, and the last after 100 ms. Among 95
machines, one or two always lost 15–50% of their time to the host. The coordinator waits for their
receivers, gives up, and readmits them, which sets both the tail and the share of complete maps.
Removing the worst two only exposed a third. The destruction itself is not visible above that noise.

### What was tried

`git apply experiments/separate_machines.patch` applies A, B and C. Figures are p50/p99 in ms.

- **A.** An aggregator waits 12 ms instead of 2 ms for a missing answer, unless that receiver is a
  known straggler. Every extra flush costs the coordinator 8 kB per frame.
- **B.** The tick window rounds the network's round trip instead of flooring it.
- **C.** A frame opens one tick early when the request needs that long to arrive.

| Setting | Variant | Result |
|---|---|---|
| 800, 16 aggregators, no added delay, 15–20 s, 0d4a298 | Unchanged | 128/211 |
| | A fixed 15 ms flush delay | 92/123 |
| | A, at 15 ms | 130/183 |
| | Eight ticks in flight; also with the fixed delay | 122/250; 96/142 |
| 800 with the round trip, 60 s, alternating with the two 77a0410 runs above | A and B | 166/257, 157/208, 159/207 |
| The same, not alternating | C | 155/230, 163/241, 165/304 |
| The same, 40 s | A, B and C | 139/184 |
| 4,000 on 40 machines, 20 aggregators, 12–15 s, 7a32771 | Unchanged | 277/1,086 |
| | Three more ticks in flight, 12 ms flush delay | 747/2,012 |
| 4,000 on 64 machines, 40 aggregators, 12–15 s | Unchanged | 245/665 |
| | One more tick in flight, 12 ms flush delay | 267/427, all complete, coordinator at 0.84 core |

The first short runs suggested that the flush delay was the bottleneck. That was with 16 aggregators;
with 8, the 60 s runs differ by less than the machines' noise. A larger window is harmful on machines
with 100 receivers: three saturated their cores and stayed behind. **None of these changes was
adopted.** A, B and C together gave the only three-iteration run under 200 ms, and are worth repeating on
quiet machines. At 4,000, 200 receivers per aggregator gave a lower median than 100, because the
coordinator's load follows the number of aggregators. A second aggregator level was not built.
