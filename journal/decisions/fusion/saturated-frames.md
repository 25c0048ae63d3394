# Saturated frames

## How far to follow SOMP

**Problem.** Offline, the fusion rule matched the reference on 99.8% of `crowded` frames (150 equal
channels). The first run in a cluster collapsed: 10 s of frames took 87 s, coordinators deposed one
another, and 40% of maps had every receiver. In such a band SOMP's order is decided by noise, so
reproducing it takes about 11 stepwise iterations.

| Option | Iterations | Bytes per receiver and frame | Result at 800 receivers |
|---|---|---|---|
| Follow SOMP for up to 14 iterations | 11 | 24,900 | p99 87 s and growing |
| Follow it only while there is no backlog | | | Not built: latency would oscillate, and a map would depend on load |
| End once saturation is certain (kept) | 2 | 180 | p99 69 ms in the first run |

The kept rule lists the best 48 channels that pass the exact test. For 150 equal channels that is 48
true channels where SOMP lists about 22, and no false one in 40 frames of 30 to 1,000 channels. The
price is that such a list differs from the reference's. A saturated frame that is cheap to match,
such as `jammed` at 800 receivers or 50 channels of unequal power, still matches.

A first version counted every unmeasured channel as evidence of crowding. That would have called 45
weak channels saturated where the reference says `ok`, so the 48 best-voted now count only from
iteration 8.

## Small rosters

**Problem.** An independent check found a jammed band published as `ok` and empty with 32 to 108
receivers. The only test was the variance of the unfitted scores, whose signal grows with the roster.

| Test | `jammed` flagged | `crowded` flagged |
|---|---|---|
| Variance, 11 standard errors (reference, 16 frames) | 0 at 32 to 108 receivers, 7 at 200, 16 at 400 | 0 at 32, 1 at 64, 16 at 108 |
| Variance at 8, or a window sum at 7 (fleet, 40 frames; kept) | 40 at 32, 48, 64, 100 and 200 | 0 at 32 and 48, 9 at 64, 39 at 100, 40 at 200 |

Neither `empty`, `mixed`, `limit-20`, `path-loss` nor `surge` was flagged in 4,960 frames at those
sizes. With 32 receivers, 150 scattered channels move the variance by about 6 standard errors even
with exact scores, so no threshold on it is both safe and sufficient there. The next section continues from there.

## Pooling frames

**Problem.** With 32 receivers, 960 of 960 `crowded` frames were `ok` and empty, and 54 of 960 with
100. `jammed` was not safe either: on another seed, 151 of 1,600 frames at 32 were `ok` even with the
widest proposals, so the 40 frames above were too few.

**One frame cannot decide.** `experiments/crowding_bound.py` simulates the likelihood ratio on exact
scores, knowing the emitter count and powers, against noise in every channel:

| Contributors | 20 | 32 | 48 | 64 |
|---|---|---|---|---|
| Flagged at a false alarm rate of 1e-9 | 1.5% | 38% | 97% | 100% |
| At 1e-6 | 13% | 76% | 99.8% | 100% |

A real null is harder, since it holds channels just under the threshold. Means in standard errors of
an empty band (32 receivers, 480 frames, seed 1):

| Statistic | Input | `crowded` | `limit-20` | `faulty` |
|---|---|---|---|---|
| Mixture likelihood ratio, clipped at 5σ | exact scores | 6.2 | 2.9 | 5.2 |
| The same | votes at N/8 | 4.8 | 2.4 | 2.6 |
| Variance clipped at 4σ | exact scores | 4.4 | 0.9 | 3.7 |
| **The same (kept)** | **votes at N/8** | 3.5 | 0.7 | 0.6 |
| The same | votes at N/4 | 3.9 | 0.8 | 0.6 |
| Positive part clipped at 3σ | votes at N/8 | 2.9 | 0.1 | 0.1 |

The likelihood ratio was expected to win. It rewards the few weak channels of an ordinary band as much
as it gains, so its gap to `limit-20` is smaller than the variance's. Exact scores lose to votes on
`faulty`, whose spur and stuck receivers have large terms that the proposals' weight limit clips.

**Kept: a CUSUM of the existing two statistics**, with at least 4 proposals per channel summed over
the roster (small rosters had used N/76). `saturated` frames of 1,600 at 32 receivers, seed 1:

| Pooled | `crowded` | `jammed` |
|---|---|---|
| Variance | 1,566 | 1,449 |
| Variance and window | 1,566 | 1,595 |

