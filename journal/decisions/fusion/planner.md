# The planner's CPU time, and the third iteration

`regression-model.md` replaces the model and the budgets.

**Problem.** The coordinator is one process, and planning and verifying took 2.3 ms of a `mixed` frame's 10 ms.
On field links a third iteration costs 50 ms and delays the following maps, and 6% of `mixed` frames took one.
Figures are offline, on a shared machine whose speed varied by a factor of 1.7 between runs.

## CPU time

Milliseconds per frame with cold caches, 118 frames, one run each, minutes apart:

| | `mixed`, 800 | `co-sited`, 800 | `weak-hopping`, 100 |
|---|---|---|---|
| NumPy between eleven small kernels | 2.35 | 5.75 | 8.85 |
| Three kernels per plan, a quarter of the samples, the same rule | 1.18 | 2.42 | 3.32 |

A cold NumPy call costs 10 to 20 µs, as much as a whole kernel. A scan is now reduced once to its highest
votes. Kernels use loops instead of NumPy's functions, so compilation fell from 39 to 30 s. What remains for
`mixed` is mostly the interpreter's cache misses. The risk rule (`reordering-risk.md`) then gave part of the gain
back on contested paths. Sampling those is nearly useless: `weak-hopping` took 4.39 iterations with 8 samples
and 4.44 with 32. So samples are limited by their total steps.

## Iterations against bytes

`mixed`, 800 receivers, costly round trips, 1,000 or 2,000 frames of seed 1. Results are 10 frames old.

| Change | Plans from | Third iterations | Bytes |
|---|---|---|---|
| Before | 85% | 6.1% | 866 |
| Enumerate doubtful channels; priors and noise level from recent frames | 85% | 1.2% | 1,015 |
| Skip from the empty state to each sampled result; new channels are rarely weaker than recent ones | 78% | 1.5% | 828 |
| The same, with candidates from 2.6σ instead of 3.1σ | 78% | 1.5% | 914 |
| Temper large odds | 78% | 1.2% | 897 |
| The same, with 6 local steps instead of 3 (not kept) | 78% | 0.9% | 895 |
| The same, with 3 steps and results 5 frames old (a bound) | 78% | 0.7% | 854 |
| **Predictions 5 frames old as hints; results report only their members (kept)** | 78% | 0.45% | 785 |

Doubling the price bought 0.1 to 0.2 points for 110 to 150 B. With the cheap budget and all answers, third
iterations fell from 13% at 372 B to 2.7% at 399 B.

The earlier explanation, that a weak new channel hides among idle ones, was true of one failure in six. Most
had other causes: every channel's presence was sampled with the same sequence, so doubtful channels appeared only
together; a weak steady channel had prior odds of 0.001; and every state reported the unordered candidates,
because idle ones were predicted as if occupied. What remains is that explanation, and idle votes over the floor.

Share of frames with a fourth iteration, costly round trips, 78%:

| Scenario | Fourth iterations | Bytes | Tried without gain |
|---|---|---|---|
| `limit-20` | 1.8% | 1,436 | Twice the samples |
| `surge` | 0.9% | 1,586 | |
| `co-sited` | 13% | 2,340 | A constant price (2,280 B). Half the state bytes gave 18% at 1,822 B |

A marginal carrier has up to ten near-ties in a row, and SOMP may stop at any. Covering them in one query needs
hundreds of states, which receivers cannot afford in every frame.

## The fourth iteration

Each failed third query of `limit-20` was traced. In about 4 of 10, a channel near the threshold had shown only a
weak vote, so it was measured in one state and could not be ruled out in the others. In about as many, SOMP took
a step that no sample had taken. The variants below change only the plans of iterations 3 to 5 with costly round
trips, and replay the same first two iterations (seed 1, 800 receivers, plans from 78%). Cells are frames
with a fourth iteration, and bytes.

| Variant | `limit-20`, 2,100 frames | `surge`, 1,200 | `co-sited`, 1,200 |
|---|---|---|---|
| Before | 40; 1,432 | 2; 1,514 | 121; 2,434 |
| Rivals from a presence of 0.01, not 0.5 | 27; 1,565 | | 120; 2,768 |
| And three times the samples, a price growth of 10, more state bytes | 17; 1,764 | | 110; 2,829 |
| Rivals from 0.01, 1.5 times the sampled noise and the state bytes | 19; 1,648 | | |
| The same, with rivals from 0.1 | 23; 1,506 | 11; 1,624 | 108; 2,571 |
| **And a likely result's ceiling is the threshold (kept, with rivals from 0.03)** | 23; 1,506 | 0; 1,622 | 107; 2,582 |
| And twice the samples, a growth of 6, rivals from 0.03 | 19; 1,693 | | 101; 2,668 |

More noise first made `surge` worse. A state's planned ceiling is the mean over its visits, and the samples that
continued past the true result raised it, so the scan was too narrow or omitted. The correction may also help second
queries and cheap round trips, where it was not measured. `co-sited` barely responds to effort. About half of its
failures are a near-tie within a carrier, and most others a vote floor that came out lower than planned.

On seed 29, the kept variant gave `limit-20` 1.2% fourth iterations, so its p99 is still 4.

The receivers' work was left as it is. A `mixed` frame has two scans and 6 states, and the second scan cannot be
omitted, because strong hopping channels mask the first. The cheap budget's narrower scans take 61 µs a frame
instead of 73, with twice the third iterations even when plans have all answers (seed 11).
