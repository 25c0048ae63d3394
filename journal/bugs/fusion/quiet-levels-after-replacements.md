# Quiet levels were wrong after radios were recalibrated or replaced

**Found by** an independent tester (a model), in three ways. The tests are in `tests/recovery/test_quiet_levels.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `quiet-level set` and a recalibration by −100 dB, a jammed band was `ok` for good | The fixed level kept its old unit, and new levels were derived from it | The setting ends if most front ends change at once. If they change in turns, it follows their median | `test_fixed_level_does_not_keep_its_unit_after_a_recalibration` |
| 21 of 32 radios were replaced while the other 11 heard an interferer. The quiet band was then `saturated` | New levels were lowered by a minority's excess | That is at most the last excess of a majority | `test_replaced_majority_inherits_only_the_whole_fleets_excess` |
| Recovered maps of a jammed band were `ok` | Their radios had new matrices by then, and the old levels were gone | The table keeps each receiver's previous level | `test_frame_from_before_a_replacement_is_compared_with_the_replaced_levels` |

**Cost.** The table gains a third field, with 6 bytes per replaced radio. Older tables lack it, and older coordinators ignore it. It has one previous level, so a frame from before two replacements is still not compared.
