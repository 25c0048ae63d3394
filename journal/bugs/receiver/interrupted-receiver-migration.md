# A receiver that was killed during its migration lost log capacity

**Found by.** An independent tester (a model). After a kill between the copy of a full version 1 log
and the new header, all 32 receivers refused every measurement as `log_full`.

**Cause.** The next start copied the frames again, and counted each a second time.

**Fix.** `MeasurementLog.confirm_writes` counts only slots that were empty. It costs nothing.

**Tests.** `test_migration_from_version_1_keeps_every_measurement_if_it_is_interrupted`.
