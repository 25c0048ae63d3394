# Large linear survey levels were read as dB

**Found by** an independent tester (a model). Levels near 1e8 gave 128 occupied channels instead of a refusal.

**Cause.** The test for two decimals had a relative tolerance, which every level from 5e6 on passed.

**Fix.** The tolerance is absolute. It has no cost.

**Test.** The last case of `test_malformed_survey_names_the_cause` in `tests/simulation/test_survey.py`.
