# Release 0.5.0 refused rare registers that 0.4.0 read correctly

**Found by.** An independent tester (a model).

| Refused | Cause | Now |
|---|---|---|
| Future dates under `Rollout date`, without an end column | The name was not known as a scheduled event | It loads, as does `Launch date` |
| `Deleted` = 1900-01-01 | A database's empty date was taken for an end | It loads: in an ignored column, a date up to 1900 is empty |
| `Licensed to` = `3 Telecom 2000` | It has the form of `3 grudnia 2000` | Refused. The error names both readings, and the column name for each |
| A survey in positive dB with three decimals | Levels of 20.125 and 45.125 are 25 dB apart, or 3.5 dB if linear | Refused. The error names both readings and the remedy |

The last two are ambiguous, and the wrong reading would keep an ended licence in force or hide a signal. So is a future date under
any other unknown name.

**Unchanged.** Dates under an identifier's name are ignored only if the name has no word for an end: `End code`, `Expiry ref` and
`End version` are refused. `File ref.` = `2098/01/02` is a valid reference, so the cells cannot decide.

**Tests.** `test_unknown_column_that_ends_no_licence_is_ignored` and `test_holder_that_resembles_a_date_is_refused_with_both_remedies`
in `tests/formats/test_licences.py`.
