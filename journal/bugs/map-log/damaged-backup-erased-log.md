# A damaged backup erased the log

**Found** by an independent tester (a model). A backup with one zeroed sector in SQLite's free list
passed `restore`. Every holder then discarded its database, and the cluster started an empty log.

**Cause.** The copy was made page by page, and only its records were verified. Holders that had all
lost their logs looked like a new cluster.

**Fix.** `backup` and `restore` copy the rows into a new database. No empty log is adopted while a
majority of the holders has quarantined a database.

**Test.** `test_damaged_free_list_is_not_restored`,
`test_no_new_log_starts_after_every_database_was_corrupt`.
