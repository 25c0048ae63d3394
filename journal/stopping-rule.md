# Stopping rule and saturation

**Problem.** Exact scores cover only the channels that a query lists. The frame must end without
missing one of the other 4,000, and noise always nominates something.

## Vote floor (chosen)

A fixed cut-off in σ of the idle vote has a miss rate that depends on the roster size and the
proposal width. The floor is instead computed from the vote that a channel exactly at the threshold
would get (`votes.py`), 2.75 standard deviations down. The width is the narrowest at which about 12
idle channels exceed it: 76 of 4,096 at 800 receivers.

The same model says when old votes are still usable: fitting more channels lowers the floor by their
gain and drift. So the last iteration needs no scan, and costs about 36 B instead of 100.

On `limit-20` (seed 1), 1 of 1,920 frames differed from the reference, by a channel under the floor.

A planned shortlist of at most 64 channels forced new proposals, and a fourth iteration, in 19 of 480
`hopping` frames. A shortlisted channel costs 1 B, so the limit became 112.

The design sketch expected two iterations per frame and one for an unchanged frame. It is three and
two: at any width that fits the byte budget, some idle channel exceeds the floor and must be measured.

## Changing contributors

Each iteration drew a new random subset of receivers (seed 1, mispredicted fits accepted from
iteration 4); the match is with the reference over the last subset.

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
