# Tracing a frame, and what the traces show

**Problem.** With idle cores, 400 receivers on `field` links had a p99 of 232 ms, where replayed link delays allow about 97.
Nothing recorded where the rest went.

## Design

A frame has a list of (stage, start time), so its stages add up by construction. The solver only appends to that list, which can
later travel with a result from another process; its times will then need the same clock relation as `delivery`.

- **Only the coordinator's clock.** Timestamps from receivers would separate the radio from the uplink and the aggregator's queue, but
  cost bytes in every answer and need 800 clock offsets. They were not built, so `measurement` and `quorum` each mix those causes.
- **Delivery** uses a round trip between two monotonic clocks, with its error bound. Wall clocks would have shown skew as delay.
- **Gateways pull,** one query at a time, so nothing queues for a stuck gateway, and a former leader still serves its traces.

| Version | Coordinator | A gateway's main process |
|---|---|---|
| One encoded trace per frame, decoded by each gateway for the histograms (48 receivers) | 0.9 to 1.1% | 5 to 8%; 2.4 to 3% with idle radios |
| Batches of 250 ms with their histograms, decoded only on request, and sent with the status (100 receivers; kept) | 1.1 to 1.2% (about 70 µs a frame) | 1.4 to 2.0% (5 to 7 µs a frame) |

These are timers around the tracing methods in real, overloaded processes, over the process's CPU time, in windows of 5 s. They omit the
call sites, and the gateway's decoding of the message and write of the query. The first row used wall time, and by that measure the
kept version had 1.7 to 3.9%. `py-spy` put 0.9% of the coordinator's samples in `tracing.py`. The gateway had one subscriber.
**Wrong guess:** that the gateway's share would be negligible. It uses only 300 µs a frame, so decoding 20 spans was too much.

## Where the milliseconds go

`mixed` traffic, `field` links, one run each. 100 receivers with 10 ms frames overloaded the six cores that were available, so idle cores came
from **real** processes with 40 ms frames and 10 ms ticks (150 receivers, three cores idle), and from **virtual** time
(`experiments/virtual_latency.py`: the real state machines, with free CPU and no limit on bandwidth). The simulator's loss model, in which
a tenth of the losses stall a link for 200 ms, is an assumption. Other jobs may have shared two of the six cores in the real runs of seed 2 and of the fixed period.

| Mean ms | Virtual 400, no loss: median | Virtual 400: median | Virtual 400: slowest 1% | Real 150: median | Real 150: slowest 1% |
|---|---|---|---|---|---|
| `measurement` | 13 | 13 | 13 | 30 | 29 |
| `verification`, all iterations | 0 | 0 | 0 | 3 | 6 |
| `tick` before the second query | 8 | 8 | 8 | 3 | 2 |
| `quorum` of the second | 25 | 25 | 25 | 33 | 34 |
| `stragglers` of the second | 21 | 44 | 88 | 25 | 30 |
| Later iterations' waits | 0 | 4 | 0 | 0 | 101 |
| `earlier_frame` | 0 | 27 | 7 | 0 | 24 |
| `save`, `delivery`, subscriber | 2 | 2 | 3 | 4 | 5 |
| p50 / p99 | 68 / 99 | 123 / 144 | | 100 / 216 | |

Without loss, two iterations take 68 ms. The replayed floor of 97 ms assumes a deadline of 55 ms on each iteration. We wait instead until
90 or 140 ms after the frame's end, and the virtual p90 and p99 are that second deadline. At 150 receivers, a quarter to two thirds of the frames
need a third iteration, and that is the tail: virtual 150 has a p99 of 328 to 353 ms, of which 167 are spent behind an earlier frame.

## Small changes that did not pay

| Change | Run | Before: p50 / p99, ms | After | Cost |
|---|---|---|---|---|
| Send a planned query at once (`between-ticks`) | Real 150, seeds 1 and 2 | 100 / 216; 105 / 244 | 112 / 249; 115 / 261, with 0.3 cores of steal against none | Aggregators +15% CPU |
| | Virtual 400 | 123 / 144 | 133 / 151 | 68% more requests; participation 99.40 to 99.03% |
| | Virtual 400, no loss | 68 / 99 | 61 / 92 | 70% more requests |
| | Virtual 150, seeds 1 and 2 | 133 / 353; 154 / 328 | 222 / 588; 174 / 402 | |
| Only from the third iteration (`third-between-ticks`) | Virtual 150 | The same | 159 / 423; 143 / 281 | 16 to 38% more requests |
| Send the next tick early instead (`early-tick`) | Virtual 150 | The same | 145 / 425; 135 / 245 | The tick's wait rose to 9.5 ms |
| The cheap deadline at 0.3 B, not 0.45 (`earlier-target`) | Virtual 400 | 123 / 144 | 123 / 241 | Participation 99.29% |
| No link skips ticks (`no-skipping`) | Virtual 400 | 123 / 144 | 123 / 144 | 33% more requests |
| A fixed pacing period of two ticks | Real 120, 10 ms frames, overloaded | 315 / 650 | 343 / 551 | Receivers +17% CPU |

**Wrong guess: that the wait for the tick was free to remove.** It is 3 ms in real processes. Each extra request is two more packets that
can be lost, and the last iteration waits for losses. An early tick locks into the wrong phase: a query that missed one tick triggers the next at once, before the
following frame's plan. So no scheduling rule changed.

Two results were artefacts. A fixed period seemed to gain 110 ms while the link emulator itself added delay under load. A start that took 283 s came from
a wrapper script that imported NumPy before `cli/main.py` had limited the BLAS threads.

Scans of all frames in flight were at most 6% of the coordinator's samples at 120 overloaded receivers, against 46% for planning and verifying.
They delay no frame on idle cores and were left. They were not profiled at 800 receivers.

## What a redesign should remove

1. **Waiting for lost packets in the last iteration:** 55 ms of the virtual median at 400, half of it behind an earlier frame. It takes
   a deadline from the query together with redundancy; an earlier deadline alone gained nothing.
2. **Further iterations:** about 50 ms each, and every later frame waits too. They are half of the slowest real frames' time.
3. **Waiting for stragglers before an iteration that is not the last:** 16 to 30 ms in the second iteration of the slowest real frames.
4. **Queueing between the radio and the coordinator:** real `measurement` exceeds the virtual one by 17 ms, and `quorum` by 8. Under overload they
   reach 65 and 86 ms. Part is serialization: 2 to 3 kB per receiver and frame take 3 to 5 ms at 5 Mbit/s. The trace cannot split the rest.
5. **The tick's phase:** 3 ms per iteration, and only if no packets are added.

Saving and delivering take 4 ms, and are not worth work.
