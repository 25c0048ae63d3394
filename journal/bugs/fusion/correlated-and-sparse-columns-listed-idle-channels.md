# With correlated or sparse columns, maps listed idle channels

**Found by** the developer (a model), with `benchmarks.ground_truth`. The reference listed the same channels, so comparisons with it had passed.

**Cause.** SOMP never drops a channel. An idle one wins early between two carriers behind overlapping filters, or with one entry per column when impulse noise hits its row at a few receivers.

**Fix.** With structured matrices a selected channel must be [confirmed](../../decisions/fusion/structured-matrices.md) in the last state.

**Test.** `test_random_worlds_list_no_idle_channel_and_state_true_limits` and `test_structured_matrices_list_the_carriers_and_nothing_else` in `tests/recovery/test_ground_truth.py`.
