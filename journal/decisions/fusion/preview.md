# An early third query, and one plan instead of two

**Problem.** On field links a third iteration adds about 50 ms and delays five frames. A large fleet switched to narrow queries for 10 s whenever answers queued, and those have the most third iterations.

Figures are in process: 800 receivers, hints 7 frames old, the second query planned from 80% of the answers and a third from 98%. `mixed` has a new traffic every 100 frames, and the others every 25. The constants were chosen on these
frames; `docs/algorithm.md` has a fresh seed. The scratch harness was not kept. **Nothing here ran on a real cluster of 800.**

## Where the work goes

Per receiver and frame, with 2,000 frames of `mixed` and 200 of the others. "Sums" is the aggregator's addition alone.

| Scenario; plan | Over two; over three iterations | Bytes by query | Receiver µs | Sums µs | Solver ms |
|---|---|---|---|---|---|
| `mixed`; narrow | 3.5%; 0 | 179, 411, 20 | 58 | 2.8 | 1.8 |
| wide | 0.75%; 0 | 385, 767, 6 | 60 | 5.2 | 1.9 |
| `overlapping`; narrow | 9%; 0 | 294, 792, 57 | 70 | 3.1 | 3.3 |
| wide | 5%; 0 | 441, 1,065, 68 | 70 | 4.3 | 4.2 |
| `limit-20`; narrow | 96%; 4% | 121, 671, 835 | 87 | 5.9 | 3.6 |
| wide | 77%; 0.5% | 329, 1,388, 1,122 | 96 | 9.0 | 4.7 |
| `co-sited`; narrow | 54%; 20% | 246, 1,214, 573 | 92 | 3.9 | 5.4 |
| wide | 46%; 9% | 433, 1,542, 941 | 93 | 6.0 | 8.1 |

So a width changes the kernels' time little. What narrow queries save on one machine must be mostly the transport of their bytes.

| Why the second query failed | `mixed`, narrow | `mixed`, wide | `surge` | `limit-20` | `co-sited` |
|---|---|---|---|---|---|
| A channel of the result was not an ordered candidate | 43 | 8 | 90 | 179 | 28 |
| The result was not a state | 2 | 3 | 14 | 15 | 9 |
| Another vote was over the floor | 19 | 4 | 0 | 100 | 10 |
| A state on the path, or its scan, was missing | 5 | 0 | 0 | 8 | 101 |

The last three columns are wide, with 400 frames. On `mixed` a missing channel has about 3σ in the first scan and 15 or more in the second, and the votes over the floor are idle ones at 5.2 to 5.7 standard deviations.

## Options

Half of the links are fibre, so a fifth of the second answers arrive long before the last. They show a missing channel, but not an idle vote. A **preview** of them therefore makes the first kind of failure cheap, and the bytes can go to the second scan.

| `mixed` | Late third iterations | Early ones | Bytes |
|---|---|---|---|
| Wide: first scan 1/11, price factors 0.5 for states and 10 for scans | 0.75% | | 1,158 |
| The same with the preview | 0.35% | 0.4% | 1,161 |
| 1/22, 0.15, 3 (4,000 frames from here on) | 0.6% | 0.7% | 732 |
| **1/16, 0.15, 15 (kept)** | 0.25% | 0.6% | 877 |
| 1/32, 0.1, 15 | 0.5% | 1.5% | 764 |

The last two rows also have the final limits of the preview, 9σ and 5.1σ instead of 8σ and 5.3σ. The kept plan replaces both widths on live frames, so the switch was deleted. Backlogs and short links keep the cheap plan.
It takes 1,298 B on `overlapping`, 1,743 on `surge`, 2,308 on `limit-20` and 2,155 on `co-sited`. On the same frames the wide plan took 1,805, 2,763 and 2,394 for the last three, with 26, 76 and 37% third iterations instead of 30, 81 and 42%.
On `surge` all of them are now early.

`python -m experiments.virtual_latency 800 5 2 surge no-preview`, one run each, before the cutoff was added:

| | p50 / p90 / p99, ms | `Sums` per frame |
|---|---|---|
| `surge` without the preview | 107 / 126 / 160 | 32 |
| With it | 84 / 106 / 165 | 34 |
| `mixed`, which had no third iteration; without and with it | 82 / 83 / 83 | 27 and 34 |

That p99 is two frames behind one with four iterations, in both runs.

With 400 receivers, late third iterations on `mixed` were 5.2% without the preview, 4.2% with one of up to half of the answers, and 2.8% with up to 80%. Price factors of 0.25 and 5 then gave 2.1%, at 1,224 B instead of 1,489, and 4% early ones.
The kept limit is 75%. With 200 receivers the weakest channels are near the threshold, so a third of the frames have a preview, and 23% still have a late third iteration. A first scan of 1/4 left 24%.

**Not kept: a preview in every band.** With third queries from half of the answers, fourth iterations rose from 0 to 4% on `limit-20`, and from 2.8 to 9.3% on `co-sited`. So those two gain nothing but bytes.

**Wrong guess: that the gate would exclude small fleets.** Their threshold is itself about 10σ. With 48 receivers half of the `mixed` frames were refuted early, and 20% took a fourth iteration. Fleets of up to 128 now have no preview.

**Not built.** Priors from a long history of busy channels: by calculation they cover 40% of the new channels on `mixed`. A first query to the fast links only, in two rounds: pacing gives those links a request every 20 ms.
