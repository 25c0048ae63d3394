# A strong channel's rival was ruled out by its rounded term

**Found by** a developer (a model), offline. With pairs of equal columns and mean terms near 30, 24 of 40 maps listed the higher channel of
a pair, and SOMP the lower.

**Cause.** An unordered candidate's 8-bit term must be 4 standard deviations of rounding under the winner's. That deviation was computed at the
threshold, but grows with the square root of the term. At a term of 30 the margin was one deviation.

**Fix.** It is computed at the winner's term. All 40 match.

**Cost.** A rival within about 0.1% of a strong winner needs a precise term.

**Test.** `test_8_bit_term_that_equals_the_winners_is_not_ruled_out` in `tests/recovery/test_bound_premises.py`.
