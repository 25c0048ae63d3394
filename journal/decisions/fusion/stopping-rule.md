# Stopping rule and saturation

This entry, and the experiments that it names, are of 0.1.0. `path-rule.md` has the later rule.

**Problem.** Exact scores cover only the channels that a query lists. The frame must end without
missing one of the other 4,000, and noise always nominates something.

## Vote floor (chosen)

A fixed cut-off in σ of the idle vote has a miss rate that depends on the roster size and the
proposal width. The floor is instead computed from the vote that a channel exactly at the threshold
would get (`votes.py`), 2.75 standard deviations down. The width was at first the narrowest at which
about 12 idle channels exceed it: 76 of 4,096 at 800 receivers.

The same model says when old votes are still usable: fitting more channels lowers the floor by their
gain and drift. So the last iteration needs no scan, and costs about 36 B instead of 100.

On `limit-20` (seed 1), 1 of 1,920 frames differed from the reference, by a channel under the floor.

A planned shortlist of at most 64 channels forced new proposals, and a fourth iteration, in 19 of 480
`hopping` frames. A shortlisted channel costs 1 B, so the limit became 112.

## Two iterations instead of three

With 12 idle channels above the floor, every frame needed a third iteration to measure them. This
page long claimed that no width within the byte budget could avoid it. That was reasoned, not
measured, and wrong; it was found while looking for the cause of `surge`'s fourth iteration.

Frames that ended in 2, 3, 4 and 5 iterations, and payload bytes (800 receivers, seed 3):

| Proposals: first scan, later scans | `mixed`, 60 frames | `hopping`, 30 | `limit-20`, 30 |
|---|---|---|---|
| 64, 76 | 0, 60; 214 B | 0, 30; 232 B | 0, 14, 11, 5; 255 B |
| 64, 128 | 34, 26; 236 B | 5, 25; 247 B | 0, 18, 9, 3; 275 B |
| 64, 181 (kept without a hint) | 58, 2; 270 B | 7, 23; 284 B | 0, 20, 10; 311 B |
| 64, 256 | 60; 327 B | 7, 23; 341 B | 0, 17, 13; 369 B |
| 181, 181 | 58, 2; 363 B | 8, 22; 382 B | 1, 21, 8; 399 B |
| 32, 181 | 56, 4; 240 B | 5, 25; 254 B | 0, 16, 13, 1; 279 B |
| 23, 181 (kept with a hint) | 56, 4; 230 B | 3, 27; 246 B | 0, 19, 9, 2; 268 B |

The width is now the narrowest at which 0.1 idle channels exceed the floor. By itself this took the
cluster's median on `mixed` from 33 to 22 ms, and `surge` from 3.5 iterations to 2.5.

## Changing contributors

Each iteration drew a new random subset of receivers (seed 1, mispredicted fits accepted from
iteration 4); the match is with the reference over the last subset. Every receiver heard every channel,
which hid the faults in `local-emitters.md`.

| Band | Subset | Frames | Match | Mean iterations | Max |
|---|---|---|---|---|---|
| `limit-20` | 98–100% | 288 | 99.65% | 3.53 | 5 |
| `limit-20` | 60–100% | 288 | 100% | 5.66 | 16 |
| `mixed` | 60–100% | 192 | 100% | 4.07 | 7 |
| `jammed` | 60–100% | 96 | 100% | 2.86 | 4 |
| 20 channels within 4 dB of the limit | 60–100% | 96 | 96.9% | 12.9 | 50 |
| `crowded` | 60–100% | 48 | 0%, all `saturated` | 14 | 14 |

## Saturation

The starting design used the median of the 64 best exact scores. That needs 64 more terms in every
frame. The variance of the votes is free, and uses all N channels, so it was chosen without measuring
the median. Votes understate it, so a frame in the doubtful range is scanned once more at N/8.

At first a jammed band asked for new proposals whenever too many channels exceeded the floor, and got
as many again: 3.99 iterations and 663 B. Measuring up to 320 of them instead gave 2.49 and 295 B.

## The third iteration

**Problem.** With a slow round trip, p99 is set by the `mixed` frames that take three iterations. Of
1,600 frames (800 receivers, seed 1), 127 did and none took four. The causes: an idle channel above the
floor (83), a weak new channel that the first scan missed (39), an idle channel fitted by mistake (5).

| Hinted first scan | Idle candidates | Local steps | Significance | Three iterations, of 2,400 | Bytes |
|---|---|---|---|---|---|
| N/181 | 0.1 | 3 | 4.5σ | 8.7% | 238 |
| N/181 | 0.1 | 5 | 4.5σ | 8.3% | 238 |
| N/181 | 0.1 | 3 | 4.1σ | 8.4% | 238 |
| N/256 | 0.1 | 3 | 4.1σ | 9.8% | 231 |
| N/90 | 0.02 | 3 | 4.5σ | 3.8% | 288 |
| N/90 | 0.005 | 5 | 4.5σ | 2.2% | 318 |
| N/45 | 0.001 | 5 | 4.8σ | 1.4% | 432 |

p99 drops by an iteration only under 1%, which 432 B does not reach, so no mode for slow links was
built. Moving bytes between the scans changed nothing (8.1% to 10% in ten splits of 226 to 238 B). The
curve is flat enough that a grid of widths twice as fine, which picks N/24.7 for N/22.6, saves 11 B;
it was kept, with 4.2σ for the first scan. On a new seed: 8.0% → 9.0%, and 238 → 227 B.

With 4,000 receivers the share is 16% (15% before).

## The fourth iteration of `surge`

45 new channels take two wide scans, and the second one's idle candidates cost a fourth iteration.
1,600 frames, seed 1:

| Change | Four iterations | Bytes |
|---|---|---|
| None (the finer grid) | 53 | 351 |
| No hint if under a quarter of the last map persists (dropped) | 57 | 357 |
| 0.005 idle candidates from iteration 3, with the first scan at 4.2σ | 14 | 375 |
| And 5σ for later scans | 7 | 375 |
| **And 0.001 idle candidates** | 2 | 392 |

The wider rescan also costs `jammed` about 60 B. A narrow second scan, for frames that will need a third,
was not built: in a loop on a shared machine, a receiver's step with 40 fitted channels took no less
time at N/64 than at N/25.

## Cleared channels

A channel measured under 45% of the threshold's excess was not measured again until the next scan.
With 40 receivers that is only 8 drifts, and 12 of 33 `surge` mismatches were cleared channels. The limit
is now also a number of drifts under the threshold, which changes nothing at 800 receivers.

| Drifts | 0 | 10 | **12** | 14 |
|---|---|---|---|---|
| `surge` mismatches in 1,600 frames, 40 receivers | 33 | 24 | 21 | 21 |
| Bytes | 3,991 | 4,382 | 4,883 | 5,241 |
| `path-loss` mismatches in 960 frames, 32 receivers | 4 | 2 | 1 | 1 |

In the other 21 of the 33, SOMP stopped at 5 to 25 channels, while speculation reached a larger set in
which each channel passes with the rest fitted. Matching those would need stepwise iterations from
an empty support, to list fewer channels, so it is a stated limit.
