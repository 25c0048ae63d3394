# Pacing, and the cost of a wake-up

**Problem.** With deadlines in place, 800 receivers on one 32-core machine had a p99 of 2.2 to 4.6 s
against 0.59 s for v0.1.0 (`deadlines.md`). The machine was out of CPU.

Unless stated, a figure is one 8 or 10 s run of `mixed` on `field` links with TLS. The host changed speed
by a third between runs, which shows in the radios' fixed work: 2.5 cores when **fast**, 3.1 to 3.9 when
**slow**. Only figures from the same state compare.

## What a wake-up costs

A dependent load from a process's own memory took 270 to 340 ns after a 10 ms sleep among 400 processes,
and 170 to 240 in huge pages. A receiver's step is several hundred of them, so the cost follows the number
of objects touched, not the instructions. The arithmetic takes 28 µs a frame warm and about 55 in place.

| Change | Effect |
|---|---|
| One compiled call from request bytes to answer bytes (`receiver/express.py`) | 400 receivers: 316 to 266 µs per wake-up. At 800 it alone did not stop the collapse |
| Pacing by slack, planning on arrival and compiled sum coding, together | p99 3,410 to 206 ms (fast) |
| The planner's priors (`path-rule.md`) | Third iterations 5% to 0.2%; they had been the whole tail |
| A Python loop with the TLS calls inlined, through a private attribute (not kept) | Receivers 13.7 to 12.8 cores |
| A blocking read of the aggregator's link instead of `epoll` (kept) | Receivers 14.9 to 13.6 cores (slow, period 2) |
| Commits each second, in the wake-up of the level request; levels by the receiver's Cholesky fit | Timers and levels 3.3 to 2.0 cores; a level fit 404 to 218 µs warm |
| Narrower first scans (1/22, 1/45), so that two frames' answers fit one segment | No gain; up to 2.5% third iterations |

v0.1.0 made its system calls from compiled code, which TLS cannot do without a pointer into Python's
private `SSL` object. That is why plaintext loopback is now slower than it was. One path serves both.

## Which ticks send

| Rule | p50 / p99, ms | Why it lost |
|---|---|---|
| The coordinator batches by its own queueing | Collapsed | It could not tell its own load from the fleet's, and delayed the slowest links too |
| Each link holds for its slack plus an allowance, with its own phase | 129 / 206 (fast) | An iteration waits for the latest phase. The allowance oscillated |
| The same, with a slowly decaying allowance | 122 / 205 (fast) | `lan` had 66 / 104 for the same reason |
| One period for the fleet, in common ticks (kept) | 131 / 186 after 2 s, on 26 cores (fast); 164 / 256 (slow) | |

The kept rule still probes a period of one tick whenever the queue has been short for a second or two. On
a machine that cannot afford it, each probe is a spike.

## Collapse

Overload did not end when its cause did. A saturated machine starves the radios. A late radio made its
receiver leave the compiled path, classify every held task again, and wake for each measurement, which kept
the machine saturated. The compiled path now keeps such tasks, and a link that skips ticks never wakes for its
radio. On 20 cores of a slow host the minimum work is still too much: p99 2.7 s.

**Wrong guess: that priorities would fix it.** Receivers at niceness 15 or 19 avoided the collapse, but a few
then starved for 100 ms, and the last iteration waits for them (p99 423 to 919 against 392). Servers at −10
made it far worse (2,040 against 321): the load balancer crowded the radios onto the other cores. `compiled-links.md` revises this.

## Deadlines

Giving a backlog frame the deadline for cheap exclusions shortened a failover, but after a power loss it left
out 0.06% of the acknowledged measurements, so it was reverted. The limit of twice the round trip after the
query made marginal frames the tail (200 to 230 ms); it is now 1.5 times, and 0.7 of the budget.

## Skipping ticks ahead of the deadline

**Problem.** Without queueing, only fibre links skipped a tick, so `field` cost 0.75 requests per receiver and frame. The rule compared each link with
the 70th percentile, which is a DSL link, although the last iteration waits for the cellular ones.

`python -m experiments.pacing_rules RULE` runs 100 receivers for 12 s of virtual time, and gives every 20th frame a third iteration. One seed; the
draws of the losses differ between rows, which moves p99 by about 10 ms. CPU time is not simulated.

