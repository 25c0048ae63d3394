# Only one iteration waits for the slow links

**Problem.** A rare frame with many iterations sets the p99, since every later frame waits for it ([the tables](../performance/time-of-hard-traffic.md)). Each iteration waited for the cellular links, and from the fifth
on for every retransmission: 200 ms or more each. In virtual time, `co-sited` had a p99 of 133 to 883 ms over six seeds, and `mast-surge` 635 and 822.

## Why frames need more than three iterations

Replayed at 800 receivers with 1% of them missing each deadline. 1,600 `co-sited` frames come from 80 traffics, and 600 `mast-surge` frames from 40. The scratch harness was not kept.

| Why the third query failed | `co-sited` | `mast-surge` |
|---|---|---|
| SOMP left the measured states | 121 | 72 |
| No first skip | 8 | 13 |
| A rival was not ruled out, or the result had no scores | 7 | 4 |
| The covariance method took over | 0 | 4 |

A marginal narrow emitter is selected only if it beats a marginal carrier's best channel at some step, so up to 25 close contests decide the map. At the third query's states, the planner's error is 0.026 in the median and 0.12 at the 90th percentile, like the gaps.
**The limit for such a frame** with k iterations is 13 + 25 (k − 2) + 45 ms on `field` links: 108 ms with four, and 208 with eight. Its queries then take 8 to 18 kB per receiver, or 13 to 29 ms of a 5 Mbit/s link, so a run of such frames also queues.

**Wrong guesses: that better input or more effort would avoid those iterations.** Of 752 frames with three or more, 28% took over three and 5% over four.

| Change | Over three; over four | Bytes |
|---|---|---|
| None | 28%; 5.2% | 4,493 |
| No receiver misses a deadline | 28%; 4.1% | 3,821 |
| The second query from 99% of the answers, with the third's effort | 21%; 5.2% | 4,546 |
| Leave-one-out terms in every state | 24%; 4.9% | 5,287 |
| 4,000 B of states, at four times the price | 26%; 5.3% | 5,670 |
| The same, with four times the samples and more noise | 23%; 3.3% | 6,442 |

Measuring prefixes in the first query changed nothing. [A better model](../fusion/plan-cost.md) gained two points. So the iterations had to become shorter.

## What was built

1. **Pipelining.** The next query is planned once the fast links show that the last will fail. Alone it raised the frames over four iterations from 5 to 9%, and the bytes by 23%, but a middle iteration takes 30 ms instead of 52.
2. **Any iteration may end the frame.** A query is planned for all receivers, so a late answer can complete a replaced one. In the replay that cut the longest frame from 12 iterations to 7.
3. **Urgency.** From the fourth, a query awaits no tick and is never narrow. Under congestion that takes 10% more bytes, and the replayed p99 of hard frames fell from 280 to 217 ms.
4. Contributors are pinned after 12 iterations instead of 4, and the mismatch budget's reserve is kept for frames past 0.7 B. That last change was within the noise.
5. The planner's model keeps 256 observations per channel. With 96, a query of 60 states displaced the complete earlier iteration, and some frames took over 20 iterations.

`python -m experiments.virtual_latency 800 1 6 SCENARIO VARIANT`, p99 in ms, one run each:

| Variant | `co-sited` | `mast-surge` |
|---|---|---|
| 1.1.0 | 409 | 822 |
| All of the above | 208 | 260 |
| `no-pipelining` | 341 | 575 |
| `no-replaced` | 645 | 359 |
| `no-urgency` | 241 | 296 |
| `no-skipping` | 206 | |

On the fresh seeds 21 to 23, `co-sited` had 294, 298 and 391 ms, against 513, 420 and 621 on 1.0.0. Participation was 98.49, 98.52 and 98.39%, against 98.59 to 98.74%: in 6 s, the cutoff's reserve alone can cost 0.2 points.
On a development build, the hardest of six other seeds had 932 ms against 883 on 1.1.0, from frames with over 12 iterations.

## What lost

- **Pacing only by measured queueing** (`experiments/measured_pacing.patch`). Level 0, with the fibre links skipping a tick, gave `mixed` 85 / 110 and 86 / 132 ms (p50 / p99) on a quiet Xeon, against about 96 / 130.
  On 26 of its cores, each trial of level 0 was a spike: 112 / 162 against 109 / 134. On an EPYC, p99 was 348, 176 and 200 ms against 226, 186 and 198 for 1.0.0. Separate machines gained nothing. No measure of the spare CPU time was tried.
- **Pipelining from 129 receivers.** It [doubled the iterations](../../bugs/scheduling/pipelining-in-a-small-fleet.md) of hard frames at 160.
- **Asking for more from the fourth query.** 2,500 B instead of 1,500 took the hardest frames' mean from 198 to 189 ms in the replay, for 13% more bytes on links that are already full.
- **Never narrow.** On one machine, `co-sited` had a median of 560 ms instead of 271.
- **Ticks aligned with the DSL links,** R at the 98th percentile, and a third tick for fibre: within 2 ms, or 6 ms worse.
- **The host's scheduler.** `SCHED_IDLE` receivers or `SCHED_FIFO` servers used the six idle cores, and took the median from 0.4 s to 2.0 and 1.5 s. Those variants ran in sequence, so each inherited a backlog.

## What stands in the way

| Goal for p99 | Result | Obstacle |
|---|---|---|
| `co-sited` in virtual time: 150 or 200 ms | 294 to 391 | Frames with 7 to 12 iterations of 30 to 45 ms |
| `limit-20`: 200 | 285 in virtual time, on a development build | Three iterations take 105 ms. The mismatch budget then awaits retransmission timeouts, since 0.4% of the receivers change about 4% of these maps (extrapolated) |
| Hard traffic on [separate machines](../performance/hard-traffic-on-separate-machines.md): 200, or half | 215 to 653 | An iteration takes 60 to 80 ms there, not 30 |
| `mixed` on one machine: 116 | See [Performance](../../../docs/performance.md) | Two iterations take 96 ms at level 1, and 0.3 to 0.7% of the frames take a third, which delays three more |
| `mixed` with six busy cores: 200 | 344 to 459 on a development build, and 365 to 662 on 1.0.0; no backlog grew | [Wake-ups, system calls and TLS](../performance/cpu-of-hard-traffic.md) per request |
| 4,000 and 10,000 receivers | Not measured | |

The next gain is in bytes: a state costs 3 B for every ordered non-member. 12-bit terms, or only the contenders', would save a third or more, but need a new answer format in a fleet with old receivers.
