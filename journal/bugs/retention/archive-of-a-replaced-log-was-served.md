# A gateway served a replaced log's maps from its archive

**Found by** an independent tester (a model). After a whole restore, one gateway's archive authorized the cut. The other gateway's archive still had the
replaced log's files, and it served 200 frames as `ok` that the restored log has as `insufficient`. `status` listed nothing.

**Cause.** A read checked a block against its own hashes only. Nothing tied a file to the log once the holders had deleted its frames.

**Fix.** `ArchiveChain` walks from the log's first stored position back through the files' start hashes, and a gateway reads only what that reaches.
Other files give status 410 with the cause, and a problem in `status`.

**Options.** Verifying every record takes an hour per month of maps. Comparing the hashes that the files state reads two rows per file.
A cache in each worker would be lost with a cancelled request, so the gateway's main process keeps it.
With the log as the only known position, one lost file would withhold every earlier one. Each saved truncation order has a position that was compared with this log, so those count too.

**Cost.** A missing or damaged file withholds the intact ones back to the previous order: at most a 32nd of the retention period. A replaced log's file cannot be told from them.
Chaining 3,000 small cached files took 0.7 s of CPU time at a start, and 0.06 s after each cut. Five years have 30,000.

**Tests.** `tests/replication/test_archive_chain.py`, `test_archive_of_a_replaced_log_is_reported_and_not_served`.
