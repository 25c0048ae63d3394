# Maps of 20 channels were `saturated` and listed idle ones

**Found by** an independent tester (a model). With count-sketch matrices 1 of 200 maps matched SOMP, and with
overlapping channel filters 122 of 200.

**Cause.** The over-full test counted each channel's peak in any state. An idle channel has a high peak while a
correlated one is unfitted. Skips and vote floors rested on the same assumption of uncorrelated columns, and the
4-bit copy of a matrix had no level for zero, so it distorted sparse columns.

**Fix.** Answers carry column sketches, which show whether the fleet's matrices are coherent. If so, every step is
measured and scanned, and the over-full ending is off. Otherwise that ending counts a channel only by its term in the
largest measured state, which covers leakage too weak for the sketches. Each 4-bit column has its own scale and a
zero level. The crowding test allows for the spread that a fit causes in such matrices.

**Cost.** 1 to 8 B per candidate, and 7 ms when a matrix is loaded. With coherent matrices and 48 receivers, 20
hopping channels take 6 to 7 iterations and 7 ms of the coordinator; marginal masts take up to 20 and 25 ms, which
cannot keep pace with 10 ms frames. The first version took 11 iterations and 19 ms for count-sketch matrices, because
the planner took their heavy-tailed idle votes for emitters (`recovery/calibration.py`).

**Tests.** In `tests/recovery/test_worlds.py`: `test_correlated_columns_do_not_make_a_band_overfull`,
`test_leakage_too_weak_for_the_sketches_does_not_make_a_band_overfull` and `test_idle_channel_that_wins_only_in_an_early_state`.
