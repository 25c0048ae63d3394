# Gaps in a radio's frames delayed acknowledgements without bound

**Found by.** An independent tester (a model). With 30 ms per sync and a radio that measures every
second frame, acknowledgements were 33 s late after 40 s.

**Cause.** The log was opened with `O_DSYNC`, and each run of frames is one write.

**Fix.** One `fdatasync` per file and commit.

**Cost.** One more system call per commit.

**Tests.** `test_commit_syncs_each_file_once_before_it_writes_the_next`.
