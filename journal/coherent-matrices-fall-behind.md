# With sparse, filtered or sub-band matrices, maps can fall behind (open)

**Found by** the developer (a model), offline. In 8 of 164 random worlds a frame took over 10 ms of the coordinator, and
up to 27 ms. With 10 ms frames the backlog then grows.

**Cause.** With coherent matrices nothing is inferred from one state about another, so each of SOMP's steps needs its own
terms and scan. An iteration verifies the path only up to the first step that the planner mispredicted.

**Not fixed.** Skipping steps gave [wrong maps](overfull-listed-idle-channels.md). Calibrating the planner
(`recovery/calibration.py`) cut count-sketch matrices from 11 iterations to about 7, but masts near the limit of detection
still take up to 20.

**Test.** `test_iteration_count_fits_a_frame_period` in `tests/recovery/test_coherent_matrices.py` (expected to fail) counts
iterations with sub-band matrices: about 20, where 10 fit a frame period.
