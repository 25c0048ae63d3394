# Correlations that no receiver recognized listed idle channels

**Found by** the developer (a model): overlapping filters with the channels in a random order, and leaking sub-bands with rotated rows. A sweep against the ground truth then found two more:

- sub-bands with a stop band of 4 to 10 dB, or of 2 to 4 rows, without any rotation;
- filters in their usual order, at 64 × 128. For carriers in phase at 10 and 12, SOMP selected 6 to 16 without those two, and eight idle channels were confirmed.

**Cause.** A receiver found partners only by a rule `offset ± n`, and sub-bands only from single columns' magnitudes in the given rows. A chain of members ended at a partner that was not selected, so each side's confirmation left the other side's carrier unfitted.

**Fix.** [Three general tests](../../decisions/fusion/hidden-structure.md) find the structure. The receiver corrects it, or refuses the matrix if its estimate is too poor. A chain now passes through an unselected partner.

**Still open.** A structure that is within chance in each matrix still adds up over the fleet: 8 rotated sub-bands with a 4 dB stop band at 32 × 128 list idle channels if one has 20 dB more noise.
Only the fleet could see it, and inner products do not leave a receiver. A lower threshold would refuse Gaussian matrices.

**Test.** `test_correlated_columns_in_any_order_list_no_idle_channel` and `test_rotated_leaking_sub_bands_list_no_idle_channel` in `tests/recovery/test_ground_truth.py`, `tests/recovery/test_hidden_structure.py` and `tests/receiver/test_matrix_defect.py`.
`test_weak_rotated_sub_bands_of_a_small_band_are_refused_or_list_no_idle_channel` is expected to fail.
