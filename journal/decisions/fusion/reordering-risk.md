# Accepting a reordering by its risk

The rule below was removed: see `reordering-accepted-wrong-state.md`.

**Problem.** The margins of skips and reorderings (`path-rule.md`) fell to zero by iteration 6, and a
frame ended unverified at iteration 8, or at iteration 3 while maps were overdue. `weak-hopping` with
100 receivers matched in 98.4% of frames, and in 33.5% under a backlog. The cut for overdue maps was
deleted first: a map must not depend on load.

Figures are `weak-hopping` with 100 receivers, 1,000 frames of seed 1, against SOMP over the occupied
channels, with a limit of 16 iterations.

| Rule | Wrong | Unverified | Mean iterations |
|---|---|---|---|
| The old margins, constant at 3.5σ and 2.5σ | 4 | 126 | 9.4 |
| The same at 2σ and 0 | 1 | 74 | 7.9 |
| Risk: the weakest channels missing, one normal tail, limit 0.2% to 2% | 17 | 709 | 14.1 |
| And the measured subset is exact, so only others count; limit 2% | 1 | 42 | 7.6 |
| And a product of tails, times the probability of another subset; limit 0.2% | 2 | 36 | 6.7 |
| The same, limit 3% | 2 | 16 | 5.1 |
| The same, limit 10% | 2 | 2 | 4.1 |
| The same, limit 30% | 12 | 0 | 3.5 |
| **Limit from 1% to 10% by iteration (kept)** | 0 | 3 | 4.5 |

The old rule asked the route's added channel to win each step. SOMP leaves the target only if *all*
missing channels lose, which is far less likely. The second estimate was useless as a probability: at a
limit of 150% it was wrong in 0.6% of frames. The third row also had a planner bug that cut the route short.

Frames that reached the limit were stuck, not slow. A plan was a pure function of its inputs, so it
repeated. Later plans now get other noise and more samples, and plan for 60% of the risk limit. The
verifier also preferred a skip whose ceiling was too low for the votes; it now tries steps too.

**Local emitters broke the first calibration.** With 800 receivers, 2 of 2,000 `leakage` frames and 1 of 2,000
`co-sited` frames were verified and wrong. In each, channels had a masking near 0.5, so it mattered which
neighbour was fitted, not only how many. A drift now grows with the masking, a local rival counts with its
term at the target, and a skip's rival with its term at the start. That fixed both `leakage` frames but not
the `co-sited` one, a skip whose rival fell from 1.39 to 0.94 times the threshold. Counting every rival at its target term
cost `weak-hopping` 0.4 iterations. These frames were of seed 11, so that seed is not fresh for those two rows
of `docs/algorithm.md`.
