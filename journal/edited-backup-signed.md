# A majority signed records from one edited backup

**Found** by an independent tester (a model). Twenty maps were appended to a backup, which was
restored to one holder. They verified as authentic.

**Cause.** The candidate adopted the longest log, also a recovering holder's. The running holders
kept the first frame of their signatures from an earlier term.

**Fix.** With a non-recovering majority, other logs are ignored. The first frame that may be signed
is now a property of the log: `Promise` reports it, and every `Synchronize` sets it. After a cold
start such records are still adopted, because they look like records that two other disks have lost,
but they stay unsigned.

On real processes, ten cold starts followed an edit of one or two logs' ends (cut or rewritten, with a later log epoch
or commit index). No published map changed, and one adopted an edited last record that had not been published.

Ignoring the extra records of a log without a valid seal was rejected. A holder also has none while it catches up and
after its key is renewed, so together with one old disk that would lose saved maps.

**Tests.** `test_records_appended_to_one_disk_are_never_signed`, and
`test_record_appended_to_one_disk_is_not_adopted_at_a_cold_start`, which is expected to fail.
