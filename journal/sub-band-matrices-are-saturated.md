# With sub-band matrices, an empty band is `saturated` (open)

**Found by** an independent tester (a model). With eight common sub-bands, 100 of 100 maps were `saturated`, with noise
alone and with 20 channels. The reference has the same fault.

**Cause.** The window statistic assumes independent scores. A sub-band's channels share its rows' part of the noise energy,
so their scores rise and fall together.

**Not fixed.** No limit separates the cases: with 48 receivers the statistic is 14.4 for this empty band, and 13.8 for 400
adjacent channels with Gaussian matrices. It needs the variance of a window's sum for the fleet's matrices. Answers do
not carry that, and an empty band has no candidates, and so no sketches.

**Test.** `test_empty_band_with_sub_band_matrices_is_not_saturated` in `tests/recovery/test_coherent_matrices.py`
(expected to fail).
