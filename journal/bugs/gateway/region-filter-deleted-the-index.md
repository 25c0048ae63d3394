# One slow query made every gateway delete its index

**Found by.** An independent tester (a model).

**Symptom.** With 51,001 incidents, `incidents list --region` failed with "the index is damaged", and the gateway rebuilt its index. The command then failed over, and
did the same to the other. A month of maps takes 16 hours to rebuild.

**Cause.** The filter ran as an SQLite function, and raised [a false lag error](slow-query-always-failed.md). SQLite turned that into `SQLITE_ERROR`, which counted as damage,
and any query's report of damage started a rebuild.

**Fix.** A failed query only starts the integrity check, and only that check deletes the index. The indexer runs the same check after `SQLITE_ERROR`.
The filter runs outside SQLite, once per incident instead of twice.

**Cost.** A damaged index serves its other queries until the check ends. With 150,001 incidents and four readers on four cores, a list by region takes 2.0 to 2.4 s, and one without 0.5 s.

**Tests.** `test_failed_query_starts_a_rebuild_only_if_the_index_is_damaged` in `tests/gateway/test_query_dependencies.py`; `tests/gateway/test_growing_log.py`.

**Not changed.** SQLite cannot reset its write-ahead log while readers overlap without a pause. Four such readers made it grow by 22 MB in a minute. It shrinks at the first pause.
