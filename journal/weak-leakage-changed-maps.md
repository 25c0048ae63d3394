# Weak leakage between adjacent channels changed half of the maps

**Found by** an independent tester (a model). With 48 receivers whose columns leak 0.15 into their neighbours, and four
weak carriers of five channels, 102 of 200 maps matched SOMP. All were `ok`.

**Cause.** The sketches held only squared correlations, which show from about 0.35. Channels with equal amplitudes add
in phase, so the effect on a term is linear in the correlation. Fitting a neighbour then lowers a share, and skips and
floors assume that it cannot.

**Fix.** Each sketch code also holds the column's signed correlations with the three columns on each side.

**Cost.** No bytes, and no work per frame with Gaussian matrices. Matrices with leakage from about 0.04 now count as
coherent: 5.6 iterations and 5 ms of the coordinator instead of 2.8 and 2 ms, with 300 receivers and leakage 0.15.

**Still open.** The same leakage between channels further apart, under carriers with that spacing: 4 of 20 maps match at
distance 8. Each added distance adds noise to every sketch, so this method cannot cover all of them.

**Tests.** In `tests/recovery/test_coherent_matrices.py`: `test_weak_leakage_into_adjacent_channels_matches_the_reference`,
and `test_weak_leakage_into_distant_channels_matches_the_reference` (expected to fail).
