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

**Its first cost.** None unless residuals are about 95 to 115 dB under the measurement. A receiver cannot tell such noise from a carrier, so with 300
receivers those frames took about 5 iterations instead of 1 or 2, with 6 kB per receiver and 6 ms of the coordinator's time.

**Noise at the floor is now cheap.** Two changes, measured with 100 receivers, 20 carriers 102 to 112 dB above the noise, and 24 frames per world. The control at 65 dB takes 2.4 to 3.0, 1.8 to 2.0 and 1.1 to 1.3 iterations.

| Mean iterations, cumulative | Hopping in every frame | Every 8 frames | Steady |
|---|---|---|---|
| Before | 6.3 to 6.8 | 5.5 to 6.1 | 5.4 to 6.2 |
| The bound divides by the smallest residual that a subset can have, not by the floor | 3.1 to 6.3 | 3.5 to 3.8 | 1.1 to 1.8 |
| One iteration with a large loss is omitted from the verifier's evidence, instead of forbidding all skips | 3.0 to 3.7 | 1.8 to 2.5 | 1.1 to 1.8 |

The first does nothing for a state that fits an idle channel, since the residual without it can be just over the floor. A second query often has such states, and a third does not.
No map differed from SOMP in those worlds, or in 2,400 frames of 60 random worlds with one to six carriers 96 to 108 dB down, half of them with noise. Such carriers still need every state.

**Tests.** `test_carriers_at_the_residual_floor_match_the_reference` and `test_noise_at_the_residual_floor_takes_at_most_one_more_iteration` in `tests/recovery/test_bound_premises.py`.
