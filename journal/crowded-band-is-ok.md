# A crowded band can be `ok`, and an over-full map differs from SOMP (open)

**Found by** the project's own measurements (`saturated-frames.md`).

**Fixed.** The pooled evidence restarted at each failover, so a small roster's crowded band was `ok` for several
frames. A coordinator that follows a `saturated` map now starts with a full sum
(`test_saturation_survives_a_failover_and_ends_when_the_band_clears`).

**Open: the first crowded frames of a small roster.** One frame does not hold the evidence. With 32 receivers the best
possible test flags 38% (`experiments/crowding_bound.py`). The expected failure is
`test_first_crowded_frames_of_a_small_roster_are_saturated`, also in `tests/recovery/test_crowding.py`.

**Open: an over-full map lists other occupied channels than SOMP.** The exact search does end there, and was tried
with 800 receivers. `crowded` took 15.5 iterations, 1,400 µs per receiver and 27 ms of the coordinator per frame,
instead of 3, 104 and 2; `over-full` took 7.5, 406 and 16. Maps would fall behind without bound for as long as the band
stays full, so the early ending was kept. The expected failure is `test_overfull_band_equals_the_reference` in
`tests/recovery/test_fusion.py`.
