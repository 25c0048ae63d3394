# Faulty radios

**Problem.** Four kinds of faulty radio contributed with no reported problem: a repeated buffer,
copies of one matrix with a 3% calibration error, clocks 300 ms ahead, and noise, spurs or DC offsets.
The first three created false channels or bursts. A repeated buffer is now `invalid`.

## Nearly equal matrices

| Option | Outcome |
|---|---|
| A hash of the sign pattern (before) | Any changed sign changes it |
| A sketch of the columns' squared inner products | Not built. It would also match rotated or permuted rows, but independent matrices of one structured design share such statistics, and a false match excludes a healthy receiver |
| SimHash of the centred entries, 512 bits (kept) | Finds copies with 3% and 30% error in six kinds of matrix; no match among 400 independent ones of each kind |

The threshold is eight standard deviations, or a correlation of 0.53. Comparing each new fingerprint
with all others takes 0.64 s in total for 10,000 receivers, so no bucketing was needed. Copies with
permuted rows or other column signs are not detected.

## Clocks

A request's timestamp is only a lower bound of the cluster's time, so a healthy radio behind a 200 ms
link looks 200 ms ahead. One fixed tolerance must therefore be over 200 ms, and lets a radio 100 ms
ahead through. The receiver's own clock is no authority either: it often shares the radio's machine.
The limit uses the link's round trip, and the wall clock may only widen it. A windowed maximum alone
would follow a long queue of requests and refuse a healthy radio, so the estimate falls only as far
as the wall clock confirms.

## Noise, spurs and offsets

A receiver classifies 128 sampled frames about every 10 s, in 1.8 ms. It cannot tell a disconnected
antenna from an empty band, so the coordinator compares it with its region.

The first test for noise used only each channel's mean term. That classed 125 of 128 healthy
receivers as `noise_only` on `hopping`, where no channel lasts. The regional comparison raised no
false flag, but a deaf radio would have gone unreported. Adding the mean of each frame's largest term
gave `signal` for 200 of 200. `crowded`, `jammed` and `weak-hopping` still look like noise, or nearly,
to one receiver, so a deaf radio is not found in them.

In 40 s of each of 20 healthy scenarios with 40 and 200 receivers, and of eight with 800, no radio
was flagged. In `faulty`, all nine faulty radios of 200 were, apart from the two with only a wrong gain.
