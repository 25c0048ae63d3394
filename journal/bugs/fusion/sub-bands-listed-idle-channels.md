# With common sub-bands, maps listed idle channels

**Found by** an independent tester (a model): 30 of 30 maps did, with 12, 12, 12 and 0 carriers in four sub-bands, or 6 dB more noise in one. SOMP listed the same channels.

**Cause.** A term was normalized by the whole residual, but an idle one follows the power in its own rows. Fits and noise make that unequal, in the same way at every receiver.

**Fix.** A receiver finds its sub-bands, also if they overlap, leak or have rotated rows, and equalizes the residual between them. The reference does the same.
[The decision](../../decisions/fusion/structured-matrices.md) has the options and the costs.

**Test.** `test_structured_matrices_list_the_carriers_and_nothing_else` in `tests/recovery/test_ground_truth.py`.
