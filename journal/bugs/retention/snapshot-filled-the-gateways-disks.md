# A snapshot that did not fit stopped every gateway's alerts

**Found by** an independent tester (a model). Every gateway builds the snapshot. Each filled its disk, and kept the partial file so that it could resume. The live index then could not write.

**Fix.** The snapshot's files may take half of the free space. Beyond that they are deleted, and `status` has the cause. A fixed reserve would be wrong for either a small or a large disk.

**Cost.** A truncation needs twice the room, and a gateway without it repeats the attempt a minute after each failure.

**Test.** `tests/gateway/test_snapshot_space.py`.
