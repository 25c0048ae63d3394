# A placeholder ended a licence, and a period's future start was ignored

**Found by.** An independent tester (a model). Another model confirmed both on a real cluster.

| Cell | Symptom | Cause | Now |
|---|---|---|---|
| `Cancelled` = 1900-01-01 | An active licence's holder alerted | A database's empty date was read literally | The row's status decides. Without one, it is refused, unless the licence has expired |
| `Licence period` = `2090-01-01 - 2098-12-31`, without `valid from` | A violator did not alert | Only the period's end was compared with the row | It is refused, like a future date in an ignored start column |

**Rejected.** Always reading the placeholder as empty: it can also mean that the date of a cancellation is unknown.

**Cost.** Those registers are refused until they are corrected. So is a period such as `2040-12-31 - renewable`, whose date is taken
for its start.

**Unchanged.** Later placeholders, such as 1970-01-01, are dates. So is 1900-01-01 under `valid until`, where a row with a start is
refused. A period's start counts only if each of its readings is in the future, and a separator such as `-` or `to` follows it.

**Attempts.** Raising `MAX_PLACEHOLDER_YEAR` to 1970, and ignoring such an end in a row with a status and no start, passed both open
cases. It was rejected because it also discards real dates from 1901 to 1970. A second version added only 1970-01-01 to the
placeholders. No test failed with it, but the wider test run was cut short and it never ran on a real cluster, so it was not merged.
Nothing was tried for `2040-12-31 - renewable`.

**Tests.** `test_status_decides_what_a_placeholder_cancellation_date_means` and the two after it, in `tests/formats/test_licences.py`.
`test_other_placeholder_date_does_not_end_an_active_licence` is expected to fail.
