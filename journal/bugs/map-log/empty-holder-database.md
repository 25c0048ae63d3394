# An emptied database started a new log

**Found** by an independent tester (a model). A single holder whose database had 0 bytes served
other maps for saved frames.

**Cause.** SQLite takes an empty file for a new database, and deletes its write-ahead log. A crash
at the first start could leave the same file.

**Fix.** The database is created under another name and renamed, so an empty one is always damage.
So are a write-ahead log without its database, and a header with an invalid byte 18, 60 or 61. A
flipped bit in byte 62 or 63 can look like a newer format; the holder then exits and keeps the file.

**Test.** `test_emptied_or_deleted_database_is_corrupt_and_keeps_its_write_ahead_log`,
`test_damaged_header_is_corrupt`.
