# A gateway's restart gave an earlier site edit a later time

**Found by.** A developer (a model), and reproduced by an independent tester (a model).

**Symptom.** While no change could be saved, gateway 1's file moved receiver 0, gateway 0's file moved it elsewhere, and gateway 1's file
moved receiver 1. Gateway 1 was then killed. After its restart, its earlier edit of receiver 0 won. Without the kill, it lost.

**Cause.** The times of unsaved edits were only in memory. A start had one list, with the file's last modification time.

**Fix.** `site-edits.json` in the gateway's data directory has each edited entry and its time. The list at a start carries the times of
the entries that `cluster.toml` still has (`entry_edit_frames`).

**Rejected.** A stored queue of whole lists would revert sites if it outlived its edits, as on a read-only or restored disk.

**Cost.** Attachments have version 5. The file is not synced, so a power loss right after an edit can lose its time.

**Open.** Edits made while the gateway is stopped share the file's last modification time. Had both been made at that time, the file and
the log would be identical, and the edit would have to win. So no rule orders both cases correctly. To repair it, put the correct
site into a running gateway's file.

**Replaced** in 0.7.0, with its tests, by [logged commands](../../decisions/enforcement/site-commands.md).
