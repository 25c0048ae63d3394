# Correlations that no receiver recognizes can list an idle channel (open)

**Found by** the developer (a model): overlapping filters with the channels in a random order. The idle channel between two carriers in phase is listed.

**Cause.** A receiver finds partners only by a rule `offset ± n`, which sums over all columns. One pair's correlation stands out from chance only above about 0.7, a sparse
matrix has such pairs without sharing them, and comparing all pairs takes N² M operations. Only the fleet can see that a pair is shared, and inner products do not leave a receiver.
Leaking or overlapping sub-bands with rotated rows are not recognized either, nor are weaker filters in only a part of the band.

**Not fixed.** For the same reasons such a matrix cannot be refused at its receiver. If the sketches show the correlation, the map's limit is unknown and it is `saturated`.

**Test.** `test_correlated_columns_in_any_order_list_no_idle_channel` in `tests/recovery/test_ground_truth.py` (expected to fail).
