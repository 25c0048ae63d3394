# A paused waterfall kept showing a recovered outage

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** With a span of over 3,000 frames, recovered frames stayed `insufficient` and their emissions hidden until the view moved.

**Cause.** Only a live view's grid expired.

**Fix.** A grid with `insufficient` frames expires too.

**Cost.** Such a view makes as many requests as a live one: one per row's duration, and at most one in 2 s.

**Test.** `test_paused_long_waterfall_is_reloaded_while_it_has_insufficient_frames` in `tests/gateway/test_dashboard_currency.py`.
