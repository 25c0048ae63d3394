# Moving a receiver changed the past

**Found by.** An independent tester (a model).

**Symptom.** After an edit of a site in `cluster.toml`, the rebuilt index lacked an area alert, its incident
and the officers' actions. A gateway that got a new receiver's entry late answered `idle` where the other said
`unknown`.

**Cause.** The index read locations and regions from the local file, and applied them to every frame.

**Fix.** Gateways save their site lists in the log, and the index uses only those. The first list describes
all earlier frames, so a rebuild searches for it first. A later list changes only what its gateway edited;
taking the latest list whole would let a restart with an outdated file revert a move.

**Cost.** One attachment per gateway start. A rebuild reads the records from before the upgrade twice.
Correcting a wrong coordinate no longer corrects earlier positions. Sites that changed before the upgrade are
not in the log and cannot be restored.

**Tests.** `tests/gateway/test_licence_areas.py`, from `test_moving_a_receiver_changes_no_earlier_answer` on.
