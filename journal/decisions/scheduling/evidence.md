# Waits end on evidence about the receivers

**Problem.** Under overload, the cluster [dropped healthy receivers](../../bugs/scheduling/overload-dropped-healthy-receivers.md) and [closed acknowledged frames](../../bugs/scheduling/overload-closed-acknowledged-frames.md).
Every wait ran on a clock, so time at a server counted against the receivers. The overload tests counted maps, but not their contributors.

**Design.** Only an aggregator measures a receiver, so its measurements decide who is slow, relative to the fleet's queueing. A solver's own timers either spend a budget, or count rounds between two confirmations.
A frame that waits orders no work, so the queues drain, and the evidence about a really slow receiver then appears by itself. [Scheduling](../../../docs/scheduling.md) has the rules.

## Steps

300 receivers on four cores with `limit-20`, single runs on a shared host:

| Version | Participation | Match over the roster | p99, s |
|---|---|---|---|
| 1.0.0, by a tester on a busier host | 68 to 85% | 39 to 64% | 44 to 47 |
| Confirmed rounds, the deadline budget, and suspects relative to the queueing | 97.7; 93.3% | 94; 86% | 3.6; 6.6 |
| Also, late frames become old, and a slow aggregator's delay is its own | 99.9; 100% | 100; 100% | 3.2; 6.3 |

The same fleet on one core for 50 s:

| Version | `insufficient` | Participation |
|---|---|---|
| As above | 5,142 | 88% |
| Also the completion limit, and link timeouts that grow once a process waits for a CPU 75% of the time | 0 | 90.5% |
| Instead by its ratio of waiting to running, and one answer to a step's polls | 0 | 100% |

A starved receiver mostly sleeps, because its aggregator is starved too. So its share of waiting time stayed low.

## What failed

| Option | Result |
|---|---|
| Late frames use the extended wait, with its momentary suspects | All 100 receivers of one aggregator were suspect for a poll, and stayed out of those frames |
| A window that grows only by completed frames | Seven fault tests failed. It doubles once per frame's latency, which is too slow behind a 2.5 s quorum or a wait of 4 rounds. The limit now applies only while the fleet queues |
| The window's signal from the requests' ages | A throttled fleet recovered at 0.4 instead of 2 times real time |
| The outage timeout grows with the queueing | A step of 0.3 s in every path lengthened it to 5 s |
| A fixed allowance for pacing in the queueing | Pacing's waits reach five ticks, so a paused receiver was suspected after 0.9 s. Aggregators now report the wait |
| Any responsive receiver without an outcome keeps a frame open | Receivers hold the tasks just after a stopped radio's last frame, so a tester (a model) saw the first frame close after 1.5 to 2 s. Their health says so only after 1 s; their outcomes for the next frames do at once |
| A quorum is slow from B, and a frame is old from 4 B, whatever the path | On links of 0.22 s, that tester saw one pausing receiver double the 90th percentile. Both limits now add the path |
| The completion limit follows the present queueing | With starved uplinks, one idle second opened 350 frames behind their key frames. It follows the recent peak |

## Cost

48 receivers on `field` links and four cores of a busy host, 15 s, alternating; 1.0.0 and then this version:

| Traffic, seed | p50, ms | p99, ms | Participation, % | Match, % |
|---|---|---|---|---|
| `mixed`, 1 | 258; 216 | 496; 509 | 99.5; 99.4 | 97.3; 98.3 |
| `mixed`, 2 | 194; 201 | 383; 387 | 99.2; 99.4 | 98.7; 99.7 |
| `mixed`, 3 | 293; 286 | 670; 545 | 99.4; 99.6 | 99.0; 98.7 |
| `co-sited`, 1 | 694; 579 | 1,975; 1,260 | 99.3; 99.8 | 95.3; 99.3 |
| `co-sited`, 2 | 2,423; 1,533 | 4,057; 5,369 | 99.6; 99.9 | 96.7; 100 |
| `co-sited`, 3 | 2,183; 3,232 | 4,436; 6,646 | 99.2; 100 | 95.7; 99.7 |

Two of the three `co-sited` runs have a higher p99, and tests shared the cores with the last pair. Other changes since 1.0.0 are in these figures too. [800 receivers](../performance/cost-of-1.1.0.md) were measured separately.

## Limits

- At the edge of an overload on lossy links, maps that are still on time can omit more than 1.5%: a link with a retransmission and a queue is suspect beside prompt peers. With half of the receivers' CPU time, 5 of 21 simulated seeds of 16 receivers failed the check; the two that I read had 95.1 and 97.2%, with matches of 97.4 and 98.6%.
  Verifying a blocked frame again with its suspects helped late maps only. Awaiting suspects would let a slow minority delay every map. `tests/simulator/test_edge_of_overload.py` is an expected failure.
- The mismatch estimate assumes that a missing receiver is an average one. It was not recalibrated for local emitters; the deadline budget now bounds what it can miss.
