# Small matrices with a shared low-rank part make an empty band `saturated`

**Found by** a developer (a model), offline. The 32 matrices were Gaussian, plus a strong part of rank 2 whose pattern over the channels all
shared. Every map was `saturated` at M = 16, 24 and 32, and none at 48 or 64. The channels matched SOMP.

**Cause.** The audit's studentized scores have a dispersion of 4 to 7 standard errors, which the pooled sum adds up. They assume that the
signs of a column's entries are independent, and here the shared pattern shifts each channel's mean: studentized scores of pure noise have the same dispersion. The difference from an ordinary scan of noise shows nothing.

**Failed attempts.** Limiting the dispersion to what that difference shows made all 30 frames `ok`. But in 1 of 24 crowded worlds, with
filtered matrices, it also changed 13 of 16 `saturated` frames to `ok`, which is the worse error.

A second audit then scanned noise with studentized terms, and its dispersion was subtracted. Of 10 such worlds that were falsely `saturated` (32 or 100 receivers, M = 16 to 32),
6 became `ok`. The other 4 stayed, and never reach an audit. But a band of 48 channels at M = 24 fell from 20 `saturated` frames of 20 to 0, and crowded frames of
other matrices with a common structure can take one more iteration. It was not kept.

**Fix.** Exact scores would not help: the reference is `saturated` in these bands too. The failed attempts subtracted the bias of *noise*, which a crowded residual does not have. The audit now subtracts the
*covariance* between the studentized votes and the votes for noise. That is the bias in an empty band, and about 0 in a crowded one. And a whitened matrix whose columns differ in their share of the attenuated
directions reports dependent terms, so that such fleets reach the audit. `saturated` frames in 45 fresh worlds with 32 or 100 receivers, M from 16 to 48, and ranks 1 to 3:

| | Before | Now | Pooled reference | Mean iterations |
|---|---|---|---|---|
| 600 frames with 0 or 3 channels | 280 | 1 | 226 | 2.11 to 2.42 |
| 300 frames with 2 M channels | 280 | 277 | 261 | 2.47 to 3.30 |

**Cost.** The test for dependent terms is less sensitive. In 30 earlier worlds, a marginal one (64 channels, 32 receivers, M = 32) fell from 20 `saturated` frames to 0, where the reference has 12;
the quiet level is left to catch it. One empty band there kept 5 of its 20.

**Test.** `test_only_crowded_band_is_saturated_if_small_matrices_share_a_low_rank_part` in `tests/recovery/test_coherent_matrices.py`.
