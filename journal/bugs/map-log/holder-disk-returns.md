# A holder did not resume when its disk did

**Found** by an independent tester (a model). Deleting `corrupt-*/` freed no space, and a holder
that started on a read-only disk never wrote again.

**Cause.** The descriptors of the scan for read errors stayed open. SQLite silently opens a file
read-only, for the life of the connection.

**Fix.** Quarantine closes every descriptor, and a read-only error closes the connection, which the
next attempt reopens.

**Test.** `test_quarantined_database_has_no_open_descriptor`,
`test_writes_resume_after_the_file_was_opened_read_only`.
