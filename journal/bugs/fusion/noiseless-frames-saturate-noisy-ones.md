# Noiseless frames made all later noisy ones `saturated`

**Found** by a tester (a model). An exact fit's level is a floor 100 dB under its measurement, and it was learned as the quiet level. After 9 noiseless frames at
the start, or 63 later, three channels with noise 20 dB under them were `saturated` until an operator acted. The reference says `ok`.

**Fix.** An exact fit is learned as its measurement's power. Noisy frames then lower the level to their noise.

**Rejected.** Learning nothing from exact fits leaves a noiseless fleet without a level, so that its full band is `ok` and empty.

**Test.** `tests/recovery/test_quiet_levels.py::test_noiseless_frames_do_not_make_noisy_ones_saturated`.
