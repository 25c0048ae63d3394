# Measurements were acknowledged after their maps had listed `no_measurement`

**Found by.** An independent tester (a model). Ten returning radios got 2,010 such acknowledgements
while older frames awaited recovery.

**Cause.** A receiver took every frame after the oldest unrecovered one for open. It also learns of
a map up to 0.5 s after it is saved.

**Fix.** Receivers know the closed ranges. A measurement that arrives after its frame was saved, or
after the receiver reported the radio absent, is refused as `frame_closed` if the frame closes
before anyone asks for it again.

**Cost.** Its answer may wait for one more commit, without the compiled path. One that just made it
into its map can be refused too. Still open: if the receiver learns of the map only after two
commits, it has acknowledged. Waiting longer would break the limit on acknowledgements.

**Tests.** `test_measurement_that_missed_its_map_is_refused_and_one_that_awaits_recovery_is_not`.
Expected to fail: `test_measurement_that_missed_a_map_whose_save_is_reported_late_is_refused`.
