# The planner's model as a regression

**Problem.** With costly round trips, `co-sited` at 800 receivers took over three iterations in 44% of its frames, and up to 12.
On `mixed`, 0.8% took a third, and the p99 needs under 0.2%. Planning had moved to a pool of solvers, so it could use more CPU.

Figures are in process on a shared machine, with hints 7 frames old and 1% of the receivers missing the last iteration. They come from
a scratch harness around `benchmarks.fusion.Fleet` with one set of matrices and a traffic seed per 50 frames. The constants were tuned on
these frames; `docs/algorithm.md` has a fresh seed. The harness and the prototypes were not kept.

## What failed in hard frames

Nearly every failure was a state of the path that the query lacked. The first guess was that the verifier's skip is too weak. So stronger
bounds were prototyped, with every state of the true path available. Cells are the mean moves after the first skip, for five hard traffics:

| Verifier | `co-sited` a | b | c | d | `mast-surge` |
|---|---|---|---|---|---|
| Unchanged, with SOMP's own order as the query's | 1.5 | 7.5 | 1.1 | 6.2 | 12.1 |
| Any missing channel may prove the step, not only the first | 1.5 | 7.5 | | 6.2 | |
| And no drift margin against the threshold in the last step | 1.3 | 7.5 | | 5.9 | |
| Gains from fitting single channels add up (shares are supermodular), with a margin for their noise | 1.2 | 7.1 | 1.0 | 5.3 | 12.0 |
| With a noisy order: unchanged | 2.2 | 8.5 | 4.0 | 7.1 | 12.2 |
| The same, with a bound from the leave-one-out terms' second moments | 1.9 | 8.1 | 3.8 | 6.7 | 12.1 |

None was worth a new premise, and the verifier is unchanged. But traffics a and c needed one move with the true order, and took four iterations.
The planner had ordered a narrow emitter before the co-sited carrier that masks it. Its prefix term was then under the threshold, which prevents
every skip. The old model averaged the nearest measured states, and did not know what it did not know: with four times the samples and
2.7 times the byte limit it got no better (4.51 and 4.64 iterations on the four hardest traffics).

## The model

Each channel's implied power is a Bayesian linear regression on the fitted channels (`kernels/model.py`). Its deviations are set by coordinate
descent on a Student likelihood of the next iteration's terms, over 217 plans of seven scenarios and fleets. The mean absolute error is then 0.7 to 1.3
predicted deviations. A second query's terms for wide-area channels are about 0.5 deviations too high; that was left.

| `co-sited`, 800 receivers, 400 frames, plans from 70% and 78% | Mean | Over 3 | Over 4 | Max | Bytes |
|---|---|---|---|---|---|
| Nearest states | 3.65 | 44% | 24% | 11 | 5,389 |
| Regression with guessed deviations, ordered by term less 1.5 deviations | 3.11 | 35% | 11% | 8 | 5,272 |
| Fitted deviations, and recent scores as observations | 2.98 | 28% | 8% | 7 | 4,731 |

On 125 frames of the five hardest traffics, with the first plan from 82%:

| Change, cumulative | Over 3 | Over 4 | Bytes |
|---|---|---|---|
| The last row above | 46% | 16% | 6,314 |
| A first skip that tolerates 1.5 deviations, not 3 | 41% | 15% | 5,936 |
| Five times the sampled steps, and no inflated noise | 34% | 12% | 5,998 |
| Third queries from 96% of the answers, not 78% | 26% | 9% | 5,281 |
| Any state of the trunk may end a skip | 22% | 8% | 5,092 |
| Not kept: 2,500 B for the third query's states, 500 B for the second's | 26% | 6% | 5,994 |

Planning costs more: 15 ms instead of 6 per such frame. What remains is real: two marginal carriers interleave for up to 12 steps, with gaps
as small as the effect of 1% other contributors. 24-bit terms are 60% of such a query's bytes. Shorter ones need a margin for rounding in the verifier; that was not built.

## `mixed`

Plans that lacked the true result, of 2,000 at 800 receivers from 45% of the answers:

| Change | Misses | Cost |
|---|---|---|
| Regression | 46 | |
| A first scan of 1/5, not 1/11 | 33 | 360 B |
| The same, and recent scores as observations (**kept, with 1/11**) | 26 | 110 B less |
| The same, with four times the price and candidates from 2.6σ | 15 | 330 B |
| The same, knowing which carriers are steady | 12 | A longer history |

The rest are new channels at under 3σ in the votes. More local steps lose: a weak channel's mean vote was 15.6σ with today's rule, 14.5σ
with steps from a share of 0.24 and 11.2σ from 0.2. Weighting receivers by their inverse residual also lost (13.7σ).

With the kept prices, misses and the computed risk of an idle vote together are about 1.2%, 0.8%, 0.3% and 0.1% from 45%, 55%, 70% and 82% of the answers.
Planning from 45 to 55% and replacing the query at 88% if it had become unlikely gave 0.2 to 0.3%, but replaced 5 to 7% of the queries; it was not kept.
With 400 receivers, 750 B more took third iterations only from 4.5% to 3.2%.

## Small fleets

With 40 receivers, 80% of `mixed` frames take a third iteration at any price. Fleets of up to 128 therefore have lower prices:
4,087 B became 3,209 B, with fourth iterations at 5.8% and 5.2%, and third ones at 81% and 92%. About 800 B of that are sketches, which the verifier needs.
A lower scan price for the second query, tried together with more sampled noise, tripled the fourth iterations.

## Coherent matrices

Every state needs a scan, and each was wide enough for the crowding test: 200 B with 100 receivers. Most states have a high ceiling, so 30 B
would do. A query has one width, so the second now scans the result and the low ceilings, and later ones may be narrow. With 100 receivers and 20 steady channels:

| Matrices | Costly round trips: iterations; bytes | After | Cheap: bytes | After |
|---|---|---|---|---|
| Sparse | 3.25; 11,866 | 3.25; 6,342 | 8,238 | 4,748 |
| Filtered, leakage 0.15 | 3.30; 10,091 | 3.45; 5,141 | | 3,656 |
| Filtered, leakage 0.5 | 4.75; 19,739 | 4.95; 17,217 | 7,795 | 4,590 |
| Two sub-bands | 5.10; 15,489 | 5.05; 9,746 | 11,523 | 7,197 |

"Before" already has the regression, and "after" also has the new prices and 32 scans per query. The first version let the crowding test fall back to a wide scan of another state, and two
tests caught `ok` maps of a crowded band. A final state without a wide scan of its own is now audited.

Fresh worlds then showed a loss: with one entry per column, 6.4 iterations became 12.4, since narrow scans rule out few heavy-tailed votes and mislead
the calibration. Now only the third query may be narrow, never with such matrices, and the model ignores its votes. That moved the table's bytes by under 8%.
Over 19 coherent worlds the mean is 5.9 iterations, where the old planner had 6.5, at about twice the solver's time. The worst still takes 17, and up to 48.
