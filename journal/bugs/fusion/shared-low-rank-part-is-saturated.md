# Small matrices with a shared low-rank part make an empty band `saturated` (open)

**Found by** a developer (a model), offline. The 32 matrices were Gaussian, plus a strong part of rank 2 whose pattern over the channels all
shared. Every map was `saturated` at M = 16, 24 and 32, and none at 48 or 64. The channels matched SOMP.

**Cause.** The audit's studentized scores have a dispersion of 4 to 7 standard errors, which the pooled sum adds up. They assume that the
signs of a column's entries are independent, and here the shared pattern shifts each channel's mean: studentized scores of pure noise have the same dispersion. The difference from an ordinary scan of noise shows nothing.

**Failed attempts.** Limiting the dispersion to what that difference shows made all 30 frames `ok`. But in 1 of 24 crowded worlds, with
filtered matrices, it also changed 13 of 16 `saturated` frames to `ok`, which is the worse error.

A second audit then scanned noise with studentized terms, and its dispersion was subtracted. Of 10 such worlds that were falsely `saturated` (32 or 100 receivers, M = 16 to 32),
6 became `ok`. The other 4 stayed, and never reach an audit. But a band of 48 channels at M = 24 fell from 20 `saturated` frames of 20 to 0, and crowded frames of
other matrices with a common structure can take one more iteration. It was not kept.

**Test.** The expected failure `test_empty_band_is_ok_if_small_matrices_share_a_low_rank_part` in `tests/recovery/test_coherent_matrices.py`.
