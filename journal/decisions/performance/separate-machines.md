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

800 receivers on 8 machines and 8 aggregators on 4. Four more machines each ran
`chaos --fault none --radios` for 200 radios.

### The slow cuts again, at ab0bde3

Healthy latency was 83 ms at the median and 128 ms at p99. Coordinators were cut for 3 s and receiver
machines for 5 s. Each figure is the latest map of one cut and its healing, in ms; every cut is listed.

| Cut | Both ways | Outbound | Inbound |
|---|---|---|---|
| The active coordinator (limit 500) | 432, 315, 315, 414 | 351, 459, 334, 315 | 418, 456, 407 |
| A receiver machine | 425, 333, 289 | 325, 275, 284 | 373, 247, 366 |

All eleven coordinator cuts met the limit, the worst by 41 ms. The receiver rows include the machines'
noise: just before the first cut, a map took 486 ms with no fault. No promise broke, no cut made a map
`insufficient`, and 600 of 600 sampled maps equalled the reference.

### Earlier: every fault, at da2d4a3

Healthy latency was about 100 ms. Cuts lasted 5 or 6 s.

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
attributed to lagging receivers that held the tick window, which 1fcf3d4 changed. They did not recur
at ab0bde3.

## Thirty minutes of combined faults

The same layout, in two runs, neither repeated. A seeded draw injected a fault about every 13 s. A machine
restarted up to 30 s after its power loss, so that faults overlap. Throughout, each machine also
killed and paused its own nodes. Each of the four recorders had four subscribers, and reread the log
through both gateways.

| | At 40e3ed9 | Earlier, at eb1a7b9 |
|---|---|---|
| Seconds of drawn faults; frames recorded | 1,814; 199,020 | 1,850; about 185,200 |
| Power loss on all 22 machines | 12, six with 3.9 s or more unsaved | 9 |
| Power loss on one machine | 39 | Not counted |
| Emptied holder disks | 9 | 7 |
| Cuts of mixed roles | 20 two-way and 28 one-way; 11 cut off three holders | Not counted |
| 3% packet loss; 1 h clock steps | 12; 15 | Not counted |
| A machine frozen; a disk capped at 100 operations/s | 6; 3 | None |
| A machine destroyed and replaced | A holder's, and one with 100 receivers | None |
| Pauses of the draw | 35 s and 47 s, during the replacements | 75 s |
| Receivers killed; paused | 10,267; 20,508 | 8,324; 16,252 |
| Other nodes killed; paused | 228; 506 | 182; 391 |
| Elections | 76 | 57 |
| Measurements sent | 159 million | 148 million |
| Latency: p50, p99, maximum | 197 ms, 14.2 s, 19.1 s | 134 ms, 7.0 s, 12.1 s |
| Maps with all 800 receivers; `insufficient` | 1.2%; 4,550 | 3.5%; 59, while the recorders started |
| Largest error of a sum, in terms (limit 1) | 0.37 | 0.35 |
| A holder's backup, bytes per frame | 72 | 71 |

**All four recorders passed in both runs**, and no node exited by itself. At 40e3ed9:

| Promise | Result |
|---|---|
| A saved map never changes or disappears | Every field of every map was equal in all 24 readers and, afterwards, in a backup of each holder |
| No map is seen before it is saved | None of the 6,159 frames that ended while three holders were cut off arrived before the cut healed. No map that a client saw was lost |
| Every client gets every map once, in order, and none early | No violation |
| `contributors` and `excluded` partition the roster | No violation |
| `insufficient` exactly under 60% | No violation, but see below |
| Every contributor sent a valid measurement; only correctly stamped ones are acknowledged | No violation |
| An acknowledged measurement is used, or excluded with a true reason | No violation. Clients cannot test `late` and `offline` |
| A receiver counts at most once | No violation. Each recorder recomputed a different quarter of the maps |
| Maps equal centralized SOMP over their contributors | 340 of 340 for each recorder |
| Measurements and matrices stay on their receiver | Not visible to clients |

**One cut lost 848 maps, and no check fails on that.** For 8 s it put the active coordinator and three
holders on one side, and every aggregator and receiver on the other. The coordinator kept its term,
since no other could reach a majority of the holders. After `insufficient_timeout_ms` it saved every
frame of the cut as `insufficient`, with all 800 receivers `offline`. They had promptly acknowledged
573,749 of those frames' measurements, so waiting would have given the maps. The other 3,702
`insufficient` frames came from four cuts of receiver and aggregator machines that left under 60%.
Of those, about 540 had ended before their cut and were still in a backlog.

After six of the total power losses, the backlog drained at 1.7 to 2.1 times real time, while the
other faults went on. That sets the p99. The 19.1 s came from a power loss with 10 s
of frames unsaved.