The highest sum in a band that was not crowded was 3.1, against the alarm level of 8. Sign, 0/1 and
filtered matrices and shapes from 8 × 24 to 128 × 4,096 gave no alarm in 14 runs of 480 frames. A
sliding window was not built: it would keep the alarm for half its length after the band clears. The
price is bytes on small rosters: `mixed` went from 227 to 567 B at 32 receivers and from 232 to 286 B
at 100, and `empty` from one iteration to two.

The wide proposals raised mismatches at 32 receivers from 4 to 7 in 2,880 frames. Two were channels
3σ or more under their expected vote yet 10σ above idle, so the floor now drops as far as idle votes
allow (5 mismatches). See `stopping-rule.md` for most of the others.

## Scores of a saturated map

A frame that ended early published the terms of whatever was fitted, which the fault suite could not
recompute (14 of 24 `crowded` frames at 400 receivers). Unless nothing was fitted, one more iteration
now fits the listed channels. It needs no scan, and `crowded` at 600 and 800 receivers did not take it in 24 frames each.

## Emitters of graded power

**Problem.** 120 carriers spread over 29 dB gave `ok` maps of about 36 channels with 100 receivers.
A term's excess is `(M − k)` times the channel's share of the residual, so SOMP stops before 48
channels. The remaining power is in about 20 channels, which the 4σ clip removes from the variance.

| Option | Result |
|---|---|
| Residual level over a learned noise floor | Not built: a cluster may never see an idle band, and gains differ |
| Share of the residual in channels above the level that 8 idle ones exceed | `over-full` 0.63, but an empty band ranges from −0.09 to 0.11 |
| **The same, above the level that 1 exceeds (kept)** | Empty: −0.02 to 0.06. It needs fewer exact terms |

Medians and ranges with exact scores, 64 frames each, seed 1:

| Scenario | 32 receivers | 100 | 200 |
|---|---|---|---|
| `over-full` | 0.58 (0.41–0.72) | 0.55 (0.31–0.77) | 0.54 (0.39–0.71) |
| `mixed` | 0.13 (up to 0.33) | 0.03 (0.10) | 0.00 (0.04) |
| `limit-20` | 0.17 (0.34) | 0.08 (0.15) | 0.04 (0.09) |
| `co-sited` | 0.33 (0.65) | 0.11 (0.26) | 0.05 (0.17) |

The ranges overlap, so one frame needs 0.45, and the running sum pools what exceeds 0.36. With 32
receivers some `co-sited` frames are flagged. There the true unlisted share is 0.48 at the median
and up to 0.83, and the maps list 8 of 30 channels, so that is not a false alarm. 1,000 graded
channels look like noise to 32 receivers (0.04); only the pooled variance can see them.

A fixed level of one idle channel was wrong for small shapes: at 16 × 128 with 9 contributors, five
idle channels reach 0.45, and 4 of 1,300 maps were falsely `saturated`. The level now rises until
the Poisson probability of that is under 1e-8.

A frame that ends early as over-full has no scan at its last state, so its share read as low as 0.04 and
drained the pooled sum. The next verified frame was then `ok`: 3 of 600 maps of a survey on a running cluster.
Such a frame now fills the sum.

4 of 1,200 maps of that survey were still `ok` on a running cluster, and none offline. The first guess was the
pooled sum again, but all four had ended at iteration 3, which only an over-full frame does. The planner had
counted 49 channels in a partial sum and sent a last query. With the late answers the verifier counted 48, so it
ended the frame unverified and tested a state that had no scan. Such a frame now continues. Trusting the
planner's count instead would have made a status depend on answers that were later refuted.

## Idle votes in the share

6 of 2,000 `surge` frames with 200 receivers were falsely `saturated` (seed 29), with all 45 channels listed. The
share counted every unmeasured channel with a vote of 3 standard deviations, at the term that the vote implies. In
a narrow scan many idle channels have such a vote, and with 19 dimensions left they made a share of up to 0.6, where
the reference had 0.07 at most. Only votes above an idle band's expected maximum count now: 0 of the first 1,000
frames, which had held 4 of the 6, and a share of at most 0.11. The statuses of `over-full` at 32, 64 and 100
receivers and of `crowded` at 32 kept their counts.

1 of 1,000 `over-full` frames with 100 receivers is still `ok`: it lists 43 channels and its exact share is only
0.31. A higher limit on the pooled sum would bridge it, but would also keep `saturated` longer after a band clears.
