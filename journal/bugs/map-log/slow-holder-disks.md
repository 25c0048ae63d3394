# Slow holder disks stopped the log

**Found** by an independent tester (a model). With an `fsync` of 1.2 s on three holders, or 2.5 s on
one at a cold start, no map was saved.

**Cause.** A candidacy timed out before the promises were on disk, and each new one needed another
write. A holder sent no heartbeats during a write, so its links timed out.

**Fix.** Holders report their latest write's duration, and a lease lasts three times that of the
holders which a quorum needs. A thread sends heartbeats while the holder writes.

**Cost.** Failovers are slower in proportion while the disks are slow.

**Test.** `test_very_slow_disks_delay_the_log_without_stopping_it`, `tests/holder/test_server.py`.
