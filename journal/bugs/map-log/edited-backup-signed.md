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

With two holders down before the cold start, one edited disk with a later log epoch replaced a published map: the last record, which
only three disks had and no stored commit index covered. A gateway that had served it then reported those holders as unreachable.

**Failed attempt.** The candidate ignored logs without a valid seal if a majority had one. In the simulator, no appended or replaced record
was then adopted. But a holder also has no valid seal after its key is renewed, and while it catches up. With one renewed key and two old
disks, which the failure model allows, the rule lost saved maps (`test_only_copy_of_saved_records_is_adopted_after_its_key_was_renewed`).

**No fix exists** against someone who can write a holder's files. Each edited state also arises without an edit: a majority saved that
record, and two of its disks were replaced by old ones. The record must then be adopted. Only a proof that the editor cannot produce would tell the two apart,
and the holder's key is in the same directory as its database, as is a coordinator's on three of five servers.

**Tests.** `test_records_appended_to_one_disk_are_never_signed`, and on real processes `test_records_appended_to_one_holders_backup_enter_no_bundle`. The threat model states the rest, and
`test_record_appended_to_one_disk_displaces_nothing_and_stays_unsigned` and `test_edit_of_a_last_record_on_three_disks_stays_unsigned` check it.
