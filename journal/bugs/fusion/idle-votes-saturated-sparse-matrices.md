# With two entries per column, a complete map of 30 channels was `saturated`

**Found by** a developer (a model), offline: 4 of 200 frames with 48 receivers. A tester (a model) then found 16 of 16 with 120,
and 2 of 16 frames of 20 channels.

**Cause.** The unexplained share counted unmeasured channels at the terms that their votes imply. Votes of sparse matrices
have a heavy tail, and the highest overstate their terms. The shares were 0.45 to 0.56, and 0.07 to 0.22 with exact terms.

**Fix.** The audit, which such a frame already needed, also measures the `2M` best-voted unlisted channels. The share uses
only those terms. None of those frames is `saturated` now. In 48 worlds of crowded bands, every frame still is.

**Cost.** 128 B per audit answer and 256 B per query at M = 64.

**Test.** `test_band_of_30_channels_is_ok_with_two_entries_per_column` in `tests/recovery/test_coherent_matrices.py`.
