# A cluster that had only seen a dense band learned a jammer as its quiet level

**Found by** an independent tester (a model): after 10 s of 80 carriers, 100 of 100 jammed maps were `ok` and empty.

**Cause.** Levels were learned only from `ok` maps, and every covariance map is `saturated`.

**Fix.** A crowded frame's levels are upper bounds. They count while the fleet has no levels, or higher ones.

**Cost.** After a start in a crowded band, the levels fall within 63 frames of its clearing, instead of being learned within 9.

**Tests.** `tests/coordinator/test_dense_start.py`; `test_crowded_frames_give_an_upper_bound_that_falls_but_never_rises` in `tests/recovery/test_quiet_levels.py`.
