# `backup` did not check the end of a log that it had to repair

**Found** by an independent tester (a model). One flipped bit in a stopped holder's file header made `backup` succeed
with a log that lacked 10 s of saved maps.

**Cause.** An unreadable database skipped the checks, because its copy was expected to fail. The copy repairs some damage.

**Fix.** Such a database is copied only with `--allow-incomplete`.

**Test.** `test_log_with_an_unreadable_end_is_copied_only_on_request`.
