# An unreadable table of quiet levels stopped all maps

**Found** by a tester (a model), in review and then in the scripted cluster. A new leader appended nothing until it had read the record with the
[quiet levels](../../decisions/fusion/quiet-level.md), which is up to 10 minutes old. While the holder declined that read, as it does for a damaged block,
no map was saved (a backlog of 9 s after 9 s), recovery did not start, and `quiet-level learn` could not be saved either. A slow holder added its read timeout to a failover.

**Fix.** Each record that names the table's frame also has the fleet's level, for about 4 B. A leader compares maps with that until the table arrives, and keeps
reading. An operator's setting replaces an unread table.

**Rejected.** A timeout followed by learning again makes a full band `ok`. Saving every map as `saturated` meanwhile makes ordinary failovers lose coverage.

**Cost.** In a fleet with very different units, one level is a worse baseline than the table. That lasts one round trip, unless no copy is readable.

**Test.** `tests/coordinator/test_quiet_levels.py::test_unreadable_table_stops_neither_maps_nor_recovery`.

**Wrong guess.** The reference was first a plain tuple. msgspec crashes in garbage collection on a union of constrained `bytes` and a fixed tuple, so it is a struct.
