# Several spurs in many radios make complete maps `saturated` (open)

**Found by** a tester (a model) on running clusters of 48 receivers, from another tester's (a model) offline lead. The channels equal SOMP's.

| Band at 64 × 512 | `saturated` in 88467e7 | Now | Pooled reference | Now, without spurs |
|---|---|---|---|---|
| Noise; 12 receivers have five spurs each, 10 to 40 dB above it | 82 of 100 | 75 | 0 | 0 |
| No noise; about a fifth of the receivers have five spurs each | 59 and 64 of 200 | 173 and 174 | 1 | 0 |

So the bug is old, but the fixes for [noiseless receivers](noiseless-receivers-changed-maps.md) and
[the residual floor](carriers-at-the-residual-floor.md) made it more frequent without noise. The second row is the largest rise among 40 such
worlds offline; 32 of them have no `saturated` map in either version.

**Cause.** The crowding test reads votes, and the reference reads exact scores. They differ in two ways.

- A local step removes one spur, and the next gets a weight as if it were alone. Without steps, the first row has no `saturated` map offline.
- The votes' idle variance is estimated from their mean. A receiver with an exact fit casts no vote, so the others' spurs stand out more.
  The reference divides by the σ of all contributors.

**Attempts**, offline. Each removed nearly all of the second row's `saturated` maps, but also made crowded bands `ok`, which is worse.

| Attempt | Result |
|---|---|
| Take the variance from the receivers' own squared weights, as for dependent terms | It also discounts local emitters. With 100 channels that each reach a fifth of the receivers, and 5 receivers with an exact fit, `saturated` maps fell from 20 of 20 to 0 |
| After an exact fit, scale the votes to the σ of all contributors | With 120 channels at 43 of 48 receivers and an exact fit at the others, they fell from 20 to 0 |

The reference also reports those two crowded bands as `ok`. Not tried: confirming each crowded frame by a scan without steps. It would add an
iteration to those frames and remove only the first cause.

**Test.** `test_status_matches_the_reference_if_12_of_48_receivers_have_five_spurs` in `tests/recovery/test_crowding.py` is an expected failure.
