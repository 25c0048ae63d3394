# The recovered maps' stream refused archived frames

**Found by** an independent tester (a model). It answered 410 at a gateway whose pages and map stream served those frames.

**Cause.** The stream read only the index, whose rows a cut deletes.

**Fix.** Before those rows it reads the archive, one block per job. A stream that fails sends its position first, so that the next attempt gets the status.

**Test.** `test_recovered_stream_continues_from_the_archive_into_the_log`.
