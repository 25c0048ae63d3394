# Clipping was missed in float and 12-bit samples

**Found by** an independent tester (a model). With 7.5% of an 8-bit converter's values clipped and stored as `cf32_le`, every map listed 20 intermodulation products.

**Cause.** The limits were those of the storage type.

**Fix.** `sdr/clipping.py` takes the extremes of I and of Q for limits if values pile up on them, or if they span exactly the levels of a converter.
Clipping under the 1% at which a frame is omitted also made products, such as in a short overload. It now raises the noise floor, and so the stated limit, by a bound of the strongest product.

| Rule tried | Why it was not enough |
|---|---|
| The share at the extremes alone | A noiseless tone with a period of 24 samples has 8% there, and noise under one step has 100% |
| A pile-up over the adjacent level | Two tones in 8 bits reach a ratio of only 2 to 3 at 1%. Hence the rule about a converter's levels |
| Any width from 6 to 16 bits | A noiseless tone at half scale spans exactly 7 or 15 bits |
| The share over the frame and its margins | A second tester (a model) found that a pulse in every third frame omitted all frames |
| At least 16 distinct values | A tone that is overdriven threefold can have two |

**No fix exists if software has filtered or resampled the converter's output.** That leaves no pile-up. The samples equal those of an unclipped converter with the products on the air, which must be listed.

**Cost.** About 0.01 core at 2.4 MS/s. **Tests.** `test_overload_is_omitted_or_creates_no_channel`, `test_tone_or_noise_within_the_range_is_not_omitted`.
