# Valid registers and surveys were refused

**Found by.** An independent tester (a model), before these refusals were released. Release 0.4.0 reads each file correctly.

| Refused | Cause | Fix |
|---|---|---|
| A register with customer numbers from 20300000 | One number that was also a future date made it an [end column](unknown-end-column-was-ignored.md) | A column is ignored if it has an identifier's name, or mostly numbers that are no dates |
| `07/12/2015 - 06/12/2040` under `Licence period`, beside the end 2040-12-06 | Its other reading, 12 June, was earlier | A period agrees with its row if one reading has the row's end |
| A survey in positive dB with levels such as 12.900000000000006 | They had over two decimals, so they could be linear | Floating-point error is no further decimal |

**Tests.** `test_unknown_column_that_ends_no_licence_is_ignored` and `test_period_with_an_ambiguous_date_that_repeats_the_end_is_ignored`
in `tests/formats/test_licences.py`, and `test_positive_levels_with_rounding_errors_are_in_db` in `tests/simulation/test_survey.py`.
