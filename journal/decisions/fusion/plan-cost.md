# A plan's CPU time, and why hard frames' queries still fail

**Problem.** A hard frame (`co-sited` or `mast-surge`, 800 receivers) has three to five plans on its critical path. Each took 5 to 9 ms with warm caches, and two to three
times that on a loaded machine. A third of such frames' third queries fail, and frames with five or more iterations set the p99.

Figures are in process, on a shared Xeon with AVX-512. The scratch harnesses and the variants that lost were not kept.

## CPU time

The arguments of `build_model`, `forecast_paths` and `assemble_query` were captured for 137 plans of hard frames. In `perf`, 40% of the time was `compute_skip_ceiling`,
and 37% the regression's features and predictions. Cells are milliseconds per plan; three alternating runs agreed within 3% in total.

| Change, cumulative | Model | Forecast | With the query |
|---|---|---|---|
| Before | 0.54 | 4.56 | 5.19 |
| Corrections in float32 vectors of 16 observations; a state lists its non-zero features; the helpers are inlined | 0.32 | 3.67 | 4.06 |
| A skip is tested only if each channel that it adds has the margin at the target; a path does not copy its states; the trunk predicts members only from its base on (0.06 ms of this) | 0.32 | 1.41 | 1.81 |
| Skips after the first see only the contenders' columns | 0.32 | 1.33 | 1.72 |

All 137 queries are unchanged. Float32 moves a predicted term by at most 5e-5 of its value, and a deviation by 0.2%. A floor on the posterior variance keeps
rounding from making the covariance indefinite. Fourth and later plans have twice the observations, and went from 8.8 to 3.1 ms.

What remains of a later plan is spread evenly: the fit (27%), skip ceilings (23%), predictions (21%) and following the paths (12%). Not kept:

- 64 observations per channel instead of 96 make later queries fail in 52% instead of 48%.
- Compact loops gained 10% in the fit, and nothing in predictions.
- Ending the samples once two thirds of the states are used saves 0.4 to 0.7 ms of a third plan. Applied to second plans too, it cost 7% more bytes.

## The observations per channel

192 instead of 96 did not change the later plans' mean failure rate, for 0.2 ms more. That mean hid the worst frames. If a query has 60 or more states and the next is planned from 88% of its answers,
96 observations drop the earlier, complete iteration, and some frames did not converge. On 148 of the hardest frames, 256 (kept) took the most iterations from 21 to 12.
All other figures here are with 96.

## Success for the same bytes

**Method.** SOMP's true path and terms were computed once per frame, from the Gram matrices of 99% of the receivers. A query then fails if the verifier's steps and skips cannot
follow that path through its states. That ignores the votes, and takes 3 ms per plan. It gives 33% for third queries, where real answers give about 30%.
The sets are 663 third plans and 826 later ones, from the same hard frames. Other random numbers move a rate by up to 1 point.

Cells are failures, and the bytes of the states' terms.

| Variant | Third, from 88% of the answers | Third, from 99% | Later, from 88% |
|---|---|---|---|
| Unchanged | 35.7%; 1,984 | 33.0%; 1,720 | 47.9%; 1,977 |
| Symmetric effects (below) | 33.3%; 1,889 | 31.5%; 1,471 | |
| The same, within carriers only | 34.4%; 1,940 | 30.6%; 1,553 | |
| No sample is forced along the trunk unless some path had a first skip | 35.0%; 2,036 | 31.8%; 1,773 | |
| And a persistence of 0.95, and states ranked by probability per byte | 34.1%; 2,100 | 30.8%; 1,836 | 47.0%; 2,031 |
| The same without that ranking, with Student's noise | 35.0%; 2,032 | 32.1%; 1,839 | |
| A first skip that tolerates 2 deviations, not 1.3 | 35.1%; 2,134 | 32.4%; 1,851 | |
| 2.5 deviations, and 0.9 times the noise instead of 0.75 | | | 45.2%; 2,230 |
| Four times the samples, three times the states | 32.7%; 1,926 | 32.1%; 1,675 | |
| Twice the byte limit | 33.2%; 2,894 | 30.0%; 2,413 | 42.0%; 2,772 |
| Unforced samples, 1,024 states, hardly any byte limit | 24.7%; 8,583 | 20.2%; 6,750 | |

**None was kept.** Failures fall only with the logarithm of the bytes. In a failed frame two carriers typically interleave for 10 to 20 steps, with many gaps of 0.01 to 0.03.
The model's error in the difference of two contenders is 0.03 to 0.05 at the median, so each sample is a new path.

**Symmetric effects.** Fitting j changes n's share about as much as fitting n changes j's. So two consecutive states imply j's term in the state with n fitted instead, which
was added as an observation. Errors fell by only 8%, from 0.025 to 0.023 at the median, and the plan's time doubled. So the unmeasured half of the pairs is not the main error.
Probably the effects are not additive, because a few receivers dominate a carrier's terms. A predictor from the nearest states was not tried again; `regression-model.md` replaced one.

**A wrong guess.** Once two thirds of the states are used, samples stay on the trunk until its last four steps, so its states get probabilities near 90% and all others near 1%.
That looked like the cause, but correcting it gained 1 point: the byte limit binds first.

**More effort from the fourth query on** was replayed with real answers, on 276 frames that had needed four or more iterations, twice each, with every query planned from 88% of the answers.
It had twice the byte limit, samples and states, 2.5 deviations and 0.9 times the noise. The time is a model of distant links that includes the bytes.

| | Over four | Over five | Bytes per frame | Mean time | p99 |
|---|---|---|---|---|---|
| Unchanged | 24.6% | 7.2% | 8,539 | 150 ms | 263 ms |
| More effort | 17.2% | 6.2% | 10,517 | 150 ms | 306 ms |
| And unforced samples, ranked per byte | 17.0% | 5.1% | 10,371 | 149 ms | 267 ms |

The fifth iterations that it saves do not pay for its bytes, and the longest frames remain.

**What stands in the way** is the cost of a state: about 40 B, since it reports every ordered non-member in 24 bits, although few can win there. Cheaper states need another
answer format and a verifier that bounds the omitted terms.
