# Verifying SOMP's path

`reordering-risk.md` and `planner.md` replace the falling margins, the cut for overdue maps and the planner's figures.

**Problem.** The rule of 0.1.0 (`fusion-rule.md`, `stopping-rule.md`, `local-emitters.md`) checked only
SOMP's last state. On a dataset with a 12-channel carrier and three narrow emitters, each near the
threshold at its own few receivers, it matched in about a fifth of the frames. SOMP keeps a local emitter that
later falls under the threshold, and can stop before a carrier whose channels mask one another.
Sending each receiver's QR factor would let the coordinator evaluate any state, but factors cannot be
summed and reveal column inner products, so only summable answers were built.

Unless stated, figures are offline, 400 to 1,600 frames of seed 1, on a shared machine. While tuning, the
reference was SOMP restricted to the occupied channels; `docs/algorithm.md` uses the full one. Several
changes were measured only together.

## The verifier

Match; mean iterations; share of frames that reached the limit of 8 or another limit unverified:

| Moves | `co-sited`, 800 | `overlapping`, 100 | `surge`, 100 | `weak-hopping`, 100 |
|---|---|---|---|---|
| Steps and skips, 3.5σ | 100%; 4.09; 5% | | 82%; 4.07; 42% | 96.4%; 8; 100% |
| And reordering, with carriers in the planner's model | 100%; 2.88; 0% | 99.6%; 4.65; 19% | 78%; 4.11; 46% | 95.0%; 8; 100% |
| And distant margins that fall with the iteration | | 99.75%; 3.77; 4% | 100%; 3.20; 3% | 96.8%; 7.72; 67% |
| And near margins that fall from iteration 4 (kept) | | | | 96.8%; 5.45; 4% |

The last row gains only time: its late "verified" frames are wrong as often as the unverified ones were.
`surge`'s mismatches came from a wrong guess: the crowding test, applied to an unfinished state, ended
resolvable frames early. A frame now ends early only if exact terms show over `3M/4` channels.

Two bounds were wrong at first, and tests found both. Subtracting twice the mean share from the masking
(to discount fading) let a skip jump over a narrow emitter that won mid-carrier; the discount now vanishes as
the local share nears 1. And a floor that scaled the whole term by the masking cleared a channel whose
term was 0.90 from other receivers' noise; that noise is now in the variance.

## Bands near the threshold

With 30 channels at 6 to 8 dB and 100 receivers, every step is a close contest.

| Option (plans from 85% of the answers) | Match | Iterations | Coordinator ms | `co-sited` match |
|---|---|---|---|---|
| Follow the path (kept while maps are on time) | 97.3% | 5.96 | 15 | |
| Trust the predicted order but for six steps; at most 4 iterations | 88.6% | 3.84 | 11 | 96.5% |
| End at iteration 3 with channels confirmed earlier | 8% | 3 | 5.5 | |
| End at iteration 3, which may confirm channels itself (kept for overdue maps) | 33.5% | 3 | 5.5 | |

The second looked free and was not: its trigger, 20 steps near the threshold, also fires on two marginal
carriers. Following the path on a running, loaded cluster gave a median latency of 5.6 s after 10 s. So the cut
depends on the backlog, although that makes a map depend on load. 61% of the cut maps are `saturated`.

## The planner

- Modelling adjacent channels as one carrier, with a first query that also measures the last map's base, took
  the 12-channel dataset from 4.33 iterations and 2,821 B to 2.42 and 2,148 B (together with reordering).
- With two iterations of history, plans for six nested emitters oscillated until the limit. Five cost 80 ms a
  frame on `weak-hopping`. Three are kept.
- Prior odds of 0.01 for recently seen channels, and pessimistic idle rivals, emptied the base: `mixed` took 22
  states and 1,303 B where 6 and 832 B did better.
- One price for states and scans (600 B) made scans too narrow: 28% of `mixed` frames took a third iteration at
  370 B. With five times the price for scans, 12% do at 379 B.
- Moving state selection, floors and the spread from NumPy to Numba, and halving the samples, took a warm
  `mixed` frame from 2.0 to 1.0 ms. With cold caches it is several times that.

## Iterations against bytes

`mixed`, 800 receivers, 800 frames of seed 7. The first row waits for every answer; the others plan from 85%.

