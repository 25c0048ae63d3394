# A gateway's restart gives an earlier site edit a later time (open)

**Found by.** A developer (a model), and reproduced by an independent tester (a model).

**Symptom.** While no change could be saved, gateway 1's file moved receiver 0, gateway 0's file moved it elsewhere, and gateway 1's file
moved receiver 1. Gateway 1 was then killed. After its restart, its earlier edit of receiver 0 won. Without the kill, it lost.

**Cause.** The times of unsaved edits are only in memory. A start has one list, with the file's last modification time.

**Why it is open.** Had gateway 1 made both edits at the later time, its file, that file's time and the log would be identical, and its
edit would have to win. So no rule over them orders both cases correctly. For edits made while the gateway is stopped, nothing else exists.
For a killed gateway, a queue of edits on its disk would do, but that is a new stored format and was not built. A queue that outlives
its edits, as on a read-only or restored disk, would also revert sites.

**Repair.** Put the correct site into a running gateway's file.

**Test.** One case of `test_unrelated_unsaved_edit_does_not_postdate_an_earlier_one` in `tests/gateway/test_site_edits.py` is
expected to fail.