### Eighteen minutes after the fix, at 1d8bf0b

A coordinator that reaches no aggregator now closes no frame. One more run, not repeated, used the
same roles on 22 machines and a fresh seed: 1,086 s of faults, with a pause of 158 s to replace a holder's
machine and a receivers' machine. It had 8 power losses on all machines and 26 on one, 6 emptied holder
disks, 17 two-way and 17 one-way cuts, 7 periods of packet loss, 8 clock steps, 4 frozen machines,
2 capped disks, over 6,300 killed processes and 57 elections.

**The fix held in this run.** The first two cuts put all coordinators and most holders on one side, and every
aggregator and receiver on the other:

| Cut | `insufficient` | Fewest contributors | Latest map |
|---|---|---|---|
| 8 s, three holders | 0 of 799 frames | 779 | 9.5 s |
| 10 s, four holders | 0 of 999 frames | 779 | 15.5 s |

**Three recorders passed, and one failed one check**, on one of 110 million measurements. Frame
179941825679 lists receiver 381 as `no_measurement`. Its radio had sent the measurement on time, and
the acknowledgement took 1,268 ms; the checker accepts that reason only beyond 1,300 ms. The receiver
was killed within 10 ms of the frame's end, and a cut and an election delayed the map by 1.3 s. The
likely cause, inferred from the logs and the source, is that the restarted receiver answered before its
radio had reconnected and resent. The reason would then be true as documented, and the checker's
assumption wrong: a restart can finish within its limit. This was not reproduced, and the check is
unchanged. The map was `ok`, with 491 contributors.

No other check failed. All 137,002 common frames were equal in the four recorders and in a backup of
each holder, all 960 sampled maps equalled SOMP, and the largest error of a sum was 0.37 terms. One cut
of 400 receivers, for 7 s, made 726 frames `insufficient`. Latency was 156 ms at the median, 20.6 s at
p99 and 25.9 s at most, when a total power loss followed an 8 s one-way cut of half the receivers.

### Thirty-one minutes at de1618a, and nine after its fix

The same roles on 22 machines, each run with a fresh seed and not repeated. The draw now also cuts 200
radios off from their receivers, freezes a quarter of the receivers for 5 s, and cuts all coordinators
and most holders off from every aggregator for 8 to 10 s.

| | At de1618a | At 334483f |
|---|---|---|
| Seconds of drawn faults; frames common to the recorders | 1,868; 215,991 | 520; 56,051 |
| Pauses of the draw | 34 s and 36 s, to replace a holder's machine and a receivers' machine | None |
| Power loss on all machines; on one | 12; 36 | 4; 8 |
| Emptied holder disks | 8 | 2 |
| Cuts of nodes, two-way; one-way | 26; 28 | 17; 4 |
| Of those, coordinators and most holders from every aggregator | 4 | 8 |
| Cuts of 200 radios | 8 | 1 |
| Packet loss; clock steps; frozen machines; capped disks | 12; 12; 12; 4 | 2; 2; 3; 1 |
| Processes killed; paused | Over 10,200; over 20,400 | 2,821; 5,642 |
| Elections | 91 | 32 |
| Measurements sent | 173 million | 45 million |
| Violations in the four recorders | 0 | 0 |
| Sampled maps equal to SOMP, for each recorder | 380 of 380 | 300 of 300 |
| Largest error of a sum, in terms (limit 1) | 0.39 | 0.30 |
| Frames that ended while three or more holders were cut off; seen before the cut healed | 9,643; 0 | 8,159; 0 |
| `insufficient`, with over 40% of the receivers out of reach for 5 s or more | 4,207, in six cuts | 1,839, in two cuts |
| `insufficient` otherwise | **6** | 0 |
| Latency: p50, p99, maximum | 152 ms, 22.3 s, 34.6 s | 0.6 s, 15.0 s, 18.3 s |

In both, every map was equal in all 24 readers and in a backup of each holder, and no node exited by
itself. The first recording includes 220 s without faults; in its last 170 s, every map had all 800
receivers, at 66 ms (p50) and 100 ms (p99).

**The failed exclusion check did not recur.** Driving a receiver's state machine confirmed the inferred
cause: 1.27 s after its start, with no radio connected yet, it reported `no_measurement`. Since 8e572e7
it reports `late` for 2 s. The checker is unchanged.

**The fix of 1d8bf0b was incomplete: one cut lost six maps, and again no check fails on that.** Frames
179942505935 and 179942505937 to 179942505941 had 316 answers when the coordinators lost every
aggregator. They waited through the 8 s, and were saved as `insufficient` as the cut healed, although
478 of their 484 `offline` receivers had promptly acknowledged the measurement. The earlier fix reset
only the outage timer. A frame also closed on its own age if another frame had reached a quorum since
its query was sent, and that held from just before the cut. So it closed when the first aggregators
returned with under 60% of the receivers. It needs overlapping ticks at the instant of the cut, which
is why five other such cuts had lost nothing. A scripted fleet reproduced it in 20 of 20 phases.

