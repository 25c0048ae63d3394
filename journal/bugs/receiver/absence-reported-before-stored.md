# A crash after reporting an absent radio led to acknowledgements against `no_measurement`

**Found by** the developers (models), as the remainder of `acknowledged-after-map.md`. A receiver with a silent radio was killed as
recovery began, restarted without the cluster, and acknowledged 53 resends in three runs that recovered maps list as `no_measurement`.

**Cause.** The receiver reported an absence first and stored it at the next commit. Only live frames were stored in advance,
and not after a pause, on a failing disk or with long frames.

**Fix.** A receiver reports `WAITING` for a query only if the state file has the frame, whichever way a write in progress ends.
Otherwise it commits at once. A live task gets `DELAYED`, and `WAITING` after the write. A task in recovery can be answered only
once, so it waits for the write, which also covers the next six commit periods of frames.

**Cost.** Recovery waits for one write when it starts, and then only if it outruns the commits. On a failing disk, a silent radio's
receiver is `late` instead of `no_measurement`. After a restart without the cluster, up to six more commit periods of resends wait for it.

**Tests.** `tests/receiver/test_absences.py`, above all `test_measurement_that_was_reported_absent_is_not_acknowledged_after_a_crash`.
