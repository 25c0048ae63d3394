# A temporary merge ended a suppression for good

**Found by.** An independent tester (a model).

**Symptom.** An officer suppressed an incident after an outage for 7 days, and then acknowledged one before it. After the recovery, the first was `new`.

**Cause.** While the recovered maps ended inside a transmission, the two were merged. The later action then overwrote the suppression's stored end, and the split could not restore it.

**Fix.** The action keeps its duration. The end is derived again whenever its incident's row is. If it moves, the incidents that the suppression covers are refreshed,
and the frames in which an incident gained one of its channels are grouped again.

A second column would have needed a new index format, with a rebuild of up to 18 hours and snapshots that old gateways cannot read. The duration is in the action's blob instead.
An index or snapshot of 1.0.0 regains it from the `changes` table at its next record, which also restores a lost suppression.

**Cost.** One more query per written incident. The webhook can have posted an incident during the merge.

**Tests.** `tests/gateway/test_suppression_ends.py`.
