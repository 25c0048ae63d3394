# `backup` copied a lagging holder

**Found** by an independent tester (a model). After the retention procedure, 349 of 350 saved maps
were `insufficient` in the archive.

**Cause.** `backup` took the first holder with a database, and compared it with nothing. Its final
rename could also replace a file that appeared during the copy.

**Fix.** It takes the longest local log, which must reach the end that a majority's databases, a
gateway or the clock shows (`cli/backup_source.py`). It creates the target exclusively before the
rename.

**Cost.** On a server of a stopped cluster with a minority of the holders, nothing shows the end, so
`backup` needs `--holder` there.

**Test.** `test_lagging_holder_is_copied_only_on_request` and its neighbours in
`tests/holder/test_backup.py`.
