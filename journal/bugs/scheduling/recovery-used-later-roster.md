# Recovery used the present roster

**Found by** an independent tester (a model). A roster change during an outage lost its frames, or gave them
maps with quarantined receivers or under 60%.

**Cause.** Recovery jobs took the roster of the next live frame. The simulator's checker exempted the loss.

**Fix.** Unrecovered frames are grouped by the roster of their `insufficient` records, which a new
coordinator reads from the log. The checker now requires each frame's own roster.

**Cost.** After a failover, recovery first reads the unrecovered frames' records: by calculation 7 s for an
hour. A stolen key can still contribute to a frame before its retirement (`retired-receivers-late.md`).

**Test.** In `tests/coordinator/test_lasting_defects.py`: `test_frame_is_recovered_under_its_own_roster`.
