# Several spurs in many radios make complete maps `saturated`

**Found by** a tester (a model) on running clusters of 48 receivers, from another tester's (a model) offline lead. The channels equal SOMP's.

| Band at 64 × 512 | `saturated` in 88467e7 | Before this fix | Now | Pooled reference |
|---|---|---|---|---|
| Noise; 12 receivers have five spurs each, 10 to 40 dB above it | 82 of 100 | 75 | 85 | 0 |
| No noise; about a fifth of the receivers have five spurs each | 59 and 64 of 200 | 173 and 174 | 8 | 1 |

Without spurs, both have none. The first row varies between runs. The second row rose with the fixes for [noiseless receivers](noiseless-receivers-changed-maps.md) and
[the residual floor](carriers-at-the-residual-floor.md). Its band also has about six local carriers that SOMP does not list. The scan used to
fit them, and now leaves them in the residual, as the reference does.

**Cause.** The crowding test reads votes, and the reference reads exact scores. They differ in two ways.

- A local step removes one spur, and the next gets a weight as if it were alone.
- The votes' idle variance is estimated from their mean. A receiver with an exact fit casts no vote, so the others' spurs stand out more.
  The reference divides by the σ of all contributors.

**Fix.** Sums already hold the squared weights, which give the variance that single receivers add. If it is over twice an idle band's, and the
frame looks crowded only without allowing for it, an audit repeats the scan without local steps (`recovery/assessment.py`). If single weights still
dominate, the votes are divided by the σ of all contributors. The audit [now also needs an exact fit](spur-audit-cleared-regional-crowding.md),
so bands with noise are as before. The table of 560 worlds predates that.

**Cost.** One more iteration in those frames, and 0.03 ms of the coordinator's 1.3 ms per `mixed` frame at 800 receivers. Offline, in 560 random worlds of 24 frames
with 32 to 200 receivers, a third of them without noise:

| `saturated` frames | Before | Now | Pooled reference |
|---|---|---|---|
| 272 worlds with only spurs and six carriers | 2,819 | 2,290 | 614 |
| 288 crowded worlds, about half of them with spurs | 5,624 | 5,620 | 4,917 |

**What that left.** The first row remained, as did most such bands at 1,024 or 4,096 channels, where spurs add less to the variance. A spur equals an emitter that one
receiver hears, and each wider rule made crowded bands `ok`, which is the worse error:

| Attempt | Result |
|---|---|
| Audit from 1.5 times the idle variance | It fixed the first row (1 of 100), and left about 1,900 of the 2,819. But 60 channels that each reach about 2 of 32 receivers fell from 24 `saturated` frames to 12; the reference has 19 |
| Audit from 1.2 times | 300 channels with spurs at an eighth of the receivers fell from 24 to 4; the reference has 24 |
| Audit at any variance, with a wider scan and the reference's limits | Crowded worlds lost 273 frames, and several that the reference flags lost all of theirs |
| No audit; take the variance from the receivers' own squared weights | With 100 channels that each reach a fifth of the receivers, and 5 receivers with an exact fit, `saturated` maps fell from 20 of 20 to 0 |
| No audit; after an exact fit, scale the votes to the σ of all contributors | With 120 channels at 43 of 48 receivers and an exact fit at the others, they fell from 20 to 0 |

**The score audit replaced that audit.** Each failed attempt above corrected votes by a rule. Now a doubtful frame measures the scores and runs the reference's test: 8-bit terms of the 512 best-voted channels,
and a scan of the rest with weights in steps of M / 256. It needs no new message. A frame is doubtful if single receivers' weights add two standard errors to a dispersion that shows crowding,
or if a dispersion of over three would show crowding when doubled. `saturated` frames in 45 fresh random worlds of 32 to 100 receivers with spurs:

| | Before | Now | Pooled reference | Mean iterations |
|---|---|---|---|---|
| 600 frames that are not crowded | 119 | 3 | 3 | 1.80 to 2.24 |
| 300 crowded frames | 239 | 269 | 286 | 2.16 to 2.80 |

The second rule alone gave 21 of the 30 gained frames. One crowded world is still `ok` throughout where the reference is not, instead of three; the quiet level is left to catch it.
With 32 receivers `mixed` is unchanged, and `co-sited` takes 2.99 iterations instead of 2.72.

The scan alone differed from the reference by up to 0.6 standard errors, which changed 3 of 40 statuses in a band at the limit. Hence the exact terms.
The reference counts exact fits in its σ, and so calls a band `ok` that is crowded at the other receivers. The audit omits them if the voters share a dispersion that their own weights lack.
Using the own weights' variance itself lost such a band (3 standard errors, at an allowance of 3).

**Tests.** In `tests/recovery/test_crowding.py`: `test_status_equals_the_reference_with_random_spurs`, `test_status_matches_the_reference_if_12_of_48_receivers_have_five_spurs`,
`test_crowded_band_is_saturated_if_12_of_48_receivers_have_an_exact_fit` and `test_score_audit_is_not_used_once_the_contributors_have_dependent_terms`.
