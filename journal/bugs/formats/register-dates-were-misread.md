# A placeholder ended a licence, and a period's future start was ignored

**Found by.** An independent tester (a model). Another model confirmed both on a real cluster.

| Cell | Symptom | Cause | Now |
|---|---|---|---|
| `Cancelled` = 1900-01-01 | An active licence's holder alerted | A database's empty date was read literally | The row's status decides. Without one, it is refused, unless the licence has expired |
| `Licence period` = `2090-01-01 - 2098-12-31`, without `valid from` | A violator did not alert | Only the period's end was compared with the row | It is refused, like a future date in an ignored start column |

**Rejected.** Always reading the placeholder as empty: it can also mean that the date of a cancellation is unknown.

**Cost.** Those registers are refused until they are corrected. So is a period such as `2040-12-31 - renewable`, whose date is taken
for its start.

**Other placeholders.** A later tester (a model) found that 1970-01-01 also ended a licence, as did 1900-01-01 under `valid until`. Both are now placeholders,
the latter only in a row with a status and no start. Treating every date up to 1970 as one was rejected, because it discards real dates.
A period's start counts only if each of its readings is in the future, and a separator such as `-` or `to` follows it.

**Tests.** `test_status_decides_what_a_placeholder_cancellation_date_means` and the three after it, in `tests/formats/test_licences.py`.
