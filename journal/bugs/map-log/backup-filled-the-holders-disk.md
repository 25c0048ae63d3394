# A long backup filled the running holder's disk

**Found by** an independent tester (a model). While a `backup` was suspended, the holder's write-ahead log grew by 0.9 MB/s until the disk was
full. The holder stayed full after the backup and after a restart. With one disk for the whole cluster, the maps stopped. None was lost.

**Cause.** The copy was one read transaction, which prevents checkpoints: hours for a year's log. And a checkpoint needs free space,
and SQLite attempts one only after a successful write.

**Fix.** `backup` reads the state and records in one short transaction, and the blocks, which never change, 16 at a time. Only a copy that
fails verification is repeated as one scan, which repairs keys that are out of order. Any reader can still be suspended within a
transaction. So once the write-ahead log exceeds 16 MiB and an eighth of that is no longer free, the holder writes only after a complete checkpoint.

**Cost.** Two `stat` calls per write. A damaged source is read twice. Other programs can still take the reserved space.

**Tests.** `tests/holder/test_concurrent_readers.py`.
