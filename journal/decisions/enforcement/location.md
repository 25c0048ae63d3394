# Levels and location

**Problem.** A term is at most M, so emitters at +10, +30 and +50 dB scored 279, 350 and 357, and
sums hide who heard what.

## Collecting levels

| Option | Result |
|---|---|
| Amplitudes in every answer | Not built: it is on the critical path, and cannot be summed |
| Receivers average their own refits | Not built: they do not know the final map, and a restart or the planner changes what they fit |
| **One request a second about finished maps (kept)** | 42 B up, 1.1 kB down and 0.5 ms per receiver and second on `mixed` (warm caches); 3.2 kB down on `hopping` |

The effect on p99 was not measured. 32 levels instead of 16 give 2.6 km instead of 2.8, for twice the log.

Two mistakes showed only on a running cluster:

- Levels were first the power of a unit-norm column. A Gaussian column's norm varies by 0.8 dB, so
  only 86 to 90% were within 2 dB. The unit test had normalised its matrices. Dividing by the norm gave 96%.
- Receivers kept 5 s of measurements. In one run on an overloaded machine, 286 of 327 emissions had no
  levels. With 15 s it was 85 of 320, at a different load.

## Locating

Offline, 300 emitters, 800 receivers:

| Variant | Result |
|---|---|
| Tobit regression with the 96 nearest unlisted receivers | 2.6 km, but no position for 77% at exponent 2.5: beyond those receivers, nothing contradicts a distant emitter |
| **40 nearest, and 40 weighted strata of the rest** | 2.5 km; no position for 4% |
| A uniform prior outside the fleet | No position for 55% with 32 receivers; 3% with a prior that falls off |
| Two emitters detected by a low exponent / shadowing | Fails: 0.29 for two at 60 km, and for one with exponent 2 |
| **The likelihood gain of two emitters over one** | One emitter: under 5 in 99%. Two at 30 km: median 8; at 60 km: 21. The limit is 6 |

The posterior's 90% ellipse held 85 to 88% of 1,000 emitters in most cases, so its axes are 4% longer.
The offline table in the manual uses the same emitters; the cluster runs do not. With 4 dB of
shadowing the region is too large (97%).

## Licence areas

Shadowing is fixed, so a test at 90% would accuse one licensee in ten for ever. At twice the semi-major
axis, 3 of 5,948 emitters were outside their own site. A pirate 90 km from a 5 km licence is then found
in at least 99.9% of cases with 800 receivers, 93% at exponent 2.5, and 82% with 100 receivers.

## Bursts outside a licence's area

A level report follows its transmission by up to 2.5 s, so the detector had forgotten a 1 s burst by
the time that it alerted. The incident had score 0 and only the measured part's duration, and its signed
summary read "detected in 0 of 39 frames". The tests had only checked that it existed. The indexer now
rereads those maps when it finds a violation. Keeping ended runs in the detector was rejected: a hopping
band would put thousands into every checkpoint.