| Price of an iteration, B | First scan | Mean iterations | Bytes |
|---|---|---|---|
| 400 (kept for cheap round trips) | N/128 | 2.131 | 372 |
| 4,000 (kept for costly ones) | N/11 | 2.062 | 848 |
| 1,500 | N/45 | 2.098 | 527 |
| 10,000 | N/22 | 2.047 | 741 |
| 30,000 | N/6 | 2.045 | 1,116 |

The aim for costly round trips was two iterations in 99.7% of frames at 800 B, and it was missed. While the
strong new channels are unfitted, a weak new one stands only 3 to 5σ above idle, among the best idle
channels. Each guess at it needs a state of its own, because a map's scores are leave-one-out at its exact support.
`experiments/fusion_variants.py` varies the price and the first scan.

## A fresh seed, and the running cluster

Seed 29 gave the tables of `docs/algorithm.md`. Most rows ran the benchmark's runs in separate processes that
shared one fleet, and `shrinking` was stopped at 1,400 or 1,500 frames for lack of machine time.

`structured` under `shrinking` misses the target of 99.5%. Its mismatches reach iteration 16: each loss of 5% changes
the near-ties that the last plan followed. By then 46% of the roster is left. A coordinator restarts a frame
under 60%, and the benchmark does not model that. It was not changed after seeing the result.

`replay` on one 32-core machine, loopback:

| Dataset | Receivers | Maps | p50; p99 ms | Coordinator MB, first and last | Result |
|---|---|---|---|---|---|
| A 12-channel carrier at the threshold | 800 | 2,100 | 1,952; 3,578 | 235; 253 | 200 of 200 match over the contributors, 96% over the roster |
| The same, a later commit | 800 | 2,100 | 2,237; 4,248 | 230; 248 | 99.95% of all over the contributors, 95.3% over the roster |
| `weak-hopping` | 800 | 4,000 | 51; 484 | 222; 223 | No growing backlog |
| `weak-hopping` | 100 | 4,000 | 126; 582 | 221; 225 | No growing backlog |
| A survey with 120 occupied channels, two runs | 100 | 3,600 | 34; 76 | 212; 216 | All `saturated` |

The carrier's frames take 3.7 iterations, and that cluster stays 2 s behind. It then excludes receivers as `late`, up
to 300 at once, from 13 to 22% of the maps, which costs the match over the roster.

## Planning for receivers that never arrive

On separate machines (commit 086c64b, 800 receivers, `co-sited`, seed 9105), 44 of 3,000 frames reached iteration 16, and
195 of 200 sampled maps matched over their contributors, under the target of 99.5%. The sample held exactly five of the 44.
All 44 lie in 1.1 s of one overload (frames 179948637226 to 179948637334), with about 538 or 669 contributors.

The planner used the threshold for all awaited receivers, and the verifier the one for the contributors, which is higher as
a mean term. With a carrier between the two, no query measured the state where SOMP stops. The benchmark's schedules
never showed it, because they tell the planner the next count to within 1%.

The 44 frames offline, without recent results, and with a random subset of the receivers in time from iteration 3
while all 800 are awaited. Late answers join two iterations later. Cells are matches; unverified frames:

| In time | Plan for the awaited (before) | For the last count | For the larger of the last two | For the largest of the later half (kept) |
|---|---|---|---|---|
| All (`complete`), or `early` with costly round trips | 44; 0 | | | |
| 538 | 22; 25 | 44; 0 | 44; 0 | 44; 0, in at most 7 iterations |
| 669 | 26; 27 | 44; 0 | 44; 0 | 44; 0, in at most 8 |
| 538 and 800 alternately | 44; 0 | 32; 14 | 44; 0 | 44; 0 |
| The cycle 538, 538, 800 | 44; 0 | | 33; 14 | 43; 2 |
| 538, 669 or 800 at random (draws differ) | 44; 0 | 44; 1 | 44; 1 | 44; 0 |
| 538, on 150 frames of seed 41 | 120; 54 | | 150; 0 | 150; 0, in at most 9 |

The kept rule changes none of a frame's first four queries. The cycle is a little worse than before: at most every third plan
has the right count, and its test case is an expected failure. A query that covers both counts was not built. The run on
separate machines was not repeated.
