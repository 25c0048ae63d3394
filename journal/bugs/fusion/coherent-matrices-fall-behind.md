# With sparse, filtered or sub-band matrices, maps can fall behind (open)

**Found by** the developer (a model), offline. In 8 of 164 random worlds a frame took over 10 ms of the coordinator, and
up to 27 ms. With 10 ms frames the backlog then grows.

**Cause.** With coherent matrices nothing is inferred from one state about another, so each of SOMP's steps needs its own
terms and scan. An iteration verifies the path only up to the first step that the planner mispredicted.

**Not fixed.** Skipping steps gave [wrong maps](overfull-listed-idle-channels.md). Calibrating the planner
(`recovery/calibration.py`) cut count-sketch matrices from 11 iterations to about 7, but masts near the limit of detection
still take up to 20.

A second attempt used 13 such worlds of 48 to 64 receivers. The two with sub-band matrices and marginal masts are the worst.
In them SOMP selects idle channels, by near-ties among hundreds that each fit reorders, so no model predicts more than a step or two.

| Planner | Mean iterations | Worst two worlds | Coordinator time |
|---|---|---|---|
| Unchanged | 7.6 | 21, 15 | 1 |
| From the fourth query, no model: follow the measured terms ahead of the scans, and measure 15 states below the last one | 7.1 | 16, 12 | 1.25 |
| The same, with scans along the likeliest branch | 7.0 | 16, 12 | 1.35 |
| The same, with 38 states | 6.8 | 14, 11 | 1.5 |

The times are of a Python prototype, but its answers were also as large or larger, about 20 kB per receiver and frame. More
samples, more bytes, more rivals, a later elimination and deeper queries each changed the iterations by under 5%. None was kept.
A longer `frame_period_ms` lets such a fleet keep pace.

Planning now runs in a pool of solvers, and most scans are [narrow](../../decisions/fusion/regression-model.md#coherent-matrices). The limits that
remain are the receivers' scans, about 25 per frame, and their uplinks.

**A third attempt gained half an iteration in steady bands.** The second query only served to learn SOMP's order. If three quarters of the recent listings are of channels that all those frames have, the first query
now measures each prefix of them, and the second scans the path. Means over eight fresh worlds of 100 receivers and 20 carriers, with 30 frames each and costly round trips:

| Carriers | Iterations | Bytes | Scans |
|---|---|---|---|
| Steady | 3.86 to 3.40 | 5,765 to 5,685 | 27 to 29 |
| All hop every 20 frames, so hints look steady but are mostly stale | 4.45 to 4.54 | 8,480 to 9,034 | 33 to 35 |

Scanning the path in the second query also when up to three channels are new gained under 0.1 more, for up to 18% more bytes. Narrow scans up to the fifth query, other prices for states, and no limit on the depth each changed the iterations by
under 10%. One scan per step remains the floor. A single report of each channel's largest term over the states was rejected by calculation: its idle mean is about the early states' winning term.

**Test.** `test_iteration_count_fits_a_frame_period` in `tests/recovery/test_coherent_matrices.py` counts
iterations with sub-band matrices, where 10 fit a frame period. It took about 20, and passes since [equalized terms](sub-bands-listed-idle-channels.md) select no idle channels, but also fewer of its marginal ones.
Sparse matrices in a full band still take dozens.
