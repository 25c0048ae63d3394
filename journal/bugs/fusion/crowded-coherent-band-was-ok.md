# With coherent matrices, a band of 100 channels was `ok`

**Found by** an independent tester (a model). With filtered or sparse matrices, 100 of 100 maps were `ok` and listed about
38 channels. The fix in [overfull-listed-idle-channels.md](overfull-listed-idle-channels.md) introduced it.

**Cause.** The crowding test gave every coherent matrix the allowance for one non-zero entry per column: three times the
idle variance at 38 fitted channels, where these matrices have 1.1. No unlisted channel passed the resulting floor.

**Fix.** The floor of the unexplained power uses the votes' actual variance, and at least the allowance for the sparsity
that the sketches' variance shows. A first attempt used the votes alone. It missed the heavy tail of the sparsest
matrices, and called their bands of 20 channels `saturated`.

**Cost.** No bytes or iterations. With 30 to 36 channels and strongly coherent matrices, up to 1 of 10 complete maps was
`saturated`.

Two entries per column needed [a measured variance](sub-band-matrices-are-saturated.md).

**Tests.** In `tests/recovery/test_coherent_matrices.py`: `test_band_of_100_channels_is_saturated`, and
`test_band_of_150_channels_is_saturated_with_two_entries_per_column`.
