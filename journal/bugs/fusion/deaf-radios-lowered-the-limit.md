# Radios without an antenna lowered the detection limit by 18 dB

**Found by** an independent tester (a model): 10 of 100 radios measured only noise in a band of 100 carriers. Emitters 15 dB above the stated limit were idle.

**Cause.** A deaf radio's residual has no masking traffic, so it counted as the most sensitive receiver. Only the lowest 3% of the levels were omitted.

**Fix.** A receiver whose level is 12 dB or 3.5 standard deviations under the median adds only an idle term. The deviation comes from the upper half, which a deaf
minority barely changes. The quietest sixth of the others count as no better than the next.

**Options.** A floor at the lower quartile made the limit 2.3 dB too high with noise figures of ±6 dB, and one at a fifth 2.1 dB. A least margin of 3 dB made healthy receivers of an
8-receiver fleet deaf by chance, which moved its limit by 1.5 dB between frames. The least margin now follows from the residual's dimension.

A second tester (a model) then hid 14 deaf radios behind 14 noisy ones, which put the upper quartile 20 dB up and the margin at 12 dB. A deviation over 9 dB is now ignored.
Noisy radios that are only 5 to 10 dB up can still widen the margin.

**Cost.** A fleet whose best receivers are really far quieter than its median gets a limit that is too high. In a quiet band a deaf radio's level is a healthy one's, so the limit is too low by the deaf share there. [No fix for that exists](../../decisions/fusion/deaf-radios-in-a-quiet-band.md).

**Test.** `test_emitter_above_the_limit_is_listed` in `tests/recovery/test_ground_truth.py`.
`test_deaf_radios_in_a_quiet_band_raise_the_limit` is expected to fail.
