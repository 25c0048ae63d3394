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
with exact scores, so no threshold on it is both safe and sufficient there. A likelihood ratio for a
sparse mixture should do better; it needs calibration for skewed votes and was not built.
