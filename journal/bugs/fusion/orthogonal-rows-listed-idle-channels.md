# With orthogonal rows, maps of a small band listed idle channels

**Found by** an independent tester (a model): 55 of 100 maps did, with rows of the cosine transform at 32 × 64. Whitening gives other matrices such rows too.

**Cause.** The N terms then have a fixed sum. Fitted channels have none of it, so the others' mean is `N / (N − k)`, not 1.

**Fix.** A receiver whose rows are more orthogonal than chance allows divides its terms by that mean. For covariance terms it measures what the modelled channels lack of theirs.
The references and the fault suite's recomputation do the same.

**Cost.** At 64 × 4,096 the factor is 0.5% with 20 channels. With 100 receivers it changed a channel at the threshold in 5 of 200 maps of `structured`. Gaussian and ±1 matrices
gave uncorrected SOMP's result in all 2,400 maps, at six shapes from 8 × 16 to 64 × 4,096.

**Tests.** `test_structured_matrices_list_the_carriers_and_nothing_else`, `test_covariance_maps_of_orthogonal_rows_list_no_idle_channel` and
`test_independent_entries_keep_the_plain_terms` in `tests/recovery/test_ground_truth.py`.
