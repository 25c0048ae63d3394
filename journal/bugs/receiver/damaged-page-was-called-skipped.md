# Measurements in a damaged page were called `no_measurement`

**Found by** an independent tester (a model), once: a zeroed page at 14 receivers closed 11 acknowledged frames, and `status` showed nothing.

**Cause.** A slot that fails its checksum looks like a free one.

**Fix.** Bad slots held the frames before the next good one if the frames on both sides continue one another, or if the last bad slot is not wholly erased. When the cluster asks for such a frame, or for one whose slot failed after the start,
the receiver answers `invalid` and reports a problem until its next start. It reports nothing before, since it erases the slots of closed frames in the same way.

That missed damage to the last slots of a run of frames, and forgot the rest at a second restart. A [manifest and the state file](../../decisions/receiver/absent-frames.md) now list the frames exactly. The inference remains for a power loss.

**Test.** `test_damaged_page_is_reported_and_its_frames_are_not_called_skipped`, `test_damaged_last_page_is_reported` and `test_exactly_the_damaged_measurements_are_invalid`.
