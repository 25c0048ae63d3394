# A skip assumed that amplitudes fade

**Found by** an independent tester (a model). With a carrier of constant amplitude, 144 of 300 maps matched SOMP.

**Cause.** The masking estimate subtracted the part of the terms' spread that fading explains. Without fading it
was too low, and a skip passed states in which the measured terms were under the threshold.

**Fix.** The verifier uses no masking estimate. A skip rests on measured subset terms, or on the bound that the best
of m missing channels has 1/m of a leave-one-out share. Any measured state that contradicts it refutes it. Vote
floors had the same assumption, and now take the lower of the laws with and without fading.

**Cost.** Included in `reordering-accepted-wrong-state.md`.

**Test.** `test_carrier_that_does_not_fade` in `tests/recovery/test_worlds.py`.