| Periods of fibre, DSL, cellular (s: in turns) | Requests | Answers | p10 / p50 / p90 / p99, ms | Participation |
|---|---|---|---|---|
| 1, 1, 1 (5 s, without third iterations) | 1.01 | 1.02 | 66 / 90 / 96 / 120 | 99.31% |
| 2s, 1, 1 (before; the same 5 s) | 0.75 | 0.77 | 76 / 92 / 102 / 130 | 99.40% |
| 2s, 1, 1 (before) | 0.75 | 0.77 | 76 / 92 / 130 / 167 | 99.38% |
| 2s, 2s, 1 (kept) | 0.55 | 0.57 | 76 / 92 / 128 / 160 | 99.40% |
| 2s, 2, 1 | 0.55 | 0.57 | 76 / 92 / 126 / 152 | 99.51% |
| 3s, 2s, 1 | 0.47 | 0.49 | 86 / 92 / 140 / 170 | 99.27% |
| 3s, 2, 1 (a fleet period of 2) | 0.47 | 0.49 | 86 / 92 / 137 / 160 | 99.28% |
| 4s, 3, 1 (a fleet period of 3) | 0.36 | 0.38 | 87 / 98 / 136 / 160 | 99.43% |

A DSL link's skipped tick is hidden in the first iteration, because the second query waits for a tick anyway, and in the last one behind the cellular
links. It should cost a tick in each iteration between them, but retransmissions and the deadline of 90 ms hid that here. Measure it again if the
deadlines get shorter. Turns won over common ticks only by argument: they keep the number of woken receivers equal in all ticks.

**Failed:** turns for these links at every fleet period. The deadline includes skipped ticks, so at a period of five every link of a uniformly throttled
fleet seemed early, and with spread phases recovery missed its pace (`test_lasting_defects.py`). Unmeasured links must not count as early either.

## Sustained queueing as the fleet's period (reverted)

**Problem.** The period followed the peak of 40 samples a second for 4 s, from 6 ms on, of which jitter and the aggregator's batching are about 3. Logs
showed periods of 3 to 5 beside samples of 2 to 5 ms. A period of three saves 0.19 requests per frame and costs up to 20 ms per iteration. The work began with
a trace of 400 receivers whose second quorum took 47 ms instead of 25, but a faulty version of the link emulator had inflated that figure.

**Choice.** The period follows the median of the last second, and adds one tick per tick of queueing. It still falls slowly. Routing needs the first
sign of an overload, so it keeps the peak, with its old threshold. The price is that a real overload gets its longer period 0.5 s later.

| `pacing_rules stalls`: all answers stall for 100 ms every 3 s | Requests | p10 / p50 / p90 / p99, ms |
|---|---|---|
| The decaying peak | 0.32 | 92 / 110 / 151 / 200 |
| The median of a second | 0.55 | 76 / 92 / 131 / 204 |

So it trades requests for latency, and leaves the stalled frames themselves as they were. Pausing all receivers for 60 ms moved neither rule, since a
receiver answers its queued requests together, which gives one short sample.

| 64 receivers on six cores; single runs of 8 s | p50 / p99, ms | Receivers' cores |
|---|---|---|
| The decaying peak | 580 / 1,412 | 1.21 |
| The median of a second | 554 / 1,379 | 1.19 |
| A period fixed at one | 373 / 1,031 | 1.38 |

**These real runs do not test the choice.** So small a fleet needs three wide iterations, and its answers queue for 13 to 38 ms even at a period of one, so
both rules reach a period of 4 or 5. The choice rests on virtual time, which has no CPU limit, and needs a comparison at 400 or 800 receivers. The last row suggests a lower
`MAX_PERIOD`, but with 120 receivers a period fixed at two gave 343 / 551 against 315 / 650 for the peak. An exponential mean over 1 s was tried only on
a faulty version of the link emulator, so its result says nothing.

**At 800 receivers the median lost, and was reverted** (`experiments/sustained_pacing.patch`). Alternating runs of 15 s on `field` links:

| Rule | p50 / p99, ms | Steal, cores | Receivers' cores | Requests per frame |
|---|---|---|---|---|
| The decaying peak (kept) | 136 / 397; 175 / 480; 146 / 502 | 1.0; 2.4; 0.9 | 12.3; 12.3; 12.5 | 559 to 657 |
| The median of a second | 117 / 561; 265 / 582; 145 / 638 | 0.1; 4.2; 0.0 | 13.5; 12.6; 14.8 | 670 to 737 |

Latency falls during each run, so the tail is probably the first seconds, in which the median reacts 0.5 s later.
