# `backup` failed on a read-only or full disk

**Found by** an independent tester (a model), with cleanly stopped holders on remounted and on full disks. The command
failed with SQLite's error, also with `--allow-incomplete`, just when a failing disk's log is needed.

**Cause.** A reader of a WAL database creates its shared-memory file. Only the holder had a way to open it without one.

**Fix.** `backup` opens its source as the holder does. That takes no locks, but the copy's hash chain is verified.

Closing such a connection can delete a write-ahead log without valid frames, which a holder may have opened meanwhile.
So an empty log is not opened at all, and any other only if it is not writable. A killed holder leaves its shared-memory
file behind, so its log needs no such connection on a full disk.

**Tests.** `test_holder_on_a_read_only_disk_is_copied` and `test_backup_on_a_full_disk_deletes_no_write_ahead_log`.
