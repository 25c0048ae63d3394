# Clients got maps before their frames ended

**Found by** an independent tester (a model). With the radios' clocks 45 ms ahead, which is within the tolerance, 10 of 239
maps arrived up to 15 ms early.

**Cause.** A frame opens before its end, and only the radios' punctuality held its record back. Skipped frames closed
early for the same reason.

**Fix.** A record leaves the scheduler only when its last frame has ended by the cluster's clock.

**Cost.** None with correct clocks.

**Test.** `test_no_record_is_saved_before_its_frame_ends` in `tests/coordinator/test_lasting_defects.py`.
