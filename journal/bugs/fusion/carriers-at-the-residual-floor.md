# Carriers about 100 dB under the total gave maps that differ from SOMP

**Found by** a tester (a model) on a running cluster, from another tester's (a model) offline lead. With no noise, 18 equal carriers
and two 101 dB under the total, 36 of 200 `ok` maps differed.

**Cause.** SOMP sets a receiver's terms to 0 once its residual is under 1e-10 of the measurement's energy. The bounds took that to lower
a term by at most 1. But a carrier that is still in such a residual has a term of up to M one state earlier. A skip's target then hid the
rival that wins an earlier step.

**Fix.** The answer's byte for an exact fit now holds a bound on that loss: `1 + (M − 1) E / floor`, for the largest residual energy `E`
under the floor in a state, or in a state without one member. With a mean over 3 the frame is planned as for coherent matrices, which
took 5 iterations where the ordinary plans took 22. None of the 200 maps differs now.

A residual near the floor is only about 100 times the float32 rounding of the matrix. So two implementations of SOMP can disagree there
with each other, as in 2 of the lead's 300 frames.

**Cost.** None unless residuals are about 95 to 115 dB under the measurement. A receiver cannot tell such noise from a carrier, so with 300
receivers those frames take about 5 iterations instead of 1 or 2, with 6 kB per receiver and 6 ms of the coordinator's time.

**Test.** `test_carriers_at_the_residual_floor_match_the_reference` in `tests/recovery/test_bound_premises.py`. The cost has the expected failure
`test_noise_at_the_residual_floor_takes_at_most_one_more_iteration` there: 8.1 iterations instead of 2.1, with 100 receivers and 20 hopping carriers.