| Option | Frames lost by the scripted fleet |
|---|---|
| Also restart the frames' age while no aggregator is in reach | 0 in 20 phases; covers only the loss of every aggregator |
| Let a frame's age decide only while 60% of the receivers are in reach (334483f) | 0 in 5 phases |

The eight cuts at 334483f lost no map. Since only one in six had before, the scripted test is the
stronger evidence. On one machine, `chaos --fault random --duration 1500` at 334483f also passed: 153
rounds over 150,969 frames of 800 receivers, none `insufficient`, and 6,500 of 6,500 sampled maps equal
to SOMP. That run has no real power loss.

The 34.6 s began with one holder emptied, a second without power and two more killed, which is past the
limit of two; a total power loss followed 23 s later. Maps that close while a fleet reconnects can
omit many acknowledged measurements, as `late` or `offline`: one had 488 contributors, and after one
total power loss the unsaved frames had a median of 695. With a quarter of the receivers frozen, the
latest map of each of four freezes at de1618a took 667, 411, 308 and 759 ms, the other faults included.

## Latency

One subscriber on its own machine, 60 s, every frame counted; radios ran beside their receivers.
These are the first measurements; [the second round](#the-second-round) follows them. No run had a
growing backlog.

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

Figures are p50/p99 in ms. C is now in the product. At 2e5f8bd, `git apply experiments/separate_machines.patch`
applies A, a window one tick larger in place of B, and R from the second round.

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
with 100 receivers: three saturated their cores and stayed behind. None of these changes was
adopted then. A, B and C together gave the only three-iteration run under 200 ms. At 4,000, 200 receivers per aggregator gave a lower median than 100, because the
coordinator's load follows the number of aggregators. A second aggregator level was not built.

### The second round

A trace in the coordinator reported each aggregator's round trip, and every machine its own steal.
"Steal" below is the worst receiver machine's mean. R makes the express path wait 25 ms for the radio,
not 4. W allows one more tick in flight.

**The first guess was wrong again.** Premature flushes are not the cost: a healthy tick already came
back as one sum per aggregator. The cost was 400,000 packets a second through the tunnels, on machines
that were half busy before their hosts took anything. So each receiver machine now runs its own
aggregator, which `init` produces by assigning receivers to hosts in turn, and is about 30% busy.

| 4,000 receivers | Commit | Seconds | Steal | p50 | p99 | Max | Complete |
|---|---|---|---|---|---|---|---|
| 48 machines, with A and R | 2f9e9a8, reading TLS backlogs whole | 25 | 8% | 59 | 101 | 121 | 100% |
| 32 machines, with R | The same | 20 | 14% | 98 | 200 | 326 | 97.3% |
| 48 machines, with R | The same | 20 | 13% | 77 | 140 | 179 | 100% |
| The same, a machine destroyed | The same | 20 | 19% | 79 | 171 | 238 | 86%, counting that machine's as `late` |
| 48 machines | 7b3bef0 | 60 | 54% | 69 | 168 | 237 | 0% |
| | | 60 | 54% | 70 | 287 | 868 | 0% |
| That machine replaced | | 60 | 21% | 84 | 171 | 246 | 98.5% |
| The worst machine destroyed after 14 s | | 60 | 18% | 71 | 170 | 252 | 98.9% of the others |
| The next minute | | 60 | 48% | 110 | 241 | 331 | 12% of the others |

The 868 ms is in the first second after the subscriber had stopped to print. The maps sampled at
7b3bef0 were not copied off the machines, so their match with SOMP is unknown.

A machine that loses half its time has about 3.4 of its 8 cores left, and its aggregator and radios fall
seconds behind. With 1,000 receivers, a straggler timeout of 250 ms did not bring such a machine back
(0.3% complete), and W made it worse (14 s behind, against 8 s). No setting gives both 200 ms and
complete maps there; the machine has to be replaced.

Those runs showed two faults. With TLS, one step read one record per link, so a node that had fallen
behind answered every stale request instead of skipping it. And a receiver that had stalled once for
over 80 ms served the 300 ms of probation meant for reconnections, which makes about 30 further maps
incomplete. Both are fixed and have tests; the machines' noise hides what either gains by itself.

| 800 receivers with the round trip, 38da9fd, consecutive runs | Seconds | Steal; the coordinator's | p50 | p99 | Ticks/s |
|---|---|---|---|---|---|
| Without C | 20 | 4%; 2% | 124 | 181 | 66 |
| C (kept) | 20 | 6%; 1% | 111 | 171 | 65 |
| C and W | 20 | 7%; 14% | 126 | 203 | 77 |
| C, W, A and R | 20 | 15%; 13% | 133 | 219 | 72 |
| C and R | 15 | 17%; 4% | 143 | 225 | 56 |
| C and W | 15 | 13%; 2% | 144 | 374 | 78 |

Every map was complete, except 3% in the last run. C gains the one tick that it should. The rest is
within the noise of the steal, so W, A and R stay out. Without added delay, R gave 59/89 against 58/95.
Five earlier runs shared a machine with 38 to 51% steal: p99 217 to 355 ms, and no complete map.

Not built: skipping the polls of an aggregator that has just sent sums, which are about a third of
the coordinator's messages at 4,000; and one byte per vote, which would halve its 85 MB/s but changes the
wire format.

### The third round, at 8e572e7

One cluster of each kind, neither repeated. At 4,000 the straggler timeout was 150 ms, in the hope of
keeping a stalling machine in the maps.

| Setting | Seconds | Steal | p50 | p99 | Max | Complete | Exact match |
|---|---|---|---|---|---|---|---|
| 4,000, a probe for slow machines | 8 | 37% | 134 | 284 | 313 | 1% | |
| That machine replaced by the one spare | 60 | 20% | 89 | 240 | 369 | 96.2% | 100 of 100 |
| The new worst machine destroyed after 3 s | 30 | 8% of the others | 79 | 146 | 242 | 100% of the others | 100 of 100 |
| 800 with the round trip; aggregators on 2 cores | 60 | 26%, at an aggregator | 169 | 379 | 446 | 77% | 100 of 100 |

**Both 60 s runs miss.** In each, one aggregator's mean round trip stood out: 40 ms against 13 to 22 at
4,000, and 120 ms against 40 to 47 with the delay. Each was on the machine with the most steal. At
4,000, all incomplete maps were within four seconds. With the delay, the other seven aggregators took
as long as in the first round, which suggests no regression, but no run with eight quiet ones shows it.
The probe had named both slow machines, so two spares would have been the better plan.

### The round trip on one machine

`experiments/wide_area.py` (only at v0.1.0) adds the same delay inside each aggregator, so that versions can alternate on
one idle machine. It compared the version that gave 171 ms above with 9e91d26. Figures are p50/p99 in ms;
every map was complete, and every sampled map equalled SOMP.

| | 38da9fd | 9e91d26 |
|---|---|---|
| 60 s | 103/164, 86/140, 94/147 | 97/157, 99/149, 95/149 |
| With TLS, 20 s | 169/280, 155/269, 164/272 | 172/294, 176/283, 168/274 |

The code is within about 5% of that version, so a regression does not explain the 379 ms. With TLS this
setting is slower than separate machines were: 800 receivers and the delaying aggregators share 32 cores.

## With deadlines, on field links

[Another entry](separate-machines-0.2.0.md) has the figures. What it leaves out:

- **Wrong guess: a core for each aggregator is enough.** Five on an 8-core machine left 38% of it idle,
  but its tunnel's one thread ran at 78 to 92%, and TCP's round trips were about twice the configured
  ones. One aggregator to a machine took the median from 192 to 150 ms. The newer code does not explain it:
  one run of 6b8f501 on the first layout gave 200/344 ms (p50/p99).
- **A first run of 10,000, at 542b1a1, had a stale host list**, so 1,992 receivers had no radio and
  four aggregator machines were overloaded. It ran 13 to 18 s behind, with 77% participation.
- **Overload deposes the coordinator at 10,000.** Ten epochs began in 90 s with no fault, and each
  successor started behind. A coordinator receives about 22 kB per aggregator and frame at 4,000.
- A receiver machine that runs out of cores stays excluded for minutes: one contributed to 27 and 33% of
  two runs, the second with only 2% steal. So the 10% steal filter does not remove every slow machine.
- A first series of 800 on 8-core receiver machines, at 68f7de4, was stopped unread to take newer code.
- **The checker had a gap.** With `--radios` under 60% of the roster, no frame ever counted as due a
  recovered map. The rehearsal's four recorders reported no violation with 1,385 due frames unrecovered. The
  30-minute run therefore summed their acknowledgements for each frame. For an external cluster, `chaos` also reads no
  holder alone and cannot know when a majority was down; backups and the faults' times covered those.
- The run changed to 9b5f987 at its first total power loss. Its faults were scheduled by hand, further apart than the
  rehearsal's, whose backlog had not drained. Receivers refused 0.2% of the measurements; the record has no reasons.
- 1,972 acknowledged measurements were excluded as `no_measurement`, all within 2 s of the end of a cut between
  400 radios and their receivers. The documented limit allows that for a late or unconnected radio.
