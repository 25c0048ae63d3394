# Small linear survey levels were read as dB

**Found by** an independent tester (a model). A `soapy_power --linear` survey with a peak under 1e-9 had no occupied channel.

**Cause.** The [absolute tolerance](large-linear-survey-read-as-db.md) of the test for two decimals took each such level for 0.00.

**Fix.** Below a peak of 1, the tolerance scales with the sweep's peak. It has no cost.

**Test.** `test_linear_levels_are_converted_at_any_scale` in `tests/simulation/test_survey.py`.
