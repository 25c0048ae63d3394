# The last records of 0.2.0 stay unsigned after an upgrade

**Found by** a model, as a lead. In a rolling upgrade of five servers, the 13 maps after the last checkpoint (1.3 s) stayed
unsigned, and `verify --authority` named them. Every later frame was signed, including the `insufficient` ones of the
upgrade. By its code, 0.2.0 leaves more than 2 s if its leader or a holder restarted just before: it then
[skips a checkpoint](unsigned-genuine-records.md).

**Cause.** Holders sign only records that a leader computed or that a seal vouches for, and 0.2.0 stored no seal.

**No fix exists** that keeps the promise that an edited database is never signed. Nothing on the disks authenticates those
records, so they are identical to an edited 0.2.0 backup that was restored to every holder. Signing such a log only once
would still sign any edit made before the upgrade. `verify --allow-unsigned` compares these frames with the service.

**Test.** `test_only_the_end_of_a_log_without_a_seal_stays_unsigned`. The upgrade guide states the limit.
