# An emission got another emitter's position

**Found by.** An independent tester (a model).

**Symptom.** Of two stations that took turns three frames apart, 10 of 17 positions were 60 km off.

**Cause.** The coordinator measured all listings with gaps of up to four frames as one transmission, once
every 5 s.

**Fix.** Only slots of up to 30 ms are joined across an idle frame. Each longer emission has its own segments.

**Cost.** A weak carrier that drops out has more segments with fewer samples, and its shortest emissions may
get none. Levels that are already saved do not change.

**Test.** `test_each_turn_is_a_segment_and_slots_share_one` in `tests/location/test_levels.py`.

**Still open.** Two simultaneous emitters 30 km apart get one position in 28% of cases
(`test_two_close_emitters_have_no_position_or_a_right_one`). The region filter omits what has no levels, such
as emissions in recovered maps (`test_region_filters_together_list_a_recovered_emission`): receivers measure
levels only for recent frames. Both tests are expected failures.
