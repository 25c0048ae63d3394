# Without noise, local emitters gave maps that differ from SOMP

**Found by** a developer (a model), offline. In 300 worlds where groups of receivers hear different channels, with no noise or over 100 dB
above it, 68 of 12,000 maps differed, and 11 of 40 in the worst world.

**Cause.** The bounds take a receiver that does not hear a channel to add a term of 1. Once all its own channels are fitted, a receiver
without noise adds 0. So fitting one group's channels lowered the other groups' scores, and a skip passed a state where SOMP stops, or
missed a rival. Such a receiver also dropped its other proposals if a local step left no residual.

**Fix.** An answer says whether any of its states is fitted exactly. Each bound that compares two states is lowered by the fraction of the
contributors that say so. A scan keeps its last correlations. None of those 12,000 maps differs now.

**Cost.** 1 B per answer. Without noise, about 0.2 more iterations per frame with 20 channels that all hear, up to 0.9 for a static band
in a small roster, and 0.7 in the worlds above. With noise, none.

**Tests.** `test_noiseless_groups_of_receivers_match_the_reference` and `test_local_step_that_leaves_no_residual_keeps_the_other_proposals`
in `tests/recovery/test_bound_premises.py`.
