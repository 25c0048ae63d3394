# Hard frames did not verify while their contributors changed

**Found by** an independent tester (a model). With pausing aggregators, frames reached the limit of 16
iterations and were saved as `ok`, up to 13 channels wrong.

**Cause.** Each iteration ended at its deadline with other contributors, so SOMP's path kept changing.

**Fix.** The limit is gone. After the fifth iteration a frame asks only its previous contributors, and waits
for one of them as long as it has run. The set can only shrink, and each loss doubles the wait, up to a link
timeout.

**Cost.** A paused receiver delays the hard frames in flight, and the maps behind them.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_hard_frames_verify_although_receivers_miss_deadlines_in_turns`.
