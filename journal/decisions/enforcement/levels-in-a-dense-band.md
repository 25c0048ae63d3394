# Levels in a dense band

## Problem

A receiver fitted each frame's listed channels by least squares, which needs fewer channels than
projections. And 150 carriers are due 30 times a second, so with 28 per report the same ones never got a turn.

## The estimator

The receiver's covariance model gives Capon's filter, whose amplitude is unbiased. The difficulty is to
tell a level from what the filter leaves of other emitters: the 16 strongest of 800 receivers select every error.

Offline, with 800 receivers, the true steady channels as the profile, and 104 to 107 carriers of one seed:

| Test for a level | Scenario | Levels over 5 dB too high | With a position | Median error, km |
|---|---|---|---|---|
| The frames' energy against the remainder's, with one degree of freedom per frame | `dense` | 52% | 55% | 5.7 |
| The same, and 5 times the remainder | `dense` | 15% | 84% | 3.7 |
| | `dense-blocks` | 0% | 89% | 3.8 |
| Frames weighted by their remainder, with degrees of freedom from the remainders' correlation (chosen) | `dense` | 0.1% | 98% | 3.1 |
| | `dense-blocks` | 2.3% | 96% | 3.2 |
| | `dense-faulty` | 14% | 64% | 3.6 |

A burst beside a receiver is not in its model. It has one direction in all frames, so its leak into another channel is
one draw, not fifty. `dense-faulty` has eight radios with 100 dB too much gain, which this run did not quarantine, and
only two independent fading blocks per report. One call for all those carriers took 0.4 ms.

## Turns

Least recently measured first would give most turns to bursts on rarely used channels, about 25 a second in `dense`.
So the priority is a track's length times its channel's age.
