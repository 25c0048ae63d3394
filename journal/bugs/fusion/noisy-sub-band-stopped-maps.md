# One frame with a noisy sub-band stopped all maps

**Found by** an independent tester (a model): 120 receivers with four sub-bands, one of which had 6 dB more noise in one frame. No later map was saved.

**Cause.** All 1,024 channels of that sub-band stood out, and became candidates of the planner's model, whose work grows with the square of their number.
One plan took 1.5 to 2.9 s. That exceeded the link timeout, so the attempt was lost, and the next solver repeated it.

**Fix.** The model keeps the ordered candidates and the 128 strongest others, and a forecast's states are limited by the model's size. Receivers also
[equalize their sub-bands](sub-bands-listed-idle-channels.md), so the frame is no longer hard. A repeated attempt needs no other method, since no frame blocks a solver.

| Frame, on a busy machine | Longest step, ms | Iterations |
|---|---|---|
| The tester's | 22 | 6 |
| The same with uncorrected terms, as from receivers of 1.0.0 | 108 | 38 |
| Those, at 64 × 32,768 | 68 | 58 |
| Those, at 256 × 4,096 with 60 carriers | 585, and 1,105 without the limit on states | 77 |
| Gaussian matrices, 800 receivers, a jammer of 100 channels | 24 | 4 |
| Gaussian matrices at 256 × 4,096, a jammer of 300 channels | 169 | 5 |

**Cost.** None measured: `mixed` and `co-sited` take the same iterations and bytes as before.

**Test.** `test_plan_stays_small_if_a_whole_sub_band_stands_out` in `tests/recovery/test_ground_truth.py`.
